package schema

import (
	"bytes"
	"maps"
	"slices"
	"strings"

	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// This file tells from its text whether two versions of SQLite could compute an expression differently.
// It lists what has been compared and found the same, and doubts the rest: see journal/decisions/sqlite-version.md.

// steadyWords may precede a parenthesis.
var steadyWords = []string{
	"AND", "OR", "NOT", "IN", "IS", "BETWEEN", "CASE", "WHEN", "THEN", "ELSE",
	"LOWER", "UPPER", "TRIM", "LTRIM", "RTRIM", "REPLACE", "LENGTH", "INSTR", "HEX", "TYPEOF",
	"COALESCE", "IFNULL", "NULLIF", "JSON", "JSON_EXTRACT", "JSON_TYPE", "JSON_VALID",
}

// calculates reports whether an expression has arithmetic, which reads a text as a number, or calls a
// function that is not known to be steady.
func calculates(sql string) bool {
	for w := sqltext.Words(sql); len(w) > 0; {
		first, extracts := w[0], bytes.HasPrefix(w, []byte("->"))
		name := sqltext.Upper(w.Name())
		if isName(first) && w.TakeByte('(') && !slices.Contains(steadyWords, name) ||
			strings.IndexByte("+-*/%", first) >= 0 && !extracts {
			return true
		}
	}
	return false
}

// parsesJSON reports whether an expression may. Versions differ in the corners of JSON5.
func parsesJSON(sql string) bool {
	return strings.Contains(sql, "->") || strings.Contains(sqltext.Upper(sql), "JSON") && !onlyCompares(sql)
}

func isName(first byte) bool {
	return sqltext.IsWordByte(first) || strings.IndexByte("\"`[", first) >= 0
}

// onlyCompares reports whether an expression has nothing but names, values, comparisons and logic.
func onlyCompares(sql string) bool {
	for w := sqltext.Words(sql); len(w) > 0; {
		if slices.ContainsFunc([]string{"AND", "OR", "NOT", "IN"}, w.Take) {
			continue
		} else if w.Take("LIKE") || w.Take("GLOB") {
			return false
		}
		if first := w.Next()[0]; isName(first) && w.TakeByte('(') || strings.IndexByte("|+-*/%", first) >= 0 {
			return false
		}
	}
	return true
}

// sources returns the expression of a generated column, and those of the columns that it reads.
func (t indexedTable) sources(column string) []string {
	t = maps.Clone(t)
	return t.takeSources(t.takeExpressions(nil, sqltext.Quoted(column)))
}

// takeSources appends the expressions of the generated columns that a list reads, also through others.
func (t indexedTable) takeSources(list []string) []string {
	for i := 0; i < len(list); i++ {
		list = t.takeExpressions(list, list[i])
	}
	return list
}

// mayBeStale reports whether a STORED column may hold what another version has computed. It keeps such a value
// until its row is next updated, as in stock SQLite, and until then no index or key may notice the difference.
func (t indexedTable) mayBeStale(column string) bool {
	return slices.ContainsFunc(t.sources(column), calculates)
}
