package multiraft

import (
	"cmp"
	"slices"
	"time"
)

const (
	// Jobs on files run this many at a time: few in the background, so that they yield to clients,
	// and more when a client waits for one or a bound is near.
	backgroundJobs, urgentJobs = 3, 6
	// flushAfter is how long a file may be idle before it is brought up to date, and closeAfter
	// how long before it may be checkpointed and closed.
	flushAfter, closeAfter = 2 * time.Second, 4 * time.Second
	// flushShare is the share of Limits.Pending at which one file is flushed regardless.
	flushShare = 32

	// Busy files are checkpointed in turn, at an even pace, each once per lap. A long lap lets many
	// changes to a page share one write; a short one makes a restart quick. A lap is over after
	// lapTime, or once lapShare of the log has been written.
	lapTime  = 45 * time.Second
	lapShare = 0.6
	// closeRate bounds the idle files checkpointed per second while clients are writing.
	closeRate = 25

	// surveyRate bounds the dirty groups that are looked at per tick, on average.
	surveyRate = 512
)

// fileScheduler decides which file to work on next.
type fileScheduler struct {
	// pending and footprint sum those of the files. pressure counts each footprint only up to the
	// size at which it is flushed regardless, or one large transaction would have them all flushed.
	pending, footprint, pressure int64
	// working counts the jobs on files, of which checkpointing are checkpoints.
	working, checkpointing, removing int
	// changed asks for another look at the queues, and awaitsLog for one after the next sync.
	changed, awaitsLog bool

	// The last survey's findings, most pressing last. Each is checked again when its turn comes.
	replays, flushes, checkpoints, closes []nominee
	surveyAt                              time.Duration
	// oldest is the age of the oldest entry that was then waiting for a checkpoint.
	oldest int64

	// These many checkpoints of busy and of idle files may start now. They were last topped up at
	// creditAt, and logged is what has been written to the log since.
	lapCredit, closeCredit float64
	creditAt               time.Duration
	logged                 int64
	meanShare              float64 // of the busy files

	// stuck lists the groups that the last survey found holding the log back to no purpose. One at
	// a time is spilling.
	stuck    []*group
	spilling bool

	free          int64
	spaceAt       time.Duration
	checkingSpace bool
	complainAt    time.Duration
}

type nominee struct {
	g     *group
	score int64
}

func (e *Engine) scheduleFiles(ticked bool) {
	s := &e.files
	if !ticked && !s.changed || e.self.retiring {
		return
	}
	s.changed, s.awaitsLog = false, false
	e.hurried.each(e.hurry)
	// A node that is shutting down must see the last of its work before it stops.
	surveyed := ticked && e.now >= s.surveyAt || e.closed != nil && s.nominees() == 0
	if surveyed {
		e.survey()
	}
	nominees := s.nominees()
	e.startJobs()
	e.spillNext()
	if e.closed != nil && surveyed && nominees+s.working+s.removing == 0 && !s.awaitsLog &&
		e.writer.idle() && !e.writer.open.aboutGroups && !e.writer.tending && !s.spilling {
		e.drained = true
		e.stop(ErrStopped)
		e.closed()
	}
}

func (s *fileScheduler) nominees() int {
	return len(s.replays) + len(s.flushes) + len(s.checkpoints) + len(s.closes)
}

// hurry takes the next step towards a file that a request is waiting for.
func (e *Engine) hurry(g *group) {
	defer e.contain(g)
	switch {
	case g.frozen || !g.wantsFile():
		e.hurried.remove(g)
	case !e.workable(g) || e.files.working >= urgentJobs:
	case g.file.fed < g.applied && (g.file.pending == 0 || !e.pressed(g)):
		e.replay(g)
	case e.mayFlush(g):
		e.flush(g, false)
	}
}

func (e *Engine) workable(g *group) bool {
	f := g.file
	return !f.working && !f.damaged && !g.frozen && e.now >= f.retryAt
}

func (e *Engine) idleFor(g *group) time.Duration {
	return e.now - max(g.file.changedAt, g.activeAt)
}

// pressed reports whether the group's deltas should leave memory. Room is kept for the pages of a
// leader even while the node leads nothing, or it would owe a burst of flushes just as it began to.
func (e *Engine) pressed(g *group) bool {
	s, most := &e.files, e.limits.Pending
	return g.file.footprint > most/flushShare || s.pressure > most ||
		min(s.pending, s.pressure) > most*5/8
}

// logFilling reports whether no checkpoint can wait.
func (e *Engine) logFilling() bool { return e.closed != nil || e.full.Load() || e.log.Starved() }

