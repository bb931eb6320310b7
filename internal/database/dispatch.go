package database

import (
	"github.com/flotilla-db/flotilla/internal/database/stream"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

// dispatch takes a call through these steps, in order. Each returns true if it has dealt with the call: has answered it,
// held it for the turn's commit, or put it in a line from which it will be dispatched again.
func (t *tenant) dispatch(x *executor, j *job) {
	if t.dropUnwanted(j) || t.checkToken(j) || t.checkTicket(j) || t.bulk.yieldUnread(j) || t.load(x, j) || t.sharing.prepare(x, j) {
		return
	}
	if t.refuseStock(x, j) || t.continueTransaction(x, j) || t.settleAttempts(j) {
		return
	}
	done, writeRefusal := t.admit(x, j)
	if done || t.answerRepeat(x, j) {
		return
	}
	t.place(x, j, writeRefusal)
}

// checkToken deals with a call whose token has ended, or whose database is suspended.
func (t *tenant) checkToken(j *job) bool {
	// A leader that has been deposed would refuse a token from after a revocation that it has missed,
	// the tokens and batons of the name's next database, and calls from after the end of a suspension.
	mayMisjudge := j.newerThan(t.cutoff(t.settings)) || t.mayNotWrite(j)
	if mayMisjudge && t.confirmFirst(j) {
		return true
	}
	j.cutoff = t.cutoff(t.settings)
	reply, refused := t.refuseToken(j, t.settings)
	if refused {
		t.answer(j, reply)
	}
	return refused
}

// load decodes a call into the executor, and deals with it if that fails.
func (t *tenant) load(x *executor, j *job) bool {
	err := x.load(j)
	if err == nil {
		return false
	}
	reply, short := shortage(err)
	switch foreignBaton := err == stream.ErrBaton; {
	case foreignBaton && t.confirmFirst(j):
		return true
	case foreignBaton && asksAboutForeignBaton(&x.pipeline):
		reply = Reply{Status: OK, Body: Failure(j.Call, errForeignEnd.Code, errForeignEnd.Message)}
	case !short:
		reply = Reply{Status: BadRequest, Message: err.Error()}
		t.loseTransactionOf(x, j)
	}
	t.answer(j, reply)
	return true
}

// continueTransaction deals with a call that is the next step of an open transaction, wherever that is. Any other
// transaction that its baton names can no longer commit afterwards.
func (t *tenant) continueTransaction(x *executor, j *job) bool {
	s := &x.stream
	if t.hasTransaction(s.Left) {
		t.lose(callFailed)
	}
	j.recorded = s.Step.CommitRow != 0 // it gets the transaction's next step, or its fate
	// A transaction on a snapshot needs no majority, but only the present leader knows that the token has
	// not been revoked, nor the database deleted.
	if s.Home != "" && t.confirmFirst(j) {
		return true
	}
	if t.refer(s, j) || t.continueOnReader(x, j) {
		return true
	}
	if !t.hasTransaction(s.Step.Txn) {
		return false
	}
	switch {
	case t.txn.step != s.Step || s.Mark != stream.Unmarked:
		t.lose(causeOfMismatch(s))
	case t.txn.cutoff != 0 && t.txn.cutoff != t.cutoff(t.settings):
		t.lose(tokenRevoked)
	case t.mayNotWrite(j):
		t.lose(wasSuspended)
	default: // a transaction was admitted when it began, and refusing it now would only prolong it
		if !x.pipeline.Closes() { // as a node does for a client that has hung up, and is going to repeat its BEGIN
			t.waiting.answered.add(t.txn)
		}
		t.write(x, j, nil)
		return true
	}
	return false // the call will be told that its transaction is lost
}

func (t *tenant) hasTransaction(id uint64) bool { return t.txn != nil && t.txn.step.Txn == id }

// admit deals with a call that the node cannot take now. For any other it returns why that may only read, if it may not write.
func (t *tenant) admit(x *executor, j *job) (done bool, writeRefusal error) {
	writeRefusal = t.leadership.AdmitInPlace()
	if t.mayNotWrite(j) {
		writeRefusal = errSuspended
	}
	if writeRefusal == nil && t.txn == nil {
		writeRefusal = t.foreseeGrowth(x, j)
	}
	if writeRefusal == nil && t.txn == nil && x.seemsToWrite() {
		if t.bulk.yield(j) {
			return true, nil
		}
		writeRefusal = t.bulk.throttle(j)
	}
	if writeRefusal == nil {
		return false, nil
	}
	err := t.leadership.Admit(false)
	if err != nil {
		t.answer(j, refusal(err))
	}
	return err != nil, writeRefusal
}

// answerRepeat deals with a call whose key is known, or whose transaction has ended with a result for it: see outcome.go.
func (t *tenant) answerRepeat(x *executor, j *job) bool {
	if j.Key != "" && t.replayKey(j) {
		return true
	}
	s := x.stream.Step
	return s.CommitRow != 0 && (t.replayCommit(j, s) || t.recordsTermsFirst(x, j))
}

// place runs a call on the writer or a reader, or has it wait for the transaction that has the write lock.
func (t *tenant) place(x *executor, j *job, writeRefusal error) {
	switch locked := t.txn != nil; {
	case locked && x.needsLock(j):
		t.waiting.push(j, x.pipeline.Closes())
	case t.placeKnownRead(x, j):
	case locked:
		t.divert(j)
	case j.unrecorded != nil:
		t.recordAlone(j, j.unrecorded)
	case t.bulk.mayGetStuck(x, j):
		t.divert(j)
	default:
		t.write(x, j, writeRefusal)
	}
}

// confirmFirst reports whether a call must wait for a majority to confirm this leader, and come again.
// Its transaction is not touched, and so outlives a failure of this.
func (t *tenant) confirmFirst(j *job) bool {
	switch {
	case j.admitted:
		return false
	case t.leadership.Admit(false) == multiraft.ErrNoQuorum:
		t.answer(j, refusal(multiraft.ErrNoQuorum))
	default:
		t.hold(j, nil)
	}
	return true
}
