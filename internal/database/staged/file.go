package staged

import (
	"github.com/flotilla-db/flotilla/internal/pages"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// A File is a sqlite.Spiller on a head. Small commits go to the head as ever. From the first write that spills, or that
// finds the head full, all go to a draft. So the head never has a page of a transaction that is still open.
type File struct {
	Head *pages.Head
	Room pages.Room
	// Memory is how many bytes of changed pages SQLite may keep, and the head too.
	Memory int
	// Worked is told of the bytes of each read and write between Begin and End.
	Worked func(bytes int)
	// Commits is that of the connection.
	Commits func() uint64

	inCall, spilled bool
	draft           *pages.Draft
	// committed says that the draft has some part of a commit.
	committed bool
	// commits is Commits as the draft began. A commit writes nothing if all its pages have spilled.
	commits uint64
}

// HasCommit reports whether the draft has some of a commit. The head may have the start of it, and must not be read.
func (f *File) HasCommit() bool { return f.draft != nil && (f.committed || f.Commits() != f.commits) }

// Begin comes before a call. Only a call may write to a draft, since nobody would look for another's commit. That
// also spares a connection that is being closed its rollback.
func (f *File) Begin() { f.inCall = true }

// End follows it, and reports whether it has committed to a draft, which must then be taken.
func (f *File) End() bool {
	f.inCall = false
	return f.HasCommit()
}

// RolledBack is for when no transaction is open. It drops a draft that has nothing but one that was.
func (f *File) RolledBack() {
	if f.draft != nil && !f.HasCommit() {
		f.Close()
		f.spilled = true
	}
}

// Spilled reports whether it has ever had a draft. Its connection may then keep a large statement journal.
func (f *File) Spilled() bool { return f.spilled || f.draft != nil }

// Take returns the draft, which is then the caller's. The connection must be closed.
func (f *File) Take() (draft *pages.Draft) {
	draft, f.draft, f.committed = f.draft, nil, false
	return draft
}

// Close drops the draft, if there is one.
func (f *File) Close() {
	if draft := f.Take(); draft != nil {
		draft.Close()
	}
}

// SpillAfter implements sqlite.Spiller.
func (f *File) SpillAfter() int { return f.Memory }

// Temp implements sqlite.Spiller. The journal of an ordinary write neither waits for the disk, nor needs room on it.
func (f *File) Temp() sqlite.TempFile {
	s := f.Head.Scratch(f.Room)
	s.Memory = 4 << 20
	return s
}

// BeforeWrite implements sqlite.Spiller.
func (f *File) BeforeWrite(commits bool) error {
	switch {
	case f.draft == nil && commits && (!f.inCall || f.Head.Unsealed() <= f.Memory):
		return nil
	case !f.inCall:
		return pages.ErrTooLarge
	case f.draft == nil:
		f.draft, f.commits = f.Head.Draft(f.Room), f.Commits()
	}
	f.committed = f.committed || commits
	return nil
}

func (f *File) current() sqlite.File {
	if f.draft != nil {
		return f.draft
	}
	return f.Head
}

func (f *File) count(n int, err error) (int, error) {
	if f.inCall {
		f.Worked(n)
	}
	return n, err
}

// Size implements sqlite.File.
func (f *File) Size() int64 { return f.current().Size() }

// ReadAt implements io.ReaderAt.
func (f *File) ReadAt(p []byte, off int64) (int, error) { return f.count(f.current().ReadAt(p, off)) }

// WriteAt implements io.WriterAt.
func (f *File) WriteAt(p []byte, off int64) (int, error) { return f.count(f.current().WriteAt(p, off)) }

// Truncate implements sqlite.File. A head would keep a record of each block that is cut off, as if it were a page.
func (f *File) Truncate(size int64) error {
	if f.draft == nil && f.inCall && f.Head.Size()-size > int64(f.Memory) {
		f.draft, f.committed = f.Head.Draft(f.Room), true
	}
	return f.current().Truncate(size)
}
