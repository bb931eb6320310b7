package migrate

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// The earlier rules (earlier.go) tell a rebuild by the shape of its SQL. Today's use that only to refuse more.

// A dropKind says what becomes of a table that is dropped or emptied.
type dropKind int

const (
	finalDrop dropKind = iota
	// replacingDrop frees a name that the file then gives to another table.
	replacingDrop
	// asideDrop is of a table that the file has renamed, to put another in its place.
	asideDrop
	// scratchDrop is of a table that the file has made, as to hold another's rows meanwhile.
	scratchDrop
	// refilledDelete empties a table that the file has copied to a new one, or then fills from
	// another, or replaces by another.
	refilledDelete
)

// classifyDrops returns the kind of each statement. That of one which neither drops nor empties a
// table means nothing.
func classifyDrops(statements []statement) []dropKind {
	kinds := make([]dropKind, len(statements))
	droppedAt, emptiedAt := map[string][]int{}, map[string][]int{}
	origins := map[string]dropKind{} // what a drop of each name would be
	copied := map[string]bool{}
	for i, next := range statements {
		statement := next.sql
		words := sqlite.Outline(statement, 12)
		var taken, filled string
		switch to := slices.Index(words, "RENAME") + 1; {
		case starts(words, "DROP", "TABLE"):
			name := tableName(words[2:])
			droppedAt[name], kinds[i] = append(droppedAt[name], i), origins[name]
		case starts(words, "CREATE", "TABLE"):
			if taken = tableName(words[2:]); !starts(words[2:], "IF", "NOT") {
				origins[taken] = scratchDrop
			}
			copied[sourceOf(statement)] = true
		case starts(words, "ALTER", "TABLE") && to > 0 && starts(words[to:], "TO"):
			taken = tableName(words[to+1:])
			origins[taken], filled = asideDrop, taken
		case emptiedBy(words) != "":
			name := emptiedBy(words)
			if emptiedAt[name] = append(emptiedAt[name], i); copied[name] {
				kinds[i] = refilledDelete
			}
		default:
			if filled = copiedInto(statement); origins[filled] == scratchDrop {
				copied[sourceOf(statement)] = true
			}
		}
		for _, at := range emptiedAt[filled] {
			kinds[at] = refilledDelete
		}
		delete(emptiedAt, filled)
		for _, at := range droppedAt[taken] {
			kinds[at] = replacingDrop
		}
		delete(droppedAt, taken)
	}
	return kinds
}

// emptiedBy returns the table of a DELETE that has no condition.
func emptiedBy(words []string) string {
	if !starts(words, "DELETE", "FROM") || slices.Contains(words, "WHERE") {
		return ""
	}
	return tableName(words[2:])
}

// copiedInto returns the table of an INSERT that takes its rows from a table.
func copiedInto(statement string) string {
	words := sqlite.Outline(statement, math.MaxInt)
	into := slices.Index(words, "INTO")
	if into < 0 || words[0] == "CREATE" || sourceOf(statement) == "" {
		return ""
	}
	return tableName(words[into+1:])
}

// sourceOf returns the first table that a statement selects from.
func sourceOf(statement string) string {
	words := sqlite.Outline(statement, math.MaxInt)
	if from := slices.Index(words, "FROM"); from >= 0 {
		return tableName(words[from+1:])
	}
	return ""
}

// guardRefill surrounds the DELETE that empties a table, so that it fails if the table has a child
// with an action and rows have changed elsewhere. The migration's row keeps the count until
// endGuards. The check is a query, which leaves changes() to the file, and fails by a bad JSON path.
func guardRefill(migration, table, statement string) []string {
	const (
		before = `UPDATE libsql_flotilla_migrations SET applied_at = total_changes() + 1 WHERE name = '%s'`
		after  = `SELECT json_extract('{}', '` + refillRefused + `' || name) FROM libsql_flotilla_migrations
			WHERE name = '%[1]s' AND total_changes() - changes() > applied_at + 0 AND EXISTS (
				SELECT 1 FROM sqlite_schema AS s, pragma_foreign_key_list(s.name) AS k
				WHERE s.type = 'table' AND s.rootpage > 0 AND k.on_delete NOT IN ('NO ACTION', 'RESTRICT')
				AND upper(k."table") = '%[2]s' AND upper(s.name) != '%[2]s'
			)`
	)
	return []string{
		fmt.Sprintf(before, migration), statement,
		fmt.Sprintf(after, migration, strings.ReplaceAll(table, "'", "''")),
	}
}

const (
	refillRefused = "libsql_flotilla_refill" // in the error of guardRefill
	endGuards     = `UPDATE libsql_flotilla_migrations SET applied_at = datetime('now') WHERE name = '%s'`
)

// tableName reads [IF [NOT] EXISTS] [schema.]name.
func tableName(words []string) string {
	if starts(words, "IF", "EXISTS") || starts(words, "IF", "NOT", "EXISTS") {
		words = words[slices.Index(words, "EXISTS")+1:]
	}
	switch {
	case len(words) > 2 && words[1] == ".":
		return words[2]
	case len(words) > 0:
		return words[0]
	}
	return ""
}
