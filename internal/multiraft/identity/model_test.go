package identity

import (
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/format"
)

// What becomes of a node between a promise of a's and the next start.
const (
	runs     = 'r'
	restarts = 's'
	restored = 'o'
	dies     = 'd'
)

// fates returns every way to give one of those to each of so many nodes.
func fates(nodes int) []string {
	if nodes == 0 {
		return []string{""}
	}
	var all []string
	for _, rest := range fates(nodes - 1) {
		for _, fate := range []rune{runs, restarts, restored, dies} {
			all = append(all, string(fate)+rest)
		}
	}
	return all
}

// promiseBehindSnapshots takes a snapshot of each disk. Then only a, b and c hear of a promise of a's, which is the
// fewest with which it counts.
func (c *cell) promiseBehindSnapshots() map[string]store {
	snapshots := map[string]store{}
	for name, n := range c.nodes {
		snapshots[name] = maps.Clone(n.disk)
	}
	a := c.nodes["a"]
	position := a.promise()
	for _, name := range []string{"b", "c"} {
		keeper := c.nodes[name]
		a.exchange(keeper)
		keeper.clock.Pass(time.Second)
		keeper.BeforeSeal(false)
		keeper.AfterSync()
		keeper.exchange(a)
	}
	if a.Counted() != position {
		c.t.Fatalf("position %d does not count", position)
	}
	return snapshots
}

// afterAPromise has each node meet its fate after such a promise. It reports whether a is admitted.
func afterAPromise(t *testing.T, fate string, trusting bool) bool {
	c := newCell(t, "abcde")
	snapshots := c.promiseBehindSnapshots()
	for i, letter := range "abcde" {
		switch name := string(letter); fate[i] {
		case restarts:
			c.restart(name)
		case restored:
			c.boot(name, snapshots[name], nil)
		case dies:
			c.fail(name)
		}
		if trusting {
			c.nodes[string(letter)].TrustDisks()
		}
	}
	c.run(3 * askFor)
	return c.nodes["a"].Admitted()
}

// The model tries every fate of five nodes, under both rules.
func TestEveryFateOfACell(t *testing.T) {
	t.Parallel()
	for _, fate := range fates(5) {
		count := func(of rune) int { return strings.Count(fate, string(of)) }
		for _, trusting := range []bool{false, true} {
			var want bool
			switch {
			case fate[0] == restored && fate[1:3] != "oo":
				// Whoever trusts disks is misled if one that knew has forgotten, and only the other is dead.
				want = trusting && count(dies) == 1 && (fate[1:3] == "od" || fate[1:3] == "do")
			case fate[0] == restarts:
				want = count(dies) == 0 || count(dies) == 1 && (trusting || count(runs) == 3)
			default:
				continue // a has not started, or no disk knows
			}
			if got := afterAPromise(t, fate, trusting); got != want {
				t.Errorf("%s, trusting %v: a is admitted: %v", fate, trusting, got)
			}
		}
	}
}

// orders returns every order of some letters.
func orders(letters string) []string {
	if letters == "" {
		return []string{""}
	}
	var all []string
	for i, first := range letters {
		for _, rest := range orders(letters[:i] + letters[i+1:]) {
			all = append(all, string(first)+rest)
		}
	}
	return all
}

// What else can happen between those two moments. The letters of the fates above are c's, but b is the one that dies.
const (
	aStops      = 'x'
	listsShrink = 'w'
)

// A story is what happens in turn after a promise of a's. At its end a starts, from its snapshot if old is set.
type story struct {
	events        string
	version       format.Version
	old, trusting bool
}

