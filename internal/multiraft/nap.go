package multiraft

import "time"

// A leader whose followers lack only the commit index naps: it is awake, but is not ticked until they are due
// to be told. On a busy node a lone write does not end that nap unless it is late, since a tick costs a third
// as much as the leader's part of the write, and would find nothing new.

// nap says when a group that is awake needs its next tick. [group.wake] ends it.
type nap struct {
	until time.Duration
	// planned is what the last tick chose, if a proposal has cut that short.
	planned time.Duration
}

// rouseForProposal is [group.rouse] for the proposal that has just been added.
func (g *group) rouseForProposal() {
	if len(g.proposals.waiting) > 1 || !g.n.load.Busy() {
		g.rouse()
		return
	}
	for i := range g.members {
		if m := &g.members[i]; m.counted == g.lead.last {
			m.answeredAt = g.now() // it has owed nothing until now
		}
	}
	if g.touch(); g.now() >= g.nap.until {
		g.wake()
		return
	}
	g.nap = nap{until: min(g.nap.until, g.now()+resendAfter), planned: max(g.nap.until, g.nap.planned)}
}

// resumeNap goes back to the plan once all is as the last tick found it.
func (g *group) resumeNap() {
	if g.nap.planned != 0 && len(g.proposals.waiting) == 0 && g.lead != nil &&
		g.log.Applied() == g.lead.last && g.lead.lag() == 0 {
		g.nap = nap{until: g.nap.planned}
	}
}
