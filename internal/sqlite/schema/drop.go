package schema

import (
	"errors"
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
// A drop therefore never reaches other tables, but in a migration that release 0.1.0 has accepted: there it
// does after PRAGMA foreign_keys = ON, unless another table may be its copy. See copies.go.
//
// See journal/decisions/changing-tables.md.

// These start the name of a copy that is certain to take its table's place: drizzle-kit's, and Alembic's.
const rebuildPrefix, alembicPrefix = "__new_", "_alembic_tmp_"

// successorOf returns the name of such a copy, or "" if there is none.
func (c DB) successorOf(table string) (string, error) {
	for _, name := range []string{rebuildPrefix + table, alembicPrefix + table} {
		if exists, err := c.exists("SELECT 1 FROM sqlite_schema"+thatTable, name); exists || err != nil {
			return name, err
		}
	}
	return "", nil
}

// GuardDrop fails, or sets the connection up so that the drop changes only what it may.
// chosen says that such a migration has asked for foreign keys.
func (c DB) GuardDrop(table string, chosen bool) (restore func(), _ error) {
	switch successor, err := c.successorOf(table); {
	case err != nil:
		return nil, err
	case successor != "":
		return c.SetOption(EnforceForeignKeys, false), nil
	}
	var copied string
	if chosen {
		var err error
		if copied, err = c.copyOf(table); err != nil || copied == "" {
			return func() {}, err
		}
	}
	if err := c.checkDrop(table); err != nil {
		if e, ok := errors.AsType[*result.Error](err); ok && e.Code == result.CodeConstraint && chosen {
			e.Message += fmt.Sprintf(". The PRAGMA is not enough, since %s may be its copy", copied)
		}
		return nil, err
	}
	// The drop itself fires no trigger, but the action of a key from the table to itself would.
	return c.SetOption(FireTriggers, false), nil
}

// wouldCascade has advice that needs no stream, since some clients keep none between calls.
const wouldCascade = "dropping %[1]s would %[2]s the rows of %[3]s that refer to it. To keep them " +
	"in a rebuild, leave the old table its name and call the new one " + rebuildPrefix + "NAME, or " +
	"send the whole rebuild in one call, with PRAGMA foreign_keys = OFF ahead of any BEGIN and ON at its end (in Knex, " +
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
			if used, err := c.isUsed(child, k); used {
				return &result.Error{Code: result.CodeConstraint, Message: fmt.Sprintf(wouldCascade, table, action, child)}
			} else if err != nil {
				return err
			}
		}
	}
	return nil
}

// isUsed reports whether any row of a table refers to another by this key.
func (c DB) isUsed(table string, k foreignKey) (bool, error) {
	return c.exists(fmt.Sprintf("SELECT 1 FROM main.%s WHERE %s NOT NULL",
		sqltext.Quoted(table), sqltext.Quoted(k.column)))
}
