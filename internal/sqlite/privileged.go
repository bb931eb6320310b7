package sqlite

// #include "bridge.h"
import "C"

import "cmp"

// The package runs SQL of its own on the way to a tenant's statement. These are the means.

// An option is a flag of sqlite3_db_config. Changing one makes SQLite compile statements again.
type option C.int

const (
	enforceForeignKeys option = C.SQLITE_DBCONFIG_ENABLE_FKEY
	fireTriggers       option = C.SQLITE_DBCONFIG_ENABLE_TRIGGER
	defensive          option = C.SQLITE_DBCONFIG_DEFENSIVE
	writableSchema     option = C.SQLITE_DBCONFIG_WRITABLE_SCHEMA
)

func (c *Conn) option(o option) bool { return C.fl_option(c.c, C.int(o), -1) != 0 }

// setOption returns the function that sets it back.
func (c *Conn) setOption(o option, on bool) (restore func()) {
	was := c.option(o)
	C.fl_option(c.c, C.int(o), cBool(on))
	return func() { C.fl_option(c.c, C.int(o), cBool(was)) }
}

// privileged runs one statement outside the sandbox, on the session's clock. The statement is not
// cached, where a tenant could find it, and leaves the session's counters as they were. It may use
// a tenant's views and virtual tables, and so reads no private column.
func (c *Conn) privileged(sql string, row func(*Stmt), args ...string) error {
	values := make([]Value, len(args))
	for i, arg := range args {
		values[i] = Value{Type: Text, Bytes: []byte(arg)}
	}
	defer c.ShowPrivate(c.guard.private)
	c.ShowPrivate(false)
	return runPrivileged(c, sql, row, values)
}

// runPrivileged is privileged for each of some lists of arguments.
func runPrivileged(c *Conn, sql string, row func(*Stmt), runs ...[]Value) error {
	was, rowid, changes, total := c.guard.off, c.c.last_rowid, c.c.changes, c.c.total_changes
	defer func() {
		c.guard.off, c.c.last_rowid, c.c.changes, c.c.total_changes = was, rowid, changes, total
	}()
	c.guard.off = true
	s, _, err := c.prepare([]byte(sql))
	if err != nil {
		return err
	}
	defer s.Release()
	for _, args := range runs {
		more, err := s.start(args)
		if err := s.drain(more, err, row); err != nil {
			return err
		}
	}
	return nil
}

// ReadAside runs a query of Flotilla's own between a session's statements, or ahead of one that is compiled. It leaves
// the session's access, clock and counters as they were. Like [Conn.QueryPrivate], it must involve no object of a tenant's.
func ReadAside(c *Conn, sql string, args []Value, row func(*Stmt)) error {
	defer c.ShowPrivate(c.guard.private)
	c.ShowPrivate(true)
	defer c.pauseClock()()
	err := runPrivileged(c, sql, row, args)
	return cmp.Or(c.fault, err)
}

// runAll runs privileged statements until one fails.
func (c *Conn) runAll(statements ...string) error {
	for _, sql := range statements {
		if err := c.privileged(sql, nil); err != nil {
			return err
		}
	}
	return nil
}

// number returns the result of a privileged query.
func (c *Conn) number(query string) (n int64, err error) {
	err = c.privileged(query, func(row *Stmt) { n = row.Column(0).Int })
	return n, err
}

// atomically makes what work does one statement: it takes effect wholly or not at all.
func (c *Conn) atomically(work func() error) error {
	alone, total := c.Autocommit(), C.sqlite3_total_changes64(c.c.db)
	if err := c.runAll("SAVEPOINT atomically"); err != nil {
		return err
	}
	// A savepoint makes full-text tables write what the session has left pending.
	c.c.total_changes += C.int64_t(C.sqlite3_total_changes64(c.c.db) - total)
	err := work()
	if err == nil {
		err = c.runAll("RELEASE atomically")
	}
	if err != nil && !c.Autocommit() {
		defer c.pauseClock()()
		if alone || c.runAll("ROLLBACK TO atomically", "RELEASE atomically") != nil {
			c.Rollback()
		}
	}
	return err
}

// reloadSchema also makes virtual tables connect anew.
func (c *Conn) reloadSchema() error {
	c.forgetStatements()
	return c.runAll("PRAGMA writable_schema = RESET")
}
