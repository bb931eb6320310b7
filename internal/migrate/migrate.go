// Package migrate applies schema changes to every database of the fleet.
//
// Each database gets each migration at most once, atomically and in order, because it records the
// migration in the same transaction. No database is missed, because the job keeps no list of its
// own: it asks the directory, over and over, which databases are behind, and a new one starts
// behind. So the job has no state to lose. The cluster's coordinator tries a new
// migration on a few databases, and then one node of each cell takes it through that cell. It does
// no harm if for a while two nodes think they are either.
package migrate

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/format"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

const (
	// Canaries is how many databases must take a migration before the rest get it.
	Canaries = 5

	// maxLoneTimeouts is how many databases in a row may run out of time alone before the migration is taken to be at fault.
	maxLoneTimeouts = 3
	// pageSize bounds the visits that are repeated if a steward dies.
	pageSize = 500

	tick = 500 * time.Millisecond
	// sweepInterval is how long a database that was unavailable, or whose creator died before
	// CatchUp, waits for the next try.
	sweepInterval = 3 * time.Second
	// patience bounds one step of the job, and visitPatience the migrating of one database, which may be of gigabytes.
	// The router gives up much sooner on a leader that has fallen silent.
	patience      = 5 * time.Second
	visitPatience = 15 * time.Minute
	// lockedPatience bounds how long a database's writers wait for a reading of the catalog.
	lockedPatience = 500 * time.Millisecond
	// trialPatience does the same for a write to it, and is less than a transaction may stay idle.
	trialPatience = 3 * time.Second
	// holdPatience outlasts a migration that uses all of its time, but not a client's timeout.
	holdPatience = 45 * time.Second
)

// Cluster is what migrations need of the node that they run on.
type Cluster interface {
	// Check fails until the node is a member. Nothing else but Root and Steward may be used before.
	Check() error
	// Root runs one transaction on the root database.
	Root(ctx context.Context, stmts ...hrana.Statement) ([]hrana.Result, error)
	// Exec runs statements on a tenant until one fails, and rolls back what they leave open.
	Exec(ctx context.Context, db directory.Entry, stmts ...hrana.Statement) ([]hrana.Result, error)
	// ExecIf is Exec for a transaction that goes on only if check allows it once it has begun.
	ExecIf(ctx context.Context, db directory.Entry, begin []hrana.Statement, check func() error,
		rest []hrana.Statement) error
	Directory() *directory.Directory
	// Entry returns the row of a live database.
	Entry(ctx context.Context, name string) (directory.Entry, error)
	// Size returns how many nodes the cluster has.
	Size() int
	// Replicas returns how many this node holds, and how many of those are idle and wait for a checkpoint.
	Replicas() (held, unsaved int)
	// Rescues returns how often the root or the directory has been rescued.
	Rescues() int
	// Allows reports whether the cluster has a version.
	Allows(format.Version) bool
	// Coordinator reports whether this node is, most likely, the one that runs the job. If so,
	// rootIndex changes whenever the root database does.
	Coordinator() (rootIndex uint64, ok bool)
	// Steward reports whether this node is, most likely, the one that works through a cell.
	Steward() (cell int, ok bool)
	// Announce spreads a number that stands for the released migrations, and Announced reads it.
	Announce(ctx context.Context, migrations uint64) error
	Announced() uint64
	// NoteUpkeep records how an attempt at a background job ended.
	NoteUpkeep(job string, err error)
}

// A Migrator is one node's part in migrations. It is safe for concurrent use.
type Migrator struct {
	cluster Cluster
	log     *slog.Logger
	store   catalogStore
	shared  sharedRead
	// underLock is for visits that hold a database's write lock, and so leaves no gap.
	underLock sharedRead
	// catchUps bounds the new databases being migrated; more wait.
	catchUps *semaphore.Weighted
	bookmark func(context.Context, directory.Entry) (string, error) // may be nil
	load     Load
}

