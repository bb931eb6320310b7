package disk

import (
	"cmp"
	"errors"
	"io"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

const directFlag = unix.O_DIRECT

// blockSize returns the unit of the counts. Bsize is only the best size for a transfer.
func blockSize(st *unix.Statfs_t) uint64 { return uint64(cmp.Or(st.Frsize, st.Bsize)) }

func (f *osFile) syncData() error { return f.call("fdatasync", fdatasync) }

func (f *osFile) syncAll() error { return f.call("fsync", fsync) }

func openFile(name string, flags int) (*os.File, error) {
	for {
		fd, err := open(name, flags|unix.O_CLOEXEC, filePerm)
		if err == nil {
			return os.NewFile(uintptr(fd), name), nil
		} else if err != unix.EINTR {
			return nil, &os.PathError{Op: "open", Path: name, Err: err}
		}
	}
}

func renameFile(from, to string) error {
	// Unlike the system call, os.Rename refuses to replace an empty directory.
	if info, err := os.Lstat(to); err == nil && info.IsDir() {
		return os.Rename(from, to)
	}
	for {
		if err := rename(from, to); err == nil {
			return nil
		} else if err != unix.EINTR {
			return &os.LinkError{Op: "rename", Old: from, New: to, Err: err}
		}
	}
}

// ReadAt expects to wait for the disk. ReadCached is for reads that may not have to.
func (f *osFile) ReadAt(p []byte, off int64) (n int, err error) {
	err = f.call("read", func(fd int) error {
		for n < len(p) {
			read, err := pread(fd, p[n:], off+int64(n))
			if err != nil || read == 0 {
				return err
			}
			n += read
		}
		return nil
	})
	if err == nil && n < len(p) {
		err = io.EOF
	}
	return n, err
}

// habits says how the file's file system takes space.
func (f *osFile) habits() (overallocates, tellsLate bool) {
	var st unix.Statfs_t
	_ = unix.Fstatfs(int(f.fd), &st) // a failure leaves the habits of most
	switch uint32(st.Type) {
	case unix.XFS_SUPER_MAGIC:
		// It takes as much again as a file has whenever a write passes its end, and does not give it back to
		// others while the file is being written.
		return true, false
	case unix.NFS_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC, unix.CEPH_SUPER_MAGIC, unix.FUSE_SUPER_MAGIC:
		// They may take a write for which there is no room, and fail its sync, which would end the node.
		return false, true
	}
	return false, false
}

func (f *osFile) WriteAt(p []byte, off int64) (n int, err error) {
	const leftAlone = 64 << 10 // by XFS, for it is small
	if end := off + int64(len(p)); f.late || f.exact && end >= leftAlone {
		if err := f.Allocate(end); err != nil {
			return 0, err
		}
	}
	if !f.direct {
		n, err = f.File.WriteAt(p, off)
		return n, quotaAsFull(err)
	}
	err = f.call("write", func(fd int) error {
		for n < len(p) {
			written, err := pwriteDirect(fd, p[n:], off+int64(n))
			if err != nil {
				return err
			} else if written == 0 {
				return io.ErrShortWrite
			}
			n += written
		}
		return nil
	})
	return n, err
}

func (f *osFile) WriteBack(off, length int64) error {
	err := f.call("sync_file_range", func(fd int) error {
		return syncFileRange(fd, off, length, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
	})
	if errors.Is(err, unix.ENOSYS) {
		return nil
	}
	// A write error is reported only once, so one seen here is the sync's.
	return syncError(err)
}

func (f *osFile) ReadCached(p []byte, off int64) bool {
	if f.blind.Load() || len(p) == 0 {
		return f.readBlind(p, off)
	}
	vector := unix.Iovec{Base: &p[0]}
	vector.SetLen(len(p))
	n, _, errno := unix.Syscall6(unix.SYS_PREADV2, f.fd, uintptr(unsafe.Pointer(&vector)), 1,
		uintptr(off), uintptr(off>>32), unix.RWF_NOWAIT)
	if errno == unix.EOPNOTSUPP || errno == unix.ENOSYS {
		f.blind.Store(true)
		return f.readBlind(p, off)
	}
	return errno == 0 && int(n) == len(p)
}

func (f *osFile) Prefetch(off, length int64) { f.advise(off, length, unix.FADV_WILLNEED) }
func (f *osFile) Evict(end int64)            { f.advise(0, max(end, 1), unix.FADV_DONTNEED) }

func (f *osFile) adviseScattered() { _ = unix.Fadvise(int(f.fd), 0, 0, unix.FADV_RANDOM) }

// advise may fail: that costs only time.
func (f *osFile) advise(off, length int64, advice int) {
	_ = f.call("fadvise", func(fd int) error { return fadvise(fd, off, length, advice) })
}

func (f *osFile) Allocate(size int64) error {
	// Only what is new: XFS wants free space for the whole range, also where it has some already.
	from, err := f.Size()
	if err != nil || size <= from {
		return err
	}
	err = f.call("fallocate", func(fd int) error { return fallocate(fd, 0, from, size-from) })
	if errors.Is(err, unix.EOPNOTSUPP) {
		return f.fill(size, f.syncData)
	}
	return err
}

// call runs a system call on the descriptor, which a concurrent Close cannot recycle meanwhile.
func (f *osFile) call(name string, call func(fd int) error) error {
	conn, err := f.SyscallConn()
	if err != nil {
		return err
	}
	var result error = unix.EINTR
	err = conn.Control(func(fd uintptr) {
		for result == unix.EINTR {
			result = call(int(fd))
		}
	})
	if err == nil && result != nil {
		return quotaAsFull(&os.PathError{Op: name, Path: f.Name(), Err: result})
	}
	return err
}
