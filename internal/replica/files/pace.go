package files

import (
	"math"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft/rate"
	"github.com/flotilla-db/flotilla/internal/overload"
	"github.com/flotilla-db/flotilla/internal/replica/files/cycle"
)

const (
	// speedMemory is the time at work in which the disk's speed forgets all but 1/e.
	speedMemory = 15 * time.Second
	// leastShare bounds what the writes that are taken are thought to stand for.
	leastShare = 1.0 / 32
)

// pace measures the disk and the log for package cycle, and keeps its latest plan.
type pace struct {
	cycle.Plan
	// lateAt is when plans began to be late.
	lateAt time.Duration
	files  []cycle.File

	// done is the cost of the latest checkpoints, and took the seconds that the disk spent on them.
	done, took float64
	// running is the cost of those that are under way. They share the disk, and clock counts the
	// seconds that each has had of it, up to clockAt.
	running, clock float64
	clockAt        time.Duration

	// offered is how fast the log would grow if no write were refused. It has counted logged bytes.
	offered rate.Meter
	logged  int64
}

// advance is called before the number of checkpoints that are under way changes.
func (p *pace) advance(now time.Duration, running int) {
	if running > 0 {
		p.clock += (now - p.clockAt).Seconds() / float64(running)
	}
	p.clockAt = now
}

// timeCheckpoint is called before one is counted among the jobs, and ended before it no longer is.
func (s *Scheduler) timeCheckpoint(cost float64) (ended func(error)) {
	p := &s.pace
	p.advance(s.loop.Now(), s.jobs[checkpointJob])
	p.running += cost
	began := p.clock
	return func(err error) {
		p.advance(s.loop.Now(), s.jobs[checkpointJob])
		if p.running -= cost; err == nil {
			took := p.clock - began
			kept := math.Exp(-took / speedMemory.Seconds())
			p.done, p.took = p.done*kept+cost, p.took*kept+took
		}
	}
}

// plan follows a survey, which has found owed to be the greatest age that waits for a checkpoint.
func (s *Scheduler) plan(owed int64) {
	p, now, logged := &s.pace, s.loop.Now(), s.log.Totals().Bytes
	p.offered.Add(now, float64(logged-p.logged)/max(s.taken, leastShare))
	p.logged, p.files = logged, p.files[:0]
	for _, c := range slices.Backward(s.checkpoints) {
		p.files = append(p.files, cycle.File{Age: int64(c.score), Cost: c.file.cost()})
	}
	if !p.Late {
		p.lateAt = now
	}
	facts := cycle.Facts{
		Files: p.files, Due: s.log.Cycle(), Full: s.log.RoomBehind(0), Owed: owed,
		Offered: p.offered.Value(now), Running: p.running, LateFor: now - p.lateAt,
	}
	if p.took > 0 {
		facts.Speed = p.done / p.took
	}
	p.Plan = cycle.Decide(facts)
}

// Stores returns what the files and the log know of them.
func (s *Scheduler) Stores() overload.Stores {
	stores := s.log.Stores()
	stores.Deltas, stores.MaxDeltas = s.memory.Load()
	stores.Forecast, stores.OnlyFollows = s.pace.Forecast, s.load.Usage().Calls == 0
	stores.Urgent = s.hurried.Len() > 0 || s.rushing() || !s.load.CellBusy() || s.impatient() || s.pool.MemoryWanted() || s.piledUp()
	return stores
}

func (s *Scheduler) rations() overload.Rations { return overload.Ration(s.Stores()) }

// Admits returns the share of writes with which this node's checkpoints keep up.
func (s *Scheduler) Admits() float64 { return s.rations().Own }

// Patience says how far the work on files may give way to clients, from one down to zero.
func (s *Scheduler) Patience() float64 { return s.rations().Patience }

// Behind reports whether the disk is too slow for the load, even if nothing is refused for that yet.
func (s *Scheduler) Behind() bool {
	return s.Admits() < 1 || s.pace.FarBehind() && s.jobs[checkpointJob] > 1
}
