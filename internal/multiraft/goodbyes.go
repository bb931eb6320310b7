package multiraft

import (
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft/identity"
	"github.com/flotilla-db/flotilla/internal/multiraft/peers"
	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
)

// The last nodes of a cluster to stop have nobody to ask where the other logs end. For them, each node tells
// its ends as it ceases to log: its goodbye. But it may have come back since, behind a cut. So a goodbye stands
// in for an answer only on the word of enough of its sender's keepers that they have answered no later start
// of it: see identity/pledge.go.

// goodbyeWait is how long a node waits for its goodbye to be acknowledged.
const goodbyeWait = time.Second

// goodbye is the last word of one boot of a peer.
type goodbye struct {
	boot uint64
	// stopped is [peerEnds.stopped]. It has boot too if the peer has pledged itself to this node, and only
	// then stays true.
	stopped []uint64
}

// hasSaidGoodbye reports whether that is the last that has been heard of a peer.
func (n *node) hasSaidGoodbye(p *peers.Peer) bool {
	said, ok := n.ends.goodbyes[p]
	return ok && said.boot == p.Boot()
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

// pledged reports whether a peer has stopped, and will neither start nor answer a start unknown to this node.
func (n *node) pledged(p *peers.Peer) bool {
	return n.accountedFor(p) && slices.Contains(n.ends.goodbyes[p].stopped, p.Boot())
}

// accountedFor reports whether a peer has said goodbye, and has not been out of sight since. That proves
// nothing. But one that has been may have started on an operator's word, which needs no keeper.
func (n *node) accountedFor(p *peers.Peer) bool { return n.hasSaidGoodbye(p) && n.peers.Departed(p) }

// stillStopped reports whether a peer has not served since its goodbye.
func (n *node) stillStopped(p *peers.Peer) bool {
	return n.pledged(p) || n.accountedFor(p) && p.NeedsOneOf(func(keeper identity.Disk) bool {
		k := n.peers.Find(keeper.Node)
		if k == nil || k.Incarnation() != keeper.Incarnation {
			return keeper.Incarnation == n.identity.Incarnation()
		}
		return n.answered(k) && slices.Contains(n.ends.of[k].stopped, p.Boot()) ||
			n.pledged(k) && slices.Contains(n.ends.goodbyes[k].stopped, p.Boot())
	})
}

// beginGoodbye is called as the node ceases to log. One that is about to start again pledges nothing.
func (n *node) beginGoodbye(restart bool) {
	if !n.identity.Admitted() {
		return
	}
	n.ends.unanswered, n.ends.saidAt, n.ends.due = slices.Clone(n.peers.All()), n.loop.Now(), 0
	if !restart {
		n.identity.Pledge(func(known *identity.Peer) bool {
			p := n.peers.Get(known.Name())
			return n.hasSaidGoodbye(p) || p.Boot() != 0 && n.ends.askers[p] == p.Boot()
		}, func(known *identity.Peer) bool { return n.answered(n.peers.Get(known.Name())) })
	}
}

// sayGoodbye tells the peers that have not acknowledged it, until there are none to wait for.
func (n *node) sayGoodbye() {
	e, now := &n.ends, n.loop.Now()
	if e.due == 0 && len(e.unanswered) > 0 {
		if n.identity.Pledging() && now-e.saidAt < commitWait {
			return
		}
		e.saidAt = now
	}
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
		said := wire.Ends{Logs: logs}
		if boot, ok := n.identity.PledgedTo(p.Peer); ok {
			said.Logs = append(logs, wire.End{Replica: boot})
		}
		p.Tell(wire.Item{Body: said})
	}
}
