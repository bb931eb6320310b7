package multiraft

import (
	"fmt"
	"strings"

	"go.etcd.io/raft/v3/tracker"
)

// These descriptions are for people who debug. They hold no tenant's data, and nothing parses them.

// String describes the node, its peers and each of its replicas.
func (e *Engine) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "node %s %+v, serving %v\n  %+v",
		e.name, e.self.Standing, e.serving(), e.Stats())
	for _, p := range e.peers.list {
		fmt.Fprintf(&b, "\n  peer %s: incarnation %d, %+v", p.name, p.witnessed.Incarnation, p.view)
	}
	for _, g := range e.all.groups {
		e.describe(&b, g)
	}
	return b.String()
}

func (e *Engine) describe(b *strings.Builder, g *group) {
	fmt.Fprintf(b, "\n  group %d, replica %d: %+v, applied %d, awake %v, dirty %v, frozen %v",
		g.id, g.replica, g.hard, g.applied, e.awake.has(g), e.dirty.has(g), g.frozen)
	fmt.Fprintf(b, "\n    %+v", g.config)
	fmt.Fprintf(b, "\n    log %d..%d, base %d, tail from %d, age %d; %d requests, %d proposals",
		g.log.First(), g.log.Last(), g.log.Base().Index, g.firstInMemory(), g.log.Age(),
		len(g.requests), len(g.proposals))
	f := g.file
	fmt.Fprintf(b, "\n    file: fed %d, whole %d, delta %d, flushed %d, blurred to %d, damaged %v",
		f.fed, f.whole, f.lastDelta, f.flushed, f.blurredTo, f.damaged)
	if g.lead == nil {
		fmt.Fprintf(b, "\n    follows %d of term %d (believed: %v), election %+v",
			g.follows.replica, g.follows.term, e.leaderOf(g) != nil, g.election)
		return
	}
	fmt.Fprintf(b, "\n    leads: last %d, successor %d", g.lead.last, g.lead.successor)
	g.eachFollower(func(m *member, progress tracker.Progress) {
		fmt.Fprintf(b, "\n      %d: %v, match %d, next %d, %+v",
			m.Replica, progress.State, progress.Match, progress.Next, m.followerState)
	})
}
