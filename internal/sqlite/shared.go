package sqlite

// #include "lent.h"
import "C"

import (
	"cmp"
	"errors"
)

// Sessions that each have one small transaction can share one of SQLite's, which then copies and writes once the pages that
// they have in common. Each gets what it would have got alone, provided that all succeed. Between them the connection seems to
// be in no transaction, but its File has nothing of theirs until CommitShared. Meanwhile it runs only more such work, and
// Flotilla's own reads and changes of rows. Anything else, and any failure, is the Fault ErrShared.

// ErrShared says nothing of the statement that has met it. It and all that the transaction had must run again, unshared.
var ErrShared = errors.New("sqlite: a shared transaction has failed")

// maxSharedPages leaves slots for the pages that the next transaction borrows.
const maxSharedPages = 30

// Shared reports whether a shared transaction is open.
func (c *Conn) Shared() bool { return c.shared }

// SharesMore reports whether that is worth keeping open. If so it is small, and has not changed the size of the database.
func (c *Conn) SharesMore() bool {
	l := c.c.lent
	return c.shared && l.header == nil && l.journal_pages <= maxSharedPages
}

// MayShare reports whether the series is a whole transaction that could be shared.
func (r *Series) MayShare() bool {
	n := len(r.stmts)
	if n < 3 || !r.stmts[0].verb.IsBegin() || r.stmts[n-1].verb != Commit {
		return false
	}
	for _, s := range r.stmts {
		if s.recompiled != 0 { // as some are for each value of their arguments, which ends a series
			return false
		}
	}
	return r.conn.shared || r.stmts[0].mayOpenShared()
}

// PrepareShared is Prepare for a lone statement that is to share. It returns nil if the statement cannot. Once that has been
// started and released, the connection has a Fault unless it has succeeded.
func (c *Conn) PrepareShared(sql []byte) *Stmt {
	if !c.runsPlainly() || !c.Autocommit() {
		return nil
	}
	s := c.statements.find(sql)
	if s == nil || s.system || s.private || !s.isPlainChange() || !c.shared && !s.mayOpenShared() {
		return nil
	}
	s.inUse, s.sharing = true, willShare
	return s
}

// sharing is how far such a statement has come.
type sharing uint8

const (
	unshared sharing = iota
	willShare
	hasJoined
)

func (s *Stmt) join() error {
	c := s.conn
	if !c.shared {
		if err := c.Query("BEGIN IMMEDIATE", nil, nil); err != nil {
			return err
		}
	}
	c.shared, s.sharing = true, hasJoined
	return nil
}

func (s *Stmt) leave() {
	if s.sharing == hasJoined {
		s.conn.endShare(!s.running)
	}
	s.sharing = unshared
}

// endShare stands for a session's commit.
func (c *Conn) endShare(finished bool) {
	if c.fault == nil && !finished {
		c.fault = ErrShared
	}
	c.c.commits++
}

// findCommitWork finds the tables that leave work to a commit, which would not be that of their own session. A virtual table may keep
// changes pending. Violations of deferred foreign keys are only counted, and one session's could cancel another's out.
const findCommitWork = "SELECT count(*) FROM sqlite_schema WHERE type = 'table' AND (rootpage = 0 OR instr(upper(sql), 'DEFERRED'))"

// mayOpenShared is false in a database that has any. A cached statement remembers that, since it goes with any change of the schema.
func (s *Stmt) mayOpenShared() bool {
	c := s.conn
	if c.c.borrows == 0 || c.c.lent == nil {
		return false
	}
	if !s.knowsTables {
		resume := c.pauseClock()
		found, err := c.number(findCommitWork)
		resume()
		s.knowsTables, s.noCommitWork = err == nil, err == nil && found == 0
	}
	return s.noCommitWork
}

// RunShared is Run for such a series. Its error is a Fault.
func (r *Series) RunShared() error {
	c, first, commit := r.conn, 0, len(r.stmts)-1
	if c.shared {
		r.records[0].last_rowid, first = c.c.last_rowid, 1
	}
	c.shared = true
	ran, err := r.run(first, commit)
	c.endShare(err == nil && ran == commit)
	r.records[commit].last_rowid = c.c.last_rowid
	return c.fault
}

// CommitShared writes the shared transaction to the File. Its error is a Fault.
func (c *Conn) CommitShared() error {
	c.shared = false
	if c.fault != nil {
		return c.fault
	}
	defer c.SetAccess(c.access)
	c.SetAccess(ReadWrite) // or tenants could not use the compiled statement
	c.StartClock(0)
	if err := c.Query("COMMIT", nil, nil); err != nil {
		c.fault = cmp.Or(c.fault, ErrShared)
	}
	return c.fault
}

// admitShared comes before any statement outside a series.
func (s *Stmt) admitShared() error {
	c := s.conn
	own := c.access == System && (s.verb == Change || s.verb == Other)
	if !own && s.sharing == unshared {
		c.fault = cmp.Or(c.fault, ErrShared)
	}
	return c.fault
}

// checkShared comes after each step. It finds what Flotilla's own SQL may have done to the transaction unclassified.
func (c *Conn) checkShared(rc C.int) error {
	if rc != C.SQLITE_ROW && (rc != C.SQLITE_DONE || c.c.autocommit != 0) {
		c.fault = cmp.Or(c.fault, ErrShared)
	}
	return c.fault
}
