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
//     for a refill, which empties a table to fill it again, or removes the rows that a copy has.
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
	elsewhere  Elsewhere
	stakes     []schema.Stake // that the open transaction must keep
	loss       *Error         // why its commit is refused
	underOff   underOff       // since Enter
}

// underOff has what has been compiled behind an OFF, for [Refills.OffWasIdle].
type underOff struct {
	changes []string
	size    int
	served  bool // a table was dropped or altered, or the changes were too long to keep
}

const maxUnderOff = 16 << 10

// compiled is given each statement of a session.
func (g *refillGuard) compiled(s *Stmt, sql []byte) {
	switch u := &g.underOff; {
	case g.word != KeysOff || s.system || u.served:
	case s.dropped != "" || s.altered != "" || s.alteration != nil || s.verb == Change && u.size+len(sql) > maxUnderOff:
		*u = underOff{served: true}
	case s.verb == Change:
		u.changes, u.size = append(u.changes, string(sql)), u.size+len(sql)
	}
}

// OffWasIdle reports whether all that has followed an OFF since Enter would certainly have done the same without it.
func (r Refills) OffWasIdle() bool {
	c, u := r.c, r.c.refill.underOff
	if c.refill.word != KeysOff || u.served {
		return false
	}
	defer c.pauseClock()()
	c.forgetStatements() // which SQLite would compile again unseen
	return !slices.ContainsFunc(u.changes, func(sql string) bool { return !c.Schema().IgnoresKeys(sql) })
}

// Elsewhere knows of a client's earlier calls.
type Elsewhere interface {
	// StrayWord returns KeysMissed or KeysOff if the client has left one standing, and otherwise NoWord. It may use
	// the connection only for [ReadAside].
	StrayWord() (KeysWord, error)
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
	g.stakes = slices.DeleteFunc(g.stakes, func(s schema.Stake) bool { return sqltext.SameName(s.Child, table) })
}

// admit comes before a statement changes rows.
func (g *refillGuard) admit(s *Stmt, args []Value) error {
	c, r := s.conn, s.removal
	if g.rehearsing {
		return nil
	} else if r.All {
		g.giveUp(r.Table)
	}
	if !s.mayAct || c.access == System || !c.option(enforceForeignKeys) {
		return nil
	}
	var err error
	word := NoWord
	if !c.chosen && g.word != KeysOn && g.elsewhere != nil {
		word, err = g.elsewhere.StrayWord()
	}
	missed := word == KeysMissed
	if err == nil && word == KeysOff && !g.ignored && !r.All {
		missed, err = c.Schema().ReadsCopy(r)
	}
	switch {
	case err != nil || word == NoWord && !g.ignored:
		return err
	case !missed:
		return g.admitRefill(c, r)
	}
	g.rehearsing = true
	defer func() { g.rehearsing = false }()
	if acts, err := wouldAct(c, s.sql, args); !acts || err != nil {
		return err
	}
	return schema.UnaskedActionIn(c.Schema(), s.sql, schema.UnexpectedAction)
}

// admitRefill has the transaction keep a table's children, if a removal seems to be a refill's.
func (g *refillGuard) admitRefill(c *Conn, r schema.Removal) (err error) {
	refills := r.All
	if !refills && g.ignored {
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
