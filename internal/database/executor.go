package database

import (
	"errors"
	"math/rand/v2"
	"sync/atomic"

	"github.com/flotilla-db/flotilla/internal/buffers"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// A call that ends in one of these must be run again elsewhere, from its start.
var (
	errNeedsReader = errors.New("the call belongs on a reader")
	errNeedsWriter = errors.New("the call needs to write")
)

// conditions are what the place where a call runs allows it.
type conditions struct {
	txn       *transaction // open on the connection; the call is its next step
	noWrites  bool         // a write ends the call with errNeedsWriter
	canDivert bool         // a long read ends the call with errNeedsReader
	pinned    bool         // the connection shows a snapshot
}

// maxKeptResponse is the largest buffer that an executor keeps for the next call.
const maxKeptResponse = 64 << 10

// An executor gives Hrana's requests their meaning. It holds one call at a time, and buffers
// that it reuses for the next.
type executor struct {
	m       *Manager
	batons  batonCodec
	running atomic.Pointer[sqlite.Conn]
	stopped atomic.Bool
	// beforeWaiting is called, on the executor's thread, when a head must go to the disk.
	beforeWaiting func()
	lastGroup     uint64 // whose turn it ran last

	// Set by load.
	call     *Call
	pipeline hrana.Pipeline
	stream   stream

	// Set by run.
	conditions
	conn        *sqlite.Conn
	readOnlyTxn bool  // the open transaction began with READONLY
	outdated    bool  // the transaction that the snapshot was kept for has ended
	closed      bool  // the stream
	halt        error // why the call cannot go on

	out      hrana.Writer
	buffer   []byte
	args     []sqlite.Value
	outcomes []hrana.Outcome
}

// newExecutor needs mu. The caller removes the executor from m.executors when it is done.
func (m *Manager) newExecutor() *executor {
	x := &executor{m: m, batons: batonCodec{key: m.options.BatonKey}}
	m.executors[x] = struct{}{}
	return x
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

// load decodes a call and its baton.
func (x *executor) load(j *job) error {
	x.call = &j.Call
	if err := decode(&x.pipeline, x.call); err != nil {
		return err
	}
	if j.Key != "" && (x.pipeline.Baton != nil || !x.pipeline.Closes()) {
		return errKeyOnStream
	}
	return x.batons.decode(&x.stream, x.pipeline.Baton, j.Group)
}

// reset lets go of the call.
func (x *executor) reset() {
	x.call, x.conn = nil, nil
	x.pipeline.Release()
	x.stream.reset()
}

// seemsToWrite spares most writers a futile attempt on a reader.
func (x *executor) seemsToWrite() bool {
	writes := func(s *hrana.Stmt) bool {
		verb := sqlite.VerbOf(s.SQL)
		return verb == sqlite.Change || verb == sqlite.BeginWrite
	}
	for i := range x.pipeline.Requests {
		r := &x.pipeline.Requests[i]
		if writes(&r.Stmt) {
			return true
		}
		for k := range r.Steps {
			if writes(&r.Steps[k].Stmt) {
				return true
			}
		}
	}
	return false
}

// run runs the loaded call, and returns its response and the transaction that it leaves open.
// After an error none is open, but the call may have committed others to the connection's file.
func (x *executor) run(conn *sqlite.Conn, c conditions) ([]byte, *transaction, error) {
	x.running.Store(conn)
	x.begin(conn, c)
	for i := 0; i < len(x.pipeline.Requests) && x.halt == nil; i++ {
		x.request(&x.pipeline.Requests[i])
	}
	txn := x.end()
	x.running.Store(nil)
	if err := conn.Fault(); err != nil {
		return nil, nil, err
	}
	if x.halt != nil {
		return nil, nil, x.halt
	}
	var baton []byte
	if !x.closed {
		baton = x.batons.encode(&x.stream, x.call.Group)
	}
	response := x.out.Finish(baton)
	if cap(response) > maxKeptResponse {
		return response, txn, nil
	}
	x.buffer = response
	return buffers.Clone(response), txn, nil
}

func (x *executor) begin(conn *sqlite.Conn, c conditions) {
	x.conn, x.conditions = conn, c
	x.readOnlyTxn = c.txn != nil && c.txn.readOnly
	x.outdated, x.closed, x.halt = false, false, nil
	if c.txn == nil && x.stream.step.txn != 0 {
		x.stream.aborted = lost
	}
	if x.stopped.Load() {
		x.halt = sqlite.ErrInterrupted
	}
	x.out.Reset(x.buffer, x.call.Kind == Cursor)
	conn.Enter(x.stream.session)
	conn.StartClock(x.m.options.MaxCallTime)
	conn.SetImpatient(c.canDivert)
	x.setAccess()
}

// end decides what becomes of a transaction that is still open, and updates the stream.
func (x *executor) end() *transaction {
	if x.halt == nil && !x.conn.Autocommit() {
		if x.readOnly() && x.canDivert {
			x.halt = errNeedsReader // where it will hold up nobody
		} else if !x.readOnly() && x.noWrites {
			x.halt = errNeedsWriter
		}
	}
	if x.halt != nil {
		x.conn.Rollback()
	}
	x.stream.session, x.stream.step = x.conn.Leave(), step{}
	if x.conn.Autocommit() {
		return nil
	}
	next := step{txn: rand.Uint64() | 1}
	if x.txn != nil {
		next = step{txn: x.txn.step.txn, number: x.txn.step.number + 1}
	}
	x.stream.step = next
	return &transaction{step: next, readOnly: x.readOnly(), idleFrom: x.m.now()}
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

// autocommit is false for an aborted transaction, so that clients know to roll it back.
func (x *executor) autocommit() bool {
	return x.conn.Autocommit() && x.stream.aborted == notAborted
}

func (x *executor) request(r *hrana.Request) {
	if x.closed {
		x.out.Fail(describeError(errStreamClosed))
		return
	}
	var err error
	switch r.Type {
	case hrana.Execute:
		x.out.Begin(hrana.Execute)
		x.step(&r.Stmt)
		x.out.End()
		return
	case hrana.Batch:
		x.batch(r.Steps)
		return
	case hrana.GetAutocommit:
		x.out.Autocommit(x.autocommit())
		return
	case hrana.Describe:
		if err = x.describe(&r.Stmt); err == nil {
			return
		}
	case hrana.Sequence:
		err = x.sequence(&r.Stmt)
	case hrana.StoreSQL:
		err = x.stream.store(r.Stmt.SQLID, r.Stmt.SQL)
	case hrana.CloseSQL:
		x.stream.forget(r.Stmt.SQLID)
	case hrana.Close:
		x.conn.Rollback()
		x.closed = true
	}
	if err != nil {
		x.out.Fail(describeError(err))
	} else {
		x.out.OK(r.Type)
	}
}

func (x *executor) batch(steps []hrana.Step) {
	x.out.Begin(hrana.Batch)
	outcomes := x.outcomes[:0]
	for i := 0; i < len(steps) && x.halt == nil; i++ {
		if steps[i].Cond.Holds(outcomes, x.autocommit()) {
			outcomes = append(outcomes, x.step(&steps[i].Stmt))
		} else {
			outcomes = append(outcomes, hrana.Skipped)
			x.out.SkipStmt()
		}
	}
	x.outcomes = outcomes
	x.out.End()
}

func (x *executor) step(stmt *hrana.Stmt) hrana.Outcome {
	if err := x.statement(stmt); err != nil {
		x.out.FailStmt(describeError(err))
		return hrana.Failed
	}
	return hrana.Succeeded
}
