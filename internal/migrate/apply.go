package migrate

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// A database's ledger is the truth about its migrations. A row is inserted in the transaction
// that it stands for, ahead of the migration's own SQL, so the primary key stops a second run.
const (
	createLedger = `CREATE TABLE IF NOT EXISTS ` + ledgerTable
	ledgerTable  = `libsql_flotilla_migrations (
	name TEXT PRIMARY KEY, checksum TEXT NOT NULL, applied_at TEXT NOT NULL
) WITHOUT ROWID`
	// The form of a row's time says under which rules its migration has run: only the earlier give whole seconds.
	writeLedger  = `INSERT INTO libsql_flotilla_migrations VALUES (?, ?, datetime('now', 'subsec'))`
	writeEarlier = `INSERT INTO libsql_flotilla_migrations VALUES (?, ?, datetime('now'))`
	readRun      = `SELECT checksum FROM libsql_flotilla_migrations WHERE name = ? AND applied_at = datetime(applied_at, 'subsec')`
	readEarlier  = `SELECT checksum FROM libsql_flotilla_migrations WHERE name = ? AND applied_at = datetime(applied_at)`

	takeLock   = `BEGIN IMMEDIATE`
	readLedger = `SELECT name, checksum FROM libsql_flotilla_migrations`

	// checkDeferred turns into an error what only a COMMIT would find.
	checkDeferred = `UPDATE libsql_flotilla_migrations SET checksum = NULL
		WHERE libsql_flotilla_deferred_violations()`
	foreignKeysBroken = "libsql_flotilla_migrations.checksum"
)

// maxRefusal bounds what a tenant's trigger can make the directory store.
const maxRefusal = 500

// A refusal is a database's own no to a migration. Any other error says nothing about the
// migration, and is worth another try.
type refusal string

func (r refusal) Error() string { return string(r) }

const errOtherSQL refusal = "the database has had other SQL under this migration's name"

// find returns the live database that has a name now.
func (m *Migrator) find(ctx context.Context, name string) (directory.Entry, error) {
	if !cluster.ValidName(name) {
		return directory.Entry{}, fmt.Errorf("database %q %w", name, cluster.ErrNotFound)
	}
	return m.cluster.Entry(ctx, name)
}

// exec runs statements on a tenant until one fails, and returns SQLite's error as a refusal.
func (m *Migrator) exec(ctx context.Context, db directory.Entry, stmts ...hrana.Statement) (
	[]hrana.Result, error) {
	results, err := m.cluster.Exec(ctx, db, stmts...)
	return results, asRefusal(err)
}

const sqlErrorPrefix = "SQLITE_ERROR: "

func asRefusal(err error) error {
	e, ok := errors.AsType[*hrana.Error](err)
	switch {
	case !ok:
		return err
	case strings.HasSuffix(e.Message, foreignKeysBroken):
		return refusal("rows violate foreign keys after it; see PRAGMA foreign_key_check. Nothing " +
			"cascades in a file that turns them off, rebuilds a table or has another tool's marks")
	case strings.HasPrefix(e.Message, sqlErrorPrefix) && strings.Contains(e.Message, sqlite.RowsChanged):
		return errChangesOwnRows(strings.ToValidUTF8(e.Message[len(sqlErrorPrefix):min(len(e.Message), maxRefusal/2)], ""))
	case strings.Contains(e.Message, refillRefused):
		return refusal("it empties a table as a rebuild would, and that would cascade to the table's " +
			"children. To keep them, start the file with PRAGMA foreign_keys = OFF. To let them go, " +
			"give the DELETE a WHERE")
	default:
		return refusal(strings.ToValidUTF8(e.Message[:min(len(e.Message), maxRefusal)], ""))
	}
}

// lacksTable reports whether a read failed because nothing was ever written for it to read.
func lacksTable(err error) bool {
	return err != nil && strings.Contains(err.Error(), "no such table")
}

// ledger returns the checksum of each migration that a database has had, by name, or nil if it has
// no ledger. It runs any statements before it reads.
func (m *Migrator) ledger(ctx context.Context, db directory.Entry, before ...hrana.Statement) (
	map[string]string, error) {
	results, err := m.exec(ctx, db, append(before, hrana.SQL(readLedger))...)
	if lacksTable(err) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	ledger := map[string]string{}
	for _, row := range results[len(before)].Rows {
		ledger[row[0].Text()] = row[1].Text()
	}
	return ledger, nil
}

