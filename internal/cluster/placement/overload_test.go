package placement

import "testing"

func TestTheGapThatIsLeftAloneShrinksWithTheLoad(t *testing.T) {
	for _, c := range []struct {
		mean, gap float64
		sheds     bool
	}{
		{300, 0.2, false}, {300, 0.3, true}, {6600, 0.06, false}, {6600, 0.1, true}, {50_000, 0.05, false},
	} {
		v := View{Cell: []*Node{
			{Up: true, Load: c.mean * (1 + c.gap/2)}, {Up: true, Load: c.mean}, {Up: true, Load: c.mean * (1 - c.gap/2)},
		}}
		if v.Self = v.Cell[0]; v.Overloaded() != c.sheds {
			t.Errorf("%+v", c)
		}
	}
}
