package feed

import (
	"errors"
	"slices"
	"unsafe"

	"github.com/flotilla-db/flotilla/internal/sqlite"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// SQLite also shows rows that a failed statement or a savepoint will take back. So a row's first note says what it was,
// but its last says what it has become only if nothing was taken back. Otherwise that is read once the transaction has committed.

const (
	// A commit with more than this is a Reset. One entry must fit in a response between nodes.
	maxEntry = 16 << 20
	maxNoted = 4 * maxEntry
	maxNotes = 250_000
	// maxEntryOfRelief is for a deletion on a full disk, whose entry would fill the pages that it frees, and the node's log.
	maxEntryOfRelief = 64 << 10
	// freeNotes is how much memory they take without borrowing, and keep between commits.
	freeNotes = 32 << 10
)

// errUnrecordable is for a commit that cannot be given as rows.
var errUnrecordable = errors.New("the commit's rows cannot be recorded")

// A note is one write of a row.
type note struct {
	table              *table
	oldRowID, newRowID int64
	// Its old values start here in notes.values, and its new ones there. Each is negative if it has none.
	old, new int32
	width    int32 // of each
}

// A rowKey identifies a row by its rowid, or by the exact values of its key.
type rowKey struct {
	table *table
	rowid int64
	key   string
}

// A touchedRow sums up a row's notes. Its values are where theirs are.
type touchedRow struct {
	rowKey
	old, new int32
}

// fewRows are searched from end to end, which is quicker than a cold map.
const fewRows = 16

// notes are those of the transaction that is open, or has just ended.
type notes struct {
	memory   Memory
	borrowed int64

	list   []note
	values []byte // as in an entry, with tagAsBefore for one that is unread
	// count and size go on rising once the list is given up, for want of memory or since the commit is too large.
	count, size int

	// The rest is scratch.
	rows          []touchedRow
	index         map[rowKey]int // of those, once they are more than a few
	before, after []sqlite.Value
	change        Change
}

// bytesPerNote also covers its row. The values count twice, for their slice's growth and the entry.
const bytesPerNote = int(unsafe.Sizeof(note{}) + 3*unsafe.Sizeof(touchedRow{}))

func (ns *notes) add(t *table, c *sqlite.RowChange) {
	if ns.overflowed() {
		return
	}
	packed := len(c.Old) + len(c.New)
	count, size := ns.count+1, ns.size+max(0, packed-2*8*c.Columns) // at least, since each value has come with eight bytes
	if packed == 0 {                                                // a row of tens of megabytes
		size = maxNoted + 1
	}
	if size > maxNoted || ns.incomplete() || !ns.cover(2*(ns.size+packed)+count*bytesPerNote) {
		ns.reset()
		ns.count, ns.size = count, size
		return
	}
	ns.list = append(ns.list, note{t, c.OldRowID, c.NewRowID, ns.keep(c.Old, c.Columns), ns.keep(c.New, c.Columns), int32(c.Columns)})
	ns.count, ns.size = count, len(ns.values)
}

// giveUp makes the commit one that is too large.
func (ns *notes) giveUp() {
	ns.reset()
	ns.count = maxNotes + 1
}

// overflowed reports whether the commit is too large to be recorded.
func (ns *notes) overflowed() bool { return ns.count > maxNotes || ns.size > maxNoted }

func (ns *notes) incomplete() bool { return len(ns.list) < ns.count }

// haveAny reports whether some may be on a table.
func (ns *notes) haveAny(table string) bool {
	return ns.incomplete() || slices.ContainsFunc(ns.list, func(n note) bool { return sqltext.SameName(n.table.Table, table) })
}

func (ns *notes) keep(packed []byte, width int) (at int32) {
	if len(packed) == 0 {
		return -1
	}
	at, ns.before = int32(len(ns.values)), sqlite.Unpack(ns.before[:0], packed, width)
	for i := range ns.before {
		if v := &ns.before[i]; v.Type == sqlite.Unread {
			ns.values = append(ns.values, tagAsBefore)
		} else {
			ns.values = appendValue(ns.values, v)
		}
	}
	return at
}

// unread has a value for each column of the widest table.
var unread = slices.Repeat([]sqlite.Value{{Type: sqlite.Unread}}, 2000)

// cover reports whether they may take so much memory in all.
func (ns *notes) cover(bytes int) bool {
	more := int64(bytes-freeNotes) - ns.borrowed
	if more <= 0 {
		return true
	}
	if more = max(more, ns.borrowed/4); !ns.memory.Borrow(ns.borrowed, more) {
		return false
	}
	ns.borrowed += more
	return true
}

func (ns *notes) reset() {
	if ns.borrowed > 0 {
		ns.memory.Repay(ns.borrowed)
		*ns = notes{memory: ns.memory}
	}
	ns.list, ns.values, ns.count, ns.size = ns.list[:0], ns.values[:0], 0, 0
}

// eachChange visits the rows that differ from what they were, in the order in which they were first touched.
// The Change is valid only for that long. undone says that some writes may have been taken back.
func (ns *notes) eachChange(db sqlite.Aside, undone bool, visit func(*table, *Change) error) error {
	if err := ns.sumUp(db); err != nil {
		return err
	}
	for i := range ns.rows {
		r, c := &ns.rows[i], &ns.change
		*c = Change{Shape: &r.table.Shape, ID: r.rowid}
		var known bool
		if c.Old, known = ns.decode(&ns.before, r.table, r.old); !known {
			return errUnrecordable
		}
		var err error
		if undone {
			c.New, err = ns.reread(db, r)
		} else if c.New, known = ns.decode(&ns.after, r.table, r.new); !known {
			err = errUnrecordable
		}
		if c.Op = opOf(c.Old, c.New); err == nil && c.Op != 0 {
			err = visit(r.table, c)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// opOf is zero for a row that is as it was.
func opOf(before, after []sqlite.Value) Op {
	switch {
	case slices.EqualFunc(before, after, func(a, b sqlite.Value) bool { return same(&a, &b) }):
		return 0
	case before == nil:
		return Insert
	case after == nil:
		return Delete
	}
	return Update
}

// sumUp fills rows. An update that changes a key is the end of one row, and the start of another.
func (ns *notes) sumUp(db sqlite.Aside) error {
	if ns.overflowed() {
		return errUnrecordable
	} else if ns.incomplete() {
		return sqlite.ErrNoMemory
	}
	ns.rows, ns.index = ns.rows[:0], nil
	for i := range ns.list {
		n := &ns.list[i]
		if err := n.table.describe(db); err != nil {
			return err
		} else if n.table.reread == "" || int(n.width) != n.table.width {
			return errUnrecordable
		}
		if n.old >= 0 {
			ns.rowOf(n.table, n.oldRowID, n.old, n.old).new = -1
		}
		if n.new >= 0 {
			ns.rowOf(n.table, n.newRowID, n.new, -1).new = n.new
		}
	}
	return nil
}

// rowOf returns the row that has a rowid, or the key of some values. If it is touched for the first time, it was old.
func (ns *notes) rowOf(t *table, rowid int64, values, old int32) *touchedRow {
	key := rowKey{table: t, rowid: rowid}
	if t.withoutRowID {
		row, _ := ns.decode(&ns.before, t, values)
		key.key = string(appendValues(nil, t.keyOf(nil, row, 0)))
	}
	if ns.index == nil && len(ns.rows) > fewRows {
		ns.index = make(map[rowKey]int, len(ns.list))
		for i := range ns.rows {
			ns.index[ns.rows[i].rowKey] = i
		}
	}
	if ns.index == nil {
		for i := range ns.rows {
			if ns.rows[i].rowKey == key {
				return &ns.rows[i]
			}
		}
	} else if i, found := ns.index[key]; found {
		return &ns.rows[i]
	} else {
		ns.index[key] = len(ns.rows)
	}
	ns.rows = append(ns.rows, touchedRow{key, old, -1})
	return &ns.rows[len(ns.rows)-1]
}

// decode returns some values in the table's Shape, or nil for none. It reports whether all are known.
func (ns *notes) decode(scratch *[]sqlite.Value, t *table, at int32) (row []sqlite.Value, known bool) {
	if at < 0 {
		return nil, true
	}
	d := newDecoder(ns.values[at:])
	row, known = d.values((*scratch)[:0], t.width, unread), true
	*scratch = row
	for i, place := range t.places {
		row[i] = row[place]
		known = known && row[i].Type != sqlite.Unread
	}
	for _, i := range t.reals {
		if v := &row[i]; v.Type == sqlite.Integer { // as the hook gives the default of a column that was added later
			*v = sqlite.Value{Type: sqlite.Float, Float: float64(v.Int)}
		}
	}
	return row[:len(t.places)], known
}

// reread returns the row that has exactly this key now, or nil.
func (ns *notes) reread(db sqlite.Aside, r *touchedRow) (row []sqlite.Value, _ error) {
	key := []sqlite.Value{sqlite.Int(r.rowid)}
	if r.table.withoutRowID {
		d := newDecoder([]byte(r.key))
		key = d.values(nil, len(r.table.Key), nil)
	}
	err := db.Run(r.table.reread, func(found *sqlite.Stmt) {
		for i, column := range r.table.Key {
			if v := found.Column(column); !same(&v, &key[i]) {
				return
			}
		}
		row = ns.after[:0]
		for i := range r.table.Columns {
			v := found.Column(i)
			v.Bytes = slices.Clone(v.Bytes)
			row = append(row, v)
		}
	}, key...)
	return row, err
}
