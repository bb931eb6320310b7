package backup

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/commit"
)

// A time stands for a state only as far as the stamps rise with the index. Where they fall far, a clock was wrong,
// and nothing tells whether it was fast before or slow after.

// stampSlack is how far a stamp may fall, in microseconds, with right clocks: one that is read from a replica's log is
// of the proposal, and the one before may be of its commit.
const stampSlack = int64(2 * time.Second / time.Microsecond)

// storeSlack is how long after its start an upload of a few bytes may be stored, with right clocks.
const storeSlack = 15 * time.Second

var errClock = errors.New("a node's clock was wrong, so that time does not tell which writes came before it")

// stamps calls visit with the index and time of each change in a log that follows an index. It passes over damage.
func (a *Archive) stamps(ctx context.Context, log Object, after uint64, visit func(Point)) error {
	err := a.readLog(ctx, log, after, func(run io.Reader) error {
		for c, err := range commit.Decode(run) {
			if err != nil {
				return err
			} else if c.Index > after {
				visit(Point{Index: c.Index, Time: c.Time})
			}
		}
		return nil
	})
	if errors.Is(err, ErrDamaged) {
		return nil
	}
	return err
}

// markAt returns the state that a history had at a time, or nil if that is not saved.
func (a Catalog) markAt(ctx context.Context, h *History, at At) (_ *Mark, err error) {
	chain, gap := h.chainTo(at)
	if gap != nil {
		return nil, nil
	}
	reached := chain.End()
	if i := slices.IndexFunc(chain, func(o Object) bool { return !at.includes(o.To) }); i > 0 {
		reached = chain[i-1].To
		err = a.stamps(ctx, chain[i], reached.Index, func(p Point) {
			if at.includes(p) {
				reached = p
			}
		})
	}
	return new(h.Mark(reached)), err
}

// checkClocks fails with a [Gap] if the stamps around the state that a replay to a time has reached are in doubt.
// If it has stopped at a change that was only dated late, the result is the index that it must go on to, and else zero.
func (r *replay) checkClocks(ctx context.Context, a *Archive, h *History, chain Chain) (due uint64, _ error) {
	if r.target.Time.IsZero() {
		return 0, nil
	}
	gap := func(before, after Point) error {
		return &Gap{Name: h.Name, Cause: errClock, Before: new(h.Mark(before)), After: new(h.Mark(after))}
	}
	highest, witnessed := r.highest, false
	var later []Point
	for _, o := range slices.Concat(h.Bases, h.Logs) {
		if o.To.Index > r.reached.Index {
			later = append(later, o.To)
		} else if o.Kind == Log && o.To.Index <= chain[0].To.Index && o.To.Time > highest.Time {
			highest = o.To
		}
		witnessed = witnessed || o.To.Index >= r.reached.Index && !o.stored.IsZero() && o.stored.Before(r.target.Time)
	}
	if r.reached.Time < highest.Time-stampSlack && !witnessed { // its last change may have come after the time
		return 0, gap(highest, r.reached)
	}

	// The first change that is left out may have come before it.
	var next, furthest Point
	lowest := time.Now().UnixMicro()
	see := func(p Point) {
		if next.Index == 0 {
			next, furthest = p, p
		}
		if lowest = min(lowest, p.Time); r.target.includes(p) && p.Index > furthest.Index {
			furthest = p
		}
	}
	rest := slices.DeleteFunc(slices.Clone(chain), func(o Object) bool { return o.To.Index <= r.reached.Index })
	for i, log := range rest {
		if i >= 2 && r.target.Time.Sub(time.UnixMicro(rest[i-1].To.Time)).Abs() > commit.LatestStamp {
			break
		}
		if err := a.stamps(ctx, log, r.reached.Index, see); err != nil {
			return 0, err
		}
	}
	if next.Index == 0 {
		return 0, nil
	}
	for _, p := range later {
		if p.Index > next.Index {
			see(p)
		}
	}
	if lowest < next.Time-stampSlack {
		return 0, gap(r.reached, furthest)
	}
	if r.target.includes(furthest) && next.Time-furthest.Time <= commit.LatestStamp.Microseconds() {
		return furthest.Index, nil // which may have been acknowledged by then, and all before it had been proposed
	}
	return 0, nil
}

// mayFollow reports whether one of a history's lists may be from after a time, in spite of its stamp. The store got it
// only later, and either the stamps fall, or the store's times are not those of a copy and show a slow clock.
func (h *History) mayFollow(list Object, t time.Time) bool {
	earlier := h.Documents[:slices.Index(h.Documents, list)]
	late := list.stored.Sub(time.UnixMicro(list.To.Time)) > storeSlack
	return !t.IsZero() && list.stored.After(t) && slices.ContainsFunc(earlier, func(o Object) bool {
		return list.To.Time < o.To.Time-stampSlack || late && !o.stored.After(t)
	})
}

// mayOutlast is mayFollow for a life's end. Listed says that the lists of that time still have it.
func (l *Life) mayOutlast(t time.Time, listed bool) bool {
	if t.IsZero() || slices.ContainsFunc(l.Finals, func(o Object) bool { return !o.stored.After(t) }) {
		return false
	}
	ended := earliest(l.Finals)
	return listed && l.endStoredLate || slices.ContainsFunc(slices.Concat(l.Logs, l.Documents[:min(len(l.Documents), 1)]),
		func(o Object) bool { return ended < o.To.Time-stampSlack })
}
