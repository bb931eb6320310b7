package volume

import (
	"cmp"
	"math"
	"path/filepath"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// An Extent is a range of a volume's bytes.
type Extent struct{ Start, Length int64 }

// extents are in order, and do not overlap.
type extents []Extent

func (es extents) contain(at int64) bool {
	i, _ := slices.BinarySearchFunc(es, at+1, func(e Extent, at int64) int {
		return cmp.Compare(e.Start, at)
	})
	return i > 0 && at < es[i-1].Start+es[i-1].Length
}

// extentsOf returns where the files that match a pattern lie. One that vanishes is left out.
func extentsOf(pattern string) (all extents) {
	paths, _ := filepath.Glob(pattern)
	for _, path := range paths {
		if fd, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0); err == nil {
			all = appendExtents(all, fd)
			unix.Close(fd)
		}
	}
	slices.SortFunc(all, func(a, b Extent) int { return cmp.Compare(a.Start, b.Start) })
	return all
}

// fiemap is the argument of the ioctl of that name, from linux/fiemap.h.
type fiemap struct {
	start, length          uint64
	flags, mapped, room, _ uint32
	extents                [64]struct {
		logical, physical, length uint64
		_                         [2]uint64
		flags                     uint32
		_                         [3]uint32
	}
}

const (
	ioctlFiemap  = 0xc020660b
	notYetPlaced = 2 // FIEMAP_EXTENT_UNKNOWN
)

func appendExtents(all extents, fd int) extents {
	for m := new(fiemap); ; {
		m.length, m.room = math.MaxInt64, uint32(len(m.extents))
		_, _, errno := unix.Syscall(
			unix.SYS_IOCTL, uintptr(fd), ioctlFiemap, uintptr(unsafe.Pointer(m)))
		if errno != 0 {
			return all
		}
		for _, e := range m.extents[:m.mapped] {
			if m.start = e.logical + e.length; e.flags&notYetPlaced == 0 {
				all = append(all, Extent{int64(e.physical), int64(e.length)})
			}
		}
		if m.mapped < m.room {
			return all
		}
	}
}
