package schema

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/flotilla-db/flotilla/internal/sqlite/result"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// CheckUsable fails if a table or a view needs a function, a collation, a module or a tokenizer that
// only the application which made the file has. SQLite finds that out only when it compiles a
// statement that needs it. The error names the first few. It also fails for an index of edited.go,
// and for an index whose content SQLite would take for a shadow.
func CheckUsable(c DB) error {
	edited, err := c.editedIndexes()
	if err != nil {
		return err
	} else if len(edited) > 0 {
		return edited[slices.Min(slices.Collect(maps.Keys(edited)))]
	}
	objects, err := c.Objects()
	if err = cmp.Or(err, c.checkFrozen(nil)); err != nil {
		return err
	}
	const named = 4
	var unusable []string
	for _, o := range objects {
		if o.Type != "table" && o.Type != "view" {
			continue
		}
		missing, err := missingFor(c, o)
		if err == result.ErrTimeLimit { // which is no reason to refuse a sound file
			break
		} else if err != nil {
			return err
		} else if missing != "" {
			unusable = append(unusable, fmt.Sprintf("%.40s (%.50s)", o.Name, missing))
		}
	}
	if len(unusable) == 0 {
		return nil
	} else if more := len(unusable) - named; more > 0 {
		unusable = append(unusable[:named], fmt.Sprintf("and %d more", more))
	}
	return &result.Error{Code: result.CodeError, Message: "these need what this SQLite does not have, so drop or redefine them in the " +
		"file, with the program that made it: " + strings.Join(unusable, ", ")}
}

// missingFor compiles each kind of statement on a table, and returns the first complaint of that kind.
func missingFor(c DB, o Object) (string, error) {
	columns, err := c.columns(o.Name)
	if missing, err := missingIn(err); missing != "" || err != nil {
		return missing, err
	}
	var comparisons, assignments []string
	for _, column := range columns {
		name := sqltext.Quoted(column.name)
		if comparisons = append(comparisons, name+" < "+name); column.kind == ordinaryColumn {
			assignments = append(assignments, name+" = "+name)
		}
	}
	table := "main." + sqltext.Quoted(o.Name)
	for i, sql := range []string{
		"SELECT " + strings.Join(comparisons, ", ") + " FROM " + table,
		"INSERT INTO " + table + " DEFAULT VALUES",
		"UPDATE " + table + " SET " + strings.Join(assignments, ", "),
		"DELETE FROM " + table,
	} {
		missing, err := missingIn(c.Compile(sql))
		// A CHECK with an unknown collation can be made here too.
		if missing != "" && (i == 0 || !strings.Contains(missing, "collation")) || err != nil {
			return missing, err
		}
	}
	return "", nil
}

// missingIn passes over other complaints about SQL, as that a view cannot be written, or is too large.
func missingIn(err error) (string, error) {
	e, ok := err.(*result.Error)
	if !ok || e.Code == result.CodeInterrupt {
		return "", err
	}
	if slices.ContainsFunc([]string{"unknown function", "no such function", "no such collation", "no such module",
		"no such tokenizer", "unknown tokenizer"}, func(s string) bool { return strings.Contains(e.Message, s) }) {
		return e.Message, nil
	}
	return "", nil
}
