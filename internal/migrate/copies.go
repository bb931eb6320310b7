package migrate

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/hrana"
)

// A database can be created whenever its shard answers, and must get its migrations though the root
// does not. So each shard has a copy of the released migrations and of the holds.
//
//  1. A copy may allow less than the root, but never more once a change has been answered. So a
//     withdrawal, a hold or a correction counts only once the shards have it.
//  2. A copy has the root's version, and none replaces a later one.
//  3. A rescue may take the root or a shard back in time, so a copy from before one allows nothing.
//  4. A new shard has no copy. Whoever gives it one has read the root since it came to be, and so
//     knows of every change that was answered without it.
//  5. A copy says whether it is complete: nothing was waiting to be released when it was made. No migration is
//     released until every shard has a copy from after its submission. So a complete copy lacks none, and among
//     several cells a new database goes by it without asking the root.

const (
	// oneHome is the most nodes of which all hold the root. Copies are of no use until there are more.
	oneHome = 5
	// oneCell is the most nodes among which every creation asks the root.
	oneCell = topology.MaxCell
	// shardsAtOnce bounds the shards that are being given a copy.
	shardsAtOnce = 32

	// The root's version rises by random steps, as ids do. It has none until copies are first made.
	readVersion  = `SELECT coalesce(max(version), 0) FROM catalog_version`
	raiseVersion = `UPDATE catalog_version SET version = version + 1 + (random() & 0xfffff)`

	copyVersion = `SELECT rescues, version FROM catalog_copy`
)

// createCopy makes a shard's tables. The SQL of an id never changes.
var createCopy = []hrana.Statement{
	hrana.SQL(`CREATE TABLE IF NOT EXISTS catalog_copy (one PRIMARY KEY CHECK (one = 1),
		rescues INTEGER NOT NULL, version INTEGER NOT NULL, document TEXT NOT NULL)`),
	hrana.SQL(`CREATE TABLE IF NOT EXISTS migrations (
		id INTEGER PRIMARY KEY, name TEXT NOT NULL, sql TEXT NOT NULL)`),
}

// copyDocument is what a copy says.
type copyDocument struct {
	Released []int64
	Held     []string
	Complete bool `json:",omitempty"`
	// Restrictions are for a root that is rescued. They may be later than the rest.
	Restrictions restrictions
}

// A transact runs one transaction on the root or on a shard.
type transact func(context.Context, ...hrana.Statement) ([]hrana.Result, error)

func (cs *catalogStore) onShard(s topology.Shard) transact {
	return func(ctx context.Context, stmts ...hrana.Statement) ([]hrana.Result, error) {
		return cs.cluster.Directory().OnShard(ctx, s, stmts...)
	}
}

// copiesState changes whenever some shard may need another copy.
func copiesState(rescues int, version int64, shards []topology.Shard) string {
	groups := make([]uint64, len(shards))
	for i, s := range shards {
		groups[i] = s.Group
	}
	return fmt.Sprint(rescues, version, groups)
}

// updateCopies returns nil once every shard has the catalog as it was at the call, or a later one.
// Given the name of a database, it deals only with the shard of that.
func (cs *catalogStore) updateCopies(ctx context.Context, database string) error {
	hash := topology.Hash(database)
	return cs.updateCopiesIn(ctx, func(s topology.Shard, _ int, _ int64) bool {
		return database == "" || s.From <= hash && hash < s.To
	})
}

