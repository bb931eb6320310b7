package files

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/multiraft/datadir"
	"github.com/flotilla-db/flotilla/internal/multiraft/digest"
	"github.com/flotilla-db/flotilla/internal/multiraft/load"
	"github.com/flotilla-db/flotilla/internal/multiraft/loop"
	"github.com/flotilla-db/flotilla/internal/multiraft/rate"
	"github.com/flotilla-db/flotilla/internal/multiraft/space"
	"github.com/flotilla-db/flotilla/internal/multiraft/wal"
	"github.com/flotilla-db/flotilla/internal/pages"
	"github.com/flotilla-db/flotilla/internal/raftlog"
)

const (
	// Jobs on files run this many at a time: few in the background, so that they yield to clients,
	// and more when a client waits for one or a bound is near.
	backgroundJobs, urgentJobs = 3, 6
	// flushAfter is how long a file may be idle before it is brought up to date, and closeAfter
	// how long before it may be checkpointed and closed.
	flushAfter, closeAfter = 2 * time.Second, 4 * time.Second

	// Busy files are checkpointed in turn, at an even pace, each once per cycle. A long cycle lets
	// many changes to a page share one write; a short one makes a restart quick. A cycle is over
	// after cycleTime, or sooner if the log says so.
	cycleTime = 45 * time.Second
	// closeRate bounds the idle files checkpointed per second while clients are writing.
	closeRate = 25

	// A replay reads replayChunks times Limits.Chunk at once, and while clients are busy about
	// replayRate times that a second: 56 MiB/s by default.
	replayChunks, replayRate = 4, 112
	// surveyRate bounds the dirty files that are looked at per tick, on average.
	surveyRate = 512
)

var errUnreadable = errors.New("a page failed its hash")

// Limits bound the files' use of the machine, in bytes.
type Limits struct {
	// Pending is the memory for committed deltas that are not yet in their files.
	Pending int64
	// Chunk is the unit in which replay is paced.
	Chunk int
}

// Node is the node that a [Scheduler] works for.
type Node interface {
	// LogDamaged reports that the log has lost entries that a file needs, or already holds.
	LogDamaged(why error)
}

// Options configure a [Scheduler].
type Options struct {
	Loop   *loop.Loop
	Node   Node
	Log    *wal.Writer
	Load   *load.Meter
	Space  *space.Ledger
	FS     disk.FS
	Dir    *datadir.Dir
	Pool   *pages.Pool
	Limits Limits
}

// Scheduler decides which file to work on next.
type Scheduler struct {
	loop    *loop.Loop
	node    Node
	log     *wal.Writer
	load    *load.Meter
	space   *space.Ledger
	fs      disk.FS
	dir     *datadir.Dir
	pool    *pages.Pool
	digests *digest.Queue
	limits  Limits
	memory  memory
	aside   aside

	damageFound uint64

	// dirty files have entries beyond their checkpoint, or are open. A request waits for a hurried
	// one. A quiet file is in neither set.
	dirty, hurried loop.Set[*File]
	// jobs counts those that run, by kind.
	jobs         [checkpointJob + 1]int
	housekeeping int
	// atFirstRun is what Reconcile has left to do.
	atFirstRun func()
	// unchecked files have not been opened since the start, and checking says that some are now.
	unchecked []*File
	checking  bool
	// retries is the housekeeping that has failed, and is tried again at retryAt.
	retries []func()
	retryAt time.Duration
	// changed asks for another look at the queues, and so does the sync that awaitedSync numbers.
	changed     bool
	awaitedSync uint64

	// The last survey's findings. Each is checked again when its turn comes.
	replays, flushes, checkpoints, closes queue
	// stuck lists the files that it found holding the log back to no purpose. One at a time is
	// spilling.
	stuck             []*File
	spilling          bool
	spillAt, surveyAt time.Duration

	// These many checkpoints of busy and of idle files may start now. They were last topped up at
	// creditAt, when so much had been logged.
	cycleCredit, closeCredit float64
	creditAt                 time.Duration
	logged                   int64
	meanShare                float64 // of the busy files
	replayPace               rate.Pace
}