// admits reports whether that start passes.
func (s story) admits(t *testing.T) bool {
	c := newCellAt(t, "abcde", s.version)
	snapshots := c.promiseBehindSnapshots()
	for _, event := range s.events {
		switch event {
		case aStops:
			c.fail("a")
		case dies:
			c.fail("b")
		case restored:
			c.boot("c", snapshots["c"], nil)
			c.run(2 * askFor)
		case restarts:
			c.restart("c")
			c.run(2 * askFor)
		case listsShrink:
			c.run(shortAfter + askFor)
		}
	}
	if !s.old {
		snapshots["a"] = c.nodes["a"].disk
	}
	a := c.boot("a", snapshots["a"], nil)
	if s.trusting {
		a.TrustDisks()
	}
	c.run(2 * askFor)
	for name, n := range c.nodes {
		if s.version < format.Fourth && n.disk[metaHearsay] != nil {
			t.Errorf("%+v: %s has stored hearsay", s, name)
		}
	}
	return a.Admitted()
}

// The model tries every order in which one keeper dies, and the other is restored and restarts. Version 3 has no
// hearsay, so it shows what a start did without: only that of an old disk may differ, unless it trusts disks.
func TestEveryOrderOfTwoRestores(t *testing.T) {
	t.Parallel()
	misled, unaided := 0, 0
	all := orders(string([]rune{aStops, dies, restored, restarts, listsShrink}))
	for _, events := range all {
		for _, s := range []story{{}, {old: true}, {old: true, trusting: true}} {
			s.events, s.version = events, format.Third
			want := s.admits(t)
			switch {
			case want && !s.old:
				unaided++
			case want && !s.trusting:
				misled, want = misled+1, false
			}
			for _, s.version = range []format.Version{format.Fourth, format.Fifth} {
				if s.admits(t) != want {
					t.Errorf("%+v: a is admitted: %v", s, !want)
				}
			}
		}
	}
	t.Logf("of %d orders, a restart needs nobody in %d, and without hearsay an old disk passes in %d", len(all), unaided, misled)
	if misled == 0 || unaided == 0 {
		t.Error("the model tests nothing")
	}
}

// Its position may stay below the one that was given up for a long time.
func TestHearsayEndsOnceAConfirmedDiskServes(t *testing.T) {
	t.Parallel()
	c := newCell(t, "abcde")
	snapshots := c.promiseBehindSnapshots()
	for range 100 {
		c.nodes["a"].promise()
	}
	c.nodes["a"].exchange(c.nodes["b"])
	c.fail("a")
	c.boot("c", snapshots["c"], nil)
	c.run(2 * askFor)
	c.fail("b")
	a := c.boot("a", snapshots["a"], nil)
	if c.run(2 * askFor); nodesOf(a.Awaited()) != "b" {
		t.Fatalf("a awaits %v", a.Awaited())
	}
	a.Confirm()
	c.run(shortAfter)
	c.restart("c")
	c.boot("b", store{}, nil)
	c.run(shortAfter)
	c.fail("e")
	a = c.restart("a")
	if c.run(2 * askFor); !a.Admitted() {
		t.Errorf("beside one dead machine, a awaits %v", a.Awaited())
	}
}

// a's snapshot has got further than the history that replaced it, and only b, which is dead, and c knew of that one.
func TestASnapshotFromAHistoryThatHasEndedIsDoubted(t *testing.T) {
	t.Parallel()
	for _, old := range []bool{false, true} {
		c := newCell(t, "abcde")
		first := maps.Clone(c.nodes["a"].disk)
		for range 100 {
			c.nodes["a"].promise() // which nobody hears of
		}
		ended := c.nodes["a"].disk
		c.boot("a", first, nil)
		c.run(2 * askFor)
		snapshots := c.promiseBehindSnapshots()
		c.fail("a")
		c.boot("c", snapshots["c"], nil)
		c.run(2 * askFor)
		c.fail("b")
		c.restart("c") // hearsay outlasts that
		c.run(2 * askFor)
		a := c.restart("a")
		if old {
			a = c.boot("a", ended, nil)
		}
		if c.run(2 * askFor); a.Admitted() == old {
			t.Errorf("old %v: a is admitted: %v, and awaits %v", old, a.Admitted(), a.Awaited())
		}
	}
}
