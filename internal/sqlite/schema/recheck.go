package schema

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/flotilla-db/flotilla/internal/sqlite/result"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// A Recheck tries a table's CHECKs on rows as they are stored. It is for those that checkChecks would refuse,
// and that came with an import or from an earlier release.
type Recheck struct {
	// One returns a row if that with a key breaks them, and All if any does. One is empty if no key can be named.
	One, All string
	// Between is like One for two rowids and those between them. It is empty if the table has none.
	Between string
	// Key has the numbers of the key's columns. It is nil for the rowid.
	Key     []int
	Failure *result.Error
}

// Recheck returns nil for a table that needs none.
func (c DB) Recheck(name string) (*Recheck, error) {
	table, _, err := c.tableWithIndexes(name)
	checks := checksOf(table.SQL)
	if err != nil || len(checks) == 0 || generatedColumns(table.SQL).check(checks, nil) == nil {
		return nil, err
	}
	columns, err := c.columns(table.Name)
	if err != nil {
		return nil, err
	}
	generated := generatedColumns(table.SQL)
	checks = slices.DeleteFunc(checks, func(sql string) bool { return maps.Clone(generated).check([]string{sql}, nil) == nil })
	all := "(" + strings.Join(checks, ") AND (") + ")"
	r := &Recheck{
		All: fmt.Sprintf("SELECT 1 FROM main.%s WHERE NOT (%s)", sqltext.Quoted(table.Name), all),
		Failure: &result.Error{Code: result.CodeConstraint, Message: fmt.Sprintf("CHECK constraint failed: %.160s. A row of %.80s "+
			"breaks it once it is stored, when its JSON is plain text. The call is undone, with its transaction. "+
			"If such a row is right, have the CHECK pass its column through json()", all, table.Name)},
	}
	keyed, err := c.lacksRowID(table.Name)
	if rowid := rowIDName(columns); !keyed && rowid != "" {
		r.One, r.Between = r.All+" AND "+rowid+" = ?", r.All+" AND "+rowid+" BETWEEN ? AND ?"
	} else if keyed {
		r.One = r.All
		for i, column := range columns {
			if column.keyPosition > 0 {
				r.One, r.Key = r.One+" AND "+sqltext.Quoted(column.name)+" = ?", append(r.Key, i)
			}
		}
	}
	return r, err
}
