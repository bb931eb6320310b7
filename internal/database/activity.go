package database

import (
	"cmp"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// maxShownSQL bounds the text that is kept or shown of a statement.
const maxShownSQL = 2000

var errCancelled = &sqlite.Error{Code: sqlite.CodeInterrupt,
	Message: "an operator cancelled the call; it has been undone, with its transaction"}

// An Activity is a call that is running, or a transaction that is open.
type Activity struct {
	// ID stays the same for all of a transaction.
	ID, Group uint64
	// SQL is the start of its latest statement, without the arguments.
	SQL string
	// Age counts from the start of its transaction, or else of its call.
	Age           time.Duration
	InTransaction bool
	// Idle says that the transaction waits for its client.
	Idle bool
	// Origin is set if its sender could make the call write elsewhere.
	Origin Origin
}

// A watch is what other goroutines may know of an executor's call. Only the executor's own
// writes to it, but for id and ended.
type watch struct {
	sync.Mutex
	conn   *sqlite.Conn // nil between calls, when the rest means nothing
	call   *job
	tenant *tenant
	txn    *transaction // that the call continues
	id     uint64       // of txn; otherwise zero until the call is listed
	write  bool         // it may
	// sender is the call's origin, if another attempt at the call could write whatever becomes of txn.
	sender Origin
	sql    []byte // points into the call
	// began is when the call did, and lap when its latest statement began or ended.
	began, lap time.Duration
	timing     bool  // a statement has begun and not ended
	ended      error // by an operator
}

// An origin is what a transaction shows between its calls.
type origin struct {
	fate   *fate // nil until a call has left it open
	began  time.Duration
	sql    string
	system bool
	exempt bool            // see [Call.exempt]
	tokens []auth.Identity // that have called it
}

// A fate is shared by all steps of a transaction. It goes to whoever ends that first: the client, or an operator.
type fate struct{ atomic.Int32 }

const (
	undecided = iota
	endedByClient
	endedByOperator
)

func (f *fate) is(state int32) bool { return f != nil && f.Load() == state }

// decide reports whether the transaction has that fate now.
func (f *fate) decide(state int32) bool {
	return f == nil || f.CompareAndSwap(undecided, state) || f.is(state)
}

// show makes a call visible, and halts it if it was ended on its way here.
func (x *executor) show(t *tenant, j *job) {
	w, now := &x.watch, x.m.now()
	w.Lock()
	defer w.Unlock()
	w.conn, w.call, w.tenant, w.txn, w.write = x.conn, j, t, x.txn, !x.noWrites && !x.call.ReadOnly
	w.id, w.began, w.lap, w.ended, w.sender = 0, now, now, nil, Origin{}
	if !j.ReadOnly && (x.txn == nil || hasSeveralStatements(&x.pipeline)) {
		w.sender = j.Origin
	}
	if x.txn != nil {
		w.id = x.txn.step.txn
	}
	if t.suspended.ends(j, w.write) {
		w.ended = errSuspended
	} else if x.txn != nil && x.txn.fate.is(endedByOperator) {
		w.ended = errTransactionLost // as if the call had come a moment later
	} else {
		w.ended = w.judge()
	}
	if w.ended != nil {
		x.halt = w.ended
	}
}

// hide ends what show began. After an error the connection is good only for closing.
func (x *executor) hide(open *transaction) error {
	w := &x.watch
	x.endStatement()
	w.Lock()
	defer w.Unlock()
	w.ended = cmp.Or(w.ended, w.judge())
	goesOn := open != nil && w.txn != nil && w.txn.step.txn == open.step.txn
	if w.txn != nil && !goesOn && x.halt == nil && !w.txn.fate.decide(endedByClient) {
		w.ended = cmp.Or(w.ended, error(errTransactionLost))
	}
	if open != nil {
		if goesOn && w.txn.fate != nil {
			open.origin = w.txn.origin
		} else {
			open.origin = origin{fate: new(fate), began: w.began, system: w.call.System, exempt: w.call.exempt()}
		}
		if open.calledBy(w.call.Token); w.sql != nil {
			open.sql = string(w.sql)
		}
	}
	w.conn, w.call, w.tenant, w.txn, w.sql = nil, nil, nil, nil, nil
	return w.ended
}

func (x *executor) beginStatement(sql []byte) {
	w := &x.watch
	x.endStatement()
	w.Lock()
	w.sql, w.timing = sql[:min(len(sql), maxShownSQL)], true
	w.Unlock()
}

// endStatement returns how long the statement has taken, if one has begun, and reports a slow one.
func (x *executor) endStatement() time.Duration {
	w, o := &x.watch, &x.m.options
	if !w.timing {
		return 0
	}
	now := x.m.now()
	took := now - w.lap
	if w.lap, w.timing = now, false; o.SlowStatement > 0 && took >= o.SlowStatement && !w.call.System {
		o.OnSlow(Activity{Group: w.call.Group, SQL: string(w.sql), Age: took})
	}
	return took
}

// end needs the lock, and a call.
func (w *watch) end(why error) {
	w.ended = why
	w.conn.Interrupt()
}

// eachCall visits the clients' calls that are running, under their locks. The caller holds mu.
func (m *Manager) eachCall(visit func(*watch)) {
	for x := range m.executors {
		w := &x.watch
		if w.Lock(); w.conn != nil && !w.call.System && w.ended == nil {
			visit(w)
		}
		w.Unlock()
	}
}

// eachTransaction visits the clients' transactions as their last calls left them. r is nil for the one
// that has the write lock. The caller holds Manager.mu.
func (t *tenant) eachTransaction(visit func(txn *transaction, r *reader)) {
	if txn := t.shownTxn; txn != nil && !txn.system && txn.fate.is(undecided) {
		visit(txn, nil)
	}
	for _, r := range t.snapshots.byTxn {
		if r.parked && !r.lost && !r.txn.system && r.txn.fate.is(undecided) {
			visit(r.txn, r)
		}
	}
}

// cancelTransaction has the next turn roll a transaction back, unless its client has just ended it.
// The caller holds Manager.mu, and kicks the host.
func (t *tenant) cancelTransaction(txn *transaction, r *reader) bool {
	if r != nil {
		r.lost = true
	}
	t.m.schedule(t, t.m.now())
	return txn.fate.decide(endedByOperator)
}

// Activities returns this node's open transactions, and its calls that have run for some time.
func (m *Manager) Activities(longerThan time.Duration) (found []Activity) {
	m.mu.Lock()
	defer m.mu.Unlock()
	running := map[uint64]bool{}
	m.eachCall(func(w *watch) {
		a := Activity{Group: w.call.Group, Age: m.now() - w.began, InTransaction: w.txn != nil, Origin: w.sender}
		switch {
		case a.InTransaction && w.txn.fate != nil:
			a.Age = m.now() - w.txn.began
		case a.Age < longerThan:
			return
		case w.id == 0:
			w.id = rand.Uint64() | 1
		}
		a.ID, a.SQL, running[w.id] = w.id, string(w.sql), true
		found = append(found, a)
	})
	for _, t := range m.tenants {
		t.eachTransaction(func(txn *transaction, _ *reader) {
			if id := txn.step.txn; !running[id] {
				running[id] = true
				found = append(found, Activity{id, t.group, txn.sql, m.now() - txn.began, true, true, Origin{}})
			}
		})
	}
	return found
}
