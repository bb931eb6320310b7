package topology

import (
	"errors"
	"fmt"
	"testing"

	"pgregory.net/rapid"
)

func TestHandoversEndWithAnyWeightsPressuresAndPins(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		top := founded(rapid.IntRange(10, 40).Draw(t, "founders"))
		for step := range 30 {
			before, published := top, string(top.Encode())
			top = top.Clone()
			cell := rapid.SampledFrom(top.Cells()).Draw(t, "cell")
			switch rapid.IntRange(0, 5).Draw(t, "change") {
			case 0:
				top.Weigh(cell, rapid.SampledFrom([]float64{0, 0.01, 0.3, 1, 1.1, 3, MaxWeight}).Draw(t, "weight"))
			case 1:
				top.Press(cell, Pressure(rapid.IntRange(0, 2).Draw(t, "pressure")))
			case 2:
				top.Shed(cell)
			case 3:
				top.Pin(fmt.Sprint("db", step%5), cell*rapid.IntRange(0, 1).Draw(t, "pinned"))
			case 4:
				top.Retire(top.Cell(cell)[0].Name, Removed)
			case 5:
				top.Join(Node{Name: fmt.Sprint("n", step), Cell: cell * rapid.IntRange(0, 1).Draw(t, "placed")})
			}
			splitAll(top)
			if _, err := Decode(top.Encode()); err != nil || string(before.Encode()) != published {
				t.Fatalf("the original has changed, or %v", err)
			}
			for cell, s := range top.Shares() {
				if s.Crowded() || top.TuningOf(cell).Weight == 0 && len(top.Tunings) < len(top.Cells()) && s.Has > 1e-8 {
					t.Fatalf("cell %d is left with %+v", cell, s)
				}
			}
			for name, cell := range top.Pins {
				if top.CellFor(name) != cell {
					t.Fatalf("%s is in cell %d, and not in %d", name, top.CellFor(name), cell)
				}
			}
		}
	})
}

func TestOneNodeRelievesAPressedCellAmongAThousand(t *testing.T) {
	top := founded(994)
	perNode := func() float64 { return top.Shares()[50].Has / float64(len(top.Cell(50))) }
	for i := range 3 { // the third splits it
		before := perNode()
		top.Press(50, Pressed)
		top.Join(Node{Name: fmt.Sprint("n", i)})
		if splitAll(top); perNode() > 0.93*before {
			t.Errorf("after join %d its nodes have %.2f of the names that they had", i+1, perNode()/before)
		}
	}
}

func TestACellUnderPressureIsGivenNoNames(t *testing.T) {
	top := founded(21)
	top.Press(2, Tight)
	before := top.Shares()[2].Has
	top.Weigh(1, 0.5)
	if splitAll(top); top.Shares()[2].Has > before || top.Shares()[1].Has > 0.25 {
		t.Errorf("cells 1 and 2 have %v and %v", top.Shares()[1].Has, top.Shares()[2].Has)
	}
}

func TestAPinnedNameLeavesACellThatIsLost(t *testing.T) {
	top := founded(10)
	top.Weigh(1, 0)
	top.Pin("acme", 2)
	splitAll(top)
	top.GiveUp(nil, Names(top.Cell(2)))
	if splitAll(top); top.Shares()[2].Has > 0 {
		t.Errorf("it keeps %+v", top.Shares()[2])
	}
}

func TestOnlyACellThatExistsCanBeNamed(t *testing.T) {
	top := founded(10)
	for _, err := range []error{top.Join(Node{Name: "n", Cell: 3}), top.Weigh(3, 1), top.Pin("acme", -1)} {
		if !errors.Is(err, ErrNoCell) {
			t.Error(err)
		}
	}
	if err := top.Join(Node{Name: "f0", Cell: 3}); err != nil || top.Node("f0").Cell != 1 {
		t.Errorf("a member that names one gets %v", err)
	}
	if top.Weigh(1, 0) != nil || top.Weigh(2, 0) == nil {
		t.Error("exactly one of two cells can be emptied")
	}
}
