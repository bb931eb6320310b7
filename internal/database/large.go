package database

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/database/staged"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/pages"
)

// A large database's connection works on a staged.File, and so can change any amount. A small one's borrows the head's
// pages, which is quicker. If a write outgrows that, it is undone and runs again on the other kind.

const (
	// tidyEvery is how often a tenant tries to cut off what was staged in vain.
	tidyEvery = 10 * time.Second
	// outgrownFor is how long a client has to start such a transaction over.
	outgrownFor = 10 * time.Minute
)

// large is a tenant's part in that. It belongs to the turn.
type large struct {
	// file is the connection's, if that can stage.
	file *staged.File
	// outgrown says that a write has been too large for the other kind lately.
	outgrown bool
	// repeated is the last call that was run again for that.
	repeated *job
	// worked counts the bytes that the call has read and written.
	worked int64
	// last is the delta that the turn must commit, in the place of the head's.
	last []byte
	// untidy asks for a leadership although no call may wait, and none tidies before tidyAt.
	untidy bool
	tidyAt time.Duration
}

// outgrowsConnection reports whether the tenant should have a connection that can stage, and has not.
func (t *tenant) outgrowsConnection() bool {
	o := &t.m.options
	return (t.head.Size() >= o.largeDatabase || t.large.outgrown) && t.large.file == nil && t.txn == nil &&
		t.repairState == checked && o.MayStage() && staged.Prepare(t.leadership)
}

func (t *tenant) newStagedFile() *staged.File {
	o := &t.m.options
	t.large.file = &staged.File{
		Head: t.head, Room: o.TempSpace.Take, Memory: o.spillAfter, Worked: t.allowFor,
		Commits: func() uint64 { return t.conn.Commits() },
	}
	return t.large.file
}

// allowFor gives a call its time again for each spillAfter bytes that it reads or writes, up to twice the database.
func (t *tenant) allowFor(bytes int) {
	o, l := &t.m.options, &t.large
	if l.worked += int64(bytes); l.worked > int64(o.spillAfter) && l.worked <= 2*l.file.Size() && t.conn != nil {
		t.conn.Excuse(o.MaxCallTime * time.Duration(bytes) / time.Duration(o.spillAfter))
		t.leadership.Hold(true) // or balancing would waste the work
	}
}

// A writeAccount is the head as a sqlite.Account. It ends a write that is about to run out of memory, if that can
// run again through the disk.
type writeAccount struct {
	*pages.Head
	t *tenant
}

func (a writeAccount) Reserve(bytes int64) (first bool, _ error) {
	t := a.t
	if limit := t.m.options.MaxMemory; t.conn != nil && t.conn.Memory()+bytes > limit-limit/32 && t.mayOutgrow() {
		return false, pages.ErrTooLarge
	}
	return a.Head.Reserve(bytes)
}

func (t *tenant) mayOutgrow() bool {
	return t.large.file == nil && t.repairState == checked && t.m.options.MayStage()
}

// runsAgain reports whether a call that has been undone was too large for its connection, and then gives it another
// turn. If its transaction began in an earlier call, it learns there that it must start over.
func (t *tenant) runsAgain(j *job, err error) bool {
	if !errors.Is(err, pages.ErrTooLarge) || !t.mayOutgrow() || t.large.repeated == j {
		return false
	}
	t.commit()
	t.large.outgrown, t.large.repeated, j.arrived = true, j, t.m.now()
	t.m.outgrownAt.Store(t.group, j.arrived)
	t.queue.pushFront(j)
	return true
}

// runOnWriter is [executor.run] on the tenant's connection. [tenant.wroteLarge] must follow.
func (t *tenant) runOnWriter(x *executor, j *job, c conditions) ([]byte, *transaction, error) {
	f := t.large.file
	if f == nil {
		return x.run(t, j, t.conn, c)
	}
	f.Begin()
	t.large.worked = 0
	response, txn, err := x.run(t, j, t.conn, c)
	if t.leadership.Hold(t.txn != nil); err == nil && t.conn.Autocommit() {
		f.RolledBack()
	}
	return response, txn, err
}

