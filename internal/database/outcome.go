package database

import (
	"github.com/flotilla-db/flotilla/internal/database/keys"
	"github.com/flotilla-db/flotilla/internal/database/stream"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// Several attempts at one piece of work may be under way, and arrive in any order. They get one
// outcome between them:
//
//   - The first result under a key is recorded, be it an error, and answers every other attempt.
//     A result that cannot be recorded is not given. Only a successful read needs no record.
//   - A transaction is said to be lost only once it can no longer commit, and the key table shows
//     that it has not.
//   - A call for which the table cannot be read learns nothing.

// replayKey reports whether it has dealt with a call, because its key is known or cannot be read.
func (t *tenant) replayKey(j *job) bool {
	if j.keyUse == keysTransaction {
		return t.refuseCommittedKey(j)
	}
	var m keys.Match
	var result []byte
	err := t.connect()
	if err == nil {
		m, result, err = t.keys.Find(j.Key, j.identity())
	}
	switch {
	case err != nil:
		t.cannotCheck(j, "an earlier call with this key was applied", err)
	case m == keys.NoResult:
		j.recorded = true
		t.holdOr(j, Failure(j.Call, hrana.CodeKeyExpired, "an earlier call had this key, and its result "+
			"is no longer kept, has rows that were for another token, or the database has been restored to before it. "+
			"This one was not run; look in the database for what that one did"), Unknown)
	case m == keys.SameBody && !j.ReadOnly: // the result is a writer's, and may hold rows that it deleted
		t.replay(j, result)
	case m != keys.Absent:
		t.holdOr(j, Failure(j.Call, hrana.CodeKeyMismatch,
			"the key was used with a different request; use a new key for each"), NotApplied)
	default:
		return false
	}
	return true
}

// refuseCommittedKey is replayKey for the BEGIN of a transaction. If that has to wait for the lock, it is asked again.
func (t *tenant) refuseCommittedKey(j *job) bool {
	var found, undone bool
	err := t.connect()
	if err == nil {
		found, err = t.keys.HasCommitted(j.Key)
	}
	if err == nil && found {
		undone, err = t.keys.IsUndone(j.Key)
	}
	switch {
	case err != nil:
		t.cannotCheck(j, "a transaction with this key has committed", err)
	case undone:
		j.recorded, j.staysInLine = true, true
		t.holdOr(j, Failure(j.Call, hrana.CodeKeyUndone, "a transaction with this key has committed, and a restore of the "+
			"database has taken it back. This one was not begun; if the work is to be done again, give it a new key"), NotApplied)
	case found:
		t.m.metrics.replays.Inc()
		j.recorded, j.staysInLine = true, true
		t.holdOr(j, Failure(j.Call, hrana.CodeKeyCommitted, "a transaction with this key has committed, so this one was "+
			"not begun"), Unknown)
	default:
		return false
	}
	return true
}

var endingOf = [...]stream.Ending{keys.NotCommitted: stream.Lost, keys.Committed: stream.Committed, keys.GivenUp: stream.Mixed}

// replayCommit finds out how the transaction of a call ended, which is no longer open. It reports
// whether it has dealt with the call.
func (t *tenant) replayCommit(j *job, s stream.Step) bool {
	var result []byte
	err := t.connect()
	if err == nil {
		var outcome keys.Outcome
		outcome, result, err = t.keys.FindCommit(s.Commit(), j.identity())
		j.ended = endingOf[outcome]
	}
	switch {
	case err != nil:
		t.cannotCheck(j, "the stream's transaction committed", err)
	case result != nil:
		t.replay(j, result)
	default:
		return false
	}
	return true
}

func (t *tenant) replay(j *job, result []byte) {
	t.m.metrics.replays.Inc()
	j.recorded, j.staysInLine, j.message = true, true, Replayed
	t.holdOr(j, result, Unknown) // an earlier attempt may well have been applied
}

func (t *tenant) cannotCheck(j *job, whether string, err error) {
	if err == sqlite.ErrShared {
		t.fail(j, err)
		return
	}
	if t.conn != nil && t.conn.Fault() != nil {
		t.disconnect()
	}
	e, ok := statementError(t.reportPanic(err))
	if !ok {
		t.abandon(j, err)
		return
	}
	t.holdOr(j, Failure(j.Call, hrana.CodeOutcomeUnknown,
		"cannot tell whether "+whether+": "+e.Message), Unknown)
}

// failure is the response to a call that ran, and failed as a whole.
func (j *job) failure(e *sqlite.Error) []byte {
	if j.ended == stream.Committed && !j.Intent().Begins() {
		return Failure(j.Call, stream.ErrCommitted.Code, stream.ErrCommitted.Message)
	}
	return Failure(j.Call, e.Code, e.Message)
}

// recordAlone records and answers a keyed call that has changed nothing. No transaction is open.
func (t *tenant) recordAlone(j *job, result []byte) {
	if err := t.leadership.Admit(true); err != nil {
		t.answer(j, refusal(err))
		return
	}
	if !t.debts.mayHold(j, result) {
		t.answer(j, notApplied(noMemory))
		return
	}
	t.head.Mark()
	err := t.connect()
	if err == nil {
		err = t.recordKey(j, result, nil, keys.AfterNoChange)
	}
	if err == nil {
		j.wrote, j.recorded = true, true
		t.hold(j, result)
		return
	}
	t.undo()
	if e, ok := statementError(err); ok {
		t.answer(j, notApplied("the result cannot be recorded under its key: "+e.Message))
	} else {
		t.abandon(j, err)
	}
}
