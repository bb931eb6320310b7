// Package consumers owns the two programs that follow the change feed of a fleet: [Mirror] and [Send].
//
// Each keeps its cursors in a SQLite file, and may be killed at any moment. A database has one step under way at a
// time, so its commits are dealt with in order. One that fails or hangs waits by itself, and holds up no other.
// Whatever a consumer cannot learn is lag, and with Once an error.
package consumers

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/flotilla-db/flotilla/internal/client"
	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/cluster/feeds"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/database/feed"
)

// A Cluster is what a consumer needs of a *client.Client.
type Cluster interface {
	Changed(ctx context.Context, after string) (feeds.Changes, error)
	Changes(ctx context.Context, name, after string, limit int, page client.Buffer) error
	LastChanges(ctx context.Context, name string, last int, page client.Buffer) error
	Export(ctx context.Context, db cluster.Ref, w io.Writer) error
}

// Options are common to the consumers.
type Options struct {
	Cluster Cluster
	// Once ends the consumer when it has dealt with all that was committed before it began.
	Once bool
	// Progress is told how many are done of the databases that were due at the start. It may be nil.
	Progress   func(done, total int)
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

const (
	// These bound the steps that run: of sound databases, of those whose last has failed, and of those that are to be copied.
	maxFresh, maxAgain, maxCopies = 2048, 512, 256
	// listPause is the least time between two lists, and so between two reads of a busy database.
	listPause = 500 * time.Millisecond
	// A database waits twice as long after each failure. With Once it is given up after attemptsOnce, as is a list, or
	// when its attempts have failed for failingOnce.
	firstBackoff, maxBackoff  = 250 * time.Millisecond, 30 * time.Second
	attemptsOnce, failingOnce = 5, time.Minute
)

// A place is how far a consumer is with one database.
type place struct {
	cursor string
	// version is the one that was listed before the database was last read to its end, or one of those below.
	version string
	// mustCopy says that the mirror cannot go on from the cursor. It is not stored.
	mustCopy bool
}

const (
	// versionUnsure is no listed one. So the database is read at the next start, even if it is not listed.
	versionUnsure = "unsure"
	// versionDeleted is for one that is not read again until it is listed.
	versionDeleted = "deleted"
)

// A task is what a step is given.
type task struct {
	name    string
	from    place
	version string // the last that was listed
	*turn
}

// A step deals with some of what follows a place. Even with an error, it returns the place that it has stored, and how many
// entries it knows to be left. The place has the task's version, or versionDeleted, only if none is.
type step func(context.Context, task) (_ place, left int64, _ error)

// A source is a database that has been listed.
type source struct {
	name string
	place
	// It is due from when it is listed with a new version, until a step that began after that is done.
	dueSince time.Time
	listed   string
	relisted time.Time // since its step began, if it has been
	failures int
	failing  time.Duration // for which those have run
	awaited  bool          // it was due after the first list, and has not been done since
	// With Once, goal is the number of the entry at which its feed ended when it was first read.
	goal int64
}

// IncompleteError ends a consumer with Once that has not reached all databases.
type IncompleteError struct {
	Failed []string
	// Silence is why the list of databases may have lacked some, if it may.
	Silence error
}

func (e *IncompleteError) Error() string {
	if len(e.Failed) == 0 {
		return fmt.Sprintf("%v, so some databases may not be up to date", e.Silence)
	}
	return fmt.Sprintf("%d databases are not up to date, among them %s", len(e.Failed), e.Failed[0])
}

// A follower runs the steps of the databases that are due.
type follower struct {
	Options
	step step
	// newPlace is that of a database which the consumer has yet to read.
	newPlace             func(feeds.Version) place
	fresh, again, copies lane

	mu          sync.Mutex
	sources     map[string]*source
	due         map[*source]struct{}
	idle        work.Bell // rings when none is due
	done, total int
	blindSince  time.Time // since when the lists may have lacked commits, if the last did
	incomplete  IncompleteError
}

func newFollower(o Options, places map[string]place, newPlace func(feeds.Version) place, s step) *follower {
	f := &follower{Options: o, step: s, newPlace: newPlace, sources: map[string]*source{}, due: map[*source]struct{}{}, idle: work.NewBell()}
	f.fresh.limit, f.again.limit, f.copies.limit = maxFresh, maxAgain, maxCopies
	for name, p := range places {
		f.sources[name] = &source{name: name, place: p}
	}
	o.Registerer.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "flotilla_feed_lag_seconds", Help: "How long the database that has waited longest has had changes which the consumer lacks.",
	}, f.lag))
	return f
}

