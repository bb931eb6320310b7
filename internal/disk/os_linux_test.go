package disk

import (
	"errors"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

// Few kernels let a test set a quota, so the calls only say that they have met one.
func TestAQuotaThatIsUsedUpIsAFullDisk(t *testing.T) {
	fs := must(NewOS(t.TempDir())).(osFS)
	f := must(fs.Open("file", Create)).(*osFile)
	defer f.Close()
	for _, errno := range []syscall.Errno{syscall.EDQUOT, syscall.EIO} {
		for _, err := range []error{
			fs.guarded(func() error { return errno }),
			f.call("fallocate", func(int) error { return errno }),
		} {
			if !errors.Is(err, errno) || errors.Is(err, syscall.ENOSPC) != (errno == syscall.EDQUOT) {
				t.Errorf("%q is reported as %q", errno, err)
			}
		}
	}
}

func TestADiskWithoutInodesIsFull(t *testing.T) {
	const total, blocksFree = 1 << 30, 1 << 29
	for _, c := range []struct {
		inodes, left uint64
		want         int64
	}{{1 << 16, 1 << 12, blocksFree}, {1 << 16, 1 << 11, Reserve(total) / 2}, {1 << 16, 0, 0}, {0, 0, blocksFree}} {
		st := unix.Statfs_t{Bsize: 4096, Frsize: 4096, Blocks: total / 4096, Bavail: blocksFree / 4096, Files: c.inodes, Ffree: c.left}
		if free, _ := spaceIn(&st); free != c.want {
			t.Errorf("with %d inodes of %d, %d bytes are free, not %d", c.left, c.inodes, free, c.want)
		}
	}
}

func TestALackOfSpaceThatOnlyASyncTellsIsNoFailedSync(t *testing.T) {
	for _, c := range []struct {
		data, zeros error // what their syncs give
		fatal       bool
	}{{nil, syscall.ENOSPC, false}, {nil, syscall.EDQUOT, false}, {nil, syscall.EIO, true}, {syscall.ENOSPC, nil, true}} {
		f := must(must(NewOS(t.TempDir())).Open("file", Create)).(*osFile)
		must(f.WriteAt([]byte("data"), 0))
		err := f.fill(1<<16, func() error {
			if must(f.Size()) > 4 {
				return c.zeros
			}
			return c.data
		})
		if errors.Is(err, ErrSync) != c.fatal || !c.fatal && (!errors.Is(err, syscall.ENOSPC) || must(f.Size()) != 4) {
			t.Errorf("%+v gives %v, and leaves %d bytes", c, err, must(f.Size()))
		}
		f.Close()
	}
}