// Patience says how far the work on files may give way to clients: from one, down to zero when
// somebody waits for that work or a bound is near. It goes by the part of the log that the files
// need, since the rest is kept only in case a follower should.
func (e *Engine) Patience() float64 {
	const fullBelow, noneAbove = 0.4, 0.85
	s := &e.files
	if len(e.hurried.groups) > 0 || e.logFilling() || !e.cellBusy() ||
		s.pressure >= e.limits.Pending*5/4 || s.footprint >= 3*e.limits.Pending {
		return 0
	}
	return min(max((noneAbove-e.logOwed())/(noneAbove-fullBelow), 0), 1)
}

// logOwed returns the share of the log that is waiting for checkpoints.
func (e *Engine) logOwed() float64 { return float64(e.files.oldest) / float64(e.limits.Log) }

func (e *Engine) wantsReplay(g *group) bool {
	return g.file.fed < g.applied && e.mayFeed(g) && (g.file.pending == 0 || !e.pressed(g))
}

func (e *Engine) wantsFlush(g *group) bool {
	f := g.file
	settling := f.blurredTo != 0 && f.fed >= f.blurredTo
	return (settling || e.pressed(g) || e.idleFor(g) > flushAfter) && e.mayFlush(g)
}

// mayCheckpoint reports whether a checkpoint would move the base.
func (e *Engine) mayCheckpoint(g *group) bool {
	f := g.file
	return f.blurredTo == 0 && f.lastDelta > g.log.Base().Index &&
		(f.flushed > g.log.Base().Index || e.mayFlush(g))
}

// survey looks at every dirty group, and ranks those whose file needs work.
func (e *Engine) survey() {
	s := &e.files
	s.surveyAt = e.now + tick*time.Duration(len(e.dirty.groups)/surveyRate)
	queues := []*[]nominee{&s.replays, &s.flushes, &s.checkpoints, &s.closes}
	for _, queue := range queues {
		clear(*queue)
		*queue = (*queue)[:0]
	}
	s.oldest, s.stuck = 0, nil
	e.dirty.each(e.inspect)
	for _, queue := range queues {
		slices.SortStableFunc(*queue,
			func(a, b nominee) int { return cmp.Compare(a.score, b.score) })
	}

	elapsed := e.now - s.creditAt
	laps := max(float64(elapsed)/float64(lapTime),
		float64(s.logged)/(lapShare*float64(e.limits.Log)))
	s.meanShare = 0
	for _, n := range s.checkpoints {
		s.meanShare += logShare(n.g) / float64(len(s.checkpoints))
	}
	busyFiles := float64(len(s.checkpoints) + s.checkpointing)
	s.lapCredit = min(s.lapCredit+laps*busyFiles, max(2, busyFiles/4))
	s.closeCredit = min(s.closeCredit+elapsed.Seconds()*closeRate, closeRate)
	s.creditAt, s.logged = e.now, 0
}

// logShare is the part of the log since the group's checkpoint that is its own.
func logShare(g *group) float64 {
	return float64(g.file.unsynced) / float64(max(g.log.Age(), g.file.unsynced, 1))
}

// checkpointCost weighs a checkpoint against the average one, so that the disk gets an even flow.
func (s *fileScheduler) checkpointCost(g *group) float64 {
	if s.meanShare == 0 {
		return 1
	}
	return min(max(logShare(g)/s.meanShare, 0.1), 16)
}

// inspect does for a dirty group what needs no I/O, and nominates it for the rest.
func (e *Engine) inspect(g *group) {
	defer e.contain(g)
	s, f := &e.files, g.file
	if g.broken {
		e.dirty.remove(g)
		return
	}
	if f.store != nil && f.store.Damaged() && !g.frozen {
		e.damage(g, errUnreadable)
	}
	if g.owesCheckpoint() {
		s.oldest = max(s.oldest, g.log.Age())
	}
	if f.working || g.frozen || e.now < f.retryAt {
		return
	}
	age, idle := g.log.Age(), e.idleFor(g) > closeAfter
	if f.damaged || f.blurredTo == 0 && f.lastDelta <= g.log.Base().Index && f.fed == g.applied {
		if idle || age > e.limits.Log/4 || e.logFilling() {
			e.rest(g, idle)
		}
		return
	}
	if e.wantsReplay(g) {
		s.replays = append(s.replays, nominee{g, e.replayRank(g)})
	}
	if e.wantsFlush(g) {
		s.flushes = append(s.flushes, nominee{g, f.footprint})
	}
	switch {
	case f.blurredTo != 0 || f.lastDelta <= g.log.Base().Index:
	case e.logFilling() && !e.mayCheckpoint(g):
	case idle:
		s.closes = append(s.closes, nominee{g, age})
	default:
		s.checkpoints = append(s.checkpoints, nominee{g, age})
	}
}

