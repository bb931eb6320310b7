package directory

import (
	"context"
	"strings"

	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/multiraft/membership"
)

// Rescued is the Mark of the Deletion of a group whose name a rescue has passed to its successor.
const Rescued = "rescued"

// Draw returns a name's row, with a Serial for a group that is to succeed the one in it.
func (d *Directory) Draw(ctx context.Context, name string) (Entry, error) {
	e, err := d.draw(ctx, name)
	return e, systemsql.Harmless(err)
}

// draw is change for writes that concern a new group.
func (d *Directory) draw(ctx context.Context, name string, writes ...hrana.Statement) (Entry, error) {
	writes = append(writes, raiseSerial(0), hrana.SQL(`SELECT last FROM serial`), readRow(name))
	results, err := d.OnShardOf(ctx, name, writes...)
	if LacksTable(err) { // a CREATE has every statement compiled anew, even if the table exists
		results, err = d.OnShardOf(ctx, name, append([]hrana.Statement{serialSchema}, writes...)...)
	}
	if err != nil {
		return Entry{}, err
	}
	e := entryOf(name, results[len(results)-1])
	e.Serial = uint64(results[len(results)-2].Rows[0][0].Int)
	return e, nil
}

// Succeed passes a name to the group in next, if the group old still has it and the shard has not been
// rebuilt since next.Serial was drawn. The successor may lack migrations, so the Schema starts anew.
func (d *Directory) Succeed(ctx context.Context, old uint64, next Entry) (Entry, error) {
	current := ` name = ?1 AND id = ?2 AND state = 2 AND ` + lastSerial + ` >> ?3 = ?4 AND ` + owned
	generation := next.Serial >> generationShift
	return d.change(ctx, next.Name, serialSchema, termsSchema,
		hrana.SQL(`INSERT OR IGNORE INTO deletions SELECT id, hash, NULL, `+lastDeletion+` + 1, ?5
			FROM databases WHERE`+current, next.Name, old, generationShift, generation, Rescued),
		hrana.SQL(`UPDATE databases SET id = ?5, nodes = ?6, nodes_at = 0, not_before = max(not_before, ?7),
			migrated = min(migrated, 0), refused = 0, refusal = '', rescues = ?8 WHERE`+current,
			next.Name, old, generationShift, generation,
			next.Group, strings.Join(next.Nodes, " "), next.NotBefore, next.Rescues),
		forgetTerms(old))
}

// Succeeded returns the groups from which rescues have passed a name on, and any of other names with its hash.
// It reads all of the shard's deletions.
func (d *Directory) Succeeded(ctx context.Context, name string) (groups []uint64, _ error) {
	results, err := d.OnShardOf(ctx, name,
		hrana.SQL(`SELECT id FROM deletions WHERE hash = ? AND mark = ?`, topology.Hash(name), Rescued))
	if err != nil {
		return nil, systemsql.Harmless(err)
	}
	for _, row := range results[0].Rows {
		groups = append(groups, uint64(row[0].Int))
	}
	return groups, nil
}

// A replica that was cut off may hold entries that its group has since overwritten. A rescue from it
// must leave out those of which a client was told so, and finds here where later terms began.
var termsSchema = hrana.SQL(`CREATE TABLE IF NOT EXISTS terms (key TEXT PRIMARY KEY, hash INTEGER NOT NULL,
	id INTEGER NOT NULL, start INTEGER NOT NULL, before INTEGER NOT NULL, term INTEGER NOT NULL) WITHOUT ROWID`)

// ofGroup selects the rows of the group ?1 by their keys, which are its id, a colon and a term.
const ofGroup = ` key > CAST(?1 AS TEXT) || ':' AND key < CAST(?1 AS TEXT) || ';'`

// termsKept is how many of a group's terms the directory keeps. The oldest make way.
const termsKept = 1024

func forgetTerms(group uint64) hrana.Statement {
	return hrana.SQL(`DELETE FROM terms WHERE`+ofGroup+` AND id IN (SELECT id FROM deletions)`, group)
}

// RecordTerms notes where some terms of a group began. It fails unless the name still lists the group.
func (d *Directory) RecordTerms(ctx context.Context, name string, group uint64,
	starts []membership.TermStart) error {
	writes := []hrana.Statement{termsSchema}
	for _, s := range starts {
		writes = append(writes, hrana.SQL(`INSERT OR IGNORE INTO terms
			SELECT id || ':' || ?3, hash, id, ?4, ?5, ?3 FROM databases
			WHERE id = ?1 AND name = ?2 AND state = 2 AND `+owned, group, name, s.Term, s.Index, s.Before))
	}
	e, err := d.change(ctx, name, append(writes, hrana.SQL(`DELETE FROM terms WHERE key IN
		(SELECT key FROM terms WHERE`+ofGroup+` ORDER BY term DESC LIMIT -1 OFFSET ?2)`, group, termsKept))...)
	if err == nil && (e.Group != group || e.State != Live) {
		return systemsql.ErrNoDatabase
	}
	return err
}

// Terms returns what RecordTerms has noted of a group.
func (d *Directory) Terms(ctx context.Context, name string, group uint64) (
	starts []membership.TermStart, _ error) {
	if topology.IsSystem(name) {
		return nil, nil // Flotilla never repeats its own COMMIT
	}
	results, err := d.OnShardOf(ctx, name, termsSchema,
		hrana.SQL(`SELECT start, before, term FROM terms WHERE`+ofGroup, group))
	if err != nil {
		return nil, systemsql.Harmless(err)
	}
	for _, row := range results[1].Rows {
		starts = append(starts, membership.TermStart{
			Index: uint64(row[0].Int), Before: uint64(row[1].Int), Term: uint64(row[2].Int),
		})
	}
	return starts, nil
}
