package offheap

import (
	"cmp"
	"math/bits"
	"os"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	slabSize   = 2 << 20 // a huge page, and aligned like one
	headerSize = 1 << 10

	freedTwice = "offheap: memory was freed twice"
)

// A slab is the header of a mapping, whose rest is slots of one size.
type slab struct {
	size, slots int
	used, peak  int  // peak is the most that were used since its free pages last went back
	trimmed     bool // and so in small pages
	huge        bool // the kernel has been asked for a huge page, and not for small ones since
	taken       [slabSize / MinSize / 64]uint64
}

// A class is the slabs of one size that have both used slots and free ones, by address. It allocates
// from the last, so that the first ones can empty.
type class struct {
	size    int
	partial []*slab
	grown   bool // it has filled a slab, and so is worth huge pages
}

func (s *slab) memory() []byte { return unsafe.Slice((*byte)(unsafe.Pointer(s)), slabSize) }

func (s *slab) has(slot int) bool { return s.taken[slot/64]>>(slot%64)&1 != 0 }

func (a *Arena) classOf(size int) *class {
	for _, c := range a.classes {
		if c.size == size {
			return c
		}
	}
	a.classes = append(a.classes, &class{size: size})
	return a.classOf(size)
}

func (a *Arena) take(size int) []byte {
	c := a.classOf(size)
	if len(c.partial) == 0 {
		c.partial = append(c.partial, a.newSlab(c))
	}
	last := len(c.partial) - 1
	s := c.partial[last]
	word := slices.IndexFunc(s.taken[:], func(w uint64) bool { return ^w != 0 })
	slot := 64*word + bits.TrailingZeros64(^s.taken[word])
	s.taken[word] |= 1 << (slot % 64)
	if s.used++; s.used > s.peak {
		s.peak = s.used
	} else {
		a.spare.Add(-int64(size))
	}
	if s.used == s.slots {
		c.partial, c.grown = c.partial[:last], true
		if s.trimmed {
			s.trimmed, s.huge = false, true
			adviseHuge(s.memory(), true) // and the kernel joins its pages in time
		}
	}
	return s.memory()[headerSize+slot*size:][:size:size]
}

func (a *Arena) giveBack(b []byte) {
	first := unsafe.Pointer(&b[0])
	offset := int(uintptr(first) % slabSize)
	s, slot := (*slab)(unsafe.Add(first, -offset)), (offset-headerSize)/len(b)
	if s.size != len(b) || !s.has(slot) {
		panic(freedTwice)
	}
	s.taken[slot/64] &^= 1 << (slot % 64)
	a.spare.Add(int64(s.size))
	switch s.used--; s.used {
	case s.slots - 1:
		c := a.classOf(s.size)
		at, _ := slices.BinarySearchFunc(c.partial, s, func(x, y *slab) int {
			return cmp.Compare(uintptr(unsafe.Pointer(x)), uintptr(unsafe.Pointer(y)))
		})
		c.partial = slices.Insert(c.partial, at, s)
	case 0:
		c := a.classOf(s.size)
		c.partial = slices.DeleteFunc(c.partial, func(other *slab) bool { return other == s })
		if a.empty = append(a.empty, s); int64(len(a.empty))*slabSize > a.maxEmpty {
			unmap(a.takeEmpty().memory())
		}
	}
}

func (a *Arena) takeEmpty() *slab {
	s := a.empty[len(a.empty)-1]
	a.empty = a.empty[:len(a.empty)-1]
	a.spare.Add(-int64(s.peak * s.size))
	return s
}

func (a *Arena) newSlab(c *class) (s *slab) {
	var resident int
	var huge bool // a new mapping's header must not be read before the advice
	if len(a.empty) > 0 {
		s = a.takeEmpty()
		resident, huge = s.peak*s.size, s.huge
	} else {
		s = mapSlab()
	}
	if c.grown {
		if !huge { // also if it has been trimmed
			adviseHuge(s.memory(), true)
		}
		huge = true
		a.replenish()
	}
	*s = slab{size: c.size, slots: (slabSize - headerSize) / c.size, peak: resident / c.size, huge: huge}
	a.spare.Add(int64(s.peak * s.size))
	return s
}

func mapSlab() *slab {
	p, err := unix.MmapPtr(-1, 0, nil, 2*slabSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		panic(os.NewSyscallError("offheap: mmap", err))
	}
	twice, lead := unsafe.Slice((*byte)(p), 2*slabSize), -uintptr(p)%slabSize
	unmap(twice[:lead])
	unmap(twice[lead+slabSize:])
	return (*slab)(unsafe.Add(p, lead))
}

func unmap(b []byte) {
	if len(b) > 0 {
		_ = unix.MunmapPtr(unsafe.Pointer(&b[0]), uintptr(len(b))) // a failure only wastes the memory
	}
}

// Trim gives the kernel the pages that hold nothing. That splits the huge pages which they are part of.
func (a *Arena) Trim() { a.TrimTo(0) }

// TrimTo is Trim that stops once no more than so many bytes are spare. Empty slabs go first.
func (a *Arena) TrimTo(spare int64) {
	// The lock is held for one slab at a time, and what is freed meanwhile may stay.
	for left := a.Spare() - spare; left > 0; {
		trimmed := a.trimOne()
		if left -= trimmed; trimmed == 0 {
			return
		}
	}
}

func (a *Arena) trimOne() (bytes int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	before := a.Spare()
	if len(a.empty) > 0 {
		unmap(a.takeEmpty().memory())
		return before - a.Spare()
	}
	for _, c := range a.classes {
		if i := slices.IndexFunc(c.partial, func(s *slab) bool { return s.peak > s.used }); i >= 0 {
			s := c.partial[i]
			bytes, s.peak = int64((s.peak-s.used)*s.size), s.used
			s.trim()
			a.spare.Add(-bytes)
			return bytes
		}
	}
	return 0
}

func (s *slab) trim() {
	s.trimmed, s.huge = true, false
	adviseHuge(s.memory(), false) // or the kernel would fill the holes again
	page := os.Getpagesize()
	for slot := 0; slot < s.slots; slot++ {
		from := (headerSize + slot*s.size + page - 1) / page * page
		for slot < s.slots && !s.has(slot) {
			slot++
		}
		if to := (headerSize + slot*s.size) / page * page; from < to {
			_ = unix.Madvise(s.memory()[from:to], unix.MADV_DONTNEED) // as in unmap
		}
	}
	start := uintptr(unsafe.Pointer(s))
	SplitHollow(start, start+slabSize)
}
