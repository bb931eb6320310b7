package multiraft

import (
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft/identity"
	"github.com/flotilla-db/flotilla/internal/multiraft/peers"
	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
)

// The last nodes of a cluster to stop have too few peers to ask where the other logs end. For them, each node
// tells its ends as it ceases to log: its goodbye. That alone is no evidence, since its sender may be back behind
// a cut, if need be on an operator's word. It stands in for an answer only if so many of the sender's keepers have
// heard no more of it, and say so after this node's signal, that no later promise of its can have counted.

// goodbyeWait is how long a node waits for its goodbye to be acknowledged.
const goodbyeWait = time.Second

// hasSaidGoodbye reports whether that is the last that has been heard of a peer.
func (n *node) hasSaidGoodbye(p *peers.Peer) bool {
	boot, ok := n.ends.goodbyes[p]
	return ok && boot == p.Boot()
}

// stoppedPeers lists those peers, as ends without a group.
func (n *node) stoppedPeers() (ends []wire.End) {
	for _, p := range n.peers.All() {
		if n.hasSaidGoodbye(p) {
			ends = append(ends, wire.End{Replica: p.Boot()})
		}
	}
	return ends
}

// stillStopped reports whether a peer has acknowledged nothing that counts since its goodbye.
func (n *node) stillStopped(p *peers.Peer) bool {
	return n.hasSaidGoodbye(p) && p.HeldBackBy(func(keeper identity.Disk) bool {
		k := n.peers.Find(keeper.Node)
		if k == nil || k.Incarnation() != keeper.Incarnation {
			return keeper.Incarnation == n.identity.Incarnation()
		}
		return n.answered(k) && slices.Contains(n.ends.of[k].stopped, p.Boot())
	})
}

// beginGoodbye is called as the node ceases to log.
func (n *node) beginGoodbye() {
	if n.identity.Admitted() {
		n.ends.unanswered, n.ends.saidAt, n.ends.due = slices.Clone(n.peers.All()), n.loop.Now(), 0
	}
}

// sayGoodbye tells the peers that have not acknowledged it, until there are none to wait for.
func (n *node) sayGoodbye() {
	e, now := &n.ends, n.loop.Now()
	if now > e.saidAt {
		e.unanswered = slices.DeleteFunc(e.unanswered, func(p *peers.Peer) bool {
			return !p.View().Reachable || now-e.saidAt > goodbyeWait
		})
	}
	if now < e.due || len(e.unanswered) == 0 {
		return
	}
	e.due = now + askEvery
	logs := n.logEnds()
	for _, p := range e.unanswered {
		p.Tell(wire.Item{Body: wire.Ends{Logs: logs}})
	}
}
