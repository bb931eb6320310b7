//go:build !amd64 && !arm64

package prefetch

func lines(addr, size uintptr)  {}
func stream(addr, size uintptr) {}
