// Package consumers owns the two programs that follow the change feed of a fleet: [Mirror] and [Send].
//
// Each keeps its cursors in a SQLite file, and may be killed at any moment. A database has one step under way at a
// time, so its commits are dealt with in order. One that fails waits by itself, and holds up no other.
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
)

// A Cluster is what a consumer needs of a *client.Client.
type Cluster interface {
	Changed(ctx context.Context, after string) (feeds.Changes, error)
	Changes(ctx context.Context, name, after string, limit int) ([]byte, error)
	LastChanges(ctx context.Context, name string, last int) ([]byte, error)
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
	// Of the workers, no more than half serve databases whose last step has failed.
	workers = 32
	// listPause is the least time between two lists, and so between two reads of a busy database.
	listPause = 500 * time.Millisecond
	// A database waits twice as long after each failure. With Once it is given up after attemptsOnce.
	firstBackoff, maxBackoff = 250 * time.Millisecond, 30 * time.Second
	attemptsOnce             = 5
)

// A place is how far a consumer is with one database.
type place struct {
	cursor string
	// version is the one that was listed before the database was last read to its end, or one of those below.
	version string
}

const (
	// versionUnsure is no listed one. So the database is read at the next start, even if it is not listed.
	versionUnsure = "unsure"
	// versionDeleted is for one that is not read again until it is listed.
	versionDeleted = "deleted"
)

// A step deals with some of what follows a place. It returns the place that it has stored, even with an error. That has
// the given version, or versionDeleted, only if it is done: nothing was left.
type step func(ctx context.Context, name string, from place, version string) (_ place, done bool, _ error)

// A source is a database that has been listed.
type source struct {
	name string
	place
	// It is due from when it is listed with a new version, until a step that began after that is done.
	dueSince time.Time
	listed   string
	relisted time.Time // since its step began, if it has been
	failures int
	awaited  bool // it was due after the first list, and has not been done since
}

// IncompleteError ends a consumer with Once that has not reached all databases.
type IncompleteError struct {
	Failed      []string
	SilentNodes []string // if they are enough to have commits that no other has
}

func (e *IncompleteError) Error() string {
	if len(e.Failed) == 0 {
		return fmt.Sprintf("the nodes %v do not answer, so their databases may not be up to date", e.SilentNodes)
	}
	return fmt.Sprintf("%d databases are not up to date, among them %s", len(e.Failed), e.Failed[0])
}

// A follower runs the steps of the databases that are due.
type follower struct {
	Options
	step step

	mu           sync.Mutex
	ready        sync.Cond // a queue has grown, or the follower is done
	sources      map[string]*source
	due          map[*source]struct{}
	fresh, again []*source // those of due that wait for a worker, by whether their last step has failed
	retrying     int
	done, total  int
	stopped      bool
	blindSince   time.Time // since when some cell has not been listed, if any
	incomplete   IncompleteError
}

func follow(ctx context.Context, o Options, places map[string]place, s step) error {
	f := &follower{Options: o, step: s, sources: map[string]*source{}, due: map[*source]struct{}{}}
	f.ready.L = &f.mu
	for name, p := range places {
		f.sources[name] = &source{name: name, place: p}
	}
	o.Registerer.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "flotilla_feed_lag_seconds", Help: "How long the database that has waited longest has had changes which the consumer lacks.",
	}, f.lag))
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	context.AfterFunc(ctx, func() { f.update(func() { f.stopped = true }) })
	for range workers {
		running.Go(func() { f.serve(ctx) })
	}
	if err := f.list(ctx); err != nil || !o.Once {
		return err
	}
	return f.awaitAll(ctx)
}

