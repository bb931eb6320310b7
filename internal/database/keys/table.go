// Package keys owns the reserved tables in which a database remembers what it has applied, so that nothing
// is applied twice: the idempotency keys of calls, with their results; the commits of interactive transactions;
// and the keys that callers give those.
//
// It guarantees:
//
//  1. A row is written on the connection that did the work, before that is sealed. So it is in the same
//     delta, and survives exactly what the work survives.
//  2. A key or a commit is remembered for a day. A result is given out only for Options.Lifetime, and one
//     that has rows only to the token that made it.
//  3. No wrong clock ends a key's protection.
//
// It knows nothing of streams, turns or Raft. Its caller holds the write lock from a look to the record that follows.
package keys

import (
	"cmp"
	"math"
	"time"

	"github.com/flotilla-db/flotilla/internal/database/keys/spent"
	"github.com/flotilla-db/flotilla/internal/database/staged"
	"github.com/flotilla-db/flotilla/internal/pages"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// Options are what all the tables of a node share.
type Options struct {
	// Now reads a clock that never jumps, and Boot tells that clock from any other process's.
	Now  func() time.Duration
	Boot uint32
	// Lifetime is how long a result lasts.
	Lifetime time.Duration
	// MaxResultSize is the limit of a response.
	MaxResultSize int
	// AllowsFourth reports whether every node can read a format.OwnedKeyRow, and all the phrases of a result.
	AllowsFourth func() bool
	// Spare is for a second connection to a writer's head.
	Spare sqlite.Options
}

// offline is for work on a file that gives no result out, and records none.
var offline = &Options{Now: func() time.Duration { return 0 }, AllowsFourth: func() bool { return false }}

// A Table is one connection's view of the table that row.go describes. It reads that only once it is asked
// something, and nothing else may write it meanwhile. After an error of a method that writes, the Table must be
// dropped, and the connection's changes undone.
type Table struct {
	options *Options
	conn    *sqlite.Conn
	head    *pages.Head  // nil for a reader
	file    *staged.File // conn's, if that can stage
	maxSize int64        // of the database, as conn has it
	spare   *sqlite.Conn // see query
	onSpare bool         // until closeSpare, also outside a transaction

	opened    bool // the next four are known, and spent can be used
	exists    bool
	hasUndone bool
	last      int64            // the newest row
	offset    int64            // the table's clock less Options.Now
	index     map[uint64]int64 // the low half of a key's hash, to its row; nil until needed
	expireAt  int64            // no row is worth deleting before then
	expireBy  int64            // while more have expired than one call deletes, the row that brings expireAt forward
	spent     spent.Set

	claim claim

	// These are explained in staging.go.
	unsealedFrom int64 // the first row since Sealed, if there is any
	undated      bool  // the last row was found to be a mark
}

// ForWriter returns the view of the connection that writes head, through file unless that is nil.
func ForWriter(o *Options, conn *sqlite.Conn, head *pages.Head, file *staged.File) *Table {
	return &Table{options: o, conn: conn, head: head, file: file}
}

// ForReader returns the view of a connection that is in no transaction. It records nothing.
func ForReader(o *Options, conn *sqlite.Conn) *Table { return &Table{options: o, conn: conn} }

// OnlyChangesRows reports whether a key that is recorded within a second will need no new table.
func (t *Table) OnlyChangesRows() bool {
	mayExpire := t.expireBy != 0 || t.expiryDue(t.uptime()+t.offset+time.Second.Milliseconds())
	return t.opened && t.exists && (t.spent.Exists() || !mayExpire)
}

// Memory returns about how much the view holds between calls.
func (t *Table) Memory() int64 {
	const perKey = 32
	return perKey*int64(len(t.index)) + t.spent.Memory()
}

// A Slack is how far a row may take a database beyond its size limit.
type Slack int64

// A full database must still take the calls that make room in it. The rows of calls that changed nothing must not use
// all of their slack up. And rows that expire make room only if their fingerprints can be kept, so those go further still.
const (
	AfterChange   Slack = 256 << 10
	AfterNoChange       = AfterChange / 2
	forUpkeep           = AfterChange * 2
)

// LimitSize sets the connection's limit on the size of the database, unless it has that already.
func (t *Table) LimitSize(size int64) error {
	if size == t.maxSize {
		return nil
	}
	err := t.conn.LimitSize(size)
	if err == nil {
		t.maxSize = size
	}
	return err
}

// beyondLimit lets work take the database so far beyond its size limit.
func (t *Table) beyondLimit(slack Slack, work func() error) error {
	err := t.conn.LimitSize(min(t.maxSize, math.MaxInt64-int64(slack)) + int64(slack))
	if err == nil {
		err = work()
	}
	if err == nil {
		err = t.conn.LimitSize(t.maxSize)
	}
	return err
}

// query runs Flotilla's own SQL. While the connection is in a tenant's transaction it can only
// read, and does so on a spare: the transaction may have used up the connection's memory, and an
// error could roll it back. But once the call has committed to a draft, only the connection sees a whole database.
func (t *Table) query(sql string, row func(*sqlite.Stmt), args ...sqlite.Value) (err error) {
	conn := t.conn
	if !conn.Autocommit() || t.onSpare {
		if t.file != nil && t.file.HasCommit() {
			return sqlite.ReadAside(conn, sql, args, row)
		}
		if t.spare == nil {
			readOnly := struct{ sqlite.Source }{t.head}
			if t.spare, err = sqlite.Open(readOnly, t.options.Spare); err != nil {
				return err
			}
		}
		conn = t.spare
	}
	conn.SetAccess(sqlite.System)
	conn.StartClock(0)
	err = conn.QueryPrivate(sql, args, row)
	if fault := conn.Fault(); fault != nil {
		return fault
	}
	return err
}

// closeSpare must come before the head next changes.
func (t *Table) closeSpare() {
	if t.onSpare = false; t.spare != nil {
		t.spare.Close()
		t.spare = nil
	}
}

func (t *Table) uptime() int64 { return t.options.Now().Milliseconds() }

func (t *Table) open() error {
	if t.opened {
		return nil
	}
	t.spent = spent.New(t.query)
	err := t.query(findKeys+" OR name = '"+undoneTable+"'", func(row *sqlite.Stmt) {
		t.exists, t.hasUndone = t.exists || row.Text(0) == TableName, t.hasUndone || row.Text(0) == undoneTable
	})
	if err == nil && t.exists {
		// The clock goes on from the last row. The time since counts only if this process timed it.
		err = t.query(lastKey, func(row *sqlite.Stmt) {
			since := t.uptime()
			if r, ok := parseRecord(row.Column(1).Bytes); ok && r.boot == t.options.Boot {
				since = int64(r.uptime)
			}
			t.offset, t.last = row.Column(0).Int-since, row.Column(2).Int
		})
	}
	t.opened = err == nil
	return err
}

// add appends a row for a record and its result, and retires old rows if that is due.
func (t *Table) add(hash uint64, r record, result, scratch []byte, slack Slack) error {
	if err := t.open(); err != nil {
		return err
	}
	uptime := t.uptime()
	r.boot, r.uptime, r.wall = t.options.Boot, uint64(uptime), uint64(time.Now().UnixMilli())
	encoded, now := t.encode(&r, result, scratch), uptime+t.offset

	err := t.appendRecord(hash, now, encoded)
	if e, ok := err.(*sqlite.Error); ok && e.Code == sqlite.CodeFull {
		if err = nil; t.exists {
			err = t.expire(now)
		}
		if err == nil {
			err = t.beyondLimit(slack, func() error { return t.appendRecord(hash, now, encoded) })
		}
	}
	if err != nil || !t.expiryDue(now) {
		return err
	}
	return t.expire(now)
}

func (t *Table) appendRecord(hash uint64, now int64, encoded []byte) error {
	if !t.exists {
		if err := t.query(Create, nil); err != nil {
			return err
		}
		t.exists = true
	}
	if endsSpan(t.last + 1) {
		if err := t.appendSummary(now); err != nil {
			return err
		}
	}
	return t.appendRow(hash, now, encoded)
}

func (t *Table) appendRow(hash uint64, now int64, encoded []byte) error {
	err := t.query(insertKey, nil, sqlite.Int(t.last+1), sqlite.Int(int64(hash)),
		sqlite.Int(now), sqlite.Value{Type: sqlite.Blob, Bytes: encoded})
	if err == nil {
		t.last++
		t.unsealedFrom = cmp.Or(t.unsealedFrom, t.last)
	}
	return err
}
