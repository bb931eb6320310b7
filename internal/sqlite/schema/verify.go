package schema

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"slices"
	"strings"
	"time"

	"github.com/flotilla-db/flotilla/internal/sqlite/result"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// PRAGMA integrity_check does not tell damage from what ordinary SQL leaves behind: a CHECK that
// held when its row was written, a generated column that fails on older rows, a full-text index
// that is behind its content. It also runs the file's expressions, which can take for
// ever. So the check that a file must pass runs none of them. See journal/decisions/imports.md.

// Indexes on expressions are then compared with their tables, first within these limits, under which
// no call of a function takes long. The tables that pass them follow, on a shorter clock.
const (
	maxVerifiedValue   = 32 << 10
	maxVerifiedProgram = 10_000 // instructions
	largeBaseTime      = 2 * time.Second
	largeTimePerByte   = time.Second / (1 << 20)
)

// maxComplaints is where the check of one table stops.
const maxComplaints = 100

// ErrSlowCheck is for a file with an index that could be neither checked nor rebuilt in time, or a
// stored column that could not be checked.
var ErrSlowCheck = &result.Error{Code: result.CodeInterrupt, Message: "one of its indexes or STORED columns is too slow to check"}

// Verify checks a database for damage, in transactions that it never commits. Unless mend is nil, that must
// then be given a connection that can write, and rebuilds the indexes that were not seen to agree with their table.
func Verify(c DB, foreign bool) (mend func(DB) error, _ error) {
	v := &verifier{DB: c, harmless: map[uint64]bool{}, twinned: map[string]string{},
		withStale: map[string][]string{}, foreign: foreign}
	if err := v.verify(); err != nil || len(v.doubtful)+len(v.withStale) == 0 {
		return nil, err
	}
	return v.reindex, nil
}

// reindex fails if a table's rows break a unique index, or the expression of one, or if an index then
// holds stored JSONB that would change.
func (v *verifier) reindex(c DB) (err error) {
	for i := 0; err == nil && i < len(v.doubtful); i++ {
		err = c.runAll("REINDEX main." + sqltext.Quoted(v.doubtful[i]))
	}
	for table, indexes := range v.withStale {
		if err == nil {
			err = c.checkStale(table, indexes...)
		}
	}
	return err
}

// driftingWords give other results in some versions of SQLite. Most turn numbers into text or
// back, and the last is half of ||.
var driftingWords = []string{
	"date", "time", "datetime", "julianday", "unixepoch", "strftime", "timediff", "log",
	"round", "printf", "format", "quote", "cast", "concat", "concat_ws", "|",
}

// callsDrifting is given a name, and what follows it.
func callsDrifting(name string, rest sqltext.Words) bool {
	return (name == "|" || rest.TakeByte('(')) &&
		slices.ContainsFunc(driftingWords, func(word string) bool { return sqltext.SameName(name, word) })
}

var complaintSeed = maphash.MakeSeed()

type verifier struct {
	DB
	// The ordinary tables, by whether checking their indexes runs expressions.
	plain, computed []string
	virtuals        []Object
	harmless        map[uint64]bool // hashes of the complaints that are no sign of damage
	ambiguous       []string        // indexes that may have meant something else for older rows
	foreign         bool            // another version of SQLite wrote the file last
	doubtful        []string        // tables whose indexes were not seen to agree with them

	withStale map[string][]string // from a table's name to its indexesAndKeys, if they read staleColumns

	twins   []twin
	twinned map[string]string // from a table's name to its definition with those
}

func (v *verifier) verify() (err error) {
	err = v.runAll("BEGIN") // which is never committed
	if err == nil {         // simplify deletes rows of it, and would hide their damage
		err = cmp.Or(v.check("integrity_check", "sqlite_schema", func(string) bool { return false }))
	}
	if err == nil {
		err = v.simplify()
	}
	// Compiling finds unknown functions and collations. CREATE TABLE does not compile a CHECK.
	if err == nil {
		err = v.runAll("PRAGMA ignore_check_constraints = ON", "EXPLAIN PRAGMA integrity_check")
	}
	if err == nil {
		err = v.checkStructure()
	}
	if err != nil {
		return err
	}
	v.Rollback()
	if err := v.checkStored(); err != nil {
		return err
	}
	return v.checkDerived()
}

