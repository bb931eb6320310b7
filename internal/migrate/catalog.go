package migrate

import (
	"context"
	crand "crypto/rand"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/hrana"
)

// createCatalog makes the root database's tables. A migration's id is never reused, and only its
// stage ever changes.
var createCatalog = []hrana.Statement{
	hrana.SQL(`CREATE TABLE IF NOT EXISTS migrations (
		id INTEGER PRIMARY KEY AUTOINCREMENT, name TEXT NOT NULL UNIQUE, stage TEXT NOT NULL,
		sql TEXT NOT NULL
	)`),
	// These databases may have a migration that is not released. A row's mark is new with each try.
	hrana.SQL(`CREATE TABLE IF NOT EXISTS trials (
		migration INTEGER, database TEXT, mark TEXT NOT NULL, PRIMARY KEY (migration, database)
	) WITHOUT ROWID`),
	hrana.SQL(createChosen),
	hrana.SQL(createSerial),
	hrana.SQL(`CREATE TABLE IF NOT EXISTS holds (name TEXT PRIMARY KEY) WITHOUT ROWID`),
	// A name's version is random, and new with each hold and each release. It outlasts the hold.
	hrana.SQL(`CREATE TABLE IF NOT EXISTS hold_versions (
		name TEXT PRIMARY KEY, version TEXT NOT NULL
	) WITHOUT ROWID`),
	hrana.SQL(`CREATE TABLE IF NOT EXISTS catalog_version (
		one PRIMARY KEY CHECK (one = 1), version INTEGER NOT NULL
	)`),
}

const (
	// staleLimit is how old a reading of the catalog may be when a new database's file is given a migration.
	staleLimit = 250 * time.Millisecond
	// maxHolds bounds a list that every reading carries.
	maxHolds = 1000
	// scriptsAtOnce keeps a reading within the limit on a result, however its SQL is escaped.
	scriptsAtOnce = 8
	// Ids rise by random steps, so that two histories of the root do not share one.
	maxIDStep, idsPerRescue = 1 << 20, 1 << 40
)

// A catalog is all that the root database says about migrations.
type catalog struct {
	history                       // less the withdrawn
	withdrawn    []string         // names of migrations, oldest first
	withdrawnIDs map[string]int64 // by those names
	held         []string         // names of databases, sorted
	tried        map[int64]int    // for each migration of the history, the rows in trials that count
	version      int64            // rises with each change; zero if no shard has a copy
	complete     bool             // it is a copy that lacks no released migration
}

func (c *catalog) empty() bool { return len(c.history)+len(c.withdrawn)+len(c.held) == 0 }

func (c *catalog) holds(database string) bool {
	_, found := slices.BinarySearch(c.held, database)
	return found
}

// uncontested returns the released migrations up to one that is being corrected. Each run of that must be noted in the root.
func (c *catalog) uncontested() history {
	h := c.released()
	if i := slices.IndexFunc(h, func(r record) bool { return c.tried[r.id] > 0 }); i >= 0 {
		return h[:i]
	}
	return h
}

// upTo returns the history up to and including a migration.
func (c *catalog) upTo(name string) (history, error) {
	if slices.Contains(c.withdrawn, name) {
		return nil, errWithdrawn(name)
	}
	i := c.index(name)
	if i < 0 {
		return nil, fmt.Errorf("migration %q %w", name, cluster.ErrNotFound)
	}
	return c.history[:i+1], nil
}

func errWithdrawn(name string) error {
	return fmt.Errorf("%w: migration %q was withdrawn; remove its file, and give any correction "+
		"another name", cluster.ErrRefused, name)
}

// A catalogStore reads and changes the catalog in the root, and keeps the shards' copies of it (copies.go).
type catalogStore struct {
	cluster Cluster
	scripts sync.Map     // of the migrations in force that have been read, by id
	copied  atomic.Value // the copiesState that this node has last brought about
	// completed is the count of rescues at which the root was last found to have its restrictions.
	completed atomic.Int64
}

