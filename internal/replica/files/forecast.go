package files

import (
	"math"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft/rate"
)

// The log is freed from its old end. So it gives nothing back until all the oldest files have had
// their checkpoints, which on a slow disk takes minutes, and how full it is warns too late. One rule
// makes its room last:
//
//	The log may grow only so fast that each file's turn comes before the log is full behind it,
//	at the speed at which this disk has been doing checkpoints.
const (
	// margin allows for a file that costs more than was thought, and for checkpoints that free memory.
	margin = 1.5
	// speedMemory is the time at work in which the speed forgets all but 1/e.
	speedMemory = 15 * time.Second
	// Checkpoints that give way to clients say little about the disk. So those that are late first
	// stop doing that, and writes are refused only if they are still late after lateFor.
	lateFor = 10 * time.Second
	// If less than this share fits, giving way to clients does not explain it.
	farBehind = 0.5
	// A log whose room would last for ample is not short of it, however full it is.
	ample = 40 * time.Second
	// leastShare bounds what the writes that are taken are thought to stand for.
	leastShare = 1.0 / 32
)

// forecast finds the share of the writes for which the log has room.
type forecast struct {
	// done is the cost of the latest checkpoints, and took the seconds that the disk spent on them.
	done, took float64
	// running is the cost of those that are under way. They share the disk, and clock counts the
	// seconds that each has had of it, up to clockAt.
	running, clock float64
	clockAt        time.Duration

	// offered is how fast the log would grow if no write were refused. It has counted logged bytes.
	offered rate.Meter
	logged  int64

	// While checkpoints are late, which they have been since lateAt, fits is the share that would
	// bring each in time.
	late   bool
	lateAt time.Duration
	fits   float64
	// lasts is the share with which the room would last for ample.
	lasts float64
}

// advance is called before the number of checkpoints that are under way changes.
func (c *forecast) advance(now time.Duration, running int) {
	if running > 0 {
		c.clock += (now - c.clockAt).Seconds() / float64(running)
	}
	c.clockAt = now
}

// timeCheckpoint is called before one is counted among the jobs, and ended before it no longer is.
func (s *Scheduler) timeCheckpoint(cost float64) (ended func(error)) {
	c := &s.forecast
	c.advance(s.loop.Now(), s.jobs[checkpointJob])
	c.running += cost
	began := c.clock
	return func(err error) {
		c.advance(s.loop.Now(), s.jobs[checkpointJob])
		if c.running -= cost; err == nil {
			took := c.clock - began
			kept := math.Exp(-took / speedMemory.Seconds())
			c.done, c.took = c.done*kept+cost, c.took*kept+took
		}
	}
}

// seconds returns how long to allow for checkpoints of some cost.
func (c *forecast) seconds(cost float64) float64 {
	if c.done == 0 {
		return 0
	}
	return margin * cost * c.took / c.done
}

// binds reports whether checkpoints have been late for so long that writes are refused for it.
func (c *forecast) binds(now time.Duration) bool { return c.late && now-c.lateAt >= lateFor }

// planGrowth follows a survey, which has found owed to be the greatest age that waits for a checkpoint.
func (s *Scheduler) planGrowth(owed int64) {
	c, now, logged := &s.forecast, s.loop.Now(), s.log.Totals().Bytes
	c.offered.Add(now, float64(logged-c.logged)/max(s.taken, leastShare))
	c.logged = logged
	offered := max(c.offered.Value(now), 1)
	fits := func(age int64, seconds float64) float64 {
		return float64(s.log.RoomBehind(age)) / max(offered*seconds, 1)
	}
	work := c.running
	c.fits, c.lasts = fits(owed, c.seconds(work)), fits(owed, ample.Seconds())
	for _, next := range slices.Backward(s.checkpoints) {
		work += next.file.cost()
		c.fits = min(c.fits, fits(int64(next.score), c.seconds(work)))
	}
	// Until the oldest is due, checkpoints are slow on purpose.
	late := c.fits < 1 && (owed > s.log.Cycle() || c.binds(now))
	if late && !c.late {
		c.lateAt = now
	}
	c.late = late
}

// logAdmits returns the share of writes for which the log has room.
func (s *Scheduler) logAdmits() float64 {
	c := &s.forecast
	// The log's own marks are for when the forecast is wrong, or has had no time.
	share := min(max(s.log.Admits(), c.lasts), 1)
	if c.binds(s.loop.Now()) {
		return min(share, c.fits)
	}
	return share
}

// Behind reports whether the disk is too slow for the load, even if nothing is refused for that yet.
func (s *Scheduler) Behind() bool {
	return s.Admits() < 1 || s.forecast.fits < farBehind && s.jobs[checkpointJob] > 1
}

// logFirst reports whether the log needs the disk as much as memory does. The oldest files may free
// no memory at all, so neither may have the disk to itself.
func (s *Scheduler) logFirst() bool { return min(s.forecast.fits, 1) <= max(s.memory.ramp(), 0) }
