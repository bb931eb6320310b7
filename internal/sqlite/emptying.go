package sqlite

// #include "bridge.h"
import "C"

// SQLite empties a table at once only if the DELETE was compiled without the hook that shows rows. With it, each row is taken
// out of each index, which can take a hundred times as long.

// emptiesObserved reports whether it is a DELETE of all rows that an observer may be told of.
func (s *Stmt) emptiesObserved() bool { return s.removal.All && s.conn.c.observed != 0 }

// empty runs that. A trigger or a key's action has SQLite go row by row anyway, and could empty other tables unseen.
func (s *Stmt) empty(args []Value) (bool, error) {
	c := s.conn
	if c.shared || s.returnsRows || s.mayAct || s.handle() == nil { // a shared transaction ends if it takes long
		return s.start(args)
	}
	const findTrigger = "SELECT 1 FROM sqlite_schema WHERE lower(type) = 'trigger' AND tbl_name = ? COLLATE NOCASE"
	hasTrigger := false
	if err := c.privileged(findTrigger, func(*Stmt) { hasTrigger = true }, s.removal.Table); err != nil {
		return false, err
	}
	if c.Deliver(); hasTrigger || !c.observation.observer.Empties(s.removal.Table) {
		return s.start(args)
	}
	c.c.has_observer = 0
	C.fl_watch(c.c, 0)
	blind, _, err := c.prepare([]byte(s.sql))
	c.c.has_observer = 1
	C.fl_watch(c.c, 0)
	if err != nil {
		return false, err
	}
	defer blind.Release()
	s.s, blind.s = blind.s, s.s
	defer func() { s.s, blind.s = blind.s, s.s }()
	return s.start(args)
}
