package sqlite

// #include "bridge.h"
import "C"

import (
	"cmp"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/flotilla-db/flotilla/internal/sqlite/schema"
)

// A Series is statements of one transaction that run in one call into C. The crossings that it saves cost little. But the
// processor cannot keep the code of both sides at hand, and would fetch each anew for every statement.
//
// It takes only plain statements, which need nothing done for them in Go between their starts and their ends, and it stops
// at the first that does not simply succeed. So all but the last that ran have succeeded and left the transaction open.
// The zero value is ready for Reset.
type Series struct {
	conn    *Conn
	stmts   []*Stmt
	records []C.fl_record
	args    []byte
	refusal *Error // see LostCounters
}

// MaxSeries is the most statements that a series takes.
const MaxSeries = 64

// Reset empties the series. It reports whether the connection, which may be nil, could run one now.
func (r *Series) Reset(c *Conn) bool {
	clear(r.stmts)
	if cap(r.args) > 2*maxKeptArgs {
		r.args = nil
	}
	*r = Series{conn: c, stmts: r.stmts[:0], records: r.records[:0], args: r.args[:0]}
	return c != nil && c.runsPlainly()
}

// runsPlainly reports whether cached statements are used, and need no work on the connection before they start.
func (c *Conn) runsPlainly() bool {
	return c.access == ReadWrite && !c.deferring && !c.guard.defined && len(c.refill.stakes) == 0 &&
		c.limited.isCurrent(c) && c.watchlist.isCurrent(c)
}

// Len counts the statements that have been added.
func (r *Series) Len() int { return len(r.stmts) }

// Next returns the compiled statement for a text if it may come next, and otherwise nil. Add stands for its Release.
func (r *Series) Next(sql []byte) *Stmt {
	n := len(r.stmts)
	if n == MaxSeries || len(r.args) > maxKeptArgs || n > 0 && r.stmts[n-1].verb == Commit {
		return nil
	}
	s := r.conn.statements.find(sql)
	if s == nil || s.system || s.private {
		return nil
	}
	var fits bool
	if n == 0 && r.conn.Autocommit() {
		fits = s.verb == Begin || s.verb == BeginWrite
	} else {
		fits = s.verb == Commit || !s.returnsRows && s.isPlainChange()
	}
	if !fits {
		return nil
	}
	return s
}

// isPlainChange reports whether Start would do no more than start it.
func (s *Stmt) isPlainChange() bool {
	c := s.conn
	unwatched := s.watchedUntil > c.watchlist.edition && s.watched == schema.Unwatched && !s.rechecks
	if s.verb != Change || s.counts || !unwatched || s.emptiesObserved() {
		return false
	}
	doubts, _, _ := c.refill.doubts(s) // whose error Start will meet too
	return !doubts
}

// Add appends what Next has returned, with the counters that it is to refuse. The arguments are copied.
func (r *Series) Add(s *Stmt, args []Value) {
	r.stmts = append(r.stmts, s)
	r.records = append(r.records, C.fl_record{
		stmt: address(s.s), args_at: C.int(len(r.args)), args: C.int(len(args)), recompiled: s.recompiled, terms: s.terms(),
	})
	r.args = pack(r.args, args)
	r.refusal, s.lost = cmp.Or(s.lost.Refusal, r.refusal), LostCounters{}
}

// Run returns how many statements have run, and the error of the last. The connection is as if it had started and released each.
func (r *Series) Run() (ran int, err error) { return r.run(0, len(r.stmts)) }

// run takes the statements from one up to another, and returns how far it has come.
func (r *Series) run(from, to int) (reached int, err error) {
	c := r.conn
	c.guard.refusal, c.guard.lostCounter, c.c.watched, c.c.rechecks = "", r.refusal, 0, 0
	before := c.c.total_changes
	rc := C.fl_run_series(address(c.c), &r.records[0], C.int(from), C.int(to), (*C.uint8_t)(unsafe.SliceData(r.args)))
	last := r.stmts[c.SeriesPosition()]
	last.noteRecompiling()
	_, err = last.outcome(rc)
	changedUpTo := c.c.total_changes
	if last.verb == Commit { // what a virtual table writes then is not the session's
		changedUpTo -= r.records[c.SeriesPosition()].written
	}
	c.RowsWritten += max(int64(changedUpTo-before), 0)
	return c.SeriesPosition() + 1, err
}

// SeriesPosition returns which statement of its series the connection is running, or ran last. Any goroutine may ask
// while the connection is open.
func (c *Conn) SeriesPosition() int {
	return int(atomic.LoadInt32((*int32)(unsafe.Pointer(&c.c.position))))
}

// A Tally is what a statement has done.
type Tally struct {
	// Affected is changes() and Written adds the rows of triggers. Both are zero unless it is a Change.
	Affected, Written int64
	Scanned           int64 // see [Stmt.Scanned]
	LastInsertRowID   int64
	Took              time.Duration
}

// Result returns the ith statement that has run, and its tally.
func (r *Series) Result(i int) (*Stmt, Tally) {
	s, record := r.stmts[i], &r.records[i]
	t := Tally{Scanned: scanned(uint32(record.scan_steps)), LastInsertRowID: int64(record.last_rowid), Took: time.Duration(record.took)}
	if s.verb == Change {
		t.Affected, t.Written = int64(record.changes), int64(record.written)
	}
	return s, t
}
