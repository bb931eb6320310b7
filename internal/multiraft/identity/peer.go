package identity

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft/codec"
	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
	"github.com/flotilla-db/flotilla/internal/multiraft/witness"
)

// challengeEvery is how often a boot that is not listened to is told why.
const challengeEvery = 150 * time.Millisecond

// Presence says whether a peer could keep a position just now. It guides choices, never safety.
type Presence uint8

const (
	// Away is silent, deaf to this node, or stuck on its disk.
	Away Presence = iota
	// Starting keeps what it is sent, but may be about to retire.
	Starting
	// LogLow has so little room that it is asked only if the others are too few.
	LogLow
	Present
)

// Peer is what this node and one other know of each other's disks.
type Peer struct {
	// Presence is set by whoever watches the node, and Mate if it belongs to this one's cell.
	Presence Presence
	Mate     bool

	name    string
	removed bool
	// replicas counts the members that local configurations give each of its incarnations.
	replicas map[uint64]int

	// record has its standings, and declared what each incarnation had declared at that standing.
	record   witness.Record
	declared map[uint64]declaration
	// untold is [Self.untold] for the incarnation that was heard last.
	untold witness.Sightings
	// unsaved says that the log has had an older record since unsavedAt, and redeclared that declared differs too.
	unsaved, redeclared bool
	unsavedAt           time.Duration
	// sealed is its standing in the last batch, and durable that in the last which is synced.
	sealed, durable witness.Standing

	// nonce is what a new boot must echo to be listened to. It then changes, so that no late frame can
	// bring an earlier boot back.
	nonce uint64
	// challenged is the last boot that was asked to, and challengeAt when it may be asked again.
	challenged  uint64
	challengeAt time.Duration
	// vouched is its memory of this node, found true, and echo its nonce for this node.
	vouched witness.Standing
	echo    uint64
	// overruled is its memory of positions that this log has lost, and that never counted.
	overruled witness.Standing
	session

	// answered are its incarnations that have answered this node's start, or been answered for.
	answered []uint64
	// passed are those that have been heard to be admitted, and to have no doubt of this disk. A later restart takes
	// nothing from their answers.
	passed []uint64
	// listed says that it is a keeper, and presentAt when it was last fit to be one.
	listed    bool
	presentAt time.Duration

	// ping has this round send it a frame. stranger is another of its incarnations that is owed one.
	ping     bool
	stranger uint64
}

// session is what the boot of a peer that is listened to has said.
type session struct {
	boot uint64
	// former is the incarnation that it answers and keeps for besides its own, or zero.
	former uint64
	// checked says that it has passed every mark that this node holds.
	checked bool
	// admitted says that its own start is over.
	admitted bool
	// kept is this node's position on its disk, and echoed the last of this node's requests that it has had.
	kept, echoed uint64
	// counted is its own last position that counts, and asked its last request for an echo.
	counted, asked uint64
	// waits says that it waits for this node to keep its position, and hurries for this node's to count.
	waits, hurries bool
	// toldPosition and toldCounted are what it was last sent.
	toldPosition, toldCounted uint64
	// answerAt is when its start may next be answered.
	answerAt time.Duration
}

// declaration is a [witness.Declaration], and the bytes that it came as.
type declaration struct {
	witness.Declaration
	encoded []byte
}

// Peer returns a peer, which it adds if need be.
func (s *Self) Peer(node string) *Peer {
	p := s.byName[node]
	if p == nil {
		p = &Peer{
			name: node, nonce: s.draw(), replicas: map[uint64]int{}, declared: map[uint64]declaration{},
			removed: slices.Contains(s.removed, node),
		}
		s.byName[node], s.peers = p, append(s.peers, p)
	}
	return p
}

// Peers returns all of them, oldest first. The caller must not change the slice.
func (s *Self) Peers() []*Peer { return s.peers }

func (p *Peer) load(store Store) (err error) {
	if p.record, err = witness.DecodeRecord(store.Meta(metaWitness + p.name)); err != nil {
		return err
	}
	p.sealed, p.durable = p.record.Current(), p.record.Current()
	d := codec.NewDecoder(store.Meta(metaDeclared + p.name))
	for len(d.Rest()) > 0 {
		incarnation, c := d.Uint(), witness.DecodeDeclaration(&d)
		p.declared[incarnation] = declaration{c, c.Append(nil)}
	}
	return d.Err()
}

