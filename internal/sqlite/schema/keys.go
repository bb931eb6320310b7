package schema

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/flotilla-db/flotilla/internal/sqlite/result"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// A wholeKey is a foreign key with all its columns.
type wholeKey struct {
	child string
	parts []foreignKey
}

func (k wholeKey) parent() string { return k.parts[0].parent }
func (k wholeKey) acts() bool     { return acts(k.parts[0].onDelete) || acts(k.parts[0].onUpdate) }

func (k wholeKey) String() string {
	return fmt.Sprintf("the key from %.60s to %.60s", k.child, k.parent())
}

func (c DB) wholeKeys() (keys []wholeKey, _ error) {
	tables, err := c.tables()
	for i := 0; err == nil && i < len(tables); i++ {
		var parts []foreignKey
		parts, err = c.foreignKeysOf(tables[i])
		for j, part := range parts {
			if j == 0 || part.id != parts[j-1].id {
				keys = append(keys, wholeKey{child: tables[i]})
			}
			keys[len(keys)-1].parts = append(keys[len(keys)-1].parts, part)
		}
	}
	return keys, err
}

// eachReference visits a hash of the key of each row that has one, and meets a condition on "child". It
// hashes text, so that a rebuild which changes a column's type changes no hash.
func (c DB) eachReference(k wholeKey, condition string, visit func(hash uint64)) error {
	var values []string
	for _, part := range k.parts {
		column := "child." + sqltext.Quoted(part.column)
		values, condition = append(values, "hex("+column+")"), column+" NOT NULL AND "+condition
	}
	return c.Query(fmt.Sprintf("SELECT %s FROM main.%s AS child WHERE %s",
		strings.Join(values, " || ',' || "), sqltext.Quoted(k.child), condition),
		func(row result.Row) { visit(xxh3.Hash(row.Column(0).Bytes)) })
}

// References has a digest of the values of each foreign key that has an action.
type References map[string]uint64

// actingKeysIn returns the keys that have an action, of the tables that a statement opens.
func actingKeysIn(c DB, sql string, foreignKeys bool) ([]wholeKey, error) {
	p, err := c.explain(sql, foreignKeys)
	if err != nil {
		return nil, err
	}
	opened := map[string]bool{}
	if err := c.Query("SELECT rootpage, tbl_name FROM sqlite_schema", func(row result.Row) {
		if slices.Contains(p.roots, row.Column(0).Int) {
			opened[sqltext.Upper(row.Text(1))] = true
		}
	}); err != nil {
		return nil, err
	}
	keys, err := c.wholeKeys()
	return slices.DeleteFunc(keys, func(k wholeKey) bool {
		return !k.acts() || !opened[sqltext.Upper(k.child)] || foreignKeys && !opened[sqltext.Upper(k.parent())]
	}), err
}

// References reads the tables that a statement opens even without foreign keys. Only there can its triggers
// make up for the rows that an action has changed.
func (c DB) References(sql string) (References, error) {
	digests := References{}
	keys, err := actingKeysIn(c, sql, false)
	for i := 0; err == nil && i < len(keys); i++ {
		name := keys[i].String()
		digests[name] += 0
		err = c.eachReference(keys[i], "1", func(hash uint64) { digests[name] += hash })
	}
	return digests, err
}

// UnaskedActionIn is the error for a statement that has set off an action.
func UnaskedActionIn(c DB, sql string, refusal func(key string) error) error {
	keys, err := actingKeysIn(c, sql, true)
	var names []string
	for _, k := range keys[:min(len(keys), 3)] {
		names = append(names, k.String())
	}
	return cmp.Or(err, refusal(strings.Join(names, " or ")))
}

// UnaskedAction is the error for a migration that has not said what becomes of a key's action.
func UnaskedAction(key string) error {
	return &result.Error{Code: result.CodeConstraint, Message: "it would set off the action of " + key +
		". To keep the children, put PRAGMA foreign_keys = OFF ahead of it. To let the action run, change " +
		"the children first, or put PRAGMA foreign_keys = ON there. That does not count inside the " +
		"transaction of a tool such as goose, Drizzle or golang-migrate, nor for a rebuild's DELETE without WHERE"}
}

// A program is what EXPLAIN shows of a statement.
type program struct {
	calls   int     // of triggers and actions
	roots   []int64 // of the tables and indexes that it opens
	removes bool    // a row, or an entry of an index, as any change to a parent's key does
}

func (c DB) explain(sql string, foreignKeys bool) (p program, err error) {
	defer c.SetOption(EnforceForeignKeys, foreignKeys)()
	err = c.Query("EXPLAIN "+sql, func(row result.Row) {
		switch string(row.Column(1).Bytes) {
		case "OpenRead", "OpenWrite", "ReopenIdx":
			p.roots = append(p.roots, row.Column(3).Int)
		case "Program":
			p.calls++
		case "Delete", "IdxDelete", "Clear":
			p.removes = true
		}
	})
	return p, err
}

