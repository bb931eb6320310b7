package healing

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	flotilla "github.com/flotilla-db/flotilla/clients/go"
)

// A stream is a load on databases of its own, and the record of its calls.
type stream struct {
	*load
	names []string
	dbs   []*sql.DB
	holds float64 // calls a second; in a mix, its share of them

	underWay atomic.Int64
	mu       sync.Mutex
	calls    []record // by ref
}

// A record is what became of a call.
type record struct {
	database     int
	began, ended time.Time // the latter is zero while it is under way
	err          error
}

func (r record) succeeded() bool { return !r.ended.IsZero() && r.err == nil }

var errNotMade = fmt.Errorf("the test has too many calls under way: %w", flotilla.ErrNotApplied)

// begin records a call, and returns what makes it.
func (s *stream) begin(database int, due time.Time) func() {
	s.mu.Lock()
	defer s.mu.Unlock()
	ref, isTooMany := len(s.calls), s.underWay.Add(1) > int64(s.most.get())
	s.calls = append(s.calls, record{database: database, began: due})
	return func() {
		defer s.underWay.Add(-1)
		err := errNotMade
		if !isTooMany {
			err = s.call(context.Background(), s.dbs[database], ref)
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		s.calls[ref].ended, s.calls[ref].err = time.Now(), err
	}
}

func (s *stream) record() []record {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.calls)
}

// offer begins calls at an even rate, whatever becomes of them, on the first so many databases, until it is stopped.
func (s *stream) offer(rate float64, databases int) (stop func()) {
	var stopped atomic.Bool
	var offering sync.WaitGroup
	offering.Go(func() {
		for due := time.Now(); !stopped.Load(); time.Sleep(time.Millisecond) {
			for ; !due.After(time.Now()) && !stopped.Load(); due = due.Add(time.Duration(float64(time.Second) / rate)) {
				go s.begin(rand.N(databases), due)()
			}
		}
	})
	return func() {
		stopped.Store(true)
		offering.Wait()
	}
}

// fewest calls show that a stream has healed.
const fewest = 3

// hasHealed returns nil once the calls that began before a time have ended, and 99% of a later second's have succeeded.
func (s *stream) hasHealed(since time.Time) error {
	calls := s.record()
	if waiting := slices.IndexFunc(calls, func(r record) bool { return r.ended.IsZero() }); waiting >= 0 {
		if !calls[waiting].began.After(since) {
			return fmt.Errorf("%d %s are under way, some since the trouble", s.underWay.Load(), s.name)
		}
		calls = calls[:waiting]
	}
	last := calls[max(0, len(calls)-fewest):]
	if len(last) < fewest {
		return fmt.Errorf("too few %s have ended", s.name)
	}
	from := last[0].began.Add(-time.Second)
	if w := windowOf(calls, from, time.Now()); from.Before(since) || w.succeeded*100 < w.begun*99 {
		return fmt.Errorf("the latest %s: %v", s.name, w)
	}
	return nil
}

// audit takes the number of lines of each ref, by database. All calls must have ended.
func (s *stream) audit(lines []map[int]int) error {
	for ref, r := range s.record() {
		got := lines[r.database][ref]
		delete(lines[r.database], ref)
		var allowed []int
		switch {
		case errors.Is(r.err, errWrong):
		case s.onlyReads, errors.Is(r.err, flotilla.ErrNotApplied):
			allowed = []int{0}
		case r.err == nil:
			allowed = []int{2}
		case errors.Is(r.err, flotilla.ErrOutcomeUnknown):
			allowed = []int{0, 2}
		}
		if !slices.Contains(allowed, got) {
			return fmt.Errorf("%s has %d lines of call %d, which returned: %v", s.names[r.database], got, ref, r.err)
		}
	}
	if i := slices.IndexFunc(lines, func(m map[int]int) bool { return len(m) > 0 }); i >= 0 {
		return fmt.Errorf("%s has lines that no call has written: %v", s.names[i], lines[i])
	}
	return nil
}

// A window sums up the calls that began within some time, and counts those that were served in it.
type window struct {
	seconds                  float64
	begun, succeeded, served int
	waiting                  int             // at its end, whenever they began
	times                    []time.Duration // of those that succeeded, in order
	failure                  error           // one of them
}

func windowOf(calls []record, from, to time.Time) window {
	w := window{seconds: to.Sub(from).Seconds()}
	for _, r := range calls {
		if !r.began.Before(to) {
			continue
		}
		if r.ended.IsZero() || r.ended.After(to) {
			w.waiting++
		} else if r.err == nil && r.ended.After(from) {
			w.served++
		}
		if r.began.Before(from) {
			continue
		}
		if w.begun++; r.succeeded() {
			w.succeeded, w.times = w.succeeded+1, append(w.times, r.ended.Sub(r.began))
		} else if r.err != nil && (w.failure == nil || w.failure == errNotMade) {
			w.failure = r.err
		}
	}
	slices.Sort(w.times)
	return w
}

// percentile takes times in order.
func percentile(times []time.Duration, p int) time.Duration {
	if len(times) == 0 {
		return 0
	}
	return times[(len(times)-1)*p/100].Round(100 * time.Microsecond)
}

// isWithin reports whether 99% have succeeded within a time.
func (w window) isWithin(limit time.Duration) bool {
	quick, _ := slices.BinarySearch(w.times, limit)
	return quick*100 >= w.begun*99
}

func (w window) String() string {
	text := fmt.Sprintf("%.1f/s begun, %.1f/s served, %d of %d succeeded (p50 %v, p99 %v), %d waiting", float64(w.begun)/w.seconds,
		float64(w.served)/w.seconds, w.succeeded, w.begun, percentile(w.times, 50), percentile(w.times, 99), w.waiting)
	if w.failure != nil {
		text += fmt.Sprintf("; %.170v", w.failure)
	}
	return text
}
