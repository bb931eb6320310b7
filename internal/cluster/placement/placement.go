// Package placement decides where replicas and leaders should be. It is pure: it is handed a
// picture of a cell and a random source, and returns what to do.
//
// There is no planner for a cell. Every node runs the same rules on the same figures, for the
// databases that it leads, and so takes only its share of any correction.
package placement

import (
	"cmp"
	"math/rand/v2"
	"slices"
)

// Node is what placement knows of a node.
type Node struct {
	Name, Zone string
	Cell       int
	// Up means that it answers now. A node that is down is waited for, unless it is Leaving.
	Up bool
	// Leaving means that it must lose its replicas: it is draining, removed, or long dead.
	Leaving bool
	// Shy means that it should not be handed leadership: it is stopping, slow or partly cut off.
	Shy bool
	// Stuck means that no new replica gets anywhere on it: its disk hangs, or takes no writes for want of room.
	Stuck bool
	// Provisional means that some database still counts on another disk of this node. The present one
	// may be a directory under the mount point, and then goes away when that disk returns.
	Provisional bool
	// Latecomer means that it is to leave with the upper half of the hashes when its cell splits.
	Latecomer bool

	Disk Disk
	// Room is how many bytes of replicas it may still be given.
	Room int64

	// The figures are known only for the nodes of one's own cell.
	Replicas, Leaders float64
	// Load and SystemLoad are the calls a second on the tenants and the system databases that it leads. They are
	// levelled apart: four shards do not divide among six nodes, and tenants would have to make up for that.
	Load, SystemLoad float64
}

// Disk grades a node's free space. The gap between the grades keeps replicas from bouncing.
type Disk int

// The grades of free space.
const (
	DiskRoomy Disk = iota
	DiskLow        // gets replicas only if no other node can
	DiskFull       // gives replicas to nodes with room
)

// GradeDisk grades free space.
func GradeDisk(free, total int64) Disk {
	switch {
	case free < fullBelow(total):
		return DiskFull
	case free < 2*fullBelow(total):
		return DiskLow
	}
	return DiskRoomy
}

// fullBelow has a cap because on a large disk a percentage says little.
func fullBelow(total int64) int64 { return min(total/20, 4<<30) }

func (n *Node) usable() bool { return n.Up && !n.Leaving }

// endangers reports whether joining a database's other nodes would give it more provisional ones
// than its copies can do without, and more than one.
func (n *Node) endangers(others []*Node, copies int) bool {
	provisional := 1
	for _, other := range others {
		if other.Provisional {
			provisional++
		}
	}
	return n.Provisional && provisional > max(1, (copies-1)/2)
}

// SystemReplicas is how many replicas a system database has in a cell that has as many nodes. A
// tenant that loses its majority stops alone; a shard takes with it every name that is not cached.
const SystemReplicas = 5

// Copies returns how many replicas a system database should have in a cell, given a tenant's.
func Copies(cell []*Node, replicas int) int {
	staying := 0
	for _, n := range cell {
		if !n.Leaving {
			staying++
		}
	}
	if staying < SystemReplicas {
		return replicas // four would survive no more deaths than three
	}
	return SystemReplicas
}

// Choose picks n nodes of a cell for a new database, its leader first, and adds it to their
// figures. It picks fewer if too few are up, and never a majority that may go away together.
func Choose(cell []*Node, n int, rng *rand.Rand) []*Node { return ChooseFor(false, cell, n, rng) }

// ChooseFor is Choose for a database that may be one that [Group.Stays].
func ChooseFor(stays bool, cell []*Node, n int, rng *rand.Rand) []*Node {
	cell = shuffled(cell, rng)
	var chosen []*Node
	for len(chosen) < n {
		next := best(cell, chosen, stays, func(c *Node) bool { return c.usable() && !c.endangers(chosen, n) })
		if next == nil {
			break
		}
		next.Replicas++
		chosen = append(chosen, next)
	}
	slices.SortStableFunc(chosen, func(a, b *Node) int {
		return cmp.Or(before(!a.Shy, !b.Shy), cmp.Compare(a.Leaders, b.Leaders))
	})
	if len(chosen) > 0 {
		chosen[0].Leaders++
	}
	return chosen
}

// best returns the candidate that best joins a database's other nodes: one with room, then in a
// new zone, then no latecomer if the database stays, then with the fewest replicas. It returns nil if
// none is allowed.
func best(candidates, others []*Node, stays bool, allowed func(*Node) bool) *Node {
	var top *Node
	for _, c := range candidates {
		if !allowed(c) || slices.Contains(others, c) {
			continue
		}
		if top == nil || cmp.Or(
			cmp.Compare(c.Disk, top.Disk),
			cmp.Compare(inZone(others, c.Zone), inZone(others, top.Zone)),
			before(!stays || !c.Latecomer, !stays || !top.Latecomer),
			cmp.Compare(c.Replicas, top.Replicas)) < 0 {
			top = c
		}
	}
	return top
}

func inZone(nodes []*Node, zone string) (n int) {
	for _, node := range nodes {
		if node.Zone == zone {
			n++
		}
	}
	return n
}

// before orders true before false.
func before(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	}
	return 1
}

// shuffled breaks ties at random. Fixed order would pair each node with the same few others, and
// those few would inherit all of its work when it dies.
func shuffled[T any](s []T, rng *rand.Rand) []T {
	s = slices.Clone(s)
	rng.Shuffle(len(s), func(i, j int) { s[i], s[j] = s[j], s[i] })
	return s
}

func without(nodes []*Node, n *Node) []*Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(m *Node) bool { return m == n })
}

// Names returns the names of nodes.
func Names(nodes []*Node) []string {
	names := make([]string, len(nodes))
	for i, n := range nodes {
		names[i] = n.Name
	}
	return names
}
