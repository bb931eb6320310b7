package schema

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/flotilla-db/flotilla/internal/sqlite/result"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// With foreign keys on, DROP TABLE first deletes the table's rows, and that cascades. So the usual
// way to rebuild a table turns them off first, but that PRAGMA often misses the drop: it goes on
// another stream, SQLite ignores it in a transaction, or a tool has already put the default back.
//
// A drop therefore reaches other tables only if it was asked for, and cannot be part of a rebuild:
//   - The session has set foreign_keys to ON while they were on, which has no other effect.
//   - It has made no table since, while there were rows to lose. Every rebuild makes one.
//   - No copy of the table stands ready, as one that another session has made.
//
// See journal/changing-tables.md.

// rebuildPrefix starts the name of a copy that is certain to take its table's place.
const rebuildPrefix = "__new_"

// GuardDrop fails, or sets the connection up so that the drop changes only what it may.
// chosen says that the session has asked for foreign keys.
func (c DB) GuardDrop(table string, chosen bool) (restore func(), _ error) {
	switch rebuilt, err := c.exists("SELECT 1 FROM sqlite_schema"+thatTable, rebuildPrefix+table); {
	case err != nil:
		return nil, err
	case rebuilt:
		return c.SetOption(EnforceForeignKeys, false), nil
	}
	if chosen {
		if copied, err := c.hasCopy(table); err != nil || !copied {
			return func() {}, err
		}
	}
	if err := c.checkDrop(table); err != nil {
		return nil, err
	}
	// The drop itself fires no trigger, but the action of a key from the table to itself would.
	return c.SetOption(FireTriggers, false), nil
}

// HasChildRows reports whether any table has rows that a drop might reach.
func (c DB) HasChildRows() (filled bool, _ error) {
	var children []string
	err := c.Query(`SELECT name FROM sqlite_schema WHERE rootpage > 0
		AND sql LIKE '%REFERENCES%ON%'`, func(row result.Row) { children = append(children, row.Text(0)) })
	for i := 0; err == nil && !filled && i < len(children); i++ {
		filled, err = c.exists("SELECT 1 FROM main." + sqltext.Quoted(children[i]))
	}
	return filled, err
}

// hasCopy reports whether a later table may be a copy of this one.
func (c DB) hasCopy(table string) (found bool, _ error) {
	var later []string
	err := c.Query("SELECT name FROM sqlite_schema WHERE lower(type) = 'table' AND rootpage > 0 "+
		"AND rowid > (SELECT rowid FROM sqlite_schema"+thatTable+")",
		func(row result.Row) { later = append(later, row.Text(0)) }, table)
	for i := 0; err == nil && !found && i < len(later); i++ {
		found, err = c.resembles(later[i], table)
	}
	return found, err
}

// resembles reports whether other has all of a table's several columns, or most of its columns and as
// many rows. A mere child does not count.
func (c DB) resembles(other, table string) (bool, error) {
	ours, err1 := c.columns(table)
	theirs, err2 := c.columns(other)
	keys, err3 := c.foreignKeysOf(other)
	isOurs := func(name string) bool {
		return slices.ContainsFunc(ours, func(c column) bool { return sqltext.SameName(c.name, name) })
	}
	shared := len(slices.DeleteFunc(theirs, func(c column) bool { return !isOurs(c.name) }))
	isChild := slices.ContainsFunc(keys, func(k foreignKey) bool {
		return sqltext.SameName(k.parent, table) && (!isOurs(k.column) || len(ours) == 1)
	})
	switch err := cmp.Or(err1, err2, err3); {
	case err != nil || isChild || 2*shared <= len(ours):
		return false, err
	case shared == len(ours) && shared > 1:
		return true, nil
	}
	return c.exists(fmt.Sprintf("SELECT 1 WHERE (SELECT count(*) FROM main.%s) = "+
		"(SELECT count(*) FROM main.%s)", sqltext.Quoted(other), sqltext.Quoted(table)))
}

// wouldCascade has advice that needs no stream, since some clients keep none between calls.
const wouldCascade = "dropping %[1]s would %[2]s the rows of %[3]s that refer to it. To keep them " +
	"in a rebuild, leave the old table its name and call the new one " + rebuildPrefix + "NAME, or " +
	"send the whole rebuild in one call, with PRAGMA foreign_keys = OFF ahead of any BEGIN (in Knex, " +
	"give the migration transaction: false). To let them go, run DELETE FROM %[1]s first"

// checkDrop fails if dropping a table would delete or change another's rows. With a virtual table
// go those that hold its data.
func (c DB) checkDrop(table string) error {
	tables, err := c.tables()
	for i := 0; err == nil && i < len(tables); i++ {
		name := tables[i]
		goes := sqltext.SameName(name, table)
		if end := strings.LastIndexByte(name, '_'); end >= 0 && sqltext.SameName(name[:end], table) {
			goes, err = c.IsShadow(name)
		}
		if goes {
			err = c.checkDependents(name, tables)
		}
	}
	return err
}

func acts(action string) bool { return action != "NO ACTION" && action != "RESTRICT" }

func (k foreignKey) mayReferTo(c column) bool {
	return sqltext.SameName(k.to, c.name) || k.to == "" && c.keyPosition > 0
}

// updatedByDeleting returns the columns that a table's keys to itself may change as its rows go.
func (c DB) updatedByDeleting(table string) ([]column, error) {
	own, err := c.foreignKeysOf(table)
	own = slices.DeleteFunc(own, func(k foreignKey) bool { return !sqltext.SameName(k.parent, table) })
	sets := func(k foreignKey) bool { return strings.HasPrefix(k.onDelete, "SET") }
	if err != nil || !slices.ContainsFunc(own, sets) {
		return nil, err
	}
	columns, err := c.columns(table)
	return slices.DeleteFunc(columns, func(c column) bool {
		return c.kind == ordinaryColumn && !slices.ContainsFunc(own, func(k foreignKey) bool {
			return sqltext.SameName(k.column, c.name) && (sets(k) || acts(k.onUpdate))
		})
	}), err
}

// checkDependents fails if deleting a table's rows would delete or change another's.
func (c DB) checkDependents(table string, tables []string) error {
	isTable := func(name string) bool { return sqltext.SameName(name, table) }
	if filled, err := c.exists("SELECT 1 FROM main." + sqltext.Quoted(table)); !filled {
		return err
	}
	updated, err := c.updatedByDeleting(table)
	if err != nil {
		return err
	}
	for _, child := range tables {
		if isTable(child) {
			continue
		}
		keys, err := c.foreignKeysOf(child)
		if err != nil {
			return err
		}
		for _, k := range keys {
			action := k.onDelete
			if !acts(action) && slices.ContainsFunc(updated, k.mayReferTo) {
				action = k.onUpdate
			}
			if !isTable(k.parent) || !acts(action) {
				continue
			}
			found, err := c.exists(fmt.Sprintf("SELECT 1 FROM main.%s WHERE %s NOT NULL",
				sqltext.Quoted(child), sqltext.Quoted(k.column)))
			if found {
				return &result.Error{Code: result.CodeConstraint, Message: fmt.Sprintf(wouldCascade, table, action, child)}
			} else if err != nil {
				return err
			}
		}
	}
	return nil
}