// checkDerived checks virtual tables, which nothing will rebuild, and then indexes on expressions.
func (v *verifier) checkDerived() error {
	if err := v.checkVirtuals(); err != nil {
		return err
	}
	_ = v.runAll(touchSchema) // whose text may be longer than a value
	length := v.Limit(ValueLength, maxVerifiedValue)
	program := v.Limit(ProgramLength, maxVerifiedProgram)
	large, damage := v.compare(v.computed)
	if damage != nil || len(large) == 0 {
		return damage
	}
	v.Limit(ValueLength, length)
	v.Limit(ProgramLength, program)
	v.StartClock(largeBaseTime + time.Duration(v.Size())*largeTimePerByte)
	large, damage = v.compare(large)
	v.doubtful = append(v.doubtful, large...)
	return damage
}

// compare checks the indexes of tables until time is up. It returns the tables that met a limit on
// size, and enters all others that did not pass as doubtful.
func (v *verifier) compare(tables []string) (large []string, _ error) {
	for i, table := range tables {
		complaints, disagrees := 0, false
		harmless := func(complaint string) bool {
			complaints++
			disagrees = disagrees || strings.Contains(complaint, "index ")
			ambiguous := slices.ContainsFunc(v.ambiguous, func(index string) bool {
				return strings.HasSuffix(complaint, " index "+index)
			})
			// Stored values have been checked, so these are about computed ones.
			return ambiguous || strings.Contains(complaint, " value in ") ||
				strings.Contains(complaint, "imprecise")
		}
		damage, err := v.check("integrity_check", sqltext.Quoted(table), harmless)
		e, _ := err.(*result.Error)
		switch {
		case damage != nil:
			return nil, damage
		case e == result.ErrTimeLimit:
			v.doubtful = slices.Concat(v.doubtful, large, tables[i:])
			return nil, nil
		case disagrees || complaints >= maxComplaints:
			v.doubtful = append(v.doubtful, table)
		case err == nil:
		case e != nil && (e.Code == result.CodeTooBig || e.Code == result.CodeNoMemory):
			large = append(large, table)
		default: // an expression has failed, perhaps one that no index needs
			v.doubtful = append(v.doubtful, table)
		}
	}
	return large, nil
}

// simplify sorts the tables, hides the virtual ones, and makes every virtual column NULL. The
// tables that hold a virtual table's data stay.
func (v *verifier) simplify() error {
	objects, err := v.Objects()
	if err != nil {
		return err
	}
	edits := map[string]string{} // from a table's name to its definition, if it keeps one
	for _, o := range objects {
		switch {
		case o.virtual:
			if err := checkModule(o, objects); err != nil {
				return err
			}
			edits[o.Name], v.virtuals = "", append(v.virtuals, o)
		case o.Type == "index":
			if err := v.checkShadowIndex(o); err != nil {
				return err
			}
		case o.Type == "table":
			sql, err := v.sortTable(o, objects)
			if err != nil {
				return err
			} else if sql != o.SQL {
				edits[o.Name] = sql
			}
		}
	}
	return v.redefineTables(edits)
}

// redefineTables gives tables these definitions, and hides those that get none.
func (v *verifier) redefineTables(edits map[string]string) error {
	if len(edits) == 0 {
		return nil
	}
	return v.EditSchema(func() (err error) {
		const (
			where  = " WHERE lower(type) = 'table' AND name = ?1"
			remove = "DELETE FROM sqlite_schema" + where
			update = "UPDATE sqlite_schema SET sql = ?2" + where
		)
		for name, sql := range edits {
			if sql == "" {
				err = cmp.Or(err, v.Query(remove, nil, name))
			} else {
				err = cmp.Or(err, v.Query(update, nil, name, sql))
			}
		}
		return err
	})
}

// sortTable enters a table as plain or computed, and returns its simplified definition.
func (v *verifier) sortTable(table Object, schema []Object) (string, error) {
	columns, err := v.columns(table.Name)
	if err == nil {
		err = v.addTwins(table, columns)
	}
	if err != nil {
		return "", err
	}
	sql, definitions := table.SQL, sqltext.Items(table.SQL)
	ambiguousColumn, mayBeNull := false, false
	added := columns // or so they may have been: ADD COLUMN puts none ahead of a PRIMARY KEY
	for i, c := range columns {
		if c.keyPosition > 0 {
			added = columns[i+1:]
		}
	}
	var prefix maphash.Hash // each complaint repeats the table's name, which can have megabytes
	prefix.SetSeed(complaintSeed)
	prefix.WriteString("NULL value in " + table.Name + ".")
	excuseNull := func(c column) {
		complaint := prefix
		complaint.WriteString(c.name)
		v.harmless[complaint.Sum64()], mayBeNull = true, true
	}
	for i, c := range slices.Backward(columns) {
		// ADD COLUMN takes NOT NULL with a default such as (-NULL), which the older rows then have.
		if c.notNull && sqltext.HasKeyword(c.initial, "NULL") {
			excuseNull(c)
		}
		if c.kind != virtualColumn || i >= len(definitions) {
			continue
		}
		definition := definitions[i].Of(sql)
		for _, expression := range slices.Backward(sqltext.Clauses(definition, "AS")) {
			ambiguousColumn = ambiguousColumn || v.isAmbiguous(expression.Of(definition), added)
			definition = expression.Replace(definition, "(NULL)")
		}
		sql = definitions[i].Replace(sql, definition)
		excuseNull(c)
	}
	computed, err := v.sortIndexes(table, schema, added, ambiguousColumn)
	if mayBeNull || computed {
		v.computed = append(v.computed, table.Name)
	} else {
		v.plain = append(v.plain, table.Name)
	}
	return sql, err
}

