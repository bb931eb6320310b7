package database

import (
	"cmp"
	"errors"
	"sync/atomic"
	"time"

	"github.com/flotilla-db/flotilla/internal/buffers"
	"github.com/flotilla-db/flotilla/internal/database/feed"
	"github.com/flotilla-db/flotilla/internal/database/keys"
	"github.com/flotilla-db/flotilla/internal/database/scheduler"
	"github.com/flotilla-db/flotilla/internal/database/stock"
	"github.com/flotilla-db/flotilla/internal/database/stream"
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
	source    scratchSource  // what the connection is on
	txn       *transaction   // open on the connection; the call is its next step
	first     stream.Step    // for a movable transaction that the call leaves open on a snapshot
	ended     stream.Ending  // of the baton's transaction, if that is not txn; by default, lost
	keys      *keys.Table    // nil on a snapshot
	clients   *stock.Memory  // likewise
	feed      *feed.Recorder // likewise, and while that is off
	noWrites  bool           // a write ends the call with errNeedsWriter
	canDivert bool           // a long read ends the call with errNeedsReader
	shares    bool           // see shared.go
	pinned    bool           // the connection shows a snapshot
}

// maxKeptResponse is the largest buffer that an executor keeps for the next call.
const maxKeptResponse = 64 << 10

// An executor gives Hrana's requests their meaning. It holds one call at a time, and buffers
// that it reuses for the next.
type executor struct {
	m       *Manager
	batons  stream.Codec
	watch   watch
	running atomic.Pointer[sqlite.Conn]
	stopped atomic.Bool
	thread  *scheduler.Thread // nil unless it takes turns
	billed  bool              // its present turn has had a client's call

	// Set by load.
	call     *Call
	bill     *Bill
	pipeline hrana.Pipeline
	stream   stream.State
	borrowed int64 // from the node, for pipeline

	// Set by run.
	conditions
	streamState
	conn        *sqlite.Conn
	mask        error // if set, it stands for every error of the call
	halt        error // why the call cannot go on
	started     time.Duration
	workedFrom  time.Duration // the same by its thread's clock, or a little less
	ranSQL      bool
	offClock    bool        // a request may have been dealt with, and SQLite not looked at the clock
	commits     uint64      // of conn, when the call began
	emptyCommit stream.Step // of txn, once it has ended with nothing written; zero when recorded
	guard       stock.Guard
	lossCause   cause // of the transaction that it came to continue, if that is lost
	refusedOne  bool  // a statement of this call has met the stream's ending, or caused it

	// Of the request that is running.
	at            stream.Position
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

	series    sqlite.Series
	seriesSQL [][]byte // of its statements

	spooling spooling
}

// newExecutor needs mu. The caller removes the executor from m.executors when it is done.
func (m *Manager) newExecutor() *executor {
	x := &executor{m: m, batons: stream.NewCodec(m.options.BatonKey, m.options.OtherBatonKey)}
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

// load decodes a call and its baton. Its error is the call's fault, unless it is a shortage.
func (x *executor) load(j *job) error {
	x.repay()
	x.call, x.bill = &j.Call, &j.bill
	if err := decode(&x.pipeline, x.call); err != nil {
		return err
	}
	j.bill.Due = j.billable() && len(x.pipeline.Requests) > 0
	x.billed = x.billed || j.bill.Due
	err := x.batons.Decode(&x.stream, x.pipeline.Baton, j.Group)
	x.call.carry(&x.stream)
	x.stream.TakeMark(&x.pipeline)
	if err != nil {
		return err
	}
	return x.checkKey(j)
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
	x.stream.Reset()
	x.guard = stock.Guard{}
	x.series.Reset(nil)
	clear(x.seriesSQL)
}

// run runs the loaded call, and returns its response and the transaction that it leaves open.
// After an error none is open, but the call may have committed others to the connection's file.
func (x *executor) run(t *tenant, j *job, conn *sqlite.Conn, c conditions) (_ []byte, _ *transaction, err error) {
	defer x.endSpooling(j, &err)
	defer sqlite.Contain(&err)
	defer conn.Repay()
	defer conn.ShowPrivate(false)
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
		baton = x.batons.Encode(&x.stream, x.call.Group)
		if x.stream.Mark == stream.Abandoned && x.stream.Ended != stream.NotEnded {
			baton = stream.WithMark(baton, stream.Abandoned)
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
		x.at = stream.Position{Request: i + 1}
		x.request(&x.pipeline.Requests[i])
	}
	x.endStrayTransaction(j)
	x.onlyRead = x.onlyRead && x.conn.Commits() == x.commits
	return x.end(), nil
}

func (x *executor) begin(conn *sqlite.Conn, c conditions) {
	x.conn, x.conditions = conn, c
	x.streamState, x.halt = stateOf(c.txn), nil
	x.ranSQL, x.commits, x.emptyCommit = false, conn.Commits(), stream.Step{}
	x.onlyRead, x.commitUnrecorded, x.stuck = true, false, false
	x.bill.RowsWritten, x.bill.RowsReturned = 0, 0
	x.offClock, x.refusedOne = false, false
	x.beginGuard()
	if c.txn == nil && x.stream.Step.Txn != 0 {
		x.stream.Ended = cmp.Or(c.ended, stream.Lost)
	}
	if x.lossCause = toldBefore; x.stream.Ended == stream.Lost {
		x.lossCause = x.m.losses.causeOf(&x.stream)
	}
	x.started = x.m.now()
	x.workedFrom = x.thread.TimeWithin(x.m.options.MaxCallTime/256, x.started)
	if x.stopped.Load() {
		x.halt = sqlite.ErrInterrupted
	}
	x.out.Reset(x.buffer, x.call.Kind == Cursor)
	conn.Enter(x.stream.Session)
	conn.ShowPrivate(x.call.readsFeed())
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
	return scheduler.CurrentThreadTime()-x.workedFrom < enough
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
	case err != nil || x.halt != nil || s.CommitRow == 0 || x.pinned:
	case x.conn.Commits() != x.commits, verb != sqlite.Rollback && x.keys.HasClaim(s.Txn):
		x.recordCommit(s)
	case verb != sqlite.Rollback:
		x.emptyCommit = s
	case x.stream.Intent(&x.pipeline).Wraps:
		x.emptyCommit = s.GivenUp()
	}
}

// recordEmptyCommit comes before each statement. A transaction that only read needs no record,
// unless its call goes on: a client that is told to start over would repeat the rest too.
func (x *executor) recordEmptyCommit() error {
	if s := x.emptyCommit; s.CommitRow != 0 {
		x.emptyCommit = stream.Step{}
		x.recordCommit(s)
		return x.halt
	}
	return nil
}

// recordCommit leaves the record to the caller if it can hold the call's response. Otherwise it
// cannot wait, since the call may go on to leave another transaction open.
func (x *executor) recordCommit(s stream.Step) {
	if x.commitUnrecorded = x.pipeline.Closes() && s == x.stream.Step; x.commitUnrecorded {
		return
	}
	session, before := x.conn.Leave(), x.conn.Commits()
	x.halt = x.keys.RecordCommit(s.Commit(), keys.Call{}, nil)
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
