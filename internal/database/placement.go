package database

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/database/stream"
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

// needsLock reports whether the call would only come back from a reader.
func (x *executor) needsLock(j *job) bool {
	return j.needsWriter || x.seemsToWrite() || x.seemsToBegin()
}

// onlyBegan reports whether the call has a BEGIN, and nothing else that looks at the database.
func (x *executor) onlyBegan() bool {
	i := x.stream.Intent(&x.pipeline)
	return i.Statements == 1 && i.Begins() && !slices.ContainsFunc(x.pipeline.Requests, func(r hrana.Request) bool {
		return r.Type == hrana.Describe || r.Type == hrana.CloseSQL // after which an id may mean another text
	})
}

// end decides what becomes of a transaction that is still open, and updates the stream.
func (x *executor) end() *transaction {
	open, readOnly := !x.conn.Autocommit(), x.readOnly()
	x.leftOpen = open && x.halt == errNeedsReader && !readOnly && !x.call.System
	movable := open && x.movable()
	needsSnapshot := false
	switch {
	case !open || x.halt != nil:
	case readOnly && x.phase == justBegun:
		needsSnapshot = true
	case readOnly && x.canDivert:
		x.halt = errNeedsReader // where it will hold up nobody
	case !readOnly && x.noWrites && !movable:
		x.halt = errNeedsWriter
	}
	if x.halt != nil || needsSnapshot {
		x.conn.Rollback()
	}
	x.leaveStream(needsSnapshot)
	if x.halt != nil || x.conn.Autocommit() {
		return nil
	}
	if x.stream.Step, x.halt = x.nextStep(); x.halt != nil {
		x.conn.Rollback()
		return nil
	}
	if x.pinned || readOnly {
		x.stream.Home = x.m.options.Node
	}
	return &transaction{
		step: x.stream.Step, readOnly: readOnly, onlyBegun: x.phase == justBegun,
		movable: movable, idleFrom: x.m.now(), deadline: x.deadline(),
		client: x.guard.Transaction(),
	}
}

// movable reports whether the open transaction may write later, and can wait for that on a snapshot: see deferred.go.
func (x *executor) movable() bool {
	if x.readOnly() || x.call.System {
		return false
	}
	mayLeaveWriter := x.canDivert && !x.noWrites
	// A snapshot may be too old for a first statement that is yet to be sent.
	mayStayOnReader := x.pinned && (x.txn != nil || x.first.Txn != 0) && x.phase != justBegun
	if !mayLeaveWriter && !mayStayOnReader {
		return false
	}
	needsItsConnection := x.savepoints || x.conn.Defers() || x.conn.Writing()
	return !needsItsConnection
}

// leaveStream takes the session off the connection, and leaves the stream in no transaction, unless in one that lives
// in its baton alone.
func (x *executor) leaveStream(needsSnapshot bool) {
	s := &x.stream
	s.Session, s.Step, s.Home = x.conn.Leave(), stream.Step{}, ""
	s.MissedKeysOff = s.MissedKeysOff && s.Session.IgnoredKeysOff
	if s.NeedsSnapshot = needsSnapshot; needsSnapshot {
		s.Step.Txn = rand.Uint64() | 1
	} else {
		s.Opening = ""
	}
}

// nextStep is what the next call of the open transaction must say.
func (x *executor) nextStep() (stream.Step, error) {
	switch {
	case x.txn != nil:
		next := x.txn.step
		next.Number++
		return next, nil
	case x.readOnly():
		return stream.Step{Txn: rand.Uint64() | 1}, nil
	case x.pinned:
		return x.first, nil
	}
	return x.firstStep()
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
func (x *executor) firstStep() (s stream.Step, err error) {
	if s.Txn = rand.Uint64() | 1; !x.call.System { // Flotilla never repeats its own COMMIT
		x.stay()
		s.CommitRow, err = x.keys.NextRow()
	}
	return s, err
}

// stay keeps the call where it is, however long it takes.
func (x *executor) stay() {
	x.canDivert = false
	x.conn.SetImpatient(false)
}
