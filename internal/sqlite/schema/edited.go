package schema

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/flotilla-db/flotilla/internal/sqlite/result"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// An earlier release took indexes and keys that checkEditedJSON refuses. They answer rightly here, but stock SQLite
// would not find the entries that they get. So they get no more, and an export rebuilds them as stock SQLite would.

// editedIndexes returns a refusal for each such index, by its name.
func (c DB) editedIndexes() (map[string]error, error) {
	if found, err := c.exists("SELECT 1 FROM sqlite_schema WHERE sql LIKE '%jsonb_extract%'"); !found {
		return nil, err
	}
	objects, err := c.Objects()
	refusals := map[string]error{}
	for _, table := range objects {
		if err == nil && table.Type == "table" && !table.virtual && HasEditedJSON(table, objects) {
			err = c.addEditedIndexes(refusals, table, table.indexesIn(objects))
		}
	}
	return refusals, err
}

func (c DB) addEditedIndexes(refusals map[string]error, table Object, created []Object) error {
	indexes, err := c.indexes(table.Name)
	if err != nil {
		return err
	}
	columns, err := c.columns(table.Name)
	if err != nil {
		return err
	}
	for _, x := range indexes {
		var parts []string
		remedy := fmt.Sprintf("drop the index %.60s", x.name)
		if i := slices.IndexFunc(created, func(o Object) bool { return o.Name == x.name }); i >= 0 {
			parts = append(parts, created[i].SQL)
		} else { // that of a UNIQUE constraint
			remedy = fmt.Sprintf("rebuild the table %.60s", table.Name)
			for _, key := range x.keys {
				parts = append(parts, sqltext.Quoted(columns[key.column].name))
			}
		}
		if e, ok := checkEditedJSON(table.SQL, []string{strings.Join(parts, ", ")}).(*result.Error); ok {
			refusals[x.name] = &result.Error{Code: result.CodeError, Message: remedy + ", since " + strings.TrimPrefix(e.Message, "not authorized: ")}
		}
	}
	return nil
}

// HasEditedIndex reports whether the file has such an index.
func (c DB) HasEditedIndex() (bool, error) {
	refusals, err := c.editedIndexes()
	return len(refusals) > 0, err
}

// CheckEntries fails if a statement can add an entry to such an index.
func (c DB) CheckEntries(sql string) (refusal error) {
	refusals, err := c.editedIndexes()
	if err != nil || len(refusals) == 0 {
		return err
	}
	roots := map[int64]error{}
	err = c.Query("SELECT rootpage, name FROM sqlite_schema WHERE lower(type) = 'index'",
		func(row result.Row) { roots[row.Column(0).Int] = refusals[row.Text(1)] })
	if err != nil {
		return err
	}
	cursors := map[int64]error{}
	err = c.Query("EXPLAIN "+sql, func(row result.Row) {
		switch op, cursor := row.Text(1), row.Column(2).Int; {
		case row.Column(0).Int == 0: // each trigger's program numbers its cursors anew
			clear(cursors)
		case op == "OpenWrite" && row.Column(6).Int&rootInRegister == 0:
			cursors[cursor] = roots[row.Column(3).Int]
		case op == "IdxInsert":
			refusal = cmp.Or(refusal, cursors[cursor])
		}
	})
	return cmp.Or(err, refusal)
}
