package placement

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

// world runs the rules on many nodes at once, in the worst order: in each round every node plans
// from the same figures, and sees nothing of what the others do.
type world struct {
	t         *testing.T
	rand      *rand.Rand
	nodes     []Node
	databases []*database
	changes   int // moved replicas and transferred leaders
}

type database struct {
	nodes []int // the leader first
	load  float64
	home  int
	stays bool
}

func newWorld(t *testing.T, seed uint64, nodes, databases int) *world {
	w := &world{t: t, rand: rand.New(rand.NewPCG(seed, 0))}
	w.join(nodes, 1, "")
	cell := w.figures()
	for range databases {
		w.databases = append(w.databases, &database{nodes: indexes(Choose(cell, 3, w.rand))})
	}
	return w
}

func (w *world) join(count, cell int, zone string) {
	for range count {
		w.nodes = append(w.nodes,
			Node{Name: fmt.Sprint(len(w.nodes)), Cell: cell, Zone: zone, Up: true, Room: 1 << 40})
	}
}

func indexes(nodes []*Node) []int {
	is := make([]int, len(nodes))
	for i, n := range nodes {
		fmt.Sscan(n.Name, &is[i])
	}
	return is
}

func (w *world) figures() []*Node {
	var nodes []*Node
	for _, n := range w.nodes {
		nodes = append(nodes, &n)
	}
	for _, d := range w.databases {
		nodes[d.nodes[0]].Leaders++
		nodes[d.nodes[0]].Load += d.load
		for _, i := range d.nodes {
			nodes[i].Replicas++
		}
	}
	return nodes
}

func inCell(nodes []*Node, cell int) []*Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *Node) bool { return n.Cell != cell })
}

func (w *world) plan(self int) (moves []Move, transfers []Transfer) {
	nodes := w.figures()
	v := &View{Self: nodes[self], Cell: inCell(nodes, nodes[self].Cell), Replicas: 3, Rand: w.rand}
	var groups []*Group
	for id, d := range w.databases {
		if d.nodes[0] == self {
			g := &Group{ID: uint64(id), Leading: true, Load: d.load, Home: d.home, Stays: d.stays}
			for _, i := range d.nodes {
				g.Want, g.Voters = append(g.Want, nodes[i]), append(g.Voters, nodes[i])
			}
			groups = append(groups, g)
		}
	}
	budget := &Budget{Moves: 32, Bytes: 1}
	if moves = v.Repair(groups, budget); len(moves) == 0 {
		moves, _ = v.Spread(groups, budget)
	}
	for _, g := range v.Misplaced(groups, budget) {
		moves = append(moves, Move{g, Choose(inCell(nodes, g.Home), 3, w.rand)})
	}
	if transfers = v.Strays(groups, 512); len(transfers) == 0 && v.Overloaded() {
		transfers = v.Shed(groups, 512)
	}
	if len(transfers) == 0 {
		transfers = v.Level(groups, 512)
	}
	return moves, transfers
}

func (d *database) lead(node int) {
	if i := slices.Index(d.nodes, node); i > 0 {
		d.nodes[0], d.nodes[i] = d.nodes[i], d.nodes[0]
	}
}

func (w *world) round() (changes int) {
	for _, d := range w.databases {
		d.lead(d.nodes[slices.IndexFunc(d.nodes, func(i int) bool { return w.nodes[i].Up })])
	}
	var moves []Move
	var transfers []Transfer
	for self := range w.nodes {
		m, t := w.plan(self)
		moves, transfers = append(moves, m...), append(transfers, t...)
	}
	for _, m := range moves {
		d, want := w.databases[m.Group.ID], indexes(m.Want)
		if len(slices.Compact(slices.Sorted(slices.Values(want)))) != 3 {
			w.t.Fatalf("a move from %v to %v", d.nodes, want)
		}
		leader := d.nodes[0]
		d.nodes = want
		d.lead(leader)
	}
	for _, t := range transfers {
		w.databases[t.Group.ID].lead(indexes([]*Node{t.To})[0])
	}
	w.changes += len(moves) + len(transfers)
	return len(moves) + len(transfers)
}

// settle runs rounds until nothing has happened for long, which is what rules out flapping.
func (w *world) settle() {
	w.t.Helper()
	for rounds, quiet := 0, 0; quiet < 12; rounds++ {
		if quiet++; w.round() > 0 {
			quiet = 0
		}
		if rounds > 300 {
			w.t.Fatal("the nodes never stop moving things")
		}
	}
}

