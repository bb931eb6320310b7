package raftlog

import (
	"fmt"
	"path"
	"slices"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// scanWindow is how much a scanner reads at a time: it stays in the processor's cache. scanAhead is
// how much it has the disk fetch meanwhile. More is hardly quicker, and keeps others off the disk.
const scanWindow, scanAhead = 256 << 10, 1 << 20

// A scanner reads the log forwards. What the files lack reads as zeros.
type scanner struct {
	reader
	present []string // the names in the directory, sorted
	// lost is told of each range that reads as zeros, or that would if it returns nil.
	lost func(to int64, why error) error
	// bad has the positions of the blocks that the disk has lost. They read as zeros too.
	bad map[int64]bool

	end    int64
	window []byte
	at     int64 // the position of window

	ahead reader
	asked int64 // the disk has been asked for everything from at to here
}

// lookAhead keeps the disk busy while the window is parsed. Left to the kernel, which starts anew
// in each file, a log that was not in the cache took twice as long.
func (s *scanner) lookAhead() {
	for s.asked = max(s.asked, s.at); s.asked < min(s.at+scanAhead, s.end); {
		to := min(s.asked+scanWindow, s.segments.startOf(s.asked)+s.segments.size)
		// Errors are left for the read to find.
		if f, err := s.ahead.seek(s.segments, s.asked, disk.Scattered); err == nil {
			f.Prefetch(s.asked%s.segments.size, to-s.asked)
		}
		s.asked = to
	}
}

// peek returns n bytes at pos, which are valid until the next call.
func (s *scanner) peek(pos, n int64) ([]byte, error) {
	if n > s.end-pos {
		return nil, s.missing(s.end)
	}
	if pos < s.at || pos+n > s.at+int64(len(s.window)) {
		size := min(max(n, min(scanWindow, s.segments.size)), s.end-pos)
		if int64(cap(s.window)) < size {
			s.window = make([]byte, size)
		}
		s.window, s.at = s.window[:size], pos
		s.lookAhead()
		if err := s.fill(s.window, pos); err != nil {
			return nil, err
		}
	}
	return s.window[pos-s.at:][:n], nil
}

func (s *scanner) has(pos int64) bool {
	_, found := slices.BinarySearch(s.present, path.Base(s.segments.path(pos)))
	return found
}

func (s *scanner) missing(pos int64) error {
	return fmt.Errorf("%w: %s is missing", ErrDamaged, s.segments.path(pos))
}

// fill reads buf, which is whole blocks unless it is the end of a batch. Only if that fails does it
// go block by block.
func (s *scanner) fill(buf []byte, pos int64) error {
	if s.badIn(pos, pos+int64(len(buf))) == nil && s.readAt(buf, pos) == nil {
		return nil
	}
	for block := range slices.Chunk(buf, blockSize) {
		var err error
		read := func() error { return s.readAt(block, pos) }
		if !s.has(pos) {
			err = s.missing(pos)
		} else if !s.bad[pos] {
			err = read()
		}
		if s.bad[pos] || s.segments.badSector(err, read) {
			s.bad[pos], err = true, nil
			clear(block)
		}
		if pos += blockSize; err != nil {
			clear(block)
			if err := s.lost(pos, err); err != nil {
				return err
			}
		}
	}
	return nil
}

// badIn describes the first bad sector that has been met in a range of blocks, or is nil.
func (s *scanner) badIn(from, to int64) error {
	first := to
	for pos := range s.bad {
		if pos >= from {
			first = min(first, pos)
		}
	}
	if first == to {
		return nil
	}
	return fmt.Errorf("%w: %s cannot be read at %d", ErrDamaged, s.segments.path(first), first%s.segments.size)
}

func (s *scanner) header(pos int64) (header, bool, error) {
	b, err := s.peek(pos, headerSize)
	if err != nil {
		return header{}, false, err
	}
	h, ok := parseHeader(b, pos, s.segments.id)
	return h, ok, nil
}

// findHeader returns the position of the first header at or after from. With briefly, it leaves a later
// segment once it has seen a window of it, and a header from before the file was recycled: the log has not
// got that far. Nothing else shows that, since the middle of a long batch can look like anything.
func (s *scanner) findHeader(from int64, briefly bool) (int64, bool, error) {
	unreached := int64(nowhere) // the last segment that had such a header
	for pos, size := from, s.segments.size; pos < s.end; pos += blockSize {
		b, err := s.peek(pos, headerSize)
		if err != nil {
			return 0, false, err
		}
		if h, ours := parseHeader(b, int64(le.Uint64(b)), s.segments.id); ours && h.pos == pos ||
			mendHeader(b, pos, s.segments.id).length > 0 {
			return pos, true, nil
		} else if ours && h.pos < pos && (pos-h.pos)%size == 0 {
			unreached = s.segments.startOf(pos)
		}
		seenEnough := briefly && unreached > from && unreached == s.segments.startOf(pos) &&
			pos%size+blockSize >= scanWindow
		if seenEnough || pos%size == 0 && !s.has(pos) {
			pos += size - pos%size - blockSize
		}
	}
	return 0, false, nil
}

// batch returns the header and the records at pos. They are nil if no header is there.
func (s *scanner) batch(pos int64) (h header, records []byte, err error) {
	h, ok, err := s.header(pos)
	if !ok {
		return h, nil, err
	}
	b, err := s.peek(pos, h.length)
	if err != nil {
		return h, nil, err
	}
	return h, b[headerSize:], nil
}

// sync makes [from, to) durable. A process killed between its write and its sync leaves a batch
// that reads well now and would vanish in a power loss, after we had acted on it.
func (s *scanner) sync(from, to int64) error {
	for pos := s.segments.startOf(from); pos < to; pos += s.segments.size {
		f, err := s.seek(s.segments, pos, disk.Existing)
		if err != nil {
			return err
		}
		if err := f.Sync(); err != nil {
			return err
		}
	}
	return nil
}
