package disk

import (
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// Counted is an FS that counts what is asked of the disk.
type Counted struct {
	FS
	syncs, written atomic.Uint64
}

// Count wraps fs.
func Count(fs FS) *Counted { return &Counted{FS: fs} }

// Syncs returns the number of syncs so far, of files and of directories.
func (c *Counted) Syncs() uint64 { return c.syncs.Load() }

// BytesWritten returns the number of bytes written so far.
func (c *Counted) BytesWritten() uint64 { return c.written.Load() }

// Open implements FS.
func (c *Counted) Open(path string, mode Mode) (File, error) {
	f, err := c.FS.Open(path, mode)
	if err != nil {
		return nil, err
	}
	return countedFile{f, c}, nil
}

// SyncDir implements FS.
func (c *Counted) SyncDir(dir string) error {
	c.syncs.Add(1)
	return c.FS.SyncDir(dir)
}

type countedFile struct {
	File
	counts *Counted
}

func (f countedFile) WriteAt(p []byte, off int64) (int, error) {
	n, err := f.File.WriteAt(p, off)
	f.counts.written.Add(uint64(n))
	return n, err
}

func (f countedFile) Sync() error {
	f.counts.syncs.Add(1)
	return f.File.Sync()
}

// OnFailedSync has fs report each [ErrSync], also one that its caller goes on from.
func OnFailedSync(fs FS, report func(error)) FS { return &alarmedFS{fs, report} }

type alarmedFS struct {
	FS
	report func(error)
}

func (a *alarmedFS) check(err error) error {
	if errors.Is(err, ErrSync) {
		a.report(err)
	}
	return err
}

func (a *alarmedFS) Open(path string, mode Mode) (File, error) {
	f, err := a.FS.Open(path, mode)
	if err != nil {
		return nil, err
	}
	return alarmedFile{f, a}, nil
}

func (a *alarmedFS) SyncDir(dir string) error { return a.check(a.FS.SyncDir(dir)) }

type alarmedFile struct {
	File
	fs *alarmedFS
}

func (f alarmedFile) Sync() error { return f.fs.check(f.File.Sync()) }

func (f alarmedFile) Allocate(size int64) error { return f.fs.check(f.File.Allocate(size)) }

func (f alarmedFile) WriteAt(p []byte, off int64) (int, error) {
	n, err := f.File.WriteAt(p, off) // which may allocate, and that may sync
	return n, f.fs.check(err)
}

func (f alarmedFile) WriteBack(off, length int64) error {
	return f.fs.check(f.File.WriteBack(off, length))
}

// SlowSync imitates a disk that does one sync at a time and takes at least d for each.
func SlowSync(fs FS, d time.Duration) FS {
	if d <= 0 {
		return fs
	}
	var busy sync.Mutex
	return &slowFS{fs, func(sync func() error) error {
		busy.Lock()
		defer busy.Unlock()
		return pad(sync, d)
	}}
}

// SlowWhile imitates a disk on which every sync takes 200 ms for as long as a file exists.
func SlowWhile(fs FS, marker string) FS {
	return &slowFS{fs, func(sync func() error) error {
		if _, err := os.Stat(marker); err != nil {
			return sync()
		}
		return pad(sync, 200*time.Millisecond)
	}}
}

func pad(sync func() error, least time.Duration) error {
	start := time.Now()
	err := sync()
	time.Sleep(least - time.Since(start))
	return err
}

type slowFS struct {
	FS
	slowly func(sync func() error) error
}

func (s *slowFS) Open(path string, mode Mode) (File, error) {
	f, err := s.FS.Open(path, mode)
	if err != nil {
		return nil, err
	}
	return slowFile{f, s}, nil
}

func (s *slowFS) SyncDir(dir string) error {
	return s.slowly(func() error { return s.FS.SyncDir(dir) })
}

type slowFile struct {
	File
	fs *slowFS
}

func (f slowFile) Sync() error { return f.fs.slowly(f.File.Sync) }
