package database

import (
	"errors"

	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// A panic in a call ends that call and its connection. While its SQL runs, that is a failure like
// any other that takes the whole call back. Anywhere else, the call is told nothing of its outcome,
// since the panic may have kept an earlier attempt from being found. A panic in what a turn does for
// all its calls ends them all, and the leadership whose head it may have spoilt.

var errInternal = &sqlite.Error{Code: "INTERNAL_ERROR",
	Message: "the call met a bug in Flotilla, and was rolled back; the node's log has the details"}

// reportPanic logs err, and returns errInternal in its place, if it is a panic.
func (t *tenant) reportPanic(err error) error {
	p, ok := errors.AsType[*sqlite.Panic](err)
	if !ok {
		return err
	}
	t.m.options.Logger.Error("a call panicked", "group", t.group, "cause", p.Cause, "stack", p.Stack)
	return errInternal
}

var (
	bugOutcomeUnknown = Reply{Status: Unknown,
		Message: "the call met a bug in Flotilla; the node's log has the details"}
	// It is not sent on to another replica, which would meet the same bug.
	bugNotApplied = notApplied(bugOutcomeUnknown.Message)
)

// panics runs work, and reports whether a panic has ended it.
func (t *tenant) panics(work func()) bool {
	err := func() (err error) {
		defer sqlite.Contain(&err)
		work()
		return nil
	}()
	return err != nil && t.reportPanic(err) != nil
}

// attend does work for a call outside its turn, and answers the call if that panics.
func (t *tenant) attend(j *job, work func()) {
	if t.panics(work) {
		t.answer(j, bugOutcomeUnknown)
	}
}

// dispatchSafely is dispatch, and outlives a panic.
func (t *tenant) dispatchSafely(x *executor, j *job) {
	j.held = false
	if !t.panics(func() { t.head.Mark(); t.dispatch(x, j) }) {
		return
	}
	if t.distrustHead(); !j.held {
		t.answer(j, bugOutcomeUnknown)
	}
}

// distrustHead follows a panic that may have been the head's. The turn's earlier calls are in that
// head too, so they will be sent to look for another.
func (t *tenant) distrustHead() {
	t.headState = headSuspect
	t.panics(t.disconnect)
}

// abandonTurn follows a panic that was no one call's. The next turn might meet it again before it
// has run any, so none is left waiting.
func (t *tenant) abandonTurn(x *executor) {
	t.panics(x.reset)
	t.distrustHead()
	t.refuseHeld()
	t.refuseAll(bugNotApplied)
}

// refuseHeld answers the calls of a turn that has proposed nothing, and never will.
func (t *tenant) refuseHeld() {
	held := t.held
	t.held = nil
	for _, j := range held {
		t.attend(j, func() {
			if j.reader != nil {
				j.reader.close()
			}
			t.answer(j, bugNotApplied)
		})
	}
}
