package files

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/flotilla-db/flotilla/internal/commit"
	"github.com/flotilla-db/flotilla/internal/multiraft/entries"
	"github.com/flotilla-db/flotilla/internal/pages"
)

// tap passes the changes of the files that lead to their consumer.
type tap struct {
	// buffer is nil unless there is one.
	buffer *commit.Buffer
}

// Tap has the changes of the tenants that the node leads put into a buffer, or with nil no longer.
func (s *Scheduler) Tap(buffer *commit.Buffer) { s.tap.buffer = buffer }

// A commitTime says when a leader learned that its log was committed up to an index.
type commitTime struct {
	index uint64
	time  int64
}

// NoteCommitted comes before a leader answers for any entry up to an index. The file gets an entry only once the
// leader's own disk has it, which may be after that answer, and so too late to date it.
func (f *File) NoteCommitted(index uint64) {
	buffer := f.s.tap.buffer
	if buffer == nil || index <= f.fed || f.state != sound {
		return
	}
	f.commitTimes = slices.DeleteFunc(f.commitTimes, func(c commitTime) bool { return c.index <= f.fed })
	if timeOf(f.commitTimes, index) == 0 {
		f.commitTimes = append(f.commitTimes, commitTime{index, buffer.Now()})
	}
}

// Overtaken returns when a leader learned of the first commit that its file still lacks, or 1 if that was not noted.
func (f *File) Overtaken() int64 { return max(timeOf(f.commitTimes, f.log.Applied()+1), 1) }

// timeOf returns zero for an entry whose commit has not been noted.
func timeOf(times []commitTime, index uint64) int64 {
	for _, c := range times {
		if index <= c.index {
			return c.time
		}
	}
	return 0
}

// tell comes just before the file takes a unit. One that cannot be read is left out, like one that finds
// the buffer full.
func (t tap) tell(f *File, unit entries.Unit, last *pb.Entry) {
	if t.buffer == nil || f.owner.Role() != Leader || f.state != sound || f.owner.Config().System() {
		return
	}
	if change, err := unit.Change(last); err == nil {
		if change.Term == f.log.Hard().Term { // an earlier leader's may have been acknowledged long ago
			learned := timeOf(f.commitTimes, last.GetIndex())
			if learned == 0 {
				learned = t.buffer.Now()
			}
			change.Time = min(learned, change.Time+commit.LatestStamp.Microseconds())
		}
		t.buffer.Add(f.group, f.owner.Config().Name, commit.Position{File: f.Version(), Changed: f.Changed()}, change)
	}
}

// Changed returns the last entry up to [File.Whole] that changed the file.
func (f *File) Changed() uint64 { return max(f.baseChanged, f.lastDelta) }

// Position returns that of a readable file, without a term or a time.
func (f *File) Position() commit.Position {
	return commit.Position{Index: f.Whole(), File: f.Version(), Changed: f.Changed()}
}

// Version returns that of a readable file, as of [File.Whole]. It does not open the file.
func (f *File) Version() pages.Version {
	if f.store != nil {
		return f.store.Version()
	}
	return f.version
}
