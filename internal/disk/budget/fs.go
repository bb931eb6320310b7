package budget

import (
	"sync/atomic"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
)

const (
	// A sync that has names or sizes to record makes the file system write its journal.
	journalOperations, journalBytes = 3, 32 << 10
	// Those operations follow each other, and so take commitTime at the pace of the budget.
	commitTime = journalOperations * time.Second / operationsPerSecond
	// A read that takes this long is taken to have missed the page cache.
	missTime = 200 * time.Microsecond
	// A sync that takes less has not reached the disk, which therefore has no cache to flush. Most clouds' volumes have none.
	flushTime = 50 * time.Microsecond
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
	defer m.budget.chargeCommit(time.Now())
	return m.FS.SyncDir(dir)
}

// chargeCommit follows a sync that may have made the file system commit its journal. One that ends at once has found
// all recorded, and those that end together have shared a commit.
func (b *Budget) chargeCommit(began time.Time) {
	now := time.Now()
	b.mu.Lock()
	own := now.Sub(began) >= missTime && now.Sub(b.committedAt) >= commitTime
	if own {
		b.committedAt = now
	}
	b.mu.Unlock()
	if own {
		b.Charge(journalOperations, journalBytes)
	}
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
	if f.direct {
		f.chargeSync()
	} else {
		defer f.budget.chargeCommit(time.Now())
	}
	return f.File.Sync()
}

func (f *meteredFile) Lend(size int) (fd uintptr, ok bool) {
	if fd, ok = disk.Lend(f.File, size); ok {
		f.charge(int64(size))
		f.chargeSync()
	}
	return fd, ok
}

// NoteLentSync takes the time of the sync that a lent descriptor was charged for, and takes that back if it was free.
func (b *Budget) NoteLentSync(took time.Duration) {
	if took < flushTime {
		b.Charge(-1, 0)
	}
}

func (f *meteredFile) chargeSync() {
	if f.direct {
		f.budget.Charge(1, 0)
	} else {
		f.budget.Charge(journalOperations, journalBytes)
	}
}
