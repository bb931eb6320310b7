// Package identity decides whether this node's disk may vote, and when what it has promised counts.
//
// Raft is safe only if a disk remembers all that it has synced. One that is restored from a snapshot
// does not, and looks sound from inside. So each log lists its keepers, which are other disks of its
// cell. Let w be two if it lists three or more, and otherwise one.
//
//   - A vote, a request for votes or an acknowledgement counts only once w keepers have synced the
//     position of the log behind it (keepers.go).
//   - A node speaks only when all but w-1 of the keepers that its disk lists have answered, and none
//     has seen it further on. If one is silent, the others must have been admitted themselves (start.go).
//   - A new list is a promise too, and takes effect once w of the old list have kept it (list.go).
//
// Take any snapshot, and the first promise after it that counted. It was kept by w of the list in that
// snapshot, and at most w-1 may be silent, so one of them objects. If that one was restored with it, each
// waits for the other to be admitted, or for the silent one, whose answer passes on what it has seen (hearsay.go).
// Time decides only when a list changes, and any choice is safe. journal/decisions/keepers.md has the whole
// argument, and its limits.
//
// peer.go is the exchange of standings that package witness describes, marks.go what follows an
// operator's word, predecessors.go who speaks for a disk that was replaced, standin.go what that one may
// object to if it returns, and fence.go how a disk that is named as lost is kept from answering.
package identity

import (
	"errors"
	"fmt"
	"strings"

	"github.com/flotilla-db/flotilla/internal/format"
	"github.com/flotilla-db/flotilla/internal/multiraft/codec"
	"github.com/flotilla-db/flotilla/internal/multiraft/loop"
	"github.com/flotilla-db/flotilla/internal/multiraft/witness"
)

// Store keeps small records in the node's log. What is set becomes durable with the open batch.
type Store interface {
	Meta(key string) []byte
	MetaKeys() []string
	SetMeta(key string, value []byte)
}

const (
	metaStanding = "standing"
	metaHistory  = "history"
	metaKeepers  = "keepers"
	metaFormer   = "former"
	// metaPledge made a start of version 3 wait for the node that had stopped last. Nothing writes it.
	metaPledge = "pledge"
	// These two are followed by a peer's name.
	metaWitness  = "witness/"
	metaDeclared = "declared/"
)

// Disk is one incarnation of another node.
type Disk = witness.Disk

// ErrOld marks the reason for which a disk retires that is sound, but not the node's latest. What it
// has seen of others is then still true, and the next incarnation takes it over.
var ErrOld = errors.New("the disk is not the node's latest")

// Self is this node's disk, and what it knows of the others.
type Self struct {
	loop   *loop.Loop
	store  Store
	retire func(why error)

	// history.Standing and declared are durable. Each is announced only after the sync that made it so.
	history  witness.History
	declared []byte
	// sealed and sealedDeclared are those of the batch that is being written.
	sealed         witness.Standing
	sealedDeclared []byte
	boot           uint64
	// skipTo is a position that the next one must exceed.
	skipTo uint64
	// former is what the incarnation before this one had seen, if it retired with [ErrOld].
	former witness.Record
	// predecessors is how far the peers have seen the node's other disks get.
	predecessors witness.Sightings
	hearsay      hearsay
	allowed      format.Version

	start   start
	keepers keepers
	marks   marks
	// Restores is for the engine to ask after each frame.
	Restores Restores

	byName map[string]*Peer
	peers  []*Peer
	// removed are the nodes that have left the cluster.
	removed []string
	// changed says that the declaration has, and unsaved that some peer's record has. keeping says that
	// a peer waits for the latter to be synced.
	changed, unsaved, keeping bool
	// refused says that a disk has been disowned since the position last moved.
	refused  bool
	refusals []refusalWait
	// logLow says that the log has no room for each step of the peers' standings.
	logLow bool
}

