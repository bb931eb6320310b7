//go:build amd64 || arm64

package prefetch

// lines asks for the cache lines that hold size bytes from addr on, and for at least one.
func lines(addr, size uintptr)
