package multiraft

import (
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
)

// When the link between a leader and one follower is cut, the group goes on with no replica to
// spare, and the follower's node has to relay its calls. A busy group is better led by the replica
// that still reaches both. The leader cannot tell a cut link from a dead node, so it asks.

const (
	// bridgeEvery is how long a voter must be out of reach before the leader asks, and asks again.
	bridgeEvery = 500 * time.Millisecond
	// bridgeLoad is the calls a second that make a group worth handing over.
	bridgeLoad = 1
	// steadyLink is how long the other link must have worked. A node that returns reaches its peers
	// one by one, which is no cut.
	steadyLink = 3 * time.Second
)

func (e *Engine) seekBridge(g *group) {
	if e.now < g.lead.bridgeAt || g.lead.load.Value(e.now) < bridgeLoad {
		return
	}
	g.lead.bridgeAt = e.now + bridgeEvery
	for _, lost := range g.members {
		if !e.cutOff(&lost) {
			continue
		}
		for _, m := range g.members {
			e.send(g, m.Replica, wire.Bridge{To: lost.Replica})
		}
	}
}

func (e *Engine) cutOff(m *member) bool {
	return m.peer != nil && !m.Learner && !m.peer.view.reachable &&
		e.now-m.peer.viewSince >= bridgeEvery
}

func (e *Engine) receiveBridge(g *group, from uint64, b wire.Bridge) {
	sender, lost := g.member(from), g.member(b.To)
	switch {
	case sender == nil || sender.peer == nil || lost == nil || lost.peer == nil:
	case g.lead != nil:
		if e.cutOff(lost) && sender.soundDisk() && g.wants(sender.Node) {
			e.startTransfer(g, from)
		}
	case from == g.follows.replica && e.now-lost.peer.viewSince >= steadyLink &&
		!slices.ContainsFunc(g.members, func(m member) bool { return !m.healthy() }):
		// Reaching every member, it will have no cause to pass the leadership on in turn.
		e.send(g, from, b)
	}
}
