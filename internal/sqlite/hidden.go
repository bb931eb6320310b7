package sqlite

import (
	"fmt"
	"slices"
	"strings"

	"github.com/flotilla-db/flotilla/internal/sqlite/result"
	"github.com/flotilla-db/flotilla/internal/sqlite/schema"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// A full-text index keeps the words of a deleted row until it next merges them away, and an R-tree
// the corners of a deleted box until their place is taken. Neither shows them to a search. But their
// bytes lie in ordinary tables, so tenants may not read these columns of those.
var hiddenColumns = [...]struct{ suffix, column string }{
	{"_data", "block"}, {"_idx", "term"}, // FTS5
	{"_segments", "block"}, {"_segdir", "root"}, // FTS3 and FTS4
	{"_node", "data"}, // R-tree
}

// mayBeHidden goes by the names, which an ordinary table can have too. An empty column stands for any.
func mayBeHidden(table, column string) bool {
	for _, h := range hiddenColumns {
		if (column == "" || sqltext.SameName(column, h.column)) && strings.HasSuffix(sqltext.Upper(table), sqltext.Upper(h.suffix)) {
			return true
		}
	}
	return false
}

const hiddenRefusal = "the raw index of a virtual table can hold deleted rows, and cannot be read; " +
	"read the virtual table, or export the database"

// admitRead is the authorizer's part. That can run no SQL, so checkReads tells whose table it is.
func (c *Conn) admitRead(table, column string, inView bool) bool {
	switch {
	case sqltext.SameName(table, "pragma_data_version"):
		c.guard.refusal = dataVersionRefusal
		return false
	case c.guard.vacuuming || !mayBeHidden(table, column):
	case c.guard.compiling:
		if !slices.Contains(c.guard.suspects, table) {
			c.guard.suspects = append(c.guard.suspects, table)
		}
	case inView: // from which a full-text table takes its content
		c.guard.refusal = hiddenRefusal
		return false
	}
	return true
}

// checkReads fails if a statement that has just been compiled reads data_version or a hidden column,
// or has a new virtual table take its content from one.
func checkReads(c *Conn, sql []byte) error {
	seen := c.guard.sighting
	defer func() { c.guard.sighting = seen }()
	if seen.asksVersion {
		return result.Refused(dataVersionRefusal)
	}
	tables := seen.suspects
	if w := sqltext.Words(sql); w.Take("CREATE") && w.Take("VIRTUAL") {
		tables = append(tables, schema.OptionValues(string(sql))...)
	}
	for _, table := range tables {
		if !mayBeHidden(table, "") {
			continue
		}
		if shadow, err := c.Schema().IsShadow(table); err != nil {
			return err
		} else if shadow {
			return result.Refused(fmt.Sprintf("%.60s: %s", table, hiddenRefusal))
		}
	}
	return nil
}
