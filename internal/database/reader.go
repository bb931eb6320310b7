package database

import (
	"errors"
	"time"

	"github.com/flotilla-db/flotilla/internal/pages"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// A database is refused another reader once it has as many open as the node has left. Readers
// beyond the running bounds wait.
const (
	maxOpenReaders          = 512
	maxRunningReaders       = 32
	maxTenantRunningReaders = 4
)

// A reader runs a call, or a read-only transaction, on a snapshot and its own thread. It starts
// only after the turn that pinned the snapshot has committed, so its replies need no holding.
type reader struct {
	t        *tenant
	snapshot *pages.Snapshot
	conn     *sqlite.Conn
	txn      *transaction
}

// newReader returns nil if the database has had its share. The turn's commit gives it its snapshot.
func (t *tenant) newReader() *reader {
	if t.readers.Load() >= maxOpenReaders-t.m.readers.Load() {
		return nil
	}
	t.readers.Add(1)
	t.m.readers.Add(1)
	return &reader{t: t}
}

// divert gives a call a reader, which starts when the turn has committed.
func (t *tenant) divert(j *job) {
	if j.reader = t.newReader(); j.reader == nil {
		t.answer(j, notApplied("too many long reads and read-only transactions are open; retry"))
		return
	}
	t.hold(j, nil)
}

func (r *reader) close() {
	if r.conn != nil {
		r.conn.Close()
	}
	r.snapshot.Close()
	r.t.m.readers.Add(-1)
	r.t.readers.Add(-1)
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
	if t.readerSlots == nil {
		t.readerSlots = make(chan struct{}, maxTenantRunningReaders)
	}
	x := m.newExecutor()
	m.goroutines.Go(func() {
		r.serve(x, j)
		m.mu.Lock()
		defer m.mu.Unlock()
		delete(m.executors, x)
	})
}

var errNoSlot = errors.New("no slot for a reader")

func (r *reader) serve(x *executor, j *job) {
	t := r.t
	response, err := r.runInSlot(x, j)
	if err != nil || r.txn == nil || !t.park(r) {
		r.close()
	}
	onlyRead := err == nil && x.onlyRead
	if e, ok := statementError(err); ok {
		response, err = j.failure(e), nil
	}
	if err == nil && j.recordsKey() && !onlyRead {
		j.unrecorded, err = response, errNeedsWriter
	}
	switch {
	case err == nil:
		t.answer(j, Reply{Status: OK, Body: response, Recorded: j.recorded})
	case err == errNeedsWriter:
		j.needsWriter, j.arrived = true, t.m.now()
		if !t.notify(func() { t.inbox = append(t.inbox, j) }) {
			t.answer(j, Reply{Status: NotLeader})
		}
	case err == errNoSlot:
		t.answer(j, notApplied(waitedTooLong))
	case errors.Is(err, sqlite.ErrTempFile):
		t.answer(j, notApplied(noTempSpace))
	case errors.Is(err, pages.ErrTooOld):
		t.answer(j, notApplied("the database changed too much during the read; retry"))
	default:
		t.answer(j, Reply{Status: NotLeader})
	}
}

// runInSlot waits for its turn among the readers, and then runs the call on a thread that can be
// lowered. That thread does nothing else, since replying takes locks that turns need.
func (r *reader) runInSlot(x *executor, j *job) (response []byte, err error) {
	timeout := time.After(r.t.m.options.maxWait())
	for _, slots := range []chan struct{}{r.t.readerSlots, r.t.m.readerSlots} {
		select {
		case slots <- struct{}{}:
			defer func() { <-slots }()
		case <-timeout:
			return nil, errNoSlot
		}
	}
	done := make(chan struct{})
	go func() {
		thread := lockThread()
		defer thread.release()
		thread.lowerIfBusy(readerNiceness)
		response, err = r.run(x, j)
		close(done)
	}()
	<-done
	return response, err
}

func (r *reader) run(x *executor, j *job) (response []byte, err error) {
	o := &r.t.m.options
	if r.conn == nil {
		r.conn, err = sqlite.Open(r.snapshot,
			sqlite.Options{MemoryLimit: o.MaxMemory / 4, CacheSize: 2 << 20, TempDir: o.TempDir})
		if err == nil && r.txn != nil { // it began on the tenant's connection
			err = r.conn.Query("BEGIN", nil, nil)
		}
		if err != nil {
			return nil, err
		}
	}
	if err := x.load(j); err != nil {
		return nil, err
	}
	response, r.txn, err = x.run(r.conn,
		conditions{txn: r.txn, ended: j.ended, noWrites: true, pinned: true})
	return response, err
}

// park keeps a reader for the next call of its transaction.
func (t *tenant) park(r *reader) bool {
	t.m.mu.Lock()
	defer t.m.mu.Unlock()
	if t.m.closed {
		return false
	}
	if t.parked == nil {
		t.parked = map[uint64]*reader{}
	}
	t.parked[r.txn.step.txn] = r
	return true
}

// unpark takes the reader that is waiting for this step, if any is.
func (t *tenant) unpark(s step) *reader {
	if s.txn == 0 {
		return nil
	}
	t.m.mu.Lock()
	defer t.m.mu.Unlock()
	r := t.parked[s.txn]
	if r == nil || r.txn.step != s {
		return nil
	}
	delete(t.parked, s.txn)
	return r
}

// unparkAbandoned takes the readers that should be closed. The caller holds Manager.mu.
func (t *tenant) unparkAbandoned(now time.Duration) (abandoned []*reader) {
	for id, r := range t.parked {
		if t.m.closed || t.leadership == nil || now-r.txn.idleFrom > t.m.options.maxIdle() {
			delete(t.parked, id)
			abandoned = append(abandoned, r)
		}
	}
	return abandoned
}
