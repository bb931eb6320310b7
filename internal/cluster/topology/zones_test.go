package topology

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

// zoneCounts has the nodes in each of the zones a to d.
type zoneCounts [4]int

func countZones(nodes []Node) (c zoneCounts) {
	for _, n := range nodes {
		if n.State == Active {
			c[n.Zone[0]-'a']++
		}
	}
	return c
}

func (c zoneCounts) sum() int { return c[0] + c[1] + c[2] + c[3] }

// outlastsAZone is the rule as the guide has it: three zones, and three nodes outside any one.
func (c zoneCounts) outlastsAZone() bool {
	slices.Sort(c[:])
	return c[1] > 0 && c.sum()-c[3] >= 3
}

// divisible tries every division of the nodes into cells.
func divisible(c zoneCounts, known map[zoneCounts]bool) bool {
	answer, ok := known[c]
	var try func(cell zoneCounts, zone int) bool
	try = func(cell zoneCounts, zone int) bool {
		if zone == len(c) {
			rest := zoneCounts{c[0] - cell[0], c[1] - cell[1], c[2] - cell[2], c[3] - cell[3]}
			return cell.sum() >= MinCell && cell.outlastsAZone() && divisible(rest, known)
		}
		for ; cell[zone] <= c[zone] && cell.sum() <= MaxCell; cell[zone]++ {
			if try(cell, zone+1) {
				return true
			}
		}
		return false
	}
	if !ok {
		answer = c.sum() == 0 || try(zoneCounts{}, 0)
		known[c] = answer
	}
	return answer
}

func exposedCells(t *Topology) []int {
	return slices.DeleteFunc(t.Cells(), func(cell int) bool { return countZones(t.Cell(cell)).outlastsAZone() })
}

func TestEveryCellOutlastsAZoneWheneverAnyDivisionWould(t *testing.T) {
	known := map[zoneCounts]bool{}
	rapid.Check(t, func(t *rapid.T) {
		zone := rapid.SampledFrom(strings.Split(rapid.SampledFrom([]string{"abc", "aaabbbc", "aaaabbcd", "abcd"}).Draw(t, "zones"), ""))
		var founders []Node
		for i, zone := range rapid.SliceOfN(zone, 3, 30).Draw(t, "founders") {
			founders = append(founders, Node{Name: fmt.Sprint("f", i), Zone: zone})
		}
		top, groups := New("test", founders), uint64(0)
		top.Lay(func() uint64 { groups++; return groups })
		for step := range 60 {
			if exposed := exposedCells(top); len(exposed) > 0 && divisible(countZones(top.Nodes), known) {
				t.Fatalf("of nodes %v, cell %d has %v", countZones(top.Nodes), exposed[0], countZones(top.Cell(exposed[0])))
			}
			if change := rapid.IntRange(0, 4).Draw(t, "change"); change < 2 {
				top.Retire(rapid.SampledFrom(top.Members()).Draw(t, "node").Name, []State{Draining, Removed}[change])
			} else {
				top.Join(Node{Name: fmt.Sprint("n", step), Zone: zone.Draw(t, "zone")})
			}
			exposed := len(exposedCells(top))
			if len(top.MendZones(nil)) > 0 && len(exposedCells(top)) >= exposed {
				t.Fatal("nodes have changed cells for nothing")
			}
			if splitAll(top); check(top) != nil {
				t.Fatal(check(top))
			}
		}
	})
}

// inCells makes a cell of each word, with a node for each of its letters.
func inCells(zones string) *Topology {
	t, groups := &Topology{Format: founded(3).Format, ClusterVersion: 1, Cluster: "test", Replicas: 3}, uint64(0)
	for i, cell := range strings.Fields(zones) {
		for _, zone := range cell {
			joined := len(t.Nodes)
			t.Nodes = append(t.Nodes, Node{Name: fmt.Sprintf("f%03d", joined), Zone: string(zone), Cell: i + 1, Joined: joined})
		}
	}
	t.Lay(func() uint64 { groups++; return groups })
	return t
}

func TestACellIsMendedThroughAThird(t *testing.T) {
	top := inCells("aaabb aaccd aabbbc")
	if changed := top.MendZones(nil); len(changed) != 3 || len(exposedCells(top)) > 0 {
		t.Errorf("%+v", top.Nodes)
	}
}

func TestASilentCellKeepsItsNodes(t *testing.T) {
	if changed := inCells("aaabb abccc abccc").MendZones([]int{2}); !slices.Equal(changed, []int{1, 3}) {
		t.Errorf("cells %v have changed", changed)
	}
}

func TestAThousandNodesThatJoinZoneByZone(t *testing.T) {
	top, moved := inCells("aaaaa"), 0
	for i := 5; i < 999; i++ {
		top.Join(Node{Name: fmt.Sprint("n", i), Zone: string(rune('a' + i/333))})
		before := top.Clone()
		top.MendZones(nil)
		for j, n := range top.Nodes {
			if n.Cell != before.Nodes[j].Cell {
				moved++
			}
		}
	}
	if t.Logf("%d cells; nodes changed cells %d times", len(top.Cells()), moved); len(exposedCells(top)) > 0 {
		t.Errorf("a zone's loss would stop cells %v", exposedCells(top))
	}
}
