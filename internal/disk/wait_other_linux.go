//go:build !amd64 && !arm64

package disk

import "golang.org/x/sys/unix"

// Other processors pass these calls' arguments in other ways, and do without wait_linux.go.
var fdatasync, syncFileRange, pwriteDirect = unix.Fdatasync, unix.SyncFileRange, unix.Pwrite
