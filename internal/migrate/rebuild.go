package migrate

import (
	"math"
	"slices"

	"github.com/flotilla-db/flotilla/internal/sqlite"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// A file that rebuilds a table can pass any number of times. That is harmless only if it carries every value over as it is.

// columnsOf returns those that a table has in some database, or none if that lacks it.
type columnsOf func(table string) []string

// rebuildHarms reports whether a file that takes tables or columns away could pass a second time, and change a value.
func rebuildHarms(statements []string, columns columnsOf) bool {
	outlines := make([][]string, len(statements))
	for i, sql := range statements {
		outlines[i] = sqlite.Outline(sql, math.MaxInt)
	}
	if slices.ContainsFunc(outlines, func(words []string) bool { return addsForGood(words, outlines) }) {
		return false // the second run fails there, and a file is one transaction
	}
	copied, renamedTo := map[string]bool{}, map[string]bool{}
	for i, words := range outlines {
		c, copies := copyIn(words)
		switch {
		case len(words) == 0:
		case copies && !renamedTo[c.from] && c.keeps(columns(c.from)):
			copied[c.from] = true
		case starts(words, "DROP", "TABLE"):
			if table := tableName(words[2:]); !copied[table] && (renamedTo[table] || len(columns(table)) > 0) {
				return true
			}
		case starts(words, "ALTER", "TABLE") && starts(alteration(words), "RENAME", "TO"):
			renamedTo[words[len(words)-1]] = true
		case takesAway(words), changesRows.MatchString(words[0]) && !addsMissingRows(statements[i], words):
			return true
		}
	}
	return false
}

// alteration returns what follows the table's name in an ALTER TABLE.
func alteration(words []string) []string {
	rest := words[min(len(words), 3):]
	if starts(rest, ".") {
		return rest[min(len(rest), 2):]
	}
	return rest
}

// addsForGood reports whether a statement adds a table or a column unconditionally, and none of a file takes that away.
func addsForGood(words []string, file [][]string) bool {
	var added []string
	switch {
	case starts(words, "CREATE", "TABLE") && !isConditional(words):
		added = []string{tableName(words[2:])}
	case starts(words, "ALTER", "TABLE") && starts(alteration(words), "ADD"):
		column := alteration(words)[1:]
		if starts(column, "COLUMN") {
			column = column[1:]
		}
		added = column[:min(len(column), 1)]
	}
	return len(added) > 0 && !slices.ContainsFunc(file, func(other []string) bool {
		if len(other) < 3 || !takesAway(other) {
			return false
		}
		wholeTable := other[0] == "DROP" || starts(alteration(other), "RENAME", "TO")
		return wholeTable && tableName(other[2:]) == tableName(words[2:]) || !wholeTable && slices.Contains(alteration(other), added[0])
	})
}

// A tableCopy is an INSERT ... SELECT or a CREATE TABLE ... AS that takes all rows of one table.
type tableCopy struct {
	from string
	// values are the words of each expression, and targets their columns if the statement lists those.
	values, targets [][]string
	// byPosition says that only their order tells where they go.
	byPosition bool
}

func copyIn(words []string) (c tableCopy, ok bool) {
	words = slices.DeleteFunc(slices.Clone(words), func(word string) bool { return word == ";" })
	selects, from := slices.Index(words, "SELECT"), slices.Index(words, "FROM")
	if !starts(words, "INSERT") && !starts(words, "CREATE", "TABLE") || selects < 0 || from < selects {
		return c, false
	}
	if source := words[from+1:]; len(source) != 1 && (len(source) != 3 || source[1] != ".") {
		return c, false
	}
	if opens := slices.Index(words[:selects], "("); opens >= 0 {
		c.targets = listed(words[opens+1 : max(selects-1, opens+1)])
	}
	c.from, c.values = words[len(words)-1], listed(words[selects+1:from])
	c.byPosition = c.targets == nil && starts(words, "INSERT")
	return c, c.targets == nil || len(c.targets) == len(c.values)
}

// listed splits words at the commas that no parentheses enclose.
func listed(words []string) (items [][]string) {
	depth, start := 0, 0
	for i, word := range words {
		switch {
		case word == "(":
			depth++
		case word == ")":
			depth--
		case word == "," && depth == 0:
			items, start = append(items, words[start:i]), i+1
		}
	}
	return append(items, words[start:])
}

// keeps reports whether the copy takes each of its table's columns as it is.
func (c tableCopy) keeps(columns []string) bool {
	if len(c.values) == 1 && slices.Equal(c.values[0], []string{"*"}) {
		return true
	}
	previous := -1
	for _, column := range columns {
		name := []string{sqltext.Upper(column)}
		i := slices.IndexFunc(c.values, func(value []string) bool { return slices.Equal(value, name) })
		if i < 0 || c.targets != nil && !slices.Equal(c.targets[i], name) || c.byPosition && i < previous {
			return false
		}
		previous = i
	}
	return true
}
