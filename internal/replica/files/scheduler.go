package files

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
	account "github.com/flotilla-db/flotilla/internal/memory"
	"github.com/flotilla-db/flotilla/internal/multiraft/datadir"
	"github.com/flotilla-db/flotilla/internal/multiraft/digest"
	"github.com/flotilla-db/flotilla/internal/multiraft/load"
	"github.com/flotilla-db/flotilla/internal/multiraft/loop"
	"github.com/flotilla-db/flotilla/internal/multiraft/rate"
	"github.com/flotilla-db/flotilla/internal/multiraft/wal"
	"github.com/flotilla-db/flotilla/internal/pages"
	"github.com/flotilla-db/flotilla/internal/raftlog"
	"github.com/flotilla-db/flotilla/internal/replica/files/cycle"
	"github.com/flotilla-db/flotilla/internal/replica/space"
)

const (
	// Jobs on files run this many at a time: few in the background, so that they yield to clients,
	// and more when a client waits for one or a bound is near.
	backgroundJobs, urgentJobs = 3, 6
	// closeAfter is how long a file must be idle before it may be checkpointed and closed.
	closeAfter = 4 * time.Second
	// foldAfter is how long it must be unchanged before it is folded, which costs an operation for each
	// hot page. foldEvery is how often such files are looked for.
	foldAfter, foldEvery = 30 * time.Minute, 10 * time.Second
	// outOfSpaceFor is how long the log waits for a file that lacks room on a disk that has some.
	outOfSpaceFor = 20 * time.Second

	// Package cycle says when a checkpoint is due. A disk with time to spare also checkpoints idle files, and those that
	// have waited for minCycle. While clients are writing, they go one at a time, at most one in spareGap, and take a
	// spareShare of the time.
	minCycle, spareGap, spareShare = 45 * time.Second, 250 * time.Millisecond, 4
	// That holds for up to manyDirty files. Each keeps its replica loaded, in some 7 KB however little has
	// changed, and a migration leaves a thousand a second.
	manyDirty = 8192
	// fixedCost is what the syncs and names of a checkpoint cost the disk, as so many bytes would.
	fixedCost = 1 << 20

	// A replay reads replayChunks times Limits.Chunk at once, and while clients are busy at least
	// replayRate times that a second: 36 MiB/s by default.
	replayChunks, replayRate = 4, 72
	// surveyRate bounds the dirty files that are looked at per tick, on average. calmSurveyRate does
	// while clients are busy and nothing presses, and always up to a pause of two ticks.
	surveyRate, calmSurveyRate = 512, 96
)

var errUnreadable = errors.New("a page failed its hash")

// Limits bound the files' use of the machine, in bytes.
type Limits struct {
	// Pending is the memory for committed deltas that are in no checkpoint, and for the pages that
	// leaders hold until then.
	Pending int64
	// Account says how much memory is left for pages. Without one, the process keeps as many as Pending, and the
	// page cache holds Cache.
	Account *account.Account
	Cache   int64
	// Chunk is the unit in which replay is paced.
	Chunk int
	// Dirty, if set, is the count of files that takes the place of manyDirty.
	Dirty int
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

	Aside   Aside
	Cache   PageCache
	Dormant DormantFiles

	memory      cycle.Memory
	pace        pace
	assembly    assembly
	pass        pass
	folder      folder
	checker     checker
	scrubber    scrubber
	housekeeper housekeeper
	tap         tap

	// taken is the share of writes that the node takes, as far as checkpoints decide that.
	taken float64

	damageFound uint64

	// all has the files of the replicas that are loaded.
	all loop.Set[*File]
	// dirty files have entries beyond their checkpoint, or are open. A request waits for a hurried
	// one. A quiet file is in neither set.
	dirty, hurried loop.Set[*File]
	unready        int
	// halted says that no further job may start.
	halted bool
	// jobs counts those that run, by kind.
	jobs [foldJob + 1]int
	// captured has the files whose checkpoints wait for a commit.
	captured []capturedFile
	// atFirstRun is what Reconcile has left to do.
	atFirstRun func()
	// moving says that old hot files are being read into memory.
	moving bool
	// changed asks for another look at the queues, and so does the sync that awaitedSync numbers.
	changed     bool
	awaitedSync uint64
	// freed asks for a survey at once. A checkpoint has ended while all writes are refused, and only a survey shows the room.
	freed bool

	// The last survey's findings. Each is checked again when its turn comes.
	replays, reliefs, checkpoints, spares, standbys queue
	// stuck lists the files that it found holding the log back to no purpose. One at a time is
	// spilling.
	stuck             []*File
	spilling          bool
	spillAt, surveyAt time.Duration

	// checkpointedAt is when the last one worked, and spareAt when the next may begin that is not yet due.
	checkpointedAt, spareAt time.Duration
	replayPace              rate.Pace
	leftovers               leftovers
}

