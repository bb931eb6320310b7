package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/format"
)

// A listing cannot tell a database that was idle from one whose last writes were never saved, or have been lost since.
// So the cluster says how far the archive is whole, in two kinds of object that it overwrites:
//
//	ARCHIVE/coverage     up to what time every acknowledged write was saved, for each range of names
//	ARCHIVE/heads/NODE   where the histories end of the databases that the node leads (heads.go)
//
// Each only claims what was true when it was written, so one that is old or lost claims less. Whoever answers for a
// moment without a leader to ask goes by them, through a [Record].

const coverageKey = "coverage"

// Hashes is above every [Listed.Hash].
const Hashes = 1 << 32

// A Span says that the databases whose hashes lie in [From, To) were saved up to a Time, in Unix microseconds.
type Span struct {
	From uint64 `json:"from"`
	To   uint64 `json:"to"`
	Time int64  `json:"time"`
}

// maxLate bounds the spans of a [Coverage].
const maxLate = 4096

// A Coverage says that every write, creation and deletion which was acknowledged before its Time is saved, but for the
// spans that are Late.
type Coverage struct {
	Format int   `json:"format"`
	Time   int64 `json:"time"`
	// Sent is when its upload began.
	Sent int64  `json:"sent"`
	Late []Span `json:"late,omitempty"`
	// Heads are the nodes that have saved theirs.
	Heads []string `json:"heads,omitempty"`
}

// upTo returns the time up to which all hashes in [from, to) are saved.
func (c *Coverage) upTo(from, to uint64) int64 {
	t := c.Time
	for _, s := range c.Late {
		if s.From < to && from < s.To {
			t = min(t, s.Time)
		}
	}
	return t
}

// lastCoverage is zero if the archive has none that can be read.
func (a Catalog) lastCoverage(ctx context.Context) (c Coverage, _ error) {
	switch err := a.getJSON(ctx, coverageKey, &c); {
	case a.lacks(ctx, coverageKey, err):
		return Coverage{}, nil
	case err == nil && c.Format > format.Coverage:
		return c, fmt.Errorf("%s is %w", coverageKey, disk.ErrUnknownFormat)
	default:
		return c, err
	}
}

// ErrRolledBack means that the store has lost a coverage, and so perhaps what that told of.
var ErrRolledBack = errors.New("the store has gone back to an earlier state")

// raceTime is how much later one coverage may land than another that was sent after it.
const raceTime = 5 * time.Second

// PutCoverage replaces the last, given the latest Sent that the store is known to have taken. A span that is Late keeps
// the time that it had, if that is later.
func (a Catalog) PutCoverage(ctx context.Context, c Coverage, taken int64) error {
	last, err := a.lastCoverage(ctx)
	if err != nil {
		return err
	} else if taken != 0 && last.Sent < taken-raceTime.Microseconds() {
		return ErrRolledBack
	}
	if c.Format, c.Late = format.Coverage, slices.Clone(c.Late); len(c.Late) > maxLate {
		c.Late = []Span{{0, Hashes, c.upTo(0, Hashes)}}
	}
	for i, s := range c.Late {
		c.Late[i].Time = max(s.Time, last.upTo(s.From, s.To))
	}
	return a.putJSON(ctx, coverageKey, c)
}

// A Record is all that an archive says of how far it is whole. It must be read before what it is compared with is listed.
type Record struct {
	coverage           Coverage
	started            int64
	stored, beatStored time.Time // by the store's clock
	heads              map[uint64]Head
	Beat               Beat
	// Kept is false for an archive that was written before cluster version 5, which says next to nothing.
	Kept bool
	// Contested says that two clusters have each been its writer.
	Contested bool
	// Unread is why the loss of some objects might not show, if it might not.
	Unread error
}

