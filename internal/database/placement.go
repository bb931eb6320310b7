package database

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// This file has an executor's part in scheduling: where a call should run, and where the transaction
// that it leaves open may wait for the next. What the stream itself may do next is in state.go.

// verbs yields the verbs of the call's statements, as far as a glance at it shows them.
func (x *executor) verbs(yield func(sqlite.Verb) bool) {
	for i := range x.pipeline.Requests {
		r := &x.pipeline.Requests[i]
		if !yield(sqlite.VerbOf(r.Stmt.SQL)) {
			return
		}
		for k := range r.Steps {
			if !yield(sqlite.VerbOf(r.Steps[k].Stmt.SQL)) {
				return
			}
		}
	}
}

// seemsToWrite spares most writers a futile attempt on a reader.
func (x *executor) seemsToWrite() bool {
	for verb := range x.verbs {
		if verb == sqlite.Change || verb == sqlite.BeginWrite {
			return true
		}
	}
	return false
}

// seemsToBegin does the same for calls that leave a transaction open which may write.
func (x *executor) seemsToBegin() (open bool) {
	if x.call.ReadOnly || x.pipeline.Closes() {
		return false
	}
	for verb := range x.verbs {
		open = verb == sqlite.Begin || open && verb != sqlite.Commit
	}
	return open
}

// onlyBegan reports whether the call has a BEGIN, and nothing else that looks at the database.
func (x *executor) onlyBegan() bool {
	i := x.stream.intent(&x.pipeline)
	return i.Statements == 1 && i.Begins() && !slices.ContainsFunc(x.pipeline.Requests, func(r hrana.Request) bool {
		return r.Type == hrana.Describe || r.Type == hrana.CloseSQL // after which an id may mean another text
	})
}

// end decides what becomes of a transaction that is still open, and updates the stream.
func (x *executor) end() *transaction {
	x.leftOpen = x.halt == errNeedsReader && !x.conn.Autocommit() && !x.readOnly() && !x.call.System
	// A snapshot may be too old for a first statement that is yet to be sent.
	mayStay := x.pinned && (x.txn != nil || x.first.txn != 0) && x.phase != justBegun
	movable := !x.readOnly() && !x.call.System && !x.savepoints && !x.conn.Defers() &&
		(x.canDivert && !x.noWrites || mayStay) && !x.conn.Writing()
	needsSnapshot := x.halt == nil && x.readOnly() && x.phase == justBegun && !x.conn.Autocommit()
	if x.halt == nil && !x.conn.Autocommit() && !needsSnapshot {
		if x.readOnly() && x.canDivert {
			x.halt = errNeedsReader // where it will hold up nobody
		} else if !x.readOnly() && x.noWrites && !movable {
			x.halt = errNeedsWriter
		}
	}
	if x.halt != nil || needsSnapshot {
		x.conn.Rollback()
	}
	x.stream.session, x.stream.step, x.stream.home = x.conn.Leave(), step{}, ""
	x.stream.missedKeysOff = x.stream.missedKeysOff && x.stream.session.IgnoredKeysOff && !x.call.OldNodes
	if x.stream.needsSnapshot = needsSnapshot; needsSnapshot {
		x.stream.step.txn = rand.Uint64() | 1
	} else {
		x.stream.opening = ""
	}
	if x.halt != nil || x.conn.Autocommit() {
		return nil
	}
	next := step{txn: rand.Uint64() | 1}
	switch {
	case x.txn != nil:
		next = x.txn.step
		next.number++
	case x.readOnly():
	case x.pinned:
		next = x.first
	default:
		if next, x.halt = x.firstStep(); x.halt != nil {
			x.conn.Rollback()
			return nil
		}
	}
	if x.stream.step = next; x.pinned || x.readOnly() {
		x.stream.home = x.m.options.Node
	}
	return &transaction{
		step: next, readOnly: x.readOnly(), onlyBegun: x.phase == justBegun,
		movable: movable, idleFrom: x.m.now(), deadline: x.deadline(),
		pooled: x.stream.client == GoDriver && x.pipeline.Baton == nil, pooledBy: x.call.Token.Digest,
	}
}

// deadline is that of the transaction which the call leaves open.
func (x *executor) deadline() time.Duration {
	switch {
	case x.txn != nil:
		return x.txn.deadline
	case x.call.System:
		return 0
	}
	return x.m.now() + x.m.options.MaxTransactionTime
}

// firstStep is that of a transaction which may write to the database as it is now.
func (x *executor) firstStep() (s step, err error) {
	if s.txn = rand.Uint64() | 1; !x.call.System { // Flotilla never repeats its own COMMIT
		x.stay()
		s.commitRow, err = x.keys.nextRow()
	}
	return s, err
}

// stay keeps the call where it is, however long it takes.
func (x *executor) stay() {
	x.canDivert = false
	x.conn.SetImpatient(false)
}
