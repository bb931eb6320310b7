package files

// A busy file whose replica is its leader's heir stands by: see [pages.Store.StandBy]. That takes about a
// hundredth of the CPU and some of the memory for deltas, so it stops when either is short. It is brought up to
// date whenever its deltas have grown by minStandbyStep, and by one part in standbyShare.
const minStandbyStep, standbyShare = 64 << 10, 6

// Among more than maxStandbyAmong busy files, each has too few deltas to be worth the memory.
const maxStandbyAmong = 2048

func (s *Scheduler) wantsStandby(f *File) bool {
	return f.pending-f.stoodBy > max(minStandbyStep, f.stoodBy/standbyShare) && f.state == sound && !f.behind() &&
		f.warmth != cold && f.owner.Heir() && s.memory.pressure < s.memory.soft*5/8 && !s.load.Short() &&
		!s.memory.tooLarge(f.footprint+f.pending/2) && s.Patience() > 0 && s.dirty.Len() <= maxStandbyAmong
}

// startStandby has a place of its own among the jobs. It is brief, and would wait long for a checkpoint's.
func (s *Scheduler) startStandby(limit int) bool {
	if s.jobs[standbyJob] > 0 {
		return false
	}
	f := s.next(&s.standbys, limit+1, s.wantsStandby)
	if f != nil {
		f.stoodBy = f.pending
		f.run(standbyJob, f.open().StandBy, f.measure)
	}
	return f != nil
}
