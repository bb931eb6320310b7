package sqlite

import (
	"github.com/flotilla-db/flotilla/internal/sqlite/schema"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// define runs a CREATE, ALTER or DROP with the checks that go with it.
func (s *Stmt) define(args []Value) (bool, error) {
	c, checks := s.conn, s.conn.Schema()
	c.watchlist.forget()
	defer s.announceDefinition()()
	switch {
	case s.alteration != nil:
		return false, checks.AlterColumn(s.alteration)
	case s.dropped != "":
		return false, s.dropTable()
	case s.altered != "":
		return false, checks.AlterTable(s.altered, s.run)
	case s.makesVirtual:
		return false, checks.NameVirtualTable(s.run)
	case s.created != "":
		if readsStale, err := checks.CheckCreation(s.created, s.sql); err != nil {
			return false, err
		} else if readsStale {
			return false, checks.CreateOverStale(s.created, s.sql, s.run)
		}
	}
	return s.start(args)
}

func (s *Stmt) run() error {
	more, err := s.start(nil)
	return s.drain(more, err, nil)
}

// CheckCopy is [schema.DB.CheckCopy] for the table that the statement drops, if any.
func (s *Stmt) CheckCopy() error {
	if s.dropped == "" {
		return nil
	}
	return s.conn.Schema().CheckCopy(s.dropped)
}

// guardDrop is [schema.DB.GuardDrop], but lets GORM's rebuilds through, which leave foreign keys on.
// Migrations are left out, since those that were accepted must run as they did.
func (c *Conn) guardDrop(table string) (restore func(), _ error) {
	if c.access != System && !c.Autocommit() {
		if rebuilt, err := c.Schema().HasGORMCopy(table); err != nil {
			return nil, err
		} else if rebuilt {
			return c.Schema().SetOption(schema.EnforceForeignKeys, false), nil
		}
	}
	return c.Schema().GuardDrop(table, c.chosen && c.access == System)
}

// dropTable runs a DROP TABLE.
func (s *Stmt) dropTable() error {
	c := s.conn
	if c.option(enforceForeignKeys) {
		defer c.watchlist.forget()
		if err := s.watch(); err != nil { // the rows of its children may change
			return err
		}
		restore, err := c.guardDrop(s.dropped)
		if err != nil {
			return err
		}
		defer restore()
		if err := c.refill.awaitSuccessor(c, s.dropped); err != nil {
			return err
		}
	}
	c.refill.giveUp(s.dropped)
	if c.ownChanges() == 0 { // deleting no rows would leave no sign
		if err := c.adoptChanges(min(c.Changes(), 1)); err != nil {
			return err
		}
	}
	return s.run()
}

// dropNothing names a table that nobody can make.
const dropNothing = "DROP TABLE IF EXISTS main.sqlite_nothing"

// dropsReservedIfExists recognizes how a tool clears away the tables that it does not know, and
// returns what follows. The tenant has no table of such a name, so there is nothing to do.
func dropsReservedIfExists(sql []byte) (rest []byte, ok bool) {
	w := sqltext.Words(sqltext.SkipEmpty(sql))
	if !w.Take("DROP") || !w.Take("TABLE") || !w.Take("IF") || !w.Take("EXISTS") {
		return nil, false
	}
	name := w.Name()
	if sqltext.SameName(name, "main") && w.TakeByte('.') {
		name = w.Name()
	}
	return w, sqltext.IsReserved(name) && w.Ended()
}
