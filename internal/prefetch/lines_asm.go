//go:build amd64 || arm64

package prefetch

// lines asks for the cache lines that hold size bytes from addr on, and for at least one.
func lines(addr, size uintptr)

// stream is lines into the second level of the cache, which has room for more requests at once.
func stream(addr, size uintptr)
