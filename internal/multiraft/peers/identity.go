package peers

import (
	"fmt"
	"slices"
	"strings"

	"github.com/flotilla-db/flotilla/internal/multiraft/codec"
	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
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
	metaWitness  = "witness/"
)

// phase is where a node stands with its witnesses. It only moves down this list.
type phase uint8

const (
	starting phase = iota // some peer has not had its chance to object
	admitted              // it speaks for its replicas
	retiring              // it has forgotten something, and never will again
)

// identity is this node's part in the protocol that package witness describes.
type identity struct {
	// History.Standing is durable. It is announced only after the sync that made it so.
	witness.History
	// sealed is the standing of the batch that is being written.
	sealed witness.Standing
	store  Store
	phase  phase
	// soleVoter says that the node could answer for some group without meeting any witness.
	soleVoter bool
	// unsaved says that something witnessed has not been written to the log yet.
	unsaved bool
}

// evidence is what this node and one peer remember of each other.
type evidence struct {
	// witnessed is its last standing that this node has seen, and saved the last one in the log.
	witnessed, saved witness.Standing
	// vouched is its memory of this node, found true. answered says that it has been asked.
	vouched  witness.Standing
	answered bool
	// challenged is the last of its boots that was asked at once to vouch for witnessed.
	challenged uint64
}

// Incarnation returns the identity under which the peer was last heard, or zero.
func (p *Peer) Incarnation() uint64 { return p.witnessed.Incarnation }

// Overtook reports whether a later frame from the peer came before the one with this header.
func (p *Peer) Overtook(h wire.Header) bool { return h.Sender.Position < p.witnessed.Position }

// Blank reports whether a store has never held an identity.
func Blank(s Store) bool { return s.Meta(metaStanding) == nil }

// Boot begins a new boot in the store's open batch. A blank node takes an incarnation above floor.
func (t *Table) Boot(store Store, floor uint64) error {
	self := &t.self
	self.store = store
	if Blank(store) {
		// The clock is only a first guess: a witness of a later incarnation will object.
		clock := uint64(max(t.loop.Wall().UnixMilli(), 0)) << 10
		self.Incarnation = max(floor+1, clock) + t.loop.Rand.Uint64N(1<<10)
	} else if err := self.Resume(store.Meta(metaStanding), store.Meta(metaHistory)); err != nil {
		return fmt.Errorf("reading the node's identity: %w", err)
	}
	self.Boot = t.loop.Rand.Uint64()
	store.SetMeta(metaHistory, self.EncodeEarlier())
	store.SetMeta(metaStanding, self.Standing.Append(nil))

	for _, key := range store.MetaKeys() {
		if node, ok := strings.CutPrefix(key, metaWitness); ok {
			d := codec.NewDecoder(store.Meta(key))
			p := t.Get(node)
			p.witnessed = witness.DecodeStanding(&d)
			p.saved = p.witnessed
		}
	}
	return nil
}

// Standing returns where this node's log stands on disk.
func (t *Table) Standing() witness.Standing { return t.self.Standing }

// Incarnation returns this node's identity. It does not change after Boot.
func (t *Table) Incarnation() uint64 { return t.self.Incarnation }

// AwaitAll has admission wait for every known peer, and not just for those that share a group. A
// group's sole voter needs that.
func (t *Table) AwaitAll() { t.self.soleVoter = true }

// Admitted reports whether the node may speak for its replicas.
func (t *Table) Admitted() bool { return t.self.phase == admitted }

// Retire ends that for good. Nothing more is sent.
func (t *Table) Retire() { t.self.phase = retiring }

// Retiring reports whether Retire has been called.
func (t *Table) Retiring() bool { return t.self.phase == retiring }

// Unsaved reports whether something witnessed waits for a write of the log.
func (t *Table) Unsaved() bool { return t.self.unsaved }

// BeforeSeal adds the identity's records to the batch that is about to be written.
//
// A batch of nothing but witnessed standings does not move this node's own, or two idle nodes
// would keep each other writing for ever.
func (t *Table) BeforeSeal(aboutGroups bool) {
	self := &t.self
	if self.sealed = self.Standing; aboutGroups {
		self.sealed.Position++
		self.store.SetMeta(metaStanding, self.sealed.Append(nil))
	}
	for _, p := range t.list {
		if p.witnessed != p.saved {
			self.store.SetMeta(metaWitness+p.name, p.witnessed.Append(nil))
			p.saved = p.witnessed
		}
	}
	self.unsaved = false
}

// AfterSync is called once that batch is durable.
func (t *Table) AfterSync() { t.self.Position = t.self.sealed.Position }

// witness takes note of a frame's header. It reports whether the sender may be listened to.
func (t *Table) witness(p *Peer, h wire.Header) bool {
	if !t.self.Knows(h.Remembered) {
		t.node.Retire(h.Remembered.Incarnation, fmt.Errorf("%s has seen it further on", p.name))
		return false
	}
	if h.Remembered.Boot != t.self.Boot && h.Remembered != p.vouched {
		p.Ping() // the peer waits for this before it listens
	}
	p.vouched, p.answered = h.Remembered, true

	var believed bool
	if p.witnessed, believed = p.witnessed.Update(h.Sender, h.Vouched); !believed {
		if p.challenged != h.Sender.Boot {
			p.Ping()
		}
		p.challenged = h.Sender.Boot
		return false
	}
	t.self.unsaved = t.self.unsaved || p.witnessed != p.saved
	return true
}

// admit lets the node speak for its replicas, once all who share one have answered or timed out.
func (t *Table) admit() {
	silent := func(p *Peer) bool { return (p.groups > 0 || t.self.soleVoter) && !p.answered }
	if t.self.phase != starting ||
		t.loop.Now() < admissionWait && slices.ContainsFunc(t.list, silent) {
		return
	}
	t.self.phase = admitted
	t.PingSoon()
}