func (p *Peer) save(store Store) {
	if store.SetMeta(metaWitness+p.name, p.record.Encode()); p.redeclared {
		var b []byte
		remembered := p.record.Incarnations()
		maps.DeleteFunc(p.declared, func(i uint64, _ declaration) bool { return !slices.Contains(remembered, i) })
		for _, incarnation := range slices.Sorted(maps.Keys(p.declared)) {
			b = p.declared[incarnation].Append(codec.AppendUints(b, incarnation))
		}
		store.SetMeta(metaDeclared+p.name, b)
	}
	p.unsaved, p.redeclared, p.sealed = false, false, p.record.Current()
}

// Name returns the node's name, which outlasts its incarnations.
func (p *Peer) Name() string { return p.name }

// Boot returns the one that is listened to, or zero.
func (p *Peer) Boot() uint64 { return p.boot }

// Standing returns the last that the peer was heard at, or zero.
func (p *Peer) Standing() witness.Standing { return p.record.Current() }

// Incarnation returns the identity under which the peer was last heard, or zero.
func (p *Peer) Incarnation() uint64 { return p.record.Current().Incarnation }

// Incarnations returns all that it is known to have had, the latest first.
func (p *Peer) Incarnations() []uint64 {
	all := p.record.Incarnations()
	for _, incarnation := range slices.Sorted(maps.Keys(p.replicas)) {
		if !slices.Contains(all, incarnation) {
			all = append(all, incarnation)
		}
	}
	return all
}

// Mention counts a configuration that has one of its incarnations as a member, or with -1 takes that back.
func (p *Peer) Mention(incarnation uint64, count int) {
	if p.replicas[incarnation] += count; incarnation == 0 || p.replicas[incarnation] == 0 {
		delete(p.replicas, incarnation)
	}
}

// Named returns, by peer, the incarnations that local configurations count on.
func (s *Self) Named() map[string][]uint64 {
	named := map[string][]uint64{}
	for _, p := range s.peers {
		for _, incarnation := range slices.Sorted(maps.Keys(p.replicas)) {
			if !p.Disowned(incarnation) {
				named[p.name] = append(named[p.name], incarnation)
			}
		}
	}
	return named
}

// Ping has this round send the peer a frame, even an empty one.
func (p *Peer) Ping() { p.ping = true }

// Owed reports whether the peer is due a frame. stranger, unless it is zero, is another of its
// incarnations that is due one. It forgets both.
func (p *Peer) Owed() (ping bool, stranger uint64) {
	ping, stranger = p.ping, p.stranger
	p.ping, p.stranger = false, 0
	return ping, stranger
}

// remembered returns how far one of a peer's incarnations has been seen to get.
func (s *Self) remembered(p *Peer, incarnation uint64) witness.Standing {
	if seen := p.record.Of(incarnation); seen.Position > 0 {
		return seen
	}
	return s.former.Of(incarnation)
}

// Hear takes a frame's header, and reports whether the frame is from a boot that is listened to. Even
// then it may be meant for another incarnation of this node: see [Self.Addressed].
func (s *Self) Hear(p *Peer, h *wire.Header) bool {
	sender := h.Sender.Incarnation
	if s.refuses(p, sender) {
		s.challenge(p, h) // its own objections count for nothing
		return false
	}
	echoes := h.Echo == p.nonce
	checked := echoes || p.checked && sender == p.Incarnation()
	if s.Addressed(h) && !s.answer(p, h, checked) {
		return false
	}
	if !checked || h.Boot != p.boot && (!echoes || h.Vouched != s.remembered(p, sender) || s.cannotJudge(p, h)) {
		s.challenge(p, h)
		return false
	}
	if h.Boot != p.boot {
		p.session, p.nonce = session{boot: h.Boot}, s.draw()
		if h.Former != 0 && !s.refuses(p, h.Former) {
			p.former = h.Former
		}
		s.Restores.note(p, h)
	}
	p.checked = true
	if !s.note(p, h) {
		return false
	}
	if s.Addressed(h) {
		s.learn(h.Seen)
		s.keepers.hear(p, h)
	}
	return true
}

// cannotJudge reports whether a frame is from a start whose evidence this node may have dropped, to make
// room for later disks. It then stays silent, since an answer would pass for no objection.
func (s *Self) cannotJudge(p *Peer, h *wire.Header) bool {
	sender := h.Sender.Incarnation
	return h.Flags&wire.FlagStarting != 0 && h.Sender.Position > 0 && s.remembered(p, sender).Position == 0 &&
		(p.record.MayHaveDropped(sender) || s.former.MayHaveDropped(sender))
}

// Addressed reports whether a frame is meant for this incarnation.
func (s *Self) Addressed(h *wire.Header) bool { return h.Remembered.Incarnation == s.Incarnation() }

