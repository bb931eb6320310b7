package files

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/flotilla-db/flotilla/internal/commit"
	"github.com/flotilla-db/flotilla/internal/multiraft/entries"
	"github.com/flotilla-db/flotilla/internal/pages"
)

// Tap has the changes of the tenants that the node leads put into a buffer, or with nil no longer.
func (s *Scheduler) Tap(buffer *commit.Buffer) { s.tap = buffer }

// tell comes just before the file takes a unit. One that cannot be read is left out, like one that finds
// the buffer full.
func (f *File) tell(unit entries.Unit, last *pb.Entry) {
	if f.s.tap == nil || f.owner.Role() != Leader || f.state != sound || f.owner.Config().System() {
		return
	}
	if change, err := unit.Change(last); err == nil {
		if change.Term == f.log.Hard().Term { // an earlier leader's may have been acknowledged long ago
			change.Time = 0
		}
		f.s.tap.Add(f.group, f.owner.Config().Name, f.Version(), change)
	}
}

// Version returns that of a readable file, as of [File.Whole]. It does not open the file.
func (f *File) Version() pages.Version {
	if f.store != nil {
		return f.store.Version()
	}
	return f.version
}

// BaseVersion returns that of the file as of the log's base.
func (f *File) BaseVersion() pages.Version { return f.version }
