package disk

import (
	"errors"
	"syscall"
	"testing"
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
