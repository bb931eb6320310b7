//go:build !linux

package disk

const directFlag = 0

func (f osFile) syncData() error           { return f.File.Sync() }
func (f osFile) Allocate(size int64) error { return f.fill(size) }
