package sqlite

import (
	"slices"

	"github.com/flotilla-db/flotilla/internal/sqlite/schema"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// A table can also be rebuilt in place: PRAGMA foreign_keys = OFF, DELETE, INSERT. That PRAGMA does
// nothing inside a transaction, or for another stream. So while a client takes foreign keys to be off and
// they are on, nothing commits that has emptied a table and so cost another its rows. A transaction is
// judged at its end, since it may go on to empty the children too. See journal/decisions/changing-tables.md.

// A KeysWord is the last that a session has said, or been told, of foreign keys since Enter.
type KeysWord uint8

// The words.
const (
	NoWord KeysWord = iota
	KeysOff
	KeysOn
)

type refillGuard struct {
	word      KeysWord
	wordAfter uint64 // it counts for others once there have been so many commits
	ignored   bool   // see Session.IgnoredKeysOff
	elsewhere Elsewhere
	stakes    []schema.Stake // that the open transaction must keep
	loss      *Error         // why its commit is refused
}

// Elsewhere knows of a database's other sessions.
type Elsewhere interface {
	// KeysOffElsewhere reports whether the client may take foreign keys to be off for the PRAGMA of one
	// of those. It must not use the connection.
	KeysOffElsewhere() (bool, error)
}

// Refills is how the owner of a connection speaks with its guard.
type Refills struct{ c *Conn }

// Refills returns the connection's.
func (c *Conn) Refills() Refills { return Refills{c} }

// SetElsewhere applies to the statements that follow.
func (r Refills) SetElsewhere(e Elsewhere) { r.c.refill.elsewhere = e }

// KeysWord returns the session's, unless it was said in a transaction that has not committed.
func (r Refills) KeysWord() KeysWord {
	if r.c.Commits() < r.c.refill.wordAfter {
		return NoWord
	}
	return r.c.refill.word
}

// MissKeysOff tells of a PRAGMA foreign_keys = OFF that was refused. Its client may go on regardless.
func (r Refills) MissKeysOff() { r.c.refill.ignored = true }

// hear takes the argument of PRAGMA foreign_keys as SQLite does.
func (g *refillGuard) hear(c *Conn, argument string) {
	inTransaction := !c.Autocommit()
	if g.wordAfter = c.Commits(); inTransaction {
		g.wordAfter++
	}
	on := isTrue(argument)
	if g.word, g.ignored = KeysOff, inTransaction && !on; on {
		g.word = KeysOn
	}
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
	case !g.ignored && !r.All, c.access == System, !c.option(enforceForeignKeys):
		return false, nil
	case !r.All:
		return c.Schema().ReadsCopy(r)
	case g.ignored:
		return true, nil
	case c.chosen || g.word == KeysOn || g.elsewhere == nil:
		return false, nil
	}
	return g.elsewhere.KeysOffElsewhere()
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
