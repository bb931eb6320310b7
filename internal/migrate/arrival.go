package migrate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// A client that wrote to a database ahead of its migrations would have them run on new data. So a file gets them
// before it becomes a database, or replaces one, and no failure can leave it half way. CatchUp follows, for one
// that was released meanwhile, and to tell the directory. See journal/bugs/database-is-served-before-its-migrations.md.

// arrivalPatience is how long a step is repeated after it has first failed.
const arrivalPatience = 10 * time.Second

func persist(ctx context.Context, step func() error) error {
	err := step()
	for failed := time.Now(); err != nil && time.Since(failed) < arrivalPatience && work.Sleep(ctx, tick/5); {
		err = step()
	}
	return err
}

// Prepare gives the migrations that are due to a file that is about to be served under a name, up to one that it refuses.
// It opens the file only if there are any, and writes to room what they add to the disk. bookmark, unless it is empty,
// is that of the file's state, to which they can then be undone. After an error the file is of no use.
func (m *Migrator) Prepare(ctx context.Context, name string, open func() (*disk.Temp, error), room io.Writer,
	bookmark string) error {
	_, err := m.prepare(ctx, name, open, room, bookmark)
	return err
}

// PrepareEmpty is Prepare for a new database's file. If that then has all that are due, it also returns the last of them, and a
// function that reports whether they are still all. The database then needs no CatchUp, which would have to open it.
func (m *Migrator) PrepareEmpty(ctx context.Context, name string, open func() (*disk.Temp, error), room io.Writer) (
	last int64, stillAll func(context.Context) bool, _ error) {
	level, err := m.prepare(ctx, name, open, room, "")
	if len(level) == 0 {
		return 0, nil, err
	}
	return level.lastID(), func(ctx context.Context) bool {
		due, _, err := m.dueNow(ctx, name)
		return err == nil && due.fingerprint() == level.fingerprint()
	}, nil
}

// prepare returns the migrations that were due, if it has given the file the last of them.
func (m *Migrator) prepare(ctx context.Context, name string, open func() (*disk.Temp, error), room io.Writer,
	bookmark string) (level history, _ error) {
	due := m.dueTo(ctx, name)
	if h, _, err := due(); len(h) == 0 {
		return nil, systemsql.Harmless(err)
	}
	f, err := open()
	if err != nil {
		return nil, systemsql.Harmless(err)
	}
	ctx, cancel := context.WithTimeout(ctx, visitPatience)
	defer cancel()
	done, failure, err := applyAll(ctx, f, room, due, bookmark)
	// CatchUp meets a refusal again, and has it listed. A shortage here may be none there.
	e, bySQLite := failure.(*sqlite.Error)
	if _, refused := failure.(refusal); refused || bySQLite && e.Code != sqlite.CodeNoMemory && e.Code != sqlite.CodeFull {
		failure = nil
	}
	if err = cmp.Or(err, failure); err != nil {
		return nil, fmt.Errorf("%w: giving %q its migrations: %v. To do without them for now, run 'flotilla migrate --hold %[2]s' first",
			cluster.ErrNotApplied, name, err)
	}
	return done.level, nil
}

// A dueFunc says which migrations may start now in a file, and by which catalog.
type dueFunc func() (history, *catalog, error)

// dueTo returns one for a name. It reads again whenever a hold or a withdrawal could have been answered since its
// last reading.
func (m *Migrator) dueTo(ctx context.Context, name string) dueFunc {
	var c *catalog
	var chosen choice
	var readAt time.Time
	return func() (_ history, _ *catalog, err error) {
		if time.Since(readAt) >= staleLimit {
			err = persist(ctx, func() (err error) {
				readAt = time.Now()
				if c, err = m.readingForNew(ctx, name); err == nil {
					chosen, err = m.choice(ctx, c.history)
				}
				return err
			})
		}
		if err != nil || c.holds(name) {
			return nil, c, err
		}
		if h := c.uncontested(); len(h) < len(c.released()) {
			return h, c, nil
		}
		return chosen.dueTo(name, c.history), c, nil
	}
}

// readingForNew is readingFor, but lets a cell that knows of no migration go on without the root.
func (m *Migrator) readingForNew(ctx context.Context, database string) (*catalog, error) {
	c, err := m.readingFor(ctx, database)
	if err != nil && m.noneKnown() {
		return new(catalog), nil
	}
	return c, err
}

// noneKnown reports whether this node has never heard of a released migration.
func (m *Migrator) noneKnown() bool {
	last := m.shared.latest.Load()
	return m.cluster.Announced() == 0 && (last == nil || len(last.catalog.released()) == 0)
}

// applied is what a file has been given.
type applied struct {
	count int
	level history // those that were due, if the last of them was the last to be given
}

