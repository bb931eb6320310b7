//go:build !linux

package offheap

func adviseHuge([]byte, bool) {}

// SplitHollow has nothing to do without huge pages.
func SplitHollow(from, to uintptr) {}
