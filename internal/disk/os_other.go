//go:build !linux

package disk

const directFlag = 0

func (f *osFile) syncData() error                     { return f.File.Sync() }
func (f *osFile) Allocate(size int64) error           { return f.fill(size) }
func (f *osFile) ReadCached(p []byte, off int64) bool { return f.readBlind(p, off) }
func (f *osFile) Prefetch(off, length int64)          {}
func (f *osFile) WriteBack(off, length int64) error   { return nil }
func (f *osFile) adviseScattered()                    {}
