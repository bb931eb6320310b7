package sharding

import (
	"context"
	"fmt"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/members"
	"github.com/flotilla-db/flotilla/internal/cluster/placement"
	"github.com/flotilla-db/flotilla/internal/cluster/survey"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
)

// Each cell's steward judges it by the reports that its nodes exchange anyway, and writes to the topology
// only when the verdict changes. journal/decisions/relief.md has the reasons for these figures.
const (
	// A cell is pressed from diskLimit of its space, which is just before five nodes could not rebuild one
	// of them, and from cpuLimit of its CPUs. It is tight from tightFrom of the way to either.
	diskLimit, cpuLimit, tightFrom = 0.75, 0.9, 0.85
	// cpuFloor is where that way begins, since a node spends spare CPU on answering sooner.
	cpuFloor = 0.5
	// hysteresis is how far below such a bound its use must fall for the pressure to end.
	hysteresis = 0.1
	// leastLoad is the calls a second below which a node is not busy for its tenants' sake.
	leastLoad = 100
	// heatLasts is how long the CPUs must stay in use, or out of it, to count.
	heatLasts = 30 * time.Second
	// shedAfter is how long a cell that is at rest stays pressed before it gives more names away.
	shedAfter = time.Minute
	// reportsLast is longer than an idle cell goes without any.
	reportsLast = 20 * time.Second
)

// A reading is what a cell's reports show. Its uses are one at the limit.
type reading struct {
	shape     string // the cell's nodes and names
	disk, cpu float64
	moving    bool
}

// read sums up this node's cell. One that is short of a node may well be full, and then needs the next that
// joins. But it gives no names away, since the node may be back soon.
func read(v *members.View, reports map[string]*survey.Report) (r reading) {
	share, bytes := v.Shares[v.Self.Cell], map[string]int64{}
	r.shape, r.moving = fmt.Sprint(v.Self.Cell, v.Mates, share.Ranges), share.Crowded()
	cell := survey.CellOf(v, v.Self.Cell, reports)
	for _, n := range cell {
		report := reports[n.Name]
		if report == nil {
			r.moving = true
			continue
		}
		for node, size := range report.Census.Bytes {
			bytes[node] += size
		}
		r.moving = r.moving || report.Census.Moving > 0
		switch {
		case report.Stats.Load < leastLoad:
		case report.Refusing:
			r.cpu += 1 - cpuFloor
		default:
			r.cpu += max(min(report.Rates.CPUShare, 1)-cpuFloor, 0)
		}
	}
	r.disk, r.cpu = placement.DiskUse(cell, bytes, v.Replicas)/diskLimit, r.cpu/float64(len(cell))/(cpuLimit-cpuFloor)
	return r
}

// grade turns a use into a pressure, given the last.
func grade(use float64, last topology.Pressure) topology.Pressure {
	switch {
	case use >= 1 || last == topology.Pressed && use > 1-hysteresis:
		return topology.Pressed
	case use >= tightFrom || last >= topology.Tight && use > tightFrom-hysteresis:
		return topology.Tight
	}
	return topology.Easy
}

// A gauge decides what takes time to know. It does no I/O.
type gauge struct {
	shape string
	// heat is the pressure on the CPUs that has lasted, and heatAt when a reading last bore it out.
	heat   topology.Pressure
	heatAt time.Time
	// stuckSince is when the cell was last not pressed, or had relief on its way.
	stuckSince time.Time
}

// note takes a reading and the pressure on record. It returns the pressure now, and whether to give names away.
func (g *gauge) note(now time.Time, r reading, recorded topology.Pressure) (p topology.Pressure, shed bool) {
	if r.shape != g.shape {
		*g = gauge{r.shape, min(recorded, grade(r.cpu, recorded)), now, now}
	}
	if heat := grade(r.cpu, g.heat); heat == g.heat || now.Sub(g.heatAt) >= heatLasts {
		g.heat, g.heatAt = heat, now
	}
	p = max(g.heat, grade(r.disk, recorded))
	stuck := p == topology.Pressed && !r.moving
	if shed = stuck && now.Sub(g.stuckSince) >= shedAfter; shed || !stuck {
		g.stuckSince = now
	}
	return p, shed
}

// watchPressure keeps the topology told of this node's cell, whenever the node is its steward.
func (b *Balancer) watchPressure(ctx context.Context) {
	var g gauge
	for work.Sleep(ctx, survey.Interval) {
		v := b.members.View()
		cell, ok := b.members.Steward()
		if !ok || cell != v.Self.Cell || v.Removed() || len(v.Shares) == 1 {
			g = gauge{}
			continue
		}
		r, was := read(v, b.survey.Refresh(ctx, reportsLast)), v.TuningOf(cell)
		p, shed := g.note(time.Now(), r, was.Pressure)
		if shed = shed && v.Clone().Shed(cell); p == was.Pressure && !shed {
			continue
		}
		// Without the root nothing could follow from it, so a failure only means another try.
		if b.members.Amend(ctx, func(t *topology.Topology) error {
			if t.TuningOf(cell) != was || len(t.Cell(cell)) != len(v.Mates)+1 {
				return members.ErrOvertaken
			}
			if t.Press(cell, p); shed {
				t.Shed(cell)
			}
			return nil
		}) == nil {
			b.Log.Info("the pressure on this cell", "cell", cell, "pressure", p, "sheds_names", shed,
				"disks", grade(r.disk, p), "cpus", g.heat)
		}
	}
}
