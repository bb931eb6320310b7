package database

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/flotilla-db/flotilla/internal/buffers"
	"github.com/flotilla-db/flotilla/internal/database/spool"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// A call that ends in one of these must be run again elsewhere, from its start.
var (
	errNeedsReader = errors.New("the call belongs on a reader")
	errNeedsWriter = errors.New("the call needs to write")
)

// errStarved ends a call that has spent its time limit waiting for the processor or the disk.
var errStarved = errors.New("the call ran out of time while it waited")

// conditions are what the place where a call runs allows it.
type conditions struct {
	source    scratchSource // what the connection is on
	txn       *transaction  // open on the connection; the call is its next step
	first     step          // for a movable transaction that the call leaves open on a snapshot
	ended     ending        // of the baton's transaction, if that is not txn; by default, lost
	keys      *keyTable     // nil on a snapshot
	noWrites  bool          // a write ends the call with errNeedsWriter
	canDivert bool          // a long read ends the call with errNeedsReader
	pinned    bool          // the connection shows a snapshot
}

// maxKeptResponse is the largest buffer that an executor keeps for the next call.
const maxKeptResponse = 64 << 10

// A Socket call starts no further request once it has run for socketTime, or has a response of
// socketBytes. So each has nearly all of a call's limits to itself.
const (
	socketTime  = 100 * time.Millisecond
	socketBytes = 64 << 10
)

// An executor gives Hrana's requests their meaning. It holds one call at a time, and buffers
// that it reuses for the next.
type executor struct {
	m       *Manager
	batons  batonCodec
	watch   watch
	running atomic.Pointer[sqlite.Conn]
	stopped atomic.Bool
	// beforeWaiting is called, on the executor's thread, when a head must go to the disk.
	beforeWaiting func()
	thread        *thread // nil unless it takes turns
	diskWaits     int     // counts those
	lastGroup     uint64  // whose turn it ran last
	billed        bool    // that turn has had a client's call

	// Set by load.
	call     *Call
	bill     *Bill
	pipeline hrana.Pipeline
	stream   stream
	borrowed int64 // from the node, for pipeline

	// Set by run.
	conditions
	streamState
	conn        *sqlite.Conn
	mask        error // if set, it stands for every error of the call: see [Call.maskErrors]
	halt        error // why the call cannot go on
	started     time.Duration
	workedFrom  time.Duration // the same by its thread's clock, or a little less
	ranSQL      bool
	offClock    bool   // a request may have been dealt with, and SQLite not looked at the clock
	commits     uint64 // of conn, when the call began
	emptyCommit step   // of txn, once it has ended with nothing written; zero when recorded
	vain        Intent // see foresee
	refusedOne  bool   // a statement of this call has met the stream's ending, or caused it
	refusedOff  bool   // a request was refused as in vain, and the call has a PRAGMA foreign_keys = OFF
	idleOff     bool   // see leavesIdleOff
	failed      bool   // a request or a step has
	changed     bool   // the call has had an INSERT, an UPDATE or a DELETE
	storedRead  int    // see [Intent]

	// Of the request that is running.
	at            position
	steps         int
	wasOpen       bool   // the client was in a transaction before it
	began         bool   // it has begun one
	partly        bool   // it had committed something when its latest statement began
	commitsBefore uint64 // of conn, and Flotilla's own since

	// Also set by run, for its caller.
	onlyRead         bool // all of it succeeded, and no run of it could have written
	stuck            bool // it was diverted from inside one function
	leftOpen         bool // it was diverted in a transaction that may write
	commitUnrecorded bool // it committed txn and closed its stream, so its response is final

	out      hrana.Writer
	buffer   []byte
	args     []sqlite.Value
	outcomes []hrana.Outcome

	// The call's files of rows, and how much it has written to them: see cursor.go.
	spooled      []*spool.File
	spooledBytes int64
	spooledUsed  int64        // spooledBytes after the last step that has succeeded
	drain        func() error // moves out to one of them, while that has its rows
	drained      int          // of the present row
}

// newExecutor needs mu. The caller removes the executor from m.executors when it is done.
func (m *Manager) newExecutor() *executor {
	x := &executor{m: m, batons: m.options.batonCodec()}
	x.pipeline.Room = x.borrow
	x.stopped.Store(m.closed)
	m.executors[x] = struct{}{}
	return x
}

func (m *Manager) retire(x *executor) {
	x.repay()
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.executors, x)
}

