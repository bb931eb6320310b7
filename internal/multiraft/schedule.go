package multiraft

import (
	"math"
	"slices"
	"time"
)

const (
	// Jobs on files run this many at a time: few in the background, so that they yield to clients,
	// and more for a file that a client is waiting for.
	backgroundJobs, urgentJobs = 2, 6
	// flushAfter is how long a file may be idle before it is brought up to date, and closeAfter
	// how long before it is checkpointed and closed.
	flushAfter, closeAfter = 2 * time.Second, 5 * time.Second
	// checkpointEvery spaces checkpoints out, unless the log is filling up. Each costs two syncs.
	checkpointEvery = 40 * time.Millisecond
	// flushShare is the share of Limits.Pending at which one file is flushed regardless.
	flushShare = 48
)

// fileScheduler decides which file to work on next.
type fileScheduler struct {
	// pending sums replicaFile.pending.
	pending           int64
	working, removing int
	// changed asks for a look at the files before the next tick, and awaitsLog after the next sync.
	changed, awaitsLog bool
	checkpointAt       time.Duration

	free          int64
	spaceAt       time.Duration
	checkingSpace bool
	complainAt    time.Duration
	// retired names the groups of which a retired identity has left a file.
	retired map[string]bool
}

// choice keeps the group with the highest score.
type choice struct {
	g     *group
	score int64
}

func (c *choice) consider(g *group, score int64) {
	if c.g == nil || score > c.score {
		*c = choice{g, score}
	}
}

// fileChoices are the best candidates for each kind of background job.
type fileChoices struct{ checkpoint, flush, replay choice }

func (e *Engine) scheduleFiles(ticked bool) {
	s := &e.files
	if !ticked && !s.changed || e.self.retiring {
		return
	}
	s.changed, s.awaitsLog = false, false
	var best fileChoices
	e.dirty.each(func(g *group) { e.inspect(g, &best) })

	limit := backgroundJobs
	if e.logFilling() || s.pending > 3*e.limits.Pending/2 {
		limit = urgentJobs - 1
	}
	if g := best.checkpoint.g; g != nil && s.working < limit &&
		(e.now >= s.checkpointAt || best.checkpoint.score > e.limits.Log/2 || e.logFilling()) {
		s.checkpointAt, s.changed = e.now+checkpointEvery, true
		e.flush(g, true)
	}
	if g := best.flush.g; g != nil && s.working < limit && !g.file.working {
		s.changed = true
		e.flush(g, false)
	}
	if g := best.replay.g; g != nil && s.working < limit && !g.file.working {
		e.replay(g)
	}
	if e.closed != nil && best == (fileChoices{}) && s.working+s.removing == 0 && !s.awaitsLog &&
		e.writer.idle() && !e.writer.open.aboutGroups && !e.writer.tending {
		e.stop(ErrStopped)
		e.closed()
	}
}

// logFilling reports whether checkpoints cannot wait.
func (e *Engine) logFilling() bool { return e.closed != nil || e.full.Load() || e.log.Starved() }

// inspect does for a dirty group what needs no I/O or cannot wait, and nominates it for the rest.
func (e *Engine) inspect(g *group, best *fileChoices) {
	defer e.contain(g)
	f := g.file
	if g.broken {
		e.dirty.remove(g)
		return
	}
	if f.store != nil && f.store.Damaged() && !g.frozen {
		e.damage(g, errUnreadable)
	}
	if f.working || g.frozen || e.now < f.retryAt {
		return
	}
	age, base := g.log.Age(), g.log.Base().Index
	idle := e.now - max(f.changedAt, g.activeAt)
	due := age > e.limits.Log/4 || idle > closeAfter || e.logFilling()
	if f.damaged || f.blurredTo == 0 && f.lastDelta <= base && f.fed == g.applied {
		if due {
			e.rest(g, idle > closeAfter)
		}
		return
	}

	urgent := g.wantsFile() && e.files.working < urgentJobs
	memory := e.files.pending + e.pool.OverlayBytes()
	pressed := f.pending > e.limits.Pending/flushShare || memory > e.limits.Pending
	switch {
	case f.fed < g.applied && !(pressed && f.pending > 0) && (urgent || e.mayFeed(g)):
		if urgent {
			e.replay(g)
		} else {
			best.replay.consider(g, age+int64(bit(e.active(g)))*e.limits.Log)
		}
	case urgent && e.mayFlush(g):
		e.flush(g, false)
	case due && f.blurredTo == 0 && (e.mayFlush(g) || f.flushed > base && f.store != nil):
		best.checkpoint.consider(g, age)
		if pressed || idle > flushAfter {
			e.nominateFlush(g, best)
		}
	case pressed || idle > flushAfter || f.blurredTo != 0:
		e.nominateFlush(g, best)
	}
}

func (e *Engine) nominateFlush(g *group, best *fileChoices) {
	if e.mayFlush(g) {
		best.flush.consider(g, g.file.pending)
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
	// For want of a quorum, a unit may stay unfinished and entries uncommitted. They are written
	// again, so that they do not hold the whole log back.
	first, end := g.log.Base().Index+1, g.log.Last()+1
	if first < end && g.log.Age() > e.limits.Log/4+2*g.log.Bytes(first, end) {
		e.appendToLog(g, slices.Concat(f.unit.entries, g.tail.slice(g.applied+1, end, math.MaxUint64)))
		e.saveState(g)
	}
	if !idle || g.lead != nil && g.lead.tenure != nil || f.store != nil && f.store.Pinned() {
		return
	}
	e.closeStore(f)
	e.trimTail(g, 0)
	if first == end {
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