// Record reads the archive's.
func (a Catalog) Record(ctx context.Context) (*Record, error) {
	c, err := a.lastCoverage(ctx)
	if err != nil {
		return nil, err
	}
	r := &Record{coverage: c, started: a.Started.UnixMicro(), Kept: c.Format != 0, heads: map[uint64]Head{}}
	if err := r.date(ctx, a); err != nil {
		return nil, err
	}
	if r.Contested, err = a.contested(ctx); err != nil {
		return nil, err
	}
	if r.Beat, err = a.LastBeat(ctx); err != nil {
		return nil, err
	}
	for group, index := range r.Beat.Saved {
		r.heads[group] = Head{Group: group, File: index}
	}
	return r, r.readHeads(ctx, a)
}

// date notes when the store took the coverage.
func (r *Record) date(ctx context.Context, a Catalog) error {
	items, err := a.store.List(ctx, "")
	for _, item := range items {
		if item.Name == coverageKey {
			r.stored = item.Stored
			r.EndsBy(time.Now())
		} else if item.Name == beatKey {
			r.beatStored = item.Stored
		} else if item.Name == keyName {
			r.started = min(r.started, item.Stored.Add(storedGrain).UnixMicro())
		}
	}
	return err
}

// EndsBy is told a time after which the cluster cannot have run. A coverage that is later shows that the nodes' clocks were
// fast, so the store's is taken in their place. Otherwise that one may be the one that is wrong.
func (r *Record) EndsBy(t time.Time) {
	if time.UnixMicro(r.coverage.Time).After(t.Add(storedGrain)) {
		r.coverage.Time = min(r.coverage.Time, r.stored.Add(storedGrain).UnixMicro())
	}
}

// LastAlive returns when the archive last heard from its cluster, by the clock of the coverage. It goes by the store's
// times, so that no other node's clock matters.
func (r *Record) LastAlive(view *PackView) time.Time {
	if r.coverage.Format == 0 {
		return time.UnixMicro(r.Beat.LastAlive(view))
	}
	since := max(r.beatStored.Sub(r.stored), 0)
	for _, p := range view.Packs {
		since = max(since, p.stored.Sub(r.stored))
	}
	return time.UnixMicro(r.coverage.Time).Add(since)
}

// WholeUpTo returns the time before which all that was acknowledged of the names in [from, to) was saved. Whatever is
// saved at all has what came before the archive's start.
func (r *Record) WholeUpTo(from, to uint64) time.Time {
	return time.UnixMicro(max(r.coverage.upTo(from, to), r.started)).UTC()
}

// Latest is the highest WholeUpTo.
func (r *Record) Latest() time.Time { return time.UnixMicro(max(r.coverage.Time, r.started)).UTC() }

// CoverEvery is how often a live cluster saves its coverage.
const CoverEvery = 20 * time.Second

// MayYetCover reports whether a cluster that is alive would soon say more about a time.
func (r *Record) MayYetCover(t time.Time) bool {
	return r.Kept && r.Latest().Before(t) && time.Since(r.Latest()).Abs() < 2*CoverEvery
}

// Unsaved returns why a life may lack writes from before a time, or nil. The hash is that of its name.
func (r *Record) Unsaved(l *Life, hash uint64, t time.Time) error {
	whole, at := r.WholeUpTo(hash, hash+1), At{Time: t}
	if !whole.Before(t) || l.Passes(at) || l.outlasts(at) && l.EndKnown() {
		return nil
	}
	return fmt.Errorf("it is only known to be saved up to %s", whole.Format(time.RFC3339Nano))
}

// Unlisted returns the share of all names for which none of some lists would have a database.
func Unlisted(lists []*List) float64 {
	var covered, end uint64
	for _, l := range slices.SortedFunc(slices.Values(lists), func(a, b *List) int { return cmp.Compare(a.From, b.From) }) {
		if from := max(l.From, end); l.To > from {
			covered, end = covered+l.To-from, l.To
		}
	}
	return 1 - float64(covered)/Hashes
}
