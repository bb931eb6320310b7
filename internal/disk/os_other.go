//go:build !linux

package disk

const directFlag = 0

func (f osFile) syncData() error           { return f.File.Sync() }
func (f osFile) Prefetch(_, _ int64)       {}
func (f osFile) Allocate(size int64) error { return f.fill(size) }
