package feed

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/flotilla-db/flotilla/internal/sqlite"
	"github.com/flotilla-db/flotilla/internal/sqlite/schema"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// A commit's entry has the rows that its triggers and cascades wrote. So a revert puts those back with neither running,
// and checks the foreign keys itself.

// CodeRefused is that of a revert's error, if it is no fault of the node's.
const CodeRefused = "REVERT_REFUSED"

func refusal(format string, args ...any) error {
	return &sqlite.Error{Code: CodeRefused, Message: fmt.Sprintf(format, args...)}
}

// A reversal is a commit that is being taken back.
type reversal struct {
	shapes map[int64]*Shape
	body   body
	tables map[string]*table // those that it has changed
	rows   map[string]*trail // see identify
}

func (r *Recorder) revert(p position, dryRun bool, actor string) error {
	if !r.log.On {
		return refusal("the feed is off")
	} else if err := r.observe(); err != nil {
		return err
	}
	var v reversal
	err := r.conn.StepAside(func(db sqlite.Aside) error {
		if err := v.load(db, p, r.now()-r.log.Keep.Microseconds()); err != nil {
			return err
		} else if err := eachLater(db, p.Seq, refuseEvent); err != nil {
			return err
		} else if err := v.findRows(db, r.catalog); err != nil {
			return err
		} else if err := eachLater(db, p.Seq, v.follow); err != nil {
			return err
		} else if err := v.checkRows(); err != nil {
			return err
		}
		return v.checkFullText(db)
	})
	if err == nil {
		err = v.apply(r.conn, dryRun)
	}
	if e, ok := err.(*sqlite.Error); ok && e.Code == sqlite.CodeConstraint {
		return refusal("it would break a constraint: %s", e.Message)
	} else if err != nil {
		return err
	}
	return r.Settle(actor)
}

func (v *reversal) load(db sqlite.Aside, p position, expired int64) error {
	b, damage := batch{db: db}, error(nil)
	var record []byte
	v.shapes = map[int64]*Shape{}
	b.query(allShapes, func(row *sqlite.Stmt) {
		shape, err := parseShape(row.Column(2).Bytes)
		v.shapes[row.Column(0).Int], damage = shape, cmp.Or(damage, err)
	})
	b.query("SELECT record FROM "+TableName+" WHERE id > 0 AND id = ? AND at = ?",
		func(row *sqlite.Stmt) { record = slices.Clone(row.Column(0).Bytes) }, sqlite.Int(p.Seq), sqlite.Int(p.At))
	if err := cmp.Or(b.err, damage); err != nil {
		return err
	} else if record == nil || p.At < expired {
		return refusal("the feed no longer has that commit")
	}
	switch v.body, damage = parseBody(record); {
	case damage != nil:
		return damage
	case v.body.event != "":
		return refusal("that is the event %q, and no commit of rows", v.body.event)
	case v.body.flags&flagPartial != 0:
		return refusal("the commit also changed tables' definitions, or wrote to a virtual table or to one that the feed does not record")
	}
	return nil
}

// checkFullText refuses if an index takes its content from one of the tables, or from a view, which may show one.
func (v *reversal) checkFullText(db sqlite.Aside) error {
	objects, err := db.Schema().Objects()
	mayShowRows := func(name string) bool {
		named := func(other string) bool { return sqltext.SameName(name, other) }
		return slices.ContainsFunc(slices.Collect(maps.Keys(v.tables)), named) ||
			slices.ContainsFunc(objects, func(o schema.Object) bool { return o.Type == "view" && named(o.Name) })
	}
	for _, o := range objects {
		for w := sqltext.Words(o.SQL); strings.HasPrefix(o.Module(), "FTS") && len(w) > 0; {
			if sqltext.SameName(w.Name(), "content") && w.TakeByte('=') && mayShowRows(w.Name()) {
				return refusal("the full-text index %.60q may take its content from those rows, and would no longer be true", o.Name)
			}
		}
	}
	return err
}

// apply first deletes all that the commit has left, so that no order of rows can break a UNIQUE.
func (v *reversal) apply(conn *sqlite.Conn, dryRun bool) error {
	conn.SetAccess(sqlite.System)
	conn.Enter(sqlite.Session{NoForeignKeys: true})
	defer conn.Enter(sqlite.Session{}) // which forgets the statements that were compiled without triggers
	defer conn.Schema().SetOption(schema.FireTriggers, false)()
	defer conn.Rollback()
	before, err := conn.Schema().Violations()
	if err == nil {
		err = conn.Query("BEGIN", nil, nil)
	}
	if err == nil {
		err = v.body.eachChange(v.shapes, func(change *Change) error {
			if change.Op == Delete {
				return nil
			}
			t := v.tables[change.Table]
			rowid := v.rows[identify(t, change.New, change.ID)].rowid
			return conn.Query("DELETE FROM main."+sqltext.Quoted(change.Table)+t.where, change.keyOf(nil, change.New, rowid), nil)
		})
	}
	if err == nil {
		err = v.putAllBack(conn)
	}
	if err != nil {
		return err
	}
	after, err := conn.Schema().Violations()
	if err = cmp.Or(err, after.Beyond(before)); err != nil || dryRun {
		return err
	}
	return conn.Query("COMMIT", nil, nil)
}

// putAllBack gives a row that has a primary key a new rowid, if another has taken its own. Those come last, and so take no other's.
func (v *reversal) putAllBack(conn *sqlite.Conn) error {
	displaced := map[string]bool{}
	err := v.body.eachChange(v.shapes, func(c *Change) (err error) {
		t, taken := v.tables[c.Table], false
		if c.Op == Insert {
			return nil
		} else if hasPrimaryKey(t, c.Old) {
			err = conn.Query("SELECT 1 FROM main."+sqltext.Quoted(c.Table)+t.where, []sqlite.Value{sqlite.Int(c.ID)}, func(*sqlite.Stmt) { taken = true })
		}
		if err != nil || taken {
			displaced[identify(t, c.Old, c.ID)] = true
			return err
		}
		return putBack(conn, c, len(c.Key) == 0)
	})
	if err != nil || len(displaced) == 0 {
		return err
	}
	return v.body.eachChange(v.shapes, func(c *Change) error {
		if c.Op == Insert || !displaced[identify(v.tables[c.Table], c.Old, c.ID)] {
			return nil
		}
		return putBack(conn, c, false)
	})
}

func putBack(conn *sqlite.Conn, c *Change, withRowID bool) error {
	var names []string
	var values []sqlite.Value
	if withRowID {
		names, values = append(names, c.RowID), append(values, sqlite.Int(c.ID))
	}
	for i, column := range c.Columns {
		if !column.Generated {
			names, values = append(names, sqltext.Quoted(column.Name)), append(values, c.Old[i])
		}
	}
	return conn.Query(fmt.Sprintf("INSERT OR ABORT INTO main.%s (%s) VALUES (?%s)",
		sqltext.Quoted(c.Table), strings.Join(names, ", "), strings.Repeat(", ?", len(values)-1)), values, nil)
}