// New returns a Self that has no identity until [Self.Boot]. It calls retire once it is known that the
// disk must never vote again.
func New(l *loop.Loop, retire func(why error)) *Self {
	s := &Self{loop: l, retire: retire, byName: map[string]*Peer{}, hearsay: hearsay{}}
	s.keepers.s, s.marks.s = s, s
	return s
}

// Blank reports whether a log is new, and has no identity yet.
func Blank(store Store) bool { return store.Meta(metaStanding) == nil }

// Contradicts reports whether a witness has seen a log further on than it is. meta reads the log's
// records. One without an identity, or of an unknown format, is not judged.
func Contradicts(seen *witness.Record, meta func(key string) []byte) bool {
	h, err := witness.DecodeHistory(meta(metaStanding), meta(metaHistory))
	return err == nil && !h.Knows(seen.Of(h.Incarnation))
}

// Boot reads the node's identity from its log. A new log is given one, in the open batch, which must be
// durable before anything is sent. witnessed is what [Self.Witnessed] returned before the last
// retirement, or nil. Only the log that follows it may take it over, so the caller must then delete it.
func (s *Self) Boot(store Store, witnessed []byte) (err error) {
	s.store, s.boot = store, s.draw()
	if witnessed != nil && store.Meta(metaKeepers) == nil {
		store.SetMeta(metaFormer, witnessed)
		s.Restores.own = true
	}
	if b := store.Meta(metaFormer); b != nil {
		if s.former, err = witness.DecodeRecord(b); err != nil {
			return fmt.Errorf("reading what the node's former identity had seen: %w", err)
		}
	}
	if Blank(store) {
		s.history.Incarnation = s.draw()
		store.SetMeta(metaHistory, s.history.EncodeEarlier())
		store.SetMeta(metaStanding, s.history.Standing.Append(nil))
		s.saveKeepers()
	} else if s.history, err = witness.DecodeHistory(store.Meta(metaStanding), store.Meta(metaHistory)); err != nil {
		return fmt.Errorf("reading the node's identity: %w", err)
	}
	for _, key := range store.MetaKeys() {
		if node, ok := strings.CutPrefix(key, metaWitness); ok {
			p := s.Peer(node)
			if err := p.load(store); err != nil {
				return fmt.Errorf("reading what the node remembers of %s: %w", node, err)
			}
			p.untold = s.untold(p, p.Incarnation())
		}
	}
	if err := errors.Join(s.loadKeepers(), s.loadExposure(), s.loadHearsay()); err != nil {
		return fmt.Errorf("reading the node's keepers: %w", err)
	}
	s.sealed, s.sealedDeclared, s.start.history = s.history.Standing, s.declared, s.history
	return nil
}

// saveKeepers puts the declaration in the open batch, with the list that it is to replace.
func (s *Self) saveKeepers() (declaration []byte) {
	k := &s.keepers
	declaration = witness.Declaration{Keepers: k.list.disks(), Marks: s.marks.own, Predecessors: s.predecessors}.Append(nil)
	s.store.SetMeta(metaKeepers, witness.AppendDisks(codec.AppendUints(declaration, k.changedAt), k.before.disks()))
	return declaration
}

func (s *Self) loadKeepers() error {
	k, stored := &s.keepers, s.store.Meta(metaKeepers)
	k.asked, k.echoed = s.boot>>1, s.boot>>1 // so that no echo to an earlier boot fits
	if s.start.unlisted = stored == nil; stored == nil {
		s.declared = witness.Declaration{}.Append(nil)
		return nil
	}
	d := codec.NewDecoder(stored)
	declaration, changedAt, before := witness.DecodeDeclaration(&d), d.Uint(), witness.DecodeDisks(&d)
	s.marks.own, s.predecessors, s.declared = declaration.Marks, declaration.Predecessors, declaration.Append(nil)
	s.keepers.setLists(s.listOf(declaration.Keepers), s.listOf(before), changedAt)
	return d.Err()
}

