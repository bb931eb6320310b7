package sqlite

import (
	"bytes"
	"slices"

	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// These, and schema/quirks.go, work around faults of SQLite 3.54.1.

// avoidFaults returns a statement that means the same as sql, or nil if sql will do.
func avoidFaults(sql []byte, verb Verb, foreignKeys bool) []byte {
	var other []byte
	if mentionsDistinct(sql) {
		other = wrapDistinctPages(sql)
	}
	if verb == Change && foreignKeys && other == nil && copiesTable(sql) {
		// SQLite would copy the records as they are, and not notice that one is the parent for which
		// a deferred foreign key waits. It never does that after WITH.
		other = slices.Concat([]byte("WITH "+sqltext.ReservedPrefix+"_unused AS (SELECT 1) "), sql)
	}
	return other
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

// wrapDistinctPages turns each (a, b) IN (SELECT DISTINCT ... LIMIT ...) into
// (a, b) IN (SELECT * FROM (...)). To search an index on a alone, SQLite would take b out of the
// subquery, which then skips other rows. It returns nil if there is none.
func wrapDistinctPages(sql []byte) []byte {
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

// copiesTable reports whether sql may be INSERT INTO t SELECT * FROM u.
func copiesTable(sql []byte) bool {
	w := sqltext.Words(sql)
	if !w.Take("INSERT") && !w.Take("REPLACE") {
		return false
	}
	for !w.Ended() && w[0] != '(' { // SQLite makes no such copy to a list of columns
		if w.Take("SELECT") {
			w.Take("ALL")
			return w.TakeByte('*')
		}
		w.Next()
	}
	return false
}
