package database

import (
	"math/rand/v2"
	"time"

	"github.com/flotilla-db/flotilla/internal/database/stream"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// ORMs begin every transaction with BEGIN DEFERRED, also one that only runs a report. It takes the
// write lock like any other, so that a later write cannot fail. But until it writes it is movable:
//
//	on the writer ──a read passes 1 ms──▶ on a reader, with the lock ──it goes on──▶ on a reader, without
//	      ▲                                        │ its next call                          │ a write
//	      └────────────────────────────────────────┴───────── if nothing has changed ◀──────┘
//
// The middle state is there so that a read of two milliseconds costs a transaction nothing. In it,
// tenant.txn is a stand-in that no baton names.

// lockWait bounds how long a reader that is kept from running holds up writers.
const lockWait = 25 * time.Millisecond

// moveToReader diverts a call that has turned out long, and the transaction that it was in, if any.
func (t *tenant) moveToReader(x *executor, j *job, locks bool) {
	if j.sharer = nil; x.shareable() {
		j.sharer = t.leadership
	}
	if x.stuck {
		t.bulk.stuckUntil = t.m.now() + stuckMemory
	}
	txn, first := t.txn, stream.Step{}
	if txn == nil && x.leftOpen && t.conn != nil && !x.pipeline.Closes() {
		var err error
		if first, err = x.firstStep(); err != nil {
			t.fail(j, err)
			return
		}
	}
	if !t.divert(j) || txn == nil && first.Txn == 0 {
		t.setTransaction(nil)
		return
	}
	j.staysInLine = true
	r, id := j.reader, first.Txn
	if txn != nil {
		id = txn.step.Txn
	}
	r.txn, r.first, r.leadership = txn, first, t.leadership
	t.m.mu.Lock()
	t.snapshots.enrol(r, id)
	t.m.mu.Unlock()
	if locks {
		t.setTransaction(&transaction{step: stream.Step{Txn: rand.Uint64() | 1}, idleFrom: t.m.now(), standsFor: r})
	} else {
		r.unlocked.Store(true)
		t.commit() // pins the state for which first was made
	}
}

func (r *reader) holdsLock() bool { return r.leadership != nil && !r.unlocked.Load() }

// unlock lets the database's writers go on from its next turn. It must not be called with Manager.mu.
func (r *reader) unlock() {
	if r.leadership != nil && !r.unlocked.Swap(true) {
		r.t.notify(func() {})
	}
}

// dropStandIn acts on unlock.
func (t *tenant) dropStandIn() {
	if t.txn != nil && t.txn.standsFor != nil && !t.txn.standsFor.holdsLock() {
		t.setTransaction(nil)
	}
}

// continueOnReader reports whether it has dealt with a call whose transaction is on a reader.
// Otherwise the transaction, if there is one, is now on the writer or lost.
func (t *tenant) continueOnReader(x *executor, j *job) bool {
	r, taken := t.snapshots.unpark(&x.stream, j)
	if r == nil && x.stream.NeedsSnapshot {
		t.takeSnapshot(j, x.stream.Step)
		return true
	}
	if !taken {
		if r != nil {
			r.unlock()
		}
		return false
	}
	locked := t.txn != nil && t.txn.standsFor == r
	switch {
	case r.txn.readOnly || !locked && !j.needsWriter && !x.seemsToWrite():
		r.start(j)
		return true
	case r.leadership != t.leadership:
		t.m.losses.note(r.txn.step.Txn, leaderChanged)
	case t.txn != nil && !locked:
		if t.snapshots.park(r, j) {
			t.waiting.push(j, x.pipeline.Closes())
			return true
		}
	case locked || t.leadership.AdmitInPlace() == nil && t.shows(r):
		if err := t.reopen(r.txn); err != nil {
			t.disconnect()
		}
	default:
		t.m.losses.note(r.txn.step.Txn, changedMeanwhile)
	}
	r.close()
	return false
}

// shows reports whether the database is as a reader sees it.
func (t *tenant) shows(r *reader) bool {
	now := t.head.Pin()
	defer now.Close()
	return now.Version() == r.snapshot.Version()
}

// reopen continues a movable transaction on the tenant's connection.
func (t *tenant) reopen(txn *transaction) error {
	if err := t.connect(); err != nil {
		return err
	}
	t.setTransaction(txn)
	t.conn.StartClock(0)
	t.conn.SetAccess(sqlite.ReadWrite)
	return t.conn.Query("BEGIN", nil, nil)
}
