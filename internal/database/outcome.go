package database

import (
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
	var m match
	var result []byte
	err := t.connect()
	if err == nil {
		m, result, err = t.keys.findKey(&j.Call)
	}
	switch {
	case err != nil:
		t.cannotCheck(j, "an earlier call with this key was applied", err)
	case m == noResult:
		j.recorded = true
		t.holdOr(j, Failure(j.Call, hrana.CodeKeyExpired, "an earlier call had this key, and its result "+
			"is no longer kept, or the database has been restored to before it. "+
			"This one was not run; look in the database for what that one did"), Unknown)
	case m == sameBody && !j.ReadOnly: // the result is a writer's, and may hold rows that it deleted
		t.replay(j, result)
	case m != noRow:
		t.holdOr(j, Failure(j.Call, "IDEMPOTENCY_MISMATCH",
			"the key was used with a different request; use a new key for each"), NotApplied)
	default:
		return false
	}
	return true
}

// replayCommit finds out how the transaction of a call ended, which is no longer open. It reports
// whether it has dealt with the call.
func (t *tenant) replayCommit(j *job, s step) bool {
	var result []byte
	err := t.connect()
	if err == nil {
		j.ended, result, err = t.keys.findCommit(s, j.Body)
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

// recordsKey reports whether the call's result belongs under its key, unless it is a successful
// read. A read-only token must not be able to fill a database, or take a key from a writer.
func (j *job) recordsKey() bool { return j.Key != "" && !j.ReadOnly }

// failure is the response to a call that ran, and failed as a whole.
func (j *job) failure(e *sqlite.Error) []byte {
	if j.ended == committed && !j.Intent().Begins() {
		return Failure(j.Call, errCommitted.Code, errCommitted.Message)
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
		err = t.keys.recordKey(&j.Call, j.keptResult(result), nil, idleSlack)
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