// draw returns a random number that is not zero.
func (s *Self) draw() uint64 { return s.loop.Rand.Uint64()>>1 | 1 }

// Standing returns where this node's log stands on disk.
func (s *Self) Standing() witness.Standing { return s.history.Standing }

// Knows reports whether this node's log has all that it had at a standing.
func (s *Self) Knows(at witness.Standing) bool { return s.history.Knows(at) }

// Incarnation returns this node's identity. It does not change after Boot.
func (s *Self) Incarnation() uint64 { return s.history.Incarnation }

// Witnessed returns all that this incarnation has seen of others, under its own standing as the
// current one. With that the next incarnation answers and keeps in its place.
func (s *Self) Witnessed() []byte {
	var all witness.Record
	needed := func(uint64) bool { return true }
	for _, p := range s.peers {
		for _, incarnation := range p.record.Incarnations() {
			all.Note(p.record.Of(incarnation), needed)
		}
		for _, incarnation := range p.record.Disowned() {
			all.Disown(incarnation)
		}
	}
	all.Note(s.history.Standing, needed)
	return all.Encode()
}

// SetLogLow says whether the log is too short of room to be written just for what the node has
// witnessed, unless that is a new boot or a peer waits for it.
func (s *Self) SetLogLow(logLow bool) {
	s.unsaved = s.unsaved || s.logLow && !logLow
	s.logLow = logLow
}

// Busy reports whether something waits for the next tick.
func (s *Self) Busy() bool {
	return s.unsaved || s.Pending() || s.keepers.proposed != nil || len(s.refusals) > 0
}

// Urgent reports whether something cannot wait for the write of the log that it brings.
func (s *Self) Urgent() bool { return s.keeping || s.changed && s.Admitted() }

// BeforeSeal adds the identity's records to the batch that is about to be written.
//
// A batch of nothing but witnessed standings does not move this node's own, or two idle nodes
// would keep each other writing for ever. Nor does any before the node is admitted: it has promised
// nothing yet, and an old copy of a disk must leave no trace that would tell against the real one.
func (s *Self) BeforeSeal(aboutGroups bool) {
	if s.sealed = s.history.Standing; (aboutGroups || s.changed || s.refused) && s.Admitted() {
		s.refused = false
		var first bool
		if s.sealed, first = s.history.Next(s.boot, s.skipTo); first {
			s.store.SetMeta(metaHistory, s.history.EncodeEarlier())
		}
		if s.store.SetMeta(metaStanding, s.sealed.Append(nil)); s.changed {
			s.sealedDeclared, s.changed = s.saveKeepers(), false
		}
	}
	s.unsaved, s.keeping = false, false
	for _, p := range s.peers {
		now := p.record.Current()
		sameBoot := now.Incarnation == p.sealed.Incarnation && now.Boot == p.sealed.Boot
		switch {
		case !p.unsaved:
		case aboutGroups || p.waits || !sameBoot:
			s.savePeer(p)
		case s.logLow:
		case s.loop.Since(p.unsavedAt) < loop.Tick:
			s.unsaved = true // the node's next write may take it along
		default:
			s.savePeer(p)
		}
	}
}

// AfterSync is called once that batch is durable.
func (s *Self) AfterSync() {
	// Not the whole standing: its incarnation is read off the loop.
	s.history.Boot, s.history.Position, s.declared = s.sealed.Boot, s.sealed.Position, s.sealedDeclared
	hurried := s.loop.Now() < s.keepers.hurryUntil || s.keepers.before != nil || s.keepers.counted < s.marks.sharedAt
	for _, p := range s.peers {
		p.ping = p.ping || p.waits && p.durable != p.sealed
		p.durable, hurried = p.sealed, hurried || p.hurries && p.Presence != Away
	}
	if s.keepers.count(); hurried {
		s.Want()
	}
}