// read reads the catalog, linearizably. It fetches only the SQL that it has not seen.
func (cs *catalogStore) read(ctx context.Context) (*catalog, error) {
	results, err := cs.root(ctx,
		hrana.SQL(`SELECT id, stage, name, (SELECT count(*) FROM trials
				WHERE migration = id AND (stage != 'released' OR database = ''))
			FROM migrations ORDER BY id`),
		hrana.SQL(listHolds), hrana.SQL(readVersion))
	c := &catalog{withdrawn: []string{}, withdrawnIDs: map[string]int64{}, held: []string{}, tried: map[int64]int{}}
	if lacksTable(err) {
		return c, nil
	} else if err != nil {
		return nil, systemsql.Harmless(err)
	}
	c.version = results[2].Rows[0][0].Int
	var unseen []int64
	for _, row := range results[0].Rows {
		r, name := record{id: row[0].Int, stage: stage(row[1].Text())}, row[2].Text()
		if r.stage == withdrawn {
			c.withdrawn, c.withdrawnIDs[name] = append(c.withdrawn, name), r.id
			continue
		}
		if s, ok := cs.scripts.Load(r.id); ok {
			r.script = s.(script)
		} else {
			unseen = append(unseen, r.id)
		}
		c.history, c.tried[r.id] = append(c.history, r), int(row[3].Int)
	}
	for _, row := range results[1].Rows {
		c.held = append(c.held, row[0].Text())
	}
	if len(unseen) == 0 {
		return c, nil
	}
	for id := range cs.scripts.Range {
		if _, inForce := c.tried[id.(int64)]; !inForce && id.(int64) < c.lastID() {
			cs.scripts.Delete(id)
		}
	}
	for ids := range slices.Chunk(unseen, scriptsAtOnce) {
		if err := cs.fetchScripts(ctx, cs.root, ids); err != nil {
			return nil, err
		}
	}
	return cs.read(ctx) // any may have been replaced meanwhile
}

// fetchScripts adds to cs.scripts those of some migrations that still exist.
func (cs *catalogStore) fetchScripts(ctx context.Context, from transact, ids []int64) error {
	rows, err := readScripts(ctx, from, ids)
	for _, row := range rows {
		cs.scripts.Store(row[0].Int, stored(row[1].Text(), row[2].Text()))
	}
	return err
}

func readScripts(ctx context.Context, from transact, ids []int64) ([][]hrana.Value, error) {
	list, _ := json.Marshal(ids)
	results, err := from(ctx, hrana.SQL(`SELECT id, name, sql FROM migrations
		WHERE id IN (SELECT value FROM json_each(?))`, string(list)))
	if err != nil {
		return nil, systemsql.Harmless(err)
	}
	return results[0].Rows, nil
}

// historyTo returns the history up to and including a migration.
func (cs *catalogStore) historyTo(ctx context.Context, name string) (history, error) {
	c, err := cs.read(ctx)
	if err != nil {
		return nil, err
	}
	return c.upTo(name)
}

// change runs statements on the catalog in one transaction, and returns whether the last changed
// a row.
func (cs *catalogStore) change(ctx context.Context, stmts ...hrana.Statement) (bool, error) {
	results, err := cs.write(ctx, stmts...)
	return err == nil && results[len(results)-1].AffectedRows > 0, err
}

// write is the only way in which the catalog changes.
func (cs *catalogStore) write(ctx context.Context, stmts ...hrana.Statement) ([]hrana.Result, error) {
	return cs.root(ctx,
		slices.Concat(createCatalog, []hrana.Statement{hrana.SQL(raiseVersion), hrana.SQL(raiseSerial)}, stmts)...)
}

// restage moves a migration from one stage to another, if it is still in the first. One with
// chosen databases gets no trial on others.
func (cs *catalogStore) restage(ctx context.Context, id int64, from, to stage) error {
	if to == released { // no copy may pass for complete without it
		if err := cs.updateCopies(ctx, ""); err != nil {
			return systemsql.Harmless(err)
		}
	}
	_, err := cs.change(ctx, hrana.SQL(`UPDATE migrations SET stage = ?1 WHERE id = ?2 AND stage = ?3
		AND (?1 != 'trial' OR id NOT IN (SELECT migration FROM chosen))`, string(to), id, string(from)),
		hrana.SQL(dropEndedTrials), hrana.SQL(dropEndedChoices))
	return err
}

