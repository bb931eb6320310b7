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

// toInstall returns a saved catalog, and the migrations that the cluster has already, as from an earlier try. It refuses
// if those are not the first of the saved ones. A withdrawal is for good, so it takes those of some later catalogs too.
func (m *Migrator) toInstall(ctx context.Context, text json.RawMessage, later []json.RawMessage) (
	saved savedCatalog, own []savedMigration, _ error) {
	if err := json.Unmarshal(text, &saved); err != nil {
		return saved, nil, fmt.Errorf("%w: the saved migrations cannot be read: %v", cluster.ErrRefused, err)
	}
	ended := withdrawnIn(later)
	for i, s := range saved.Migrations {
		if ended[s.Name] {
			saved.Migrations[i].Stage = withdrawn
		}
	}
	has, err := m.readSaved(ctx)
	if err != nil {
		return saved, nil, err
	}
	c, err := m.store.read(ctx)
	if err != nil {
		return saved, nil, err
	}
	own = has.Migrations[:min(len(has.Migrations), len(saved.Migrations))]
	for i, s := range saved.Migrations[:len(own)] {
		other := fmt.Sprintf("%q", s.Name)
		if j := c.index(s.Name); own[i].Name == s.Name {
			if other = "a correction of it"; j < 0 || s.Stage == withdrawn || c.history[j].is(stored(s.Name, s.SQL).checksum) {
				continue
			}
		}
		return saved, nil, fmt.Errorf("%w: this cluster has migration %q where the backup has %s; recover "+
			"into a cluster with no migrations", cluster.ErrRefused, own[i].Name, other)
	}
	return saved, own, nil
}

// InstallRestrictions comes before any database is recovered. It adds the holds that Save has returned, and withdraws
// what the cluster has of the migrations that this or a later result has withdrawn. It may be repeated.
func (m *Migrator) InstallRestrictions(ctx context.Context, text json.RawMessage, later ...json.RawMessage) error {
	saved, own, err := m.toInstall(ctx, text, later)
	for i, has := range own {
		if err == nil && has.Stage != withdrawn && saved.Migrations[i].Stage == withdrawn {
			err = m.Withdraw(ctx, has.Name)
		}
	}
	if err != nil || len(saved.Held) == 0 {
		return err
	}
	exists, entries := map[string]bool{}, m.cluster.Directory().GetMany(ctx, saved.Held)
	for _, name := range saved.Held {
		exists[name] = entries[name].State == directory.Live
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

// InstallMigrations adds the migrations that Save has returned, each at its stage. It takes the same later results as
// InstallRestrictions, and may be repeated.
func (m *Migrator) InstallMigrations(ctx context.Context, text json.RawMessage, later ...json.RawMessage) error {
	saved, own, err := m.toInstall(ctx, text, later)
	for i, has := range own {
		if err == nil && (has.Stage == onTrial || has.Stage == paused) && saved.Migrations[i].Stage == released {
			err = m.store.restage(ctx, has.ID, has.Stage, released)
		}
	}
	if err != nil || len(saved.Migrations) == 0 {
		return err
	}
	for _, s := range saved.Migrations[len(own):] {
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

// withdrawnIn returns the names of the migrations that any of some saved catalogs has withdrawn.
func withdrawnIn(catalogs []json.RawMessage) map[string]bool {
	names := map[string]bool{}
	for _, text := range catalogs {
		var saved savedCatalog
		json.Unmarshal(text, &saved) // a recovery reports one that is lost
		for _, s := range saved.Migrations {
			names[s.Name] = names[s.Name] || s.Stage == withdrawn
		}
	}
	return names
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
