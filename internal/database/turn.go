package database

import (
	"errors"
	"time"

	"github.com/flotilla-db/flotilla/internal/buffers"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/prefetch"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// runTurn runs queued calls back to back, and commits all that they wrote as one delta.
func (t *tenant) runTurn(x *executor, start, maxWait time.Duration) {
	t.settings = t.leadership.Settings()
	t.head.BeforeWaiting(x.beforeWaiting)
	// Unless this database had the last turn too, nothing of it is in the processor's cache.
	cold := x.lastGroup != t.group
	if x.lastGroup = t.group; cold {
		t.prefetch()
	}
	t.dropStandIn()
	t.dropEndedTransaction()
	t.expireTransaction(start)
	for now := start; t.hasRunnable() && t.headState == headSound; {
		if now-start > turnTime || t.head.Unsealed() > turnBytes {
			break
		}
		j := t.next(now)
		if now-j.arrived > maxWait {
			t.answer(j, notApplied(waitedTooLong))
			now = t.m.now()
			continue
		}
		t.waitedForMemory = 0
		before, diskWaits := t.head.Unsealed(), x.diskWaits
		if t.dispatchSafely(x, j); t.conn != nil {
			t.conn.Unreserve()
			t.head.Pause()
		}
		began := now
		if now = t.m.now(); x.conn != nil && !x.noWrites { // a refusal tells nothing
			changed := max(t.head.Unsealed()-before, 0)
			t.bulk.noteCall(now, t.conn == nil || changed > bulkBytes ||
				now-began > bulkTime && x.diskWaits == diskWaits, changed)
		}
		if x.reset(); t.bulk.yielding() {
			break
		}
	}
	t.commit()
	t.large.dateKeys()
	// Its pages would be as cold by its next turn, and the head has them too. A transaction
	// will be back much sooner.
	if cold && t.conn != nil && t.txn == nil {
		t.conn.DropPages()
	}
}

func (t *tenant) prefetch() {
	prefetch.Value(t)
	prefetch.Value(t.keys)
	prefetch.Value(t.head)
	prefetch.Value(t.conn)
	next := t.queue.first(fullTurn)
	for _, j := range next {
		prefetch.Value(j)
	}
	if t.head.Prefetch(); t.conn != nil {
		t.conn.Prefetch()
	}
	for _, j := range next {
		prefetch.Slice(j.Body[:min(len(j.Body), 2<<10)])
	}
}

const waitedTooLong = "the call waited too long behind other work on its database or node; retry"

func (t *tenant) hasRunnable() bool {
	return t.queue.len() > 0 || t.txn == nil && t.waiting.len() > 0
}

func (t *tenant) next(now time.Duration) *job {
	if t.txn == nil && t.waiting.len() > 0 {
		return t.waiting.next(now)
	}
	return t.queue.pop()
}

// dispatch decides where a call runs.
func (t *tenant) dispatch(x *executor, j *job) {
	// A leader that has been deposed would refuse a token from after a revocation that it has missed,
	// the tokens and batons of the name's next database, and calls from after the end of a suspension.
	if (j.newerThan(t.cutoff(t.settings)) || t.mayNotWrite(j)) && t.confirmFirst(j) {
		return
	}
	j.cutoff = t.cutoff(t.settings)
	if r, bad := t.refuseToken(j, t.settings); bad {
		t.answer(j, r)
		return
	}
	if t.checkTicket(j) {
		return
	}
	if err := x.load(j); err != nil {
		if err == errBaton && t.confirmFirst(j) {
			return
		}
		reply, short := shortage(err)
		if err == errBaton && asksAboutForeignBaton(&x.pipeline) {
			reply = Reply{Status: OK, Body: Failure(j.Call, errForeignEnd.Code, errForeignEnd.Message)}
		} else if !short {
			reply = Reply{Status: BadRequest, Message: err.Error()}
			t.loseTransactionOf(x, j)
		}
		t.answer(j, reply)
		return
	}
	s := x.stream.step
	if j.hangsUpLate(s, t.txn) {
		t.answer(j, notApplied("the transaction has gone on"))
		return
	}
	if partedFromItsBegin(t, x, j) {
		return
	}
	if t.txn != nil && t.txn.step.txn == x.stream.left {
		t.disconnect()
	}
	j.recorded = s.commitRow != 0 // it gets the transaction's next step, or its fate
	// A transaction on a snapshot needs no majority, but only the present leader knows that the token has
	// not been revoked, nor the database deleted.
	if x.stream.home != "" && t.confirmFirst(j) || t.refer(&x.stream, j) || t.continueOnReader(x, j) {
		return
	}
	if t.txn != nil && t.txn.step.txn == s.txn {
		revoked := t.txn.cutoff != 0 && t.txn.cutoff != t.cutoff(t.settings) || t.mayNotWrite(j)
		if t.txn.step == s && x.stream.mark == unmarked && !revoked {
			// A transaction was admitted when it began. Refusing it now would only prolong it.
			t.write(x, j, nil)
			return
		}
		// The call will be told that its transaction is lost, so no other may commit it later.
		t.disconnect()
	}

	writeRefusal := t.leadership.AdmitInPlace()
	if t.mayNotWrite(j) {
		writeRefusal = errSuspended
	}
	if writeRefusal == nil && t.txn == nil && x.seemsToWrite() {
		if t.bulk.yield(j) {
			return
		}
		writeRefusal = t.bulk.throttle(j)
	}
	if writeRefusal != nil {
		if err := t.leadership.Admit(false); err != nil {
			t.answer(j, refusal(err))
			return
		}
	}
	switch {
	case j.Key != "" && t.replayKey(j):
	case s.commitRow != 0 && t.replayCommit(j, s):
	case s.commitRow != 0 && t.recordsTermsFirst(x, j):
	case t.txn == nil && j.unrecorded != nil:
		t.recordAlone(j, j.unrecorded)
	case t.txn == nil && t.bulk.mayGetStuck(x, j):
		t.divert(j)
	case t.txn == nil:
		t.write(x, j, writeRefusal)
	case j.needsWriter || x.seemsToWrite() || x.seemsToBegin():
		t.waiting.push(j, x.pipeline.Closes())
	default:
		t.divert(j)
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

// holdOr is hold for a call that has changed nothing. Without room for its response it gets that status.
func (t *tenant) holdOr(j *job, response []byte, status Status) {
	if t.debts.mayHold(j, response) {
		t.hold(j, response)
	} else {
		t.answer(j, Reply{Status: status, Message: noMemory})
	}
}

// hold keeps a response, if any, until the turn's commit. It must have passed mayHold.
func (t *tenant) hold(j *job, response []byte) {
	j.response, j.held = response, true
	t.held = append(t.held, j)
}

// commit ends the turn. Its success proves both that all the held calls saw is committed, and
// that this node still led after they arrived.
func (t *tenant) commit() {
	if len(t.held) == 0 {
		return
	}
	held := t.held
	if t.headState == headSuspect {
		t.held = nil
		t.releaseAll(held, multiraft.ErrNotApplied)
		return
	}
	delta, err := t.seal()
	if err != nil {
		_ = t.reportPanic(err)
		t.distrustHead()
		t.refuseHeld()
		return
	}
	t.held = nil
	made, receipts := t.m.now(), receiptsOf(held)
	t.leadership.Enclose(receipts)
	t.leadership.Commit(delta, func(err error) {
		if err == nil {
			t.waiting.confirmedTo.Store(int64(made))
		}
		buffers.Free(delta)
		buffers.Free(receipts)
		t.releaseAll(held, err)
	})
}

// seal returns the turn's delta, and gives its readers their snapshots.
func (t *tenant) seal() (delta []byte, panicked error) {
	defer sqlite.Contain(&panicked)
	if delta = t.large.sealHead(); t.keys != nil {
		t.keys.unsealedFrom = 0
	}
	for _, j := range t.held {
		if j.reader == nil {
			continue
		}
		if j.reader.snapshot = t.head.Pin(); j.response != nil {
			j.reader.snapshot.Open() // it is not read until its next call, and the replica may move before
		}
	}
	t.leadership.Count(len(t.held))
	return delta, nil
}

func (t *tenant) releaseAll(held []*job, err error) {
	for _, j := range held {
		t.attend(j, func() { t.release(j, err) })
	}
}

// release acts on the outcome of a job's turn. It runs on the host's loop.
func (t *tenant) release(j *job, err error) {
	j.admitted = err == nil
	if err == nil && j.reader != nil {
		j.reader.snapshot.Detach()
	}
	switch {
	case err == nil && j.response == nil && j.reader == nil:
		t.requeue(j)
		return
	case err == nil && j.response == nil:
		if !t.share(j) {
			j.reader.start(j)
		}
		return
	case j.reader != nil && (err != nil || !t.snapshots.park(j.reader, nil)):
		j.reader.close()
	}
	switch {
	case err == nil:
		t.answer(j, Reply{Status: OK, Body: j.response, Message: j.message, Recorded: j.recorded})
	case j.wrote && errors.Is(err, multiraft.ErrDiskFull):
		t.answer(j, notApplied(diskFull))
	case j.wrote && !errors.Is(err, multiraft.ErrNotApplied):
		t.answer(j, Reply{Status: Unknown, Message: "the leader could not learn whether the " +
			"write was committed; repeat it with its idempotency key, or with its baton"})
	default:
		t.answer(j, Reply{Status: NotLeader})
	}
}
