package topology

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func founded(founders int) *Topology {
	var nodes []Node
	for i := range founders {
		nodes = append(nodes, Node{Name: fmt.Sprintf("f%d", i)})
	}
	t := New("test", nodes)
	group := uint64(0)
	t.Lay(func() uint64 { group++; return group })
	return t
}

// splitAll does to the document what the cluster does as it changes, and returns the part of the
// hashes that it handed over.
func splitAll(t *Topology) (moved float64) {
	for h, ok := t.NextHandover(nil); ok; h, ok = t.NextHandover(nil) {
		heir := uint64(len(t.Systems()) + 1)
		t.Hand(h, System{Group: heir})
		t.Inherit(heir)
		t.Inherit(heir)
		if moved += float64(h.Shard.To-h.Cut) / hashes; moved > 5 {
			panic("the handovers never end")
		}
	}
	return moved
}

func check(t *Topology) error {
	cells, size := t.sizes()
	shares := t.Shares()
	for _, s := range t.Systems() {
		if !slices.Contains(cells, s.Cell) {
			return fmt.Errorf("group %d is in cell %d, which does not exist", s.Group, s.Cell)
		}
	}
	for _, cell := range cells {
		if size[cell] > MaxCell || size[cell] < MinCell && len(cells) > 1 {
			return fmt.Errorf("cells have sizes %v", size)
		}
		if s := shares[cell]; s.Crowded() || s.Has < 0.85*s.Fair {
			return fmt.Errorf("cell %d has %.4f of the hashes, and should have %.4f", cell, s.Has,
				s.Fair)
		}
	}
	_, err := Decode(t.Encode())
	return err
}

func TestCellsKeepTheirBounds(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		top := founded(rapid.IntRange(3, 30).Draw(t, "founders"))
		for step := range rapid.IntRange(0, 120).Draw(t, "steps") {
			before, published := top, string(top.Encode())
			top = top.Clone()
			name := rapid.SampledFrom(top.Nodes).Draw(t, "node").Name
			var err error
			switch rapid.IntRange(0, 4).Draw(t, "change") {
			case 0:
				err = top.Retire(name, Draining)
			case 1:
				err = top.Retire(name, Removed)
			case 2:
				err = top.Join(Node{Name: name})
			default:
				err = top.Join(Node{Name: fmt.Sprint("n", step), Zone: fmt.Sprint(step % 3)})
			}
			if err != nil && string(top.Encode()) != published {
				t.Fatalf("a change that failed with %q has edited the document", err)
			}
			splitAll(top)
			if err := check(top); err != nil || len(top.Active()) < 3 {
				t.Fatalf("with %d active nodes: %v", len(top.Active()), err)
			}
			if string(before.Encode()) != published {
				t.Fatal("editing a clone changed the original")
			}
		}
	})
}

func TestAThousandNodes(t *testing.T) {
	top := founded(5)
	for i := range 995 {
		if err := top.Join(Node{Name: fmt.Sprint("n", i), Zone: fmt.Sprint(i % 3)}); err != nil {
			t.Fatal(err)
		}
	}
	splitAll(top)
	if err := check(top); err != nil || len(top.Shards) > 3*len(top.Cells()) {
		t.Fatalf("%d shards: %v", len(top.Shards), err)
	}
	for _, cell := range top.Cells() {
		zones := map[string]bool{}
		for _, n := range top.Cell(cell) {
			zones[n.Zone] = true
		}
		if len(zones) < 3 {
			t.Errorf("cell %d has only zones %v", cell, zones)
		}
	}
	for i := range 1000 {
		name := fmt.Sprint("db", i)
		if s, h := top.ShardFor(name), Hash(name); h < s.From || h >= s.To {
			t.Fatalf("hash %d went to %+v", h, s)
		}
	}
	t.Logf("%d cells, %d bytes", len(top.Cells()), len(top.Encode()))
}

func TestATrialClusterTakesNoNodes(t *testing.T) {
	top := founded(2)
	if top.Join(Node{Name: "new"}) == nil {
		t.Error("a node joined")
	}
	if err := top.Join(Node{Name: "f0", Peer: "moved:1"}); err != nil || top.Node("f0").Peer == "" {
		t.Errorf("a founder could not change its address: %v", err)
	}
}

