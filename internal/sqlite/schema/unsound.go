package schema

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/flotilla-db/flotilla/internal/sqlite/result"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// An index that Repair cannot mend, as when two rows now have the same UNIQUE key, would give wrong answers.
// The file lists those, and no statement may open one until it is dropped.
const unsoundTable = sqltext.ReservedPrefix + "_unsound"

// noteUnsound lists the indexes of a table that disagree with its rows.
func noteUnsound(c DB, table string) error {
	indexes, err := c.indexes(table)
	if err != nil {
		return err
	}
	named := map[string]bool{}
	err = unlessItsOwn(c.WithoutChecks(func() error {
		return c.Query("PRAGMA main.integrity_check("+sqltext.Quoted(table)+")", func(row result.Row) {
			for _, x := range indexes {
				named[x.name] = named[x.name] || strings.Contains(row.Text(0)+" ", "index "+x.name+" ")
			}
		})
	}))
	for _, x := range indexes {
		if err == nil && named[x.name] {
			err = cmp.Or(c.runAll("CREATE TABLE IF NOT EXISTS "+unsoundTable+" (name TEXT PRIMARY KEY) WITHOUT ROWID"),
				c.Query("REPLACE INTO "+unsoundTable+" VALUES (?)", nil, x.name))
		}
	}
	return err
}

// MayHaveUnsound reports whether the file has such a list.
func (c DB) MayHaveUnsound() (bool, error) {
	_, _, err := c.ColumnMetadata(unsoundTable, "name")
	if isAboutSQL(err) {
		return false, nil
	}
	return err == nil, err
}

// CheckSound fails if a statement opens an index on that list, or alters its table.
func (c DB) CheckSound(sql, altered string) (refusal error) {
	roots := map[int64]error{}
	err := c.Query("SELECT rootpage, name, tbl_name FROM sqlite_schema WHERE type = 'index' AND name IN "+unsoundTable, func(row result.Row) {
		e := &result.Error{Code: result.CodeError, Message: fmt.Sprintf("the index %.80s disagrees with the rows of %.80s since "+
			"an upgrade, and could not be rebuilt. Drop it, change the rows that keep it from being created, and create it again. "+
			"For a constraint's, copy the table with NOT INDEXED", row.Text(1), row.Text(2))}
		if roots[row.Column(0).Int] = e; sqltext.SameName(row.Text(2), altered) {
			refusal = e
		}
	})
	if err == nil && len(roots) > 0 {
		err = c.Query("EXPLAIN "+sql, func(row result.Row) {
			if op := row.Text(1); (op == "OpenRead" || op == "OpenWrite" || op == "ReopenIdx") && row.Column(6).Int&rootInRegister == 0 {
				refusal = cmp.Or(refusal, roots[row.Column(3).Int])
			}
		})
	}
	return cmp.Or(err, refusal)
}

const rootInRegister = 0x10 // OPFLAG_P2ISREG

// ForgetDropped takes the indexes that are gone off the list.
func (c DB) ForgetDropped() error {
	return c.runAll("DELETE FROM " + unsoundTable + " WHERE name NOT IN (SELECT name FROM sqlite_schema WHERE type = 'index')")
}
