package raftlog

import (
	"cmp"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// Open reads the log in dir, or starts one. A torn last batch is dropped. Everything that Open
// returns is durable, whether or not its writer lived to sync it.
func Open(fs disk.FS, dir string, o Options) (*Log, error) {
	files, err := findSegments(fs, dir, roundUp(cmp.Or(o.SegmentSize, DefaultSegmentSize)))
	if err == nil {
		files.maxSize = max(files.startOf(cmp.Or(o.MaxSize, 1<<60)), 2*slackSegments*files.size)
		l := &Log{segments: files, streams: map[uint64]*Stream{}, meta: map[string]metaValue{}}
		if err = l.recover(); err == nil {
			return l, nil
		}
	}
	return nil, fmt.Errorf("open log: %w", err)
}

func (l *Log) recover() error {
	files := reader{segments: l.segments}
	scan := &scanner{reader: files, ahead: files, end: l.segments.end.Load()}
	defer scan.close()
	defer scan.ahead.close()

	// The oldest file may begin with the end of a batch that was freed.
	start, found, err := scan.findHeader(l.segments.first.Load())
	if err != nil {
		return err
	}
	if !found {
		start = l.segments.first.Load()
	}
	last := start
	for l.startBatch(start); ; {
		records, whole, err := scan.batch(l.openAt)
		if err != nil {
			return err
		}
		if !whole {
			break
		}
		if err := l.replay(records); err != nil {
			return err
		}
		last, l.exposed = l.openAt, len(records) > 0
		l.startBatch(l.openAt + roundUp(headerSize+int64(len(records))))
	}

	if later, found, err := scan.findHeader(l.openAt + blockSize); err != nil {
		return err
	} else if found {
		return fmt.Errorf("%w: the batch at %d is unreadable, and one follows at %d",
			ErrDamaged, l.openAt, later)
	}
	if l.trimmed < start {
		return fmt.Errorf("%w: it should start at %d, not %d", ErrDamaged, l.trimmed, start)
	}
	// Files that outlived their trim are part of the log again, until it is repeated.
	l.trimmed, l.synced = start, l.openAt
	for _, s := range l.Streams() {
		if err := s.settle(); err != nil {
			return err
		}
	}
	if err := scan.sync(last, l.openAt); err != nil {
		return err
	}
	return l.sweepSpills()
}

// scanWindow is how much a scanner reads at a time: it stays in the processor's cache. scanAhead is
// how much it has the disk fetch meanwhile. More is hardly quicker, and keeps others off the disk.
const scanWindow, scanAhead = 256 << 10, 1 << 20

// A scanner reads the log forwards.
type scanner struct {
	reader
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
		s.ahead.prefetch(s.asked, to)
		s.asked = to
	}
}

// peek returns n bytes at pos, which are valid until the next call.
func (s *scanner) peek(pos, n int64) ([]byte, error) {
	if n > s.end-pos {
		return nil, fmt.Errorf("%w: %s is missing", ErrDamaged, s.segments.path(s.end))
	}
	if pos < s.at || pos+n > s.at+int64(len(s.window)) {
		size := min(max(n, min(scanWindow, s.segments.size)), s.end-pos)
		if int64(cap(s.window)) < size {
			s.window = make([]byte, size)
		}
		s.window, s.at = s.window[:size], pos
		s.lookAhead()
		if err := s.readAt(s.window, pos); err != nil {
			return nil, err
		}
	}
	return s.window[pos-s.at:][:n], nil
}

func (s *scanner) header(pos int64) (header, bool, error) {
	b, err := s.peek(pos, headerSize)
	if err != nil {
		return header{}, false, err
	}
	h, ok := parseHeader(b, pos, s.segments.id)
	return h, ok, nil
}

// findHeader returns the position of the first header at or after pos.
func (s *scanner) findHeader(pos int64) (int64, bool, error) {
	for ; pos < s.end; pos += blockSize {
		if _, ok, err := s.header(pos); ok || err != nil {
			return pos, ok, err
		}
	}
	return 0, false, nil
}

// batch returns the records of the batch at pos, if a whole one is there.
func (s *scanner) batch(pos int64) (records []byte, whole bool, err error) {
	h, ok, err := s.header(pos)
	if !ok {
		return nil, false, err
	}
	b, err := s.peek(pos, h.length)
	if err != nil {
		return nil, false, err
	}
	return b[headerSize:], xxh3.Hash(b[headerSize:]) == h.hash, nil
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
