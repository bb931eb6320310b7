package multiraft

import "github.com/flotilla-db/flotilla/internal/multiraft/identity"

// Disown records that an operator has named one identity of a node as lost. This node never listens
// to it again, and has it retire if it shows up. done is called once that is durable. A node that runs
// no longer needs that disk as a keeper, but one that starts counts it as silent.
func (e *Engine) Disown(node string, incarnation uint64, done func(error)) {
	e.refuse(PeerDisk{Node: node, Incarnation: incarnation}, func(_ Refusal, err error) { done(err) })
}

// Fence is Disown, and also returns this node's part of what [Fenced] needs.
func (e *Engine) Fence(lost PeerDisk, done func(Refusal, error)) {
	e.refuse(lost, func(r Refusal, err error) {
		if r.By == nil {
			done(r, err)
			return
		}
		e.identity.WhenKept(func(kept bool) {
			r.Unkept = r.Unkept || !kept
			done(r, nil)
		})
	})
}

// WouldRefuse returns what Fence would for each of some disks that are given up together. It changes nothing.
func (e *Engine) WouldRefuse(lost []PeerDisk) []Refusal { return e.identity.WouldRefuse(e.name, lost) }

func (e *Engine) refuse(lost PeerDisk, done func(Refusal, error)) {
	switch {
	case e.stopping():
		done(Refusal{}, ErrStopped)
	case lost.Node != e.name:
		refusal := e.disown(lost.Node, lost.Incarnation)
		e.wal.WhenSynced(func() { done(refusal, nil) })
	case lost.Incarnation == e.Incarnation():
		e.Retire("an operator has named it as lost")
		done(Refusal{}, ErrRetired)
	default:
		done(Refusal{}, nil)
	}
}

func (e *Engine) disown(node string, incarnation uint64) Refusal {
	p := e.peers.Get(node)
	refusal := e.identity.Disown(e.name, p.Peer, incarnation)
	if e.viewChanged(p, p.View()); p.Incarnation() == incarnation {
		e.peers.Silence(p)
	}
	return refusal
}

// Fenced reports whether some nodes' refusals of one lost disk show that it can never answer again.
// lost is how many nodes have been named as lost at once.
func Fenced(refusals []Refusal, lost int) bool { return identity.Fenced(refusals, lost) }