// transaction returns the steps, all but the COMMIT, that apply as many of scripts as can share a
// setting of foreign keys under the earlier rules. That is at least one.
func transaction(scripts ...script) (steps []hrana.Statement, covered int) {
	setting := eitherWay
	steps = []hrana.Statement{hrana.SQL(takeLock), hrana.SQL(createLedger)}
	for _, s := range scripts {
		together, possible := setting.and(s.earlier.foreignKeys)
		if !possible {
			break
		}
		if setting, covered = together, covered+1; covered > 1 {
			// As a commit would.
			steps = append(steps, hrana.SQL(checkDeferred), hrana.SQL("PRAGMA defer_foreign_keys = OFF"))
		}
		write := writeLedger
		if len(s.earlier.statements) > 0 {
			write = writeEarlier
		}
		steps = append(append(steps, s.first...), hrana.SQL(write, s.name, s.checksum))
		body, check := s.earlier.steps(s.name)
		if len(s.body.Steps) > 0 {
			text, _ := json.Marshal(s.body)
			body = append(body, hrana.SQL(sqlite.RunMigration, string(text)))
		}
		steps = append(steps, body...)
		if s.hasPragma { // what a file has set ends with it, also in a dry run
			for _, name := range sqlite.SwitchNames {
				steps = append(steps, hrana.SQL("PRAGMA "+name+" = OFF"))
			}
		}
		steps = append(steps, check...)
	}
	switch setting {
	case keysOff:
		steps = slices.Insert(steps, 0, hrana.SQL("PRAGMA foreign_keys = OFF"))
	case keysOnByChoice:
		steps = slices.Insert(steps, 0, hrana.SQL("PRAGMA foreign_keys = ON"))
	}
	return steps, covered
}

// apply makes sure that a database has had s, given a ledger read from it earlier. A call may
// wait on its way for any time, so allowed is asked only once it has the database's write lock.
func (m *Migrator) apply(ctx context.Context, db directory.Entry, s script,
	ledger map[string]string, allowed func() error) error {
	if ledger[s.name] == "" {
		if s.invalid != nil {
			return refusal(s.invalid.Error())
		}
		if err := m.vacuum(ctx, db, s); err != nil {
			return err
		}
		steps, _ := transaction(s)
		n := 1 + slices.IndexFunc(steps, func(s hrana.Statement) bool { return s.SQL == takeLock })
		steps = slices.Insert(append(steps, hrana.SQL("COMMIT")), n, hrana.SQL("SELECT 1"), hrana.SQL("SELECT 1"))
		failure := asRefusal(m.cluster.ExecIf(ctx, db, steps[:n], func() error {
			if err := m.noteBookmark(ctx, db, s.name, steps[n:]); err != nil {
				return err
			}
			return allowed()
		}, steps[n:]))
		if _, refused := failure.(refusal); !refused {
			return failure
		}
		// Another node may have got there first.
		var err error
		if ledger, err = m.ledger(ctx, db); err != nil {
			return err
		}
		if ledger[s.name] == "" {
			return failure
		}
	}
	if !s.is(ledger[s.name]) {
		return errOtherSQL
	}
	return nil
}

// visit takes a database through h, as far as it will go, and returns where it then stands.
func (m *Migrator) visit(ctx context.Context, db directory.Entry, h history) (
	schema directory.Schema, err error) {
	defer sqlite.Contain(&err) // or else each node that took the job over would end
	ledger, err := m.ledger(ctx, db)
	schema.Migrated = min(db.Schema.Migrated, 0) // see directory.PastUnknown
	for i, next := range h {
		if err == nil && ledger[next.name] == "" {
			var c *catalog
			if c, err = m.permit(ctx, db.Name, next, m.shared.recentOrNext); err == nil {
				err = c.checkDue(next.script, ledger)
			}
			d := noDoubt
			if err == nil && ledger == nil && i == 0 {
				if ledger, d, err = m.checkUnclaimed(ctx, db, c.history); ledger != nil {
					return m.visit(ctx, db, h)
				}
			}
			if err == nil {
				next.script = c.guarded(next.script, d)
			}
		}
		if err == nil {
			err = m.apply(ctx, db, next.script, ledger, func() error {
				reading, cancel := context.WithTimeout(ctx, lockedPatience)
				defer cancel()
				// No clock can show that an earlier reading still holds: this machine may have been suspended.
				c, err := m.permit(reading, db.Name, next, m.underLock.get)
				if err == nil && (next.stage != released || c.tried[next.id] > 0) {
					err = m.noteTrial(ctx, db.Name, next, rand.Text())
				}
				return err
			})
		}
		if r, refused := err.(refusal); refused {
			schema.Refused, schema.Refusal = next.id, string(r)
			return schema, nil
		} else if err != nil {
			return schema, err
		}
		schema.Migrated = next.id
	}
	return schema, nil
}

