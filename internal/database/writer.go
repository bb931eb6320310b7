package database

import (
	"cmp"
	"errors"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/pages"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// cacheSize need only serve one turn, and a miss costs little: see journal/decisions/cold-memory.md.
const cacheSize = 256 << 10

// A transaction is one that a stream has left open on the tenant's connection.
type transaction struct {
	origin
	step      step // what the baton of its next call must say
	readOnly  bool
	onlyBegun bool // it has had no statement
	idleFrom  time.Duration
	// deadline is when it loses the write lock, however busy it is. Zero is never.
	deadline time.Duration
	// cutoff is the database's, once a token that can be revoked has made one of its calls.
	cutoff int64
	// movable and standsFor are explained in deferred.go.
	movable   bool
	standsFor *reader
	// pooled says that it is a [bareBegin], of that token.
	pooled   bool
	pooledBy auth.Digest
}

func (o *Options) forWriter() sqlite.Options {
	return sqlite.Options{
		MemoryLimit: o.MaxMemory, Pool: o.pool, CacheSize: cacheSize, TempDir: o.TempDir,
		TempSpace: o.TempSpace,
	}
}

// connect makes sure that the tenant has its connection.
func (t *tenant) connect() error {
	o := &t.m.options
	file := sqlite.File(t.head)
	if f := t.large.file; f != nil && f.Spilled() && t.txn == nil {
		t.disconnect()
	}
	if t.large.outgrowsConnection() {
		t.disconnect()
		file = t.large.newStagedFile()
	}
	if t.conn == nil {
		options := o.forWriter()
		options.Account, options.Pace = writeAccount{t.head, t}, t.pacer.pace
		conn, err := sqlite.Open(file, options)
		if err != nil {
			t.large.file = nil
			return err
		}
		t.conn, t.keys = conn, &keyTable{m: t.m, head: t.head, conn: conn, file: t.large.file, unrecorded: &t.strayPragma}
	}
	// A transaction keeps the limit that it began with.
	if size := cmp.Or(t.settings.MaxSize, o.MaxSize); size != t.keys.maxSize && t.txn == nil {
		if err := t.conn.LimitSize(size); err != nil {
			return err
		}
		t.keys.maxSize = size
		t.snapshots.maxSize.Store(size)
	}
	return nil
}

// awaitMemory is the head's [pages.Sleeper]. The wait is not the statement's doing, so its clock stands still.
func (t *tenant) awaitMemory(wake <-chan struct{}) (woken bool) {
	patience, began := t.m.options.memoryWait()-t.waitedForMemory, t.m.now()
	if patience <= 0 {
		return false
	}
	t.pacer.standAside()
	timer := time.NewTimer(patience)
	defer timer.Stop()
	select {
	case <-wake:
		woken = true
	case <-timer.C:
	case <-t.m.closing:
	}
	waited := t.m.now() - began
	if t.waitedForMemory += waited; t.conn != nil {
		t.conn.Excuse(waited)
	}
	return woken
}

func (t *tenant) disconnect() {
	conn := t.conn
	t.conn, t.keys = nil, nil // first, so that not even a panic has it closed twice
	defer t.setTransaction(nil)
	if f := t.large.file; f != nil {
		t.large.file = nil
		f.Close()
		f.End()
	}
	if conn != nil {
		conn.Close()
	}
}

func (t *tenant) setTransaction(txn *transaction) {
	if (txn == nil) != (t.txn == nil) {
		t.leadership.Hold(txn != nil)
		t.keptOthersOut, t.lookedAt = 0, t.m.now()
		t.refusals, t.retriedUntil = t.m.options.pool.Node.Refusals(), 0
	}
	if t.txn = txn; txn == nil {
		t.debts.forgetBetween(&t.debts.ofWriter)
	}
}

// write runs a call on the tenant's connection. Unless writeRefusal is nil, it may only read.
func (t *tenant) write(x *executor, j *job, writeRefusal error) {
	t.head.Mark()
	before, size := t.head.Unsealed(), t.head.Size()
	if err := t.connect(); err != nil {
		t.fail(j, err)
		return
	}
	s := x.stream.step
	refused := writeRefusal != nil || j.ReadOnly // whatever it would write
	t.loan.set(true)
	response, txn, err := t.large.runOnWriter(x, j, conditions{
		source:    t.head,
		txn:       t.txn,
		ended:     j.ended,
		keys:      t.keys,
		noWrites:  writeRefusal != nil,
		canDivert: (t.txn == nil || t.txn.movable) && !j.needsWriter && (refused || !x.seemsToWrite()),
	})
	t.loan.set(false)
	word := x.wordForOthers()
	j.staysInLine = j.staysInLine || t.txn != nil || txn != nil
	switch {
	case err != nil:
	case !t.debts.mayHold(j, response), txn != nil && !j.System && !t.debts.keepBetween(&t.debts.ofWriter, t.conn, freeBetween):
		err = sqlite.ErrNoMemory
	case x.commitUnrecorded:
		err = t.keys.recordCommit(s, j.Body, response)
	case !j.recordsKey() || x.onlyRead:
	case writeRefusal != nil:
		err = errNeedsWriter
	default:
		slack := int64(keySlack)
		if t.head.Unsealed() == before {
			slack = idleSlack
		}
		err = t.keys.recordKey(&j.Call, j.keptResult(response), x.buffer, slack)
		j.recorded = err == nil
	}
	if err == nil {
		err = keepWord(t, x, word, txn == nil && writeRefusal == nil)
	}
	large := t.large.wrote()
	if large && err == nil {
		t.large.commit(x, j, response)
		return
	}
	wrote := large || t.head.Unsealed() != before
	// The engine would refuse it too, but with the rest of the turn.
	if err == nil && t.head.Size() > size && t.leadership.Admit(true) == multiraft.ErrDiskFull {
		err, writeRefusal = errNeedsWriter, multiraft.ErrDiskFull
	}
	if err == nil && wrote {
		if tooLarge := t.bulk.charge(j, t.head.Unsealed()-before); tooLarge != nil {
			err, writeRefusal = errNeedsWriter, tooLarge
		}
	}
	if err == nil {
		// Even a call that sees nothing new waits for the majority: only the present leader knows
		// that its token has not been revoked, nor the database deleted.
		if j.wrote = wrote; t.waiting.confirmed(j) && txn != nil && !txn.readOnly && s.txn == 0 && x.onlyBegan() {
			t.keepOpen(txn, j, x.savepoints)
			t.answer(j, Reply{Status: OK, Body: response})
			return
		}
		t.hold(j, response)
		t.keepOpen(txn, j, x.savepoints)
		return
	}
	if err != errNeedsReader && err != errNeedsWriter {
		t.fail(j, err)
		return
	}
	if wrote {
		t.undo()
	}
	if err == errNeedsReader {
		t.moveToReader(x, j, writeRefusal == nil)
		return
	}
	if writeRefusal == multiraft.ErrOverloaded {
		// The balancer must know, or a node whose disk is behind would look idle and be given more.
		t.leadership.Count(1)
		t.m.mu.Lock()
		t.m.overloads++
		t.m.mu.Unlock()
	}
	t.answer(j, refusal(writeRefusal))
}

// keepOpen looks after the transaction, if any, that a held call has left on the connection.
func (t *tenant) keepOpen(txn *transaction, j *job, savepoints bool) {
	if txn != nil && (j.Epoch != 0 || t.txn != nil && t.txn.cutoff != 0) {
		txn.cutoff = j.cutoff
	}
	began := txn != nil && txn.step.number == 0
	if began && txn.readOnly && !savepoints {
		// It followed a write in its call. On a snapshot of this moment it holds up nobody.
		if j.reader = t.snapshots.newReader(); j.reader != nil {
			j.reader.txn, txn = txn, nil
			t.conn.Rollback()
			t.commit()
		}
	} else if began && j.arrived < t.waiting.lastTimeout {
		txn.idleFrom -= t.m.options.idlePenalty(txn.idleFrom - j.arrived)
	}
	t.setTransaction(txn)
}

// undo takes back all that was written since the head's mark, and any open transaction.
func (t *tenant) undo() {
	t.disconnect()
	t.head.Undo()
}

// fail answers a call that could not be completed, having removed every trace of it.
func (t *tenant) fail(j *job, err error) {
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

// expireTransaction rolls back a transaction that has sat idle or been open for too long, or kept the
// memory that others wait for. It gives up on the writers that have waited too long for a busy one.
func (t *tenant) expireTransaction(now time.Duration) {
	if t.txn == nil {
		return
	}
	o := &t.m.options
	for t.waiting.len() > 0 && now-t.waiting.peek().arrived > o.maxWait() {
		t.answer(t.waiting.pop(), notApplied(waitedTooLong))
	}
	t.expireUnrecorded(now)
	if refusals := o.pool.Node.Refusals(); refusals != t.refusals {
		t.refusals, t.retriedUntil = refusals, now+o.memoryWait()
	}
	if t.head.KeepsOthersOut() || now < t.retriedUntil && t.head.Hoards() {
		t.keptOthersOut += now - t.lookedAt
	}
	t.lookedAt = now
	idle := now - t.txn.idleFrom
	tooOld := t.txn.deadline != 0 && now > t.txn.deadline
	if tooOld || max(idle, t.keptOthersOut) > o.maxIdle() || idle > o.TransactionTimeout && t.waiting.len() > 0 {
		t.m.metrics.timeouts.Inc()
		t.waiting.lastTimeout, t.waiting.lifoUntil = now, now+o.TransactionTimeout/2
		t.disconnect()
	}
}