// queue has the most pressing candidate last.
type queue []candidate

type candidate struct {
	file  *File
	score int64
}

// NewScheduler returns a scheduler that has no files yet.
func NewScheduler(o Options) *Scheduler {
	return &Scheduler{
		loop: o.Loop, node: o.Node, log: o.Log, load: o.Load, space: o.Space,
		fs: o.FS, dir: o.Dir, pool: o.Pool, limits: o.Limits,
		digests: digest.NewQueue(o.Loop.Go),
		aside:   aside{groups: map[uint64]int{}},
		memory:  memory{limit: o.Limits.Pending},
		dirty:   loop.NewSet(func(f *File) *loop.Slot { return &f.dirtySlot }),
		hurried: loop.NewSet(func(f *File) *loop.Slot { return &f.hurriedSlot }),
	}
}

// Dirty returns the files that have entries beyond their checkpoint, or are open. That includes all
// whose replica takes writes. The slice is valid until the next call on any file.
func (s *Scheduler) Dirty() []*File { return s.dirty.Members() }

// Pending returns the bytes of committed deltas that are in memory.
func (s *Scheduler) Pending() int64 { return s.memory.pending }

// Overloaded reports whether there are so many that leaders must refuse writes.
func (s *Scheduler) Overloaded() bool { return s.memory.exhausted() }

// DamageFound counts the files that were found damaged since the start.
func (s *Scheduler) DamageFound() uint64 { return s.damageFound }

// Replaying counts the files that are behind their log.
func (s *Scheduler) Replaying() (n int) {
	for _, f := range s.Dirty() {
		if f.fedOn() && f.behind() {
			n++
		}
	}
	return n
}

// Unwritable counts the files that lack committed entries because their disk gives errors.
func (s *Scheduler) Unwritable() (n int) {
	for _, f := range s.Dirty() {
		if f.state < damaged && f.failures > 0 {
			n++
		}
	}
	return n
}

// CanFreeLog reports whether the node can free some entries by its own work.
func (s *Scheduler) CanFreeLog() bool {
	return slices.ContainsFunc(s.Dirty(), (*File).owesCheckpoint)
}

// Patience says how far the work on files may give way to clients: from one, down to zero when
// somebody waits for that work or a bound is near.
func (s *Scheduler) Patience() float64 {
	if s.hurried.Len() > 0 || s.rushing() || !s.load.CellBusy() || s.memory.impatient() {
		return 0
	}
	return s.log.Patience()
}

// Tick does what is due by the clock alone.
func (s *Scheduler) Tick() {
	s.digests.Expire(s.loop.Now())
	s.checkNext()
	if s.space.Tick(s.dirty.Len() > 0); s.space.Inheriting() && s.Replaying() == 0 {
		s.space.Replayed()
	}
	if now := s.loop.Now(); now >= s.retryAt && !s.loop.Draining() {
		retries := s.retries
		s.retries, s.retryAt = nil, now+retryAfter
		for _, again := range retries {
			again()
		}
	}
}

// Drain gives every job that has failed a last chance, before the node stops.
func (s *Scheduler) Drain() {
	for _, f := range s.Dirty() {
		f.retryAt = 0
	}
	s.changed = true
}

// Run starts the round's jobs. While the loop drains, it reports whether the last has ended.
// Nothing else writes into a file, so the caller holds it back for as long as it doubts the log.
func (s *Scheduler) Run(ticked bool) (drained bool) {
	if first := s.atFirstRun; first != nil {
		s.atFirstRun = nil
		first()
	}
	synced := s.awaitedSync != 0 && s.log.Totals().Syncs >= s.awaitedSync
	if !ticked && !s.changed && !synced || s.loop.Err() != nil {
		return false
	}
	s.changed, s.awaitedSync = false, 0
	s.hurried.Each(s.hurry)
	// A node that is stopping must see the last of its work first.
	surveyed := ticked && s.loop.Now() >= s.surveyAt || s.loop.Draining() && s.candidates() == 0
	if surveyed {
		s.survey()
	}
	candidates := s.candidates()
	s.startJobs()
	s.spillNext()
	return s.loop.Draining() && surveyed && candidates+s.working()+s.housekeeping == 0 &&
		s.awaitedSync == 0 && !s.spilling && s.log.Settled()
}

