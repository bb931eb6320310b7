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
	// Base loads nothing, and returns nil unless the replica is dormant.
	Base(group uint64) *DormantBase
}

// DormantBase is a dormant replica's base record, and the entry at which its file stands.
type DormantBase struct {
	datadir.Base
	Index uint64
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

// DormantFiles unloads and reloads files, and keeps the books of those that are unloaded.
type DormantFiles struct {
	s        *Scheduler
	replicas Dormancy // nil on a node that keeps every replica loaded
	// unfolded counts the files that are not plain. Their bytes are in [folder.hotBytes].
	unfolded int
}

// SetReplicas must be called before any file is unloaded.
func (ds *DormantFiles) SetReplicas(d Dormancy) { ds.replicas = d }

// MayUnload reports whether a file needs no work, and its base record says all that there is to know of it.
func (ds *DormantFiles) MayUnload(f *File) bool {
	if ds.s.dirty.Has(f) || ds.s.hurried.Has(f) || f.store != nil || f.users > 0 || ds.s.folder.wants(f) {
		return false
	}
	if f.state != sound || f.unpublished || f.failures > 0 || f.Changed() != f.baseChanged {
		return false
	}
	return bytes.Equal(f.record(), f.log.Stored().Base().Data)
}

// Unload ends the use of such a File. Its owner must report [Suspended] from now on.
func (ds *DormantFiles) Unload(f *File) Dormant {
	d := ds.Add(datadir.Base{Unfolded: f.unfolded, Version: f.version})
	d.changedAt, f.unloaded = f.changedAt, true
	f.setUnfolded(0)
	f.Space.close()
	ds.s.all.Remove(f)
	return d
}

// Add takes the place of [Scheduler.LoadFile] for a replica that starts dormant.
func (ds *DormantFiles) Add(base datadir.Base) Dormant {
	if ds.s.folder.hotBytes += base.Unfolded; base.Unfolded > 0 {
		ds.unfolded++
	}
	return Dormant{Unfolded: base.Unfolded > 0, Empty: base.Version.Size == 0}
}

// Reload is LoadFile for a replica that has been dormant.
func (ds *DormantFiles) Reload(d Dormant, group uint64, base datadir.Base, log *wal.Stream, owner Owner) *File {
	if ds.s.folder.hotBytes -= base.Unfolded; d.Unfolded {
		ds.unfolded--
	}
	f := ds.s.LoadFile(group, base, log, owner)
	f.changedAt = d.changedAt
	return f
}

// Unfolded counts the dormant replicas whose file is not plain.
func (ds *DormantFiles) Unfolded() int { return ds.unfolded }

// WouldFold reports whether a dormant replica should be loaded, for its file to be folded.
func (ds *DormantFiles) WouldFold(d Dormant) bool {
	return d.Unfolded && (ds.s.loop.Since(d.changedAt) > foldAfter || ds.s.folder.crowded())
}

// current returns the File that has taken the place of one which may have been unloaded since it was listed.
func (ds *DormantFiles) current(f *File) *File {
	if f.unloaded {
		if loaded := ds.replicas.File(f.group); loaded != nil {
			return loaded
		}
	}
	return f
}

// loadSome moves groups from the end of a list to one of files, until that has as many as are wanted.
func (ds *DormantFiles) loadSome(groups *[]uint64, files *[]*File, wanted int) {
	for n := len(*groups); n > 0 && len(*files) < wanted; n-- {
		if f := ds.replicas.File((*groups)[n-1]); f != nil {
			*files = append(*files, f)
		}
		if *groups = (*groups)[:n-1]; n == 1 {
			*groups = nil
		}
	}
}
