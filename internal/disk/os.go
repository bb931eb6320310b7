package disk

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
)

// Tenants' data is for the server's user alone.
const (
	dirPerm  = 0o700
	filePerm = 0o600
)

type osFS struct {
	root string
	// opened is the directory that root led to at first. Paths are followed only while it still does.
	opened os.FileInfo
}

// NewOS returns the tree of real files under root, which it creates durably if need be.
func NewOS(root string) (FS, error) {
	root, err := filepath.Abs(root)
	if err != nil {
		return nil, err
	}
	if err := makeRoot(root); err != nil {
		return nil, err
	}
	opened, err := os.Stat(root)
	return osFS{root, opened}, err
}

// makeRoot syncs each parent it adds to, or a power loss could take the whole tree with it.
func makeRoot(dir string) error {
	if _, err := os.Stat(dir); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if err := makeRoot(filepath.Dir(dir)); err != nil {
		return err
	}
	if err := os.Mkdir(dir, dirPerm); err != nil && !errors.Is(err, os.ErrExist) {
		return err
	}
	return syncDir(filepath.Dir(dir))
}

// ErrLocked means that another process has claimed a directory.
var ErrLocked = errors.New("another process is using it")

// Lock claims root for this process, until the result is closed or the process ends.
func Lock(root string) (io.Closer, error) {
	if err := makeRoot(root); err != nil {
		return nil, err
	}
	return lockDir(root, unix.LOCK_EX)
}

// lockDir locks the directory itself, so that nothing has to be written in it.
func lockDir(root string, how int) (io.Closer, error) {
	dir, err := os.Open(root)
	if err != nil {
		return nil, err
	}
	err = unix.Flock(int(dir.Fd()), how|unix.LOCK_NB)
	if errors.Is(err, unix.EWOULDBLOCK) {
		err = ErrLocked
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", root, err), dir.Close())
	}
	return dir, nil
}

func (o osFS) path(path string) string { return filepath.Join(o.root, path) }

// guarded calls do, unless the root is no longer the directory that was opened.
func (o osFS) guarded(do func() error) error {
	now, err := os.Stat(o.root)
	if errors.Is(err, os.ErrNotExist) || err == nil && !os.SameFile(now, o.opened) {
		return fmt.Errorf("%s: %w", o.root, ErrReplaced)
	}
	return quotaAsFull(do())
}

// quotaAsFull makes a quota that is used up a full disk, which callers wait out.
func quotaAsFull(err error) error {
	if errors.Is(err, syscall.EDQUOT) {
		return fmt.Errorf("%w (%w)", err, syscall.ENOSPC)
	}
	return err
}

func (o osFS) Open(path string, mode Mode) (File, error) {
	flags := os.O_RDWR
	if mode&Create != 0 {
		flags |= os.O_CREATE
	}
	if mode&Direct != 0 {
		flags |= directFlag
	}
	var f *os.File
	err := o.guarded(func() (err error) {
		f, err = openFile(o.path(path), flags)
		return err
	})
	if mode&Direct != 0 && errors.Is(err, syscall.EINVAL) {
		return o.Open(path, mode&^Direct) // this file system has no direct I/O
	}
	if err != nil {
		return nil, err
	}
	file := &osFile{File: f, fd: f.Fd(), direct: mode&Direct != 0}
	if mode&Create != 0 {
		overallocates, tellsLate := file.habits()
		file.exact, file.late = mode == Create && overallocates, tellsLate
	}
	if mode&Scattered != 0 {
		file.adviseScattered()
	}
	return file, nil
}

func (o osFS) Rename(from, to string) error {
	return o.guarded(func() error { return renameFile(o.path(from), o.path(to)) })
}

func (o osFS) RemoveAll(path string) error {
	return o.guarded(func() error { return os.RemoveAll(o.path(path)) })
}

func (o osFS) MkdirAll(path string) error {
	return o.guarded(func() error { return os.MkdirAll(o.path(path), dirPerm) })
}

func (o osFS) SyncDir(dir string) error {
	return o.guarded(func() error { return syncDir(o.path(dir)) })
}

