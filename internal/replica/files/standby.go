package files

import "time"

// A busy file whose replica may lead soon stands by: see [pages.Store.StandBy]. That begins with one sweep of
// the disk, or else at a checkpoint, which has all the hot pages in hand. A busy leader that began without gets such a sweep too.

const (
	// A standby takes a step whenever so many bytes of deltas have come, which is what a takeover has left to apply.
	maxStandbyStep = 64 << 10
	// It rehearses when it begins, and after each checkpoint by which rehearseSteps more have come.
	rehearseSteps = 8
	// preparedFor is how long a call of Prepare lasts, and how long a file that is no longer the heir's stands by.
	preparedFor = 10 * time.Second
	// A hot file of less than minWarmed is quick to read when it is needed.
	minWarmed = 256 << 10
	// A sweep that has led to nothing is not tried again for sweepAgain.
	sweepAgain = 5 * time.Second
	// Until a hot file knows which pages are hot, deltas of one part in sampleShare of the database tell: see [pages.Rehearsal.Expect].
	sampleShare = 256
	// So many jobs may run at once, and so many of them may be sweeps. They are beside all others, since they would
	// wait long for a checkpoint's place.
	standbyJobs, sweepJobs = 4, 3
	// A standby that waits for the disk more than once in bytesPerWait of deltas is still finding its pages, as its leader
	// is, and does not count as warm.
	bytesPerWait = 2 << 10
)

// standby is what the scheduler knows of a generation's.
type standby struct {
	// stoodBy is how much was pending at its last step.
	stoodBy int64
	// followed counts the bytes of its latest steps, and waits their waits for the disk.
	followed, waits int64
	// It is due to rehearse once toRehearsal more bytes have come.
	toRehearsal int64
	rehearsed   bool
	// levels says that its next step is not to wait for more deltas.
	levels bool
	// coldHead says that a head has been opened without it.
	coldHead bool
	sweepAt  time.Duration
}

// Prepare says that a follower may lead soon. For a while its file then stands by, as an heir's does, and ahead of those.
func (f *File) Prepare() {
	f.preparedUntil = f.s.loop.Now() + preparedFor
	if f.generation != nil && f.workable() && f.wantsStandby() {
		f.s.standbys = append(f.s.standbys, candidate{file: f})
		f.s.changed = true
	}
}

// Level is for the first sign that the leader may be lost. A standby takes the deltas that it lacks now, and nothing else
// is done: an overloaded cell gives many such signs, and sweeps would add to them.
func (f *File) Level() {
	if f.generation != nil && f.standsBy() && f.workable() {
		f.standby.levels = true
		f.s.standbys = append(f.s.standbys, candidate{file: f})
		f.s.changed = true
	}
}

// Warm reports whether the replica could lead now with hardly a wait for the disk.
func (f *File) Warm() bool {
	switch {
	case f.state != sound || f.behind():
		return false
	case f.size <= minWarmed || f.s.loop.Since(f.changedAt) > closeAfter:
		return true
	}
	b := &f.standby
	return f.standsBy() && b.rehearsed && f.pending-b.stoodBy <= 4*maxStandbyStep && f.knowsItsPages()
}

// knowsItsPages goes by the standby's latest steps. Before the first, it takes a hot file's word.
func (f *File) knowsItsPages() bool {
	return !f.standby.missing() && (f.standby.followed > 0 || f.unfolded > minWarmed)
}

func (b *standby) missing() bool { return b.waits*bytesPerWait > b.followed }

func (f *File) prepared() bool { return f.s.loop.Now() < f.preparedUntil }
func (f *File) standsBy() bool { return f.store != nil && f.store.Standing() > 0 }

// standbyStep is smaller where memory is tiny, as in a simulation.
func (s *Scheduler) standbyStep() int64 { return min(maxStandbyStep, s.limits.Pending/(1<<10)) }

// reviewStandby ends one that is of no more use.
func (f *File) reviewStandby() {
	if f.owner.Heir() || f.s.loop.Since(f.changedAt) > preparedFor { // it then costs no work
		f.heirAt = f.s.loop.Now()
	} else if f.standsBy() && f.owner.Role() != Leader && !f.prepared() && f.s.loop.Since(f.heirAt) > preparedFor {
		f.store.StandDown()
	}
}