func (f *follower) run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	for _, l := range []*lane{&f.fresh, &f.again, &f.copies} {
		l.run = func(s *source, t *turn) { f.serve(ctx, s, t) }
		defer l.close()
	}
	defer cancel()
	if err := f.list(ctx); err != nil || !f.Once {
		return err
	}
	return f.awaitAll(ctx)
}

func (f *follower) update(change func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	change()
}

func (f *follower) lag() float64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	now := time.Now()
	oldest := cmp.Or(f.blindSince, now)
	for s := range f.due {
		if s.dueSince.Before(oldest) {
			oldest = s.dueSince
		}
	}
	return now.Sub(oldest).Seconds()
}

// list sits out any time for which the cluster cannot answer, but not a refusal.
func (f *follower) list(ctx context.Context) error {
	// owed says that the last complete list may have lacked some, and so has shown no deletion.
	after, first, owed, warned := "", true, false, false
	for attempt := 1; ; attempt++ {
		began := time.Now()
		changes, err := f.Cluster.Changed(ctx, after)
		if ctx.Err() != nil || err != nil && (f.Once || !client.Unavailable(err)) {
			return cmp.Or(ctx.Err(), err)
		}
		blind := err != nil || changes.MayLackCommits()
		if blind && !warned {
			f.Logger.Warn("cannot learn of all changes for now", "error", cmp.Or(err, changes.Silence()))
		}
		if warned = blind; changes.Complete {
			owed = blind
		}
		if after = cmp.Or(changes.Next, after); owed && !blind || f.Once {
			after = ""
		}
		f.update(func() {
			if f.blindSince, f.incomplete.Silence = cmp.Or(f.blindSince, began), changes.Silence(); !blind && !owed {
				f.blindSince, f.incomplete.Silence = time.Time{}, nil
			}
			if f.note(changes); first && err == nil {
				f.awaitDue()
				first = false
			}
		})
		if f.Once && (!blind || attempt == attemptsOnce) || !work.Sleep(ctx, listPause-time.Since(began)) {
			return ctx.Err()
		}
	}
}

// note takes a list. A name that it lacks is in doubt only if all have answered, or a dead cell's would all be read in vain.
func (f *follower) note(changes feeds.Changes) {
	listed := make(map[string]bool, len(changes.Databases))
	for _, d := range changes.Databases {
		s := f.sources[d.Name]
		if s == nil {
			s = &source{name: d.Name, place: f.newPlace(d)}
			f.sources[d.Name] = s
		}
		if listed[d.Name] = true; d.Version == "" || d.Version != s.version {
			f.makeDue(s, cmp.Or(d.Version, versionUnsure))
		}
	}
	if !changes.Complete || changes.MayLackCommits() {
		return
	}
	for name, s := range f.sources {
		if !listed[name] && s.version != versionDeleted {
			f.makeDue(s, versionUnsure)
		}
	}
}

// doubt has a database read again, whatever its version.
func (f *follower) doubt(name string) {
	f.update(func() {
		if s := f.sources[name]; s != nil {
			f.makeDue(s, versionUnsure)
		}
	})
}

func (f *follower) awaitDue() {
	for s := range f.due {
		s.awaited = true
	}
	if f.total = len(f.due); f.Progress != nil {
		f.Progress(0, f.total)
	}
}

