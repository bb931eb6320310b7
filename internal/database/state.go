package database

import "github.com/flotilla-db/flotilla/internal/sqlite"

// A phase says what becomes of a stream's next statement in the call that is running. Between calls
// the baton and the [transaction] say it.
//
//	underWay ◀──▶ justBegun
//	    └─ its transaction on a snapshot ends ─▶ outdated, or mustReturn
//	any ─ close ─▶ closed
type phase uint8

const (
	underWay phase = iota // it runs
	// It runs, as the first of a deferred or read-only transaction, which has seen nothing so far.
	justBegun
	// It is refused, since the transaction that the snapshot was kept for has ended.
	outdated
	// The same, but that transaction was movable, so the writer can run the whole call instead.
	mustReturn
	closed // it is refused, as is any other request
)

func (p phase) isOutdated() bool { return p == outdated || p == mustReturn }

// streamState is what a call's statements have made of their stream. It knows nothing of where they run.
type streamState struct {
	phase       phase
	readOnlyTxn bool // the open transaction began with READONLY
	savepoints  bool // this call has given it some
}

// stateOf is the state at the start of a call that continues txn, which may be nil.
func stateOf(txn *transaction) (s streamState) {
	if txn == nil {
		return s
	}
	if s.readOnlyTxn = txn.readOnly; txn.onlyBegun {
		s.phase = justBegun
	}
	return s
}

// follow comes after each statement. ended says that it has ended the transaction that was open.
func (s *streamState) follow(verb sqlite.Verb, wasInTxn, ended bool, err error) {
	switch {
	case s.phase.isOutdated():
	case !wasInTxn && (verb == sqlite.Begin || verb == sqlite.BeginReadOnly || verb == sqlite.Savepoint):
		s.phase = justBegun
	default:
		s.phase = underWay
	}
	s.savepoints = verb == sqlite.Savepoint || s.savepoints && !ended
	s.readOnlyTxn = verb == sqlite.BeginReadOnly && err == nil || s.readOnlyTxn && !ended
}

// leaveSnapshot comes after the statement that has ended a transaction on a snapshot.
func (s *streamState) leaveSnapshot(movable bool) {
	if s.phase = outdated; movable {
		s.phase = mustReturn
	}
}
