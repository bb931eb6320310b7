package sqlite

import (
	"slices"

	"github.com/flotilla-db/flotilla/internal/sqlite/schema"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// A table can also be rebuilt in place: PRAGMA foreign_keys = OFF, DELETE, INSERT. That PRAGMA does
// nothing inside a transaction. So while a client takes foreign keys to be off and
// they are on, nothing commits that has emptied a table and so cost another its rows. A transaction is
// judged at its end, since it may go on to empty the children too. See journal/decisions/changing-tables.md.

type refillGuard struct {
	ignored bool           // see Session.IgnoredKeysOff
	stakes  []schema.Stake // that the open transaction must keep
	loss    *Error         // why its commit is refused
}

// hear takes the argument of PRAGMA foreign_keys.
func (g *refillGuard) hear(c *Conn, argument string) {
	g.ignored = !c.Autocommit() && !isTrue(argument)
}

// giveUp forgets the stakes of a table that its client empties or drops.
func (g *refillGuard) giveUp(table string) {
	g.stakes = slices.DeleteFunc(g.stakes, func(s schema.Stake) bool { return sqltext.SameName(s.Child, table) })
}

// admit comes before a removal runs.
func (g *refillGuard) admit(c *Conn, r schema.Removal) error {
	if r.All {
		g.giveUp(r.Table)
	}
	if suspect, err := g.suspects(c, r); !suspect {
		return err
	}
	stakes, err := c.Schema().Stakes(r.Table)
	if len(stakes) > 0 && c.Autocommit() {
		return stakes[0].Loss()
	}
	for _, s := range stakes {
		if !slices.ContainsFunc(g.stakes, s.SameKey) {
			g.stakes = append(g.stakes, s)
		}
	}
	return err
}

// suspects reports whether a removal seems to be a refill's, whose client takes foreign keys to be off.
func (g *refillGuard) suspects(c *Conn, r schema.Removal) (bool, error) {
	switch {
	case !g.ignored, c.access == System, !c.option(enforceForeignKeys):
		return false, nil
	case !r.All:
		return c.Schema().ReadsCopy(r)
	}
	return true, nil
}

// end runs a statement that may commit a transaction which has stakes.
func (g *refillGuard) end(s *Stmt) (bool, error) {
	c := s.conn
	lost := slices.IndexFunc(g.stakes, func(s schema.Stake) bool { return !c.Schema().Kept(s) })
	if lost >= 0 {
		g.loss, c.c.must_not_commit = g.stakes[lost].Loss(), 1
		defer func() { g.loss, c.c.must_not_commit = nil, 0 }()
	}
	return s.start(nil)
}
