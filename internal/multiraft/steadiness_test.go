package multiraft

import (
	"encoding/binary"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
)

func (c *cell) mark() {
	c.check(c.await(func(done func(error)) { c.nodes["a"].Mark(1, func(_ uint64, err error) { done(err) }) }))
	c.run(time.Second)
}

func TestAGroupBecomesSteadyAndStaysSoWhileAFollowerIsAway(t *testing.T) {
	c := newCell(t)
	steadyAt := func(names ...string) {
		t.Helper()
		c.mark()
		for _, name := range names {
			if !c.replica(name).isSteady() {
				t.Fatalf("%s is not steady: %v", name, c.nodes[name].Engine)
			}
		}
	}
	steadyAt("a", "b", "c")
	epoch := c.replica("a").lead.epoch
	c.cut["c"] = true
	c.run(5 * time.Second)
	steadyAt("a", "b")
	if c.check(c.confirm("a")); c.replica("a").lead.epoch != epoch {
		t.Error("the leader has needed a RawNode")
	}
	c.cut["c"] = false
	c.run(5 * time.Second)
	steadyAt("a", "b", "c")
}

func TestTheAnswerThatBringsARawNodeBackConfirmsNoLaterRead(t *testing.T) {
	c := newCell(t)
	c.mark()
	a, g := c.nodes["a"], c.replica("a")
	c.check(c.confirm("a"))
	late := wire.NewMessage(pb.MsgHeartbeatResp, 2, 1, g.lead.term)
	late.Context = binary.LittleEndian.AppendUint64(nil, 1) // a new RawNode's first check has that number too
	g.lead.tag(late)
	confirmed := g.lead.checks.confirmed
	c.cut["a"] = true
	a.Confirm(1, func(Config, error) {})
	c.run(20 * time.Millisecond)
	g.lead.steady.Unreachable(2)
	g.receiveRaft(a.peers.Get("b"), late)
	if c.run(20 * time.Millisecond); g.raft == nil || g.lead.checks.confirmed != confirmed {
		t.Errorf("steady: %v, checks: %+v", g.isSteady(), g.lead.checks)
	}
}
