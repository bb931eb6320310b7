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
	// All returns a row if any breaks them.
	All string
	// Between is like All for two rowids and those between them. It is empty if none can be named.
	Between string
	// One is like All for one row of a table WITHOUT ROWID, and Key has the numbers of the columns that it takes.
	One      string
	Key      []int
	Failure  *result.Error
	inputs   map[string]bool // see inputsOf
	keyNames []string
}

// IsInKey reports whether a column, named as the authorizer does, is one of Key.
func (r *Recheck) IsInKey(column string) bool { return slices.Contains(r.keyNames, column) }

// DependsOn reports whether an UPDATE of a column, named as the authorizer does, can make a row break them.
func (r *Recheck) DependsOn(column string) bool {
	return r.inputs == nil || r.inputs[sqltext.Upper(column)]
}

// inputsOf returns the words of an expression, and of the generated columns behind it, in upper case. It returns nil if one
// of those is stored, since any UPDATE computes that again.
func inputsOf(expression string, generated indexedTable, columns []column) map[string]bool {
	inputs := map[string]bool{}
	for left := []string{expression}; len(left) > 0; left = left[1:] {
		for w := sqltext.Words(sqltext.SkipSpace([]byte(left[0]))); len(w) > 0; {
			if name := sqltext.Upper(w.Name()); !inputs[name] {
				inputs[name], left = true, append(left, generated[name])
			}
		}
	}
	rowid := inputs["ROWID"] || inputs["OID"] || inputs["_ROWID_"]
	for _, c := range columns {
		name := sqltext.Upper(c.name)
		if c.kind == storedColumn && inputs[name] {
			return nil
		} else if c.keyPosition == 1 && (rowid || inputs[name]) { // each may be the other
			inputs[name], rowid = true, true
		}
	}
	inputs["ROWID"] = rowid
	return inputs
}

// recheck returns nil for a table that needs none.
func (c DB) recheck(table Object) (*Recheck, error) {
	checks := checksOf(table.SQL)
	if len(checks) == 0 || generatedColumns(table.SQL).check(checks, nil) == nil {
		return nil, nil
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
		inputs: inputsOf(all, generated, columns),
	}
	keyed, err := c.lacksRowID(table.Name)
	if rowid := rowIDName(columns); !keyed && rowid != "" {
		r.Between = r.All + " AND " + rowid + " BETWEEN ? AND ?"
	} else if keyed {
		r.One = r.All
		for i, column := range columns {
			if column.keyPosition > 0 {
				r.One, r.Key = r.One+" AND "+sqltext.Quoted(column.name)+" = ?", append(r.Key, i)
				r.keyNames = append(r.keyNames, column.name)
			}
		}
	}
	return r, err
}