// startJobs works through the survey's findings, as far as the limits allow.
func (e *Engine) startJobs() {
	s := &e.files
	limit, flushLimit := backgroundJobs, 1
	if e.Patience() == 0 {
		flushLimit = urgentJobs
	}
	if e.logFilling() || !e.cellBusy() || s.pressure > 3*e.limits.Pending/2 {
		limit = urgentJobs - 1
	}
	// next pops the most pressing nominee that still wants the job.
	next := func(queue *[]nominee, wants func(*group) bool) *group {
		for len(*queue) > 0 && s.working < limit {
			g := (*queue)[len(*queue)-1].g
			if *queue = (*queue)[:len(*queue)-1]; e.workable(g) && wants(g) {
				return g
			}
		}
		return nil
	}
	// Checkpoints wait for the disk, and must leave room for the flushes that free memory.
	checkpoint := func(queue *[]nominee, credit *float64, cost func(*group) float64) bool {
		overdue := len(*queue) > 0 && (*queue)[len(*queue)-1].score > e.limits.Log*3/4
		if s.checkpointing >= limit-1 || *credit < 1 && !overdue && !e.logFilling() {
			return false
		}
		g := next(queue, e.mayCheckpoint)
		if g != nil {
			if *credit >= 1 {
				*credit -= cost(g)
			}
			g.file.unsynced = 0
			e.flush(g, true)
		}
		return g != nil
	}
	closeCost := func(*group) float64 { return float64(bit(e.counters.lastWriters > 0)) }
	for started := true; started; {
		started = checkpoint(&s.checkpoints, &s.lapCredit, s.checkpointCost)
		started = checkpoint(&s.closes, &s.closeCredit, closeCost) || started
		// Flushes need only the CPU, and side by side they would crowd the rounds out of it.
		if s.working-s.checkpointing < flushLimit {
			if g := next(&s.flushes, e.wantsFlush); g != nil {
				e.flush(g, false)
				started = true
			}
		}
		if n := len(s.replays); n == 0 || !e.mayReplay(s.replays[n-1].g) {
			continue
		}
		if g := next(&s.replays, e.wantsReplay); g != nil {
			e.replay(g)
			started = true
		}
	}
}

// rest moves the base of a group whose file needs nothing from the log, and closes it if idle.
func (e *Engine) rest(g *group, idle bool) {
	f, index := g.file, g.file.whole
	if f.damaged {
		if !idle && g.log.Age() < e.limits.Log/2 && !e.logFilling() {
			return
		}
		index = g.applied
	}
	if index > g.log.Base().Index {
		e.saveBase(g, index)
	}
	if e.stuck(g) {
		e.files.stuck = append(e.files.stuck, g)
	}
	if idle && f.unit.InUnit() {
		e.doubt(g) // if the group is gone, the rest of the unit will never come
	}
	if !idle || g.lead != nil && (g.lead.tenure != nil || e.awake.has(g)) ||
		f.store != nil && f.store.Pinned() {
		return
	}
	e.closeStore(f)
	e.trimTail(g, 0)
	if g.tail.Len() == 0 && g.log.Last() == g.log.Base().Index &&
		(g.lead != nil || e.unloadRaft(g)) {
		e.dirty.remove(g)
	}
}

// watchSpace looks at the disk's free space about once a second.
func (e *Engine) watchSpace() {
	s := &e.files
	if s.checkingSpace || e.now < s.spaceAt || e.closed != nil {
		return
	}
	s.checkingSpace, s.spaceAt = true, e.now+time.Second
	if len(e.dirty.groups) > 0 {
		s.spaceAt = e.now + 4*tick
	}
	var free int64
	e.background(func() (err error) {
		free, _, err = e.fs.Space()
		return err
	}, func(err error) {
		s.checkingSpace = false
		if err == nil {
			e.setFreeSpace(free)
		}
	})
}

func (e *Engine) setFreeSpace(free int64) {
	e.files.free = free
	// What is pending has been promised its place.
	full := free-e.files.pending < e.limits.Reserve
	if e.full.Swap(full) != full {
		e.logger.Warn("free disk space crossed the reserve", "free", free, "refusing_writes", full)
		e.peers.nextPing = e.now
		for _, g := range e.dirty.groups { // which includes all that have a tenure
			if g.lead != nil {
				e.attend(g)
			}
		}
	}
}

// complain logs a failed job, but not thousands of them.
func (s *fileScheduler) complain(e *Engine, err error) {
	if e.now >= s.complainAt {
		s.complainAt = e.now + time.Minute
		e.logger.Warn("work on a database file failed and will be tried again", "error", err)
	}
}
