package sqlite

import (
	"slices"

	"github.com/flotilla-db/flotilla/internal/sqlite/schema"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// A client may take foreign keys to be off while they are on. How far that is held against it depends on why:
//
//   - Flotilla has refused its OFF, or dropped it with a stream. On a file no action of a foreign key would run, so
//     none does here: the statement is refused.
//   - SQLite itself would have lost that OFF, as inside a transaction. Actions then run as they do on a file, but not
//     for that session's refill, which empties a table to fill it again, or removes the rows that a copy has.
//
// In the second case a transaction is judged at its end, since it may go on to empty the children too.
// See journal/decisions/changing-tables.md.

// A KeysWord is the last that a client has said of foreign keys. The values are stored.
type KeysWord uint8

// The words.
const (
	NoWord     KeysWord = iota
	KeysMissed          // an OFF that Flotilla has refused or dropped
	KeysOn
	KeysOff
)

type refillGuard struct {
	word       KeysWord // since Enter
	wordAfter  uint64   // it counts for others once there have been so many commits
	ignored    bool     // see Session.IgnoredKeysOff
	rehearsing bool
	trusting   bool // see [Refills.Trust]
	guesser    KeysGuesser
	stakes     []schema.Stake // that the open transaction must keep
	loss       *Error         // why its commit is refused
}

// An ActionRefusal returns the error for a statement that would set off the action of a foreign key.
type ActionRefusal func(key string) error

// A KeysGuesser knows whether a client may take foreign keys to be off.
type KeysGuesser interface {
	// ActionRefusal returns nil if the statement that is about to run may set off actions. saidOn says that its session has
	// asked for foreign keys. It may use the connection only for [ReadAside].
	ActionRefusal(saidOn bool) (ActionRefusal, error)
}

// Refills is how the owner of a connection speaks with its guard.
type Refills struct{ c *Conn }

// Refills returns the connection's.
func (c *Conn) Refills() Refills { return Refills{c} }

// SetGuesser applies to the statements that follow.
func (r Refills) SetGuesser(g KeysGuesser) { r.c.refill.guesser = g }

// Trust says whether the client of the statements that follow knows the state of its connection, and needs no guard.
func (r Refills) Trust(client bool) { r.c.refill.trusting = client }

// KeysWord returns the session's, unless it was said in a transaction that has not committed.
func (r Refills) KeysWord() KeysWord {
	if r.c.Commits() < r.c.refill.wordAfter {
		return NoWord
	}
	return r.c.refill.word
}

// IgnoredKeysOff is that of the [Session].
func (r Refills) IgnoredKeysOff() bool { return r.c.refill.ignored }

// MissKeysOff tells of a PRAGMA foreign_keys = OFF that was refused. Its client may go on regardless.
func (r Refills) MissKeysOff() { r.c.refill.ignored, r.c.refill.word, r.c.chosen = true, NoWord, false }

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
	g.stakes = slices.DeleteFunc(g.stakes, func(s schema.Stake) bool { return !s.Orphaned && sqltext.SameName(s.Child, table) })
}

// awaitSuccessor comes before a drop that foreign keys would have checked. If they have been turned off for it, since a copy is to
// take the table's place, the transaction commits only once the children have their parents again. Outside a transaction the
// copy must have them already. Migrations are left out, as in guardDrop.
func (g *refillGuard) awaitSuccessor(c *Conn, table string) error {
	if c.option(enforceForeignKeys) || c.access == System {
		return nil
	}
	orphans, err := c.Schema().Orphans(table)
	if len(orphans) > 0 && c.Autocommit() {
		return c.Schema().CheckSuccessor(table)
	}
	g.stakes = append(g.stakes, orphans...)
	return err
}

// admit comes before a statement changes rows.
func (g *refillGuard) admit(s *Stmt, args []Value) error {
	c, r := s.conn, s.removal
	if g.rehearsing {
		return nil
	} else if r.All {
		g.giveUp(r.Table)
	}
	doubts, refusal, err := g.doubts(s)
	switch {
	case err != nil || !doubts:
		return err
	case refusal == nil:
		return g.admitRefill(c, r)
	}
	g.rehearsing = true
	defer func() { g.rehearsing = false }()
	if acts, err := wouldAct(c, s.sql, args); !acts || err != nil {
		return err
	}
	return schema.UnaskedActionIn(c.Schema(), s.sql, refusal)
}

// doubts reports whether a statement's client may not expect the actions of foreign keys. It returns their refusal, if any.
func (g *refillGuard) doubts(s *Stmt) (_ bool, refusal ActionRefusal, err error) {
	c := s.conn
	if !s.mayAct || g.trusting || c.access == System || !c.option(enforceForeignKeys) {
		return false, nil, nil
	}
	if g.guesser != nil {
		refusal, err = g.guesser.ActionRefusal(c.chosen || g.word == KeysOn)
	}
	return refusal != nil || g.ignored || err != nil, refusal, err
}

// admitRefill has the transaction keep a table's children, if a removal seems to be a refill's.
func (g *refillGuard) admitRefill(c *Conn, r schema.Removal) (err error) {
	refills := r.All
	if !refills {
		refills, err = c.Schema().ReadsCopy(r)
	}
	if !refills {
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
