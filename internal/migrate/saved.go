package migrate

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// savedCatalog is the catalog as a backup keeps it, and so is part of format.Archive.
type savedCatalog struct {
	Migrations []savedMigration `json:"migrations"`
	Held       []string         `json:"held"`
	// Restrictions are for a rescue of the root.
	Restrictions restrictions `json:"restrictions,omitzero"`
}

type savedMigration struct {
	ID    int64  `json:"id"`
	Name  string `json:"name"`
	Stage stage  `json:"stage"`
	SQL   string `json:"sql"`
	// Tried and Chosen are its rows in those tables, as JSON arrays of names.
	Tried  json.RawMessage `json:"tried"`
	Chosen json.RawMessage `json:"chosen"`
}

// Save returns the migrations and the holds, for a recovery to install in another cluster.
func (m *Migrator) Save(ctx context.Context) (json.RawMessage, error) {
	saved, err := m.readSaved(ctx)
	if err != nil {
		return nil, err
	}
	for some := range slices.Chunk(saved.Migrations, scriptsAtOnce) {
		ids := make([]int64, len(some))
		for i := range some {
			ids[i] = some[i].ID
		}
		rows, err := readScripts(ctx, m.store.root, ids)
		if err != nil {
			return nil, err
		} else if len(rows) < len(ids) {
			return nil, fmt.Errorf("%w: a migration has just been replaced", cluster.ErrNotApplied)
		}
		for _, row := range rows {
			some[slices.Index(ids, row[0].Int)].SQL = row[2].Text()
		}
	}
	if saved.Restrictions, err = queryRestrictions(ctx, m.store.root, readRestrictions); err != nil {
		return nil, systemsql.Harmless(err)
	}
	return json.Marshal(saved)
}

// readSaved leaves out the SQL.
func (m *Migrator) readSaved(ctx context.Context) (saved savedCatalog, _ error) {
	read := func(chosen string) ([]hrana.Result, error) {
		return m.store.root(ctx, hrana.SQL(listHolds), hrana.SQL(`SELECT id, name, stage,
			(SELECT json_group_array(database) FROM trials WHERE migration = id), `+chosen+`
			FROM migrations ORDER BY id`))
	}
	results, err := read(`(SELECT json_group_array(database) FROM chosen WHERE migration = id)`)
	if lacksTable(err) { // a catalog gets that table only with its next change
		results, err = read(`'[]'`)
	}
	if lacksTable(err) {
		return saved, nil
	} else if err != nil {
		return saved, systemsql.Harmless(err)
	}
	for _, row := range results[0].Rows {
		saved.Held = append(saved.Held, row[0].Text())
	}
	for _, row := range results[1].Rows {
		saved.Migrations = append(saved.Migrations, savedMigration{
			ID: row[0].Int, Name: row[1].Text(), Stage: stage(row[2].Text()),
			Tried: json.RawMessage(row[3].Text()), Chosen: json.RawMessage(row[4].Text()),
		})
	}
	return saved, nil
}

// An installation is what a recovery takes from the catalog of its time, given those that were saved later.
type installation struct {
	// inForce are the migrations of that time which none of the catalogs has withdrawn.
	inForce []savedMigration
	// withdrawn and held are the names that any of them has so.
	withdrawn, held []string
}

func installationOf(text json.RawMessage, later []json.RawMessage) (in installation, _ error) {
	catalogs := make([]savedCatalog, 1+len(later))
	if err := json.Unmarshal(text, &catalogs[0]); err != nil && text != nil {
		return in, fmt.Errorf("%w: the saved migrations cannot be read: %v", cluster.ErrRefused, err)
	}
	for i, text := range later {
		json.Unmarshal(text, &catalogs[1+i]) // a recovery reports one that is lost
	}
	for _, c := range catalogs {
		in.held = append(in.held, c.Held...)
		for _, s := range c.Migrations {
			if s.Stage == withdrawn && !slices.Contains(in.withdrawn, s.Name) {
				in.withdrawn = append(in.withdrawn, s.Name)
			}
		}
	}
	in.inForce = slices.DeleteFunc(catalogs[0].Migrations, in.withdraws)
	return in, nil
}

func (in installation) withdraws(s savedMigration) bool { return slices.Contains(in.withdrawn, s.Name) }

// withdrawAll makes an installation's withdrawals, and returns what the cluster has already of its other migrations, as from
// an earlier try. It refuses, and changes nothing, if its own are not the first of those.
func (m *Migrator) withdrawAll(ctx context.Context, in installation) (own []savedMigration, _ error) {
	toRetire := slices.Clone(in.withdrawn)
	var toWithdraw []string
	has, err := m.readSaved(ctx)
	if err != nil {
		return nil, err
	}
	c, err := m.store.read(ctx)
	if err != nil {
		return nil, err
	}
	for _, s := range has.Migrations {
		toRetire = slices.DeleteFunc(toRetire, func(name string) bool { return name == s.Name })
		wanted := slices.ContainsFunc(in.inForce, func(saved savedMigration) bool { return saved.Name == s.Name })
		if in.withdraws(s) && s.Stage != withdrawn {
			toWithdraw = append(toWithdraw, s.Name)
		} else if wanted || s.Stage != withdrawn {
			own = append(own, s)
		}
	}
	own = own[:min(len(own), len(in.inForce))]
	for i, s := range in.inForce[:len(own)] {
		other := fmt.Sprintf("%q", s.Name)
		if j := c.index(s.Name); own[i].Name == s.Name {
			if other = "a correction of it"; j < 0 || c.history[j].is(stored(s.Name, s.SQL).checksum) {
				continue
			}
		}
		return nil, fmt.Errorf("%w: this cluster has migration %q where the backup has %s; recover "+
			"into a cluster with no migrations", cluster.ErrRefused, own[i].Name, other)
	}
	for _, name := range toWithdraw {
		if err := m.Withdraw(ctx, name); err != nil {
			return nil, err
		}
	}
	for names := range slices.Chunk(toRetire, MaxRetired) {
		if err := m.Retire(ctx, Retirement{names}); err != nil {
			return nil, err
		}
	}
	return own, nil
}