// New returns a Migrator, which does nothing in the background until Run.
func New(c Cluster, log *slog.Logger) *Migrator {
	m := &Migrator{cluster: c, log: log, store: catalogStore{cluster: c}, catchUps: semaphore.NewWeighted(2 * visitsAtOnce)}
	m.load = fullLoad
	m.shared.read = m.store.read
	m.underLock.read, m.underLock.gap = m.store.read, func(time.Duration) time.Duration { return 0 }
	m.shared.gap = func(took time.Duration) time.Duration { return gap(c.Size(), took) }
	return m
}

// Run does this node's part of the job, if it has one, until ctx ends.
func (m *Migrator) Run(ctx context.Context) {
	const job = "running migrations"
	var wg sync.WaitGroup
	defer wg.Wait()
	wg.Go(func() { m.store.keepCopies(ctx) }) // apart, since a cell that is down holds it up
	var source source
	var sweptTo int64
	var sweptAt, sweptByCopiesAt time.Time
	for ticks := time.Tick(tick); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		cell, ok := m.cluster.Steward()
		if !ok {
			m.cluster.NoteUpkeep(job, nil)
			continue
		}
		h, err := source.released(ctx, m)
		if len(h) > 0 && (h.lastID() != sweptTo || time.Since(sweptAt) > m.sweepPause()) {
			if err = m.sweep(ctx, cell, h); err != nil {
				source.announced = 0 // it may be out of date
			}
			sweptTo, sweptAt = h.lastID(), time.Now()
		} else if len(h) > 0 && err == nil {
			continue // the last sweep's outcome stands
		}
		m.cluster.NoteUpkeep(job, err)
		if err != nil && m.cluster.Size() > oneHome && time.Since(sweptByCopiesAt) > sweepInterval {
			m.sweepByCopies(ctx, cell)
			sweptByCopiesAt = time.Now()
		}
	}
}

// sweepPause is sweepInterval, or longer in a large cell: a sweep that finds nothing has read every name.
func (m *Migrator) sweepPause() time.Duration {
	const perReplica = 100 * time.Microsecond
	held, _ := m.cluster.Replicas()
	return max(sweepInterval, time.Duration(held)*perReplica)
}

// source is what a steward remembers so as not to read the root, which would keep it awake.
type source struct {
	emptyAt uint64 // at the coordinator, an index of the root at which there were no migrations

	announced uint64  // elsewhere, the announcement that led to the last reading
	history   history // what that had released
}

// released returns the migrations that all databases should have.
func (s *source) released(ctx context.Context, m *Migrator) (history, error) {
	if rootIndex, ok := m.cluster.Coordinator(); ok {
		if rootIndex == s.emptyAt {
			return nil, nil
		}
		h, all, err := m.runTrials(ctx)
		if err == nil || len(h) > 0 {
			err = cmp.Or(m.cluster.Announce(ctx, h.fingerprint()), err)
		}
		if err == nil && all == 0 {
			s.emptyAt = rootIndex
		}
		return h, err
	}
	switch announced := m.cluster.Announced(); announced {
	case 0:
		return nil, nil
	case s.announced:
	default:
		c, err := m.shared.get(ctx)
		if err != nil {
			return nil, err
		}
		s.announced, s.history = announced, c.released()
	}
	return s.history, nil
}

// fingerprint is zero only if h is empty.
func (h history) fingerprint() uint64 {
	if len(h) == 0 {
		return 0
	}
	return xxh3.HashString(fmt.Sprint(h.ids())) | 1
}