func TestUnknownFormatIsRefused(t *testing.T) {
	later := strings.Replace(string(founded(3).Encode()), `"format":`, `"format":99`, 1)
	if _, err := Decode([]byte(later)); !errors.Is(err, ErrFormat) {
		t.Fatal(err)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(founded(12).Encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		if top, err := Decode(b); err == nil {
			top.ShardFor("any")
			top.Clone().NextHandover(nil)
		}
	})
}

func TestGrowingNodeByNodeMovesLittleAndMakesFewShards(t *testing.T) {
	top, worst, total := founded(5), 0.0, 0.0
	for nodes := 6; nodes <= 1000; nodes++ {
		cells := len(top.Cells())
		if err := top.Join(Node{Name: fmt.Sprint("n", nodes)}); err != nil {
			t.Fatal(err)
		}
		// What a cell hands to the half that splits from it is on those nodes already.
		if moved := splitAll(top) * float64(nodes); len(top.Cells()) == cells {
			worst, total = max(worst, moved), total+moved
		}
		if err := check(top); err != nil {
			t.Fatalf("at %d nodes: %v", nodes, err)
		}
	}
	t.Logf("%d shards, %d bytes; a join handed over %.2f shares of a node, and %.2f at most",
		len(top.Shards), len(top.Encode()), total/995, worst)
	if worst > 2 || len(top.Shards) > 3*len(top.Nodes) {
		t.Fail()
	}
}

func TestFoundersNeedNoHandover(t *testing.T) {
	for founders := 1; founders < 100; founders++ {
		if top := founded(founders); splitAll(top) > 0 || len(top.Shards) < minShards {
			t.Errorf("%d founders have %+v", founders, top.Shards)
		}
	}
}

func TestASilentCellIsLeftAloneAndALostOneEmptied(t *testing.T) {
	top := founded(10)
	for i := range 2 {
		top.Join(Node{Name: fmt.Sprint("n", i), Zone: "a"})
		top.Node(fmt.Sprint("n", i)).Cell = 1
	}
	if h, ok := top.NextHandover([]int{2}); ok {
		t.Errorf("it was asked for %+v", h)
	}
	top.GiveUp(nil, Names(top.Cell(2))[:3])
	for h, ok := top.NextHandover([]int{2}); ok; h, ok = top.NextHandover([]int{2}) {
		if top.Hand(h, System{}); !h.Whole() {
			t.Fatalf("a shard that may have no majority is to be split: %+v", h)
		}
	}
	if has := top.Shares()[2].Has; has > 0 {
		t.Errorf("it keeps %v of the hashes", has)
	}
}

func TestACellSplitsByAgeIfItsZonesAllow(t *testing.T) {
	for zones, byAge := range map[string]bool{"aaaaaaaaaa": true, "abcabcabca": true,
		"abcabcccca": false} {
		var nodes []Node
		for i, zone := range zones {
			nodes = append(nodes, Node{Name: fmt.Sprint(i), Zone: string(zone)})
		}
		if got := Names(New("test", nodes).Cell(2)); (strings.Join(got, "") == "56789") != byAge {
			t.Errorf("with zones %s the new cell is %v", zones, got)
		}
	}
}

func TestTheRootLeavesACellThatIsLost(t *testing.T) {
	top := founded(10)
	nodes := Names(top.Cell(1))
	if top.GiveUp(nil, nodes[:2]); top.Root.Cell != 1 {
		t.Error("it left three nodes that could hold it")
	}
	if top.GiveUp(nil, nodes[:3]); top.Root.Cell != 2 {
		t.Error("it stays with two")
	}
}

func TestASplitSharesOutTheNodesThatAreDown(t *testing.T) {
	for dead := 2; dead <= 5; dead++ {
		top := founded(9)
		down := Names(top.Active())[:dead]
		err := top.Join(Node{Name: "new"}, down...)
		if (err != nil) != (dead == 5) {
			t.Fatalf("with %d down: %v", dead, err)
		}
		for cell, nodes := range top.layout() {
			if up := countUp(nodes, down); up < (10-dead)/2 {
				t.Errorf("with %d down, cell %d has %d up", dead, cell, up)
			}
		}
	}
}