func (o osFS) List(dir string) ([]string, error) {
	var f *os.File
	if err := o.guarded(func() (err error) { f, err = os.Open(o.path(dir)); return err }); err != nil {
		return nil, err
	}
	defer f.Close()
	names, err := f.Readdirnames(0)
	slices.Sort(names)
	return names, err
}

func (o osFS) Space() (free, total int64, err error) {
	var st unix.Statfs_t
	if err := o.guarded(func() error { return unix.Statfs(o.root, &st) }); err != nil {
		return 0, 0, &os.PathError{Op: "statfs", Path: o.root, Err: err}
	}
	free, total = spaceIn(&st)
	return free, total, nil
}

func (o osFS) Times(path string) (written, changed int64, err error) {
	var st unix.Stat_t
	err = unix.Stat(o.path(path), &st)
	return st.Mtim.Nano(), st.Ctim.Nano(), err
}

func (o osFS) SetWritten(path string, written int64) error {
	at := unix.NsecToTimespec(written)
	return o.guarded(func() error { return unix.UtimesNano(o.path(path), []unix.Timespec{at, at}) })
}

// Reserve returns how much of a disk is kept from tenants, unless that is set.
func Reserve(total int64) int64 { return min(total/16, 1<<30) }

// spaceIn counts the inodes too, since blocks are of no use without them. They have a reserve of their own, and
// as that is used up, the free space falls through [Reserve] in step.
func spaceIn(st *unix.Statfs_t) (free, total int64) {
	block := blockSize(st)
	free, total = int64(st.Bavail*block), int64(st.Blocks*block)
	if reserved := min(st.Files/16, 4096); st.Ffree < reserved {
		free = min(free, Reserve(total)/int64(reserved)*int64(st.Ffree))
	}
	return free, total
}

func syncDir(dir string) error {
	f, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer f.Close()
	return syncError((&osFile{File: f}).syncAll())
}

func syncError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrSync, err)
}

type osFile struct {
	*os.File
	fd     uintptr
	direct bool
	// exact has each write that makes it larger allocate first, and late even a small one. See habits.
	exact, late bool
	// filling keeps one write's zeros off another's data.
	filling sync.Mutex
	// blind is set once the file system has said that it cannot tell what is in memory.
	blind atomic.Bool
}

func (f *osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// Sync fails for a file that somebody has removed, since nothing in it would survive its closing.
func (f *osFile) Sync() error {
	if err := f.syncData(); err != nil {
		return syncError(err)
	}
	var st unix.Stat_t
	if unix.Fstat(int(f.fd), &st) != nil || st.Nlink > 0 {
		return nil
	}
	// Some network file systems count no links at all.
	var named unix.Stat_t
	if unix.Stat(f.Name(), &named) == nil && named.Ino == st.Ino {
		return nil
	}
	return &os.PathError{Op: "sync", Path: f.Name(), Err: os.ErrNotExist}
}

// readBlind is ReadCached where all that can be done is to hope.
func (f *osFile) readBlind(p []byte, off int64) bool {
	n, _ := f.File.ReadAt(p, off)
	return n == len(p)
}

// fill allocates the slow way, for file systems that cannot reserve space without writing it. Such a one may find
// the disk full only at a sync. So all else is synced first, and then a failure can cost nothing but these zeros.
func (f *osFile) fill(size int64, sync func() error) error {
	f.filling.Lock()
	defer f.filling.Unlock()
	from, err := f.Size()
	if err != nil || size <= from {
		return err
	}
	if err := sync(); err != nil {
		return syncError(err)
	}
	zeros := Aligned(int(min(size-from, 1<<20)))
	for at := from; at < size && err == nil; at += int64(len(zeros)) {
		_, err = f.File.WriteAt(zeros[:min(int64(len(zeros)), size-at)], at)
	}
	// Also after a failed write, or what came before that could fail a later sync.
	unsynced := quotaAsFull(sync())
	if unsynced != nil && !errors.Is(unsynced, syscall.ENOSPC) {
		return syncError(unsynced)
	}
	if err = cmp.Or(quotaAsFull(err), unsynced); err != nil {
		return errors.Join(err, f.Truncate(from))
	}
	return nil
}
