package disk

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

const directFlag = unix.O_DIRECT

// syncSlice is how much of a file is written back at a time. A plain fdatasync queues every dirty
// page at once, and a write to the log then waits behind them all.
const syncSlice = 2 << 20

func (f osFile) syncData() error {
	if !f.direct {
		size, err := f.Size()
		for at := int64(0); at+syncSlice < size && err == nil; at += syncSlice {
			err = f.call("sync_file_range", func(fd int) error {
				return unix.SyncFileRange(fd, at, syncSlice, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
			})
		}
		// A write error is reported only once, so one seen here is the sync's.
		if err != nil && !errors.Is(err, unix.ENOSYS) {
			return err
		}
	}
	return f.call("fdatasync", unix.Fdatasync)
}

func (f osFile) Allocate(size int64) error {
	if size == 0 {
		return nil
	}
	err := f.call("fallocate", func(fd int) error { return unix.Fallocate(fd, 0, 0, size) })
	if errors.Is(err, unix.EOPNOTSUPP) {
		return f.fill(size)
	}
	return err
}

func (f osFile) Prefetch(off, size int64) {
	_ = f.call("fadvise", func(fd int) error { // only a hint
		return unix.Fadvise(fd, off, size, unix.FADV_WILLNEED)
	})
}

// call runs a system call on the descriptor, which a concurrent Close cannot recycle meanwhile.
func (f osFile) call(name string, call func(fd int) error) error {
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
		return &os.PathError{Op: name, Path: f.Name(), Err: result}
	}
	return err
}
