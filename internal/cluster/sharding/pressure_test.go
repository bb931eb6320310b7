package sharding

import (
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/topology"
)

func TestPressureFollowsDisksAtOnceAndHeatOnceItLasts(t *testing.T) {
	var g gauge
	var recorded topology.Pressure
	for _, step := range []struct {
		second int
		reading
		want topology.Pressure
		shed bool
	}{
		{0, reading{"five", 0.5, 0.5, false}, topology.Easy, false},
		{20, reading{"five", 0.5, 1.1, false}, topology.Easy, false},
		{22, reading{"five", 0.5, 0.5, false}, topology.Easy, false},
		{50, reading{"five", 0.5, 1.1, false}, topology.Easy, false},
		{52, reading{"five", 0.5, 1.1, false}, topology.Pressed, false},
		{100, reading{"five", 0.5, 0.95, false}, topology.Pressed, false},
		{112, reading{"five", 0.5, 1.1, false}, topology.Pressed, true},
		{114, reading{"five", 0.5, 1.1, false}, topology.Pressed, false},
		{300, reading{"five", 0.5, 1.1, true}, topology.Pressed, false},
		{302, reading{"five", 0.5, 1.1, false}, topology.Pressed, false},
		{304, reading{"six", 0.5, 0.8, false}, topology.Tight, false},
		{340, reading{"six", 0.5, 0.7, false}, topology.Easy, false},
		{342, reading{"six", 1, 0.7, false}, topology.Pressed, false},
		{344, reading{"six", 0.8, 0.7, false}, topology.Tight, false},
	} {
		var shed bool
		recorded, shed = g.note(time.Unix(int64(step.second), 0), step.reading, recorded)
		if recorded != step.want || shed != step.shed {
			t.Fatalf("at %+v: %v, %v", step, recorded, shed)
		}
	}
}
