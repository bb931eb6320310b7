package migrate

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/database/door"
	"github.com/flotilla-db/flotilla/internal/hrana"
)

// While backup is on, a migration records in its own transaction the bookmark of the state that it found.
const (
	createBookmarks = `CREATE TABLE IF NOT EXISTS ` + door.BookmarkTable + ` (
	migration TEXT PRIMARY KEY, bookmark TEXT NOT NULL
) WITHOUT ROWID`
	writeBookmark = `REPLACE INTO ` + door.BookmarkTable + ` VALUES (?, ?)`
	readBookmark  = `SELECT bookmark FROM ` + door.BookmarkTable + ` WHERE migration = ?`
	// Those that a restore has run in its file all have the bookmark of the state that the first one found.
	readSharers = `SELECT migration FROM ` + door.BookmarkTable + ` WHERE migration != ?1
		AND bookmark = (SELECT bookmark FROM ` + door.BookmarkTable + ` WHERE migration = ?1)`
)

// UseBookmarks names what returns the bookmark of a database whose write lock is held, or nothing. It must
// precede any other use.
func (m *Migrator) UseBookmarks(of func(context.Context, directory.Entry) (string, error)) {
	m.bookmark = of
}

// arriving is the key of a context in which a new database is migrated. It has never been in use without
// those migrations, so to undo one would only empty it.
type arriving struct{}

// noteBookmark fills in two steps of a migration's transaction, once that has the write lock.
func (m *Migrator) noteBookmark(ctx context.Context, db directory.Entry, migration string, steps []hrana.Statement) error {
	if m.bookmark == nil || ctx.Value(arriving{}) != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, lockedPatience)
	defer cancel()
	bookmark, err := m.bookmark(ctx, db)
	if bookmark != "" {
		steps[0], steps[1] = hrana.SQL(createBookmarks), hrana.SQL(writeBookmark, migration, bookmark)
	}
	return systemsql.Harmless(err)
}

// Before returns the bookmark of the state that a migration found, or nothing if the database lacks it.
func (m *Migrator) Before(ctx context.Context, database, migration string) (string, error) {
	applied, err := m.Applied(ctx, database)
	if err != nil {
		return "", err
	}
	if !slices.Contains(applied, migration) {
		c, err := m.shared.get(ctx)
		if err == nil && c.index(migration) < 0 && !slices.Contains(c.withdrawn, migration) {
			err = fmt.Errorf("migration %q %w", migration, cluster.ErrNotFound)
		}
		return "", err
	}
	db, err := m.find(ctx, database)
	if err != nil {
		return "", err
	}
	results, err := m.exec(ctx, db, hrana.SQL(readBookmark, migration), hrana.SQL(readSharers, migration))
	if lacksTable(err) || err == nil && len(results[0].Rows) == 0 {
		// An earlier request may have restored it between the two reads.
		if applied, err = m.Applied(ctx, database); err != nil || !slices.Contains(applied, migration) {
			return "", err
		}
		return "", fmt.Errorf("%w: %q was created with %s, or got it while backup was off, so it has no saved state "+
			"from before", cluster.ErrRefused, database, migration)
	} else if err != nil {
		return "", systemsql.Harmless(err)
	}
	for _, row := range results[1].Rows {
		c, err := m.readingNow(ctx, database)
		if err != nil {
			return "", err
		} else if earlier := row[0].Text(); Compare(earlier, migration) < 0 && (c.holds(database) || c.index(earlier) < 0) {
			return "", fmt.Errorf("%w: a restore gave %q %s and %s in one step, and it would not get the first again; "+
				"to take both back, give --before-migration %[3]s", cluster.ErrRefused, database, earlier, migration)
		}
	}
	return results[0].Rows[0][0].Text(), nil
}

// Restored has the directory forget how far a database has got, and then gives it any migrations that it lacks.
func (m *Migrator) Restored(ctx context.Context, database string) error {
	if err := m.forgetSchema(ctx, database); err != nil {
		return err
	}
	_, err := m.bringLevel(ctx, database)
	return err
}

// notePatience outlasts the seconds for which a large restore fills the log, and the directory's writes are refused.
const notePatience = 10 * time.Second

func (m *Migrator) forgetSchema(ctx context.Context, database string) error {
	waiting, cancel := context.WithTimeout(ctx, notePatience)
	defer cancel()
	return systemsql.Retry(waiting, func() error {
		db, err := m.find(ctx, database)
		if err != nil {
			return err
		}
		db.Schema = directory.Schema{Migrated: min(db.Schema.Migrated, 0)}
		m.cluster.Directory().NoteSchemas(ctx, []directory.Entry{db})
		// Only the next note can stem from a visit before the restore.
		if now, err := m.find(ctx, database); err == nil && (now.Noted > db.Noted+1 || now.Noted > db.Noted && now.Schema == db.Schema) {
			return nil
		}
		return fmt.Errorf("%w: the directory does not take the change", systemsql.ErrNotApplied)
	})
}