// isAboutSQL tells a statement that makes no sense from one that was stopped.
func isAboutSQL(err error) bool {
	e, ok := err.(*result.Error)
	return ok && e.Code == result.CodeError
}

// MaySetOffAction reports whether SQLite compiles the action of any foreign key into a statement.
func (c DB) MaySetOffAction(sql string) (bool, error) {
	with, broken := c.explain(sql, true)
	if broken == nil && with.calls == 0 || broken != nil && !isAboutSQL(broken) {
		return false, broken
	}
	without, err := c.explain(sql, false)
	if err != nil || broken == nil || !without.removes {
		return with.calls > without.calls, err
	}
	// It cannot run with foreign keys, since some parent is missing just now.
	keys, err := c.wholeKeys()
	for _, k := range keys {
		if err == nil && k.acts() && (without.calls > 0 || Object{SQL: sql}.mentions(k.parent())) {
			var used bool
			if used, err = c.isUsed(k.child, k.parts[0]); used {
				return false, UnaskedAction(k.String())
			}
		}
	}
	return false, err
}

// Violations are the rows that lack their parent.
type Violations struct {
	tables     map[string]bool // all, in upper case
	orphans    map[orphan]int
	mismatched map[string]error // the children that SQLite cannot check, in upper case
}

// An orphan is known by its key, since a rebuild may give it another rowid.
type orphan struct {
	child, parent string
	key           uint16 // part of its hash, which bounds their number
}

// Violations reads every table that has a foreign key.
func (c DB) Violations() (Violations, error) {
	v := Violations{map[string]bool{}, map[orphan]int{}, map[string]error{}}
	tables, err := c.tables()
	if err != nil {
		return v, err
	}
	for _, table := range tables {
		v.tables[sqltext.Upper(table)] = true
	}
	keys, err := c.wholeKeys()
	suspect := false
	for i := 0; err == nil && i < len(keys); i++ {
		k := keys[i]
		if i == 0 || k.child != keys[i-1].child {
			suspect = false
			err = c.Query("PRAGMA main.foreign_key_check("+sqltext.Quoted(k.child)+")", func(result.Row) { suspect = true })
		}
		if mismatch := err; isAboutSQL(mismatch) {
			if suspect, err = c.exists("SELECT 1 FROM main." + sqltext.Quoted(k.child)); suspect {
				v.mismatched[sqltext.Upper(k.child)] = mismatch
			}
		}
		if err == nil && suspect {
			err = c.eachOrphan(k, func(hash uint64) { v.orphans[orphan{k.child, k.parent(), uint16(hash)}]++ })
		}
	}
	return v, err
}

func (c DB) eachOrphan(k wholeKey, visit func(hash uint64)) error {
	columns, err := c.columns(k.parent())
	if err != nil {
		return err
	}
	var matches []string
	for i, part := range k.parts {
		at := slices.IndexFunc(columns, func(c column) bool {
			return sqltext.SameName(c.name, part.to) || part.to == "" && c.keyPosition == int64(i+1)
		})
		if at < 0 {
			return c.eachReference(k, "1", visit)
		}
		// As for the key itself, the parent's affinity and collation apply.
		matches = append(matches, "parent."+sqltext.Quoted(columns[at].name)+" = +child."+sqltext.Quoted(part.column))
	}
	return c.eachReference(k, fmt.Sprintf("NOT EXISTS (SELECT 1 FROM main.%s AS parent WHERE %s)",
		sqltext.Quoted(k.parent()), strings.Join(matches, " AND ")), visit)
}

// Beyond fails if v has a violation that was not there before.
func (v Violations) Beyond(before Violations) error {
	for child, mismatch := range v.mismatched {
		if before.mismatched[child] == nil {
			return mismatch
		}
	}
	// A name that only one of the two states has may be that of a table which was renamed.
	lasting := func(name string) string {
		if name = sqltext.Upper(name); v.tables[name] && before.tables[name] {
			return name
		}
		return ""
	}
	allowed := map[orphan]int{}
	for o, n := range before.orphans {
		allowed[orphan{lasting(o.child), lasting(o.parent), o.key}] += n
	}
	for o, n := range v.orphans {
		same := orphan{lasting(o.child), lasting(o.parent), o.key}
		if allowed[same] -= n; allowed[same] < 0 {
			return &result.Error{Code: result.CodeConstraint, Message: fmt.Sprintf("rows would violate foreign keys "+
				"after it: some in %.60s would lack their parent in %.60s. Delete or change those first. No DROP "+
				"TABLE cascades, nor anything after PRAGMA foreign_keys = OFF", o.child, o.parent)}
		}
	}
	return nil
}
