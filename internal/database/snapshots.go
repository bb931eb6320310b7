package database

import (
	"time"

	"github.com/flotilla-db/flotilla/internal/database/stream"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/pages"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// snapshots has a database's readers, and keeps their transactions between calls.
type snapshots struct {
	maxSize counter // the limit that the writer last had
	t       *tenant
	open    counter // running or parked
	pool    sqlite.Pool
	byTxn   map[uint64]*reader // guarded by Manager.mu
}

// newReader returns nil if the database has had its share. The turn's commit gives it its snapshot.
func (ss *snapshots) newReader() *reader {
	if ss.open.Load() >= maxOpenReaders-ss.t.m.readers.Load() {
		return nil
	}
	ss.open.Add(1)
	ss.t.m.readers.Add(1)
	return &reader{t: ss.t}
}

// beginOn gives a new reader a read-only transaction that has had no statement. It reports false if a
// repeat of its call has just given that to another: reads that overtake run beside the turn, and each other.
func (ss *snapshots) beginOn(r *reader, s stream.Step) bool {
	ss.t.m.mu.Lock()
	defer ss.t.m.mu.Unlock()
	if ss.byTxn[s.Txn] != nil {
		return false
	}
	r.txn = &transaction{step: s, readOnly: true, onlyBegun: true}
	ss.enrol(r, s.Txn)
	return true
}

// park keeps a reader for the next call of its transaction, which must be keptFor unless that is nil.
func (ss *snapshots) park(r *reader, keptFor *job) bool {
	ss.t.m.mu.Lock()
	defer ss.t.m.mu.Unlock()
	if ss.t.m.closed {
		return false
	}
	ss.enrol(r, r.txn.step.Txn)
	r.parked, r.keptFor = true, keptFor
	return true
}

// enrol lets the calls of a transaction find its reader. The caller holds Manager.mu.
func (ss *snapshots) enrol(r *reader, txn uint64) {
	if ss.byTxn == nil {
		ss.byTxn = map[uint64]*reader{}
	}
	delete(ss.byTxn, r.id)
	r.id, ss.byTxn[txn] = txn, r
}

// unpark returns the reader that has a stream's transaction, if any has, and takes it if it is waiting
// for this very call. Otherwise the call will be told that the transaction is lost.
func (ss *snapshots) unpark(s *stream.State, j *job) (r *reader, taken bool) {
	if s.Step.Txn == 0 {
		return nil, false
	}
	ss.t.m.mu.Lock()
	defer ss.t.m.mu.Unlock()
	if r = ss.byTxn[s.Step.Txn]; r == nil {
		return nil, false
	}
	due := r.parked && r.txn.step == s.Step && (r.keptFor == nil || r.keptFor == j)
	if mayWrite := s.Step.CommitRow != 0; mayWrite && (!due || s.Mark != stream.Unmarked) {
		r.lost = true
		ss.t.m.losses.note(s.Step.Txn, causeOfMismatch(s))
	}
	if !due || r.lost {
		return r, false
	}
	r.parked = false
	return r, true
}

// unparkAbandoned takes the readers that should be closed. The caller holds Manager.mu.
func (ss *snapshots) unparkAbandoned(now time.Duration) (abandoned []*reader) {
	for _, r := range ss.byTxn {
		if r.parked && (ss.t.m.closed || r.lost || now-r.txn.idleFrom > ss.t.m.options.maxIdle()) {
			r.parked = false
			ss.t.m.losses.note(r.txn.step.Txn, satIdle) // unless it has a cause already
			abandoned = append(abandoned, r)
		}
	}
	return abandoned
}

// pinAt returns a snapshot of this node's replica that has a commit, or nil if it cannot soon.
func (ss *snapshots) pinAt(at multiraft.Commit) (snapshot *pages.Snapshot) {
	for range catchUpTries {
		done := make(chan error, 1)
		ss.t.m.host.PinAt(ss.t.group, at, func(s *pages.Snapshot, err error) {
			snapshot = s
			done <- err
		})
		if <-done != multiraft.ErrBehind {
			break
		}
		time.Sleep(catchUpPause)
	}
	return snapshot
}
