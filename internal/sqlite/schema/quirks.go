package schema

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/flotilla-db/flotilla/internal/sqlite/result"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// These, and ../quirks.go, work around faults that SQLite 3.54.1 has, and 3.55.0 has not. Each has a test in
// ../quirks_test.go. Delete them with the move to a release that has none of them, and not the fault of
// 3.55.0 either: see journal/sqlite-version.md.

// MeetsFaults reports whether a file has definitions or options that Repair must change for their sake.
func MeetsFaults(c DB) (bool, error) {
	objects, err := c.Objects()
	if err != nil {
		return false, err
	}
	secure, err := deletingSecurely(c, objects)
	return len(secure)+len(needingWraps(objects)) > 0, err
}

// mentionsDistinct is quicker than taking every statement apart.
func mentionsDistinct(sql []byte) bool {
	const word = "distinct"
	for i := 0; i+len(word) <= len(sql); i++ {
		if sql[i]|0x20 == 'd' && sql[i+1]|0x20 == 'i' && bytes.EqualFold(sql[i:i+len(word)], []byte(word)) {
			return true
		}
	}
	return false
}

// WrapDistinctPages turns each (a, b) IN (SELECT DISTINCT ... LIMIT ...) into
// (a, b) IN (SELECT * FROM (...)). To search an index on a alone, SQLite would take b out of the
// subquery, which then skips other rows. It returns nil if there is none.
func WrapDistinctPages(sql []byte) []byte {
	if !mentionsDistinct(sql) {
		return nil
	}
	type group struct {
		from            int // where its content starts
		followsIn       bool
		distinct, pages bool
	}
	var stack []group
	var opens, closes []int
	afterRow, afterIn := false, false
	for w := sqltext.Words(sql); len(w) > 0; {
		at := len(sql) - len(w)
		token := w.Next()
		is := func(keyword string) bool { return bytes.EqualFold(token, []byte(keyword)) }
		switch top := len(stack) - 1; {
		case token[0] == '(':
			stack = append(stack, group{from: at + 1, followsIn: afterIn})
		case top < 0:
		case token[0] == ')':
			if g := stack[top]; g.followsIn && g.distinct && g.pages {
				opens, closes = append(opens, g.from), append(closes, at)
			}
			stack = stack[:top]
		case is("DISTINCT"):
			stack[top].distinct = true
		case is("LIMIT"):
			stack[top].pages = true
		}
		afterIn, afterRow = afterRow && is("IN"), token[0] == ')'
	}
	if len(opens) == 0 {
		return nil
	}
	slices.Sort(opens)
	var out []byte
	for done := 0; ; {
		switch {
		case len(opens) > 0 && opens[0] < closes[0]:
			out = append(append(out, sql[done:opens[0]]...), "SELECT * FROM ("...)
			done, opens = opens[0], opens[1:]
		case len(closes) > 0:
			out = append(append(out, sql[done:closes[0]]...), ')')
			done, closes = closes[0], closes[1:]
		default:
			return append(out, sql[done:]...)
		}
	}
}

// needingWraps returns the views and triggers that another SQLite has made with such a subquery, rewritten.
func needingWraps(schema []Object) (wrapped []Object) {
	for _, o := range schema {
		if sql := WrapDistinctPages([]byte(o.SQL)); sql != nil && (o.Type == "view" || o.Type == "trigger") {
			o.SQL = string(sql)
			wrapped = append(wrapped, o)
		}
	}
	return wrapped
}

func (c DB) storeDefinitions(objects []Object) error {
	if len(objects) == 0 {
		return nil
	}
	return c.Atomically(func() error {
		return c.EditSchema(func() (err error) {
			for i := 0; err == nil && i < len(objects); i++ {
				err = c.Query("UPDATE sqlite_schema SET sql = ?3 WHERE lower(type) = ?1 AND name = ?2",
					nil, objects[i].Type, objects[i].Name, objects[i].SQL)
			}
			return err
		})
	})
}

// With the option secure-delete, FTS5 spoils its index in several ways, and then finds deleted rows. So
// the option is taken, and turned off again. Tenants cannot read what it would erase, and exports lack it.

// deletingSecurely lists the FTS5 tables that have the option on.
func deletingSecurely(c DB, schema []Object) (tables []string, _ error) {
	for _, o := range schema {
		if o.Module() != "FTS5" {
			continue
		}
		on, err := c.exists("SELECT 1 FROM main." + sqltext.Quoted(o.Name+"_config") +
			" WHERE k = 'secure-delete' COLLATE NOCASE AND v <> 0")
		if err = unlessItsOwn(err); err != nil {
			return nil, err
		} else if on {
			tables = append(tables, o.Name)
		}
	}
	return tables, nil
}

// stopDeletingSecurely passes over a table that does not open.
func stopDeletingSecurely(c DB, tables []string) error {
	for _, table := range tables {
		err := c.Query("INSERT INTO main."+sqltext.Quoted(table)+"("+sqltext.Quoted(table)+", rank) "+
			"SELECT k, 0 FROM main."+sqltext.Quoted(table+"_config")+" WHERE k = 'secure-delete' COLLATE NOCASE", nil)
		if err = unlessItsOwn(err); err != nil {
			return err
		}
	}
	return nil
}

// KeepSecureDeleteOff follows whatever may have turned it on.
func KeepSecureDeleteOff(c DB) error {
	objects, err := c.Objects()
	if err != nil {
		return err
	}
	tables, err := deletingSecurely(c, objects)
	if err != nil {
		return err
	}
	return stopDeletingSecurely(c, tables)
}

// surplusComplaint is the part of PRAGMA integrity_check that SQLite leaves out: whether a partial
// index has more entries than rows meet its condition.
func surplusComplaint(c DB, table string) (string, error) {
	var partial []Object
	const query = "SELECT name, sql FROM sqlite_schema WHERE lower(type) = 'index' AND tbl_name = ?1 COLLATE NOCASE"
	err := c.Query(query, func(row result.Row) {
		if condition := conditionOf(row.Text(1)); condition != "" {
			partial = append(partial, Object{Name: row.Text(0), SQL: condition})
		}
	}, table)
	for i := 0; err == nil && i < len(partial); i++ {
		// Through the index, SQLite takes its condition for granted. A sum keeps it out of the other count.
		var surplus int64
		surplus, err = c.number(fmt.Sprintf("SELECT (SELECT count(*) FROM main.%s INDEXED BY %s WHERE %s\n) - "+
			"(SELECT total(CASE WHEN %[3]s\nTHEN 1 END) FROM main.%[1]s NOT INDEXED) > 0",
			sqltext.Quoted(table), sqltext.Quoted(partial[i].Name), partial[i].SQL))
		if surplus != 0 {
			return "wrong # of entries in index " + partial[i].Name, err
		}
		err = unlessItsOwn(err)
	}
	return "", err
}

// conditionOf returns the WHERE of a CREATE INDEX, or "".
func conditionOf(index string) string {
	for w := sqltext.Words(index); len(w) > 0; w.Next() {
		if w.Take("WHERE") {
			return w.Item(len(index)).Of(index)
		}
	}
	return ""
}
