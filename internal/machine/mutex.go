package machine

import "sync"

// spins take some 20 µs, which is about what it costs to put a thread to sleep and wake it.
const spins = 20_000

// A Mutex is for a lock that several threads take for every call, each time for a few microseconds. A [sync.Mutex] spins
// for less than that, so they would often sleep, and whoever unlocks would have to wake them.
type Mutex struct{ sync.Mutex }

// Lock spins only if there are many CPUs, so that the holder is likely to be running.
func (m *Mutex) Lock() {
	if ManyCPUs() {
		for range spins {
			if m.TryLock() {
				return
			}
		}
	}
	m.Mutex.Lock()
}