// answer checks what a peer says of this node, and reports whether its frame may be looked at further.
func (s *Self) answer(p *Peer, h *wire.Header, checked bool) bool {
	switch {
	case h.Flags&wire.FlagDisowned != 0:
		s.retire(errors.New(p.name + " says that an operator has named it as lost"))
	case h.Flags&wire.FlagStarting != 0 && s.Admitted() && s.contests(h.Marks):
		s.challenge(p, h)
	case slices.ContainsFunc(h.Marks, s.fails):
		s.retire(fmt.Errorf("%w, says %s", errMarked, p.name))
	case s.vouches(p, h) && !slices.ContainsFunc(h.Seen, s.lacks):
		if h.Nonce != p.echo || h.Remembered.Boot != s.boot && h.Remembered != p.vouched {
			p.Ping() // the peer waits for this before it listens
		}
		p.vouched, p.echo = h.Remembered, h.Nonce
		return true
	case !checked && s.marks.outranks(), !slices.ContainsFunc(h.Seen, s.lacks) && s.overrule(p, h):
		s.challenge(p, h)
	default:
		s.retire(fmt.Errorf("%w: %s has seen it further on", ErrOld, p.name))
	}
	return false
}

// note records a peer's standing and its declaration, and reports whether it could read that.
func (s *Self) note(p *Peer, h *wire.Header) bool {
	sender := h.Sender.Incarnation
	news := sender != p.Incarnation()
	if known := p.declared[sender]; !bytes.Equal(known.encoded, h.Declaration) &&
		h.Sender.Position >= p.record.Of(sender).Position {
		d := codec.NewDecoder(h.Declaration)
		told := witness.DecodeDeclaration(&d)
		if d.Err() != nil {
			s.loop.Fail("reading a peer's frame", fmt.Errorf("from %s: %w", p.name, d.Err()))
			return false
		}
		p.declared[sender], p.redeclared, news = declaration{told, h.Declaration}, true, true
		if slices.ContainsFunc(told.Marks, func(m witness.Mark) bool { return m.Shared && !slices.Contains(known.Marks, m) }) {
			s.recheck(func(other *Peer) bool { return other != p })
		}
	}
	needed := func(i uint64) bool { return p.replicas[i] > 0 || slices.Contains(s.keepers.list, keeper{p, i}) }
	if p.record.Note(h.Sender, needed) || p.redeclared || s.outdatesHearsay(p) {
		if !p.unsaved {
			p.unsavedAt = s.loop.Now()
		}
		p.unsaved, s.unsaved = true, true
	}
	if news {
		p.untold = s.untold(p, sender)
	}
	return true
}

// challenge tells a boot that is not listened to what is remembered of it.
func (s *Self) challenge(p *Peer, h *wire.Header) {
	if p.challenged == h.Boot && s.loop.Now() < p.challengeAt {
		return
	}
	p.challenged, p.challengeAt = h.Boot, s.loop.Now()+challengeEvery
	if h.Sender.Incarnation == p.Incarnation() {
		p.Ping()
	} else {
		p.stranger = h.Sender.Incarnation
	}
}

// Header returns the identity's part of the header of a frame that is about to be sent to one of a
// peer's incarnations.
func (s *Self) Header(p *Peer, to uint64) wire.Header {
	k := &s.keepers
	h := wire.Header{
		Flags: wire.FlagDisowned.If(s.refuses(p, to)) | wire.FlagAsking.If(s.asks(p, to)) |
			wire.FlagHurry.If(s.loop.Now() < k.hurryUntil) | wire.FlagUnkept.If(s.Unkept()) |
			wire.FlagStarting.If(!s.Admitted()) | wire.FlagRestored.If(s.Restores.admits(p)) |
			wire.FlagDoubted.If(s.doubts(p, to)),
		Boot: s.boot, Sender: s.history.Standing, Declaration: s.declared, Former: s.former.Current().Incarnation,
		Remembered: s.remembered(p, to), Nonce: p.nonce, Vouched: p.vouched, Echo: p.echo,
		Counted: k.counted, Asked: k.asked,
	}
	if k.unsent = false; to == p.Incarnation() {
		h.Flags |= wire.FlagKeep.If(s.keepers.awaits(p))
		h.Echoed, p.toldPosition, p.toldCounted = p.asked, h.Sender.Position, h.Counted
		h.Seen = p.untold
	} else {
		h.Seen = s.untold(p, to)
	}
	if h.Hearsay = s.toShow(to); h.Hearsay != nil {
		h.Flags |= wire.FlagHearsay
	}
	if to == p.durable.Incarnation {
		h.Kept = p.durable.Position
	}
	if to != p.Incarnation() || !p.checked {
		h.Marks = s.marks.held()
	}
	return h
}
