package multiraft

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft/membership"
	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
	"github.com/flotilla-db/flotilla/internal/raftlog"
)

func TestStatesOnlyMoveOn(t *testing.T) {
	for from := range removed + 1 {
		for to := range removed + 1 {
			g := group{state: from}
			moved := g.become(to)
			// A stopped node changes nothing on its disk, and only a restart leads back.
			want := to > from && (from != stopped || to == broken) || from == restarting && to == running
			if moved != want || (g.state == to) != (want || from == to) {
				t.Errorf("from %d to %d: %v, and now %d", from, to, moved, g.state)
			}
		}
	}
}

func TestWhatEachStateAllows(t *testing.T) {
	for _, c := range []struct {
		state state
		enter func(*group)
		// These are the answers to a request, and to Destroy and SetAside.
		request, leave error
	}{
		{stopped, func(g *group) { g.halt(stopped, nil) }, &NotLeaderError{}, ErrNotApplied},
		{restarting, func(g *group) { g.halt(restarting, nil) }, &NotLeaderError{}, nil},
		{broken, func(g *group) { g.fail("a bug") }, ErrNoGroup, nil},
		{departing, func(g *group) { g.setAside("a reason", nil) }, ErrNoGroup, ErrNotApplied},
	} {
		for _, destroy := range []bool{true, false} {
			cell := newCell(t)
			n, g := cell.nodes["a"], cell.replica("a")
			cell.cut["a"] = true // or it would be replaced, and its copy purged
			c.enter(g)
			var request error
			n.Confirm(1, func(_ Config, err error) { request = err })
			leave := cell.await(func(done func(error)) {
				if destroy {
					n.Destroy(1, AnyReplica, 0, done)
				} else {
					n.SetAside(1, AnyReplica, "a reason", done)
				}
			})
			cell.run(time.Second)
			kept := c.state == departing || c.leave == nil && !destroy
			if request == nil || request.Error() != c.request.Error() || leave != c.leave ||
				(len(n.SetAsideCopies()) == 1) != kept || (g.state == removed) != (c.state != stopped) {
				t.Errorf("state %d, destroy %v: %v; %v; now %d, with copies %v",
					c.state, destroy, request, leave, g.state, n.SetAsideCopies())
			}
		}
	}
}

func TestOrderAboutAnotherReplicaIsIgnored(t *testing.T) {
	c := newCell(t)
	c.check(c.await(func(done func(error)) { c.nodes["a"].Destroy(1, 2, 0, done) }))
	c.check(c.await(func(done func(error)) { c.nodes["a"].SetAside(1, 2, "", done) }))
	if g := c.replica("a"); g == nil || g.state != running {
		t.Error("it has been obeyed")
	}
}

func TestNewsOfRemovalDestroysOnlyWithProof(t *testing.T) {
	for _, replaced := range []bool{true, false} {
		c := newCell(t)
		n := c.nodes["c"]
		c.cut["c"] = true
		n.receiveItem(n.peers.Get("a"), wire.Item{Group: 1, From: 1, To: 3, Body: wire.Removed{Replaced: replaced}})
		if c.run(time.Second); c.replica("c") != nil || (len(n.SetAsideCopies()) == 0) != replaced {
			t.Errorf("replaced %v: copies %v", replaced, n.SetAsideCopies())
		}
	}
}

// rescueAsBefore leaves a replica as the rescue of commit d1d15c9 did: as its group's only voter.
func (c *cell) rescueAsBefore(n *testNode) {
	g := n.groups[1]
	g.halt(restarting, &NotLeaderError{})
	for _, m := range g.members {
		if m.peer != nil {
			n.disown(m.Node, m.Incarnation)
		}
	}
	next := g.config.Clone()
	next.Members = []Member{{Replica: g.replica, Node: n.name, Incarnation: n.Incarnation()}}
	next.Index, next.NextReplica = g.log.Last()+1, next.NextReplica+1<<20
	next.Rescue = membership.Rescue{Below: next.NextReplica, Survivor: g.replica, Count: 1}
	g.setConfig(next)
	g.log.SetHard(raftlog.State{Term: g.log.Hard().Term + 1<<44, Commit: g.log.Commit()})
	g.file.SaveRecord()
	c.check(c.await(func(done func(error)) { n.wal.WhenSynced(func() { g.restart(done) }) }))
	c.check(c.await(func(done func(error)) { g.requests.await(needLead, 0, done) }))
}

// The nodes that were thought lost have gone on by themselves, and have replaced the survivor. They
// reach it through a new member, which it has had no cause to disown.
func TestGroupThatARescueLeftBehindCannotEndTheSurvivor(t *testing.T) {
	for _, want := range [][]string{{"d"}, {"c", "d"}} {
		c := newCell(t)
		survivor := c.nodes["c"]
		c.cut["c"] = true
		c.run(2 * time.Second)
		c.rescueAsBefore(survivor)
		rescued := c.replica("c")
		c.place("a", "d")
		c.run(10 * time.Second)
		c.place("d", want...)
		delete(c.nodes, "a")
		delete(c.nodes, "b")
		c.nodes["d"].Watch([]string{"c"})
		c.cut["c"] = false
		c.run(time.Second)
		c.replica("d").evict(c.nodes["d"].peers.Get("c"), rescued.replica)
		c.run(10 * time.Second)
		if c.replica("c") != rescued || rescued.state != running {
			t.Errorf("wanted on %v: all that was written since the rescue is gone; copies %v",
				want, survivor.SetAsideCopies())
		}
	}
}

func TestProofFromBeforeARescueDestroysNothing(t *testing.T) {
	c := newCell(t)
	survivor, before := c.nodes["c"], c.replica("c").config.Rescue.Count
	c.cut["c"] = true
	c.run(2 * time.Second)
	c.rescueAsBefore(survivor)
	err := c.await(func(done func(error)) { survivor.Destroy(1, AnyReplica, before, done) })
	if _, kept := survivor.Status(1); err == nil || !kept {
		t.Errorf("kept %v, %v", kept, err)
	}
}

func TestALateAnswerToItsCampaignCostsALeaderNoVoter(t *testing.T) {
	c := newCell(t)
	leader, founder := c.replica("a"), c.replica("c")
	leader.receiveAbsent(founder.replica, wire.Absent{ToCandidate: true})
	c.run(5 * time.Second)
	if c.replica("c") != founder || leader.config.Member(founder.replica) == nil {
		t.Error(describeMembers(leader.config))
	}
}

func TestFailingProposalsAreAnsweredInOrder(t *testing.T) {
	c := newCell(t)
	g := c.replica("a")
	c.cut["a"] = true
	var answers []error
	// A delta that goes out whole, a read, a delta for which there is no room, and one behind it.
	for _, size := range []int{10, 0, 2 * uncommittedPieces * g.n.limits.Piece, 10} {
		g.proposals.add(make([]byte, size), func(err error) { answers = append(answers, err) })
	}
	c.run(outcomeWait + time.Second)
	want := []error{ErrUnknown, ErrNotApplied, ErrNotApplied, ErrNotApplied}
	if !slices.EqualFunc(answers, want, errors.Is) || g.n.queuedBytes != 0 {
		t.Errorf("answers %v, and %d bytes are still counted", answers, g.n.queuedBytes)
	}
}
