package raftlog

import (
	"slices"
	"sync"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// A new segment is blank: its space is reserved, and has never been written. The first write to each block of
// it changes the file system's records, so that its sync takes three writes in a row instead of one. So a small
// batch that reaches blank space writes zeros after itself, and the next few dozen find their blocks prepared.
// That is the writer's own work, so it races with no batch, and a log that is not written prepares nothing.
// See journal/decisions/quiet-nodes.md.
//
// A busy log passes those zeros in a few batches, and all its groups wait for each slow sync. So while one segment is
// written, chores fill the next with zeros, at the same pace. Only large batches gain too little for twice the bytes.
// See journal/decisions/cell-pace.md.
const (
	smallBatch = 32 << 10
	// prepared is the most that a cloud's volume counts as one operation.
	prepared = 256 << 10
	// Each time that the log has grown by fillEvery, a chore fills fillStep, and so ends well before the segment is needed.
	// None does if the log has grown much further, by large batches or during the last chore.
	fillEvery, fillStep = 3 * prepared, 4 * prepared
	// A segment below leastFilled would be entered before it was full.
	leastFilled = 4 * fillStep
)

var zeros = sync.OnceValue(func() []byte { return disk.Aligned(prepared) })

// blankSpace is only a hint. If it is wrong, time is lost and nothing else.
type blankSpace struct {
	mu sync.Mutex
	// segments has the starts of those that have not been filled once.
	segments []int64
	// from is where the last zeros end. It belongs to the batch being written.
	from int64

	// zeroing is held over a chore's write of zeros. Those go only to segments after the last that a batch has entered.
	zeroing sync.Mutex
	entered int64
}

// enter comes before a batch is written to a segment.
func (b *blankSpace) enter(start int64) {
	if start > b.entered { // which only the batch being written changes
		b.zeroing.Lock()
		defer b.zeroing.Unlock()
		b.entered = start
	}
}

func (b *blankSpace) add(start int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.segments = append(b.segments, start)
}

func (b *blankSpace) remove(start int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.segments = slices.DeleteFunc(b.segments, func(s int64) bool { return s == start })
}

func (b *blankSpace) has(start int64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Contains(b.segments, start)
}

// unprepared reports whether a batch that ends there has blank space after it, in the same segment.
func (s *segments) unprepared(end int64) bool {
	return end >= s.blank.from && end%s.size != 0 && s.blank.has(s.startOf(end))
}

// prepareAfter follows the write of a batch to f, before its sync. Nothing beyond the log's end is of any value.
func (s *segments) prepareAfter(f disk.File, end int64) error {
	if !s.unprepared(end) {
		return nil
	}
	n := min(prepared, s.size-end%s.size)
	s.blank.from = end + n
	_, err := f.WriteAt(zeros()[:n], end%s.size)
	return err
}

// A stretch is the positions in [from, to), within one segment.
type stretch struct{ from, to int64 }

// filling is how far chores have been told to fill, and where the log ended when that was last considered.
type filling struct{ to, at int64 }

// nextFill returns what a chore should fill with zeros, if anything.
func (l *Log) nextFill() stretch {
	s, grown := l.segments, l.openAt-l.filling.at
	if grown < fillEvery || s.size < leastFilled {
		return stretch{}
	}
	l.filling.at = l.openAt
	next := s.startOf(l.openAt) + s.size
	from := max(l.filling.to, next)
	if grown > fillEvery+prepared || from == next+s.size || !s.blank.has(next) {
		return stretch{}
	}
	l.filling.to = min(from+fillStep, next+s.size)
	return stretch{from, l.filling.to}
}

// fill needs no sync, and failing costs only time. Nothing beyond the log's end is of any value.
func (s *segments) fill(part stretch) {
	if part.from == part.to {
		return
	}
	f, err := s.fs.Open(s.path(part.from), disk.Direct)
	if err != nil {
		return
	}
	defer f.Close()
	for pos := part.from; pos < part.to; pos += prepared {
		if !s.fillAt(f, pos, min(prepared, part.to-pos)) {
			return
		}
	}
}

func (s *segments) fillAt(f disk.File, pos, size int64) (done bool) {
	b := &s.blank
	b.zeroing.Lock()
	defer b.zeroing.Unlock()
	if s.startOf(pos) <= b.entered {
		return false
	}
	if _, err := f.WriteAt(zeros()[:size], pos%s.size); err != nil {
		return false
	}
	if (pos+size)%s.size == 0 {
		b.remove(s.startOf(pos))
	}
	return true
}

// findBlank looks at the last block of each segment that the log has yet to fill.
func (s *segments) findBlank(logEnd int64) {
	block := make([]byte, blockSize)
	for start := s.startOf(logEnd); start < s.end.Load(); start += s.size {
		if s.blank.has(start) {
			continue
		}
		f, err := s.fs.Open(s.path(start), disk.Scattered)
		if err != nil {
			continue
		}
		if readPart(f, block, s.size-blockSize) == nil && slices.Max(block) == 0 {
			s.blank.add(start)
		}
		_ = f.Close() // nothing was written
	}
}
