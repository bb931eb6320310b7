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

// splitAll does to the document what the cluster does as it grows.
func splitAll(t *Topology) {
	for wide := t.Outgrown(); len(wide) > 0; wide = t.Outgrown() {
		heir := uint64(len(t.Systems()) + 1)
		t.SetHeir(wide[0].Group, System{Group: heir})
		t.Inherit(heir)
		t.Inherit(heir)
	}
}

func check(t *Topology) error {
	cells, size := t.sizes()
	systems := map[int]int{}
	for _, s := range t.Systems() {
		if systems[s.Cell]++; !slices.Contains(cells, s.Cell) {
			return fmt.Errorf("group %d is in cell %d, which does not exist", s.Group, s.Cell)
		}
	}
	for _, cell := range cells {
		if size[cell] > MaxCell || size[cell] < MinCell && len(cells) > 1 {
			return fmt.Errorf("cells have sizes %v", size)
		}
		share := len(t.Systems()) / len(cells)
		if systems[cell] < share || systems[cell] > share+1 {
			return fmt.Errorf("cells have %v system databases", systems)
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
	if err := check(top); err != nil || len(top.Shards) != 256 {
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
			top.Clone().Outgrown()
		}
	})
}
