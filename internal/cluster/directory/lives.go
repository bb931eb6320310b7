package directory

import (
	"context"
	"encoding/json"

	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/hrana"
)

// A PastLife is a group that has had a name. Without a tombstone only the name's hash is known, so it may
// have had another with the same.
type PastLife struct {
	Name  string
	Group uint64
	Deletion
}

// PastLives returns those of a name, in the order in which they ended. It reads all of the shard's deletions.
func (d *Directory) PastLives(ctx context.Context, name string) (lives []PastLife, _ error) {
	results, err := d.OnShardOf(ctx, name,
		hrana.SQL(`SELECT id, tombstone, mark FROM deletions WHERE hash = ? ORDER BY number`, topology.Hash(name)))
	if err != nil {
		return nil, systemsql.Harmless(err)
	}
	for _, row := range results[0].Rows {
		if group, end, ok := deletionOf(row); ok && (end.Tombstone == nil || end.Tombstone.Name == name) {
			lives = append(lives, PastLife{name, group, end})
		}
	}
	return lives, nil
}

// EndedSince returns the lives that a shard has ended after the one with some number, and the number of the last.
func (d *Directory) EndedSince(ctx context.Context, s topology.Shard, after int64) (lives []PastLife, last int64, _ error) {
	for last = after; ; {
		result, err := d.read(ctx, s, hrana.SQL(`SELECT ends.id, tombstone, mark, number, coalesce(name, '')
			FROM (SELECT * FROM deletions WHERE number > ? AND `+within(s)+` ORDER BY number LIMIT ?) AS ends
			LEFT JOIN databases ON tombstone IS NULL AND databases.hash = ends.hash`, last, batch))
		if err != nil {
			return nil, 0, err
		}
		for _, row := range result.Rows {
			group, end, ok := deletionOf(row)
			life := PastLife{row[4].Text(), group, end}
			if end.Tombstone != nil {
				life.Name = end.Tombstone.Name
			}
			if last = max(last, row[3].Int); ok && life.Name != "" {
				lives = append(lives, life)
			}
		}
		if len(result.Rows) < batch {
			return lives, last, nil
		}
	}
}

// Erased is the Mark of the Deletion of a group of which nothing is to be kept or saved.
const Erased = "erased"

// MarkErased gives that to some deleted groups of a name.
func (d *Directory) MarkErased(ctx context.Context, name string, groups []uint64) error {
	list, _ := json.Marshal(groups)
	_, err := d.OnShardOf(ctx, name, hrana.SQL(`UPDATE deletions SET mark = ?1
		WHERE id IN (SELECT value FROM json_each(?2)) AND mark NOT IN (?1, ?3) AND `+owned, Erased, string(list), Rescued))
	return err
}

// recoveredSchema precedes each use, since a shard of release 0.1.0 lacks the table.
var recoveredSchema = hrana.SQL(`CREATE TABLE IF NOT EXISTS recovered (
	name TEXT PRIMARY KEY, hash INTEGER NOT NULL, id INTEGER NOT NULL, source TEXT NOT NULL) WITHOUT ROWID`)

// RecordSource notes what a recovery has made a group from. The name must be reserved for that group, so that it is
// never published without the note.
func (d *Directory) RecordSource(ctx context.Context, name string, group uint64, source string) error {
	_, err := d.OnShardOf(ctx, name, recoveredSchema, hrana.SQL(`REPLACE INTO recovered
		SELECT name, hash, id, ? FROM databases WHERE name = ? AND id = ? AND state = 1 AND `+owned, source, name, group))
	return systemsql.Harmless(err)
}

// Source returns what RecordSource has last noted for a name, or zeros.
func (d *Directory) Source(ctx context.Context, name string) (group uint64, source string, _ error) {
	results, err := d.OnShardOf(ctx, name, recoveredSchema, hrana.SQL(`SELECT id, source FROM recovered WHERE name = ?`, name))
	if err != nil || len(results[1].Rows) == 0 {
		return 0, "", systemsql.Harmless(err)
	}
	return uint64(results[1].Rows[0][0].Int), results[1].Rows[0][1].Text(), nil
}

// Recovered returns the names of the databases that exist, and that a recovery has made.
func (d *Directory) Recovered(ctx context.Context) (names []string, _ error) {
	for _, s := range d.shards() {
		for after := ""; ; after = names[len(names)-1] {
			result, err := d.read(ctx, s, hrana.SQL(`SELECT name FROM recovered JOIN databases USING (name, hash, id)
				WHERE name > ? AND state = 2 AND `+within(s)+` ORDER BY name LIMIT ?`, after, batch))
			if err != nil && !LacksTable(err) {
				return nil, err
			}
			for _, row := range result.Rows {
				names = append(names, row[0].Text())
			}
			if len(result.Rows) < batch {
				break
			}
		}
	}
	return names, nil
}
