package database

import (
	"errors"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/buffers"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// The calls of a turn that are each one plain write, or one transaction of those, share one of SQLite's, together with their keys and their entries in the feed: see sqlite/shared.go.
// While that is open:
//
//  1. The head has nothing of it. So it is committed before any other kind of call is dispatched, and before the turn is.
//  2. A response that is held is provisional. If the connection goes, its call goes back to the front of the queue. Nobody has
//     seen anything of it, so it is as if it had not had its turn yet.
//  3. Its commit may change no byte although its calls have written, as a credit and a debit do. Each of them still needs
//     an entry in the log, for its receipt: to run one again would apply it twice.
//
// So one failure has all those calls run again, and costs the connection. The database then shares nothing for a while.
// journal/decisions/shared-transactions.md has what that gains.

// That while doubles with each failure.
const firstPause, longestPause = 10 * time.Second, time.Hour

// errCannotShare ends a call that needs a transaction of its own, before any of its SQL has run.
var errCannotShare = errors.New("the call cannot share a transaction")

// requestShares reports whether the running request may: it must have all the call's SQL.
func (x *executor) requestShares() bool {
	for i := 0; x.shares && i < len(x.pipeline.Requests); i++ {
		switch x.pipeline.Requests[i].Type {
		case hrana.Execute, hrana.Batch, hrana.Sequence, hrana.Describe:
			if i+1 != x.at.Request {
				return false
			}
		}
	}
	return x.shares
}

// prepareShared returns nil unless a statement is all of its request, and can share.
func (x *executor) prepareShared(sql []byte) *sqlite.Stmt {
	if x.at.Step != 0 || x.offClock || !x.requestShares() {
		return nil
	}
	return x.conn.PrepareShared(sql)
}

// sharing is a tenant's part in that. It belongs to the turn.
type sharing struct {
	t                *tenant
	notBefore, pause time.Duration
	// unsettled says that some held calls are provisional. It outlasts the commit until the node has admitted that.
	unsettled bool
}

func (s *sharing) isOpen() bool { return s.t.conn != nil && s.t.conn.Shared() }

// suits reports whether the loaded call may share, as far as that shows before it runs.
func (s *sharing) suits(x *executor, j *job) bool {
	t := s.t
	hasPartner := s.isOpen() || t.queue.Len() > 0 || j.recordsKey() || t.feed.recorder != nil
	standsAlone := x.stream.IsPlain() && j.Kind != Cursor
	ordinary := !j.System && !j.ReadOnly && !j.unshared && j.unrecorded == nil
	likelyToSucceed := j.arrived >= max(s.notBefore, t.bulk.likelyUntil)
	return hasPartner && standsAlone && ordinary && likelyToSucceed && s.recordsOnlyRows(j) && x.seemsToWrite()
}

// recordsOnlyRows reports whether the connection is free, and has nothing to add to the call but rows for its key and its feed.
func (s *sharing) recordsOnlyRows(j *job) bool {
	t := s.t
	if t.conn == nil || t.txn != nil || !t.feed.onlyChangesRows(t) || t.clients.HasUnrecorded() {
		return false
	}
	return !j.recordsKey() || t.keys.OnlyChangesRows()
}

// prepare comes before a loaded call is dispatched. It reports whether it has put the call back, behind those that must run again.
func (s *sharing) prepare(x *executor, j *job) bool {
	j.shares = s.suits(x, j)
	return !j.shares && s.endBefore(j)
}

// endBefore is end, ahead of a call that it puts back if that fails. It reports whether it has.
func (s *sharing) endBefore(j *job) bool {
	if !s.isOpen() {
		return false
	}
	err := s.commit()
	if err != nil {
		s.t.queue.PushFront(j)
		s.fail(err)
	}
	return err != nil
}

// endCall follows a call that has shared, and commits unless another may join.
func (s *sharing) endCall(j *job) error {
	t := s.t
	if j.changedRows() {
		if err := t.head.Touch(); err != nil {
			return err
		}
	}
	if t.queue.Len() > 0 && t.conn.SharesMore() {
		return nil
	}
	return t.conn.CommitShared()
}

func (j *job) changedRows() bool { return j.bill.RowsWritten > 0 }

// end commits the shared transaction if there is one, or else has its calls run again.
func (s *sharing) end() {
	if !s.isOpen() {
		return
	}
	if err := s.commit(); err != nil {
		s.fail(err)
	}
}

// commit is for a transaction that is small and has made the file no larger. Any other ends with the call that has made it so.
func (s *sharing) commit() error {
	t := s.t
	t.head.Mark()
	before := t.head.Unsealed()
	if err := t.conn.CommitShared(); err != nil {
		return err
	}
	if err := t.leadership.AdmitSize(t.head.Unsealed()); err != nil {
		return err
	}
	s.settle(t.head.Unsealed() != before)
	t.head.Mark()
	return nil
}

func (s *sharing) fail(err error) {
	if s.t.reportPanic(err) == errInternal {
		s.t.distrustHead()
	} else {
		s.t.undo()
	}
	s.pause = min(max(2*s.pause, firstPause), longestPause)
	s.notBefore = s.t.m.now() + s.pause
}

// noteHeld follows the holding of a response.
func (s *sharing) noteHeld(j *job) {
	j.provisional = s.isOpen()
	s.unsettled = s.unsettled || j.provisional
}

// settle follows the commit, once that is to be kept.
func (s *sharing) settle(changedBytes bool) {
	if !s.unsettled {
		return
	}
	s.unsettled = false
	for _, j := range s.t.held {
		if j.provisional {
			j.provisional, j.wrote = false, changedBytes || j.changedRows()
		}
	}
}

// requeue comes as the connection is closed. The head either has nothing of the provisional calls, or is about to be undone.
func (s *sharing) requeue() {
	if !s.unsettled {
		return
	}
	s.unsettled = false
	t := s.t
	for i, j := range slices.Backward(t.held) {
		if j.provisional {
			buffers.Free(j.response)
			j.response, j.message = nil, ""
			j.provisional, j.wrote, j.recorded, j.unshared = false, false, false, true
			t.held = slices.Delete(t.held, i, i+1)
			t.queue.PushFront(j)
		}
	}
}