func (w *world) checkEven(what string, figure func(*Node) float64, tolerance float64) {
	w.t.Helper()
	var figures []float64
	var mean float64
	for _, n := range w.figures() {
		if n.usable() {
			figures, mean = append(figures, figure(n)), mean+figure(n)
		} else if n.Leaving && figure(n) > 0 {
			w.t.Errorf("node %s is leaving and has %v %s", n.Name, figure(n), what)
		}
	}
	mean /= float64(len(figures))
	for _, f := range figures {
		if math.Abs(f-mean) > max(3, tolerance*mean) {
			w.t.Fatalf("%s are uneven: %v", what, figures)
		}
	}
}

func (w *world) checkCounts() {
	w.t.Helper()
	w.checkEven("replicas", func(n *Node) float64 { return n.Replicas }, 0.1)
	w.checkEven("leaders", func(n *Node) float64 { return n.Leaders }, 0.1)
}

func TestNewDatabasesNeedNoBalancing(t *testing.T) {
	for _, databases := range []int{1, 2, 7, 100, 2000} {
		w := newWorld(t, 1, 5, databases)
		w.settle()
		if w.checkCounts(); w.changes > 0 {
			t.Errorf("%d databases took %d changes", databases, w.changes)
		}
	}
}

func TestJoinAndDrain(t *testing.T) {
	for seed := range uint64(20) {
		w := newWorld(t, seed, 3+int(seed%5), 20+int(seed*seed)*3)
		w.join(1, 1, "")
		w.settle()
		w.checkCounts()
		// A replica's move may cost a transfer too; much more than that is overshooting.
		if need := 3 * len(w.databases) / len(w.nodes); w.changes > 2*need+10 {
			t.Errorf("%d changes where %d replicas had to move", w.changes, need)
		}
		w.nodes[0].Leaving = true
		w.settle()
		w.checkCounts()
	}
}

func TestADownNodeIsWaitedFor(t *testing.T) {
	w := newWorld(t, 1, 5, 500)
	w.nodes[2].Up = false
	w.settle()
	if n := w.figures()[2]; n.Replicas != 300 {
		t.Errorf("it has %v replicas left", n.Replicas)
	}
	w.nodes[2].Up = true
	w.settle()
	w.checkCounts()
	w.nodes[2].Up, w.nodes[2].Leaving = false, true
	w.settle()
	w.checkCounts()
}

func TestAGroupNeverShrinks(t *testing.T) {
	w := newWorld(t, 1, 3, 50)
	w.nodes[0].Up, w.nodes[0].Leaving = false, true
	if w.settle(); w.figures()[0].Replicas != 50 {
		t.Error("replicas were given up with nowhere to rebuild them")
	}
}

func TestZonesComeBeforeCounts(t *testing.T) {
	w := newWorld(t, 1, 3, 300)
	w.join(1, 1, "b")
	w.join(2, 1, "c")
	w.settle()
	for i, n := range w.figures() {
		if want := []float64{100, 100, 100, 300, 150, 150}[i]; math.Abs(n.Replicas-want) > want/10 {
			t.Errorf("node %d in zone %q has %v replicas", i, n.Zone, n.Replicas)
		}
	}
}

func TestFullDisksAreEmptiedAndLowOnesSpared(t *testing.T) {
	w := newWorld(t, 1, 5, 300)
	w.join(1, 1, "")
	w.nodes[0].Disk, w.nodes[5].Disk = GradeDisk(4, 100), GradeDisk(9, 100)
	w.settle()
	if nodes := w.figures(); nodes[0].Replicas > 0 || nodes[5].Replicas > 0 {
		t.Errorf("the full node has %v replicas, the low one %v", nodes[0].Replicas,
			nodes[5].Replicas)
	}
}

func TestLoadIsSpread(t *testing.T) {
	for seed := range uint64(10) {
		w := newWorld(t, seed, 5, 2000)
		for _, d := range w.databases {
			if d.nodes[0] == 0 {
				d.load = 5 + 95*math.Pow(w.rand.Float64(), 3)
			}
		}
		w.settle()
		w.checkEven("calls", func(n *Node) float64 { return n.Load }, 0.25)
		w.checkCounts()
	}
}

func TestOneHotDatabaseStaysPut(t *testing.T) {
	w := newWorld(t, 1, 5, 100)
	w.databases[0].load = 5000
	if w.settle(); w.changes > 0 {
		t.Errorf("%d changes, none of which could help", w.changes)
	}
}