// updateCopiesIn is updateCopies for the shards that are due one, given the count of rescues and the root's version.
func (cs *catalogStore) updateCopiesIn(ctx context.Context, due func(topology.Shard, int, int64) bool) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return systemsql.Retry(ctx, func() error {
		rescues, shards := cs.cluster.Rescues(), cs.cluster.Directory().Shards() // before the root
		c, err := cs.read(ctx)
		if err != nil || c.version == 0 && (cs.cluster.Size() <= oneHome || c.empty() && cs.cluster.Size() <= oneCell) {
			return err
		}
		if c.version == 0 {
			if _, err := cs.change(ctx,
				hrana.SQL(`INSERT OR IGNORE INTO catalog_version VALUES (1, 1)`)); err != nil {
				return err
			}
			if c, err = cs.read(ctx); err != nil {
				return err
			}
		}
		shards = slices.DeleteFunc(slices.Clone(shards), func(s topology.Shard) bool { return !due(s, rescues, c.version) })
		state := copiesState(rescues, c.version, shards)
		if cs.copied.Load() == state {
			return nil
		}
		err = work.Parallel(shards, shardsAtOnce, func(_ int, s topology.Shard) error {
			if err := cs.updateCopy(ctx, s, rescues, c); err != nil {
				return fmt.Errorf("the directory in cell %d: %w", s.Cell, err)
			}
			return nil
		})
		if err == nil {
			cs.copied.Store(state)
		}
		return err
	})
}

var errCopyAhead = fmt.Errorf("%w: the migrations have just changed", cluster.ErrNotApplied)

func (cs *catalogStore) updateCopy(ctx context.Context, s topology.Shard, rescues int, c *catalog) error {
	names := cs.cluster.Directory()
	current := func(r hrana.Result) bool {
		return len(r.Rows) > 0 && r.Rows[0][0].Int == int64(rescues) && r.Rows[0][1].Int == c.version
	}
	results, err := names.OnShard(ctx, s, append(slices.Clone(createCopy),
		hrana.SQL(copyVersion), hrana.SQL(`SELECT id FROM migrations`))...)
	if err != nil || current(results[len(createCopy)]) {
		return err
	}
	has := map[int64]bool{}
	for _, row := range results[len(createCopy)+1].Rows {
		has[row[0].Int] = true
	}
	h := c.uncontested()
	lacking := slices.DeleteFunc(h.ids(), func(id int64) bool { return has[id] })
	for ids := range slices.Chunk(lacking, scriptsAtOnce) {
		rows, err := readScripts(ctx, cs.root, ids)
		if err != nil {
			return err
		} else if len(rows) < len(ids) {
			return errCopyAhead
		}
		inserts := make([]hrana.Statement, len(rows))
		for i, row := range rows {
			inserts[i] = hrana.SQL(`INSERT OR IGNORE INTO migrations VALUES (?, ?, ?)`,
				row[0].Int, row[1].Text(), row[2].Text())
		}
		if _, err := names.OnShard(ctx, s, inserts...); err != nil {
			return err
		}
	}
	forbidden, err := queryRestrictions(ctx, cs.root, readRestrictions)
	if err != nil {
		return systemsql.Harmless(err)
	}
	document, _ := json.Marshal(copyDocument{h.ids(), c.held, len(h) == len(c.history), forbidden})
	results, err = names.OnShard(ctx, s, hrana.SQL(`INSERT INTO catalog_copy VALUES (1, ?1, ?2, ?3)
		ON CONFLICT DO UPDATE SET rescues = ?1, version = ?2, document = ?3
		WHERE (rescues, version) < (?1, ?2)`, rescues, c.version, string(document)),
		hrana.SQL(copyVersion))
	if err == nil && !current(results[1]) {
		return errCopyAhead // or the root has gone back, and then that copy may allow too much
	}
	return err
}

// keepCopies has the coordinator pass on releases, and the changes of nodes that died half way.
func (cs *catalogStore) keepCopies(ctx context.Context) {
	var doneAt uint64 // an index of the root, which also has the list of shards
	for work.Sleep(ctx, tick) {
		var err error
		if index, ok := cs.cluster.Coordinator(); ok && index != doneAt {
			if err = cs.updateOutdatedCopies(ctx); err == nil {
				doneAt = index
			} else {
				work.Sleep(ctx, sweepInterval)
			}
		}
		cs.cluster.NoteUpkeep("copying the migrations to the directory", err)
	}
}

