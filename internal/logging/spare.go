package logging

import (
	"fmt"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// spareRoom is what the audit log's file can take on a full disk: the lines of some thousand acts.
const spareRoom = 1 << 20

// A spare is an empty file that has that allocated. It has no name until it is needed, so a node that starts leaves no trace
// of it. Where none can be had, acts are refused as soon as the disk is full.
type spare struct {
	mu   sync.Mutex
	dir  string
	file *os.File
}

// Reserve keeps room for the file, in a directory of the same file system.
func (a *Audit) Reserve(dir string) {
	a.spare.mu.Lock()
	a.spare.dir = dir
	a.spare.mu.Unlock()
	a.spare.renew()
}

func (s *spare) renew() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.dir == "" || s.file != nil {
		return
	}
	if f, err := os.OpenFile(s.dir, os.O_WRONLY|unix.O_TMPFILE, 0o600); err == nil {
		s.file = f
		_ = unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, spareRoom)
	}
}

// become gives it a name, unless that is taken.
func (s *spare) become(path string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.file == nil {
		return
	}
	if unix.Linkat(unix.AT_FDCWD, fmt.Sprint("/proc/self/fd/", s.file.Fd()), unix.AT_FDCWD, path, unix.AT_SYMLINK_FOLLOW) == nil {
		s.file.Close()
		s.file = nil
	}
}
