package database

import (
	"cmp"
	"errors"
	"time"

	"github.com/flotilla-db/flotilla/internal/pages"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// cacheSize need only serve one turn, and a miss costs little: see journal/cold-memory.md.
const cacheSize = 256 << 10

// A transaction is one that a stream has left open on the tenant's connection.
type transaction struct {
	step     step // what the baton of its next call must say
	readOnly bool
	idleFrom time.Duration
}

// connect makes sure that the tenant has its connection.
func (t *tenant) connect() error {
	o := &t.m.options
	if t.conn == nil {
		conn, err := sqlite.Open(t.head,
			sqlite.Options{MemoryLimit: o.MaxMemory, CacheSize: cacheSize, TempDir: o.TempDir})
		if err != nil {
			return err
		}
		t.conn, t.maxSize = conn, 0
	}
	return t.limitSize(cmp.Or(t.settings.MaxSize, o.MaxSize))
}

func (t *tenant) limitSize(size int64) error {
	if size == t.maxSize {
		return nil
	}
	t.maxSize = size
	return t.conn.LimitSize(size)
}

func (t *tenant) disconnect() {
	if t.conn != nil {
		t.conn.Close()
	}
	t.conn, t.keys = nil, nil
	t.setTransaction(nil)
}

func (t *tenant) setTransaction(txn *transaction) {
	if (txn == nil) != (t.txn == nil) {
		t.tenure.Hold(txn != nil)
	}
	t.txn = txn
}

// write runs a call on the tenant's connection. Unless writeRefusal is nil, it may only read.
func (t *tenant) write(x *executor, j *job, writeRefusal error) {
	t.head.Mark()
	before := t.head.Unsealed()
	if err := t.connect(); err != nil {
		t.fail(j, err)
		return
	}
	commits := t.conn.Commits()
	response, txn, err := x.run(t.conn, conditions{
		txn:       t.txn,
		noWrites:  writeRefusal != nil,
		canDivert: t.txn == nil && !j.needsWriter,
	})
	wrote := t.head.Unsealed() != before
	// A write that happened to change nothing needs its key too: its repeat might change much.
	if err == nil && j.Key != "" && (wrote || t.conn.Commits() != commits) {
		err = t.remember(x, j, response)
		wrote, j.recorded = true, err == nil
	}
	if err == nil {
		if txn != nil && t.txn == nil {
			txn.idleFrom -= t.m.options.suspicion(txn.idleFrom - j.arrived)
		}
		t.setTransaction(txn)
		j.wrote = wrote
		t.hold(j, response)
		return
	}
	if err != errNeedsReader && err != errNeedsWriter {
		t.fail(j, err)
		return
	}
	if wrote {
		t.undo()
	}
	if err == errNeedsReader {
		t.divert(j)
	} else {
		t.answer(j, refusal(writeRefusal))
	}
}

// undo takes back all that was written since the head's mark, and any open transaction.
func (t *tenant) undo() {
	t.disconnect()
	t.head.Undo()
}

// fail answers a call that could not be completed, having removed every trace of it.
func (t *tenant) fail(j *job, err error) {
	t.undo()
	if errors.Is(err, sqlite.ErrTempFile) {
		t.answer(j, notApplied(noTempSpace))
		return
	}
	if errors.Is(err, pages.ErrTooLarge) {
		err = &sqlite.Error{Code: "SQLITE_TOOBIG", Message: err.Error() + "; split it up"}
	}
	if e, ok := err.(*sqlite.Error); ok && e != sqlite.ErrInterrupted {
		t.hold(j, Failure(j.Call, e.Code, e.Message))
		return
	}
	if !errors.Is(err, pages.ErrClosed) && err != sqlite.ErrInterrupted {
		t.m.options.Logger.Warn("cannot use a replica", "group", t.group, "error", err)
	}
	t.broken = true
	t.answer(j, Reply{Status: NotLeader})
}

// expireTransaction rolls back a transaction that has sat idle for too long, and gives up on the
// writers that have waited too long for a busy one.
func (t *tenant) expireTransaction(now time.Duration) {
	if t.txn == nil {
		return
	}
	o := &t.m.options
	for t.waiting.len() > 0 && now-t.waiting.peek().arrived > o.maxWait() {
		t.answer(t.waiting.pop(), notApplied(waitedTooLong))
	}
	idle := now - t.txn.idleFrom
	if idle > o.abandonment() || idle > o.TransactionTimeout && t.waiting.len() > 0 {
		t.m.metrics.timeouts.Inc()
		t.waiting.suspectUntil = now + o.TransactionTimeout/2
		t.disconnect()
	}
}