// wroteLarge reports whether the call has committed more than the head has.
func (t *tenant) wroteLarge() bool { return t.large.file != nil && t.large.file.End() }

// commitLarge ends the turn with such a call, and the leadership with the turn. A transaction that the call has left
// open is lost. Reads overtake it meanwhile, as they do a long statement.
func (t *tenant) commitLarge(x *executor, j *job, response []byte) {
	t.large.file.Begin()
	if t.conn.Rollback(); t.conn.Fault() != nil {
		t.fail(j, t.conn.Fault())
		return
	}
	t.large.file.End()
	draft := t.large.file.Take()
	t.disconnect()
	t.headState = headSuspect // until the last delta is there, not even a panic may have the held calls confirmed
	t.held = slices.DeleteFunc(t.held, func(held *job) bool {
		pins := held.reader != nil
		if pins {
			t.releaseAll([]*job{held}, multiraft.ErrNotApplied)
		}
		return pins
	})
	last, err := t.send(x, j, draft)
	if err != nil {
		t.large.untidy, t.large.tidyAt = true, 0
		t.failStaged(j, err)
		return
	}
	t.headState, t.large.last, j.wrote = headFailed, last, true
	t.hold(j, response)
	t.commit()
}

func (t *tenant) send(x *executor, j *job, draft *pages.Draft) (_ []byte, err error) {
	t.loan.set(true)
	defer t.loan.set(false)
	x.show(t, j)
	defer func() { err = cmp.Or(x.hide(nil), err) }()
	x.beginStatement([]byte("COMMIT"))
	return staged.Send(t.leadership, draft, func() error {
		if x.stopped.Load() {
			return multiraft.ErrStopped
		}
		x.watch.Lock()
		defer x.watch.Unlock()
		return x.watch.ended
	})
}

// failStaged is [tenant.fail] for a call whose last delta was never proposed. The head is closed, so it takes the
// next leadership to record a failure under the call's key.
func (t *tenant) failStaged(j *job, err error) {
	switch e, ok := statementError(err); {
	case !ok:
		t.answer(j, notStaged(err))
	case j.recordsKey():
		j.unrecorded, j.needsWriter, j.arrived = j.failure(e), true, t.m.now()
		t.queue.pushFront(j)
	default:
		t.answer(j, Reply{Status: OK, Body: j.failure(e), Recorded: j.recorded})
	}
}

// notStaged is the answer if that is the node's doing.
func notStaged(err error) Reply {
	if r, ok := shortage(err); ok {
		return r
	}
	for _, lost := range []error{pages.ErrClosed, multiraft.ErrUnknown, multiraft.ErrNotApplied} {
		if errors.Is(err, lost) && !errors.Is(err, multiraft.ErrDiskFull) {
			return Reply{Status: NotLeader}
		}
	}
	return refusal(err)
}

// sealHead returns the turn's delta.
func (t *tenant) sealHead() (delta []byte) {
	if delta, t.large.last = t.large.last, nil; delta != nil {
		return delta
	}
	return t.head.Seal()
}

// tidy comes first in a leadership. If it finds what a large write has left behind, that takes the whole leadership.
func (t *tenant) tidy(now time.Duration) {
	l := &t.large
	at, ok := t.m.outgrownAt.Load(t.group)
	if l.outgrown, l.repeated = ok && now-at.(time.Duration) < outgrownFor, nil; ok && !l.outgrown {
		t.m.outgrownAt.Delete(t.group)
	}
	if now >= l.tidyAt && t.m.options.MayStage() && staged.Tidy(t.leadership) {
		l.tidyAt, t.headState = now+tidyEvery, headFailed
	}
}

// refuseLate reports whether it has refused a call that would get no other answer after the turn, which may take minutes.
func (t *tenant) refuseLate(j *job, now time.Duration) bool {
	late := !j.System && now-j.arrived > t.m.options.maxWait()
	if late {
		t.answer(j, notApplied(waitedTooLong))
	}
	return late
}
