package migrate

import (
	"math"
	"slices"

	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// A node sees one statement at a time, and must guess whether a DROP TABLE is part of a rebuild.
// A migration is read whole, so there it is known.

// A dropKind says what becomes of the name of a table that is dropped.
type dropKind int

const (
	finalDrop dropKind = iota
	// replacingDrop frees a name that the file then gives to another table.
	replacingDrop
	// asideDrop is of a table that the file has renamed, to put another in its place.
	asideDrop
)

// classifyDrops returns the kind of each statement. That of one which is no drop means nothing.
func classifyDrops(statements []string) []dropKind {
	kinds := make([]dropKind, len(statements))
	droppedAt, renamed := map[string][]int{}, map[string]bool{}
	for i, statement := range statements {
		words := sqlite.Outline(statement, 12)
		var taken string
		switch to := slices.Index(words, "RENAME") + 1; {
		case starts(words, "DROP", "TABLE"):
			name := tableName(words[2:])
			if droppedAt[name] = append(droppedAt[name], i); renamed[name] {
				kinds[i] = asideDrop
			}
		case starts(words, "CREATE", "TABLE"):
			taken = tableName(words[2:])
		case starts(words, "ALTER", "TABLE") && to > 0 && starts(words[to:], "TO"):
			taken = tableName(words[to+1:])
			renamed[taken] = true
		}
		for _, at := range droppedAt[taken] {
			kinds[at] = replacingDrop
		}
		delete(droppedAt, taken)
	}
	return kinds
}

func starts(words []string, prefix ...string) bool {
	return slices.Equal(words[:min(len(words), len(prefix))], prefix)
}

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

// onlyInserts reports a statement that sets off no action of a foreign key, unless by a trigger.
func onlyInserts(statement string) bool {
	words := sqlite.Outline(statement, math.MaxInt)
	return starts(words, "INSERT") && !starts(words, "INSERT", "OR", "REPLACE") &&
		!slices.Contains(words, "UPDATE")
}
