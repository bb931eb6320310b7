package database

import (
	"sync/atomic"
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/pages"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

type counter = atomic.Int64

// A job is a call from Submit to its reply.
type job struct {
	Call
	done    func(Reply)
	arrived time.Duration

	admitted    bool       // by a leader that a majority has confirmed since it arrived
	needsWriter bool       // it writes, or leaves a transaction open that may
	staysInLine bool       // it cannot overtake, or has run and cannot do so again
	unrecorded  []byte     // the result from a reader, which only the writer can record under its key
	ended       ending     // of its baton's transaction, if that was looked up
	cutoff      int64      // from before its token was checked, since the floor can rise while it runs
	termsOf     leadership // under which the group's terms were last recorded for it

	held     bool // for dispatchSafely
	answered atomic.Bool

	// While it waits for the commit that ends its turn, it has a response, a reader that will make
	// one, or both: then the reader takes the transaction that the call began. With neither
	// it waits only to be admitted.
	response []byte
	borrowed int64 // for that or unrecorded, until the job is answered
	wrote    bool
	recorded bool // see Reply.Recorded
	reader   *reader
	sharer   leadership // set if a follower may take the reader's place
}

type tenantState uint8

const (
	resting    tenantState = iota
	coalescing             // in coalescer.tenants
	ready                  // in Manager.ready
	running                // in a turn
	rerun                  // in a turn, and due another
)

// A tenant is a database that is in use.
type tenant struct {
	m     *Manager
	group uint64

	calls     counter // unanswered
	callBytes counter
	readers   counter // open ones, running or parked
	between   counter // its part of Manager.between
	heldBytes counter // what its jobs have borrowed

	readersPool sqlite.Pool
	strayPragma unrecordedPragma

	// Guarded by Manager.mu.
	state                          tenantState
	readyAt                        time.Duration
	usedAt                         time.Duration
	coalesceFrom                   time.Duration // when the first of the calls that coalesce arrived
	overlapUntil, interactiveUntil time.Duration
	footprint                      int64 // see residence
	turnBegan                      time.Duration
	overtaking                     bool   // a goroutine is about to
	inbox                          []*job // for the next turn
	grant                          *grant // for the next turn
	backlog                        int    // queue.len() as the last turn left it
	diskCost                       diskCost
	awaitsGrant                    bool               // asking, and with calls, as the last turn left it
	bulky                          bool               // ranBulk as the last turn left it
	inTransaction                  bool               // txn != nil as the last turn left it
	onSnapshots                    map[uint64]*reader // the transactions that readers have, by id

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
	broken      bool // head has failed
	panicked    bool // and nothing may be committed from it
	ranBulk     bool // the last call that it ran, at ranAt, was bulk work
	ranAt       time.Duration
	bulkUntil   time.Duration // see bulkMemory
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
	// kept is txn's part of between.
	kept int64
}

// A grant is the host's answer to Lead.
type grant struct {
	leadership leadership
	err        error
}

// schedule sees to it that t gets a turn that begins after now. The caller holds mu.
func (m *Manager) schedule(t *tenant, now time.Duration) {
	switch t.state {
	case resting, coalescing:
		if m.ready.len() == 0 {
			m.caughtUp = now
		}
		t.state, t.readyAt = ready, now
		m.ready.lineOf(t).push(t)
	case running:
		t.state = rerun
	}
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
	return t.calls.Load() == 0 && t.readers.Load() == 0 && !t.inTransaction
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
	}
	abandoned := t.unparkAbandoned(now)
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
			t.accept(granted)
		}
		if t.leadership != nil && (closed || idle || t.broken || t.leadership.Lost()) {
			t.releaseLeadership()
		}
		switch {
		case closed:
			t.refuseAll(Reply{Status: NotLeader})
		case t.leadership != nil:
			if t.repair(x) {
				t.runTurn(x, now, maxWait)
			}
		case t.asking:
			t.refuseOverdue(now)
		case t.queue.len()+t.waiting.len() > 0:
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
	again := t.state == rerun || t.leadership != nil && (t.broken || t.hasRunnable())
	t.state, t.backlog, t.inTransaction = resting, t.queue.len(), t.txn != nil
	t.awaitsGrant = t.asking && t.queue.len()+t.waiting.len() > 0
	t.bulky = t.ranBulk
	if t.txn == nil && m.tenants[t.group] == t { // what a transaction takes has its own limit
		m.residence.book(t, t.measure())
	}
	if again {
		m.schedule(t, m.now())
	} else if t.leadership == nil && !t.asking && t.unused() && m.tenants[t.group] == t {
		delete(m.tenants, t.group)
		t.noteCall(now, false, 0)
		m.residence.book(t, 0)
	}
	m.evict(now)
}

// grantWait is how long a call waits for a leadership. An election or a hand-over has ended by then,
// one way or the other. A replay may take longer than clients wait, and they would not learn that
// their calls never ran.
const grantWait = 3 * time.Second

// refuseOverdue leaves the request to the host standing, so that the replay is still hurried.
func (t *tenant) refuseOverdue(now time.Duration) {
	if now-t.askedAt < grantWait {
		return
	}
	overdue := func(j *job) bool { return !j.System && now-j.arrived >= grantWait }
	for t.waiting.len() > 0 && overdue(t.waiting.peek()) {
		t.answer(t.waiting.pop(), notApplied(notReady))
	}
	for range t.queue.len() {
		if j := t.queue.pop(); overdue(j) {
			t.answer(j, notApplied(notReady))
		} else {
			t.queue.push(j)
		}
	}
}

func (t *tenant) ask(now time.Duration) {
	t.asking, t.askedAt = true, now
	lost := func() { t.notify(func() {}) }
	t.m.host.Lead(t.group, lost, func(granted leadership, err error) {
		if !t.notify(func() { t.grant = &grant{granted, err} }) && err == nil {
			granted.Release()
		}
	})
}

func (t *tenant) accept(g *grant) {
	t.asking = false
	if g.err != nil {
		t.refuseAll(refusal(g.err))
		return
	}
	t.leadership, t.head, t.broken, t.panicked = g.leadership, g.leadership.Head(), false, false
	t.repairState = unchecked
	t.head.WaitWith(t.awaitMemory)
}

// releaseLeadership ends the leadership, and with it all that was made from its head.
func (t *tenant) releaseLeadership() {
	t.disconnect()
	t.leadership.Release()
	t.leadership, t.head = nil, nil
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
	t.repayHeld(j)
	t.m.metrics.calls[r.Status].Inc()
	t.m.callBytes.Add(-int64(len(j.Body)))
	t.callBytes.Add(-int64(len(j.Body)))
	t.calls.Add(-1)
	t.panics(func() { j.done(r) })
}