func TestAShyNodeIsHandedNothing(t *testing.T) {
	w := newWorld(t, 1, 5, 500)
	w.nodes[0].Up = false
	w.settle()
	w.nodes[0].Up, w.nodes[0].Shy = true, true
	if w.settle(); w.figures()[0].Leaders > 0 {
		t.Error("it leads")
	}
}

func TestCellsGatherAndEvenOut(t *testing.T) {
	for seed := range uint64(3) {
		w := newWorld(t, seed, 9, 1000)
		w.join(1, 1, "")
		for i := 1; i < 10; i += 2 {
			w.nodes[i].Cell = 2
		}
		w.join(7, 3, "")
		for i, d := range w.databases {
			d.home = w.nodes[i%len(w.nodes)].Cell
		}
		w.settle()
		w.checkCounts()
		for _, d := range w.databases {
			if slices.ContainsFunc(d.nodes, func(i int) bool {
				return w.nodes[i].Cell != d.home
			}) {
				t.Fatalf("a database is not in its cell: %v", d.nodes)
			}
		}
	}
}

func TestSystemDatabasesHaveFiveReplicasOrThree(t *testing.T) {
	w := newWorld(t, 1, 5, 0)
	cell := w.figures()
	v := &View{Self: cell[0], Cell: cell, Replicas: 3, Rand: w.rand}
	g := &Group{System: true, Want: cell[:3], Voters: cell[:3]}
	if g.Want = v.mend(g); len(g.Want) != 5 {
		t.Fatalf("in a cell of five it wants %v", Names(g.Want))
	}
	g.Voters = g.Want
	cell[1].Leaving, cell[2].Up = true, false
	want := Names(v.mend(g))
	if len(want) != 3 || slices.Contains(want, "1") || slices.Contains(want, "2") {
		t.Fatalf("with one leaving and one down it wants %v", want)
	}
}

func TestANewNodeTakesItsShareOfTheLoad(t *testing.T) {
	w := newWorld(t, 1, 5, 3000)
	for _, d := range w.databases[:300] {
		d.load = 30
	}
	w.join(1, 1, "")
	w.settle()
	w.checkEven("calls", func(n *Node) float64 { return n.Load }, 0.25)
}

func TestNoDatabaseIsPutOnTwoProvisionalNodes(t *testing.T) {
	w := newWorld(t, 1, 5, 0)
	cell := w.figures()
	cell[0].Provisional, cell[1].Provisional = true, true
	for _, n := range cell[2:] {
		n.Replicas = 1000 // so that everything is drawn to the other two
	}
	both := func(nodes []*Node) bool { return slices.Contains(nodes, cell[0]) && slices.Contains(nodes, cell[1]) }
	if chosen := Choose(cell, 3, w.rand); len(chosen) != 3 || both(chosen) {
		t.Errorf("a new one goes to %v", Names(chosen))
	}
	if chosen := Choose(cell[:3], 3, w.rand); both(chosen) {
		t.Errorf("for want of others, a new one goes to %v", Names(chosen))
	}
	v := View{Self: cell[2], Cell: cell, Replicas: 3, Rand: w.rand}
	nodes := []*Node{cell[0], cell[2], cell[3]}
	groups := []*Group{{Want: nodes, Voters: nodes}}
	moves, _ := v.Spread(groups, &Budget{Moves: 1, Bytes: 1})
	cell[3].Leaving = true
	for _, m := range append(moves, v.Repair(groups, &Budget{Moves: 1, Bytes: 1})...) {
		if both(m.Want) {
			t.Errorf("an old one moves to %v", Names(m.Want))
		}
	}
}

func TestWhatIsRescuedInALostCellGoesToItsNewOne(t *testing.T) {
	cell := newWorld(t, 1, 5, 0).figures()
	for _, n := range cell[1:] {
		n.Up, n.Leaving = false, true
	}
	v := &View{Self: cell[0], Cell: cell, Replicas: 3, Rand: rand.New(rand.NewPCG(1, 0))}
	groups := []*Group{{Home: 2, Want: cell[:3], Voters: cell[:1], Moving: true}}
	budget := &Budget{Moves: 1, Bytes: 1}
	if len(v.Repair(groups, budget)) > 0 || len(v.Misplaced(groups, budget)) != 1 {
		t.Fatal("it is left with one replica")
	}
}