func (s *Scheduler) awaitLog() { s.awaitedSync = s.log.Totals().Syncs + 1 }

func (s *Scheduler) working() int {
	return s.jobs[replayJob] + s.jobs[retryJob] + s.jobs[flushJob] + s.jobs[checkpointJob]
}

func (s *Scheduler) candidates() int {
	return len(s.replays) + len(s.flushes) + len(s.checkpoints) + len(s.closes)
}

// rushing reports whether no checkpoint can wait.
func (s *Scheduler) rushing() bool { return s.loop.Draining() || s.log.Starved() }

// hurry takes the next step towards a file that a request is waiting for.
func (s *Scheduler) hurry(f *File) {
	defer f.owner.Contain()
	switch {
	case !f.running() || !f.owner.Awaited():
		s.hurried.Remove(f)
	case !f.workable() || s.working() >= urgentJobs:
	case f.behind() && (f.pending == 0 || !f.pressed()):
		f.replay()
	case f.mayFlush():
		f.flush(flushJob)
	}
}

// survey looks at every dirty file, and ranks those that need work.
func (s *Scheduler) survey() {
	now := s.loop.Now()
	s.surveyAt = now + loop.Tick*time.Duration(s.dirty.Len()/surveyRate)
	queues := []*queue{&s.replays, &s.flushes, &s.checkpoints, &s.closes}
	for _, q := range queues {
		clear(*q)
		*q = (*q)[:0]
	}
	s.stuck = nil
	var owed int64
	s.dirty.Each(func(f *File) { owed = max(owed, s.inspect(f)) })
	s.log.SetOwed(owed)
	for _, q := range queues {
		slices.SortStableFunc(*q, func(a, b candidate) int { return cmp.Compare(a.score, b.score) })
	}

	elapsed, logged := now-s.creditAt, s.log.Totals().Bytes
	cycles := max(float64(elapsed)/float64(cycleTime), s.log.Cycles(logged-s.logged))
	s.meanShare = 0
	for _, c := range s.checkpoints {
		s.meanShare += c.file.logShare() / float64(len(s.checkpoints))
	}
	busyFiles := float64(len(s.checkpoints) + s.jobs[checkpointJob])
	s.cycleCredit = min(s.cycleCredit+cycles*busyFiles, max(2, busyFiles/4))
	s.closeCredit = min(s.closeCredit+elapsed.Seconds()*closeRate, closeRate)
	s.creditAt, s.logged = now, logged
}

// inspect does for a dirty file what needs no I/O, and queues it for the rest. It returns the age
// of its oldest entry that a checkpoint would free.
func (s *Scheduler) inspect(f *File) (owed int64) {
	defer f.owner.Contain()
	if f.store != nil && f.running() {
		s.checkStore(f)
	}
	f.settle()
	age, idle := f.log.Age(), f.idleFor() > closeAfter
	inTheWay := f.log.Urgency() >= wal.Old || s.log.Starved()
	switch {
	case f.owner.Role() == Ended && age == 0:
		s.dirty.Remove(f)
	case !f.running():
	case f.Unusable() && inTheWay && f.job == noJob && f.loss.superseded > f.log.Base():
		f.letGo()
	case f.state == faulty:
		if f.job == noJob && s.loop.Now() >= f.retryAt && s.working() < urgentJobs &&
			!f.unpublished && !f.owner.Replacing() && !s.loop.Draining() {
			f.probe()
		}
	case f.state == damaged, f.state == sound && !f.changedSinceBase() && !f.behind():
		if f.job == noJob && (idle || inTheWay || s.loop.Draining()) {
			s.rest(f, idle)
		}
	case f.workable():
		s.enqueue(f, age, idle)
	}
	// A checkpoint that is failing is not waited for.
	if f.owesCheckpoint() && f.failures == 0 {
		return age
	}
	if f.log.MustSpill() {
		s.stuck = append(s.stuck, f)
	}
	return 0
}

