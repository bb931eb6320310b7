package migrate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/format"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// A database from elsewhere may have had any of the migrations, and has no ledger to say so. Only
// the operator knows, and adopting it writes that into a new ledger. An empty ledger says "none".
// See journal/decisions/moving-in.md.

// NoMigration is what an operator says of a database that has had none.
const NoMigration = "none"

const (
	// listTables leaves out SQLite's and Flotilla's own.
	listTables = `SELECT name FROM sqlite_schema WHERE type = 'table'
		AND name NOT LIKE 'sqlite\_%' ESCAPE '\' AND name NOT LIKE 'libsql\_flotilla%' ESCAPE '\'`
	// startLedger fails if there is one.
	startLedger  = `CREATE TABLE ` + ledgerTable
	writeAdopted = `INSERT INTO libsql_flotilla_migrations VALUES (?, ?, 'before ' || datetime('now'))`
	// listAdopted has all rows of release 0.1.0 too, which did not mark those that it adopted.
	listAdopted = `SELECT name FROM libsql_flotilla_migrations WHERE applied_at GLOB 'before *' OR applied_at = datetime(applied_at)`
	// listUnproven is listAdopted, but takes a bookmark for proof that the first rows were run here.
	listUnproven = `SELECT name FROM libsql_flotilla_migrations WHERE applied_at GLOB 'before *'
		OR applied_at = (SELECT datetime(min(applied_at)) FROM libsql_flotilla_migrations)
		AND name NOT IN (SELECT migration FROM libsql_flotilla_before)`
	listRun = `SELECT name FROM libsql_flotilla_migrations WHERE applied_at NOT GLOB 'before *'`
	// doubtTable marks a copy whose database has since been adopted, or is waiting for that. Beside a ledger, it says
	// that nobody has stated what came before that.
	doubtTable = "libsql_flotilla_unknown_past"
	markDoubt  = "CREATE TABLE IF NOT EXISTS " + doubtTable + " (unused)"
	findDoubt  = "SELECT name FROM sqlite_schema WHERE name = '" + doubtTable + "'"
)

// otherLedgers are the tables in which other tools record migrations, in lower case.
var otherLedgers = []string{
	"__diesel_schema_migrations", "__drizzle_migrations", "__efmigrationshistory",
	"_prisma_migrations", "_sqlx_migrations", "_yoyo_migration", "alembic_version",
	"atlas_schema_revisions", "d1_migrations", "databasechangelog", "django_migrations",
	"flyway_schema_history", "goose_db_version", "gorp_migrations", "knex_migrations",
	"kysely_migration", "migrations", "mikro_orm_migrations", "refinery_schema_history",
	"schema_migrations", "seaql_migrations", "sequelizemeta",
}

// leftAlone starts the refusal of a database that may have had migrations, and has no ledger.
const leftAlone = "left alone, since another tool"

// adoptionAdvice ends it.
const adoptionAdvice = "; say how far with 'flotilla migrate --applied-through MIGRATION', or none"

// LeftAlone reports whether the database has run nothing, and waits to be adopted.
func (f Failure) LeftAlone() bool { return strings.HasPrefix(f.Message, leftAlone) }

// A Mark stands for a migration that a database has had by other means.
type Mark struct {
	Name     string `json:"name"`
	Checksum string `json:"checksum"`
}

// Marks returns those of the migrations in force, followed by those of the other files.
func (l Listing) Marks(files []Migration) (marks []Mark) {
	for _, s := range l.Migrations {
		i := slices.IndexFunc(files, func(m Migration) bool { return m.Name == s.Name })
		if i < 0 || l.Has(files[i]) {
			marks = append(marks, Mark{s.Name, s.Checksum})
		} else {
			marks = append(marks, Mark{s.Name, files[i].checksum()}) // a correction
		}
	}
	for _, file := range files {
		if !l.Lists(file.Name) {
			marks = append(marks, Mark{file.Name, file.checksum()})
		}
	}
	return marks
}

