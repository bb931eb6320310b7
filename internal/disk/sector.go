package disk

import (
	"errors"
	"syscall"
)

// BadSector reports whether a read has failed as it does for a sector that the disk has lost: with EIO, each time.
func BadSector(err error, again func() error) bool {
	for tries := 1; tries < 3 && errors.Is(err, syscall.EIO); tries++ {
		err = again()
	}
	return errors.Is(err, syscall.EIO)
}
