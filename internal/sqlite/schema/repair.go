package schema

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/flotilla-db/flotilla/internal/sqlite/result"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// An index on an expression, or a stored column, keeps what the SQLite of its day computed. Another
// version may compute otherwise, and 3.55.0 without the watch of smallest.go does not always
// agree with itself.
//
// A file's header names the version that wrote it last. So one that is repaired before its first
// write here needs no other record of that. See journal/decisions/sqlite-version.md.

// A Repaired says what Repair did to a table that needed it.
type Repaired struct {
	Table string
	Err   error // why it was left as it was, such as rows that now break a UNIQUE index
}

// Repair makes a file that another version wrote last agree with this SQLite, in one transaction. It reads only the
// tables whose definitions allow a difference, and if there are none it writes nothing. Otherwise
// the file is no longer foreign afterwards.
func Repair(c DB) (repaired []Repaired, _ error) {
	objects, err := c.Objects()
	if err != nil {
		return nil, err
	}
	var tables []Object
	for _, o := range objects {
		if o.Type != "table" || o.virtual && (o.Module() != "FTS5" || !isSelfContained(o.SQL)) {
			continue
		}
		if exposed, err := mayDrift(c, o, o.indexesIn(objects)); err != nil {
			return nil, err
		} else if exposed {
			tables = append(tables, o)
		}
	}
	if len(tables) == 0 {
		return nil, nil
	}
	defer c.SetOption(FireTriggers, false)()
	defer c.SetOption(EnforceForeignKeys, false)()
	err = c.Atomically(func() error {
		for _, table := range tables {
			changed := false
			err := c.Atomically(func() (err error) {
				changed, err = repairTable(c, table, table.indexesIn(objects))
				return err
			})
			if e, ok := err.(*result.Error); err != nil && (!ok || e.Code != result.CodeError && e.Code != result.CodeConstraint) {
				return err
			} else if changed || err != nil {
				repaired = append(repaired, Repaired{table.Name, err})
			}
			if err != nil && !table.virtual {
				if err := noteUnsound(c, table.Name); err != nil {
					return err
				}
			}
		}
		version, err := c.number("PRAGMA user_version") // set again, to have the header written
		return cmp.Or(err, c.runAll(fmt.Sprint("PRAGMA user_version = ", version)))
	})
	return repaired, err
}

// mayDrift reports whether a table has an index or a stored column that two versions could compute differently.
func mayDrift(c DB, table Object, indexes []Object) (bool, error) {
	if table.virtual { // before 3.55.0, this option left deleted words in the index
		secure, err := c.exists("SELECT 1 FROM main." + sqltext.Quoted(table.Name+"_config") + " WHERE k = 'secure-delete'")
		return secure, unlessItsOwn(err)
	}
	if slices.ContainsFunc(indexes, func(x Object) bool { return testsValue(conditionOf(x.SQL), true) }) ||
		slices.ContainsFunc(keptExpressions(table, indexes), func(sql string) bool {
			return calculates(sql) || parsesJSON(sql) || testsValue(sql, false)
		}) {
		return true, nil
	}
	inputs, err := c.numericInputs(table, indexes)
	return len(inputs) > 0, err
}

// conditionOf returns the WHERE of a CREATE INDEX, or "".
func conditionOf(index string) string {
	for w := sqltext.Words(index); len(w) > 0; w.Next() {
		if w.Take("WHERE") {
			return w.Item(len(index)).Of(index)
		}
	}
	return ""
}

// indexesIn returns those of a table's indexes that CREATE INDEX has made.
func (o Object) indexesIn(schema []Object) (indexes []Object) {
	for _, x := range schema {
		if x.Type == "index" && x.SQL != "" && sqltext.SameName(x.Table, o.Name) {
			indexes = append(indexes, x)
		}
	}
	return indexes
}

// keptExpressions returns all that a table's index entries and stored columns are computed from.
func keptExpressions(table Object, indexes []Object) (list []string) {
	generated := generatedColumns(table.SQL)
	for _, item := range sqltext.Items(table.SQL) {
		definition := item.Of(table.SQL)
		as := sqltext.Clauses(definition, "AS")
		if sqltext.HasKeyword(definition, "UNIQUE") || len(as) > 0 && isStored(definition[as[0].To:]) {
			list = generated.takeExpressions(list, definition)
		}
	}
	for _, index := range indexes {
		for _, key := range sqltext.Items(index.SQL) {
			list = append(list, key.Of(index.SQL))
		}
		list = append(list, conditionOf(index.SQL))
	}
	return generated.takeSources(list)
}

type affinity uint8

const (
	otherAffinity affinity = iota
	numericAffinity
	realAffinity
)