// Through returns the marks up to and including the one that last names: by its name, its file or
// its number.
func Through(marks []Mark, last string) ([]Mark, error) {
	i := slices.IndexFunc(marks, func(m Mark) bool { return m.Name == NameOf(last) })
	if i < 0 && strings.Trim(last, "0123456789") == "" {
		i = slices.IndexFunc(marks, func(m Mark) bool { return Compare(m.Name, last) == 0 })
	}
	switch {
	case i >= 0:
		return marks[:i+1], nil
	case strings.EqualFold(last, NoMigration):
		return []Mark{}, nil
	case len(marks) == 0:
		return nil, fmt.Errorf("%w migration %q: the cluster has none yet; run 'flotilla migrate' "+
			"first, or give --applied-through to that later", cluster.ErrInvalid, last)
	}
	return nil, fmt.Errorf("%w migration %q: name one from %s to %s, or say %s", cluster.ErrInvalid,
		last, marks[0].Name, marks[len(marks)-1].Name, NoMigration)
}

func adopting(marks []Mark) []hrana.Statement {
	return recording(marks, hrana.SQL(takeLock), hrana.SQL(startLedger))
}

// recording ends a transaction with some marks, and with them any doubt.
func recording(marks []Mark, steps ...hrana.Statement) []hrana.Statement {
	for _, mark := range marks {
		steps = append(steps, hrana.SQL(writeAdopted, mark.Name, mark.Checksum))
	}
	return append(steps, hrana.SQL("DROP TABLE IF EXISTS "+doubtTable), hrana.SQL("COMMIT"))
}

// An Adoption says which migrations a database has had, in case it had tables before it had a ledger.
type Adoption struct {
	Database string `json:"database"`
	Applied  []Mark `json:"applied"`
	// Amend says that it is also for a database that was said to have had fewer, and has run none since.
	Amend bool `json:"amend,omitempty"`
}

// Adopt reports whether it has given the database a ledger, or amended that. It may be repeated.
func (m *Migrator) Adopt(ctx context.Context, a Adoption) (adopted bool, err error) {
	if a.Applied == nil || slices.ContainsFunc(a.Applied, func(m Mark) bool {
		return !validName.MatchString(m.Name) || !validChecksum.MatchString(m.Checksum)
	}) {
		return false, fmt.Errorf("%w applied: list each migration's name and checksum",
			cluster.ErrInvalid)
	}
	db, err := m.find(ctx, a.Database)
	if err != nil {
		return false, err
	}
	ledger, err := m.ledger(ctx, db)
	if err != nil {
		return false, systemsql.Harmless(err)
	}
	lacking := slices.DeleteFunc(slices.Clone(a.Applied), func(m Mark) bool { return ledger[m.Name] != "" })
	steps := recording(lacking, hrana.SQL(takeLock)) // which fails if one has run meanwhile
	unstated, err := m.isUnstated(ctx, db, ledger)
	switch {
	case err != nil || !unstated && (ledger == nil || len(lacking) == 0):
		return false, systemsql.Harmless(err)
	case ledger == nil:
		steps = adopting(a.Applied)
	case !unstated:
		if ran, err := m.firstColumn(ctx, db, listRun); err != nil || len(ran) > 0 {
			return false, systemsql.Harmless(err)
		} else if !a.Amend {
			return false, fmt.Errorf("%w: an earlier --applied-through said that it has not had %s, which would therefore run. "+
				"If that was a mistake, add --amend %s. If not, leave out --applied-through", cluster.ErrRefused, lacking[0].Name, db.Name)
		}
	}
	_, err = m.exec(ctx, db, steps...)
	if r, refused := err.(refusal); refused {
		return false, fmt.Errorf("%w: %w", cluster.ErrRefused, r)
	}
	return err == nil, err
}

func (m *Migrator) firstColumn(ctx context.Context, db directory.Entry, sql string) (texts []string, _ error) {
	results, err := m.exec(ctx, db, hrana.SQL(sql))
	if err != nil {
		return nil, err
	}
	for _, row := range results[0].Rows {
		texts = append(texts, row[0].Text())
	}
	return texts, nil
}

