package sqlite

import (
	"slices"

	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// unsoundGuard keeps statements from the indexes of schema/unsound.go. A repair comes before any statement
// that has it look.
type unsoundGuard struct{ known, listed bool }

// checkSound is for a statement that has just been compiled.
func checkSound(c *Conn, sql []byte, verb Verb) (err error) {
	g, w := &c.guard.unsound, sqltext.Words(sql)
	if g.known && !g.listed || verb != define && !slices.ContainsFunc(reading, w.Take) {
		return nil
	}
	seen := c.guard.sighting
	defer func() { c.guard.sighting = seen }()
	g.listed, err = c.Schema().MayHaveUnsound()
	if g.known = err == nil; !g.listed {
		return err
	}
	return c.Schema().CheckSound(string(sql), seen.altered)
}

// runDefinition is define, with the checks that need not know what kind it is.
func (s *Stmt) runDefinition(args []Value) (bool, error) {
	c := s.conn
	if err := s.checkDefinedQuotes(); err != nil {
		return false, err
	} else if !c.guard.unsound.listed {
		return s.define(args)
	}
	return false, c.atomically(func() error {
		more, err := s.define(args)
		if err := s.drain(more, err, nil); err != nil {
			return err
		}
		return c.Schema().ForgetDropped()
	})
}
