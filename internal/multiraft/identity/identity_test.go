package identity

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/format"
	"github.com/flotilla-db/flotilla/internal/multiraft/loop"
	"github.com/flotilla-db/flotilla/internal/multiraft/loop/looptest"
)

// store is a node's disk. A clone is a snapshot.
type store map[string][]byte

func (s store) Meta(key string) []byte           { return s[key] }
func (s store) MetaKeys() []string               { return slices.Sorted(maps.Keys(s)) }
func (s store) SetMeta(key string, value []byte) { s[key] = value }

// cell is some nodes that exchange headers at every tick. Package sim has the faults that come by chance.
type cell struct {
	t     *testing.T
	boots uint64
	nodes map[string]*node
	// version is what its nodes may send.
	version format.Version
}

type node struct {
	*Self
	cell  *cell
	name  string
	clock *looptest.Loop
	disk  store
	// A node that is down hears and says nothing, and a stalled one syncs nothing.
	down, stalled bool
}

// newCell returns nodes that are named by the letters, and have each promised something.
func newCell(t *testing.T, letters string) *cell {
	if strings.HasPrefix(t.Name(), "TestAtVersion4/") {
		return newCellAt(t, letters, format.Fourth)
	}
	return newCellAt(t, letters, format.Fifth)
}

func newCellAt(t *testing.T, letters string, version format.Version) *cell {
	c := &cell{t: t, nodes: map[string]*node{}, version: version}
	for _, letter := range letters {
		c.boot(string(letter), store{}, nil)
	}
	c.run(time.Second)
	for _, n := range c.nodes {
		n.promise()
	}
	c.run(time.Second)
	return c
}

func (c *cell) boot(name string, disk store, witnessed []byte) *node {
	c.boots++
	n := &node{cell: c, name: name, clock: looptest.New(c.boots), disk: disk}
	n.Self = New(n.clock.Loop, func(error) { n.Retire() })
	n.Allow(c.version)
	if err := n.Boot(disk, witnessed); err != nil {
		c.t.Fatal(err)
	}
	c.nodes[name] = n
	return n
}

func (c *cell) restart(name string) *node { return c.boot(name, c.nodes[name].disk, nil) }

func (n *node) promise() uint64 {
	n.BeforeSeal(true)
	n.AfterSync()
	return n.Standing().Position
}

func (c *cell) run(d time.Duration) {
	names := slices.Sorted(maps.Keys(c.nodes))
	for ; d > 0; d -= loop.Tick {
		for _, name := range names {
			n := c.nodes[name]
			if n.clock.Pass(loop.Tick); n.down || n.Retiring() {
				continue
			}
			for _, other := range names {
				if other != name {
					n.exchange(c.nodes[other])
				}
			}
			if n.Tick(false); !n.stalled {
				n.BeforeSeal(false)
				n.AfterSync()
			}
		}
	}
}

// exchange sends a header, and carries the answer to a start back.
func (n *node) exchange(to *node) {
	there, here := n.Peer(to.name), to.Peer(n.name)
	if there.Mate, there.Presence = true, Away; to.down || to.Retiring() {
		return
	}
	if there.Boot() == to.boot {
		there.Presence = Present
	}
	h := n.Header(there, to.Incarnation())
	if to.Hear(here, &h) && to.Asked(here, &h) {
		if back := to.Header(here, n.Incarnation()); n.Hear(there, &back) {
			n.Answered(there, to.Answer(h.Boot, n.cell.version))
		}
	}
}

func nodesOf(disks []Disk) (letters string) {
	for _, d := range disks {
		letters += d.Node
	}
	return letters
}

func (c *cell) wantKeepers(n *node, letters string) {
	c.t.Helper()
	if got := nodesOf(n.Keepers()); got != letters {
		c.t.Fatalf("%s lists %q, want %q", n.name, got, letters)
	}
}