// updateOutdatedCopies is updateCopies for the shards that the root does not list as up to date. Otherwise
// each new shard, and each new coordinator, would bring a call to every cell.
func (cs *catalogStore) updateOutdatedCopies(ctx context.Context) error {
	if cs.cluster.Size() <= oneCell {
		return cs.updateCopies(ctx, "")
	}
	ctx, cancel := context.WithTimeout(ctx, 2*patience)
	defer cancel()
	listed := map[string]bool{}
	if results, err := cs.root(ctx, hrana.SQL(`SELECT copy FROM copies`)); err == nil {
		for _, row := range results[0].Rows {
			listed[row[0].Text()] = true
		}
	} else if !lacksTable(err) {
		return err
	}
	var made []string
	var prefix string // of the copies that are up to date
	err := cs.updateCopiesIn(ctx, func(s topology.Shard, rescues int, version int64) bool {
		prefix = fmt.Sprint(rescues, "/", version, "/")
		name := fmt.Sprint(prefix, s.Group)
		if !listed[name] {
			made = append(made, name)
		}
		return !listed[name]
	})
	if err != nil || made == nil {
		return err
	}
	names, _ := json.Marshal(made)
	_, err = cs.root(ctx, hrana.SQL(`CREATE TABLE IF NOT EXISTS copies (copy TEXT PRIMARY KEY) WITHOUT ROWID`),
		hrana.SQL(`INSERT OR IGNORE INTO copies SELECT value FROM json_each(?)`, string(names)),
		hrana.SQL(`DELETE FROM copies WHERE instr(copy, ?) != 1`, prefix))
	return err
}

var errNoCopy = errors.New("the directory has no copy of the migrations that is in force")

// copyFor reads, linearizably, the copy in the shard of a database.
func (cs *catalogStore) copyFor(ctx context.Context, database string) (*catalog, error) {
	return cs.readCopy(ctx, func(ctx context.Context, stmts ...hrana.Statement) ([]hrana.Result, error) {
		return cs.cluster.Directory().OnShardOf(ctx, database, stmts...)
	})
}

func (cs *catalogStore) readCopy(ctx context.Context, shard transact) (*catalog, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	results, err := shard(ctx, hrana.SQL(`SELECT rescues, document FROM catalog_copy`))
	if err != nil && !lacksTable(err) {
		return nil, systemsql.Harmless(err)
	}
	if err != nil || len(results[0].Rows) == 0 ||
		results[0].Rows[0][0].Int != int64(cs.cluster.Rescues()) {
		return nil, errNoCopy
	}
	var document copyDocument
	if err := json.Unmarshal(results[0].Rows[0][1].Bytes, &document); err != nil {
		return nil, err
	}
	c := &catalog{held: document.Held, complete: document.Complete}
	c.withdrawnIDs = document.Restrictions.Withdrawn
	c.withdrawn = slices.SortedFunc(maps.Keys(c.withdrawnIDs), func(a, b string) int {
		return cmp.Compare(c.withdrawnIDs[a], c.withdrawnIDs[b])
	})
	for i, id := range document.Released {
		s, ok := cs.scripts.Load(id)
		if !ok {
			ids := document.Released[i:min(i+scriptsAtOnce, len(document.Released))]
			if err := cs.fetchScripts(ctx, shard, ids); err != nil {
				return nil, err
			}
			if s, ok = cs.scripts.Load(id); !ok {
				return nil, errNoCopy
			}
		}
		r := record{id, released, s.(script)}
		r.copied = true
		c.history = append(c.history, r)
	}
	return c, nil
}

// sweepByCopies is sweep for when the root does not answer.
func (m *Migrator) sweepByCopies(ctx context.Context, cell int) {
	for _, s := range m.cluster.Directory().InCell(cell).Shards() {
		c, err := m.store.readCopy(ctx, m.store.onShard(s))
		for after, more := "", true; err == nil && more && len(c.history) > 0; {
			after, more, err = m.visitPage(ctx, m.cluster.Directory().InShard(s), c.history, after,
				pageSize)
		}
	}
}
