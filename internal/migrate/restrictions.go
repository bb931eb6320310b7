package migrate

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/cluster/rescue"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/hrana"
)

// A rescue may make the root anew from a replica that had missed a hold, a withdrawal or a correction.
// So a rescued root's catalog is neither read nor changed until it has taken the latest restrictions
// that the shards' copies and the backup have.

// restrictions are what one state of the catalog forbids. They are part of format.Archive.
type restrictions struct {
	// Serial is higher for a later state, also across rescues.
	Serial    int64            `json:"serial"`
	Held      []string         `json:"held,omitempty"`
	Withdrawn map[string]int64 `json:"withdrawn,omitempty"` // ids, by name
	// InForce has the ids of the migrations that are neither withdrawn nor replaced.
	InForce []int64 `json:"in_force,omitempty"`
}

const (
	createSerial = `CREATE TABLE IF NOT EXISTS catalog_serial (
		one PRIMARY KEY CHECK (one = 1), serial INTEGER NOT NULL)`
	lastSerial = `(SELECT coalesce(max(serial), 0) FROM catalog_serial)`
	isRescued  = `EXISTS (SELECT 1 FROM sqlite_schema WHERE name = '` + rescue.RootMark + `')`
	// A write that was on its way during the rescue must not make the root pass for up to date.
	raiseSerial = `REPLACE INTO catalog_serial SELECT 1, ` + lastSerial + ` + 1 WHERE NOT ` + isRescued

	readRestrictions = `SELECT json_object('serial', ` + lastSerial + `,
		'held', json((SELECT json_group_array(name) FROM holds)),
		'withdrawn', json((SELECT json_group_object(name, id) FROM migrations WHERE stage = 'withdrawn')),
		'in_force', json((SELECT json_group_array(id) FROM migrations WHERE stage != 'withdrawn')))`
)

// root is the only way to the root database.
func (cs *catalogStore) root(ctx context.Context, stmts ...hrana.Statement) ([]hrana.Result, error) {
	if err := cs.cluster.Check(); err != nil {
		return nil, err
	}
	rescues := int64(cs.cluster.Rescues())
	if cs.completed.Load() != rescues {
		if err := cs.completeRescue(ctx, rescues); err != nil {
			return nil, fmt.Errorf("%w: after a rescue, migrations wait until the root and all of the "+
				"directory have answered: %v", cluster.ErrNotApplied, err)
		}
		cs.completed.Store(rescues)
	}
	results, err := cs.cluster.Root(ctx, stmts...)
	if int64(cs.cluster.Rescues()) != rescues {
		return nil, fmt.Errorf("%w: a rescue has come between", cluster.ErrUnknown)
	}
	return results, err
}

// completeRescue gives the root the latest restrictions, if it still has the mark of its rescue.
func (cs *catalogStore) completeRescue(ctx context.Context, rescues int64) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	results, err := cs.cluster.Root(ctx, hrana.SQL(`SELECT `+isRescued))
	if err != nil || results[0].Rows[0][0].Int == 0 {
		return err
	}
	latest, err := cs.latestRestrictions(ctx)
	if err != nil {
		return err
	}
	if err := cs.refill(ctx, latest); err != nil {
		return err
	}
	document, _ := json.Marshal(latest)
	ifLater := func(sql, rest string) hrana.Statement {
		return hrana.SQL(sql+` ?1 ->> 'serial' > `+lastSerial+rest, string(document))
	}
	_, err = cs.cluster.Root(ctx, append(slices.Clone(createCatalog),
		hrana.SQL(`DROP TABLE `+rescue.RootMark),
		ifLater(`DELETE FROM holds WHERE`, ``),
		ifLater(`INSERT INTO holds SELECT value FROM json_each(?1, '$.held') WHERE`, ``),
		ifLater(`INSERT INTO migrations SELECT value, key, 'withdrawn', '' FROM json_each(?1, '$.withdrawn')
			WHERE`, ` ON CONFLICT DO UPDATE SET stage = 'withdrawn'`),
		ifLater(`DELETE FROM migrations WHERE stage != 'withdrawn'
			AND id NOT IN (SELECT value FROM json_each(?1, '$.in_force')) AND`, ``),
		hrana.SQL(raiseVersion),
		hrana.SQL(`REPLACE INTO catalog_serial SELECT 1, max(?, `+lastSerial+`) + 1`,
			max(latest.Serial, rescues*idsPerRescue)))...)
	if lacksTable(err) {
		return nil // another call has done it
	}
	return err
}

// refill gives a root that was made anew the released migrations, from any shard that has them. It may be repeated.
func (cs *catalogStore) refill(ctx context.Context, latest restrictions) error {
	results, err := cs.cluster.Root(ctx, append(slices.Clone(createCatalog), hrana.SQL(`SELECT `+lastSerial))...)
	if err != nil || results[len(createCatalog)].Rows[0][0].Int != 0 {
		return err
	}
	lacking := slices.Clone(latest.InForce)
	for _, s := range cs.cluster.Directory().Shards() {
		for ids := range slices.Chunk(slices.Clone(lacking), scriptsAtOnce) {
			rows, err := readScripts(ctx, cs.onShard(s), ids)
			if err != nil && !lacksTable(err) {
				return err
			}
			for _, row := range rows {
				lacking = slices.DeleteFunc(lacking, func(id int64) bool { return id == row[0].Int })
				if _, err := cs.cluster.Root(ctx, hrana.SQL(`INSERT OR IGNORE INTO migrations SELECT ?, ?, ?, ? WHERE `+isRescued,
					row[0].Int, row[1].Text(), string(released), row[2].Text())); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// latestRestrictions fails unless every shard answers.
func (cs *catalogStore) latestRestrictions(ctx context.Context) (restrictions, error) {
	saved, err := queryRestrictions(ctx, cs.cluster.Root,
		`SELECT saved FROM `+rescue.RootMark+` WHERE saved != '' ORDER BY saved ->> 'serial' DESC`)
	if err != nil {
		return saved, err
	}
	shards := cs.cluster.Directory().Shards()
	copied := make([]restrictions, len(shards))
	err = work.Parallel(shards, shardsAtOnce, func(i int, s topology.Shard) (err error) {
		copied[i], err = queryRestrictions(ctx, cs.onShard(s),
			`SELECT coalesce(document -> 'Restrictions', '{}') FROM catalog_copy`)
		return err
	})
	return slices.MaxFunc(append(copied, saved), func(a, b restrictions) int {
		return cmp.Compare(a.Serial, b.Serial)
	}), err
}

// queryRestrictions decodes the first row of a query. They are zero if there is none, or no such table.
func queryRestrictions(ctx context.Context, from transact, query string) (r restrictions, _ error) {
	results, err := from(ctx, hrana.SQL(query))
	if lacksTable(err) || err == nil && len(results[0].Rows) == 0 {
		return r, nil
	} else if err != nil {
		return r, err
	}
	err = json.Unmarshal(results[0].Rows[0][0].Bytes, &r)
	return r, err
}
