package feed

import (
	"maps"
	"slices"

	"github.com/flotilla-db/flotilla/internal/sqlite"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// A migration should not have consumers copy every database again. So each table that a statement defines is described before
// and after it. If all that a transaction has done is to create empty tables, drop tables, and add, drop or rename columns, its
// Schema event says so, and its rows follow that in the new shapes. Anything else leaves the event opaque, as does a write to a
// table ahead of a change to it, since those rows would have another shape.

// An alteration is what a transaction has made of one recorded table.
type alteration struct {
	name    string
	table   *table   // nil once it is dropped
	origins []origin // of its Columns
}

// An origin is the name that a column had as the transaction began, or else the value that it has in the rows of that time.
type origin struct {
	kept  bool
	was   string
	value sqlite.Value
}

// alterations are those of one transaction. The zero value has none.
type alterations struct {
	byName map[string]*alteration // in upper case
	opaque bool

	// While a statement defines a recorded table, these say how, and what that was. It is nil if it did not exist.
	running sqlite.Definition
	before  *table
}

// look describes an ordinary table, or returns nil if there is none.
func look(db sqlite.Aside, name string) (t *table, _ error) {
	const find = "SELECT name FROM sqlite_schema WHERE lower(type) = 'table' AND rootpage > 0 AND name = ? COLLATE NOCASE"
	err := db.Run(find, func(row *sqlite.Stmt) { t = &table{Shape: Shape{Table: row.Text(0)}, recorded: true} }, text(name))
	if err != nil || t == nil {
		return nil, err
	}
	return t, t.describe(db)
}

// begin comes before a statement that defines a recorded table, or one that would be.
func (as *alterations) begin(db sqlite.Aside, d sqlite.Definition) (err error) {
	if as.opaque = as.opaque || d.Converts; !as.opaque {
		as.running = d
		as.before, err = look(db, d.Table)
	}
	return err
}

// isDefining reports whether the running statement defines a table.
func (as *alterations) isDefining(name []byte) bool {
	return as.running.Table != "" && sqltext.SameName(as.running.Table, string(name))
}

// end follows that statement, whether or not it has succeeded. written reports whether the transaction has notes on a table.
func (as *alterations) end(db sqlite.Aside, written func(name string) bool) error {
	d, before := as.running, as.before
	if as.running, as.before = (sqlite.Definition{}), nil; d.Table == "" || as.opaque {
		return nil
	}
	after, err := look(db, d.Table)
	unchanged := before == after || before != nil && after != nil && before.isLike(after)
	if err != nil || unchanged && !d.Drops {
		return err
	}
	key := sqltext.Upper(d.Table)
	a, known := as.byName[key]
	switch {
	case d.Drops != (after == nil), before == nil && known, written(d.Table), after != nil && after.reread == "":
		as.opaque = true // it is renamed, made again, or has rows that no shape fits
		return nil
	case before == nil && after == nil: // a virtual table
		return nil
	case !known:
		a = newAlteration(before, after)
	}
	if as.byName == nil {
		as.byName = map[string]*alteration{}
	}
	as.byName[key] = a
	if a.table = after; after == nil {
		return nil
	}
	if err := after.describeTypes(db); err != nil {
		return err
	}
	explained, err := a.follow(db, before)
	as.opaque = !explained
	return err
}

// isLike reports whether the notes on one table could be read as another's.
func (t *table) isLike(other *table) bool {
	return t.width == other.width && slices.Equal(t.Columns, other.Columns) && t.RowID == other.RowID
}

func newAlteration(before, after *table) *alteration {
	if before == nil {
		return &alteration{name: after.Table, origins: make([]origin, len(after.Columns))}
	}
	a := &alteration{name: before.Table}
	for _, c := range before.Columns {
		a.origins = append(a.origins, origin{kept: true, was: c.Name})
	}
	return a
}

// follow takes one statement's step from a table, or from none, to a.table. It reports whether that is one of the known kinds.
func (a *alteration) follow(db sqlite.Aside, before *table) (explained bool, _ error) {
	now, from := a.table.Columns, " FROM main."+sqltext.Quoted(a.table.Table)+" LIMIT 1"
	if before == nil {
		empty := true
		err := db.Run("SELECT 1"+from, func(*sqlite.Stmt) { empty = false })
		return empty, err
	}
	was, at := before.Columns, 0
	for at < min(len(was), len(now)) && was[at] == now[at] {
		at++
	}
	switch {
	case len(now) == len(was): // one is renamed, or a virtual one has changed
		return at == len(was) || slices.Equal(was[at+1:], now[at+1:]), nil
	case len(now) == len(was)-1 && slices.Equal(was[at+1:], now[at:]):
		a.origins = slices.Delete(a.origins, at, at+1)
		return true, nil
	case len(now) != len(was)+1 || at != len(was):
		return false, nil
	}
	var added origin // which all rows have, as none has been written since
	err := db.Run("SELECT "+sqltext.Quoted(now[at].Name)+from, func(row *sqlite.Stmt) {
		added.value = row.Column(0)
		added.value.Bytes = slices.Clone(added.value.Bytes)
	})
	a.origins = append(a.origins, added)
	return true, err
}

// explain reports whether they account for all that differs between the recorded tables of two catalogs. If so the later one
// gets the tables that the transaction's notes are on.
func (as *alterations) explain(was, now *catalog) bool {
	if as.opaque {
		return false
	}
	expected := map[string]*table{}
	for name, t := range was.tables {
		if t.recorded && as.byName[sqltext.Upper(name)] == nil {
			expected[name] = t
		}
	}
	for _, a := range as.byName {
		if a.table != nil {
			expected[a.name] = a.table
		}
	}
	recorded := 0
	for name, t := range now.tables {
		if !t.recorded {
			continue
		}
		recorded++
		if e := expected[name]; e == nil || e.sum != t.sum && as.byName[sqltext.Upper(name)] == nil {
			return false
		}
	}
	if recorded != len(expected) {
		return false
	}
	for name, t := range expected {
		t.sum, now.tables[name] = now.tables[name].sum, t
	}
	return true
}

// encode returns the field "tables" of their event, as docs/reference/feed.md describes it.
func (as *alterations) encode(withTypes bool) []byte {
	b := []byte{'['}
	for i, key := range slices.Sorted(maps.Keys(as.byName)) {
		a := as.byName[key]
		b = append(appendText(append(separate(b, i), `{"table":`...), a.name), `,"columns":[`...)
		for k := 0; a.table != nil && k < len(a.origins); k++ {
			b = append(appendText(append(separate(b, k), `{"name":`...), a.table.Columns[k].Name), ',')
			if o := &a.origins[k]; o.kept {
				b = appendText(append(b, `"was":`...), o.was)
			} else {
				b = appendField(b, "value", &o.value)
			}
			if t := a.table.types[k]; withTypes {
				b = appendText(append(appendText(append(b, `,"type":`...), t.Declared), `,"collation":`...), t.Collation)
			}
			b = append(b, '}')
		}
		b = append(b, "]}"...)
	}
	return append(b, ']')
}
