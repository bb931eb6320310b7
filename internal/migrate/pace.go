package migrate

import (
	"context"
	"math"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/work"
)

// A cell's visits take what its steward has to spare, since that node has its share of the cell's work and the job's own.
// See journal/decisions/upkeep-by-what-is-spare.md.
const (
	// visitsAtOnce slows the job where other nodes or the migration itself are slow.
	visitsAtOnce = 16
	// Visits begin at once while the CPU has time to spare. From shortageForSlowest on they are slowestInterval apart.
	slowestInterval, shortageForSlowest = time.Second / 400, 0.25
	// A cell with fewer than fewRequests a second has nobody to leave room for. Full pages then go unpacedAtOnce at a time, so that
	// visits share their rounds and syncs.
	fewRequests, unpacedAtOnce = 100, 48
	// Each visit leaves replicas that take memory until their checkpoint. While this node has more than maxUnsaved,
	// each page waits for the disk, for up to diskPatience.
	maxUnsaved, diskPatience = 16000, 2 * time.Second
)

// A Load says what else there is to do.
type Load struct {
	// Shortage is this node's, of CPU, from zero to one.
	Shortage func() float64
	// Requests returns how many the clients of its cell have lately made in a second.
	Requests func(context.Context) float64
}

// fullLoad is taken for that of a node which does not say.
var fullLoad = Load{
	Shortage: func() float64 { return 1 },
	Requests: func(context.Context) float64 { return math.Inf(1) },
}

// PaceBy sets how the job learns of the load. Call it before Run.
func (m *Migrator) PaceBy(l Load) { m.load = l }

// visitInterval returns the time from the start of one visit to that of the next.
func visitInterval(shortage float64) time.Duration {
	return time.Duration(float64(slowestInterval) * min(shortage/shortageForSlowest, 1))
}

// A pacer spaces the visits of one page.
type pacer struct {
	atOnce   int
	shortage func() float64
	next     time.Time
}

func (l Load) pacerFor(ctx context.Context, visits int) *pacer {
	if visits >= pageSize && l.Requests(ctx) < fewRequests {
		return &pacer{atOnce: unpacedAtOnce, shortage: func() float64 { return 0 }}
	}
	return &pacer{atOnce: visitsAtOnce, shortage: l.Shortage}
}

// wait lets a visit that is late make up for one interval, so that short sleeps need not be exact.
func (p *pacer) wait() {
	if earliest := time.Now().Add(-slowestInterval); p.next.Before(earliest) {
		p.next = earliest
	}
	time.Sleep(time.Until(p.next))
	p.next = p.next.Add(visitInterval(p.shortage()))
}

func (m *Migrator) awaitDisk(ctx context.Context) {
	for began := time.Now(); time.Since(began) < diskPatience; {
		if _, unsaved := m.cluster.Replicas(); unsaved <= maxUnsaved || !work.Sleep(ctx, diskPatience/40) {
			return
		}
	}
}
