package disk

import (
	"io"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// OpenReadOnly returns the real files under root, for a process that must not change them and may
// have no right to. It fails if a process holds [Lock], and keeps any from taking it until the
// result is closed.
func OpenReadOnly(root string) (FS, io.Closer, error) {
	opened, err := os.Stat(root)
	if err != nil {
		return nil, nil, err
	}
	lock, err := lockDir(root, unix.LOCK_SH)
	if err != nil {
		return nil, nil, err
	}
	return readOnlyFS{osFS{root, opened}}, lock, nil
}

type readOnlyFS struct{ osFS }

func (r readOnlyFS) Open(path string, _ Mode) (File, error) {
	f, err := os.Open(r.path(path))
	if err != nil {
		return nil, err
	}
	return &osFile{File: f, fd: f.Fd()}, nil
}

func (readOnlyFS) Rename(string, string) error    { return syscall.EROFS }
func (readOnlyFS) RemoveAll(string) error         { return syscall.EROFS }
func (readOnlyFS) MkdirAll(string) error          { return syscall.EROFS }
func (readOnlyFS) SyncDir(string) error           { return syscall.EROFS }
func (readOnlyFS) SetWritten(string, int64) error { return syscall.EROFS }