// queue has the most pressing candidate last.
type queue []candidate

type candidate struct {
	file  *File
	score float64
}

// pop takes the most pressing candidate.
func (q *queue) pop() *File {
	last := len(*q) - 1
	f := (*q)[last].file
	(*q)[last].file = nil // or it would keep all of a replica that has become dormant
	*q = (*q)[:last]
	return f
}

func (q queue) sort() {
	slices.SortStableFunc(q, func(a, b candidate) int { return cmp.Compare(a.score, b.score) })
}

// NewScheduler returns a scheduler that has no files yet.
func NewScheduler(o Options) *Scheduler {
	s := &Scheduler{
		loop: o.Loop, node: o.Node, log: o.Log, load: o.Load, space: o.Space,
		fs: o.FS, dir: o.Dir, pool: o.Pool, limits: o.Limits,
		digests:     digest.NewQueue(o.Loop.Go),
		housekeeper: housekeeper{loop: o.Loop},
		memory:      cycle.NewMemory(o.Limits.Pending),
		pace:        pace{Plan: cycle.Idle},
		assembly:    assembly{loop: o.Loop, limit: o.Limits.Pending / assemblyShare},
		taken:       1,
		all:         loop.NewSet(func(f *File) *loop.Slot { return &f.allSlot }),
		dirty:       loop.NewSet(func(f *File) *loop.Slot { return &f.dirtySlot }),
		hurried:     loop.NewSet(func(f *File) *loop.Slot { return &f.hurriedSlot }),
	}
	s.Aside = Aside{loop: o.Loop, log: o.Log, dir: o.Dir, housekeeper: &s.housekeeper, groups: map[uint64]int{}}
	s.folder = folder{s: s, unfolded: loop.NewSet(func(f *File) *loop.Slot { return &f.unfoldedSlot })}
	s.Cache.sleepers = loop.NewSet(func(f *File) *loop.Slot { return &f.sleeperSlot })
	s.scrubber = scrubber{s: s, stepAt: firstScrub}
	s.Cache.s, s.Dormant.s, s.pass.s, s.checker.s = s, s, s, s
	return s
}

// Dirty returns the files that have entries beyond their checkpoint, or are open. That includes all
// whose replica takes writes. The slice is valid until the next call on any file.
func (s *Scheduler) Dirty() []*File { return s.dirty.Members() }

// Tight reports whether leaders will soon refuse writes for want of memory.
func (s *Scheduler) Tight() bool { return s.memory.Tight() }

// Footprint returns the memory that checkpoints can free.
func (s *Scheduler) Footprint() int64 { return s.memory.Footprint() }

// LimitMemory says how much of Limits.Pending the node can afford for now: before checkpoints hurry, and
// at most.
func (s *Scheduler) LimitMemory(soft, hard int64) { s.memory.Afford(soft, hard) }

// Pending returns the bytes of committed deltas that are in memory.
func (s *Scheduler) Pending() int64 { return s.memory.Pending() }

// NoteTaken says what share they do take.
func (s *Scheduler) NoteTaken(share float64) { s.taken = share }

// Unfolded counts the files that are not plain, and the bytes that they have beside their name.db.
func (s *Scheduler) Unfolded() (files int, bytes int64) {
	return s.folder.unfolded.Len() + s.Dormant.unfolded, s.folder.hotBytes
}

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

// Idle counts the files that nothing writes any more, and that wait for a checkpoint.
func (s *Scheduler) Idle() int { return len(s.spares) }

// Unready counts the files that the last survey found yet to be replayed since the start.
func (s *Scheduler) Unready() int { return s.unready }

// CanFreeLog reports whether the node can free some entries by its own work.
func (s *Scheduler) CanFreeLog() bool {
	return slices.ContainsFunc(s.Dirty(), (*File).owesCheckpoint)
}