func TestAPromiseCountsOnceEnoughKeepersHaveSyncedIt(t *testing.T) {
	for letters, w := range map[string]int{"a": 0, "ab": 1, "abc": 1, "abcd": 2, "abcdefg": 2} {
		for syncing := range len(letters) {
			c := newCell(t, letters)
			for _, other := range letters[1+syncing:] {
				c.nodes[string(other)].stalled = true
			}
			a := c.nodes["a"]
			position := a.promise()
			if c.run(time.Second); (a.Counted() >= position) != (syncing >= w) {
				t.Errorf("%d of the keepers in %s sync: position %d, counted %d", syncing, letters, position, a.Counted())
			}
		}
	}
}

// It may have been synced just before the crash, and be known to nobody.
func TestWhatTheLogHeldAtTheStartMustBeKeptToo(t *testing.T) {
	c := newCell(t, "abc")
	position := c.nodes["a"].promise()
	c.nodes["b"].stalled, c.nodes["c"].stalled = true, true
	a := c.restart("a")
	if c.run(time.Second); !a.Admitted() || a.Counted() >= position {
		t.Errorf("admitted %v, position %d, counted %d", a.Admitted(), position, a.Counted())
	}
}

func TestWhoMayBeSilentAtAStart(t *testing.T) {
	for _, test := range []struct {
		letters, down string
		strict        bool
		awaited       string
	}{
		{"abc", "c", false, "c"}, {"abcd", "d", false, ""}, {"abcde", "e", false, ""},
		{"abcde", "de", false, "de"}, {"abcde", "e", true, "e"},
	} {
		c := newCell(t, test.letters)
		for _, letter := range test.down {
			c.nodes[string(letter)].down = true
		}
		a := c.restart("a")
		if test.strict {
			a.BeStrict()
		}
		if c.run(time.Minute); nodesOf(a.Awaited()) != test.awaited || a.Admitted() != (test.awaited == "") {
			t.Errorf("%+v: admitted %v, awaits %v", test, a.Admitted(), a.Awaited())
		}
	}
}

func TestAListShrinksStepByStepAndGrowsAtOnce(t *testing.T) {
	c := newCell(t, "abcde")
	a := c.nodes["a"]
	for _, step := range []struct {
		down     string
		after    time.Duration
		from, to string
	}{{"e", 0, "bcde", "bcd"}, {"d", shortAfter, "bcd", "bc"}, {"c", shortAfter, "bc", "b"}} {
		c.nodes[step.down].down = true
		c.run(step.after - 2*loop.Tick)
		c.wantKeepers(a, step.from)
		c.run(time.Second / 2)
		c.wantKeepers(a, step.to)
		c.run(time.Second)
	}
	c.nodes["b"].down = true
	c.run(time.Minute)
	c.wantKeepers(a, "b")
	for _, n := range c.nodes {
		n.down = false
	}
	c.run(time.Second)
	c.wantKeepers(a, "bcde")
}

func TestANodeEnlistsUntilItCanDoWithoutItsFirstKeeper(t *testing.T) {
	c := newCell(t, "ab")
	a, first := c.nodes["a"], c.nodes["b"]
	c.boot("c", store{}, nil)
	first.stalled = true
	if c.run(time.Second); !a.Enlisting() {
		t.Fatal("a has done, though b has not kept its new list")
	}
	first.stalled = false
	if c.run(time.Second); a.Enlisting() {
		t.Fatal("a still enlists")
	}
	first.down = true
	position := a.promise()
	if c.run(time.Second); a.Counted() < position {
		t.Error("a still depends on b")
	}
}

func TestAKeeperThatAnswersButKeepsNothingIsNamed(t *testing.T) {
	c := newCell(t, "abcd")
	a := c.nodes["a"]
	c.nodes["c"].stalled, c.nodes["d"].stalled = true, true
	position := a.promise()
	a.Want()
	if c.run(stuckFor + 2*shortFor); nodesOf(a.Awaited()) != "cd" {
		t.Fatalf("it awaits %v", a.Awaited())
	}
	if a.Confirm(); a.Counted() >= position {
		t.Error("a confirmation has let it go on with one keeper of three")
	}
	for _, lost := range a.Awaited() {
		a.Disown("a", a.Peer(lost.Node), lost.Incarnation)
	}
	if a.Counted() < position {
		t.Error("naming them as lost does not end the wait")
	}
}

