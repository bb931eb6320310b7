package offheap

import "os"

// MapAhead has a goroutine keep so many empty slabs in memory while the arena grows. The first touch of a slab takes
// 100 µs, or milliseconds in a virtual machine, and all who allocate would wait for it. That needs a CPU to spare.
func (a *Arena) MapAhead(slabs int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.ahead = int(min(int64(slabs), a.maxEmpty/slabSize))
}

// wantsSlabs needs the lock.
func (a *Arena) wantsSlabs() bool { return len(a.empty) < a.ahead }

// replenish needs the lock.
func (a *Arena) replenish() {
	if !a.mapping && a.wantsSlabs() {
		a.mapping = true
		go a.mapWanted()
	}
}

func (a *Arena) mapWanted() {
	a.mu.Lock()
	defer a.mu.Unlock()
	for a.wantsSlabs() {
		a.mu.Unlock()
		s := residentSlab()
		a.mu.Lock()
		a.empty = append(a.empty, s)
		a.spare.Add(int64(s.peak * s.size))
	}
	a.mapping = false
}

// residentSlab returns one that is as if it had been filled and emptied.
func residentSlab() *slab {
	s := mapSlab()
	adviseHuge(s.memory(), true)
	for at := 0; at < slabSize; at += os.Getpagesize() {
		s.memory()[at] = 0
	}
	s.size, s.peak, s.huge = MinSize, (slabSize-headerSize)/MinSize, true
	return s
}
