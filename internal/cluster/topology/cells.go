package topology

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// A cell has MinCell to MaxCell active nodes, unless it is the only one. Five leave room to
// rebuild after two deaths; ten would be two cells.
const (
	MinCell = 5
	MaxCell = 9
	// roomy is the size that cells are filled to before another is grown and split, so that most
	// can lose two nodes without regrouping.
	roomy = 7
)

// ErrNoNode reports a name that is not a member's.
var ErrNoNode = errors.New("no such node")

// Join adds a node, to its Cell if it names one, or records a member's new addresses and zone.
// If a cell splits for it, the nodes that are down are shared out. After an error the document must be dropped.
func (t *Topology) Join(n Node, down ...string) error {
	if old := t.Node(n.Name); old != nil && old.State != Removed {
		old.Peer, old.HTTP, old.Zone, old.Init = n.Peer, n.HTTP, n.Zone, n.Init
		return nil
	}
	if t.Replicas < 3 {
		return errors.New("a cluster with fewer than three founders is for trials and takes " +
			"no more nodes; found a larger one and import the databases")
	}
	if n.Cell != 0 {
		if err := t.checkCell(n.Cell); err != nil {
			return fmt.Errorf("--cell: %w", err)
		}
	}
	before := t.layout()
	t.add(n, down...)
	after := t.layout()
	for cell, nodes := range after {
		if len(after) > len(before) && len(nodes) != len(before[cell]) && countUp(nodes, down) < t.Replicas {
			return fmt.Errorf("one more node would split its cell, and leave a half with fewer than %d that are up; "+
				"first start or remove those that are down: %s", t.Replicas, strings.Join(down, ", "))
		}
	}
	return nil
}

func countUp(nodes []*Node, down []string) int {
	return len(slices.DeleteFunc(slices.Clone(nodes), func(n *Node) bool { return slices.Contains(down, n.Name) }))
}

func (t *Topology) add(n Node, down ...string) {
	if n.State, n.Joined = Active, 0; n.Cell == 0 {
		n.Cell = t.cellFor(n.Zone)
	}
	t.relieve(n.Cell)
	for _, other := range t.Nodes {
		n.Joined = max(n.Joined, other.Joined+1)
	}
	if i, ok := t.search(n.Name); ok {
		t.Nodes[i] = n
	} else {
		t.Nodes = slices.Insert(t.Nodes, i, n)
	}
	t.regroup(down...)
}

// Retire makes a member Draining or Removed, unless too few would remain to hold a database.
func (t *Topology) Retire(name string, state State) error {
	n := t.Node(name)
	if n == nil || n.State == Removed {
		return ErrNoNode
	}
	if left := len(t.Active()) - 1; n.State == Active && left < t.Replicas {
		return fmt.Errorf("every database needs %d nodes, and only %d would remain without %s; "+
			"add a node first", t.Replicas, left, name)
	}
	n.State = state
	if state == Removed {
		n.Cell, n.Lost = 0, false
	}
	t.regroup()
	return nil
}

// sizes counts the active nodes of every cell, also of one that has only draining members.
func (t *Topology) sizes() (cells []int, size map[int]int) {
	size = map[int]int{}
	for _, n := range t.Nodes {
		switch n.State {
		case Active:
			size[n.Cell]++
		case Draining:
			size[n.Cell] += 0
		}
	}
	return slices.Sorted(maps.Keys(size)), size
}

// cellFor picks a newcomer's cell: one that is pressed, else one with room that most lacks its zone, else the
// largest, which is then closest to splitting.
// While the zones would not do for one more cell, all are filled to the brim first.
func (t *Topology) cellFor(zone string) int {
	l := t.layout()
	if len(l) == 0 {
		return 1
	}
	if needy := t.needy(); len(needy) > 0 {
		return l.neediest(needy, zone)
	}
	open := l.below(MaxCell)
	if possible := l.mix().with(zone, 1).soundCells(); possible != len(l) {
		open = slices.DeleteFunc(open, func(cell int) bool {
			return len(l[cell]) >= roomy && (possible == 0 || mixOf(l[cell]).gain(zone, 1) == 0)
		})
	}
	if len(open) == 0 {
		return slices.MaxFunc(l.cells(), func(a, b int) int { return len(l[a]) - len(l[b]) })
	}
	return l.neediest(open, zone)
}