// permit returns errStopped unless a database is still to get a migration. It calls read if it
// needs the root, and returns the reading that it went by.
func (m *Migrator) permit(ctx context.Context, database string, r record,
	read func(context.Context) (*catalog, error)) (c *catalog, err error) {
	if r.copied {
		c, err = m.store.copyFor(ctx, database)
	} else {
		c, err = read(ctx)
	}
	if err != nil {
		return nil, err
	}
	if c.holds(database) || c.indexOfID(r.id) < 0 {
		return nil, errStopped
	}
	return c, nil
}

// Applied returns the names of the migrations that a database has had, withdrawn ones included. It
// takes the write lock, and so waits for one that is running.
func (m *Migrator) Applied(ctx context.Context, database string) ([]string, error) {
	db, err := m.find(ctx, database)
	if err != nil {
		return nil, err
	}
	ledger, err := m.ledger(ctx, db, hrana.SQL(takeLock))
	if err != nil {
		return nil, systemsql.Harmless(err)
	}
	return sortedNames(ledger), nil
}

// A Rehearsal asks what migrations would do to one database.
type Rehearsal struct {
	Database   string      `json:"database"`
	Migrations []Migration `json:"migrations"`
	// Applied, unless it is nil, is taken for that of an Adoption that comes first.
	Applied []Mark `json:"applied,omitzero"`
	// CheckOnly asks only whether the database's past lets them run. They are tried only if its application may have run them.
	CheckOnly bool `json:"check_only,omitempty"`
}

// Outcome answers a Rehearsal.
type Outcome struct {
	Pending []string `json:"pending"`         // the migrations that the database lacks
	Error   string   `json:"error,omitempty"` // why it would refuse them
	// Untried are the last of Pending, from the first that needs foreign keys set otherwise than
	// those before it. One transaction cannot hold both.
	Untried []string `json:"untried,omitempty"`
}

// Rehearse runs the migrations that a database lacks in one transaction, and rolls that back.
func (m *Migrator) Rehearse(ctx context.Context, r Rehearsal) (Outcome, error) {
	outcome := Outcome{Pending: []string{}}
	db, err := m.find(ctx, r.Database)
	if err != nil {
		return outcome, err
	}
	c, err := m.recentFor(ctx, r.Database)
	if err != nil {
		return outcome, err
	}
	whole := c.with(r.Migrations)
	ledger, err := m.ledger(ctx, db)
	d := noDoubt
	if err == nil && ledger == nil && r.Applied == nil {
		ledger, d, err = m.checkUnclaimed(ctx, db, whole.history)
	} else if err == nil && r.Applied != nil {
		ledger, err = m.supposedLedger(ctx, db, ledger, r.Applied)
	}
	mustTry := !r.CheckOnly || d != noDoubt
	if err == nil && !mustTry && ledger != nil {
		mustTry, err = m.isUnstated(ctx, db, ledger)
	}
	var pending []script
	for _, migration := range r.Migrations {
		if had := ledger[migration.Name]; had == "" {
			s, err := c.meaning(migration)
			if err != nil {
				return outcome, err
			}
			if r.Applied == nil { // or else the past is stated
				s, d = whole.guarded(s, d), noDoubt
			}
			pending, outcome.Pending = append(pending, s), append(outcome.Pending, s.name)
		} else if !slices.Contains(migration.spellings(), had) {
			err = errOtherSQL
		}
	}
	for i := 0; err == nil && i < len(pending); i++ {
		err = whole.checkDue(pending[i], ledger)
	}
	if err == nil && len(pending) > 0 && mustTry {
		steps, covered := transaction(pending...)
		outcome.Untried = outcome.Pending[covered:]
		_, err = m.exec(ctx, db, append(steps, hrana.SQL(checkDeferred), hrana.SQL("ROLLBACK"))...)
	}
	if r, refused := err.(refusal); refused {
		outcome.Error, err = string(r), nil
	}
	return outcome, err
}

// recentFor is readingFor, unless there is a recent reading.
func (m *Migrator) recentFor(ctx context.Context, database string) (*catalog, error) {
	if c := m.shared.recent(); c != nil {
		return c, nil
	}
	return m.readingFor(ctx, database)
}

// meaning returns the script that the cluster has for a file, or would make of it now.
func (c *catalog) meaning(file Migration) (script, error) {
	if i := c.index(file.Name); i >= 0 && c.history[i].is(file.checksum()) {
		return c.history[i].script, c.history[i].check()
	}
	s := file.read(parse)
	return s, s.check()
}