// interrupt ends this call and all later ones. Any goroutine may call it.
func (x *executor) interrupt() {
	x.stopped.Store(true)
	if conn := x.running.Load(); conn != nil {
		conn.Interrupt()
	}
}

var errKeyOnStream = errors.New(
	"an Idempotency-Key needs a pipeline call that opens and closes its own stream")

// StreamKey makes a key that is also good for a call on a longer stream, if that [Intent.StandsAlone]. No header can carry one.
func StreamKey(key string) string { return "\n" + key }

// IsStreamKey reports whether it is one.
func IsStreamKey(key string) bool { return strings.HasPrefix(key, StreamKey("")) }

// load decodes a call and its baton. Its error is the call's fault, unless it is a shortage.
func (x *executor) load(j *job) error {
	x.repay()
	x.call, x.bill = &j.Call, &j.bill
	if err := decode(&x.pipeline, x.call); err != nil {
		return err
	}
	j.bill.Due = j.billable() && len(x.pipeline.Requests) > 0
	x.billed = x.billed || j.bill.Due
	err := x.batons.decode(&x.stream, x.pipeline.Baton, j.Group)
	x.stream.carry(x.call)
	x.stream.takeMark(&x.pipeline)
	if err == nil && j.Key != "" && (x.pipeline.Baton != nil || !x.pipeline.Closes()) &&
		!(IsStreamKey(j.Key) && x.stream.intent(&x.pipeline).StandsAlone) {
		return errKeyOnStream
	}
	j.OldNodes = x.m.options.OldNodes()
	return err
}

func (x *executor) borrow(bytes int64) bool {
	if x.call.System {
		return true
	}
	lent := x.m.options.pool.Node.Borrow(x.borrowed, bytes)
	if lent {
		x.borrowed += bytes
	}
	return lent
}

func (x *executor) repay() {
	x.m.options.pool.Node.Repay(x.borrowed)
	x.borrowed = 0
}

// reset lets go of the call.
func (x *executor) reset() {
	x.call, x.bill, x.conn = nil, nil, nil
	x.pipeline.Release()
	x.repay()
	x.stream.reset()
}

// run runs the loaded call, and returns its response and the transaction that it leaves open.
// After an error none is open, but the call may have committed others to the connection's file.
func (x *executor) run(t *tenant, j *job, conn *sqlite.Conn, c conditions) (_ []byte, _ *transaction, err error) {
	defer x.endSpooling(j, &err)
	defer sqlite.Contain(&err)
	defer conn.Repay()
	x.running.Store(conn)
	x.begin(conn, c)
	txn, ended := x.runRequests(t, j)
	x.running.Store(nil)
	if _, bug := errors.AsType[*sqlite.Panic](conn.Fault()); ended != nil && !bug {
		return nil, nil, ended
	}
	if err := conn.Fault(); x.starved(err) {
		return nil, nil, errStarved
	} else if err != nil {
		return nil, nil, err
	}
	if x.halt != nil {
		return nil, nil, x.halt
	}
	var baton []byte
	if x.phase != closed {
		baton = x.batons.encode(&x.stream, x.call.Group)
		if x.stream.mark == abandoned && x.stream.ended != notEnded {
			baton = withMark(baton, abandoned)
		}
	}
	response := x.out.Finish(baton)
	if cap(response) > maxKeptResponse {
		return hrana.Trim(response), txn, nil
	}
	x.buffer = response
	return buffers.Clone(response), txn, nil
}

// runRequests has an error only if an operator has ended the call.
func (x *executor) runRequests(t *tenant, j *job) (txn *transaction, ended error) {
	x.show(t, j)
	written := x.conn.RowsWritten
	defer func() { ended, x.bill.RowsWritten = x.hide(txn), x.conn.RowsWritten-written }()
	for i := 0; i < len(x.pipeline.Requests) && x.halt == nil; i++ {
		x.at = position{request: i + 1}
		x.request(&x.pipeline.Requests[i])
	}
	x.onlyRead, x.idleOff = x.onlyRead && x.conn.Commits() == x.commits, x.leavesIdleOff()
	return x.end(), nil
}

