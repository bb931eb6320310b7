package database

import (
	"errors"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/buffers"
	"github.com/flotilla-db/flotilla/internal/database/scheduler"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/prefetch"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// runTurn runs queued calls back to back, and commits all that they wrote as one delta.
func (t *tenant) runTurn(w *worker, start, maxWait time.Duration) {
	t.settings = t.leadership.Settings()
	t.head.BeforeWaiting(w.beforeWaiting)
	// Unless this database had the last turn too, nothing of it is in the processor's cache.
	cold := w.lastGroup != t.group
	if w.lastGroup = t.group; cold {
		t.prefetch()
	}
	t.dropStandIn()
	t.dropEndedTransaction()
	t.expireTransaction(start)
	for now := start; t.hasRunnable() && t.headState == headSound; {
		if now-start > w.TurnTime() || t.head.Unsealed() > scheduler.TurnBytes {
			break
		}
		j := t.next(now)
		if now-j.arrived > maxWait {
			t.answer(j, notApplied(waitedTooLong))
			now = t.m.now()
			continue
		}
		inOwnTransaction := j.System && t.txn != nil
		now = t.runCall(w, j, now)
		// A migration shares its entry with no write that has waited for it, or the dry run of its undo would miss that.
		if t.bulk.yielding() || inOwnTransaction && t.txn == nil {
			break
		}
	}
	t.commit()
	t.large.dateKeys()
	// Its pages would be as cold by its next turn, and the head has them too. A transaction
	// will be back much sooner.
	if cold && t.conn != nil && t.txn == nil {
		t.conn.DropPages()
	}
}

// runCall dispatches a call, notes whether it was bulk work, and returns when it ended.
func (t *tenant) runCall(w *worker, j *job, began time.Duration) (now time.Duration) {
	first := !j.hadTurn
	j.hadTurn, j.reusable, t.waitedForMemory = true, false, 0
	x, before, diskWaits := w.x, t.head.Unsealed(), w.DiskWaits()
	if t.dispatchSafely(x, j); t.conn != nil {
		t.conn.Unreserve()
		t.head.Pause()
	}
	now = t.m.now()
	putBack := j.shares && j.unshared
	if ran := x.conn != nil && !x.noWrites; ran && !putBack { // a refusal tells nothing
		changed := max(t.head.Unsealed()-before, 0)
		undone, slow := t.conn == nil, now-began > bulkTime && w.DiskWaits() == diskWaits
		t.bulk.noteCall(now, undone || slow || changed > bulkBytes, changed)
	}
	x.reset()
	if last := len(t.held) - 1; first && last >= 0 && t.held[last] == j {
		j.reusable = j.wentStraight()
	}
	return now
}

// mostFetched bounds what is asked for of a call or a response.
const mostFetched = 2 << 10

func (t *tenant) prefetch() {
	prefetch.Value(t)
	prefetch.Value(t.keys)
	prefetch.Value(t.head)
	prefetch.Value(t.conn)
	next := t.queue.First(scheduler.FullTurn)
	for _, j := range next {
		prefetch.Value(j)
	}
	if t.head.Prefetch(); t.conn != nil {
		t.conn.Prefetch()
	}
	for _, j := range next {
		prefetch.Slice(j.Body[:min(len(j.Body), mostFetched)])
	}
}

const waitedTooLong = "the call waited too long behind other work on its database or node; retry"

func (t *tenant) hasRunnable() bool {
	return t.queue.Len() > 0 || t.txn == nil && t.waiting.len() > 0
}

func (t *tenant) next(now time.Duration) *job {
	if t.txn == nil && t.waiting.len() > 0 {
		return t.waiting.next(now)
	}
	return t.queue.Pop()
}

// holdOr is hold for a call that has changed nothing. Without room for its response it gets that status.
func (t *tenant) holdOr(j *job, response []byte, status Status) {
	if t.debts.mayHold(j, response) {
		t.hold(j, response)
	} else {
		t.answer(j, Reply{Status: status, Message: noMemory})
	}
}

// hold keeps a response, if any, until the turn's commit. It must have passed mayHold.
func (t *tenant) hold(j *job, response []byte) {
	j.response, j.held = response, true
	if t.held == nil {
		t.held = make([]*job, 0, 1+min(t.queue.Len(), scheduler.FullTurn))
	}
	t.held = append(t.held, j)
	if response != nil {
		t.sharing.noteHeld(j)
	}
}

// commit ends the turn. Its success proves both that all the held calls saw is committed, and
// that this node still led after they arrived.
func (t *tenant) commit() {
	if t.sharing.end(); len(t.held) == 0 {
		return
	}
	held := t.held
	if t.headState == headSuspect {
		t.held = nil
		t.releaseAll(held, multiraft.ErrNotApplied)
		return
	}
	delta, err := t.seal()
	if err != nil {
		_ = t.reportPanic(err)
		t.distrustHead()
		t.refuseHeld()
		return
	}
	t.held = nil
	made, receipts := t.m.now(), receiptsOf(held)
	t.leadership.Enclose(receipts)
	done := func(err error) {
		if err == nil {
			t.waiting.confirm(made)
		}
		buffers.Free(delta)
		buffers.Free(receipts)
		t.releaseAll(held, err)
	}
	if !slices.ContainsFunc(held, (*job).needsLoop) {
		done = t.m.host.Beside(done)
	}
	t.leadership.Commit(delta, done)
}

// needsLoop reports whether there is more to a held job's release than its answer.
func (j *job) needsLoop() bool { return j.response == nil || j.reader != nil }

// seal returns the turn's delta, and gives its readers their snapshots.
func (t *tenant) seal() (delta []byte, panicked error) {
	defer sqlite.Contain(&panicked)
	if delta = t.large.sealHead(); t.keys != nil {
		t.keys.Sealed()
	}
	for _, j := range t.held {
		if j.reader == nil {
			continue
		}
		if j.reader.snapshot = t.head.Pin(); j.response != nil {
			j.reader.snapshot.Open() // it is not read until its next call, and the replica may move before
		}
	}
	t.leadership.Count(len(t.held))
	return delta, nil
}

func (t *tenant) releaseAll(held []*job, err error) {
	// The turn was some rounds ago. Each response is about to be copied, and each body to be written to as it is freed.
	first := held[:min(len(held), scheduler.FullTurn)]
	for _, j := range first {
		prefetch.Value(j)
	}
	for _, j := range first {
		prefetch.Slice(j.response[:min(len(j.response), mostFetched)])
		prefetch.Slice(j.Body[:min(len(j.Body), 1)])
	}
	for _, j := range held {
		reusable := j.reusable && err == nil // any other job may be another goroutine's once it is released
		if t.attend(j, func() { t.release(j, err) }); reusable {
			j.recycle()
		}
	}
}

// release acts on the outcome of a job's turn. If the job needs that, it runs on the host's loop.
func (t *tenant) release(j *job, err error) {
	j.admitted = err == nil
	if err == nil && j.reader != nil {
		j.reader.snapshot.Detach()
	}
	switch {
	case err == nil && j.response == nil && j.reader == nil:
		t.requeue(j)
		return
	case err == nil && j.response == nil:
		if !t.share(j) {
			j.reader.start(j)
		}
		return
	case j.reader != nil && (err != nil || !t.snapshots.park(j.reader, nil)):
		j.reader.close()
	}
	switch {
	case err == nil:
		t.answer(j, Reply{Status: OK, Body: j.response, Message: j.message, Recorded: j.recorded})
	case j.wrote && errors.Is(err, multiraft.ErrDiskFull):
		t.answer(j, notApplied(diskFull))
	case j.wrote && !errors.Is(err, multiraft.ErrNotApplied):
		t.answer(j, Reply{Status: Unknown, Message: "the leader could not learn whether the " +
			"write was committed; repeat it with its idempotency key, or with its baton"})
	default:
		t.answer(j, Reply{Status: NotLeader})
	}
}
