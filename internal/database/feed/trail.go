package feed

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// A commit can be reverted while each of its rows is as it has left it, be that again. This file follows those rows through
// the later commits, and finds the one that is in the way.

// A rowState is a digest of a row's values, or zero if there is no such row.
type rowState = xxh3.Uint128

// A transition is what one commit has made of one row.
type transition struct {
	before, after rowState
	rowid         int64 // afterwards
}

// A trail is what has become of one of the commit's rows.
type trail struct {
	transition // whose rowid is the present one
	table      string
	// later has the commits that have changed it since, without those that others have taken back.
	later []laterChange
}

type laterChange struct {
	seq    int64
	before rowState
}

// hasPrimaryKey reports whether a row is known by something other than its rowid, which SQLite gives again once it is free.
func hasPrimaryKey(t *table, row []sqlite.Value) bool {
	return len(t.PrimaryKey) > 0 && !slices.ContainsFunc(t.PrimaryKey, func(column int) bool { return row[column].Type == sqlite.Null })
}

func identify(t *table, row []sqlite.Value, rowid int64) string {
	id := append([]byte(t.Table), 0)
	if !hasPrimaryKey(t, row) {
		return string(appendValues(append(id, 'k'), t.keyOf(nil, row, rowid)))
	}
	id = append(id, 'p')
	for _, column := range t.PrimaryKey {
		id = appendValue(id, &row[column])
	}
	return string(id)
}

// transitions returns those of an entry's rows in the reversal's tables. One change can end one row and start another.
func (v *reversal) transitions(b body, wanted func(id string, t *table) bool) (map[string]transition, error) {
	found := map[string]transition{}
	var values []byte
	stateOf := func(row []sqlite.Value) rowState {
		values = appendValues(values[:0], row)
		return xxh3.Hash128(values)
	}
	return found, b.eachChange(v.shapes, func(c *Change) error {
		t := v.tables[c.Table]
		if t == nil {
			return nil
		} else if len(c.Columns) != len(t.Columns) {
			return errDamaged // or there would be an event
		}
		if c.Op != Insert {
			if id := identify(t, c.Old, c.ID); wanted(id, t) {
				found[id] = transition{stateOf(c.Old), found[id].after, found[id].rowid}
			}
		}
		if c.Op != Delete {
			if id := identify(t, c.New, c.ID); wanted(id, t) {
				found[id] = transition{found[id].before, stateOf(c.New), c.ID}
			}
		}
		return nil
	})
}

// findRows starts the trails.
func (v *reversal) findRows(db sqlite.Aside, c catalog) error {
	v.tables, v.rows = map[string]*table{}, map[string]*trail{}
	err := v.body.eachChange(v.shapes, func(change *Change) error {
		t := c.tables[change.Table]
		if v.tables[change.Table] = t; t == nil {
			return errDamaged // or there would be an event
		}
		return t.describe(db)
	})
	if err != nil {
		return err
	}
	found, err := v.transitions(v.body, func(id string, t *table) bool {
		v.rows[id] = &trail{table: t.Table}
		return true
	})
	for id, t := range found {
		v.rows[id].transition = t
	}
	return err
}

func eachLater(db sqlite.Aside, seq int64, visit func(seq int64, b body) error) (failed error) {
	err := db.Run("SELECT id, record FROM "+TableName+" WHERE id > ? ORDER BY id", func(row *sqlite.Stmt) {
		if failed != nil {
			return
		}
		var b body
		if b, failed = parseBody(row.Column(1).Bytes); failed == nil {
			failed = visit(row.Column(0).Int, b)
		}
	}, sqlite.Int(seq))
	return cmp.Or(err, failed)
}

func refuseEvent(seq int64, b body) error {
	if b.event != "" {
		return refusal("the event %q has followed it, as number %d", b.event, seq)
	}
	return nil
}

// follow adds a later commit to the trails. It refuses once all rows have been put back: whatever has made them the same
// again is no mistake, and a repeated revert must not take that back.
func (v *reversal) follow(seq int64, b body) error {
	found, err := v.transitions(b, func(id string, _ *table) bool { return v.rows[id] != nil })
	putBack := 0
	for id, t := range found {
		row := v.rows[id]
		if row.rowid = t.rowid; len(row.later) == 0 && t.after == row.before {
			putBack++
		}
		row.later = append(row.later, laterChange{seq, t.before})
		if undone := slices.IndexFunc(row.later, func(c laterChange) bool { return c.before == t.after }); undone >= 0 {
			row.later = row.later[:undone]
		} else if len(row.later) > maxTrail {
			row.later = slices.Delete(row.later, 1, maxTrail/2)
		}
	}
	if err == nil && putBack == len(v.rows) {
		return refusal("commit number %d has changed one of its rows since, and has put all of them back already", seq)
	}
	return err
}

// maxTrail bounds the changes that are remembered of a busy row. The first decides whether it is as it was.
const maxTrail = 64

// checkRows names the latest commit that is in the way.
func (v *reversal) checkRows() error {
	var last laterChange
	var table string
	for _, row := range v.rows {
		if len(row.later) == 0 {
			continue
		} else if first := row.later[0]; first.before == (rowState{}) && !hasOwnKey(v.tables[row.table]) {
			return refusal("commit number %d has given a new row of %.60q the rowid of one that this commit deleted; "+
				"copy the deleted rows from `flotilla db log --json`, or from a fork", first.seq, row.table)
		} else if c := row.later[len(row.later)-1]; c.seq > last.seq {
			last, table = c, row.table
		}
	}
	if last.seq != 0 {
		return refusal("commit number %d has changed one of its rows of %.60q since; if that is a mistake too, revert that first", last.seq, table)
	}
	return nil
}

// hasOwnKey reports whether a table's rows have a key that SQLite never chooses.
func hasOwnKey(t *table) bool { return t.withoutRowID || len(t.PrimaryKey) > 0 }
