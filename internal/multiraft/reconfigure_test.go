package multiraft

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/multiraft/loop"
)

// describeMembers gives each member as its node and its id, with a question mark for a learner.
func describeMembers(c Config) string {
	var all []string
	for _, m := range c.Members {
		all = append(all, fmt.Sprint(m.Node, m.Replica, strings.Repeat("?", bit(m.Learner))))
	}
	return strings.Join(all, " ")
}

func TestOrderOfMembershipChanges(t *testing.T) {
	wipe := func(c *cell) { c.boot("c", disk.NewMem(nil)) }
	for _, test := range []struct {
		about string
		cause func(*cell)
		want  []string
	}{
		{
			"a move adds, promotes, demotes and removes",
			func(c *cell) { c.place("a", "a", "b", "d") },
			[]string{"a1 b2 c3 d4?", "a1 b2 c3 d4", "a1 b2 c3? d4", "a1 b2 d4"},
		},
		{
			"a silent voter stays",
			func(c *cell) { c.cut["c"] = true },
			nil,
		},
		{
			"so does one that is wanted on a node that is down",
			func(c *cell) { c.cut["d"] = true; c.place("a", "a", "b", "d") },
			nil,
		},
		{
			"none is demoted if the rest would have no working quorum",
			func(c *cell) { c.cut["b"] = true; c.run(time.Second); c.place("a", "a", "b") },
			nil,
		},
		{
			"a voter on another disk stays until its successor is level",
			wipe,
			[]string{"a1 b2 c3 c4?", "a1 b2 c4?", "a1 b2 c4"},
		},
		{
			"if its own disk returns first, the successor goes",
			func(c *cell) {
				real := c.nodes["c"].disk.Synced()
				wipe(c)
				c.nodes["c"].disk.SetCapacity(0)
				c.run(5 * time.Second)
				c.boot("c", real)
			},
			[]string{"a1 b2 c3 c4?", "a1 b2 c3"},
		},
		{
			"a disowned voter goes first",
			func(c *cell) {
				c.nodes["a"].Disown("c", c.nodes["c"].Incarnation(), c.check)
				wipe(c)
			},
			[]string{"a1 b2", "a1 b2 c4?", "a1 b2 c4"},
		},
		{
			"so does one that has hit a bug",
			func(c *cell) { c.replica("c").fail("a bug") },
			[]string{"a1 b2", "a1 b2 c4?", "a1 b2 c4"},
		},
	} {
		t.Run(test.about, func(t *testing.T) {
			c := newCell(t)
			leader := c.replica("a")
			seen := []string{describeMembers(leader.config)}
			c.observe = func() { seen = slices.Compact(append(seen, describeMembers(leader.config))) }
			test.cause(c)
			if c.run(20 * time.Second); !slices.Equal(seen[1:], test.want) {
				t.Errorf("got %q, want %q", seen[1:], test.want)
			}
		})
	}
}

func TestLeaderThatIsNotWantedHandsOverAndIsDestroyed(t *testing.T) {
	c := newCell(t)
	c.place("a", "b", "c", "d")
	c.run(10 * time.Second)
	if got := describeMembers(c.replica("b").config); got != "b2 c3 d4" || c.replica("a") != nil ||
		len(c.nodes["a"].SetAsideCopies()) > 0 {
		t.Errorf("members %s; a has %v and %v", got, c.replica("a"), c.nodes["a"].SetAsideCopies())
	}
}

func TestSetAsideCopyGoesOnceItsSuccessorVotes(t *testing.T) {
	c := newCell(t)
	n := c.nodes["c"]
	c.check(c.await(func(done func(error)) { n.SetAside(1, 3, "a reason", done) }))
	c.observe = func() {
		if g := c.replica("c"); len(n.SetAsideCopies()) == 0 && (g == nil || !g.config.Placed()) {
			t.Fatal("it was purged too soon")
		}
	}
	c.check(c.await(func(done func(error)) { c.nodes["a"].Confirm(1, func(_ Config, err error) { done(err) }) }))
	if c.run(10 * time.Second); len(n.SetAsideCopies()) > 0 {
		t.Error("it is still there")
	}
}

func TestNoWriteFollowsATombstone(t *testing.T) {
	c := newCell(t)
	var proposer *Proposer
	c.check(c.await(func(done func(error)) {
		c.nodes["a"].Lead(1, nil, func(p *Proposer, err error) { proposer = p; done(err) })
	}))
	_, err := proposer.Head().WriteAt([]byte("late"), 0)
	c.check(err)
	delta := proposer.Head().Seal()
	c.cut["b"], c.cut["c"] = true, true
	c.nodes["a"].Tombstone(1, func(error) {})
	c.run(loop.Tick)
	if l := c.replica("a").lead; l.lastConfig != l.last || c.replica("a").config.Deleted {
		t.Fatal("the tombstone is not on its way")
	}
	clear(c.cut)
	if err := c.await(func(done func(error)) { proposer.Commit(delta, done) }); err != ErrNotApplied {
		t.Errorf("a write behind the tombstone: %v", err)
	}
}