// affinityOf follows https://sqlite.org/datatype3.html, where INTEGER and NUMERIC store alike.
func affinityOf(declType string) affinity {
	has := func(parts ...string) bool {
		return slices.ContainsFunc(parts, func(part string) bool { return strings.Contains(sqltext.Upper(declType), part) })
	}
	switch {
	case has("INT"):
		return numericAffinity
	case declType == "" || has("CHAR", "CLOB", "TEXT", "BLOB"):
		return otherAffinity
	case has("REAL", "FLOA", "DOUB"):
		return realAffinity
	}
	return numericAffinity
}

// HasRealAffinity reports whether a column of this declared type makes its integers reals.
func HasRealAffinity(declType string) bool { return affinityOf(declType) == realAffinity }

// repairTable rebuilds a table's indexes if one disagrees with its rows. It then writes anew the
// rows that any UPDATE would change, which would not tell the indexes unless it named every column.
func repairTable(c DB, table Object, indexes []Object) (changed bool, _ error) {
	if table.virtual {
		return rebuildIfSpoiled(c, table.Name)
	}
	changed, err := reindexIfSpoiled(c, table.Name)
	if err != nil {
		return changed, err
	}
	columns, err := c.columns(table.Name)
	all, stale := staleRows(table, indexes, columns)
	if err != nil || stale == "" {
		return changed, err
	}
	name := "main." + sqltext.Quoted(table.Name)
	if found, err := c.exists("SELECT 1 FROM " + name + " NOT INDEXED WHERE " + stale); !found {
		return changed, err
	}
	err = c.WithoutChecks(func() error {
		return c.runAll("UPDATE OR ABORT " + name + " NOT INDEXED SET " + all + " WHERE " + stale)
	})
	if err == nil { // a stored column may have computed the smallest integer anew
		_, err = reindexIfSpoiled(c, table.Name)
	}
	return true, err
}

// rebuildIfSpoiled is for a full-text table that has its own content.
func rebuildIfSpoiled(c DB, table string) (spoiled bool, _ error) {
	name := sqltext.Quoted(table)
	err := c.Query("PRAGMA main.integrity_check("+name+")", func(row result.Row) { spoiled = row.Text(0) != "ok" })
	if err == nil && spoiled {
		err = c.runAll(fmt.Sprintf("INSERT INTO main.%s(%[1]s) VALUES ('rebuild')", name))
	}
	return spoiled, err
}

func reindexIfSpoiled(c DB, table string) (spoiled bool, _ error) {
	complaint, err := indexComplaint(c, table)
	if spoiled = complaint != "" || err != nil; spoiled {
		if err = unlessItsOwn(err); err == nil { // a virtual column may fail that no index needs
			err = c.runAll("REINDEX main." + sqltext.Quoted(table))
		}
	}
	return spoiled, err
}

// staleRows returns an assignment of each column to itself, and the condition of the rows that need it. A STORED
// value that was right in its day is replaced only if an index or a key would otherwise lose its row.
func staleRows(table Object, indexes []Object, columns []column) (assignments, condition string) {
	var all, stale []string
	generated := generatedColumns(table.SQL)
	unindexed := generated.unreadBy(indexesAndKeys(table, indexes))
	for _, c := range columns {
		name := sqltext.Quoted(c.name)
		if c.kind == ordinaryColumn {
			all = append(all, name+" = "+name)
		}
		if c.kind != virtualColumn && affinityOf(c.declType) == numericAffinity {
			stale = append(stale, fmt.Sprintf("(typeof(%s) = 'real' AND +%[1]s = %s)", name, smallest))
		}
		if c.kind != storedColumn || unindexed[sqltext.Upper(c.name)] != "" && generated.mayBeStale(c.name) {
			continue
		}
		if !generated.dependsOnSubtype(c.name) && !generated.dependsOnForm(c.name) {
			expression := generated[sqltext.Upper(c.name)]
			stale = append(stale, fmt.Sprintf("(%s COLLATE BINARY IS NOT +(%s) OR +%[1]s = %[3]s AND typeof(%[1]s) <> typeof(%[2]s))",
				name, expression, smallest))
		}
	}
	if len(stale) == 0 {
		return "", ""
	}
	return strings.Join(all, ", "), "1 IN (" + strings.Join(stale, ", ") + ")" // OR would nest too deep
}

// indexComplaint returns the first way in which an index disagrees with its table, if any does.
func indexComplaint(c DB, table string) (complaint string, _ error) {
	err := c.WithoutChecks(func() error {
		return c.Query("PRAGMA main.integrity_check("+sqltext.Quoted(table)+")", func(row result.Row) {
			if says := row.Text(0); strings.Contains(says, "index ") {
				complaint = cmp.Or(complaint, says)
			}
		})
	})
	return complaint, err
}
