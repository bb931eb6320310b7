package budget

import (
	"sync/atomic"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
)

const (
	// A sync that has names or sizes to record makes the file system write its journal.
	journalOperations, journalBytes = 3, 32 << 10
	// A read that takes this long is taken to have missed the page cache.
	missTime = 200 * time.Microsecond
)

// Meter returns an FS that charges the budget for what is likely to reach the disk.
func (b *Budget) Meter(fs disk.FS) disk.FS { return meteredFS{fs, b} }

type meteredFS struct {
	disk.FS
	budget *Budget
}

func (m meteredFS) Open(path string, mode disk.Mode) (disk.File, error) {
	f, err := m.FS.Open(path, mode)
	if err != nil {
		return nil, err
	}
	return &meteredFile{File: f, budget: m.budget, direct: mode&disk.Direct != 0}, nil
}

func (m meteredFS) SyncDir(dir string) error {
	m.budget.Charge(journalOperations, journalBytes)
	return m.FS.SyncDir(dir)
}

type meteredFile struct {
	disk.File
	budget *Budget
	direct bool
	// prefetched says that the next read has been paid for.
	prefetched atomic.Bool
}

func (f *meteredFile) charge(bytes int64) {
	f.budget.Charge((bytes+largestOperation-1)/largestOperation, bytes)
}

func (f *meteredFile) Prefetch(off, length int64) {
	f.charge(length)
	f.prefetched.Store(true)
	f.File.Prefetch(off, length)
}

func (f *meteredFile) ReadAt(p []byte, off int64) (int, error) {
	began := time.Now()
	n, err := f.File.ReadAt(p, off)
	if !f.prefetched.Swap(false) && time.Since(began) >= missTime {
		f.charge(int64(n))
	}
	return n, err
}

func (f *meteredFile) WriteAt(p []byte, off int64) (int, error) {
	f.charge(int64(len(p)))
	return f.File.WriteAt(p, off)
}

func (f *meteredFile) Sync() error {
	f.chargeSync()
	return f.File.Sync()
}

func (f *meteredFile) Lend(size int) (fd uintptr, ok bool) {
	if fd, ok = disk.Lend(f.File, size); ok {
		f.charge(int64(size))
		f.chargeSync()
	}
	return fd, ok
}

func (f *meteredFile) chargeSync() {
	if f.direct {
		f.budget.Charge(1, 0)
	} else {
		f.budget.Charge(journalOperations, journalBytes)
	}
}