// limitReplaced takes back the room that the disk cannot spare for snapshots' old hot files.
func (s *Scheduler) limitReplaced() {
	if !s.pool.LimitReplaced(s.space.Room(space.Needed)) || s.moving || s.loop.Draining() {
		return
	}
	s.moving = true
	s.housekeeper.run(func() error {
		s.pool.MoveReplaced()
		return nil
	}, func(error) { s.moving = false })
}

// Tick does what is due by the clock alone.
func (s *Scheduler) Tick() {
	s.digests.Expire(s.loop.Now())
	s.checker.next()
	s.limitReplaced()
	s.Cache.tick()
	if s.space.Tick(s.dirty.Len() > 0); s.space.Inheriting() && s.Replaying() == 0 {
		s.space.Replayed()
	}
	s.housekeeper.tick()
}

// Halt leaves the files as they are, for the next start to replay.
func (s *Scheduler) Halt() { s.halted = true }

// Run starts the round's jobs. While the loop drains, it reports whether the last has ended.
// Nothing else writes into a file, so the caller holds it back for as long as it doubts the log.
func (s *Scheduler) Run(ticked bool) (drained bool) {
	if s.halted {
		return false
	}
	if first := s.atFirstRun; first != nil {
		s.atFirstRun = nil
		first()
	}
	synced := s.awaitedSync != 0 && s.log.Totals().Syncs >= s.awaitedSync
	if !ticked && !s.changed && !synced || s.loop.Err() != nil {
		return false
	}
	s.changed, s.awaitedSync = false, 0
	s.resumeCaptured()
	// Each needs the log from its base on. So with the youngest first, some serve long before all is read.
	for _, f := range slices.SortedStableFunc(slices.Values(s.hurried.Members()), byAge) {
		s.hurry(f)
	}
	// A node that is stopping must see the last of its work first.
	surveyed := ticked && s.loop.Now() >= s.surveyAt || s.freed || s.loop.Draining() && s.candidates() == 0
	if surveyed {
		s.survey()
	}
	candidates := s.candidates()
	s.pass.next()
	s.startJobs()
	s.spillNext()
	s.scrubber.next()
	return s.loop.Draining() && surveyed && candidates+s.working()+s.housekeeper.running == 0 &&
		s.awaitedSync == 0 && !s.spilling && s.log.Settled() && !s.tryAgain()
}

// Wait takes the place of Run while the caller doubts the log for long. The log grows all the same, by
// what the node witnesses, and only spills can free it. It reports whether none is under way.
func (s *Scheduler) Wait(ticked bool) (drained bool) {
	if ticked && len(s.stuck) == 0 && s.log.NearlyFull() {
		s.stuck = slices.DeleteFunc(slices.Clone(s.Dirty()), func(f *File) bool { return !f.running() })
	}
	s.spillNext()
	return !s.spilling
}

func (s *Scheduler) awaitLog() { s.awaitedSync = s.log.Totals().Syncs + 1 }

func (s *Scheduler) working() (n int) {
	for _, jobs := range s.jobs {
		n += jobs
	}
	return n + len(s.captured)
}

func (s *Scheduler) candidates() int {
	return len(s.replays) + len(s.pass.files) + len(s.reliefs) + len(s.checkpoints) + len(s.spares) + len(s.folder.queue)
}

// rushing reports whether no checkpoint can wait.
func (s *Scheduler) rushing() bool { return s.loop.Draining() || s.log.Starved() }

// impatient reports whether writes will soon be refused for want of checkpoints, or already are.
func (s *Scheduler) impatient() bool { return s.memory.Impatient() || s.pace.Late || s.taken < 1 }

func byAge(a, b *File) int { return cmp.Compare(a.log.Age(), b.log.Age()) }

// hurry takes the next step towards a file that a request is waiting for.
func (s *Scheduler) hurry(f *File) {
	defer f.owner.Contain()
	switch {
	case !f.running() || !f.owner.Awaited():
		s.hurried.Remove(f)
	case !f.workable() || s.working() >= urgentJobs:
	case !f.recovered() && len(s.pass.files) > 0 && s.jobs[replayJob] > 0: // the pass is quicker for the rest
	case f.recovered(), f.behind() && !f.tooLarge():
		f.replay()
	case (f.behind() || f.probed()) && f.mayCheckpoint():
		f.checkpoint()
	}
}

