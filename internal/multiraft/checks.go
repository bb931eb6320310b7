package multiraft

import (
	"encoding/binary"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
)

// hedgeAfter is how long a busy leader waits for one follower to answer a check, before it asks the other.
const hedgeAfter = 12 * time.Millisecond

// quorumChecks numbers a leader's rounds of ReadIndex: those that were started, and that succeeded.
// The success of one stands for all earlier ones too.
type quorumChecks struct {
	asked, confirmed uint64
	// confirmedAt is when one last succeeded, or the first of those that are pending was started.
	confirmedAt time.Duration
	// quickest is the follower that was first to answer since one was last late, or zero.
	quickest uint64
	// beating says that the next Ready has heartbeats that are for more than a check.
	beating bool
}

func (c *quorumChecks) pending() bool { return c.confirmed < c.asked }

func (c *quorumChecks) ask(node *raft.RawNode, now time.Duration) {
	if !c.pending() {
		c.confirmedAt = now
	}
	c.asked++
	node.ReadIndex(binary.LittleEndian.AppendUint64(nil, c.asked))
}

func (c *quorumChecks) confirm(states []raft.ReadState, now time.Duration) {
	for _, state := range states {
		c.confirmed = max(c.confirmed, binary.LittleEndian.Uint64(state.RequestCtx))
	}
	c.confirmedAt = now
}

// hedge is a check's heartbeat that has been held back.
type hedge struct {
	lead      *leader
	check     uint64
	heartbeat *pb.Message
	due       time.Duration
}

// hedges holds a heartbeat back if the check that it is for can do without it, and reports whether it did.
// Of three voters one follower is enough, and asking both nearly doubles what a read costs.
func (l *leader) hedges(m *pb.Message) bool {
	g, c := l.g, &l.checks
	if !c.pending() || c.beating || m.GetTo() == c.quickest || len(g.members) != 3 || !g.n.load.Busy() {
		return false
	}
	if g.members.find(c.quickest) == nil || g.members.any(func(m *member) bool { return m.Learner || !m.working() }) {
		return false
	}
	g.n.promises.hedges = append(g.n.promises.hedges, hedge{l, c.asked, m, g.now() + hedgeAfter})
	return true
}

func (h hedge) release(now uint64) bool {
	g := h.lead.g
	open := func() bool { return g.lead == h.lead && h.lead.checks.confirmed < h.check }
	if !open() || time.Duration(now) < h.due {
		return !open()
	}
	if g.process(); open() { // or the answer has come in this very round
		g.send(h.heartbeat.GetTo(), wire.RaftMessage{Message: h.heartbeat})
		h.lead.checks.quickest = 0
	}
	return true
}
