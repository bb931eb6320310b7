package database

import (
	"sync/atomic"
	"time"

	"github.com/flotilla-db/flotilla/internal/database/keys"
	"github.com/flotilla-db/flotilla/internal/database/scheduler"
	"github.com/flotilla-db/flotilla/internal/database/stock"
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

	snapshots snapshots
	debts     debts
	clients   *stock.Memory
	meter     meter
	large     large
	suspended suspendedAt
	ended     endedTokens

	// These two are guarded by Manager.mu.
	slot slot
	tenantSummary

	// The rest belongs to the worker whose turn it is, but for the loan.
	loan        loan
	queue       scheduler.Queue[*job]
	waiting     writers // behind txn; they go first once it ends
	held        []*job  // run in this turn
	asking      bool    // for a leadership
	askedAt     time.Duration
	leadership  leadership
	head        *pages.Head // nil with leadership
	repairState repairState
	headState   headState
	bulk        bulkAccount
	sharing     sharing
	undone      undoneKinds
	pacer       writePacer
	settings    multiraft.Settings
	// waitedForMemory is how long the call that is running has.
	waitedForMemory time.Duration
	hoarding        hoarding // by txn

	// conn is the only writer of head, and caches it. So these all go whenever head is undone.
	conn *sqlite.Conn
	keys *keys.Table
	feed feeding
	txn  *transaction
}

// A tenantSummary is what other goroutines know of a tenant, or leave for its next turn.
type tenantSummary struct {
	usedAt     time.Duration
	footprint  int64  // see residence
	overtaking bool   // a goroutine is about to
	grant      *grant // for the next turn

	// As the last turn left them.
	awaitsGrant   bool         // asking, and with calls
	inTransaction bool         // txn != nil
	shownTxn      *transaction // that one, for operators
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
	if !t.notify(func() { t.slot.Add(j) }) {
		t.answer(j, Reply{Status: NotLeader})
	}
}

// unused needs Manager.mu.
func (t *tenant) unused() bool {
	return t.calls.Load() == 0 && t.snapshots.open.Load() == 0 && !t.inTransaction
}

// takeTurn is called with Manager.mu held, and releases it while the turn runs.
func (t *tenant) takeTurn(w *worker) {
	m := t.m
	turn := m.scheduler.BeginTurn(w.Worker, &t.slot, &t.queue)
	now := turn.Began
	a := agenda{
		grant: t.grant, closed: m.closed, idle: t.idle(now),
		maxWait: m.scheduler.MaxWait(&t.slot, now, m.options.maxWait()),
	}
	if t.grant = nil; a.grant != nil && a.grant.err == nil {
		m.scheduler.NoteLeadership(turn, &t.slot, a.grant.leadership.Head().Inherited())
	}
	abandoned := t.snapshots.unparkAbandoned(now)
	m.mu.Unlock()

	for _, r := range abandoned {
		t.panics(r.close)
	}
	if t.panics(func() { t.follow(a, w, now) }) {
		t.abandonTurn(w.x)
	}

	m.mu.Lock()
	t.fit()
	t.endTurn(turn)
	m.evict(now)
}

// An agenda is what a turn has found under Manager.mu.
type agenda struct {
	grant        *grant
	closed, idle bool
	maxWait      time.Duration
}

// follow gets or releases the leadership as it is needed, and runs the calls if there is one.
func (t *tenant) follow(a agenda, w *worker, now time.Duration) {
	if a.grant != nil {
		t.accept(a.grant, w, now)
	}
	unwanted := a.closed || a.idle
	if t.leadership != nil && (unwanted || t.headState != headSound || t.leadership.Lost()) {
		t.releaseLeadership()
	}
	switch {
	case a.closed:
		t.refuseAll(Reply{Status: NotLeader})
	case t.leadership != nil:
		if t.repair(w) {
			t.meteredTurn(w, now, a.maxWait)
		}
	case t.asking:
		t.refuseOverdue(now)
	case t.hasCalls() || t.large.untidy:
		t.ask(now)
	}
}

func (t *tenant) hasCalls() bool { return t.queue.Len()+t.waiting.len() > 0 }

// endTurn publishes what the turn has left, and forgets the tenant if that is nothing. It needs Manager.mu.
func (t *tenant) endTurn(turn scheduler.Turn) {
	m := t.m
	t.inTransaction, t.shownTxn, t.awaitsGrant = t.txn != nil, t.txn, t.asking && t.hasCalls()
	t.slot.Bulk, t.slot.InTransaction, t.meter.hadTurn = t.bulk.yielding(), t.inTransaction, t.meter.hadTurn || turn.Calls > 0
	more := t.leadership != nil && (t.headState != headSound || t.hasRunnable())
	again := m.scheduler.EndTurn(turn, &t.slot, &t.queue, more)
	if m.tenants[t.group] != t {
		return
	}
	if t.txn == nil { // what a transaction takes has its own limit
		m.residence.book(t, t.measure())
	}
	if leads := t.leadership != nil || t.asking; !again && !leads && t.unused() {
		delete(m.tenants, t.group)
		m.clients.keep(t, turn.Began)
		m.readMeter(t)
		m.residence.book(t, 0)
	}
}

func (t *tenant) refuseAll(r Reply) {
	for t.waiting.len() > 0 {
		t.answer(t.waiting.pop(), r)
	}
	for t.queue.Len() > 0 {
		t.answer(t.queue.Pop(), r)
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