// checkStore acts on what the readers of a file have met.
func (s *Scheduler) checkStore(f *File) {
	store := f.store
	switch err := store.Failed(); {
	case errors.Is(err, disk.ErrUnknownFormat):
		s.loop.Stop(err)
	case store.Damaged():
		f.damage(errUnreadable)
	case err != nil && f.state == sound && f.workable() && !s.loop.Draining():
		f.run(retryJob, store.Retry, func() { f.failures = 0 })
	}
}

func (s *Scheduler) enqueue(f *File, age int64, idle bool) {
	if f.wantsReplay() {
		s.replays = append(s.replays, candidate{f, s.replayRank(f)})
	}
	if f.wantsFlush() {
		s.flushes = append(s.flushes, candidate{f, f.footprint})
	}
	switch {
	case f.state != sound || !f.changedSinceBase():
	case s.rushing() && !f.mayCheckpoint():
	case idle:
		s.closes = append(s.closes, candidate{f, age})
	default:
		s.checkpoints = append(s.checkpoints, candidate{f, age})
	}
}

// rest moves the base of a file that needs nothing from the log, and closes it if it is idle.
func (s *Scheduler) rest(f *File, idle bool) {
	if f.state == sound && f.whole > f.log.Base() {
		f.saveBase(f.whole)
	}
	if idle && f.unit.InUnit() {
		f.owner.Doubt() // if the group is gone, the rest of the unit will never come
	}
	if !idle || f.owner.InUse() || f.store != nil && f.store.Pinned() {
		return
	}
	if f.Close(); f.owner.Sleep() {
		s.dirty.Remove(f)
	}
}

// startJobs works through the survey's findings, as far as the limits allow.
func (s *Scheduler) startJobs() {
	limit, flushLimit := backgroundJobs, 1
	if s.Patience() == 0 {
		flushLimit = urgentJobs
	}
	if s.rushing() || !s.load.CellBusy() || s.memory.urgent() {
		limit = urgentJobs - 1
	}
	for started := true; started; {
		started = s.startCheckpoint(&s.checkpoints, limit, &s.cycleCredit, s.checkpointCost)
		started = s.startCheckpoint(&s.closes, limit, &s.closeCredit, s.closeCost) || started
		// Flushes need only the CPU, and side by side they would crowd the rounds out of it.
		if s.working()-s.jobs[checkpointJob] < flushLimit {
			if f := s.next(&s.flushes, limit, (*File).wantsFlush); f != nil {
				f.flush(flushJob)
				started = true
			}
		}
		if n := len(s.replays); n == 0 || !s.mayReplay(s.replays[n-1].file) {
			continue
		}
		if f := s.next(&s.replays, limit, (*File).wantsReplay); f != nil {
			f.replay()
			started = true
		}
	}
}

// next pops the most pressing candidate that still wants the job, while fewer than limit run.
func (s *Scheduler) next(q *queue, limit int, wants func(*File) bool) *File {
	for len(*q) > 0 && s.working() < limit {
		f := (*q)[len(*q)-1].file
		if *q = (*q)[:len(*q)-1]; f.workable() && wants(f) {
			return f
		}
	}
	return nil
}

// startCheckpoint leaves room for the flushes that free memory, since checkpoints wait for the disk.
func (s *Scheduler) startCheckpoint(q *queue, limit int, credit *float64, cost func(*File) float64) bool {
	overdue := len(*q) > 0 && (*q)[len(*q)-1].file.log.Urgency() == wal.Overdue
	if s.jobs[checkpointJob] >= limit-1 || *credit < 1 && !overdue && !s.rushing() {
		return false
	}
	f := s.next(q, limit, (*File).mayCheckpoint)
	if f == nil {
		return false
	}
	if *credit >= 1 {
		*credit -= cost(f)
	}
	f.unsynced = 0
	f.flush(checkpointJob)
	return true
}

