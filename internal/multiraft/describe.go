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
	fmt.Fprintf(&b, "node %s %+v, serving %v, counted %d, keepers %v\n  %+v",
		e.name, e.identity.Standing(), e.serving(), e.identity.Counted(), e.identity.Keepers(), e.Stats())
	for _, p := range e.peers.All() {
		fmt.Fprintf(&b, "\n  peer %s: incarnation %d, %+v", p.Name(), p.Incarnation(), p.View())
	}
	for _, g := range e.all.Members() {
		describe(&b, g)
	}
	for _, d := range e.dormancy.all.Members() {
		fmt.Fprintf(&b, "\n  dormant: %+v, %+v", d.status(e.node), d.lead)
	}
	return b.String()
}

func describe(b *strings.Builder, g *group) {
	fmt.Fprintf(b, "\n  group %d, replica %d: %+v, applied %d, awake %v, state %d",
		g.id, g.replica, g.log.Hard(), g.log.Applied(), g.n.queue.awake.Has(g), g.state)
	fmt.Fprintf(b, "\n    %+v", g.config)
	fmt.Fprintf(b, "\n    log %d..%d, base %d, tail from %d, age %d; %d requests, %d proposals",
		g.log.First(), g.log.Last(), g.log.Base(), g.log.FirstInMemory(), g.log.Age(),
		len(g.requests.waiting), len(g.proposals.waiting))
	fmt.Fprintf(b, "\n    file: %v", g.file)
	if f := &g.follower; g.lead == nil {
		fmt.Fprintf(b, "\n    follows %d of term %d (believed: %v), election %+v",
			f.leader.replica, f.leader.term, f.believed() != nil, f.election)
		return
	}
	fmt.Fprintf(b, "\n    leads: last %d, transfer %+v", g.lead.last, g.lead.transfer)
	g.lead.eachFollower(func(m *member, progress tracker.Progress) {
		fmt.Fprintf(b, "\n      %d: %v, match %d, next %d, %+v",
			m.Replica, progress.State, progress.Match, progress.Next, m.followerState)
	})
}