func (x *executor) begin(conn *sqlite.Conn, c conditions) {
	x.conn, x.conditions = conn, c
	x.streamState, x.halt = stateOf(c.txn), nil
	x.ranSQL, x.commits, x.emptyCommit = false, conn.Commits(), step{}
	x.onlyRead, x.commitUnrecorded, x.stuck = true, false, false
	x.idleOff, x.failed = false, false
	x.bill.RowsWritten, x.bill.RowsReturned = 0, 0
	x.offClock, x.mask = false, x.call.maskErrors(&x.stream, &x.pipeline)
	x.vain, x.refusedOne, x.refusedOff, x.changed, x.storedRead = x.foresee(), false, false, false, 0
	if c.txn == nil && x.stream.step.txn != 0 {
		x.stream.ended = cmp.Or(c.ended, lost)
	}
	x.started = x.m.now()
	x.workedFrom = x.thread.timeWithin(x.m.options.MaxCallTime/256, x.started)
	if x.stopped.Load() {
		x.halt = sqlite.ErrInterrupted
	}
	x.out.Reset(x.buffer, x.call.Kind == Cursor)
	conn.Enter(x.stream.session)
	conn.Refills().SetElsewhere(x)
	conn.StartClock(x.m.options.MaxCallTime)
	conn.SetImpatient(c.canDivert)
	x.setAccess()
}

// starved reports whether err is a time limit that the call might keep on a quieter node, having worked for
// under three quarters of it. Recorded under a key, that error would answer every retry. Without one, a call must
// have waited for a second at least, and a read on a snapshot have worked for under a sixteenth, which is less than
// a busy node leaves it.
func (x *executor) starved(err error) bool {
	if err != sqlite.ErrTimeLimit {
		return false
	}
	had := min(x.m.now()-x.started, x.m.options.MaxCallTime)
	enough := had / 4 * 3
	if x.call.Key == "" && x.pinned {
		enough = had / 16
	} else if x.call.Key == "" {
		enough = min(enough, had-time.Second)
	}
	return threadTime(thisThread)-x.workedFrom < enough
}

// endTransaction follows the statement that ended the transaction which the call came to continue.
func (x *executor) endTransaction(verb sqlite.Verb, err error) {
	s := x.txn.step
	if x.pinned {
		x.leaveSnapshot(x.txn.movable)
	}
	x.txn = nil
	x.stay()
	switch {
	case err != nil || x.halt != nil || s.commitRow == 0 || x.pinned:
	case x.conn.Commits() != x.commits:
		x.recordCommit(s)
	case verb != sqlite.Rollback:
		x.emptyCommit = s
	case !x.call.OldNodes && x.stream.intent(&x.pipeline).wraps:
		x.emptyCommit = s.givenUp()
	}
}

// recordEmptyCommit comes before each statement. A transaction that only read needs no record,
// unless its call goes on: a client that is told to start over would repeat the rest too.
func (x *executor) recordEmptyCommit() error {
	if s := x.emptyCommit; s.commitRow != 0 {
		x.emptyCommit = step{}
		x.recordCommit(s)
		return x.halt
	}
	return nil
}

// recordCommit leaves the record to the caller if it can hold the call's response. Otherwise it
// cannot wait, since the call may go on to leave another transaction open.
func (x *executor) recordCommit(s step) {
	if x.commitUnrecorded = x.pipeline.Closes() && s == x.stream.step; x.commitUnrecorded {
		return
	}
	session, before := x.conn.Leave(), x.conn.Commits()
	x.halt = x.keys.recordCommit(s, nil, nil)
	x.commitsBefore += x.conn.Commits() - before
	x.conn.Enter(session)
	x.conn.StartClock(max(1, x.m.options.MaxCallTime-(x.m.now()-x.started)))
	x.setAccess()
}

// readOnly reports whether the caller has no right to write at this point.
func (x *executor) readOnly() bool { return x.call.ReadOnly || x.readOnlyTxn }

func (x *executor) setAccess() {
	switch {
	case x.readOnly() || x.noWrites:
		x.conn.SetAccess(sqlite.ReadOnly)
	case x.call.System:
		x.conn.SetAccess(sqlite.System)
	default:
		x.conn.SetAccess(sqlite.ReadWrite)
	}
}

// autocommit is false for a transaction that has ended unasked, so that clients know to end it too.
// But not for one that is abandoned: the next statement will run in autocommit mode.
func (x *executor) autocommit() bool {
	return x.conn.Autocommit() && (!x.stream.ended.believed() || x.stream.mark == abandoned)
}

// defers reports whether a request is left for the next call.
func (x *executor) defers(r *hrana.Request) bool {
	switch r.Type {
	case hrana.Execute, hrana.Batch, hrana.Sequence, hrana.Describe:
		if x.ranSQL {
			return x.phase.isOutdated() || x.out.Len() > socketBytes || x.m.now()-x.started > socketTime
		}
		x.ranSQL = true
	}
	return false
}