// isUnstated reports whether a database had tables before it had a ledger, and nobody has said which migrations it has had.
func (m *Migrator) isUnstated(ctx context.Context, db directory.Entry, ledger map[string]string) (bool, error) {
	query := listTables
	if ledger != nil {
		query = findDoubt
	}
	found, err := m.firstColumn(ctx, db, query)
	return len(found) > 0, err
}

// checkUnclaimed refuses nothing if the database has got a ledger meanwhile, and returns that. The tables that it has
// found may then be the work of another visit.
func (m *Migrator) checkUnclaimed(ctx context.Context, db directory.Entry, h history) (ledger map[string]string, d doubt, err error) {
	d, err = h.checkUnclaimed(db.Schema.PastUnknown(), m.cluster.Allows(format.Fifth), func(sql string) ([]string, error) {
		return m.firstColumn(ctx, db, sql)
	})
	if _, refused := err.(refusal); refused || d != noDoubt {
		if ledger, err := m.ledger(ctx, db); ledger != nil || err != nil {
			return ledger, noDoubt, err
		}
	}
	return nil, d, err
}

// checkUnclaimed refuses h for a database without a ledger, if another tool has or may have migrated it. It also
// returns what its application may have run.
func (h history) checkUnclaimed(imported, comparesRows bool, firstColumn func(sql string) ([]string, error)) (doubt, error) {
	tables, err := firstColumn(listTables)
	if err != nil || len(tables) == 0 {
		return noDoubt, err
	}
	for _, table := range tables {
		name := strings.ToLower(table)
		if !slices.Contains(otherLedgers, name) || len(name) != len(table) {
			continue
		}
		if rows, err := firstColumn("SELECT '' FROM " + name + " LIMIT 1"); err != nil {
			return noDoubt, err
		} else if len(rows) > 0 {
			return noDoubt, refusal(fmt.Sprintf("%s has migrated it (see its table %s)%s", leftAlone, name, adoptionAdvice))
		}
	}
	marks, err := firstColumn(findDoubt)
	if err != nil {
		return noDoubt, err
	} else if imported || len(marks) > 0 {
		return noDoubt, refusal(leftAlone + " may have migrated it before its import" + adoptionAdvice)
	} else if d := h.doubtAbout(tables); d != noDoubt {
		return d, h.checkOwnTables(d, comparesRows)
	}
	return noDoubt, nil
}

// supposedLedger returns the ledger that a database has once it is adopted, if it is.
func (m *Migrator) supposedLedger(ctx context.Context, db directory.Entry, ledger map[string]string, applied []Mark) (
	map[string]string, error) {
	if unstated, err := m.isUnstated(ctx, db, ledger); !unstated {
		return ledger, err
	}
	supposed := map[string]string{}
	for _, mark := range applied {
		supposed[mark.Name] = mark.Checksum
	}
	maps.Copy(supposed, ledger)
	return supposed, nil
}

// A tally counts the databases that were left alone, in order of name.
type tally struct {
	count int
	last  string
}

// failedAt reports whether any of the databases that have refused r did so by running it. The others
// say nothing about the migration, and so do not end its trial.
func (m *Migrator) failedAt(ctx context.Context, r record, refusals int, spared *tally) (bool, error) {
	// A trial goes in order of name, so it is enough to read on, unless that leaves some out.
	for _, from := range []tally{*spared, {}} {
		*spared = from
		for more := true; more; {
			page, err := within(ctx, func(ctx context.Context) (page []directory.Entry, err error) {
				page, more, err = m.cluster.Directory().Refusing(ctx, []int64{r.id}, spared.last, pageSize)
				return page, err
			})
			if err != nil {
				return false, err
			}
			for _, db := range page {
				if !strings.HasPrefix(db.Schema.Refusal, leftAlone) {
					return true, nil
				}
				*spared = tally{spared.count + 1, db.Name}
			}
		}
		if spared.count == refusals {
			break
		}
	}
	return false, nil
}

