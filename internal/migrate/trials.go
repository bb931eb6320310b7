package migrate

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/hrana"
)

// A migration may be replaced only if no database has it. The directory's notes cannot show that: a
// commit may go unanswered, and a note unwritten. So until a migration is released, the root lists
// each database before it runs there. A database leaves that list only by saying, under its write
// lock, that it lacks the migration. A released one has such a list only while a correction is under
// way, which a row without a database says.

const dropEndedTrials = `DELETE FROM trials WHERE migration NOT IN
	(SELECT id FROM migrations WHERE stage IN ('trial', 'paused'))`

// noteTrial lists a database, whose write lock is held, as one that may have r. It returns
// errStopped if r is no longer in force.
func (m *Migrator) noteTrial(ctx context.Context, database string, r record, mark string) error {
	ctx, cancel := context.WithTimeout(ctx, trialPatience)
	defer cancel()
	noted, err := m.store.change(ctx, hrana.SQL(`REPLACE INTO trials
		SELECT id, ?, ? FROM migrations WHERE id = ? AND stage != 'withdrawn'`,
		database, mark, r.id))
	if err == nil && !noted {
		return errStopped
	}
	return systemsql.Harmless(err) // the database has not refused it, whatever the root says
}

// settle asks the databases of a paused migration's trial whether they took it. It reports whether
// that has shortened the list. Those that do not answer stay on it.
func (m *Migrator) settle(ctx context.Context, c *catalog, r record) bool {
	if r.stage != paused || c.tried[r.id] == 0 {
		return false
	}
	results, err := within(ctx, func(ctx context.Context) ([]hrana.Result, error) {
		return m.store.root(ctx,
			hrana.SQL(`SELECT database, mark FROM trials WHERE migration = ?`, r.id))
	})
	if err != nil {
		return false
	}
	var shortened atomic.Bool
	work.Each(results[0].Rows, visitsAtOnce, func(_ int, row []hrana.Value) {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		db, err := m.find(ctx, row[0].Text())
		if err != nil && !errors.Is(err, cluster.ErrNotFound) {
			return
		}
		if taken, err := m.hasTaken(ctx, db, r); taken || err != nil {
			return
		}
		// With another mark, it has been tried again since it answered.
		dropped, _ := m.store.change(ctx, hrana.SQL(`DELETE FROM trials
			WHERE migration = ? AND database = ? AND mark = ?`, r.id, row[0].Text(), row[1].Text()))
		if dropped {
			shortened.Store(true)
		}
	})
	return shortened.Load()
}

// hasTaken reports whether a database has had r, and then tells the directory. It waits for a
// migration that is running there.
func (m *Migrator) hasTaken(ctx context.Context, db directory.Entry, r record) (bool, error) {
	if db.State != directory.Live {
		return false, nil
	}
	if db.Schema.Migrated >= r.id {
		return true, nil
	}
	ledger, err := m.ledger(ctx, db, hrana.SQL(takeLock))
	if err != nil || !r.is(ledger[r.name]) {
		return false, systemsql.Harmless(err)
	}
	db.Schema = directory.Schema{Migrated: r.id}
	m.cluster.Directory().NoteSchemas(ctx, []directory.Entry{db})
	return true, nil
}

// checkUntaken refuses unless every database says that it lacks a released migration. By the
// directory's word each has refused it or is held, so they are seldom many. Any that takes it later
// is listed, for as long as the row without a database has the mark: no copy has it meanwhile.
func (m *Migrator) checkUntaken(ctx context.Context, r record, mark string) (err error) {
	if _, err := m.store.change(ctx, hrana.SQL(dropEndedTrials),
		hrana.SQL(`REPLACE INTO trials VALUES (?, '', ?)`, r.id, mark)); err != nil {
		return systemsql.Harmless(err)
	}
	defer func() {
		if err != nil { // should this fail, each run of the migration costs a write to the root
			m.store.change(ctx, hrana.SQL(dropEndedTrials))
		}
	}()
	if err := m.store.updateCopies(ctx, ""); err != nil {
		return systemsql.Harmless(err)
	}
	outlastReadings()
	for after, more := "", true; more; {
		page, err := within(ctx, func(ctx context.Context) (page []directory.Entry, err error) {
			page, more, err = m.cluster.Directory().List(ctx, after, pageSize)
			return page, err
		})
		if err != nil || len(page) == 0 {
			return err
		}
		after = page[len(page)-1].Name
		err = work.Parallel(page, visitsAtOnce, func(_ int, db directory.Entry) error {
			taken, err := within(ctx, func(ctx context.Context) (bool, error) {
				return m.hasTaken(ctx, db, r)
			})
			if err != nil {
				return fmt.Errorf("%q has not said whether it took migration %q: %w", db.Name,
					r.name, err)
			} else if taken {
				return fmt.Errorf("%w: %q has taken migration %q, so that cannot be replaced",
					cluster.ErrRefused, db.Name, r.name)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
