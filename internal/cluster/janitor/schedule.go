package janitor

import (
	"sync"
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft"
)

// A schedule says which replicas to check when. It is handed the time, and does no I/O.
type schedule struct {
	mu    sync.Mutex
	due   map[uint64]chore // one for each group at most
	sweep time.Time        // when the next is due; zero if none is
	swept time.Time
	// troubles holds why the last check of a group did not settle it, if that is worth a word.
	troubles map[uint64]error
}

func newSchedule() *schedule {
	return &schedule{due: map[uint64]chore{}, troubles: map[uint64]error{}}
}

type chore struct {
	at      time.Time
	doubted bool // ask the group's leader even if the directory sees nothing wrong
}

func (sc *schedule) add(now time.Time, group uint64, delay time.Duration, doubted bool) {
	sc.mu.Lock()
	defer sc.mu.Unlock()
	// Rounding makes a stream of chores fall due in batches.
	next := chore{now.Add(now.Add(delay).Round(delay / 2).Sub(now)), doubted}
	if old, ok := sc.due[group]; ok {
		next.doubted = next.doubted || old.doubted
		if old.at.Before(next.at) {
			next.at = old.at
		}
	}
	sc.due[group] = next
}

func (sc *schedule) sweepSoon(now time.Time) {
	sc.mu.Lock()
	defer sc.mu.Unlock()
	if sc.sweep.IsZero() {
		sc.sweep = now.Add(max(sweepDelay, sweepGap-now.Sub(sc.swept)))
	}
}

// take returns the work that is due, and whether any remains.
func (sc *schedule) take(now time.Time) (chores map[uint64]chore, sweep, more bool) {
	sc.mu.Lock()
	defer sc.mu.Unlock()
	chores = map[uint64]chore{}
	for group, c := range sc.due {
		if !c.at.After(now) {
			chores[group] = c
			delete(sc.due, group)
		}
	}
	if sweep = !sc.sweep.IsZero() && !sc.sweep.After(now); sweep {
		sc.sweep, sc.swept = time.Time{}, now
	}
	return chores, sweep, len(sc.due) > 0 || !sc.sweep.IsZero()
}

// note takes the outcome of some checks, and returns one of the troubles that remain, or nil. A
// chore with no replica among them was for one that has gone.
func (sc *schedule) note(chores map[uint64]chore, checked []multiraft.Status, troubles []error) error {
	sc.mu.Lock()
	defer sc.mu.Unlock()
	for group := range chores {
		delete(sc.troubles, group)
	}
	for i, s := range checked {
		if delete(sc.troubles, s.Group); troubles[i] != nil {
			sc.troubles[s.Group] = troubles[i]
		}
	}
	for _, err := range sc.troubles {
		return err
	}
	return nil
}