// Any one of its peers may alone know what an earlier build has promised.
func TestALogWithoutAListWaitsOnceForAllThatShareAGroup(t *testing.T) {
	c := newCell(t, "abcde")
	delete(c.nodes["a"].disk, metaKeepers)
	start := func() *node {
		a := c.restart("a")
		for _, other := range []string{"b", "c", "d"} {
			a.Peer(other).Mention(c.nodes[other].Incarnation(), 1)
		}
		a.Loaded(true)
		c.run(3 * time.Second)
		return a
	}
	c.nodes["d"].down = true
	for range 2 {
		if a := start(); nodesOf(a.Awaited()) != "d" {
			t.Fatalf("it awaits %v", a.Awaited())
		}
	}
	c.nodes["d"].down = false
	c.run(time.Second)
	c.nodes["d"].down = true
	if a := start(); !a.Admitted() {
		t.Errorf("at its next start it awaits %v", a.Awaited())
	}
}

func TestOnlyTheHeirOfARetiredDiskAnswersForIt(t *testing.T) {
	for _, test := range []struct{ heir, old bool }{{true, false}, {true, true}, {false, false}} {
		c := newCell(t, "abc")
		disk := c.nodes["a"].disk
		if test.old {
			disk = maps.Clone(disk)
			c.nodes["c"].down = true
			c.nodes["a"].promise()
			c.run(time.Second)
			c.nodes["c"].down = false
		}
		var witnessed []byte
		if test.heir {
			witnessed = c.nodes["b"].Witnessed()
		}
		c.boot("b", store{}, witnessed)
		c.restart("b")
		a := c.boot("a", disk, nil)
		if c.run(3 * time.Second); a.Retiring() != test.old || a.Admitted() != (test.heir && !test.old) {
			t.Errorf("%+v: retiring %v, admitted %v", test, a.Retiring(), a.Admitted())
		}
	}
}

func TestAnEchoToAnEarlierBootConfirmsNoRead(t *testing.T) {
	c := newCell(t, "ab")
	for range 5 {
		c.nodes["a"].AskEcho()
		c.run(time.Second)
	}
	b := c.nodes["b"]
	earlier := b.Header(b.Peer("a"), c.nodes["a"].Incarnation()).Echoed
	a := c.restart("a")
	c.run(time.Second)
	late, echo := b.Header(b.Peer("a"), a.Incarnation()), a.AskEcho()
	if late.Echoed = earlier; !a.Hear(a.Peer("b"), &late) || a.Echoed() >= echo {
		t.Errorf("asked %d, echoed %d", echo, a.Echoed())
	}
	if c.run(time.Second); a.Echoed() != echo {
		t.Errorf("asked %d, and later echoed %d", echo, a.Echoed())
	}
}

func TestFencedGoesByTheNewestList(t *testing.T) {
	disks := func(letters string) (all []Disk) {
		for _, letter := range letters {
			all = append(all, Disk{Node: string(letter), Incarnation: 1})
		}
		return all
	}
	for _, test := range []struct {
		by, old, newest string
		want            bool
	}{
		{"cde", "bcde", "bcde", true}, {"cd", "bcde", "bcde", false}, {"cde", "bcde", "bc", false},
		{"cde", "bc", "bcde", true}, {"cde", "bc", "bcd", false}, {"bcd", "bc", "bcd", true},
		{"bc", "bc", "bc", true}, {"cde", "", "", false},
	} {
		var refusals []Refusal
		for _, by := range disks(test.by) {
			refusals = append(refusals, Refusal{By: []Disk{by}, Position: 1, Keepers: disks(test.old)})
		}
		refusals[0].Position, refusals[0].Keepers = 2, disks(test.newest)
		if Fenced(refusals, 1) != test.want {
			t.Errorf("%+v", test)
		}
	}
}
