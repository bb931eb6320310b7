package database

import (
	"errors"

	"github.com/dustin/go-humanize"

	"github.com/flotilla-db/flotilla/internal/database/keys"
	"github.com/flotilla-db/flotilla/internal/database/stream"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/pages"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// A run is one attempt at a call on the tenant's connection.
type run struct {
	x *executor
	j *job
	// refusal is why it may only read, or why what it wrote cannot be kept.
	refusal error

	// As it began.
	step     stream.Step
	unsealed int
	size     int64

	// What it has left.
	shared   bool // it has run in a shared transaction
	response []byte
	txn      *transaction
}

// write runs a call on the tenant's connection. Unless writeRefusal is nil, it may only read.
//
//	execute ─▶ reserve ─▶ record ─▶ admitChange ─▶ keep, until the turn's commit
//	   └──────────┴─────────┴───────────┴─ an error ─▶ takeBack
func (t *tenant) write(x *executor, j *job, writeRefusal error) {
	if j.shares = j.shares && writeRefusal == nil; !j.shares && t.sharing.endBefore(j) {
		return
	}
	t.head.Mark()
	r := run{x: x, j: j, refusal: writeRefusal, step: x.stream.Step, unsealed: t.head.Unsealed(), size: t.head.Size()}
	if err := t.connect(); err != nil {
		t.fail(j, err)
		return
	}
	err := t.execute(&r)
	if err == nil {
		err = t.reserve(&r)
	}
	if err == nil {
		err = t.record(&r)
	}
	if r.shared = t.sharing.isOpen(); r.shared && err == nil {
		err = t.sharing.endCall(j)
	}
	staged := t.large.wrote()
	if staged && err == nil {
		t.large.commit(x, j, r.response)
		return
	}
	wrote := staged || t.head.Unsealed() != r.unsealed || t.sharing.isOpen()
	if err == nil {
		err = t.admitChange(&r, wrote)
	}
	if err != nil {
		t.takeBack(&r, wrote, err)
		return
	}
	if j.wrote = wrote; !t.sharing.isOpen() {
		t.sharing.settle(wrote)
	}
	t.keep(&r)
}

// execute runs the call's requests. Reads may overtake it meanwhile.
func (t *tenant) execute(r *run) (err error) {
	j := r.j
	mayMove := t.txn == nil || t.txn.movable
	mayOnlyRead := r.refusal != nil || j.ReadOnly
	t.loan.set(true)
	r.response, r.txn, err = t.large.runOnWriter(r.x, j, conditions{
		source:    t.head,
		txn:       t.txn,
		ended:     j.ended,
		keys:      t.keys,
		clients:   t.clients,
		feed:      t.feed.recorder,
		noWrites:  r.refusal != nil,
		shares:    j.shares,
		canDivert: mayMove && !j.needsWriter && (mayOnlyRead || !r.x.seemsToWrite()),
	})
	t.loan.set(false)
	j.staysInLine = j.staysInLine || t.txn != nil || r.txn != nil
	return err
}

// reserve borrows the memory for what must wait: the response for its commit, and an open transaction for its next call.
func (t *tenant) reserve(r *run) error {
	if !t.debts.mayHold(r.j, r.response) {
		return sqlite.ErrNoMemory
	}
	if r.txn != nil && !r.j.System && !t.debts.keepBetween(&t.debts.ofWriter, t.conn, freeBetween) {
		return sqlite.ErrNoMemory
	}
	return nil
}

// record writes to Flotilla's own tables what must commit with the call.
func (t *tenant) record(r *run) error {
	word := r.x.keysWord() // before the connection runs anything else
	if err := t.feed.finish(t, r); err != nil {
		return err
	} else if err := t.recordOutcome(r); err != nil {
		return err
	}
	return t.recordKeysWord(r.x, r.j, word, r.txn == nil && r.refusal == nil)
}

// recordOutcome sees to it that a repeat of the call will not run.
func (t *tenant) recordOutcome(r *run) error {
	switch j := r.j; {
	case r.x.commitUnrecorded:
		return t.keys.RecordCommit(r.step.Commit(), j.identity(), r.response)
	case j.keyUse == keysTransaction && r.txn != nil:
		t.keys.Claim(r.txn.step.Txn, j.Key)
		j.recorded = true // no other attempt can commit, since nobody has its baton
		return nil
	case !j.recordsKey() || r.x.onlyRead:
		return nil
	case r.refusal != nil:
		return errNeedsWriter
	}
	slack := keys.AfterChange
	if t.head.Unsealed() == r.unsealed {
		slack = keys.AfterNoChange
	}
	err := t.recordKey(r.j, r.response, r.x.buffer, slack)
	r.j.recorded = err == nil
	return err
}

// admitChange asks the node about what the call has written, now that its size is known.
func (t *tenant) admitChange(r *run, wrote bool) error {
	var refused error
	// The engine would refuse it too, but with the rest of the turn.
	if grew := t.head.Size() > r.size; grew && t.leadership.Admit(true) == multiraft.ErrDiskFull {
		refused = multiraft.ErrDiskFull
	} else if wrote {
		refused = t.bulk.charge(r.j, t.head.Unsealed()-r.unsealed)
	}
	if refused == nil {
		return nil
	}
	r.refusal = refused
	return errNeedsWriter
}

// keep holds the response for the turn's commit. Even a call that sees nothing new waits for the majority: only the
// present leader knows that its token has not been revoked, nor the database deleted.
func (t *tenant) keep(r *run) {
	j := r.j
	tookLock := r.txn != nil && !r.txn.readOnly && r.step.Txn == 0
	if tookLock && t.waiting.confirmed(j) && r.x.onlyBegan() {
		t.keepOpen(r.txn, j, r.x.savepoints)
		t.answer(j, Reply{Status: OK, Body: r.response, Recorded: j.recorded})
		return
	}
	t.hold(j, r.response)
	t.keepOpen(r.txn, j, r.x.savepoints)
}

// takeBack undoes a run, and then has the call run on a reader, or answers it.
func (t *tenant) takeBack(r *run, wrote bool, err error) {
	switch {
	case err == errCannotShare && t.conn.Commits() == r.x.commits:
		r.j.unshared = true
		t.queue.PushFront(r.j)
		return
	case r.shared && (err == errCannotShare || err == errDelaysOthers):
		err = sqlite.ErrShared
	}
	if err != errNeedsReader && err != errNeedsWriter {
		t.fail(r.j, err)
		return
	}
	if wrote || r.shared {
		t.undo()
	}
	if err == errNeedsReader {
		t.moveToReader(r.x, r.j, r.refusal == nil)
		return
	}
	if wrote && r.refusal == multiraft.ErrDiskFull {
		t.noteUndone(r.x, r.j)
	}
	if r.refusal == multiraft.ErrOverloaded {
		// The balancer must know, or a node whose disk is behind would look idle and be given more.
		t.leadership.Count(1)
		t.m.mu.Lock()
		t.m.overloads++
		t.m.mu.Unlock()
	}
	t.answer(r.j, refusal(r.refusal))
}

// fail answers a call that could not be completed, having removed every trace of it.
func (t *tenant) fail(j *job, err error) {
	if err == sqlite.ErrShared {
		j.unshared, j.recorded = true, false
		t.queue.PushFront(j)
		t.sharing.fail(err)
		return
	}
	faulted := t.conn == nil || t.conn.Fault() != nil
	if err = t.reportPanic(err); err == errInternal && faulted {
		t.distrustHead()
		t.answer(j, bugOutcomeUnknown)
		return
	}
	if t.undo(); t.large.runsAgain(j, err) {
		return
	}
	if errors.Is(err, pages.ErrTooLarge) {
		err = &sqlite.Error{Code: "SQLITE_TOOBIG", Message: err.Error() + "; split it up"}
	}
	switch e, ok := statementError(err); {
	case !ok:
		t.abandon(j, err)
	case j.recordsKey():
		t.recordAlone(j, j.failure(e))
	default:
		t.holdOr(j, j.failure(e), NotApplied)
	}
}

// tempSpaceAdvice goes by the most that a rewrite has been seen to need: see journal/decisions/large-writes.md.
func tempSpaceAdvice(size int64) string {
	return ". To VACUUM or rewrite all of this database, its leader needs up to " + humanize.IBytes(6*uint64(size)) + " free"
}

// abandon answers a call that the node has failed. After a shortage it is refused. Otherwise the
// head cannot be used, and the call must look for another.
func (t *tenant) abandon(j *job, err error) {
	if refused, ok := shortage(err); ok {
		if refused.Message == noTempSpace && t.head != nil {
			refused.Message += tempSpaceAdvice(t.head.Size())
		}
		t.answer(j, refused)
		return
	}
	t.disconnect()
	if !errors.Is(err, pages.ErrClosed) && err != sqlite.ErrInterrupted {
		t.m.options.Logger.Warn("cannot use a replica", "group", t.group, "error", err)
	}
	t.headState = max(t.headState, headFailed)
	t.answer(j, Reply{Status: NotLeader})
}
