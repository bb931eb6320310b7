package multiraft

import (
	"github.com/flotilla-db/flotilla/internal/commit"
	"github.com/flotilla-db/flotilla/internal/multiraft/datadir"
	"github.com/flotilla-db/flotilla/internal/multiraft/loop"
	"github.com/flotilla-db/flotilla/internal/multiraft/receipts"
	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
	"github.com/flotilla-db/flotilla/internal/raftlog"
	"github.com/flotilla-db/flotilla/internal/replica/files"
)

// dormant is a replica at rest that has no [group]. Its base record has its configuration and describes its
// file, and it adds only what a restart would forget. It answers questions about itself and hears news of
// peers. For anything else it is loaded: see dormancy.go.
//
//	stored.Base().Index == stored.State().Commit == stored.Last()
type dormant struct {
	stored   *raftlog.Stream
	replica  uint64
	file     files.Dormant
	founded  *commit.Position
	receipts receipts.Chain
	// leader is [follower.leader].
	leader claim
	lead   dormantLead

	slot        loop.Slot
	tallied     tallied
	viewChanges uint32
	reminded    bool
	// anyLost says that some member was lost when it was last counted.
	anyLost bool
}

// dormantMembers is how many members the group of a dormant replica may have.
const dormantMembers = 3

// mayBeDormant reports whether a group with this configuration has nothing to do by itself.
func mayBeDormant(c *Config) bool {
	return len(c.Members) <= dormantMembers && c.Placed() && !c.Deleted && !c.System()
}

func (d *dormant) base() datadir.Base {
	base, err := datadir.DecodeBase(d.stored.Base().Data)
	if err != nil {
		panic(err) // this process has written it, or read it before
	}
	return base
}

// members returns those of its configuration. They are valid until the next call for any replica.
func (d *dormant) members(n *node, c *Config) members {
	ms := n.dormancy.scratch[:len(c.Members)]
	for i, m := range c.Members {
		ms[i].Member, ms[i].peer = m, n.holder(m)
	}
	return ms
}

// led reports whether it believes in another replica as the leader.
func (d *dormant) led() bool { return d.leader.stands(d.stored.State().Term) }

func (d *dormant) end() wire.End {
	base := d.stored.Base()
	return wire.End{Group: d.stored.Group(), Replica: d.replica, Term: base.Term, Index: base.Index}
}

// status is what [group.status] would return.
func (d *dormant) status(n *node) Status {
	base, end := d.base(), d.end()
	s := Status{
		Group: end.Group, Replica: d.replica, Config: base.Config, Size: base.Version.Size,
		Leading: d.lead.leads, Term: d.stored.State().Term, Applied: end.Index,
		CommitTerm: end.Term, Commit: end.Index, LastTerm: end.Term, LastIndex: end.Index,
	}
	ms := d.members(n, &base.Config)
	for i := range ms {
		if ms[i].lost() {
			s.Lost = append(s.Lost, ms[i].Node)
		}
		if s.Leading && !(d.lead.matched[i] && ms[i].reachable()) {
			s.Behind = append(s.Behind, ms[i].Node)
		}
	}
	if s.Leading {
		s.Leader = n.name
	} else if d.led() {
		s.Leader = d.leader.peer.Name()
	}
	return s
}

// committed is what [group.committed] would return.
func (d *dormant) committed(n *node) Committed {
	base, end := d.base(), d.end()
	c := Committed{Group: end.Group, Config: base.Config, Founded: d.founded, Applied: end.Index}
	if c.Current = d.lead.leads && n.serving() && d.members(n, &base.Config).quorum((*member).reachable); c.Current {
		c.Position = commit.Position{
			Index: end.Index, Term: end.Term, Time: n.loop.Wall().UnixMicro(), File: base.Version, Changed: base.Changed,
		}
	}
	return c
}

// count brings its part in the census up to date.
func (d *dormant) count(n *node, ms members) {
	d.anyLost = ms.any((*member).lost)
	n.tally.set(&d.tallied, [traits]bool{
		unavailable: !ms.quorum((*member).reachable),
		leads:       d.lead.leads,
		leaderless:  !d.lead.leads && !d.led(),
		atRisk:      d.lead.leads && ms.workingVoters() < len(ms),
	})
}

// hear is [sweep.tell]. Whatever the news calls for can wait in the backlog.
func (d *dormant) hear(n *node) {
	if d.viewChanges == n.sweep.changes {
		return
	}
	d.viewChanges = n.sweep.changes
	config := d.base().Config
	ms, mentioned, untold := d.members(n, &config), false, false
	for i := range ms {
		for _, news := range n.sweep.news {
			if news.peer == ms[i].peer {
				mentioned, d.lead.told[i] = true, d.lead.told[i] && !news.restarted
			}
		}
		untold = untold || ms[i].reachable() && !d.lead.told[i]
	}
	had, hadLost := d.tallied.counted, d.anyLost
	d.count(n, ms)
	if d.lead.leads && (untold || d.anyLost) || d.tallied.counted[leaderless] {
		d.remind(n)
	}
	// Most followers have nothing new to say, and whoever keeps sums need not read them again.
	if had != d.tallied.counted || hadLost || d.anyLost || mentioned && d.lead.leads {
		n.tally.list(n, d.stored.Group(), &d.tallied)
	}
}

func (d *dormant) remind(n *node) { n.queue.remind(d.stored.Group(), &d.reminded, n.loop.Now()) }

// vouchedFor reports whether a majority has answered a stopping node that it has no more than this replica.
// The file is then complete: see ends.go.
func (d *dormant) vouchedFor(n *node) bool {
	config, own := d.base().Config, d.end()
	return d.members(n, &config).quorum(func(m *member) bool {
		if m.peer == nil || !n.answered(m.peer) {
			return m.peer == nil
		}
		end := n.ends.of[m.peer].logs[own.Group]
		return m.held() && end.Replica == m.Replica && end.Term <= own.Term && end.Index <= own.Index
	})
}
