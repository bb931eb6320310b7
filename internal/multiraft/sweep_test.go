package multiraft

import (
	"testing"
	"time"
)

// crowdedCell has so many quiet groups, all led by a.
func crowdedCell(t *testing.T, groups int) *cell {
	c := newCell(t)
	config := Config{Name: "books", Members: c.replica("a").config.Members}
	for id := uint64(2); id <= uint64(groups); id++ {
		for _, name := range []string{"c", "b", "a"} {
			n := c.nodes[name]
			n.Found(id, config, nil, name == "a", func(err error) {
				c.check(err)
				n.Publish(id, c.check)
			})
		}
		if id%32 == 0 {
			c.run(time.Second)
		}
	}
	c.run(time.Minute)
	if s := c.nodes["a"].Stats(); s.Leaders != groups || s.Awake != 0 {
		t.Fatalf("a leads %d groups, and %d are awake", s.Leaders, s.Awake)
	}
	return c
}

func TestNewsOfAPeerReachesQuietGroupsAFewInEachRound(t *testing.T) {
	const groups = 4 * sweptPerRound
	c := crowdedCell(t, groups)
	b, told := c.nodes["b"], 0
	c.cut["a"], c.cut["c"] = true, true
	b.LinkBroke("a")
	c.observe = func() {
		before := told
		if told = b.Stats().Leaderless; told-before > 2*sweptPerRound { // a tick sweeps too
			t.Fatalf("%d groups were told at once", told-before)
		}
	}
	if c.run(250 * time.Millisecond); told != groups {
		t.Errorf("%d of %d groups were told", told, groups)
	}
}

func TestOnlyGroupsThatWereUsedHaveChanged(t *testing.T) {
	c := crowdedCell(t, 40)
	a := c.nodes["a"]
	a.TakeChanged()
	c.check(c.await(func(done func(error)) { a.Configure(7, func(s *Settings) { s.NotBefore++ }, done) }))
	c.check(c.await(func(done func(error)) { a.Destroy(9, AnyReplica, 0, done) }))
	c.run(10 * time.Second)
	if changed, complete := a.TakeChanged(); !complete || len(changed) != 2 || changed[0] != 7 || changed[1] != 9 {
		t.Errorf("changed: %v (complete: %v)", changed, complete)
	}
}
