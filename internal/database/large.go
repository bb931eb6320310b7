package database

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/buffers"
	"github.com/flotilla-db/flotilla/internal/database/keys"
	"github.com/flotilla-db/flotilla/internal/database/staged"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/overload"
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
	t *tenant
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
	// undated says that the keys of a staged unit wait for their date: see keys/staging.go.
	undated bool
}

// outgrowsConnection reports whether the tenant should have a connection that can stage, and has not.
func (l *large) outgrowsConnection() bool {
	o := &l.t.m.options
	return (l.t.head.Size() >= o.largeDatabase || l.outgrown) && l.file == nil && l.t.txn == nil &&
		l.t.repairState == checked && o.MayStage() && staged.Prepare(l.t.leadership)
}

func (l *large) newStagedFile() *staged.File {
	o := &l.t.m.options
	l.file = &staged.File{
		Head: l.t.head, Room: o.TempSpace.Take, Memory: o.spillAfter, Worked: l.allowFor,
		Commits: func() uint64 { return l.t.conn.Commits() },
	}
	return l.file
}

// allowFor gives a call its time again for each spillAfter bytes that it reads or writes, up to twice the database.
func (l *large) allowFor(bytes int) {
	o := &l.t.m.options
	if l.worked += int64(bytes); l.worked > int64(o.spillAfter) && l.worked <= 2*l.file.Size() && l.t.conn != nil {
		more := o.MaxCallTime * time.Duration(bytes) / time.Duration(o.spillAfter)
		l.t.conn.Excuse(more)
		l.t.pacer.Extend(more)
		l.t.leadership.Hold(true) // or balancing would waste the work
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
	if limit := t.m.options.MaxMemory; t.conn != nil && t.conn.Memory()+bytes > limit-limit/32 && t.large.mayOutgrow() {
		return false, pages.ErrTooLarge
	}
	return a.Head.Reserve(bytes)
}

func (l *large) mayOutgrow() bool {
	return l.file == nil && l.t.repairState == checked && l.t.m.options.MayStage()
}

// runsAgain reports whether a call that has been undone was too large for its connection or its turn, and then gives it
// another turn. If its transaction began in an earlier call, it learns there that it must start over.
func (l *large) runsAgain(j *job, err error) bool {
	switch {
	case err == errDelaysOthers:
		j.gaveWay = true
	case errors.Is(err, pages.ErrTooLarge) && l.mayOutgrow() && l.repeated != j:
		l.outgrown, l.repeated = true, j
		l.t.m.outgrownAt.Store(l.t.group, l.t.m.now())
	default:
		return false
	}
	l.t.commit()
	j.arrived = l.t.m.now()
	l.t.queue.PushFront(j)
	return true
}

// runOnWriter is [executor.run] on the tenant's connection. [large.wrote] must follow.
func (l *large) runOnWriter(x *executor, j *job, c conditions) ([]byte, *transaction, error) {
	f := l.file
	if f == nil {
		return l.t.pacer.run(l.t, x, j, c)
	}
	f.Begin()
	l.worked = 0
	response, txn, err := l.t.pacer.run(l.t, x, j, c)
	if l.t.leadership.Hold(l.t.txn != nil); err == nil && l.t.conn.Autocommit() {
		f.RolledBack()
	}
	return response, txn, err
}

// wrote reports whether the call has committed more than the head has.
func (l *large) wrote() bool { return l.file != nil && l.file.End() }

// commit ends the turn with such a call, and the leadership with the turn. A transaction that the call has left
// open is lost. Reads overtake it meanwhile, as they do a long statement.
func (l *large) commit(x *executor, j *job, response []byte) {
	l.file.Begin()
	l.t.conn.Rollback()
	err, hasKeys := l.t.conn.Fault(), l.t.keys.HasUnsealed()
	if err == nil && hasKeys {
		err = l.t.keys.MarkStaged()
	}
	if err != nil {
		l.t.fail(j, err)
		return
	}
	l.file.End()
	draft := l.file.Take()
	l.t.disconnect()
	l.t.headState = headSuspect // until the last delta is there, not even a panic may have the held calls confirmed
	l.t.held = slices.DeleteFunc(l.t.held, func(held *job) bool {
		pins := held.reader != nil
		if pins {
			l.t.releaseAll([]*job{held}, multiraft.ErrNotApplied)
		}
		return pins
	})
	last, err := l.send(x, j, draft)
	if err != nil {
		l.untidy, l.tidyAt = true, 0
		l.failStaged(j, err)
		return
	}
	l.t.headState, l.last, j.wrote = headFailed, last, true
	l.undated, l.untidy = hasKeys, l.untidy || hasKeys
	l.t.hold(j, response)
	l.t.commit()
}

// A staged unit's keys are found from its last row. A call records two at most, and a turn has up to twice maxCalls.
const _ uint = keys.MaxUnitRows - 4*overload.MaxCalls

// dateKeys adds the row that dates the keys of a staged unit, if that is due. It comes after the turn's commit. The node
// admitted it with the staged write.
func (l *large) dateKeys() {
	t := l.t
	due := l.undated || t.keys != nil && t.keys.NeedsDate()
	if !due || t.txn != nil || t.headState != headSound {
		return
	}
	l.undated = false
	t.head.Mark()
	if t.connect() != nil || t.keys.AddDate() != nil {
		t.undo()
		return
	}
	delta := t.head.Seal()
	t.leadership.Commit(delta, func(error) { buffers.Free(delta) })
}

func (l *large) send(x *executor, j *job, draft *pages.Draft) (_ []byte, err error) {
	l.t.loan.set(true)
	defer l.t.loan.set(false)
	x.show(l.t, j)
	defer func() { err = cmp.Or(x.hide(nil), err) }()
	x.beginStatement([]byte("COMMIT"))
	return staged.Send(l.t.leadership, draft, x.whyEnded)
}

// whyEnded returns nil unless the node or an operator has ended the call. Any goroutine may ask.
func (x *executor) whyEnded() error {
	if x.stopped.Load() {
		return multiraft.ErrStopped
	}
	x.watch.Lock()
	defer x.watch.Unlock()
	return x.watch.ended
}

// failStaged is [tenant.fail] for a call whose last delta was never proposed. The head is closed, so it takes the
// next leadership to record a failure under the call's key.
func (l *large) failStaged(j *job, err error) {
	switch e, ok := statementError(err); {
	case !ok:
		l.t.answer(j, notStaged(err))
	case j.recordsKey():
		j.unrecorded, j.needsWriter, j.arrived = j.failure(e), true, l.t.m.now()
		l.t.queue.PushFront(j)
	default:
		l.t.answer(j, Reply{Status: OK, Body: j.failure(e), Recorded: j.recorded})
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
func (l *large) sealHead() (delta []byte) {
	if delta, l.last = l.last, nil; delta != nil {
		return delta
	}
	return l.t.head.Seal()
}

// tidy comes first in a leadership. If it finds what a large write has left behind, that takes the whole leadership.
func (l *large) tidy(now time.Duration) {
	at, ok := l.t.m.outgrownAt.Load(l.t.group)
	if l.outgrown, l.repeated = ok && now-at.(time.Duration) < outgrownFor, nil; ok && !l.outgrown {
		l.t.m.outgrownAt.Delete(l.t.group)
	}
	if now >= l.tidyAt && l.t.m.options.MayStage() && staged.Tidy(l.t.leadership) {
		l.tidyAt, l.t.headState = now+tidyEvery, headFailed
	}
}
