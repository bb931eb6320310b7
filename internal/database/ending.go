package database

import (
	"bytes"

	"github.com/flotilla-db/flotilla/internal/database/stream"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// This file has the executor's part in the rules of package stream: it rolls back, and gives the stream an ending, when
// an error has parted the connection from what its client believes.

// admit reports whether a statement is to run, and otherwise has its answer. script is its request's text, if
// that is a script.
func (x *executor) admit(verb sqlite.Verb, script []byte) (run bool, err error) {
	if x.stream.Ended == stream.NotEnded {
		return true, nil
	}
	run, err = x.stream.Admit(stream.Statement{Verb: verb, Script: script, Steps: x.steps, AfterRefusal: x.refusedOne})
	x.refusedOne = err != nil
	return run, err
}

// statementFailed follows a statement that admit let through. SQLite leaves a transaction open when its COMMIT
// fails, but pools take the stream back without a ROLLBACK, and their later writes would join it.
func (x *executor) statementFailed(verb sqlite.Verb, err error) {
	e, _ := statementError(err)
	commits := verb == sqlite.Commit || verb == sqlite.MayEnd && e != nil && e.Code != "SQLITE_ERROR"
	switch {
	case x.call.System:
	case (verb.IsBegin() || verb == sqlite.Savepoint) && x.autocommit():
		x.giveUp(stream.Unbegun)
	case commits && !x.autocommit() && !x.call.OwnClient:
		x.giveUp(stream.Undone)
	}
	x.refusedOne = x.stream.Ended != stream.NotEnded
}

// requestFailed follows a request of which some statements may not have run.
// was is the stream's ending before it.
func (x *executor) requestFailed(r *hrana.Request, was stream.Ending) {
	s := &x.stream
	// Our own clients ask whether a transaction is open, as a program does of SQLite.
	if x.call.System || x.halt != nil || x.call.OwnClient && s.Ended == stream.NotEnded {
		return
	}
	i := s.IntentOfRequest(r, x.wasOpen)
	switch open := !x.conn.Autocommit(); {
	// A batch that only begins is the first statement of a transaction(), whose error the application may catch.
	case open && x.began && (i.Ends || r.Type == hrana.Sequence):
		x.giveUp(stream.Undone)
	case open && (i.Ends || x.call.client().MissesErrorsOf(r)):
		x.giveUp(stream.Failed)
	case open:
	case s.Ended == stream.Failed && x.began:
		s.Ended = stream.Undone
	case s.Ended == stream.Unbegun && (was != stream.Unbegun && !i.Opens || s.AwaitsBegin):
		s.Ended = stream.Over
	case i.Opens && s.Ended == stream.Committed:
		s.Ended, s.Mark = stream.Mixed, stream.Unmarked
	case x.began && r.Type == hrana.Batch: // which has a ROLLBACK for this case
	case i.Opens && !s.Ended.Believed() && !s.AwaitsBegin:
		x.giveUp(stream.Undone)
	}
}

// giveUp rolls back the open transaction, if there is one, and refuses the rest of it.
func (x *executor) giveUp(e stream.Ending) {
	if x.halt == nil && !x.conn.Autocommit() {
		x.conn.Rollback()
		_ = x.settle(sqlite.Rollback, true, nil) // which is x.halt
		x.emptyCommit = stream.Step{}
	}
	x.stream.Ended, x.refusedOne = e, true
}

var errForeignEnd = &sqlite.Error{Code: hrana.CodeOutcomeUnknown,
	Message: "the baton was not issued for this database, or is from before a rescue or a change of secret, so the stream " +
		"cannot tell whether its transaction has committed; open a new stream, and look in the database"}

// asksAboutForeignBaton is for a call whose baton is refused. That must not pass for the end of a transaction that may
// have committed.
func asksAboutForeignBaton(p *hrana.Pipeline) bool {
	s := stream.Peek(p.Baton)
	s.TakeMark(p)
	i := s.Intent(p)
	return i.MayEnd && s.AsksOutcome(i)
}

// loseTransactionOf is for a malformed call, whose answer has no baton to mark. No COMMIT may go on without it.
func (t *tenant) loseTransactionOf(x *executor, j *job) {
	var s stream.State
	if x.batons.Decode(&s, hrana.FindBaton(bytes.NewReader(j.Body), 2*stream.MaxStoredBytes), j.Group) != nil || s.Step.CommitRow == 0 {
		return
	}
	s.Mark = stream.Gap
	if r, _ := t.snapshots.unpark(&s, j); r != nil {
		r.unlock()
	}
	if t.txn != nil && t.txn.step == s.Step {
		t.lose(callFailed)
	}
}
