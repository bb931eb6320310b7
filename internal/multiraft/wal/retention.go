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
	// releasePatience is how long one that is nearly full waits for that. Writes may be refused meanwhile.
	releasePatience = 10 * time.Second
)

// consumer is what the log knows of the consumer of committed changes.
type consumer struct {
	retention commit.Retention
	press     func()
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

// Retain says what the log does for the consumer of committed changes.
func (w *Writer) Retain(r commit.Retention) {
	w.budget.retention = r
	w.log.SetConsumer(r != commit.NoConsumer)
	w.log.Hold(w.toHold())
}

// toHold returns how large the log may grow for that consumer's sake. One that does not answer gets as much as
// a follower that is away.
func (w *Writer) toHold() int64 {
	switch {
	case w.budget.retention != commit.UntilReleased || w.space.Full():
		return 0
	case w.waitedInVain():
		return w.budget.share(keptForLag)
	}
	return math.MaxInt64
}

func (w *Writer) waitedInVain() bool {
	return w.budget.overdue && w.loop.Since(w.budget.overdueAt) > releasePatience
}

// watchHold follows each attempt to free the log.
func (w *Writer) watchHold() {
	b := &w.budget
	if lately := w.loop.Since(b.loggedAt) < burstTime; !lately || w.totals.Bytes-b.logged > b.share(1.0/8) {
		b.logged, b.loggedAt, b.burst = w.totals.Bytes, w.loop.Now(), lately
	}
	if (b.burst || w.log.Size() > b.share(pressAt)) && w.log.Held() && b.press != nil {
		b.press()
	}
	if overdue := w.log.Held() && w.log.Size() > b.share(keptForLag); overdue && !b.overdue {
		b.overdue, b.overdueAt = true, w.loop.Now()
	} else if !overdue && !w.waitedInVain() {
		b.overdue = false
	}
}

// Release is [raftlog.Log.Release]. It shows that the consumer is worth waiting for again.
func (w *Writer) Release(group, index uint64) {
	if w.log.Release(group, index); w.log.Size() <= w.budget.share(pressAt) {
		w.budget.overdue = false
	}
}

// Retains is [raftlog.Log.Retains].
func (w *Writer) Retains(group uint64) bool { return w.log.Retains(group) }

// AwaitsRelease reports whether the consumer is waited for, and may still need an entry up to an index.
func (s *Stream) AwaitsRelease(index uint64) bool {
	return s.w.budget.retention == commit.UntilReleased && s.stored.Released() < index
}
