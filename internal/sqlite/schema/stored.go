package schema

import (
	"bytes"
	"cmp"
	"fmt"
	"hash/maphash"
	"math"
	"slices"

	"github.com/flotilla-db/flotilla/internal/sqlite/result"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// Every UPDATE computes all of a row's stored columns anew. Unless it sets one of their sources, it
// takes them for unchanged, and attends to none of their indexes and constraints. So a file is taken
// from another version only if its stored columns have the values that this SQLite computes: 3.40
// rounds 2.675 up. No statement here can part them afterwards: see reindexStale.
//
// To compare them, each gets a twin: a virtual column of the same type and expression, in a
// transaction that is never committed.

// A twin has the names of a stored column and of its copy.
type twin struct{ table, stored, virtual string }

// checkStored fails if an UPDATE of another column would change a stored one.
func (v *verifier) checkStored() error {
	if len(v.twins) == 0 {
		return nil
	}
	err := v.runAll("BEGIN")
	if err == nil {
		err = v.redefineTables(v.twinned)
	}
	for i := 0; err == nil && i < len(v.twins); i++ {
		err = v.compareTwin(v.twins[i])
	}
	if err == result.ErrTimeLimit {
		return ErrSlowCheck
	} else if err == nil {
		v.Rollback()
	}
	return err
}

// addTwins prepares checkStored for a table. A file that this version of SQLite wrote last is believed where
// its SQL can have left no way to compare: a column that sees a subtype or may be stale, on
// which no index or key can depend but as checkStale allows, and a table that has no room for more columns.
func (v *verifier) addTwins(table Object, columns []column) error {
	sql, definitions := table.SQL, sqltext.Items(table.SQL)
	room := v.Limit(ColumnCount, -1) - len(columns)
	var generated indexedTable
	var hash uint64 // for names that are no word of the definition
	for i, c := range slices.Backward(columns) {
		if c.kind != storedColumn || i >= len(definitions) {
			continue
		}
		if generated == nil {
			generated, hash = generatedColumns(table.SQL), maphash.String(complaintSeed, table.SQL)
		}
		if !v.foreign && (room == 0 || generated.dependsOnSubtype(c.name) || generated.mayBeStale(c.name)) {
			continue
		}
		t := twin{table.Name, c.name, fmt.Sprintf("%x %d", hash, i)}
		if room--; room < 0 {
			return t.refusal("is in too wide a table to be checked")
		}
		definition := definitions[i].Of(sql)
		for _, expression := range sqltext.Clauses(definition, "AS") {
			sql = definitions[i].Replace(sql, fmt.Sprintf("%s, %s %s AS (%s)",
				definition, sqltext.Quoted(t.virtual), typeIn(definition), expression.Of(definition)))
		}
		v.twins, v.twinned[table.Name] = append(v.twins, t), sql
	}
	return nil
}

// beginColumnConstraints end a column's type. SQLite itself takes GENERATED ALWAYS off its end.
var beginColumnConstraints = []string{
	"AS", "CONSTRAINT", "PRIMARY", "NOT", "NULL", "UNIQUE", "CHECK", "DEFAULT", "COLLATE",
	"REFERENCES", "DEFERRABLE",
}

// typeIn returns the type in a column's definition as it is written. No PRAGMA tells "" from none.
func typeIn(definition string) string {
	w := sqltext.Words(definition)
	w.Next()
	for all := w; ; w.Next() {
		if rest := w; len(w) == 0 || slices.ContainsFunc(beginColumnConstraints, rest.Take) {
			return string(all[:len(all)-len(w)])
		}
	}
}

func (v *verifier) compareTwin(t twin) error {
	var refusal error
	err := v.Query(fmt.Sprintf("SELECT %s, %s FROM main.%s NOT INDEXED",
		sqltext.Quoted(t.stored), sqltext.Quoted(t.virtual), sqltext.Quoted(t.table)), func(row result.Row) {
		has, gets := row.Column(0), row.Column(1)
		if has.Int == math.MinInt64 && gets.Float == math.MinInt64 {
			return // only a stored column is converted twice: see smallest.go
		}
		if refusal == nil && (has.Type != gets.Type || has.Int != gets.Int || has.Float != gets.Float ||
			!bytes.Equal(has.Bytes, gets.Bytes)) {
			refusal = t.refusal(fmt.Sprintf("holds %s, which any UPDATE of its row would change to %s",
				has.Brief(), gets.Brief()))
			v.Interrupt()
		}
	})
	if e, ok := err.(*result.Error); ok && e.Code == result.CodeError {
		err = t.refusal(fmt.Sprintf("cannot be computed (%.80s)", e.Message))
	}
	return cmp.Or(refusal, err)
}

func (t twin) refusal(why string) error {
	return &result.Error{Code: result.CodeError, Message: fmt.Sprintf("the STORED column %.60s.%.60s %s; rebuild that table in the file, "+
		"with an ordinary column to keep its values, or a VIRTUAL one to take those of this SQLite",
		t.table, t.stored, why)}
}
