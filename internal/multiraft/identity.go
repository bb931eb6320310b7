package multiraft

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft/codec"
	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
	"github.com/flotilla-db/flotilla/internal/multiraft/witness"
)

// identity is this node's part in the protocol that package witness describes.
type identity struct {
	// History.Standing is durable. It is announced only after the sync that made it so.
	witness.History
	// admitted is set once every peer has had its chance to object.
	admitted bool
	// soleVoter says that the node could answer for some group without meeting any witness.
	soleVoter bool
	// retiring is set once a peer has objected.
	retiring bool
	// unsaved says that something witnessed has not been written to the log yet.
	unsaved bool
}

const (
	// admissionWait is how long a starting node waits for peers that do not answer.
	admissionWait = 1500 * time.Millisecond

	metaStanding = "standing"
	metaHistory  = "history"
	metaWitness  = "witness/"
)

// Incarnation returns the node's identity. It does not change while the engine runs.
func (e *Engine) Incarnation() uint64 { return e.self.Incarnation }

// boot begins a new boot in the log's open batch. A blank node takes an incarnation above floor.
func (e *Engine) boot(floor uint64) error {
	self := &e.self
	if stored := e.log.Meta(metaStanding); stored == nil {
		// The clock is only a first guess: a witness of a later incarnation will object.
		clock := uint64(max(e.wall.UnixMilli(), 0)) << 10
		self.Incarnation = max(floor+1, clock) + e.rand.Uint64N(1<<10)
	} else if err := self.Resume(stored, e.log.Meta(metaHistory)); err != nil {
		return fmt.Errorf("reading the node's identity: %w", err)
	}
	self.Boot = e.rand.Uint64()
	e.log.SetMeta(metaHistory, self.EncodeEarlier())
	e.log.SetMeta(metaStanding, self.Standing.Append(nil))

	for _, key := range e.log.MetaKeys() {
		if node, ok := strings.CutPrefix(key, metaWitness); ok {
			d := codec.NewDecoder(e.log.Meta(key))
			p := e.peer(node)
			p.witnessed = witness.DecodeStanding(&d)
			p.saved = p.witnessed
		}
	}
	return nil
}

// witness takes note of a frame's header. It reports whether the sender may be listened to.
func (e *Engine) witness(p *peer, h wire.Header) bool {
	if !e.self.Knows(h.Remembered) {
		e.retire(h.Remembered.Incarnation, fmt.Errorf("%s has seen it further on", p.name))
		return false
	}
	if h.Remembered.Boot != e.self.Boot && h.Remembered != p.vouched {
		p.pingNow = true // the peer waits for this before it listens
	}
	p.vouched, p.answered = h.Remembered, true

	var believed bool
	if p.witnessed, believed = p.witnessed.Update(h.Sender, h.Vouched); !believed {
		p.pingNow = p.pingNow || p.challenged != h.Sender.Boot
		p.challenged = h.Sender.Boot
		return false
	}
	e.self.unsaved = e.self.unsaved || p.witnessed != p.saved
	return true
}

// saveWitnessed writes what has changed into the open batch.
func (e *Engine) saveWitnessed() {
	for _, p := range e.peers.list {
		if p.witnessed != p.saved {
			e.log.SetMeta(metaWitness+p.name, p.witnessed.Append(nil))
			p.saved = p.witnessed
		}
	}
	e.self.unsaved = false
}

// admit lets the node speak for its replicas, once all who share one have answered or timed out.
// A sole voter waits for every node that it knows.
func (e *Engine) admit() {
	silent := func(p *peer) bool { return (p.groups > 0 || e.self.soleVoter) && !p.answered }
	if e.self.admitted || e.self.retiring ||
		e.now < admissionWait && slices.ContainsFunc(e.peers.list, silent) {
		return
	}
	e.self.admitted = true
	e.peers.nextPing = e.now
}

// retire gives the node's identity up. Its next one will be above floor.
func (e *Engine) retire(floor uint64, why error) {
	if e.self.retiring {
		return
	}
	e.logger.Warn("this node has lost data that it had synced; it will rejoin as a new one",
		"why", why)
	e.self.admitted, e.self.retiring = false, true
	e.all.each(func(g *group) { e.halt(g, &NotLeaderError{}) })
	floor = max(floor, e.self.Incarnation)
	e.background(func() error { return e.dir.MarkRetired(floor) }, func(err error) {
		if err == nil {
			err = ErrRetired
		}
		e.stop(err)
	})
}
