//go:build !amd64 && !arm64

package disk

import "golang.org/x/sys/unix"

// Other processors pass these calls' arguments in other ways, and do without wait_linux.go.
var (
	fdatasync, fsync, syncFileRange = unix.Fdatasync, unix.Fsync, unix.SyncFileRange
	pread, pwriteDirect             = unix.Pread, unix.Pwrite
	fallocate, fadvise              = unix.Fallocate, unix.Fadvise
	open, rename                    = unix.Open, unix.Rename
)
