package schema

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/flotilla-db/flotilla/internal/sqlite/result"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// A Removal is a DELETE or a REPLACE. The zero value is any other statement.
type Removal struct {
	Table   string
	All     bool     // it is a DELETE without a condition
	Sources []string // what else it reads FROM
}

// ParseRemoval reads a statement that SQLite has compiled.
func ParseRemoval(sql []byte) (r Removal) {
	w := sqltext.Words(sqltext.SkipEmpty(sql))
	deletes := w.Take("DELETE") && w.Take("FROM")
	if !deletes && (w.Take("INSERT") && !w.Take("OR") || !w.Take("REPLACE") || !w.Take("INTO")) {
		return r
	}
	if r.Table = w.Table(); w.Take("AS") {
		w.Next()
	}
	// Prisma's way to say that there is no condition.
	if p := w; p.Take("WHERE") && p.Take("1") && p.TakeByte('=') && p.Take("1") {
		w = p
	}
	r.All = deletes && (w.Ended() || w.Take("RETURNING"))
	for !w.Ended() && len(r.Sources) < maxSources {
		if w.Take("FROM") {
			r.Sources = append(r.Sources, w.Table())
		} else {
			w.Next()
		}
	}
	return r
}

const maxSources = 8

// A Stake is the rows that a foreign key would delete or change if their parents went.
type Stake struct {
	Child string
	// Orphaned says that the parents' table has been dropped. The stake is then kept if no more rows lack a parent than did before.
	Orphaned bool
	dangling int64
	key      foreignKey
	rows     int64
}

// SameKey reports whether two stakes differ at most in when they were counted.
func (s Stake) SameKey(other Stake) bool {
	return s.Child == other.Child && s.key == other.key && s.Orphaned == other.Orphaned
}

// Stakes returns those that other tables have in this one.
func (c DB) Stakes(table string) ([]Stake, error) { return c.stakes(table, false) }

// Orphans returns the stake of all rows that refer to a table which is about to be dropped, if there are any.
func (c DB) Orphans(table string) ([]Stake, error) {
	stakes, err := c.stakes(table, true)
	if err != nil || len(stakes) == 0 {
		return nil, err
	}
	stakes[0].dangling, _ = c.dangling(table) // a key that cannot be checked excuses no row
	return stakes[:1], nil                    // which stands for all
}

func (c DB) stakes(table string, orphaned bool) (stakes []Stake, _ error) {
	tables, err := c.tables()
	for i := 0; err == nil && i < len(tables); i++ {
		var keys []foreignKey
		keys, err = c.foreignKeysOf(tables[i])
		for _, k := range keys {
			if !sqltext.SameName(k.parent, table) || sqltext.SameName(tables[i], table) || !acts(k.onDelete) && !orphaned {
				continue
			}
			s := Stake{Child: tables[i], Orphaned: orphaned, key: k}
			if s.rows, err = c.referring(s); err != nil {
				return nil, err
			} else if s.rows > 0 {
				stakes = append(stakes, s)
			}
		}
	}
	return stakes, err
}

func (c DB) referring(s Stake) (int64, error) {
	return c.number(fmt.Sprintf("SELECT count(t.%s) FROM main.%s AS t",
		sqltext.Quoted(s.key.column), sqltext.Quoted(s.Child)))
}

// Kept reports whether the child certainly has as many such rows as it had.
func (c DB) Kept(s Stake) bool {
	if s.Orphaned {
		rows, err := c.dangling(s.key.parent)
		return err == nil && rows <= s.dangling
	}
	rows, err := c.referring(s)
	return err == nil && rows >= s.rows
}

// CheckSuccessor fails if the copy that is to take a table's place lacks a row that another table refers to.
func (c DB) CheckSuccessor(table string) error {
	successor, err := c.successorOf(table)
	if err != nil {
		return err
	}
	keys, err := c.wholeKeys()
	for _, k := range keys {
		if err != nil || !sqltext.SameName(k.parent(), table) || sqltext.SameName(k.child, table) {
			continue
		}
		now, after, moved := 0, 0, k
		moved.parts = slices.Clone(k.parts)
		moved.parts[0].parent = successor
		err = cmp.Or(c.eachOrphan(k, func(uint64) { now++ }), c.eachOrphan(moved, func(uint64) { after++ }))
		if err == nil && after > now {
			return Stake{Orphaned: true, key: k.parts[0]}.Loss()
		}
	}
	return err
}

// dangling counts the rows of other tables that refer to no row of a parent, which need not exist.
func (c DB) dangling(parent string) (rows int64, _ error) {
	stakes, err := c.stakes(parent, true)
	stakes = slices.CompactFunc(stakes, func(a, b Stake) bool { return a.Child == b.Child })
	for i := 0; err == nil && i < len(stakes); i++ {
		err = c.Query("PRAGMA main.foreign_key_check("+sqltext.Quoted(stakes[i].Child)+")", func(row result.Row) {
			if sqltext.SameName(row.Text(2), parent) {
				rows++
			}
		})
	}
	return rows, err
}

// keysAreOn ends the refusals for a client that may take foreign keys to be off.
const keysAreOn = ", since PRAGMA foreign_keys = OFF has no effect inside a transaction, after its stream has ended, or if " +
	"refused. To keep the children, send it in the same script, ahead of any BEGIN, and ON at the end. To let them go, send PRAGMA foreign_keys = ON " +
	"first"

// Loss is the error for emptying the parent.
func (s Stake) Loss() *result.Error {
	if s.Orphaned {
		return &result.Error{Code: result.CodeConstraint, Message: fmt.Sprintf("rows that refer to %[1]s would be left without their parents, since "+
			"it was dropped beside a copy. Give the copy those rows and that name in the same transaction, or first delete them from %[1]s",
			s.key.parent)}
	}
	return &result.Error{Code: result.CodeConstraint, Message: fmt.Sprintf(
		"emptying %s would %s the rows of %s that refer to it"+keysAreOn, s.key.parent, s.key.onDelete, s.Child)}
}

// UnexpectedAction is the error for any other statement of such a client.
func UnexpectedAction(key string) error {
	return &result.Error{Code: result.CodeConstraint, Message: "this would set off the action of " + key + keysAreOn}
}

// ReadsCopy reports whether one of a removal's sources has most of its table's columns, and one of its keys.
func (c DB) ReadsCopy(r Removal) (found bool, _ error) {
	if len(r.Sources) == 0 {
		return false, nil
	}
	table := r.Table
	all, err := c.relatives()
	at := slices.IndexFunc(all, func(r relative) bool { return sqltext.SameName(r.name, table) })
	for i := 0; at >= 0 && err == nil && !found && i < len(all); i++ {
		read := slices.ContainsFunc(r.Sources, func(name string) bool { return sqltext.SameName(name, all[i].name) })
		if read && i != at && all[at].resembles(all[i]) && !all[i].refersTo(table) {
			found, err = c.holdsKey(all[i], all[at], all[at].referredBy(all))
		}
	}
	return found, err
}
