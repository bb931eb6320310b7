package multiraft

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// Raft is safe only if a node remembers all that it has synced. A disk restored from a copy breaks
// that, and looks perfectly healthy from inside; only others can tell. So nodes witness each other:
//
//  1. Every frame carries its sender's standing: which boot this is, and how much it has synced.
//  2. The receiver stores it, and quotes it in its own frames.
//  3. A node looks up each quoted standing in its history. If it is not there, the node has
//     forgotten something, and retires.
//  4. A witness listens to a new boot only once that boot has vouched for the stored standing.
//     Otherwise the new boot would overwrite the evidence against it.

// standing is a point in the life of a node's log.
type standing struct {
	// incarnation grows whenever the node starts again from nothing.
	incarnation uint64
	// boot is random, because a counter that was rolled back would grow back.
	boot uint64
	// position counts the synced batches that held anything about a group.
	position uint64
}

func (s standing) append(b []byte) []byte {
	return appendUints(b, s.incarnation, s.boot, s.position)
}

func (d *decoder) standing() standing { return standing{d.uint(), d.uint(), d.uint()} }

type identity struct {
	// standing is durable. It is announced only after the sync that made it so.
	standing
	// history holds where each earlier boot of this incarnation ended, oldest first.
	history []standing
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
	// maxHistory bounds the boots remembered. A witness that was away for more of them objects,
	// which costs a needless rebuild.
	maxHistory = 1024
	// admissionWait is how long a starting node waits for peers that do not answer.
	admissionWait = 1500 * time.Millisecond

	identityFormat = 1
	metaStanding   = "standing"
	metaHistory    = "history"
	metaWitness    = "witness/"
)

// knows reports whether a peer's memory of this node agrees with its own.
func (id *identity) knows(s standing) bool {
	if s.incarnation != id.incarnation {
		return s.incarnation < id.incarnation
	}
	reaches := func(end standing) bool { return end.boot == s.boot && end.position >= s.position }
	return reaches(id.standing) || slices.ContainsFunc(id.history, reaches)
}

// Incarnation returns the node's identity. It does not change while the engine runs.
func (e *Engine) Incarnation() uint64 { return e.self.incarnation }

// boot begins a new boot in the log's open batch. A blank node takes an incarnation above floor.
func (e *Engine) boot(floor uint64) error {
	self := &e.self
	if stored := e.log.Meta(metaStanding); stored == nil {
		// The clock is only a first guess: a witness of a later incarnation will object.
		clock := uint64(max(e.wall.UnixMilli(), 0)) << 10
		self.incarnation = max(floor+1, clock) + e.rand.Uint64N(1<<10)
	} else {
		last, history := decoder{rest: stored}, decoder{rest: e.log.Meta(metaHistory)}
		history.expectFormat(identityFormat)
		for len(history.rest) > 0 {
			self.history = append(self.history, history.standing())
		}
		self.standing = last.standing()
		if history.err != nil || last.err != nil {
			return fmt.Errorf("reading the node's identity: %w", errVersion)
		}
		self.history = append(self.history, self.standing)
		self.history = self.history[max(0, len(self.history)-maxHistory):]
	}
	self.boot = e.rand.Uint64()
	history := appendUints(nil, identityFormat)
	for _, end := range self.history {
		history = end.append(history)
	}
	e.log.SetMeta(metaHistory, history)
	e.log.SetMeta(metaStanding, self.standing.append(nil))

	for _, key := range e.log.MetaKeys() {
		if node, ok := strings.CutPrefix(key, metaWitness); ok {
			d := decoder{rest: e.log.Meta(key)}
			p := e.peer(node)
			p.witnessed = d.standing()
			p.saved = p.witnessed
		}
	}
	return nil
}

// witness takes note of a frame's header. It reports whether the sender may be listened to.
func (e *Engine) witness(p *peer, h header) bool {
	if !e.self.knows(h.remembered) {
		e.retire(h.remembered.incarnation, fmt.Errorf("%s has seen it further on", p.name))
		return false
	}
	if h.remembered.boot != e.self.boot && h.remembered != p.vouched {
		p.pingNow = true // the peer waits for this before it listens
	}
	p.vouched, p.answered = h.remembered, true

	was := p.witnessed
	switch {
	case h.sender.incarnation == was.incarnation && h.sender.boot == was.boot:
		p.witnessed.position = max(was.position, h.sender.position)
	case h.sender.incarnation > was.incarnation,
		h.sender.incarnation == was.incarnation && h.vouched == was:
		p.witnessed = h.sender
	default:
		// A late frame of an earlier boot, or a new boot that has yet to hear what we remember.
		p.pingNow = p.pingNow || p.challenged != h.sender.boot
		p.challenged = h.sender.boot
		return false
	}
	e.self.unsaved = e.self.unsaved || p.witnessed != p.saved
	return true
}

// saveWitnessed writes what has changed into the open batch.
func (e *Engine) saveWitnessed() {
	for _, p := range e.peers.list {
		if p.witnessed != p.saved {
			e.log.SetMeta(metaWitness+p.name, p.witnessed.append(nil))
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
	floor = max(floor, e.self.incarnation)
	e.background(func() error { return markRetired(e.fs, floor) }, func(err error) {
		if err == nil {
			err = ErrRetired
		}
		e.stop(err)
	})
}

// markRetired is synced so that a restart while the witness is away cannot revive the identity.
func markRetired(fs disk.FS, floor uint64) error {
	return disk.WriteFile(fs, retiredMarker, appendUints(nil, floor))
}
