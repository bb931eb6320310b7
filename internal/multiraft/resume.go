package multiraft

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/tracker"

	"github.com/flotilla-db/flotilla/internal/multiraft/steady"
)

// A dormant leader goes on in the same term, as a steady one, so that its next call needs no election. That is sound
// because it has ceased to act and had no entry beyond its last commit. So it differs only in knowing less of a follower
// that is behind, and in counting its quorum checks from one again, for which see [leader.tag].

// dormantLead is all that matters of a leader at rest. Its arrays are parallel to the members.
type dormantLead struct {
	leads bool
	// matched says that Raft has counted the member's acknowledgement of the last entry, and told that
	// the member also knows it to be committed.
	matched, told [dormantMembers]bool
}

// suspended returns that, or the zero value if there is more to the leader. Its log must be at rest.
func (l *leader) suspended() dormantLead {
	g, d := l.g, dormantLead{leads: true}
	troubled := func(m *member) bool { return m.absent || m.damaged || l.retention.Lags(m.Replica) }
	switch {
	case l.proposer != nil, l.checks.pending(), l.transfer.phase != noTransfer, len(l.evicted) > 0:
		return dormantLead{}
	case !l.established(), l.last != g.log.Last(), !l.fence.Empty(), g.members.any(troubled):
		return dormantLead{}
	}
	matched := 0
	l.eachProgress(func(replica uint64, progress tracker.Progress) {
		i := slices.IndexFunc(g.config.Members, func(m Member) bool { return m.Replica == replica })
		if i >= 0 && progress.Match == l.last {
			d.matched[i], d.told[i] = true, replica == g.replica || g.members[i].commit == l.last
			matched++
		} else if replica == g.replica {
			d.leads = false
		}
	})
	if !d.leads || matched <= len(g.members)/2 {
		return dormantLead{}
	}
	return d
}

// resume makes a replica that has just been loaded the leader that it was.
func (d dormantLead) resume(g *group) {
	term, last := g.log.Hard().Term, g.log.Last()
	voters := make([]steady.Voter, 0, dormantMembers)
	for i := range g.members {
		m := &g.members[i]
		voter := steady.Voter{ID: m.Replica, Next: last, Silent: true}
		if m.answeredAt = -time.Hour; d.matched[i] {
			m.matched, m.counted, voter = last, last, steady.Voter{ID: m.Replica, Match: last, Next: last + 1}
		}
		if voters = append(voters, voter); d.told[i] {
			m.commit = last
		}
	}
	resumed, ok := steady.Lead(g.replica, term, last, last, voters)
	if !ok {
		panic(fmt.Sprintf("the leader of term %d cannot resume at entry %d with %+v", term, last, voters))
	}
	g.lead, g.follower.ledTerm = newLeader(g), term
	g.lead.steady = resumed
	g.lead.newEpoch()
}