// mayBeginStandby reports whether one would be of use, and has room to last.
func (f *File) mayBeginStandby() bool {
	cache := &f.s.Cache
	useful := f.prepared() && f.pending > 0 || f.owner.Heir() && f.pending > f.s.standbyStep()
	return useful && f.state == sound && f.owner.Role() == Follower && !f.s.loop.Draining() &&
		cache.free() > f.unfolded+cache.room/16
}

func (f *File) wantsStandby() bool {
	s, b := f.s, &f.standby
	switch {
	case f.state != sound || f.store == nil || f.behind() || s.loop.Draining():
		return false
	case f.standsBy() && f.owner.Role() == Leader && !f.worthKeeping():
		return false
	case f.standsBy() && f.prepared():
		return !b.rehearsed || f.pending-b.stoodBy > s.standbyStep()/8
	case f.standsBy():
		lacks := f.pending - b.stoodBy
		diskIsBehind := s.pace.Late || s.pace.FarBehind()
		return !diskIsBehind && (!b.rehearsed || lacks > s.standbyStep() || b.levels && lacks > 0)
	case s.loop.Now() < b.sweepAt, len(s.pass.files) > 0 && !f.prepared(): // replays need the disk for the log
		return false
	case f.owner.Role() == Leader:
		return b.coldHead && f.unfolded > minWarmed && f.pending > s.standbyStep()
	case f.prepared():
		return f.mayBeginStandby()
	}
	hotFileKnows, deltasTell := f.unfolded > f.pending, f.pending > f.size/sampleShare
	return (hotFileKnows || deltasTell) && !s.load.ShortLately() && !s.impatient() && f.mayBeginStandby()
}

// standbyRank puts steps before sweeps, and the prepared before the rest. Among sweeps the small go first, since a
// cold takeover costs the disk much the same whatever the size.
func (f *File) standbyRank() float64 {
	rank := 1 / (1 + float64(f.size)/float64(f.s.limits.Pending))
	if f.standsBy() {
		rank = 2 + min(float64(f.pending-f.standby.stoodBy)/float64(f.s.limits.Pending), 1)
	}
	if f.prepared() || f.owner.Role() == Leader {
		rank++
	}
	return rank
}

// startStandby leaves a place for steps, however many want a sweep.
func (s *Scheduler) startStandby() bool {
	for len(s.standbys) > 0 && s.jobs[standbyJob]+s.jobs[sweepJob] < standbyJobs {
		f := s.standbys.pop()
		if !f.workable() || !f.wantsStandby() {
			continue
		}
		kind := standbyJob
		if !f.standsBy() {
			if kind = sweepJob; s.jobs[sweepJob] >= sweepJobs {
				continue
			}
		}
		f.standBy(kind)
		return true
	}
	return false
}

func (f *File) standBy(kind job) {
	s, b, store := f.s, &f.standby, f.open()
	if kind == sweepJob {
		*b = standby{sweepAt: s.loop.Now() + sweepAgain}
	}
	upTo, caching, bytes := min(f.log.DurableCommit(), f.whole), s.Cache.caching(f), f.pending-b.stoodBy
	rehearses := !b.rehearsed
	b.stoodBy, b.levels = f.pending, false
	var waits int
	f.run(kind, func() (err error) {
		if waits, err = store.StandBy(upTo, caching); err == nil && rehearses {
			store.Rehearse()
		}
		return err
	}, func() {
		if b.followed > maxStandbyStep {
			b.followed, b.waits = b.followed/4, b.waits/4
		}
		b.followed, b.waits = b.followed+bytes, b.waits+int64(waits)
		if kind == sweepJob { // whose reads say nothing of the next steps
			b.followed, b.waits = 0, 0
		}
		if rehearses {
			b.rehearsed, b.toRehearsal = true, rehearseSteps*s.standbyStep()
		}
	})
}

// checkpointed follows a fall of the pending bytes.
func (b *standby) checkpointed(freed int64) {
	b.stoodBy, b.followed, b.waits = max(b.stoodBy-freed, 0), 0, 0
	if b.toRehearsal -= freed; b.toRehearsal <= 0 {
		b.rehearsed = false
	}
}
