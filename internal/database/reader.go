package database

import (
	"cmp"
	"errors"
	"sync/atomic"
	"time"

	"github.com/flotilla-db/flotilla/internal/database/keys"
	"github.com/flotilla-db/flotilla/internal/database/scheduler"
	"github.com/flotilla-db/flotilla/internal/database/stream"
	"github.com/flotilla-db/flotilla/internal/pages"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

const (
	// A database is refused another reader once it has as many open as the node has left.
	maxOpenReaders = 512

	// A larger cache slows scans down. The snapshot keeps the pages that are read again.
	readerCacheSize = 2 << 20
	// A reader that has more than this when its call ends keeps no pages or statements for the next.
	maxIdleReader = 1 << 20
	// The readers of one database may take this part of the memory that connections share.
	readersShare = 4
)

// A reader runs a call, or a transaction that has not written, on a snapshot and its own thread. It
// starts only after the turn that pinned the snapshot has committed, so its replies need no holding.
type reader struct {
	t        *tenant
	snapshot *pages.Snapshot
	conn     *sqlite.Conn
	txn      *transaction
	kept     int64 // see keepBetween
	// checksKey says that no turn has looked its call's key up.
	checksKey bool
	// hadPlace says that its transaction has had a long read, so that it goes before new ones.
	hadPlace bool

	// These are for a transaction that may yet write: see deferred.go.
	first      stream.Step // its first, if the reader's call is to begin it
	leadership leadership  // under which it began
	unlocked   atomic.Bool

	// Guarded by Manager.mu.
	id     uint64 // of its transaction, once it is in snapshots.byTxn
	parked bool   // between two calls
	// keptFor is a call that has taken the transaction's step, and has yet to be run. Any other would
	// go on, or commit, without it.
	keptFor *job
	// lost says that a call has been told so, and no other may end it differently.
	lost bool
}

// divert gives a call a reader, which starts when the turn has committed. It reports whether it could.
func (t *tenant) divert(j *job) bool {
	if j.reader = t.snapshots.newReader(); j.reader == nil {
		t.answer(j, notApplied("too many long reads and read-only transactions are open; retry"))
		return false
	}
	t.hold(j, nil)
	return true
}

// takeSnapshot diverts the call that may have the first statement of a read-only transaction.
func (t *tenant) takeSnapshot(j *job, s stream.Step) {
	if err := t.leadership.Admit(false); err != nil {
		t.answer(j, refusal(err))
	} else if t.divert(j) && !t.snapshots.beginOn(j.reader, s) {
		j.reader.close()
		j.reader = nil // so it comes again
	}
}

func (r *reader) close() {
	t := r.t
	r.disconnect()
	if r.snapshot != nil { // a turn that met a panic gives it none
		r.snapshot.Close()
	}
	r.unlock()
	t.m.mu.Lock()
	delete(t.snapshots.byTxn, r.id)
	t.m.mu.Unlock()
	t.m.readers.Add(-1)
	t.snapshots.open.Add(-1)
}

func (r *reader) disconnect() {
	if r.conn != nil {
		r.conn.Close()
		r.conn = nil
	}
	r.t.debts.forgetBetween(&r.kept)
}

// start does not block.
func (r *reader) start(j *job) {
	t, m := r.t, r.t.m
	j.reader = nil
	m.mu.Lock()
	if m.closed {
		m.mu.Unlock()
		r.close()
		t.answer(j, Reply{Status: NotLeader})
		return
	}
	defer m.mu.Unlock()
	x := m.newExecutor()
	m.goroutines.Go(func() {
		defer m.retire(x)
		t.attend(j, func() { r.serve(x, j) })
	})
}

func (r *reader) serve(x *executor, j *job) {
	t := r.t
	response, err := r.runAndPark(x, j)
	onlyRead := err == nil && x.onlyRead
	if e, ok := statementError(t.reportPanic(err)); ok {
		response, err = j.failure(e), nil
	}
	if err == nil && j.recordsKey() && !onlyRead {
		if err = sqlite.ErrNoMemory; t.debts.mayHold(j, response) {
			j.unrecorded, err = response, errNeedsWriter
		}
	}
	switch refused, short := shortage(err); {
	case err == nil:
		t.answer(j, Reply{Status: OK, Body: response, Recorded: j.recorded})
	case err == errNeedsWriter && j.Stage != Visiting:
		j.needsWriter, j.arrived = true, t.m.now()
		t.requeue(j)
	case err == scheduler.ErrTooManyReads:
		t.refuseRead(j)
	case short:
		t.answer(j, refused)
	case errors.Is(err, pages.ErrTooOld):
		t.answer(j, notApplied("the database changed too much during the read; retry"))
	default:
		t.answer(j, Reply{Status: NotLeader})
	}
}

// runAndPark runs a call, and closes the reader unless its transaction goes on.
func (r *reader) runAndPark(x *executor, j *job) ([]byte, error) {
	t, parked := r.t, false
	if r.holdsLock() {
		defer time.AfterFunc(lockWait, r.unlock).Stop()
	}
	defer func() {
		if !parked {
			r.close()
		}
	}()
	response, txn, err := r.runInTurn(x, j)
	var keptFor *job
	if err == errNeedsWriter && r.txn != nil && j.Stage != Visiting {
		r.disconnect()
		txn, keptFor = r.txn, j
	} else if txn != nil && r.conn.Memory() > maxIdleReader {
		if r.conn.Shrink(); !j.System && !t.debts.keepBetween(&r.kept, r.conn, maxIdleReader) {
			txn, err = nil, sqlite.ErrNoMemory
		}
	}
	r.txn = txn
	parked = txn != nil && t.snapshots.park(r, keptFor)
	return response, err
}

// runInTurn waits for the call's turn among the reads, and then runs it on a thread that can be
// lowered. That thread does nothing else, since replying takes locks that turns need.
func (r *reader) runInTurn(x *executor, j *job) (response []byte, txn *transaction, err error) {
	if j.System { // clients' calls may be waiting for it
		defer r.snapshot.ForQuery(nil)()
		return r.run(x, j, nil)
	}
	read := scheduler.Read{Arrival: j.asRead(), OnLong: r.unlock, Charge: r.charge}
	read.HoldsLock, read.Continues = r.holdsLock(), r.hadPlace
	if r.txn == nil || !r.txn.readOnly { // which outlives a call that its client gives up
		read.Unwanted = j.unwanted
	}
	if first := r.first; r.txn == nil { // so it needs nothing of its connection
		read.Restart = func() {
			r.disconnect()
			r.first = first
		}
	}
	p, err := r.t.m.scheduler.AdmitRead(read)
	if err != nil {
		return nil, nil, err
	}
	defer r.snapshot.ForQuery(p.Wait)()
	err = p.Run(func() (err error) {
		response, txn, err = r.run(x, j, p)
		return err
	})
	r.hadPlace = p.HadPlace()
	return response, txn, err
}

func (r *reader) charge(used time.Duration) {
	r.t.meter.cpu.Add(int64(used))
	r.t.m.metrics.readTime.Add(used.Seconds())
}

func (r *reader) run(x *executor, j *job, p *scheduler.ReadPacer) (_ []byte, _ *transaction, err error) {
	defer sqlite.Contain(&err)
	if err := x.load(j); err != nil {
		return nil, nil, err
	}
	o := &r.t.m.options
	if r.conn == nil {
		r.conn, err = sqlite.Open(r.snapshot, sqlite.Options{
			MemoryLimit: o.MaxMemory / 4, Pool: &r.t.snapshots.pool,
			CacheSize: readerCacheSize, TempDir: o.TempDir,
			TempSpace: o.TempSpace,
		})
		if err == nil && r.txn != nil { // it began on another connection
			err = r.conn.Query(cmp.Or(x.stream.Opening, "BEGIN"), nil, nil)
		}
		if err != nil {
			return nil, nil, err
		}
	}
	r.conn.ReportLimit(r.t.snapshots.maxSize.Load())
	if p != nil {
		r.conn.SetPace(p.Pace)
		defer r.conn.SetPace(nil)
	}
	if r.checksKey && !keys.ForReader(&r.t.m.keys, r.conn).Lacks(j.Key) {
		return nil, nil, cmp.Or(r.conn.Fault(), errNeedsWriter)
	}
	first := r.first
	r.first = stream.Step{}
	response, txn, err := x.run(r.t, j, r.conn, conditions{source: r.snapshot, txn: r.txn, first: first, ended: j.ended, noWrites: true, pinned: true})
	if word := x.keysWord(); word != sqlite.NoWord && err == nil && (txn == nil || word != sqlite.KeysOn) {
		err = r.t.noteKeysWord(j, word, keys.ForReader(&r.t.m.keys, r.conn))
	}
	return response, txn, err
}