func (f *follower) noteProgress(s *source) {
	if !s.awaited {
		return
	}
	if s.awaited, f.done = false, f.done+1; f.Progress != nil {
		f.Progress(f.done, f.total)
	}
}

func (f *follower) makeDue(s *source, version string) {
	s.listed, s.relisted = version, cmp.Or(s.relisted, time.Now())
	if _, due := f.due[s]; !due {
		f.due[s], s.dueSince = struct{}{}, time.Now()
		f.enqueue(s)
	}
}

func (f *follower) enqueue(s *source) {
	if s.mustCopy {
		f.copies.add(s)
	} else {
		f.fresh.add(s)
	}
}

func (f *follower) serve(ctx context.Context, s *source, turn *turn) {
	var t task
	f.update(func() { t, s.relisted = task{s.name, s.place, s.listed, turn}, time.Time{} })
	began := time.Now()
	reached, left, err := f.step(ctx, t)
	if ctx.Err() != nil {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if s.place = reached; reached.cursor != t.from.cursor {
		s.failures, s.failing = 0, 0
	} else if err != nil {
		s.failing += time.Since(began)
	}
	switch {
	case f.Once && s.reachesGoal(left):
		f.advance(s, true)
	case err != nil:
		f.fail(s, err)
	default:
		f.advance(s, left == 0)
	}
}

// reachesGoal ends the reading of a database that is written faster than it is followed.
func (s *source) reachesGoal(left int64) bool {
	at, err := feed.ParseCursor(s.name, s.cursor)
	if err != nil || s.mustCopy || left == 0 {
		return false
	}
	s.goal = cmp.Or(s.goal, at.Seq+left)
	return at.Seq >= s.goal
}

func (f *follower) advance(s *source, done bool) {
	if s.failures, s.failing = 0, 0; done && s.relisted.IsZero() {
		f.finish(s)
		return
	} else if done {
		f.noteProgress(s)
		s.dueSince = s.relisted
	}
	f.enqueue(s)
}

func (f *follower) finish(s *source) {
	if delete(f.due, s); s.place == (place{}) {
		delete(f.sources, s.name)
	}
	if f.noteProgress(s); len(f.due) == 0 {
		f.idle.Ring()
	}
}

func (f *follower) fail(s *source, err error) {
	s.failures++
	backoff := min(firstBackoff<<min(s.failures-1, 10), maxBackoff)
	f.Logger.Warn("cannot go on with a database", "database", s.name, "attempt", s.failures, "error", err)
	if f.Once && (s.failures >= attemptsOnce || s.failing > failingOnce) {
		f.incomplete.Failed = append(f.incomplete.Failed, s.name)
		f.finish(s)
		return
	}
	time.AfterFunc(backoff, func() { f.again.add(s) })
}

func (f *follower) awaitAll(ctx context.Context) error {
	for ; ctx.Err() == nil; f.idle.Wait(ctx, work.Forever) {
		f.mu.Lock()
		due, incomplete := len(f.due), f.incomplete
		f.mu.Unlock()
		if incomplete.Failed = slices.Compact(slices.Sorted(slices.Values(incomplete.Failed))); due > 0 {
			continue
		} else if incomplete.Silence != nil || len(incomplete.Failed) > 0 {
			return &incomplete
		}
		return nil
	}
	return ctx.Err()
}

// newDelays returns the metric of how long commits take to be dealt with.
func newDelays(r prometheus.Registerer) prometheus.Histogram {
	h := prometheus.NewHistogram(prometheus.HistogramOpts{
		Name: "flotilla_feed_delay_seconds", Help: "The time from a commit, by its leader's clock, until the consumer had dealt with it.",
		Buckets: []float64{0.25, 0.5, 0.75, 1, 1.5, 2, 5, 15, 60, 600},
	})
	r.MustRegister(h)
	return h
}
