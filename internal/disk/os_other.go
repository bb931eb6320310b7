//go:build !linux

package disk

import (
	"os"

	"golang.org/x/sys/unix"
)

const directFlag = 0

func blockSize(st *unix.Statfs_t) uint64 { return uint64(st.Bsize) }

func openFile(name string, flags int) (*os.File, error) { return os.OpenFile(name, flags, filePerm) }
func renameFile(from, to string) error                  { return os.Rename(from, to) }

func (f *osFile) habits() (_, _ bool)                 { return false, false }
func (f *osFile) syncData() error                     { return f.File.Sync() }
func (f *osFile) syncAll() error                      { return f.File.Sync() }
func (f *osFile) Allocate(size int64) error           { return f.fill(size, f.syncData) }
func (f *osFile) ReadCached(p []byte, off int64) bool { return f.readBlind(p, off) }
func (f *osFile) Prefetch(off, length int64)          {}
func (f *osFile) WriteBack(off, length int64) error   { return nil }
func (f *osFile) Evict(end int64)                     {}
func (f *osFile) adviseScattered()                    {}
