package offheap

import (
	"encoding/binary"
	"os"
	"testing"
	"unsafe"
)

// inHugePages counts the allocations that begin in a huge page, even one of which only a part is still mapped.
func inHugePages(t *testing.T, allocations [][]byte) (count int) {
	const frameBits, hugeFlag = 55, 22
	word := func(file string, index uint64) uint64 {
		var b [8]byte
		f, err := os.Open(file)
		if err == nil {
			defer f.Close()
			_, err = f.ReadAt(b[:], int64(8*index))
		}
		if err != nil {
			t.Skipf("this needs root, to see the kernel's pages: %v", err)
		}
		return binary.NativeEndian.Uint64(b[:])
	}
	for _, b := range allocations {
		page := uint64(uintptr(unsafe.Pointer(&b[0]))) / uint64(os.Getpagesize())
		count += int(word("/proc/kpageflags", word("/proc/self/pagemap", page)%(1<<frameBits)) >> hugeFlag & 1)
	}
	return count
}

func TestSurvivorsKeepNoHugePages(t *testing.T) {
	a := &Arena{mapped: true, maxEmpty: 8 * slabSize}
	var survivors, others [][]byte
	for i := range 10_000 {
		b := a.Alloc(4160)
		if b[0] = 1; i%100 == 0 {
			survivors = append(survivors, b)
		} else {
			others = append(others, b)
		}
	}
	before := inHugePages(t, survivors)
	if before < len(survivors)/2 {
		t.Skip("the kernel gives too few huge pages")
	}
	for _, b := range others {
		a.Free(b)
	}
	a.Trim()
	if after := inHugePages(t, survivors); after > before/2 { // it passes over a page that it is working on
		t.Errorf("%d of %d survivors still keep a huge page from being freed", after, before)
	}
}
