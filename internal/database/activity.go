package database

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/database/stream"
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
	// series takes its place while one runs. It has the text of each statement.
	series [][]byte
	// began is when the call did, and lap when its latest statement began or ended.
	began, lap time.Duration
	timing     bool  // a statement has begun and not ended
	ended      error // by an operator
}

// An origin is what a transaction shows between its calls.
type origin struct {
	id uint64 // that of its first call, if that was listed
	// opener has sent its first call, and might send that again, until a second shows that the answer has arrived.
	opener Origin
	fate   *fate // nil until a call has left it open
	began  time.Duration
	sql    string
	system bool
	exempt bool            // see [Call.exempt]
	tokens []auth.Identity // that have called it
}

// A fate is shared by all steps of a transaction. It goes to whoever ends that first: the client, or an operator.
type fate struct {
	atomic.Int32
	// The first call has been answered with its response, or without one, which may have it sent again.
	opened, refused atomic.Bool
}

// A listing is what a call keeps from one of its runs to the next, as when it moves to a reader or is staged.
type listing struct {
	id    uint64
	began time.Duration
}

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
	w.id, w.began, w.lap, w.ended, w.sender = j.listing.id, cmp.Or(j.listing.began, now), now, nil, Origin{}
	if !j.ReadOnly && (x.txn == nil || hasSeveralStatements(&x.pipeline)) {
		w.sender = j.Origin
	}
	if x.txn != nil {
		w.id = x.txn.listedAs()
	}
	j.late = j.late || x.comesLate()
	if t.suspended.ends(j, w.write) {
		w.ended = errSuspended
	} else if x.txn != nil && x.txn.fate.is(endedByOperator) {
		w.ended = stream.ErrLost // as if the call had come a moment later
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
	goesOn := open != nil && w.txn != nil && w.txn.step.Txn == open.step.Txn
	if w.txn != nil && !goesOn && x.halt == nil && !w.txn.fate.decide(endedByClient) {
		w.ended = cmp.Or(w.ended, error(stream.ErrLost))
	}
	if open != nil {
		if goesOn && w.txn.fate != nil {
			open.origin = w.txn.origin
			open.opener = Origin{}
		} else {
			open.origin = origin{fate: new(fate), began: w.began, system: w.call.System, exempt: w.call.exempt()}
			if w.txn == nil {
				open.id = w.id
			}
			if w.call.opens = open.fate; !open.readOnly {
				open.opener = w.call.Origin
			}
		}
		if open.calledBy(w.call.Token); w.sql != nil {
			open.sql = string(w.sql)
		}
	}
	w.call.listing = listing{w.id, w.began}
	w.conn, w.call, w.tenant, w.txn, w.sql, w.series = nil, nil, nil, nil, nil, nil
	return w.ended
}

func (x *executor) beginStatement(sql []byte) {
	w := &x.watch
	x.endStatement()
	w.Lock()
	w.sql, w.timing = shown(sql), true
	w.Unlock()
}

// endStatement returns how long the statement has taken, if one has begun, and reports a slow one.
func (x *executor) endStatement() time.Duration {
	w := &x.watch
	if !w.timing {
		return 0
	}
	now := x.m.now()
	took := now - w.lap
	w.lap, w.timing = now, false
	x.reportIfSlow(w.sql, took)
	return took
}

func (x *executor) reportIfSlow(sql []byte, took time.Duration) {
	if o, call := &x.m.options, x.watch.call; o.SlowStatement > 0 && took >= o.SlowStatement && !call.System {
		o.OnSlow(Activity{Group: call.Group, SQL: string(shown(sql)), Age: took})
	}
}

func shown(sql []byte) []byte { return sql[:min(len(sql), maxShownSQL)] }

// beginSeries is beginStatement for x.series, which times its own statements.
func (x *executor) beginSeries() {
	w := &x.watch
	x.endStatement()
	w.Lock()
	w.series = x.seriesSQL
	w.Unlock()
}

func (x *executor) endSeries(last int) {
	w := &x.watch
	w.Lock()
	w.sql, w.series = shown(w.series[last]), nil
	w.Unlock()
	w.lap = x.m.now()
}

// runningSQL needs the lock, and a call. For a moment, the position may be that of the connection's last series.
func (w *watch) runningSQL() []byte {
	if w.series == nil {
		return w.sql
	}
	return shown(w.series[min(w.conn.SeriesPosition(), len(w.series)-1)])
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
		t.m.losses.note(txn.step.Txn, wasCancelled)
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
		m.listed[w.call] = w.id
		a.ID, a.SQL, running[w.id] = w.id, string(w.runningSQL()), true
		found = append(found, a)
	})
	for _, t := range m.tenants {
		t.eachTransaction(func(txn *transaction, _ *reader) {
			if id := txn.listedAs(); !running[id] {
				running[id] = true
				found = append(found, Activity{id, t.group, txn.sql, m.now() - txn.began, true, true, m.senderOf(txn)})
			}
		})
	}
	return found
}

func (txn *transaction) listedAs() uint64 { return cmp.Or(txn.id, txn.step.Txn) }

// senderOf returns who might begin an idle transaction anew. This node's own router will not, once it has the response.
func (m *Manager) senderOf(txn *transaction) Origin {
	if txn.opener.Node == m.options.Node && txn.fate.opened.Load() {
		return Origin{}
	}
	return txn.opener
}

// noteAnswer tells the transaction that a call has begun, if any, how the call was answered.
func (j *job) noteAnswer(status Status) {
	if j.opens != nil {
		j.opens.refused.Store(status != OK)
		j.opens.opened.Store(status == OK)
	}
}

// forgetAnswered needs mu.
func (m *Manager) forgetAnswered() {
	maps.DeleteFunc(m.listed, func(j *job, _ uint64) bool { return j.answered.Load() })
}

// Unanswered reports whether a call that was listed under an id has yet to be answered. If [Manager.Cancel] does
// not find it, it is between two runs, or is being replicated.
func (m *Manager) Unanswered(id uint64) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.forgetAnswered()
	return slices.Contains(slices.Collect(maps.Values(m.listed)), id)
}
