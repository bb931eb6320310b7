// Package upkeep keeps track of a node's background work that is failing, so that none fails in
// silence: it logs each kind of failure, and lists those that last.
package upkeep

import (
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"
)

const (
	// grace is how long work must go on failing to be worth a word. Any election fails some.
	grace = 5 * time.Second
	// logEvery is how often a failure that lasts is logged again.
	logEvery = time.Minute
)

// Tracker is safe for concurrent use.
type Tracker struct {
	log *slog.Logger

	mu      sync.Mutex
	failing map[string]*failure // by job
}

type failure struct {
	err      error
	since    time.Time
	loggedAt time.Time // zero during the grace
}

// NewTracker returns a tracker with nothing failing.
func NewTracker(log *slog.Logger) *Tracker {
	return &Tracker{log: log, failing: map[string]*failure{}}
}

// Note records how an attempt at a job ended. A job is a fixed phrase, such as "splitting the
// directory". Whoever notes an error must try again, and note nil on success or once there is
// nothing left to do.
func (t *Tracker) Note(job string, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	f, now := t.failing[job], time.Now()
	switch {
	case err == nil:
		if f != nil && !f.loggedAt.IsZero() {
			t.log.Info("upkeep works again", "job", job)
		}
		delete(t.failing, job)
	case f == nil:
		t.failing[job] = &failure{err: err, since: now}
	default:
		f.err = err
		if now.Sub(f.since) >= grace && now.Sub(f.loggedAt) >= logEvery {
			f.loggedAt = now
			t.log.Warn("upkeep is failing, and will be tried again", "job", job, "error", err)
		}
	}
}

// Failures returns a line for each job that has gone on failing, in order.
func (t *Tracker) Failures() (lines []string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for job, f := range t.failing {
		if !f.loggedAt.IsZero() {
			lines = append(lines, fmt.Sprintf("%s: %v", job, f.err))
		}
	}
	slices.Sort(lines)
	return lines
}
