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
// Large batches gain too little for twice the bytes. See journal/decisions/quiet-nodes.md.
const (
	smallBatch = 32 << 10
	// prepared is the most that a cloud's volume counts as one operation.
	prepared = 256 << 10
)

var zeros = sync.OnceValue(func() []byte { return disk.Aligned(prepared) })

// blankSpace is only a hint. If it is wrong, time is lost and nothing else.
type blankSpace struct {
	mu sync.Mutex
	// segments has the starts of those that have not been filled once.
	segments []int64
	// from is where the last zeros end. It belongs to the batch being written.
	from int64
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
