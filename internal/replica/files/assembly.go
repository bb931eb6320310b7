package files

import (
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft/loop"
)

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
	loop         *loop.Loop
	bytes, limit int64
	// first is the one that goes on, if any, and fedAt is when it last did.
	first *File
	fedAt time.Duration
}

func (a *assembly) book(f *File, bytes int64) {
	if a.bytes, f.pieces = a.bytes+bytes-f.pieces, bytes; bytes == 0 && a.first == f {
		a.first = nil
	}
}

func (a *assembly) full() bool { return a.bytes > a.limit }

// mayGoFirst reports whether the file is first, or may take the place of one whose leader has fallen
// silent or that cannot be worked on.
func (a *assembly) mayGoFirst(f *File) bool {
	return a.first == nil || a.first == f || a.loop.Since(a.fedAt) > assemblyPause &&
		!(a.first.behind() && a.first.running() && a.first.failures == 0)
}

// mayAssemble also leaves the steps of a staged unit in the log, if the file's disk is slower than its leader's.
func (a *assembly) mayAssemble(f *File) bool {
	if f.store != nil && f.store.StagedAhead() {
		return false
	}
	return !f.unit.InUnit() || !a.full() || a.mayGoFirst(f) || a.loop.Draining()
}

// countPieces follows each entry. A leader's pieces have been charged to the account of package pages.
func (a *assembly) countPieces(f *File) {
	bytes := f.unit.Bytes()
	if bytes > 0 && f.owner.Role() == Leader {
		bytes = 0
	}
	if a.book(f, bytes); bytes > 0 && a.full() && a.mayGoFirst(f) {
		a.first, a.fedAt = f, a.loop.Now()
	}
}