// checkpointCost weighs a checkpoint against the average one, so that the disk gets an even flow.
func (s *Scheduler) checkpointCost(f *File) float64 {
	if s.meanShare == 0 {
		return 1
	}
	return min(max(f.logShare()/s.meanShare, 0.1), 16)
}

func (s *Scheduler) closeCost(*File) float64 {
	if s.load.Writing() {
		return 1
	}
	return 0
}

// mayReplay reports whether a replay that nobody waits for may start. It yields to those that
// somebody does wait for, but not so long that the log fills.
func (s *Scheduler) mayReplay(f *File) bool {
	s.load.Earn(&s.replayPace, replayRate*float64(s.limits.Chunk), s.load.Usage())
	return s.rushing() || f.log.Urgency() >= wal.Due ||
		s.replayPace.HasCredit() && (s.hurried.Len() == 0 || s.working() == 0)
}

// replayRank orders replays: first to free the log, then those that clients may want, then by age.
func (s *Scheduler) replayRank(f *File) int64 {
	if f.log.Urgency() >= wal.Due || s.loop.Since(f.owner.ActiveAt()) < load.ActiveFor {
		return f.log.Age() + s.log.Capacity()
	}
	return f.log.Age()
}

// spillNext gives the log back to the other groups. A replica's entries may stay for days, for want
// of a quorum or of a working file, and may not be dropped: they may be the last copy.
func (s *Scheduler) spillNext() {
	for len(s.stuck) > 0 && !s.spilling && s.loop.Now() >= s.spillAt && !s.loop.Draining() {
		f := s.stuck[0]
		if s.stuck = s.stuck[1:]; !s.dirty.Has(f) || !f.log.MustSpill() {
			continue
		}
		// It is not refused for want of room, since the log can then give back at least as much.
		claim := s.space.Claim(f.log.Bytes(f.log.Base()+1, f.log.Last()+1))
		s.spilling = f.log.Spill(func(err error) {
			claim.Finish()
			s.spilling, s.changed = false, true
			if errors.Is(err, raftlog.ErrDamaged) && f.state != obsolete {
				s.node.LogDamaged(err)
			} else if err != nil {
				s.loop.Fail("moving a stuck database's entries out of the log", err)
				s.spillAt = s.loop.Now() + retryAfter
			}
		})
		if !s.spilling {
			claim.Release()
		}
	}
}

// What follows is how the scheduler sees one file.

func (f *File) behind() bool           { return f.fed < f.log.Applied() }
func (f *File) changedSinceBase() bool { return f.lastDelta > f.log.Base() }
func (f *File) pressed() bool          { return f.s.memory.pressed(f.footprint) }

func (f *File) idleFor() time.Duration {
	return f.s.loop.Since(max(f.changedAt, f.owner.ActiveAt()))
}

func (f *File) workable() bool {
	return f.job == noJob && f.fedOn() && f.running() && f.s.loop.Now() >= f.retryAt
}

func (f *File) owesCheckpoint() bool {
	return f.fedOn() && f.running() && (f.changedSinceBase() || f.behind())
}

func (f *File) wantsReplay() bool {
	return f.behind() && f.mayFeed() && (f.pending == 0 || !f.pressed())
}

func (f *File) wantsFlush() bool {
	return (f.replayedBlur() || f.failures > 0 || f.pressed() || f.idleFor() > flushAfter) && f.mayFlush()
}

// mayCheckpoint reports whether a checkpoint would move the base.
func (f *File) mayCheckpoint() bool {
	return f.state == sound && f.changedSinceBase() && (f.flushed > f.log.Base() || f.mayFlush())
}

// logShare is the part of the log since the file's checkpoint that is its own.
func (f *File) logShare() float64 {
	return float64(f.unsynced) / float64(max(f.log.Age(), f.unsynced, 1))
}