// applyAll gives a file the migrations that are due, and returns why not the next.
func applyAll(ctx context.Context, f *disk.Temp, room io.Writer, due dueFunc, bookmark string) (
	done applied, why, err error) {
	for more := true; more && err == nil; {
		var h history
		var c *catalog
		if h, c, err = due(); len(h) == 0 || h.fingerprint() == done.level.fingerprint() {
			break
		}
		done.level = nil
		err = database.ReworkImport(ctx, f, room, func(file *sqlite.Conn) {
			var has int
			has, why = applyNext(file, c, h, bookmark)
			if more = has > 0; more {
				done.count++
			}
			if has == len(h) {
				done.level = h
			}
		})
	}
	return done, why, err
}

// applyNext gives a file the first migration of h that it lacks, and returns how many it then has. If it gives none, that is zero.
func applyNext(file *sqlite.Conn, c *catalog, h history, bookmark string) (has int, _ error) {
	firstColumn := func(sql string) (column []string, err error) {
		err = file.Query(sql, nil, func(row *sqlite.Stmt) { column = append(column, row.Text(0)) })
		return column, err
	}
	ledger, err := ledgerOf(file)
	d := noDoubt
	if err == nil && ledger == nil {
		d, err = c.checkUnclaimed(false, true, firstColumn)
	}
	i := slices.IndexFunc(h, func(r record) bool { return !r.is(ledger[r.name]) })
	if err != nil || i < 0 || ledger[h[i].name] != "" || h[i].invalid != nil {
		return 0, err
	} else if err := c.checkDue(h[i].script, ledger); err != nil {
		return 0, err
	}
	steps, _ := transaction(c.guarded(h[i].script, d))
	if h[i].vacuums {
		steps = slices.Insert(steps, 0, hrana.SQL("VACUUM"))
	}
	if bookmark != "" {
		steps = append(steps, hrana.SQL(createBookmarks), hrana.SQL(writeBookmark, h[i].name, bookmark))
	}
	if err := run(file, append(steps, hrana.SQL("COMMIT"))); err != nil {
		return 0, err
	}
	return i + 1, nil
}

// ErrFailed reports a database that was created, and has refused one of its migrations.
var ErrFailed = errors.New("failed migration")

// CatchUp returns nil once a database that was just made has every released migration, or is held.
func (m *Migrator) CatchUp(ctx context.Context, database string) error {
	return m.CatchUpAgain(context.WithValue(ctx, arriving{}, true), database)
}

// CatchUpAgain is CatchUp for a database whose creation is repeated. That one may have been in use.
func (m *Migrator) CatchUpAgain(ctx context.Context, database string) error {
	refused, err := m.bringLevel(ctx, database)
	if err != nil {
		return fmt.Errorf("%w: %q exists, but may lack a migration until 'flotilla migrate' exits 0: %v",
			cluster.ErrUnknown, database, err)
	} else if refused == nil {
		return nil
	}
	why := strings.TrimSuffix(shownRefusal(ctx, refused.Message), ".")
	if !refused.LeftAlone() { // which has its own advice
		why += ". Mend it and run 'flotilla migrate --retry', or delete it"
	}
	return fmt.Errorf("%q exists, but has %w %s, and lacks that and all later ones: %s", database, ErrFailed, refused.Migration, why)
}

// dueNow returns the migrations that a database is to have, unless it is held, by a reading that begins now.
func (m *Migrator) dueNow(ctx context.Context, database string) (history, *catalog, error) {
	c, err := m.readingForNew(ctx, database)
	if err != nil {
		return nil, nil, err
	}
	chosen, err := m.choice(ctx, c.history)
	return chosen.dueTo(database, c.history), c, err
}

// bringLevel gives any database the migrations that are due, and returns its refusal of one, if there is any.
func (m *Migrator) bringLevel(ctx context.Context, database string) (refused *Failure, err error) {
	err = persist(ctx, func() error {
		due, c, err := m.dueNow(ctx, database)
		if err != nil || len(due) == 0 {
			return err
		}
		if err := m.catchUps.Acquire(ctx, 1); err != nil {
			return err
		}
		defer m.catchUps.Release(1)
		entry, err := within(ctx, func(ctx context.Context) (directory.Entry, error) { return m.find(ctx, database) })
		if err == nil {
			visited := []directory.Entry{entry}
			err = m.visitAll(ctx, due, visited)
			if i := due.indexOfID(visited[0].Schema.Refused); i >= 0 {
				refused = &Failure{database, due[i].name, visited[0].Schema.Refusal}
			}
		}
		if errors.Is(err, cluster.ErrNotFound) || err == errStopped && c.holds(database) {
			return nil
		}
		return err
	})
	return refused, err
}
