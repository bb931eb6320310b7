package database

import (
	"sync/atomic"
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/pages"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

type counter = atomic.Int64

// A tenant is a database that is in use.
type tenant struct {
	m     *Manager
	group uint64

	calls     counter // unanswered
	callBytes counter

	snapshots   snapshots
	debts       debts
	strayPragma unrecordedPragma
	bareBegins  bareBegins
	meter       meter
	large       large
	suspended   suspendedAt
	ended       endedTokens

	slot

	// The rest belongs to the worker whose turn it is, but for the loan.
	loan        loan
	queue       queue[*job]
	waiting     writers // behind txn; they go first once it ends
	held        []*job  // run in this turn
	asking      bool    // for a leadership
	askedAt     time.Duration
	leadership  leadership
	head        *pages.Head // nil with leadership
	repairState repairState
	headState   headState
	bulk        bulkAccount
	pacer       writePacer
	settings    multiraft.Settings
	// waitedForMemory is how long the call that is running has.
	waitedForMemory time.Duration
	// keptOthersOut is for how long, up to lookedAt, others have waited for the memory of txn.
	keptOthersOut, lookedAt time.Duration
	// refusals is the node's count of refused loans, as of then. Those who got the latest are taken to
	// be retrying until retriedUntil.
	refusals     uint64
	retriedUntil time.Duration

	// conn is the only writer of head, and caches it. So these three go whenever head is undone.
	conn *sqlite.Conn
	keys *keyTable
	txn  *transaction
}

// notify applies a change for t's next turn, and asks for that turn. It does neither, and returns
// false, if the Manager is closed.
func (t *tenant) notify(change func()) bool {
	m := t.m
	m.mu.Lock()
	if m.closed {
		m.mu.Unlock()
		return false
	}
	change()
	m.schedule(t, m.now())
	m.mu.Unlock()
	m.host.Kick()
	return true
}

// requeue gives a call another turn. It must not be called with Manager.mu.
func (t *tenant) requeue(j *job) {
	if !t.notify(func() { t.inbox = append(t.inbox, j) }) {
		t.answer(j, Reply{Status: NotLeader})
	}
}

// unused needs Manager.mu.
func (t *tenant) unused() bool {
	return t.calls.Load() == 0 && t.snapshots.open.Load() == 0 && !t.inTransaction
}

// takeTurn is called with Manager.mu held, and releases it while the turn runs.
func (t *tenant) takeTurn(x *executor) {
	m, now := t.m, t.m.now()
	m.coalescer.turns++
	if t.state, t.turnBegan = running, now; now-t.readyAt < promptLag {
		m.caughtUp = now
	} else {
		m.coalescer.lateTurns++
	}
	t.queue.push(t.inbox...)
	clear(t.inbox)
	t.inbox = t.inbox[:0]
	granted, closed, idle := t.grant, m.closed, t.idle(now)
	if t.grant = nil; granted != nil && granted.err == nil {
		m.noteLeadership(now)
		t.beginTakeOver(granted.leadership.Head(), now)
	}
	x.thread.takingOver.Store(t.takingOver(now))
	abandoned := t.snapshots.unparkAbandoned(now)
	maxWait := m.disk.maxWait(t.diskCost, now, m.options.maxWait())
	queued, diskWaits, oldest := t.queue.len(), x.diskWaits, now
	if queued > 0 {
		oldest = t.queue.peek().arrived
	}
	m.mu.Unlock()

	for _, r := range abandoned {
		t.panics(r.close)
	}
	if t.panics(func() {
		if granted != nil {
			t.accept(granted, now)
		}
		if t.leadership != nil && (closed || idle || t.headState != headSound || t.leadership.Lost()) {
			t.releaseLeadership()
		}
		switch {
		case closed:
			t.refuseAll(Reply{Status: NotLeader})
		case t.leadership != nil:
			if t.repair(x) {
				t.meteredTurn(x, now, maxWait)
			}
		case t.asking:
			t.refuseOverdue(now)
		case t.queue.len()+t.waiting.len() > 0 || t.large.untidy:
			t.ask(now)
		}
	}) {
		t.abandonTurn(x)
	}

	m.mu.Lock()
	if x.diskWaits == diskWaits {
		m.coalescer.inTurns += min(m.now()-now, 2*roundWait) // for the rest it was detached
	}
	m.disk.noteTurn(&t.diskCost, now, turnReport{
		calls: queued - t.queue.len(), misses: x.diskWaits - diskWaits, queued: now - oldest, took: m.now() - now,
	})
	again := t.state == rerun || t.leadership != nil && (t.headState != headSound || t.hasRunnable())
	t.state, t.backlog, t.inTransaction = resting, t.queue.len(), t.txn != nil
	t.awaitsGrant = t.asking && t.queue.len()+t.waiting.len() > 0
	t.bulky, t.shownTxn, t.meter.hadTurn = t.bulk.yielding(), t.txn, t.meter.hadTurn || queued > 0
	if t.txn == nil && m.tenants[t.group] == t { // what a transaction takes has its own limit
		m.residence.book(t, t.measure())
	}
	if again {
		m.schedule(t, m.now())
	} else if t.leadership == nil && !t.asking && t.unused() && m.tenants[t.group] == t {
		delete(m.tenants, t.group)
		m.shelf.put(t, now)
		m.readMeter(t)
		m.residence.book(t, 0)
	}
	m.evict(now)
}

func (t *tenant) refuseAll(r Reply) {
	for t.waiting.len() > 0 {
		t.answer(t.waiting.pop(), r)
	}
	for t.queue.len() > 0 {
		t.answer(t.queue.pop(), r)
	}
}

// answer ends a job, unless it has ended, as one may have before a panic. It may be called from any
// goroutine, but not with Manager.mu.
func (t *tenant) answer(j *job, r Reply) {
	if j.answered.Swap(true) {
		return
	}
	if t.debts.repayHeld(j); r.Status == OK {
		t.meter.charge(j.bill)
	}
	if r.Status == OK || r.Status == Unknown {
		r.Bill = j.bill
	}
	j.noteAnswer(r.Status)
	t.m.metrics.calls[r.Status].Inc()
	t.m.callBytes.Add(-int64(len(j.Body)))
	t.callBytes.Add(-int64(len(j.Body)))
	t.calls.Add(-1)
	t.m.calls.Add(-1)
	r.Position = j.position
	t.panics(func() { j.done(r) })
}