// runTrials releases the migrations that pass their trial, and returns those that are released, and
// the number of all.
func (m *Migrator) runTrials(ctx context.Context) (_ history, all int, _ error) {
	for {
		c, err := within(ctx, m.store.read)
		if err != nil {
			return nil, 0, err
		}
		h, next := c.history, len(c.released())
		if next == len(h) {
			return h, len(h), nil
		}
		if h[next].stage == paused {
			m.settle(ctx, c, h[next])
			return h[:next], len(h), m.visitChosen(ctx, c)
		}
		verdict, err := m.trial(ctx, c, h[:next+1])
		if err == nil && verdict != onTrial {
			_, err = within(ctx, func(ctx context.Context) (any, error) {
				return nil, m.store.restage(ctx, h[next].id, onTrial, verdict)
			})
		}
		if err != nil || verdict == onTrial {
			return h[:next], len(h), err
		}
		m.log.Info("migration ended its trial", "migration", h[next].name, "verdict", verdict)
	}
}

// trial tries the last migration of h on a few databases, and returns the stage it has earned.
func (m *Migrator) trial(ctx context.Context, c *catalog, h history) (stage, error) {
	var spared tally
	for after, more := "", true; ; {
		statuses, err := within(ctx, func(ctx context.Context) ([]Status, error) {
			return m.statuses(ctx, c, h)
		})
		if err != nil {
			return onTrial, err
		}
		s, failed := statuses[len(h)-1], false
		if s.refusedBy > 0 {
			if failed, err = m.failedAt(ctx, h[len(h)-1], s.refusedBy, &spared); err != nil {
				return onTrial, err
			}
		}
		switch {
		case failed:
			return paused, nil
		case s.Done >= Canaries || s.Remaining() == 0 || s.Done > 0 && !more:
			return released, nil
		case !more:
			return onTrial, nil // no database is available
		default:
			after, more, err = m.visitPage(ctx, m.cluster.Directory(), h, after, Canaries-s.Done)
			if err != nil {
				return onTrial, err
			}
		}
	}
}

// sweep visits once each database of a cell that is behind h, for as long as that is this node's task.
func (m *Migrator) sweep(ctx context.Context, cell int, h history) (err error) {
	names := m.cluster.Directory().InCell(cell)
	for after, more := "", true; more && err == nil; {
		if now, ok := m.cluster.Steward(); !ok || now != cell {
			break
		}
		m.awaitDisk(ctx)
		after, more, err = m.visitPage(ctx, names, h, after, pageSize)
	}
	return err
}

var errStopped = errors.New("a migration was withdrawn or replaced, or the database is held")

// visitPage visits the next few databases that are behind h.
func (m *Migrator) visitPage(ctx context.Context, names *directory.Directory, h history,
	after string, limit int) (last string, more bool, err error) {
	page, err := within(ctx, func(ctx context.Context) (page []directory.Entry, err error) {
		page, more, err = names.Behind(ctx, h.lastID(), h.ids(), after, limit)
		return page, err
	})
	if err != nil || len(page) == 0 {
		return "", false, err
	}
	last = page[len(page)-1].Name
	// The catalog is read after the page. So a database that was imported after a withdrawal or a
	// hold is never judged by what was true before.
	c, err := m.reading(ctx, last, h[0].copied)
	if err != nil {
		return "", false, err
	}
	if slices.ContainsFunc(h, func(r record) bool { return c.indexOfID(r.id) < 0 }) {
		return "", false, errStopped
	}
	m.visitAll(ctx, h, slices.DeleteFunc(page, func(e directory.Entry) bool {
		return c.holds(e.Name) && e.Schema.Migrated != 0 // a visit would only wake it
	}))
	return last, more, ctx.Err()
}

// reading returns the catalog from no earlier than the call, as far as it concerns a database.
func (m *Migrator) reading(ctx context.Context, database string, copied bool) (*catalog, error) {
	if copied {
		return m.store.copyFor(ctx, database)
	}
	return m.shared.get(ctx)
}