// Admit prepares the checked file of an import, so that it will get no migration a second time, or
// refuses it. Once the database has caught up, ran returns the migrations that this took, or nil if
// it does not say.
func (m *Migrator) Admit(ctx context.Context, name string, f *disk.Temp, past cluster.Past) (
	ran func(context.Context) []string, err error) {
	var had []string
	pastUnknown := false
	ran = func(ctx context.Context) []string {
		has, _ := within(ctx, func(ctx context.Context) ([]string, error) { return m.Applied(ctx, name) })
		return slices.DeleteFunc(has, func(name string) bool { return slices.Contains(had, name) })
	}
	err = database.EditImport(f, func(file *sqlite.Conn) error {
		tables := 0
		ledger, err := ledgerOf(file)
		err = cmp.Or(err, file.Query(listTables, nil, func(*sqlite.Stmt) { tables++ }))
		had = slices.Collect(maps.Keys(ledger))
		if err != nil || past.AppliedThrough == "" && (ledger != nil || tables == 0 || past.Exported && !past.Unknown) {
			return err
		}
		marks, err := m.marksFor(ctx, name, past.AppliedThrough)
		if past.Unknown && past.AppliedThrough == "" && errors.Is(err, cluster.ErrInvalid) { // an export needs no flag
			err = file.Query(markDoubt, nil, nil)
		}
		if pastUnknown = marks == nil; err != nil || pastUnknown || tables == 0 {
			return err
		}
		for _, mark := range marks {
			if ledger != nil && ledger[mark.Name] == "" {
				return fmt.Errorf("%w file: its own record, in libsql_flotilla_migrations, lacks "+
					"migration %s; leave out --applied-through, or drop that table if it is wrong",
					cluster.ErrInvalid, mark.Name)
			}
			had = append(had, mark.Name)
		}
		if ledger != nil {
			return nil
		}
		return run(file, adopting(marks))
	})
	if err == nil && pastUnknown {
		_, err = within(ctx, func(ctx context.Context) (any, error) { return nil, m.cluster.Directory().NotePastUnknown(ctx, name) })
	}
	if err != nil && !errors.Is(err, cluster.ErrInvalid) {
		err = systemsql.Harmless(err)
	}
	return ran, err
}

// marksFor returns what a file has had by the operator's word, or nil if that is not needed.
func (m *Migrator) marksFor(ctx context.Context, name, through string) ([]Mark, error) {
	if strings.EqualFold(through, NoMigration) {
		return []Mark{}, nil
	}
	c, err := m.reading(ctx, name, false)
	if err != nil {
		var noCopy error
		c, noCopy = m.reading(ctx, name, true)
		if errors.Is(noCopy, errNoCopy) && m.cluster.Announced() == 0 && through == "" {
			return nil, nil // a cell goes on without the root, and none was ever released
		} else if noCopy != nil {
			return nil, err
		}
	}
	var marks []Mark
	for _, r := range c.history {
		marks = append(marks, Mark{r.name, r.checksum})
	}
	switch {
	case through != "":
		return Through(marks, through)
	case len(marks) == 0:
		return nil, nil
	}
	return nil, fmt.Errorf("%w file: it has tables and no record of the cluster's migrations, so "+
		"one might run a second time; name the last that it has had, such as %s, or say %s, with "+
		"--applied-through or ?applied_through=", cluster.ErrInvalid, marks[len(marks)-1].Name,
		NoMigration)
}

// ledgerOf is Migrator.ledger for a file.
func ledgerOf(file *sqlite.Conn) (map[string]string, error) {
	ledger := map[string]string{}
	err := file.Query(readLedger, nil, func(row *sqlite.Stmt) {
		ledger[string(row.Column(0).Bytes)] = string(row.Column(1).Bytes)
	})
	if lacksTable(err) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("%w file: its record of migrations: %v", cluster.ErrInvalid, err)
	}
	return ledger, nil
}

// run is for steps whose arguments are all text.
func run(file *sqlite.Conn, steps []hrana.Statement) error {
	for _, step := range steps {
		var args []sqlite.Value
		for _, arg := range step.Args {
			args = append(args, sqlite.Value{Type: sqlite.Text, Bytes: []byte(arg.(string))})
		}
		if err := file.Query(step.SQL, args, nil); err != nil {
			return err
		}
	}
	return nil
}
