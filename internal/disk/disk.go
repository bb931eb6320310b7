// Package disk puts files behind an interface, so that tests can fail any call and cut the power.
//
// Nothing is durable until it is synced: a file's bytes and size by [File.Sync], its name by
// [FS.SyncDir] on the directory that holds it. After a power loss any part of the rest may be
// missing, sector by sector.
package disk

import (
	"errors"
	"io"
)

// ErrSync marks a failed sync. The kernel may already have dropped the data and called the pages
// clean, so a second attempt proves nothing: whoever sees this error must stop the node.
var ErrSync = errors.New("sync failed")

// ErrUnknownFormat marks data that is intact, by its checksum, but that this build cannot read:
// another build wrote it. That is not damage, and repairing it would destroy good data on every
// node that changed builds. Whoever sees this error must stop, and change nothing.
var ErrUnknownFormat = errors.New("written in a format that this build of Flotilla does not know")

// ErrReplaced means that another directory has taken the place of the root, as when a volume is
// mounted late. Going on would mix the files of two disks, so whoever sees this must stop.
var ErrReplaced = errors.New("the directory was removed, or another was mounted over it; start again")

// LostAndFound is the directory that a file system keeps for itself at the top of a volume.
const LostAndFound = "lost+found"

// Mode says how a file is opened. Files are always open for reading and writing.
type Mode uint8

const (
	// Existing fails with fs.ErrNotExist if there is no such file.
	Existing Mode = 0
	// Create makes the file if it is missing. It never truncates.
	Create Mode = 1 << 0
	// Direct bypasses the page cache where the file system can. Offsets, lengths and buffers
	// must then be multiples of Alignment.
	Direct Mode = 1 << 1
	// Scattered stops the kernel from guessing what will be read next. Its guesses fill the page
	// cache with the neighbours of each page that is wanted.
	Scattered Mode = 1 << 2
)

// Alignment is the granularity of Direct files.
const Alignment = 4096

// FS is a tree of files. Paths are slash-separated and relative to its root, which is ".".
// It is safe for concurrent use. A full disk or quota is reported as syscall.ENOSPC.
type FS interface {
	Open(path string, mode Mode) (File, error)
	Rename(from, to string) error
	// RemoveAll removes a file or a tree. A missing path is no error.
	RemoveAll(path string) error
	MkdirAll(path string) error
	// List returns the names in a directory, sorted.
	List(dir string) ([]string, error)
	// SyncDir makes the names in dir durable.
	SyncDir(dir string) error
	// Space returns the bytes that are free, and the size of the disk.
	Space() (free, total int64, err error)
	// Times returns a file's mtime, and its ctime, which also shows a rename, a chown and cp -p. Both are in
	// nanoseconds, and only hints: the clock may have been set back, and a power loss may undo them.
	Times(path string) (written, changed int64, err error)
	// SetWritten sets the mtime.
	SetWritten(path string, written int64) error
}

// File is an open file. It is safe for concurrent use.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Size() (int64, error)
	Truncate(size int64) error
	// Allocate grows the file to size and reserves the space, so that writes inside it cannot
	// find the disk full.
	Allocate(size int64) error
	// Sync makes the file's bytes and size durable.
	Sync() error

	// The rest changes only when the disk works, not what a read returns or a crash leaves.

	// ReadCached fills p if that takes no wait for the disk, and reports whether it did. Unlike
	// the other methods, it must not run at the same time as Close.
	ReadCached(p []byte, off int64) bool
	// Prefetch starts reading a range into memory.
	Prefetch(off, length int64)
	// Evict gives up the memory that holds the file up to an offset, as far as the disk has the same.
	Evict(end int64)
	// WriteBack hands a range's changes to the disk, which leaves less for Sync to do. It fails
	// as Sync does.
	WriteBack(off, length int64) error
}