// regroup restores the bounds on cell sizes after one node came or went. It moves only labels.
// Handovers then make the cells' shares fair, and each database's leader gathers it in its cell.
func (t *Topology) regroup(down ...string) {
	cells, size := t.sizes()
	bySize := func(a, b int) int { return size[a] - size[b] }
	smallest, largest := slices.MinFunc(cells, bySize), slices.MaxFunc(cells, bySize)
	switch {
	case size[largest] > MaxCell:
		t.split(largest, slices.Max(cells)+1, down)
	case size[smallest] >= MinCell || len(cells) == 1:
	case size[largest] > MinCell:
		t.lend(smallest)
	default: // every other cell has exactly MinCell nodes, so the two fit in one
		t.merge(smallest, largest)
	}
}

// lend gives a cell the node that does most for the zones of both cells, from the largest that has one.
func (t *Topology) lend(to int) {
	l := t.layout()
	var best *Node
	var top []int
	for _, cell := range l.cells() {
		for _, n := range l[cell] {
			own := mixOf(l[cell])
			score := []int{mixOf(l[to]).gain(n.Zone, 1) + own.gain(n.Zone, -1), len(l[cell]), own[n.Zone]}
			if len(l[cell]) > MinCell && (best == nil || slices.Compare(score, top) > 0) {
				best, top = n, score
			}
		}
	}
	best.Cell = to
}

// merge gives all that is left of a cell to another.
func (t *Topology) merge(cell, into int) {
	for i := range t.Nodes {
		if t.Nodes[i].Cell == cell {
			t.Nodes[i].Cell = into
		}
	}
	for _, s := range t.Systems() {
		if s.Cell == cell {
			s.Cell = into
		}
	}
	t.forget(cell)
}

// split makes the nodes that joined last a cell of their own. They hold the upper half of the cell's
// databases already, so little has to move. But if that would spread the zones worse, the nodes are
// dealt out alternately. Either way, each half gets its share of those that are down.
func (t *Topology) split(cell, sibling int, down []string) {
	nodes := t.layout()[cell]
	stay, leave := nodes[len(nodes)-MinCell:], nodes[:len(nodes)-MinCell]
	var dealt [2][]*Node
	byZone := func(a, b *Node) int { return cmp.Or(cmp.Compare(a.Zone, b.Zone), a.Joined-b.Joined) }
	for i, n := range slices.SortedFunc(slices.Values(nodes), byZone) {
		dealt[i%2] = append(dealt[i%2], n)
	}
	if mixOf(dealt[0]).spread()+mixOf(dealt[1]).spread() > mixOf(stay).spread()+mixOf(leave).spread() {
		stay, leave = dealt[0], dealt[1]
	}
	shareOut(stay, leave, down)
	shareOut(leave, stay, down)
	for _, n := range leave {
		n.Cell = sibling
	}
	t.tune(sibling, t.TuningOf(cell).Weight, Easy)
}

// shareOut exchanges nodes that are down for others, of their zone if it can, while one half has two fewer up.
func shareOut(poor, rich []*Node, down []string) {
	for _, anyZone := range []bool{false, true} {
		for i, n := range poor {
			j := slices.IndexFunc(rich, func(o *Node) bool { return !slices.Contains(down, o.Name) && (anyZone || o.Zone == n.Zone) })
			if j >= 0 && slices.Contains(down, n.Name) && countUp(poor, down)+1 < countUp(rich, down) {
				poor[i], rich[j] = rich[j], n
			}
		}
	}
}

// Latecomers returns a cell's active nodes but for the MinCell that joined first. They are the
// beginning of the cell that will split from it.
func (t *Topology) Latecomers(cell int) []string {
	nodes := t.filter(func(n *Node) bool { return n.State == Active && n.Cell == cell })
	slices.SortFunc(nodes, func(a, b Node) int { return a.Joined - b.Joined })
	return Names(nodes[min(len(nodes), MinCell):])
}
