package multiraft

import (
	"bytes"
	"encoding/binary"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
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

// askCheck starts one.
func (l *leader) askCheck() {
	c := &l.checks
	if !c.pending() {
		c.confirmedAt = l.g.now()
	}
	if c.asked++; l.g.leadsSteadily() {
		l.steady.Ask(c.asked)
	} else {
		l.g.raft.ReadIndex(binary.LittleEndian.AppendUint64(nil, c.asked))
	}
}

// tag adds the epoch to the context of a heartbeat, which followers echo. Each RawNode of a term numbers its checks from
// one, and so does a leader that has been dormant. A late answer to an earlier one would otherwise confirm a check of the
// same number, and with it a read, that it knows nothing of.
func (l *leader) tag(heartbeat *pb.Message) {
	if l.epoch != 0 && len(heartbeat.Context) > 0 {
		heartbeat.Context = binary.LittleEndian.AppendUint64(heartbeat.Context, l.epoch)
	}
}

// untag leaves an answer the context that the heartbeat had at first, or none if it is of another epoch.
func (l *leader) untag(answer *pb.Message) {
	if l.epoch == 0 {
		return
	}
	context, own := bytes.CutSuffix(answer.Context, binary.LittleEndian.AppendUint64(make([]byte, 0, 8), l.epoch))
	if answer.Context = nil; own {
		answer.Context = context
	}
}

// newEpoch comes between two parts that number checks.
func (l *leader) newEpoch() {
	l.g.n.epochs++
	l.epoch = l.g.n.epochs
}

func (c *quorumChecks) confirm(states []raft.ReadState, now time.Duration) {
	for _, state := range states {
		c.confirmed = max(c.confirmed, binary.LittleEndian.Uint64(state.RequestCtx))
	}
	c.confirmedAt = now
}

// hedge is a check's heartbeat that has been held back.
type hedge struct {
	lead  *leader
	check uint64
	due   time.Duration
}

// hedges holds a heartbeat back if the check that it is for can do without it, and reports whether it did.
// Of three voters one follower is enough, and asking both nearly doubles what a read costs.
func (l *leader) hedges(to uint64) bool {
	g, c := l.g, &l.checks
	if !c.pending() || c.beating || to == c.quickest || len(g.members) != 3 || !g.n.load.Busy() {
		return false
	}
	if g.members.find(c.quickest) == nil || g.members.any(func(m *member) bool { return m.Learner || !m.working() }) {
		return false
	}
	g.n.promises.hedges = append(g.n.promises.hedges, hedge{l, c.asked, g.now() + hedgeAfter})
	return true
}

func (h hedge) release(now uint64) bool {
	g := h.lead.g
	open := func() bool { return g.lead == h.lead && h.lead.checks.confirmed < h.check }
	if !open() || time.Duration(now) < h.due {
		return !open()
	}
	if g.process(); open() { // or the answer has come in this very round
		h.lead.heartbeat()
		h.lead.checks.quickest = 0
	}
	return true
}