func (f *follower) update(change func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	change()
	f.ready.Broadcast()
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
	for after, warned := "", ""; ; {
		began := time.Now()
		first := after == ""
		changes, err := f.Cluster.Changed(ctx, after)
		if ctx.Err() != nil || err != nil && (f.Once || !client.Unavailable(err)) {
			return cmp.Or(ctx.Err(), err)
		}
		trouble := ""
		if err != nil {
			trouble = err.Error()
		} else if after = changes.Next; len(changes.SilentCells) > 0 {
			trouble = fmt.Sprintf("the cells %v do not answer", changes.SilentCells)
		}
		if trouble != "" && warned == "" {
			f.Logger.Warn("cannot learn of all changes for now", "error", trouble)
		}
		warned = trouble
		f.update(func() {
			if f.blindSince = cmp.Or(f.blindSince, began); trouble == "" {
				f.blindSince = time.Time{}
			}
			if f.note(changes); first && err == nil {
				f.awaitDue()
			}
		})
		if f.Once || !work.Sleep(ctx, listPause-time.Since(began)) {
			return ctx.Err()
		}
	}
}

func (f *follower) note(changes feeds.Changes) {
	if len(changes.SilentNodes) > 1 {
		f.incomplete.SilentNodes = changes.SilentNodes
	}
	listed := make(map[string]bool, len(changes.Databases))
	for _, d := range changes.Databases {
		s := f.sources[d.Name]
		if s == nil {
			s = &source{name: d.Name}
			f.sources[d.Name] = s
		}
		if listed[d.Name] = true; d.Version == "" || d.Version != s.version {
			f.makeDue(s, cmp.Or(d.Version, versionUnsure))
		}
	}
	if !changes.Complete {
		return
	}
	for name, s := range f.sources {
		if !listed[name] && s.version != versionDeleted {
			f.makeDue(s, versionUnsure)
		}
	}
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
		f.fresh = append(f.fresh, s)
	}
}

// take returns nil once the follower has stopped.
func (f *follower) take() (s *source, version string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for !f.stopped {
		switch {
		case len(f.again) > 0 && f.retrying < workers/2:
			s, f.again, f.retrying = f.again[0], f.again[1:], f.retrying+1
		case len(f.fresh) > 0:
			s, f.fresh = f.fresh[0], f.fresh[1:]
		default:
			f.ready.Wait()
			continue
		}
		s.relisted = time.Time{}
		return s, s.listed
	}
	return nil, ""
}

func (f *follower) serve(ctx context.Context) {
	for s, version := f.take(); s != nil; s, version = f.take() {
		reached, done, err := f.step(ctx, s.name, s.place, version)
		if ctx.Err() != nil {
			return
		}
		f.update(func() {
			if s.place = reached; s.failures > 0 {
				f.retrying--
			}
			if err != nil {
				f.fail(s, err)
			} else {
				f.advance(s, done)
			}
		})
	}
}

func (f *follower) advance(s *source, done bool) {
	if s.failures = 0; done && s.relisted.IsZero() {
		f.finish(s)
		return
	} else if done {
		f.noteProgress(s)
		s.dueSince = s.relisted
	}
	f.fresh = append(f.fresh, s)
}

func (f *follower) finish(s *source) {
	if delete(f.due, s); s.place == (place{}) {
		delete(f.sources, s.name)
	}
	f.noteProgress(s)
}

func (f *follower) fail(s *source, err error) {
	s.failures++
	backoff := min(firstBackoff<<min(s.failures-1, 10), maxBackoff)
	f.Logger.Warn("cannot go on with a database", "database", s.name, "attempt", s.failures, "error", err)
	if f.Once && s.failures == attemptsOnce {
		f.incomplete.Failed = append(f.incomplete.Failed, s.name)
		f.finish(s)
		return
	}
	time.AfterFunc(backoff, func() { f.update(func() { f.again = append(f.again, s) }) })
}

func (f *follower) awaitAll(ctx context.Context) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	for len(f.due) > 0 && !f.stopped {
		f.ready.Wait()
	}
	if slices.Sort(f.incomplete.Failed); ctx.Err() == nil && len(f.incomplete.Failed)+len(f.incomplete.SilentNodes) > 0 {
		return &f.incomplete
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
