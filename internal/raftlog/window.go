package raftlog

import (
	"fmt"
	"sort"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// A Window reads the entries that many streams have in one stretch of the log. Those of one stream are
// scattered among all the others', so that a [Read] takes a system call for each. Like a Read, every
// Window must be run.
type Window struct {
	// Once says that nobody will read the stretch again, so the page cache need not keep it.
	Once bool

	segments *segments
	// from <= to <= synced
	from, to, synced int64
	reads            []*Read
}

// windowAhead is how far beyond its reading a window has the disk work, for the next one.
const windowAhead = 4 * readAround

// Position returns where an entry is, if a window can read it: it is in the segments and nowhere else.
func (s *Stream) Position(index uint64) (pos int64, ok bool) {
	if index < s.first || index > s.Last() || s.spill != nil && index <= s.spill.last {
		return 0, false
	}
	e := s.entries[index-s.first]
	return e.pos, e.end() <= s.log.synced
}

// Add has the window read those entries of [lo, hi) that begin before a position. The first must, and must
// have a [Stream.Position].
func (w *Window) Add(s *Stream, lo, hi uint64, before int64) {
	l, refs := s.log, s.entries[lo-s.first:min(hi, s.Last()+1)-s.first]
	n := sort.Search(len(refs), func(i int) bool { return refs[i].pos >= before || refs[i].end() > l.synced })
	if len(w.reads) == 0 {
		w.segments, w.from, w.synced = l.segments, refs[0].pos, l.synced
	}
	w.from, w.to = min(w.from, refs[0].pos), max(w.to, refs[n-1].end())
	w.reads = append(w.reads, s.Read(lo, lo+uint64(n), int(w.to-w.from)))
}

// Size returns how much memory Run needs.
func (w *Window) Size() int { return int(w.to - w.from) }

// Run returns the entries of each call of Add, with their data in buf. Those of a stream end before any
// that has rotted, which is left for a Read to report.
func (w *Window) Run(buf []byte, inTurn Pace) ([][]Entry, error) {
	defer func() {
		for _, r := range w.reads {
			r.finished.Store(true)
		}
	}()
	buf = buf[:w.Size()]
	if err := w.fill(buf, inTurn); err != nil {
		return nil, err
	}
	all := make([][]Entry, len(w.reads))
	for i, r := range w.reads {
		all[i], _ = r.appendEntries(make([]Entry, 0, len(r.entries)), buf, w.from, r.entries)
	}
	return all, nil
}

// onceStride is how much a window that is read once takes in a turn. Its node may be so busy that each turn is long in
// coming, and the log would then grow as fast as it is read.
const onceStride = windowAhead

func (w *Window) fill(buf []byte, inTurn Pace) error {
	var at cursor
	defer at.close()
	size, stride := w.segments.size, int64(readAround)
	if w.Once {
		stride = onceStride
	}
	for pos := w.from; len(buf) > 0; {
		f, err := at.seek(w.segments, pos, disk.Scattered)
		if err != nil {
			return err
		}
		off := pos % size
		part := buf[:min(int64(len(buf)), size-off, stride-off%stride)]
		err = inTurn(func() error {
			ahead := windowAhead + (off+readAround-1)&^(readAround-1)
			end := min(windowAhead+off+int64(len(part)), size, w.synced-(pos-off)-readAround+1)
			for ; ahead < end; ahead += readAround {
				f.Prefetch(ahead, readAround)
			}
			if f.ReadCached(part, off) {
				return nil
			}
			return readPart(f, part, off)
		})
		if err != nil {
			return fmt.Errorf("%s: %w", w.segments.path(pos), err)
		}
		buf, pos = buf[len(part):], pos+int64(len(part))
		if w.Once && (len(buf) == 0 || pos%size == 0) {
			f.Evict((off + int64(len(part))) &^ (readAround - 1))
		}
	}
	return nil
}