// visitAll takes databases through h and tells the directory. One that does not answer stays
// behind, and so is found again. It returns the error of the first of those.
func (m *Migrator) visitAll(ctx context.Context, h history, entries []directory.Entry) error {
	visit := func(i int) (err error) {
		ctx, cancel := context.WithTimeout(ctx, visitPatience)
		defer cancel()
		entries[i].Schema, err = m.visit(ctx, entries[i], h)
		return err
	}
	var visits errgroup.Group
	pace := m.load.pacerFor(ctx, len(entries))
	visits.SetLimit(pace.atOnce)
	for i := range entries {
		pace.wait()
		visits.Go(func() error { return visit(i) })
	}
	err := visits.Wait()
	// They may have used up each other's time.
	timedOut := func(i int) bool { return entries[i].Schema.Refusal == sqlite.ErrTimeLimit.Error() }
	for i, inARow := 0, 0; len(entries) > 1 && i < len(entries) && inARow < maxLoneTimeouts; i++ {
		if !timedOut(i) {
			continue
		}
		err, inARow = cmp.Or(visit(i), err), inARow+1
		if !timedOut(i) {
			inARow = 0
		}
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	m.cluster.Directory().NoteSchemas(ctx, slices.DeleteFunc(entries, func(e directory.Entry) bool {
		return e.Schema == directory.Schema{}
	}))
	return err
}

// within gives up on a step that the cluster does not answer soon.
func within[T any](ctx context.Context, step func(context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return step(ctx)
}

// readingFor returns all that has been released to a database: from its shard's copy if that is sure to
// have it, or else from the root. Without the root, any copy has to do.
func (m *Migrator) readingFor(ctx context.Context, database string) (*catalog, error) {
	if m.cluster.Size() > oneCell {
		// The end of a hold reaches the copies only later.
		if c, err := m.store.copyFor(ctx, database); err == nil && c.complete && !c.holds(database) {
			return c, nil
		}
	}
	c, err := m.shared.get(ctx)
	if err != nil {
		if c, noCopy := m.store.copyFor(ctx, database); noCopy == nil {
			return c, nil
		}
	}
	return c, err
}

// retry has the databases that refused a migration of h tried again.
func (m *Migrator) retry(ctx context.Context, h history) error {
	err := m.cluster.Directory().ForgetRefusals(ctx, h.ids())
	if next := len(h.released()); err == nil && next < len(h) {
		err = m.store.restage(ctx, h[next].id, paused, onTrial)
	}
	if err != nil {
		// Some shards may have done their part, whatever the step that failed says.
		return fmt.Errorf("%w: it may have been retried in part; retry it again: %v",
			cluster.ErrUnknown, err)
	}
	return nil
}

// resume releases the last migration of h although it failed its trial.
func (m *Migrator) resume(ctx context.Context, h history) error {
	return m.store.restage(ctx, h.lastID(), paused, released)
}

// skip records in a database that it has had the last migration of h, which it refused, without
// running it. That is for one whose schema was brought up to date by other means.
func (m *Migrator) skip(ctx context.Context, h history, db cluster.Ref) error {
	last := h[len(h)-1]
	entry, err := m.cluster.Directory().Get(ctx, db.Name)
	if err = cmp.Or(err, db.Check(entry.ID())); err != nil {
		return err
	}
	if entry.State != directory.Live || entry.Schema.Refused != last.id {
		return fmt.Errorf("%w: %q has not failed at %q", cluster.ErrRefused, db.Name, last.name)
	}
	if strings.HasPrefix(entry.Schema.Refusal, leftAlone) { // with a ledger it would get all the others
		return fmt.Errorf("%w: %q has not tried %q, and is %s", cluster.ErrRefused, db.Name, last.name, entry.Schema.Refusal)
	}
	empty := script{name: last.name, checksum: last.checksum, spellings: last.spellings}
	allowed := func() error {
		return systemsql.Harmless(m.noteTrial(ctx, entry.Name, last, rand.Text()))
	}
	if err := m.apply(ctx, entry, empty, nil, allowed); err != nil {
		if _, refused := err.(refusal); refused {
			return fmt.Errorf("%w: %w", cluster.ErrRefused, err)
		}
		return err
	}
	m.visitAll(ctx, h, []directory.Entry{entry})
	return nil
}
