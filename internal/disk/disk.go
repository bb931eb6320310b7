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
)

// Alignment is the granularity of Direct files.
const Alignment = 4096

// FS is a tree of files. Paths are slash-separated and relative to its root, which is ".".
// It is safe for concurrent use. A full disk is reported as syscall.ENOSPC.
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
	// Prefetch hints that a range is about to be read. It does not wait for the disk.
	Prefetch(off, size int64)
	// Sync makes the file's bytes and size durable.
	Sync() error
}
