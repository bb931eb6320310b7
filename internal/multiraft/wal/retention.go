package wal

import (
	"math"
	"time"

	"github.com/flotilla-db/flotilla/internal/commit"
)

const (
	// From pressAt of its capacity, a log that is held asks the consumer to take what it needs. It does so at any
	// size once it has grown by an eighth of that within burstTime.
	pressAt, burstTime = 3.0 / 4, time.Second
	// One that is nearly full waits releasePatience for a consumer that gives no sign of life, and longestHold for any.
	// Writes may be refused meanwhile.
	releasePatience, longestHold = 10 * time.Second, time.Minute
)

// consumer is what the log knows of the consumer of committed changes.
type consumer struct {
	retention commit.Retention
	press     func()
	heardAt   time.Duration // when it last said what to retain
	// overdue says that the log has been held while nearly full, since overdueAt.
	overdue   bool
	overdueAt time.Duration
	// The log had grown by logged at loggedAt, and burst says that its last eighth had taken under burstTime.
	logged   int64
	loggedAt time.Duration
	burst    bool
}

// OnPress names a function that must not block, and is called again and again while the log needs room that it holds
// for the consumer. It may be nil.
func (w *Writer) OnPress(press func()) { w.budget.press = press }

// Retain says what the log does for the consumer of committed changes. To repeat that is a sign of life.
func (w *Writer) Retain(r commit.Retention) {
	w.budget.retention, w.budget.heardAt = r, w.loop.Now()
	w.log.SetConsumer(r != commit.NoConsumer)
	w.log.Hold(w.toHold(), w.Starved())
}

// toHold returns how large the log may grow for that consumer's sake. One that does not answer gets as much as
// a follower that is away. A log that can make no other file lets go just before it could no longer record that.
// No write brings it there, and no vote: see [Writer.RoomForSystem] and [Writer.awaitsRelease].
func (w *Writer) toHold() int64 {
	lastChance := w.cannotGrow() && w.log.Left()-int64(w.log.Buffered()) < w.keptForStarts()/4
	switch {
	case w.budget.retention != commit.UntilReleased || lastChance:
		return 0
	case !w.waitedInVain():
		return math.MaxInt64
	case w.Starved():
		return 0
	}
	return w.budget.share(keptForLag)
}

// awaitsRelease reports whether nothing may be written for now, not even a vote. Each batch takes a block however little
// it holds, and a few more would leave the log no choice but to let go. So the records gather in one.
func (w *Writer) awaitsRelease() bool {
	return w.budget.overdue && w.log.Held() && !w.waitedInVain() && !w.loop.Draining() &&
		w.cannotGrow() && w.log.Left() < w.keptForStarts()*7/16
}

func (w *Writer) waitedInVain() bool {
	b := &w.budget
	return b.overdue && (w.loop.Since(max(b.overdueAt, b.heardAt)) > releasePatience || w.loop.Since(b.overdueAt) > longestHold)
}

// watchHold follows each attempt to free the log.
func (w *Writer) watchHold() {
	b := &w.budget
	if lately := w.loop.Since(b.loggedAt) < burstTime; !lately || w.totals.Bytes-b.logged > b.share(1.0/8) {
		b.logged, b.loggedAt, b.burst = w.totals.Bytes, w.loop.Now(), lately
	}
	needsRoom := b.burst || w.log.Size() > b.share(pressAt) || w.Starved()
	if needsRoom && w.log.Held() && b.press != nil {
		b.press()
	}
	if overdue := w.log.Held() && w.log.Size() > b.share(keptForLag) || w.log.Cramped(0); overdue && !b.overdue {
		b.overdue, b.overdueAt = true, w.loop.Now()
	} else if !overdue && !w.waitedInVain() {
		b.overdue = false
	}
}

// Release is [raftlog.Log.Release]. It shows that the consumer is worth waiting for again.
func (w *Writer) Release(group, index uint64) {
	if w.log.Release(group, index); w.log.Size() <= w.budget.share(pressAt) && !w.log.Cramped(0) {
		w.budget.overdue = false
	}
}

// Retains is [raftlog.Log.Retains].
func (w *Writer) Retains(group uint64) bool { return w.log.Retains(group) }

// AwaitsRelease reports whether the consumer is waited for, and may still need an entry up to an index.
func (s *Stream) AwaitsRelease(index uint64) bool {
	return s.w.budget.retention == commit.UntilReleased && s.stored.Released() < index
}
