package files

import (
	"bytes"
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft/datadir"
	"github.com/flotilla-db/flotilla/internal/multiraft/wal"
)

// A dormant replica has no [File]. Its file is still searched for rot, opened after a start and folded, for
// which the scheduler has the replica loaded again.

// Dormancy is a node's dormant replicas.
type Dormancy interface {
	// WithContent returns the groups of those whose file is not empty.
	WithContent() []uint64
	// File loads a replica if it is dormant, and returns its file. That is nil if the group has none here.
	File(group uint64) *File
}

// Dormant is what memory holds of such a replica's file, beyond its base record.
type Dormant struct {
	changedAt       time.Duration
	Unfolded, Empty bool
}

// Unloaded describes to [Scheduler.Reconcile] the file of a replica that starts dormant.
type Unloaded struct {
	Group uint64
	Dir   string
	End   datadir.End
	Empty bool
}

// dormants is the scheduler's part.
type dormants struct {
	Dormancy // nil on a node that keeps every replica loaded
	// unfolded counts the files that are not plain. Their bytes are in [Scheduler.hotBytes].
	unfolded int
	// unchecked have not been opened since the start.
	unchecked []uint64
}

// SetDormancy must be called before any file is unloaded.
func (s *Scheduler) SetDormancy(d Dormancy) { s.dormant.Dormancy = d }

// MayUnload reports whether a file needs no work, and its base record says all that there is to know of it.
func (s *Scheduler) MayUnload(f *File) bool {
	if s.dirty.Has(f) || s.hurried.Has(f) || f.users > 0 || f.wantsFold() {
		return false
	}
	if f.state != sound || f.unpublished || f.failures > 0 || f.Changed() != f.baseChanged {
		return false
	}
	return bytes.Equal(f.record(), f.log.Stored().Base().Data)
}

// Unload ends the use of such a File. Its owner must report [Suspended] from now on.
func (s *Scheduler) Unload(f *File) Dormant {
	d := s.AddDormant(datadir.Base{Unfolded: f.unfolded, Version: f.version})
	d.changedAt, f.unloaded = f.changedAt, true
	f.setUnfolded(0)
	s.space.Close(&f.account)
	s.all.Remove(f)
	return d
}

// AddDormant takes the place of [Scheduler.LoadFile] for a replica that starts dormant.
func (s *Scheduler) AddDormant(base datadir.Base) Dormant {
	if s.hotBytes += base.Unfolded; base.Unfolded > 0 {
		s.dormant.unfolded++
	}
	return Dormant{Unfolded: base.Unfolded > 0, Empty: base.Version.Size == 0}
}

// Reload is LoadFile for a replica that has been dormant.
func (s *Scheduler) Reload(d Dormant, group uint64, base datadir.Base, log *wal.Stream, owner Owner) *File {
	if s.hotBytes -= base.Unfolded; d.Unfolded {
		s.dormant.unfolded--
	}
	f := s.LoadFile(group, base, log, owner)
	f.changedAt = d.changedAt
	return f
}

// DormantUnfolded counts the dormant replicas whose file is not plain.
func (s *Scheduler) DormantUnfolded() int { return s.dormant.unfolded }

// WouldFold reports whether a dormant replica should be loaded, for its file to be folded.
func (s *Scheduler) WouldFold(d Dormant) bool {
	return d.Unfolded && (s.loop.Since(d.changedAt) > foldAfter || s.crowded())
}

// current returns the File that has taken the place of one which may have been unloaded since it was listed.
func (s *Scheduler) current(f *File) *File {
	if f.unloaded {
		if loaded := s.dormant.File(f.group); loaded != nil {
			return loaded
		}
	}
	return f
}

// loadSome moves groups from the end of a list to one of files, until that has as many as are wanted.
func (d *dormants) loadSome(groups *[]uint64, files *[]*File, wanted int) {
	for n := len(*groups); n > 0 && len(*files) < wanted; n-- {
		if f := d.File((*groups)[n-1]); f != nil {
			*files = append(*files, f)
		}
		if *groups = (*groups)[:n-1]; n == 1 {
			*groups = nil
		}
	}
}