// InstallRestrictions comes before any database is recovered. It makes the holds and withdrawals that any of some
// results of Save has. The first is that of the recovery's time, or nil if that is lost. It may be repeated.
func (m *Migrator) InstallRestrictions(ctx context.Context, text json.RawMessage, later ...json.RawMessage) error {
	in, err := installationOf(text, later)
	if err != nil {
		return err
	}
	own, err := m.withdrawAll(ctx, in)
	if err != nil || len(in.held) == 0 {
		return err
	}
	exists, entries := map[string]bool{}, m.cluster.Directory().GetMany(ctx, in.held)
	for _, name := range in.held {
		e, answered := entries[name]
		if exists[name] = e.State == directory.Live; !answered {
			return fmt.Errorf("%w: the directory does not answer for %q, which was held", cluster.ErrNotApplied, name)
		}
	}
	names, _ := json.Marshal(exists)
	// A database that has been recovered and then released here stays so.
	if _, err := m.store.write(ctx, hrana.SQL(`INSERT OR IGNORE INTO holds SELECT key FROM json_each(?)
		WHERE NOT value OR key NOT IN (SELECT name FROM hold_versions)`, string(names))); err != nil {
		return err
	}
	if err = m.store.updateCopies(ctx, ""); len(own) > 0 {
		outlastReadings()
	}
	return err
}

// InstallMigrations follows InstallRestrictions, with the same results of Save. It adds the migrations that are in force,
// each at its stage, and may be repeated.
func (m *Migrator) InstallMigrations(ctx context.Context, text json.RawMessage, later ...json.RawMessage) error {
	in, err := installationOf(text, later)
	if err != nil {
		return err
	}
	own, err := m.withdrawAll(ctx, in)
	for i, has := range own {
		if err == nil && (has.Stage == onTrial || has.Stage == paused) && in.inForce[i].Stage == released {
			err = m.store.restage(ctx, has.ID, has.Stage, released)
		}
	}
	if err != nil || len(in.inForce) == 0 {
		return err
	}
	for _, s := range in.inForce[len(own):] {
		const id = `(SELECT id FROM migrations WHERE name = ?1)`
		_, err := m.store.write(ctx,
			hrana.SQL(`INSERT OR IGNORE INTO migrations (id, name, stage, sql)
				SELECT max(?, coalesce(max(id), 0) + 1), ?, ?, ? FROM migrations`, s.ID, s.Name, string(s.Stage), s.SQL),
			hrana.SQL(`INSERT OR IGNORE INTO trials SELECT `+id+`, value, '' || random() FROM json_each(?2)`,
				s.Name, string(s.Tried)),
			hrana.SQL(`INSERT OR IGNORE INTO chosen SELECT `+id+`, value FROM json_each(?2)`, s.Name, string(s.Chosen)))
		if err != nil {
			return err
		}
	}
	return m.store.updateCopies(ctx, "")
}

// Pending returns the migrations that a file, which has been a database, would or might get under a name.
func (m *Migrator) Pending(ctx context.Context, name string, f *disk.Temp) (pending []string, _ error) {
	c, err := m.readingNow(ctx, name)
	if err != nil || c.holds(name) {
		return nil, err
	}
	choice, err := m.choice(ctx, c.history)
	n := len(choice.dueTo(name, c.history))
	for trying := n == len(c.released()); trying && n < len(c.history) && c.history[n].stage == onTrial; {
		n++
	}
	if err != nil || n == 0 {
		return nil, err
	}
	ledger, err := ledgerIn(f)
	for _, r := range c.history[:n] {
		if ledger[r.name] == "" {
			pending = append(pending, r.name)
		}
	}
	return pending, err
}

// readingNow asks the root, which has a withdrawal first, and does without it as a creation would.
func (m *Migrator) readingNow(ctx context.Context, name string) (*catalog, error) {
	c, err := within(ctx, m.store.read)
	if err != nil {
		c, err = m.readingForNew(ctx, name)
	}
	return c, systemsql.Harmless(err)
}

// SavedLate returns the migrations in a file that one result of Save lacks, and that are in force in a later one.
func (*Migrator) SavedLate(f *disk.Temp, text, later json.RawMessage) (late []string, _ error) {
	var then, since savedCatalog
	json.Unmarshal(text, &then) // a recovery reports one that is lost
	json.Unmarshal(later, &since)
	for _, s := range since.Migrations {
		if s.Stage != withdrawn && !slices.ContainsFunc(then.Migrations, func(had savedMigration) bool { return had.Name == s.Name }) {
			late = append(late, s.Name)
		}
	}
	if late == nil {
		return nil, nil
	}
	ledger, err := ledgerIn(f)
	return slices.DeleteFunc(late, func(name string) bool { return ledger[name] == "" }), err
}

func ledgerIn(f *disk.Temp) (ledger map[string]string, _ error) {
	size, err := f.Size()
	if err == nil && size > 0 {
		err = database.EditImport(f, func(file *sqlite.Conn) (err error) {
			ledger, err = ledgerOf(file)
			return err
		})
	}
	return ledger, systemsql.Harmless(err)
}