// sortIndexes enters a table's ambiguous indexes, and reports whether any has computed entries.
func (v *verifier) sortIndexes(table Object, schema []Object, added []column, ambiguousColumn bool) (
	computed bool, _ error) {
	indexes, err := v.indexes(table.Name)
	if err != nil {
		return false, err
	}
	var created []Object
	for _, x := range indexes {
		sql := ""
		if i := slices.IndexFunc(schema, func(o Object) bool {
			return sqltext.SameName(o.Name, x.name) && o.Type == "index"
		}); i >= 0 {
			sql, created = schema[i].SQL, append(created, schema[i])
		}
		ambiguous := x.isComputed() && v.isAmbiguous(sql, added)
		if !x.isComputed() {
			if ambiguous, err = v.holdsFormerString(table.Name, sql, x, indexes, added); err != nil {
				return false, err
			}
		}
		if computed = computed || x.isComputed() || ambiguous; ambiguous || ambiguousColumn {
			v.ambiguous = append(v.ambiguous, x.name)
		}
	}
	if list := indexesAndKeys(table, created); len(staleColumns(table.SQL, list...)) > 0 {
		v.withStale[table.Name] = list
	}
	return computed, nameSubtypes(table, created)
}

// isAmbiguous reports whether SQL has a word whose meaning ALTER TABLE can have changed. SQLite
// reads "paid" as a string, TRUE as a number and OID as the row's id only while no column has that
// name. Stock SQLite rebuilds no index when one gets it, or loses it.
//
// And another version of SQLite may have computed other entries, and even this one from JSONB: see jsonb.c.
func (v *verifier) isAmbiguous(sql string, added []column) bool {
	for w := sqltext.Words(sql); len(w) > 0; {
		inQuotes := w[0] == '"'
		name := w.Name()
		is := func(other string) bool { return sqltext.SameName(name, other) }
		called := len(w) > 0 && w[0] == '('
		if slices.ContainsFunc(yieldingWords, is) || called && sqltext.HasPrefixFold(name, "jsonb") ||
			v.foreign && callsDrifting(name, w) ||
			inQuotes && slices.ContainsFunc(added, func(c column) bool { return is(c.name) }) {
			return true
		}
	}
	return false
}

func (x index) isComputed() bool {
	return x.partial ||
		slices.ContainsFunc(x.keys, func(k indexKey) bool { return k.column == ofExpression })
}

// checkStructure checks every page and row, and the indexes of the plain tables.
func (v *verifier) checkStructure() error {
	harmless := func(complaint string) bool { return v.harmless[maphash.String(complaintSeed, complaint)] }
	const noEnd = "2147483647" // to the number of complaints
	if len(v.computed) == 0 {
		return cmp.Or(v.check("integrity_check", "1", harmless))
	}
	err := cmp.Or(v.check("quick_check", noEnd, harmless))
	for i := 0; err == nil && i < len(v.plain); i++ {
		err = cmp.Or(v.check("integrity_check", sqltext.Quoted(v.plain[i]), harmless))
	}
	return err
}

// check runs a PRAGMA until it finds damage, or fails for another reason.
func (v *verifier) check(pragma, argument string, harmless func(string) bool) (damage, err error) {
	err = v.Query(fmt.Sprintf("PRAGMA %s(%s)", pragma, argument), func(row result.Row) {
		if complaint := row.Text(0); damage == nil && complaint != "ok" && !harmless(complaint) {
			damage = damaged(complaint)
			v.Interrupt()
		}
	})
	if e, ok := err.(*result.Error); ok && e.Code == result.CodeCorrupt {
		damage = cmp.Or(damage, err)
	}
	return damage, err
}

func damaged(complaint string) error {
	return &result.Error{Code: result.CodeCorrupt, Message: fmt.Sprintf("it is damaged: %.200s%s", complaint, remedyFor(complaint))}
}
