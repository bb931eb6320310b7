package sqlite

import "github.com/flotilla-db/flotilla/internal/sqlite/sqltext"

// editedGuard keeps new entries out of the indexes of schema/edited.go. No statement makes one, so a connection
// looks once. found is never cleared, since a rollback may undo a DROP.
type editedGuard struct{ known, found bool }

func (g *editedGuard) learn(c *Conn) (err error) {
	if !g.known {
		g.found, err = c.Schema().HasEditedIndex()
		g.known = err == nil
	}
	return err
}

// check is for a statement that has just been compiled.
func (g *editedGuard) check(c *Conn, sql []byte, verb Verb) error {
	w := sqltext.Words(sql)
	if g.known && !g.found || verb != define && len(c.guard.writes) == 0 || w.Take("EXPLAIN") {
		return nil
	}
	seen := c.guard.sighting
	defer func() { c.guard.sighting = seen }()
	if err := g.learn(c); err != nil || !g.found || verb == define {
		return err
	}
	return c.Schema().CheckEntries(string(sql))
}
