package directory

import (
	"context"
	"encoding/json"

	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/multiraft/codec"
	"github.com/flotilla-db/flotilla/internal/multiraft/membership"
)

// A replica that was away during its database's deletion is destroyed on the tombstone in one of these
// rows, and without one it is set aside. number says in which order they came.
const deletionsSchema = `CREATE TABLE IF NOT EXISTS deletions (
	id INTEGER PRIMARY KEY, hash INTEGER NOT NULL, tombstone BLOB, number INTEGER NOT NULL,
	mark TEXT NOT NULL)`

const (
	lastDeletion = `(SELECT coalesce(max(number), 0) FROM deletions)`
	lastFreed    = `(SELECT coalesce(max(freed), 0) FROM databases WHERE state = 0)`
)

// rememberedEnds is how many deletions a shard keeps, and how many rows of free names. The oldest
// make way. A replica that was away for that long finds no proof, and is set aside.
const rememberedEnds = 100_000

// Deletion is what the directory knows of a group's end.
type Deletion struct {
	// Deleted says that the group's name has been freed.
	Deleted bool
	// Tombstone is the configuration by which the group itself committed that. It is nil if the
	// group had no replica left to do so.
	Tombstone *membership.Config
	// Mark is that of the one request which may report that it deleted the database, if any has, or else
	// [Rescued] or [Erased].
	Mark string
}

func recordDeletion(name string, group uint64, tombstone *membership.Config,
	mark string) hrana.Statement {
	var encoded any
	if tombstone != nil {
		encoded = tombstone.Append(nil)
	}
	return hrana.SQL(`INSERT INTO deletions
		SELECT * FROM (SELECT ?1, ?2 AS hash, ?3, `+lastDeletion+` + 1, ?4) WHERE `+owned+`
		ON CONFLICT DO UPDATE SET tombstone = coalesce(tombstone, ?3), mark = iif(mark = '', ?4, mark)`,
		group, topology.Hash(name), encoded, mark)
}

// end is change for writes that free a name. It also drops the rows that have become too many.
//
// The shard keeps their highest epoch for all new names, so that no old token comes to work again.
func (d *Directory) end(ctx context.Context, name string, writes ...hrana.Statement) (Entry, error) {
	const surplus = ` FROM databases WHERE state = 0 AND freed <= ` + lastFreed + ` - ?1 AND ` + owned
	return d.change(ctx, name, append(writes,
		hrana.SQL(`UPDATE span SET not_before = max(not_before,
			(SELECT coalesce(max(not_before), 0)`+surplus+`))`, d.remembered),
		hrana.SQL(`DELETE`+surplus, d.remembered),
		hrana.SQL(`DELETE FROM deletions WHERE number <= `+lastDeletion+` - ? AND `+owned, d.remembered),
	)...)
}

// Identify is Get for a caller who will quote the entry's ID. A name without a row goes by the span's
// cut-off, which rises whenever any row is dropped. So once a shard is half way to dropping rows, a
// free name is given one, and its ID then outlasts as many ends as that of a name just freed.
func (d *Directory) Identify(ctx context.Context, name string) (Entry, error) {
	e, err := d.Get(ctx, name)
	if err != nil || e.State != Gone {
		return e, err
	}
	e, err = d.end(ctx, name, hrana.SQL(`
		INSERT INTO databases (name, hash, id, state, nodes, owner, not_before, freed)
		SELECT * FROM (SELECT ?1, ?2 AS hash, 0, 0, '', '', not_before, `+lastFreed+` + 1 FROM span
			WHERE not_before > 0 OR `+lastFreed+` >= ?3)
		WHERE `+owned+`
		ON CONFLICT DO UPDATE SET freed = excluded.freed WHERE state = 0`,
		name, topology.Hash(name), d.remembered/2))
	return e, systemsql.Harmless(err)
}

// Deletions looks up the Group of each entry in the shard of its Name. It tries each shard once,
// and leaves out the groups of those that did not answer, and tombstones that it cannot read.
func (d *Directory) Deletions(ctx context.Context, groups []Entry) map[uint64]Deletion {
	found := make(map[uint64]Deletion, len(groups))
	inBatches(ctx, d, groups, func(e Entry) string { return e.Name },
		func(groups []Entry) []hrana.Statement {
			ids := make([]uint64, len(groups))
			for i, e := range groups {
				ids[i] = e.Group
			}
			list, _ := json.Marshal(ids)
			return []hrana.Statement{hrana.SQL(`SELECT id, tombstone, mark FROM deletions
				WHERE id IN (SELECT value FROM json_each(?))`, string(list))}
		},
		func(groups []Entry, results []hrana.Result) {
			for _, e := range groups {
				found[e.Group] = Deletion{}
			}
			for _, row := range results[0].Rows {
				group, deletion, ok := deletionOf(row)
				if found[group] = deletion; !ok {
					delete(found, group)
				}
			}
		})
	return found
}

// deletionOf reads a row that begins with id, tombstone and mark. It returns false if the tombstone cannot be read.
func deletionOf(row []hrana.Value) (group uint64, _ Deletion, ok bool) {
	deletion, encoded := Deletion{Deleted: true, Mark: row[2].Text()}, codec.NewDecoder(row[1].Bytes)
	if row[1].Type == hrana.Blob {
		deletion.Tombstone = new(membership.Decode(&encoded))
	}
	return uint64(row[0].Int), deletion, encoded.Err() == nil
}
