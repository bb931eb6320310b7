// Package timer owns waits that are shorter than the runtime's timers can keep.
//
// The runtime rounds an idle process's wait up to a millisecond, and a small node has the kernel add
// up to two more (journal/timer-slack.md). That is several rounds.
package timer

import "time"

// A Timer sends on C once its time has come. It may also send when a time that has since been
// replaced came, so its user must look at the clock. One goroutine at a time may use it.
type Timer struct {
	C <-chan struct{}

	due      time.Time
	precise  *kernelTimer // nil if there is none to be had
	fallback *time.Timer
}

// New returns a Timer that is not set. It must be closed.
func New() *Timer {
	c := make(chan struct{}, 1)
	fire := func() {
		select {
		case c <- struct{}{}:
		default:
		}
	}
	t := &Timer{C: c, precise: newKernelTimer(fire), fallback: time.AfterFunc(time.Hour, fire)}
	t.fallback.Stop()
	return t
}

// Set has the timer fire at due, and not at any time that it was set for before.
func (t *Timer) Set(due time.Time) {
	wait := time.Until(due)
	if due.Equal(t.due) && wait > 0 {
		return
	}
	if t.due = due; t.precise == nil || !t.precise.set(max(wait, 1)) {
		t.fallback.Reset(wait)
	}
}

// Close releases the timer.
func (t *Timer) Close() {
	if t.fallback.Stop(); t.precise != nil {
		t.precise.close()
	}
}
