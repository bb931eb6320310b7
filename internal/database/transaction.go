package database

import (
	"time"

	"github.com/flotilla-db/flotilla/internal/database/stock"
	"github.com/flotilla-db/flotilla/internal/database/stream"
	"github.com/flotilla-db/flotilla/internal/pages"
)

// A transaction is one that a stream has left open on the tenant's connection.
type transaction struct {
	origin
	step      stream.Step // what the baton of its next call must say
	readOnly  bool
	onlyBegun bool   // it has had no statement
	beginName string // see rebegin.go
	idleFrom  time.Duration
	// deadline is when it loses the write lock, however busy it is. Zero is never.
	deadline time.Duration
	// cutoff is the database's, once a token that can be revoked has made one of its calls.
	cutoff int64
	// movable and standsFor are explained in deferred.go.
	movable   bool
	standsFor *reader
	client    stock.Transaction
}

func (t *tenant) setTransaction(txn *transaction) {
	if (txn == nil) != (t.txn == nil) {
		t.leadership.Hold(txn != nil)
		t.hoarding = hoarding{lookedAt: t.m.now(), refusals: t.m.options.pool.Node.Refusals()}
	}
	if t.txn = txn; txn == nil {
		t.debts.forgetBetween(&t.debts.ofWriter)
	}
}

// keepOpen looks after the transaction, if any, that a held call has left on the connection.
func (t *tenant) keepOpen(txn *transaction, j *job, savepoints bool) {
	if txn != nil && (j.Epoch != 0 || t.txn != nil && t.txn.cutoff != 0) {
		txn.cutoff = j.cutoff
	}
	began := txn != nil && txn.step.Number == 0
	if began {
		txn.beginName = string(j.beginName())
	}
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
	idle := now - t.txn.idleFrom
	keptOthersOut := t.hoarding.measure(t.head, o, now)
	var why cause
	switch {
	case t.txn.deadline != 0 && now > t.txn.deadline:
		why = lastedTooLong
	case idle > o.maxIdle():
		why = satIdle
	case idle > o.TransactionTimeout && t.waiting.len() > 0:
		why = heldUpWriters
	case keptOthersOut > o.maxIdle():
		why = keptMemory
	default:
		return
	}
	t.m.metrics.timeouts.Inc()
	t.waiting.lastTimeout, t.waiting.lifoUntil = now, now+o.TransactionTimeout/2
	t.lose(why)
}

// hoarding follows how long other calls have waited for the memory of the open transaction.
type hoarding struct {
	keptOthersOut, lookedAt time.Duration // so long, up to then
	// refusals is the node's count of refused loans, as of then. Those who got the latest are taken to
	// be retrying until retriedUntil.
	refusals     uint64
	retriedUntil time.Duration
}

func (h *hoarding) measure(head *pages.Head, o *Options, now time.Duration) (keptOthersOut time.Duration) {
	if refusals := o.pool.Node.Refusals(); refusals != h.refusals {
		h.refusals, h.retriedUntil = refusals, now+o.memoryWait()
	}
	if head.KeepsOthersOut() || now < h.retriedUntil && head.Hoards() {
		h.keptOthersOut += now - h.lookedAt
	}
	h.lookedAt = now
	return h.keptOthersOut
}
