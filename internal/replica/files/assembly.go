package files

import "time"

const (
	// assemblyShare is the share of Limits.Pending that unfinished units may take besides.
	assemblyShare = 8
	// assemblyPause is how long the others wait for a unit of which no further piece comes.
	assemblyPause = 2 * time.Second
)

// assembly keeps the books of the units that followers have begun and not finished. Several leaders may
// each send a large one. Beyond their share, one file goes on to the end of its unit, and the others leave
// their further pieces in the log.
type assembly struct {
	bytes int64
	// first is the one that goes on, if any, and fedAt is when it last did.
	first *File
	fedAt time.Duration
}

func (a *assembly) book(f *File, bytes int64) {
	if a.bytes, f.pieces = a.bytes+bytes-f.pieces, bytes; bytes == 0 && a.first == f {
		a.first = nil
	}
}

func (s *Scheduler) assemblyFull() bool { return s.assembly.bytes > s.limits.Pending/assemblyShare }

// mayGoFirst reports whether the file is first, or may take the place of one whose leader has fallen
// silent or that cannot be worked on.
func (f *File) mayGoFirst() bool {
	a := &f.s.assembly
	return a.first == nil || a.first == f || f.s.loop.Since(a.fedAt) > assemblyPause &&
		!(a.first.behind() && a.first.running() && a.first.failures == 0)
}

// mayAssemble also leaves the steps of a staged unit in the log, if the file's disk is slower than its leader's.
func (f *File) mayAssemble() bool {
	if f.store != nil && f.store.StagedAhead() {
		return false
	}
	return !f.unit.InUnit() || !f.s.assemblyFull() || f.mayGoFirst() || f.s.loop.Draining()
}

// countPieces follows each entry. A leader's pieces have been charged to the account of package pages.
func (f *File) countPieces() {
	a, bytes := &f.s.assembly, f.unit.Bytes()
	if bytes > 0 && f.owner.Role() == Leader {
		bytes = 0
	}
	if a.book(f, bytes); bytes > 0 && f.s.assemblyFull() && f.mayGoFirst() {
		a.first, a.fedAt = f, f.s.loop.Now()
	}
}