// Submit stores a migration for the cluster to apply: to every database, or else only to some until
// it is resumed. Submitting it again can only add to those.
func (m *Migrator) Submit(ctx context.Context, s Submission, only ...string) error {
	c, err := m.store.read(ctx)
	if err != nil {
		return err
	}
	if slices.Contains(c.withdrawn, s.Name) {
		return errWithdrawn(s.Name)
	}
	if err := m.checkChosen(ctx, only); err != nil {
		return err
	}
	if i := c.index(s.Name); i >= 0 && c.history[i].is(s.checksum()) {
		return m.chooseMore(ctx, c.history[i], only)
	}
	text, err := m.accept(ctx, s.Migration)
	if err != nil {
		return err
	}
	if next := len(c.released()); next < len(c.history) && m.settle(ctx, c, c.history[next]) {
		return m.Submit(ctx, s, only...)
	}
	statuses, err := m.statuses(ctx, c, c.history)
	if err != nil {
		return err
	}
	kept, err := c.place(s, statuses)
	if err != nil {
		return err
	}
	floor, err := m.idFloor(ctx)
	if err != nil {
		return err
	}
	var dropped record // the first, if any
	if len(kept) < len(c.history) {
		dropped = c.history[len(kept)]
	}
	var mark string // of the only row that it may have in trials
	if dropped.stage == released {
		mark = crand.Text()
		if err := m.checkUntaken(ctx, dropped, mark); err != nil {
			return err
		}
	}
	// Any other submission raises the last id, so that serves for a compare-and-swap.
	const unchanged = `(SELECT coalesce(max(id), 0) FROM migrations WHERE stage != 'withdrawn') = ?1
		AND NOT EXISTS (SELECT 1 FROM migrations WHERE stage = 'withdrawn' AND name = ?2)`
	first := onTrial
	if only != nil {
		first = paused
	}
	steps := []hrana.Statement{
		hrana.SQL(`DELETE FROM migrations WHERE id > ?3 AND stage != 'withdrawn' AND `+unchanged+`
			AND (SELECT stage FROM migrations WHERE id = ?4) = ?5
			AND (SELECT coalesce(group_concat(mark), '') FROM trials WHERE migration = ?4) = ?6`,
			c.lastID(), s.Name, kept.lastID(), dropped.id, string(dropped.stage), mark),
		hrana.SQL(`INSERT INTO migrations (id, name, stage, sql) SELECT
			max(?3, (SELECT coalesce(max(seq), 0) FROM sqlite_sequence)) + ?6, ?2, ?4, ?5
			WHERE `+unchanged,
			kept.lastID(), s.Name, floor, string(first), text, 1+rand.Int64N(maxIDStep)),
	}
	if only != nil { // if this changes a row, the migration is there
		steps = append(steps, choosing(Migration{s.Name, text}, only))
	}
	if err := auth.Standing(ctx); err != nil {
		return err
	}
	inserted, err := m.store.change(ctx, steps...)
	if err == nil && !inserted {
		return m.Submit(ctx, s, only...) // another got in first, or an earlier try of this one did
	}
	return err
}

// idFloor returns a number that a new migration's id must exceed. A database counts as having every
// migration up to the id in its row, and a rescued root may have forgotten ids that are in rows, or
// on their way there.
func (m *Migrator) idFloor(ctx context.Context) (int64, error) {
	floor := int64(m.cluster.Rescues()) * idsPerRescue
	census, err := m.cluster.Directory().Census(ctx, nil)
	for class := range census {
		floor = max(floor, class.Migrated, class.Refused)
	}
	return floor, err
}

// Withdraw keeps a migration, for good, from every database that has not begun to run it. Those
// that have it keep it, and later migrations go on without it. It may be repeated.
func (m *Migrator) Withdraw(ctx context.Context, name string) error {
	// It goes by the id, so that a write which arrives late spares a correction of the same name.
	results, err := m.store.root(ctx, hrana.SQL(`SELECT id FROM migrations WHERE name = ?`, name))
	if lacksTable(err) || err == nil && len(results[0].Rows) == 0 {
		return fmt.Errorf("migration %q %w", name, cluster.ErrNotFound)
	} else if err != nil {
		return systemsql.Harmless(err)
	}
	found, err := m.store.change(ctx, hrana.SQL(`UPDATE migrations SET stage = ? WHERE id = ?`,
		string(withdrawn), results[0].Rows[0][0].Int))
	if err != nil {
		return err
	}
	if !found {
		return fmt.Errorf("%w: migration %q has just been replaced", cluster.ErrNotApplied, name)
	}
	m.log.Warn("withdrew a migration", "migration", name)
	return m.spreadWithdrawal(ctx, name)
}

// spreadWithdrawal returns nil once no node goes by the catalog as it was before.
func (m *Migrator) spreadWithdrawal(ctx context.Context, name string) error {
	if err := m.store.updateCopies(ctx, ""); err != nil {
		return fmt.Errorf("%w: migration %q is withdrawn, but may still run in a cell that is cut "+
			"off from the root; repeat the request: %v", cluster.ErrUnknown, name, err)
	}
	outlastReadings()
	return nil
}

// outlastReadings waits until no node acts on the catalog as it was before a change. That matters
// only to databases that exist already: a new one is judged by a reading from after its creation.
func outlastReadings() { time.Sleep(2 * staleLimit) }
