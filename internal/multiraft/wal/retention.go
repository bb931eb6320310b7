package wal

import "github.com/flotilla-db/flotilla/internal/commit"

// Retain says what the log does for the consumer of committed changes.
func (w *Writer) Retain(r commit.Retention) {
	w.budget.retention = r
	w.log.SetConsumer(r != commit.NoConsumer)
	w.log.Hold(w.toHold())
}

// toHold returns how large the log may grow for that consumer's sake: as for a follower that is away.
func (w *Writer) toHold() int64 {
	if w.budget.retention != commit.UntilReleased || w.space.Full() {
		return 0
	}
	return w.budget.share(keptForLag)
}

// Release is [raftlog.Log.Release].
func (w *Writer) Release(group, index uint64) { w.log.Release(group, index) }

// Retains is [raftlog.Log.Retains].
func (w *Writer) Retains(group uint64) bool { return w.log.Retains(group) }

// AwaitsRelease reports whether the consumer is waited for, and may still need an entry up to an index.
func (s *Stream) AwaitsRelease(index uint64) bool {
	return s.w.budget.retention == commit.UntilReleased && s.stored.Released() < index
}