// survey looks at every dirty file, and ranks those that need work.
func (s *Scheduler) survey() {
	now := s.loop.Now()
	queues := []*queue{&s.replays, &s.reliefs, &s.checkpoints, &s.spares, &s.standbys}
	for _, q := range queues {
		clear(*q)
		*q = (*q)[:0]
	}
	s.stuck, s.unready, s.freed = nil, 0, false
	s.Cache.beginSurvey()
	var owed int64
	s.dirty.Each(func(f *File) { owed = max(owed, s.inspect(f)) })
	s.log.SetOwed(owed)
	s.pass.plan()
	s.folder.survey()
	for _, q := range queues {
		q.sort()
	}
	s.plan(owed)
	pause := loop.Tick * time.Duration(max(s.dirty.Len()/surveyRate, min(s.dirty.Len()/calmSurveyRate, 2)))
	if s.Patience() > 0 && s.unready+len(s.replays)+len(s.reliefs) == 0 {
		pause = max(pause, min(loop.Tick*time.Duration(s.dirty.Len()/calmSurveyRate), time.Second))
	}
	s.surveyAt = now + pause
}

// inspect does for a dirty file what needs no I/O, and queues it for the rest. It returns the age
// of its oldest entry that a checkpoint would free.
func (s *Scheduler) inspect(f *File) (owed int64) {
	defer f.owner.Contain()
	if f.store != nil && f.running() && !f.forgone { // which only the copies read, and they check it
		s.checkStore(f)
	}
	f.Space.settle()
	f.reviewStandby()
	s.Cache.count(f)
	if f.running() && f.state == recovering {
		s.unready++
	}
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
		if f.state == sound && s.loop.Since(f.changedAt) > closeAfter {
			f.owner.Settled() // even if it is being read, which may go on for ever
		}
		if f.job == noJob && (idle || inTheWay || s.loop.Draining()) {
			s.rest(f, idle)
		}
	case f.workable() && !f.awaitsRepair():
		s.enqueue(f, age, idle)
	}
	if f.owesCheckpoint() && f.failures == 0 && (f.outOfSpaceAt == 0 || s.awaitsRoom(f)) {
		return age
	}
	if f.log.MustSpill() {
		if f.state == sound && f.running() && !f.owesCheckpoint() && f.log.AwaitCommit() {
			return age
		}
		s.stuck = append(s.stuck, f)
	}
	return 0
}

// awaitsRoom reports whether the log waits for a checkpoint that lacks room. If the disk is full, a
// spill would lack it too, and a full log is what then stops the writes. If the trouble is the file's
// own, that shows: others find room, or it lasts although the disk has some.
func (s *Scheduler) awaitsRoom(f *File) bool {
	return s.checkpointedAt <= f.outOfSpaceAt && (s.loop.Since(f.outOfSpaceAt) < outOfSpaceFor ||
		!s.space.Fits(space.InPlace, f.log.Bytes(f.log.Base()+1, f.log.Last()+1)))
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
		s.replays = append(s.replays, candidate{f, float64(s.replayRank(f))})
	}
	if f.wantsStandby() {
		s.standbys = append(s.standbys, candidate{f, f.standbyRank()})
	}
	if f.wantsRelief() {
		s.reliefs = append(s.reliefs, candidate{f, f.reliefRank()})
	}
	if !f.changedSinceBase() || s.rushing() && !f.mayCheckpoint() {
		return
	}
	if s.checkpoints = append(s.checkpoints, candidate{f, float64(age)}); idle ||
		s.loop.Since(f.checkpointedAt) > minCycle {
		s.spares = append(s.spares, candidate{f, float64(age)})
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
	if f.readiesForSleep() {
		s.standbys = append(s.standbys, candidate{file: f})
	} else if f.sleep(); f.owner.Sleep() {
		s.dirty.Remove(f)
	}
}

