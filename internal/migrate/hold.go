package migrate

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"

	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// A HoldState says whether a name is held.
type HoldState struct {
	Name string `json:"name"`
	Held bool   `json:"held"`
	// ID is new after each hold or release of the name, and each creation or deletion under it.
	ID string `json:"id"`
}

const (
	listHolds   = `SELECT name FROM holds ORDER BY name`
	holdVersion = `coalesce((SELECT version FROM hold_versions WHERE name = ?1), '0')`
	readHold    = `SELECT ` + holdVersion + `, ?1 IN (SELECT name FROM holds)`
)

// HoldState returns the state of a name, which need not be held or exist.
func (m *Migrator) HoldState(ctx context.Context, database string) (HoldState, error) {
	version, held, err := m.readHold(ctx, database)
	if err != nil {
		return HoldState{}, err
	}
	db, err := m.cluster.Directory().Identify(ctx, database)
	return HoldState{database, held, fmt.Sprint(db.ID(), "-", version)}, err
}

func (m *Migrator) readHold(ctx context.Context, database string) (version string, held bool,
	_ error) {
	results, err := m.store.root(ctx, hrana.SQL(readHold, database))
	if lacksTable(err) {
		return "0", false, nil
	} else if err != nil {
		return "", false, systemsql.Harmless(err)
	}
	return results[0].Rows[0][0].Text(), results[0].Rows[0][1].Int == 1, nil
}

// ErrHeldSince refuses a hold whose id is outdated, of a name that is held. That hold is then complete.
var ErrHeldSince = errors.New("is held already")

// Hold keeps all migrations from the database of a name, and from any that is given the name later.
// Once it has returned nil, none is running there. An id, if given, must be that of its HoldState.
func (m *Migrator) Hold(ctx context.Context, database, id string) error {
	held, err := m.changeHold(ctx, database, id, fmt.Sprintf(`INSERT OR IGNORE INTO holds (name)
		SELECT ?1 WHERE ?2 = %s AND (SELECT count(*) FROM holds) < %d`, holdVersion, maxHolds))
	var outdated error
	if held && errors.Is(err, cluster.ErrRefused) {
		outdated = fmt.Errorf("%w, and %w", err, ErrHeldSince)
	} else if err != nil {
		return err
	}
	if !held {
		return fmt.Errorf("%w: %d databases are held already; release some, or withdraw the "+
			"migration", cluster.ErrRefused, maxHolds)
	}
	if err := m.store.updateCopies(ctx, database); err != nil {
		return fmt.Errorf("%w: %q is held, but its cell has not heard so; hold it again: %v",
			cluster.ErrUnknown, database, err)
	}
	outlastReadings()
	if err := m.awaitMigration(ctx, database); err != nil {
		return fmt.Errorf("%w: %q is held, but a migration that had begun there may yet finish; "+
			"hold it again: %v", cluster.ErrUnknown, database, err)
	}
	return outdated
}

// Release ends a hold, if there is one. An id, if given, must be that of the name's HoldState.
func (m *Migrator) Release(ctx context.Context, database, id string) error {
	// A restore may have taken migrations back, and have been interrupted before it could say so.
	if err := m.forgetSchema(ctx, database); err != nil && !errors.Is(err, cluster.ErrNotFound) {
		return systemsql.Harmless(err)
	}
	_, err := m.changeHold(ctx, database, id,
		`DELETE FROM holds WHERE name = ?1 AND ?2 = `+holdVersion)
	return err
}

// changeHold gives a name a new version unless id is out of date. It runs sql, with the name and
// that version, in the same transaction, and returns whether the name is then held.
func (m *Migrator) changeHold(ctx context.Context, database, id, sql string) (held bool, err error) {
	stale := fmt.Errorf("%w: %q has been held, released, created or deleted since its hold had "+
		"id %q", cluster.ErrRefused, database, id)
	owner, old, _ := strings.Cut(id, "-")
	if id == "" {
		// The write may reach the root long after it was given up, so it has a condition anyway.
		stale = fmt.Errorf("%w: another request has just held or released %q",
			cluster.ErrNotApplied, database)
		if old, _, err = m.readHold(ctx, database); err != nil {
			return false, err
		}
	} else if db, err := m.cluster.Directory().Get(ctx, database); err != nil {
		return false, err
	} else if owner != fmt.Sprint(db.ID()) || old == "" {
		return false, stale
	}
	version := rand.Text()
	results, err := m.store.write(ctx,
		hrana.SQL(`REPLACE INTO hold_versions SELECT ?1, ?2 WHERE ?3 = `+holdVersion,
			database, version, old),
		hrana.SQL(sql, database, version),
		hrana.SQL(readHold, database))
	if err != nil {
		return false, err
	}
	row := results[len(results)-1].Rows[0]
	if row[0].Text() != version {
		err = stale
	}
	return row[1].Int == 1, err
}

// awaitMigration waits for a migration that has a database's write lock. Any that gets the lock
// later reads the catalog first.
func (m *Migrator) awaitMigration(ctx context.Context, database string) error {
	ctx, cancel := context.WithTimeout(ctx, holdPatience)
	defer cancel()
	err := systemsql.Retry(ctx, func() error {
		_, err := m.Applied(ctx, database)
		return err
	})
	if errors.Is(err, cluster.ErrNotFound) {
		return nil
	}
	return err
}

// ReadHolds returns the names that are held in a copy of the root database.
func ReadHolds(root *sqlite.Conn) (names []string, _ error) {
	err := root.Query(listHolds, nil, func(row *sqlite.Stmt) {
		names = append(names, string(row.Column(0).Bytes))
	})
	if lacksTable(err) {
		return nil, nil
	}
	return names, err
}
