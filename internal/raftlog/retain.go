package raftlog

import "slices"

// A consumer of the log, such as a backup, may be behind a stream's base. It can use the entries that it lacks only
// together with an earlier base, which says what they apply to. So a stream remembers its earlier bases until the
// consumer has released the entries that follow them, and the log can be told to hold both.
//
// Nothing of this is written. Open remembers every base that it finds with its entries.

// retained is a stream's part in that.
type retained struct {
	// released is the last entry that the consumer is known not to need.
	released uint64
	// earlier ascend, and lie below the stream's base.
	earlier []earlierBase
}

type earlierBase struct {
	Base
	pos int64 // of the batch that has its record
}

// retention is the log's part.
type retention struct {
	noConsumer bool
	holdUpTo   int64
	confined   bool
	// held says that the last trim stopped for the consumer, and unfinished that it ran out of visits.
	held, unfinished bool
}

// SetConsumer says whether there is one, as is assumed at first. If not, earlier bases are forgotten.
func (l *Log) SetConsumer(present bool) {
	if !present && !l.noConsumer {
		for _, s := range l.streams {
			s.earlier = nil
			s.dropSpentSpill()
		}
	}
	l.noConsumer = !present
}

// Hold has Maintain and Shrink free nothing that the consumer may need, unless the log is larger than size. A log that
// is confined, as on a full disk, holds that within the files that it has.
func (l *Log) Hold(size int64, confined bool) { l.holdUpTo, l.confined = size, confined }

// Cramped reports whether another n bytes would leave a log that is confined and held only the files that it keeps for
// starts and elections. It should then take no more than it would if it were [Log.Full].
func (l *Log) Cramped(n int) bool {
	return l.confined && l.held && l.Left()-int64(n) < reserveSegments/2*l.segments.size
}

// awaitsOwnFiles reports whether a confined log is going to get files back, and so makes no spare ones.
func (l *Log) awaitsOwnFiles() bool {
	freeing := l.segments.first.Load()+l.segments.size <= l.spans[0].start
	return l.confined && l.holdUpTo > 0 && !l.starved && (l.held || l.unfinished || freeing)
}

// Held reports whether the last Maintain would have freed more but for that.
func (l *Log) Held() bool { return l.held }

// Release says that the consumer needs no entry of a group up to an index.
func (l *Log) Release(group, index uint64) {
	if s := l.streams[group]; s != nil {
		s.released = max(s.released, index)
		s.pruneEarlier()
		s.dropSpentSpill()
	}
}

// Retains reports whether a group has an earlier base.
func (l *Log) Retains(group uint64) bool {
	s := l.streams[group]
	return s != nil && len(s.earlier) > 0
}

// Released returns the highest index that [Log.Release] has been given since Open.
func (s *Stream) Released() uint64 { return s.released }

// Bases returns the earlier bases and then the latest. All entries that follow each are readable.
func (s *Stream) Bases() (bases []Base) {
	for _, b := range s.earlier {
		bases = append(bases, b.Base)
	}
	return append(bases, s.base)
}

// rememberBase comes just before the base moves to an index. Past empty entries, the next one serves as well.
func (s *Stream) rememberBase(next uint64) {
	if !s.log.noConsumer && s.basePos != nowhere && s.Bytes(s.base.Index+1, next+1) > 0 {
		s.earlier = append(s.earlier, earlierBase{s.base, s.basePos})
	}
}

// pruneEarlier forgets those that have lost their entries, and those after which the consumer has passed another base.
func (s *Stream) pruneEarlier() {
	from := max(s.first, 1) - 1
	for _, b := range s.earlier {
		if b.Index <= s.released {
			from = max(from, b.Index)
		}
	}
	s.earlier = slices.DeleteFunc(s.earlier, func(b earlierBase) bool { return b.Index < from || b.Index >= s.base.Index })
	if len(s.earlier) == 0 || s.base.Index <= s.released {
		s.earlier = nil
	}
}

// holds reports whether the log before pos must stay for the stream's consumer.
func (s *Stream) holds(pos int64) bool {
	if len(s.earlier) == 0 || s.log.Size() > s.log.holdUpTo {
		return false
	}
	oldest := s.earlier[0]
	return oldest.pos < pos || s.entries[oldest.Index+1-s.first].pos < pos
}