// startJobs works through the survey's findings, as far as the limits allow.
func (s *Scheduler) startJobs() {
	limit := backgroundJobs
	if s.rushing() || !s.load.CellBusy() || s.impatient() || s.piledUp() {
		limit = urgentJobs - 1
	}
	for started := true; started; {
		started = s.folder.start(limit)
		// Large writes never stop wanting relief, and the oldest files would wait until the log is full.
		// Only a shortage of memory that would soon refuse writes comes first.
		started = s.log.Tight() && !s.Tight() && s.startDue(limit) || started
		// One place is left for replays, since checkpoints wait for the disk.
		if s.checkpointing() < limit-1 && s.mayRelieve() {
			if f := s.next(&s.reliefs, limit, (*File).wantsRelief); f != nil {
				f.checkpoint()
				started = true
			}
		}
		started = s.startDue(limit) || s.startStandby() || s.startSpare(limit) || started
		if n := len(s.replays); n == 0 || !s.mayReplay(s.replays[n-1].file) {
			continue
		}
		if f := s.next(&s.replays, limit, (*File).wantsReplay); f != nil {
			f.replay()
			started = true
		}
	}
}

// mayRelieve reports whether the next file may be checkpointed ahead of its turn. Those with the most
// memory to free come up again and again, and must not keep the oldest from ever having theirs.
func (s *Scheduler) mayRelieve() bool {
	n := len(s.reliefs)
	return !s.pace.LogFirst(s.rations()) || len(s.checkpoints) == 0 ||
		n > 0 && math.IsInf(s.reliefs[n-1].score, 1)
}

// next pops the most pressing candidate that still wants the job, while fewer than limit run.
func (s *Scheduler) next(q *queue, limit int, wants func(*File) bool) *File {
	for len(*q) > 0 && s.working()-s.jobs[standbyJob]-s.jobs[sweepJob] < limit {
		if f := q.pop(); f.workable() && wants(f) {
			return f
		}
	}
	return nil
}

// startDue starts the checkpoint of the oldest file, if the log needs that.
func (s *Scheduler) startDue(limit int) bool {
	if s.checkpointing() >= limit-1 || s.pace.Begin <= 0 && !s.rushing() && !s.pace.Late {
		return false
	}
	f := s.next(&s.checkpoints, limit, (*File).mayCheckpoint)
	if f != nil {
		s.pace.Begin--
		f.checkpoint()
	}
	return f != nil
}

// piledUp reports whether so many files are dirty that checkpoints hurry for that alone.
func (s *Scheduler) piledUp() bool {
	return s.dirty.Len() > cmp.Or(s.limits.Dirty, manyDirty) && len(s.spares) > 0
}

// startSpare starts one that nothing needs yet.
func (s *Scheduler) startSpare(limit int) bool {
	leisurely := s.load.Writing() && !s.piledUp()
	if s.checkpointing() >= limit-1 ||
		leisurely && (s.checkpointing()+s.jobs[foldJob] > 0 || s.loop.Now() < s.spareAt) {
		return false
	}
	f := s.next(&s.spares, limit, (*File).mayCheckpoint)
	if f != nil {
		f.checkpoint()
	}
	return f != nil
}

// noteCheckpoint takes the time that one took.
func (s *Scheduler) noteCheckpoint(took time.Duration) {
	s.checkpointedAt, s.freed = s.loop.Now(), s.Admits() == 0
	s.spareAt = max(s.spareAt, s.loop.Now()+max(spareGap, took*(spareShare-1)))
}

// mayReplay reports whether a replay that nobody waits for may start. It yields to those that
// somebody does wait for, but not so long that the log fills.
func (s *Scheduler) mayReplay(f *File) bool {
	if s.earnReplay(); s.settling() {
		return false
	}
	if s.jobs[replayJob] > 0 && s.load.CellBusy() && !s.rushing() && !s.impatient() && !s.log.Tight() {
		return false // several would outnumber the rounds, on the CPU and in the disk's queue
	}
	return s.rushing() || f.log.Urgency() >= wal.Due ||
		s.replayPace.HasCredit() && (s.hurried.Len() == 0 || s.working() == 0)
}

func (s *Scheduler) earnReplay() {
	s.load.Earn(&s.replayPace, rate.AtLeast(replayRate*float64(s.limits.Chunk)), s.load.Usage())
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

// Close frees the memory that belongs to no one file. The process may go on, with another engine.
func (s *Scheduler) Close() {
	s.digests.Close()
	s.pool.Close()
}

// OffHeap is [pages.Pool.OffHeap].
func (s *Scheduler) OffHeap() int64 { return s.pool.OffHeap() }