// describeError leaves only the code once the response is full, since every request may yet fail. The
// first errors beyond the limit still say what it is.
func (x *executor) describeError(err error) (code, message string) {
	limit := x.m.options.MaxResultSize
	switch code, message = describeError(cmp.Or(x.mask, err)); {
	case x.out.Settled() > limit+maxMessage:
		return code, code
	case err == errResultTooLarge:
		return code, fmt.Sprintf(message, limit)
	}
	return code, message
}

func (x *executor) fail(err error) { x.failWith(x.out.Fail, err) }

// failWith says so if the request has committed anything, or its client would send all of it again.
func (x *executor) failWith(write func(code, message string), err error) {
	x.onlyRead, x.offClock, x.failed = false, true, true
	code, message := x.describeError(err)
	// Most libraries show only the message. Who builds a batch step by step sees each one's result.
	if x.partly && message != code && (x.steps == 0 || x.stream.client != AnyClient) {
		message += "; the statements before it have committed"
	}
	if write(code, message); x.partly || x.conn.NotUndone(err) {
		x.out.NotUndone()
	}
}

func (x *executor) request(r *hrana.Request) {
	x.steps, x.began, x.partly, x.commitsBefore = x.stream.ownSteps(r), false, false, x.conn.Commits()
	was := x.stream.ended
	x.refusedOne = x.refusedOne && !x.stream.onSocket // whose client has sent each request by itself
	x.wasOpen = !x.autocommit() && was != committed
	switch {
	case x.phase == closed:
		x.fail(errStreamClosed)
		return
	case x.call.Kind == Socket && x.defers(r):
		x.fail(errDeferred)
		return
	}
	err := x.refuseInVain(r)
	if err != nil {
		x.noteRefusedOff()
		x.onlyRead = false
		code, message := x.describeError(err)
		x.stream.failRequest(&x.out, r, code, message)
		x.requestFailed(r, was)
		return
	}
	switch r.Type {
	case hrana.Execute:
		x.out.Begin(hrana.Execute)
		x.step(&r.Stmt)
		x.out.End()
		return
	case hrana.Batch:
		if x.batch(r.Steps); slices.Contains(x.outcomes, hrana.Failed) {
			x.requestFailed(r, was)
		}
		return
	case hrana.GetAutocommit:
		x.out.Autocommit(x.autocommit())
		return
	case hrana.Describe:
		if err = x.describe(&r.Stmt); err == nil {
			return
		}
	case hrana.Sequence:
		if err = x.sequence(&r.Stmt); err != nil {
			x.requestFailed(r, was)
		}
	case hrana.StoreSQL:
		err = x.stream.store(r.Stmt.SQLID, r.Stmt.SQL)
	case hrana.CloseSQL:
		x.stream.forget(r.Stmt.SQLID)
	case hrana.Close:
		x.conn.Rollback()
		x.phase = closed
	}
	if err != nil {
		x.fail(err)
	} else {
		x.out.OK(r.Type)
	}
}

func (x *executor) batch(steps []hrana.Step) {
	x.out.Begin(hrana.Batch)
	outcomes, inTxn, ended := x.outcomes[:0], !x.autocommit(), x.stream.ended
	for i := 0; i < len(steps) && x.halt == nil; i++ {
		inTxn = inTxn && !x.autocommit() // only the last step counts: a RELEASE may have committed
		if x.at.step = i + 1; steps[i].Cond.Holds(outcomes, x.autocommit()) {
			before := x.stream.ended
			x.refusedOne = x.refusedOne && i < x.steps
			x.partly = x.conn.Commits() != x.commitsBefore
			if outcomes = append(outcomes, x.step(&steps[i].Stmt)); i >= x.steps {
				x.stream.ended = before // the application has not gone on
			}
		} else {
			outcomes = append(outcomes, hrana.Skipped)
			x.out.SkipStmt()
			if x.onlyRead { // another run might not skip it
				x.onlyRead = x.stream.verb(&steps[i].Stmt) == sqlite.Rollback
			}
		}
	}
	if inTxn && !x.began && x.autocommit() && x.rolledBackUnasked(steps, outcomes) {
		x.stream.ended = cmp.Or(ended, failed)
	}
	x.outcomes = outcomes
	x.out.End()
}

func (x *executor) step(stmt *hrana.Stmt) hrana.Outcome {
	if err := x.statement(stmt); err != nil {
		x.failWith(x.out.FailStmt, err)
		return hrana.Failed
	}
	return hrana.Succeeded
}
