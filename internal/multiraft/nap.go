package multiraft

import "time"

// A leader whose followers lack only the commit index naps: it is awake, but is not ticked until they are due
// to be told. On a busy node a lone write does not end that nap unless it is late, since a tick costs a third
// as much as the leader's part of the write, and would find nothing new.

// nap says when a group that is awake needs its next tick. [schedule.wake] ends it.
type nap struct {
	until time.Duration
	// planned is what the last tick chose, if a proposal has cut that short.
	planned time.Duration
}

// rouseForProposal is [schedule.rouse] for the proposal that has just been added.
func (s *schedule) rouseForProposal() {
	if len(s.g.proposals.waiting) > 1 || !s.g.n.load.Busy() {
		s.rouse()
		return
	}
	for i := range s.g.members {
		if m := &s.g.members[i]; m.counted == s.g.lead.last {
			m.answeredAt = s.g.now() // it has owed nothing until now
		}
	}
	if s.touch(); s.g.now() >= s.nap.until {
		s.wake()
		return
	}
	s.nap = nap{until: min(s.nap.until, s.g.now()+resendAfter), planned: max(s.nap.until, s.nap.planned)}
}

// resumeNap goes back to the plan once all is as the last tick found it.
func (s *schedule) resumeNap() {
	if s.nap.planned != 0 && len(s.g.proposals.waiting) == 0 && s.g.lead != nil &&
		s.g.log.Applied() == s.g.lead.last && s.g.lead.lag() == 0 {
		s.nap = nap{until: s.nap.planned}
	}
}
