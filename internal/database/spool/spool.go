// Package spool keeps the rows of a cursor that are too many for memory, compressed in a temporary file, until the node
// that has the client fetches them. So a slow client holds no snapshot and no lock, and sees no row before its commit.
package spool

import (
	"crypto/rand"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/flotilla-db/flotilla/internal/pages"
)

const (
	// A node has at most maxFiles, and one database no more than it leaves to the others.
	maxFiles = 64
	// unclaimedFor is how long a file waits to be opened once its call is answered. The reply may have been lost.
	unclaimedFor = 30 * time.Second
	blockSize    = 256 << 10
	// ExpandMemory is what a reader from [Expand] takes: a block as it was sent, and as it was written.
	ExpandMemory = 2 * blockSize
)

var (
	// ErrTooMany means that the database has had its share of files.
	ErrTooMany = errors.New("too many large results are waiting for their readers")
	// ErrGone means that a file has been opened before, or has waited too long.
	ErrGone = errors.New("its node no longer has them")
)

// Files are those of a node. The zero value has none. They are safe for concurrent use.
type Files struct {
	mu      sync.Mutex
	count   int
	byGroup map[uint64]int
	waiting map[string]*File
}

// A File is written, flushed and offered, and then read once. Whoever has it last must close it.
type File struct {
	ID string
	*s2.Writer

	files   *Files
	group   uint64
	scratch *pages.Scratch
	expiry  *time.Timer
}

// Create begins a file of a database's.
func (fs *Files) Create(group uint64, scratch *pages.Scratch) (*File, error) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if fs.byGroup[group] >= maxFiles-fs.count {
		return nil, ErrTooMany
	} else if fs.byGroup == nil {
		fs.byGroup, fs.waiting = map[uint64]int{}, map[string]*File{}
	}
	fs.count++
	fs.byGroup[group]++
	w := s2.NewWriter(io.NewOffsetWriter(scratch, 0), s2.WriterConcurrency(1), s2.WriterBlockSize(blockSize))
	return &File{ID: rand.Text(), Writer: w, files: fs, group: group, scratch: scratch}, nil
}

// Offer hands a file that has been flushed over, for [Files.Open].
func (f *File) Offer() {
	fs := f.files
	fs.mu.Lock()
	defer fs.mu.Unlock()
	f.Writer, fs.waiting[f.ID] = nil, f
	f.expiry = time.AfterFunc(unclaimedFor, func() {
		if unclaimed, _, err := fs.Open(f.ID); err == nil {
			unclaimed.Close()
		}
	})
}

// Close removes it.
func (f *File) Close() error {
	fs := f.files
	fs.mu.Lock()
	fs.count--
	if fs.byGroup[f.group]--; fs.byGroup[f.group] == 0 {
		delete(fs.byGroup, f.group)
	}
	fs.mu.Unlock()
	return f.scratch.Close()
}

// Open returns what is to be sent of a file, for [Expand], and its size.
func (fs *Files) Open(id string) (io.ReadCloser, int64, error) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	f := fs.waiting[id]
	if f == nil {
		return nil, 0, ErrGone
	}
	delete(fs.waiting, id)
	return struct {
		io.Reader
		io.Closer
	}{io.NewSectionReader(f.scratch, 0, f.scratch.Size()), f}, f.scratch.Size(), nil
}

// Expand returns what was written to a file. Each block is checked against its checksum.
func Expand(sent io.Reader) io.Reader { return s2.NewReader(sent, s2.ReaderMaxBlockSize(blockSize)) }
