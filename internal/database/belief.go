package database

import (
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// A statement never runs outside the transaction that its client believes in, nor inside one that it believes
// has ended, and COMMIT and ROLLBACK answer only for that transaction. So a stream keeps where that belief
// parts from its connection. Two tables change it: transitions, for each statement that reaches a leader, and
// refusals in refusal.go, for a call that fails as a whole. See journal/decisions/client-transactions.md.

// An ending is what became of the client's latest transaction, as long as its next statement may be meant for
// that. The values travel in batons. Release 0.1.0 takes all after committed for failed.
type ending uint8

const (
	notEnded  ending = iota // it is open, or there is none: the connection knows which
	lost                    // with its connection
	failed                  // it was rolled back after an error
	committed               // by a call whose answer did not arrive
	unbegun                 // its BEGIN or SAVEPOINT was refused
	barred                  // the same, and no later one of this client would be taken
	undone                  // its COMMIT failed, or the script that began it
	over                    // it changed nothing, and the client has ended it, but may ask again
	aborted                 // the same, after an error of its own
	// A call of unknown outcome has spanned two transactions, so nothing says which one a question is about.
	mixed
	untold // the client has ended it, and no node can tell how

	endings
)

// believed reports whether the client must take itself to be in the transaction.
func (e ending) believed() bool {
	return e != notEnded && e != barred && e != over && e != aborted && e != untold
}

// An event is a statement, as far as its transaction is concerned.
type event uint8

const (
	onOther event = iota
	onSavepoint
	onRelease   // or any other that may or may not end it
	onBegin     // with more in its request, which a library may have wrapped in a transaction unasked
	onLoneBegin // which no client sends within a transaction
	onCommit
	onLateCommit // behind a statement of its call that was refused: the client may send both again
	onRollback
)

// A transition with neither runs nor an answer succeeds, and does nothing.
type transition struct {
	next   ending
	runs   bool
	answer *sqlite.Error
}

var (
	runs     = transition{next: notEnded, runs: true}
	succeeds = transition{next: notEnded}
)

func refuses(answer *sqlite.Error, next ending) transition {
	return transition{next: next, answer: answer}
}

// transitions says what a statement does. An event that a row leaves out is like onOther.
var transitions = [endings]map[event]transition{
	notEnded: {onOther: runs},
	lost: {
		onOther: refuses(errTransactionLost, lost), onLoneBegin: runs,
		onCommit: refuses(errTransactionLost, over), onRollback: succeeds,
	},
	failed: {
		onOther: refuses(errTransactionFailed, failed), onLoneBegin: runs,
		onCommit: refuses(errTransactionFailed, aborted), onRollback: succeeds,
	},
	committed: {
		onOther: refuses(errCommitted, committed), onLoneBegin: runs, onBegin: runs,
		onSavepoint: refuses(errCommitted, mixed),
		onCommit:    succeeds, onLateCommit: succeeds, onRollback: refuses(errCommitted, notEnded),
	},
	unbegun: {
		onOther: refuses(errUnbegun, unbegun), onLoneBegin: runs, onBegin: runs,
		onCommit: refuses(errUnbegun, over), onRollback: succeeds,
	},
	barred: {
		onOther: refuses(errUnbegun, barred), onLoneBegin: runs, onBegin: runs,
		onCommit: refuses(errUnbegun, over), onRollback: succeeds,
	},
	undone: {
		onOther: refuses(errTransactionFailed, undone), onLoneBegin: runs, onBegin: runs,
		onCommit: refuses(errTransactionFailed, aborted), onRollback: succeeds,
	},
	over: {
		onOther: runs, onRelease: refuses(errOver, over),
		onCommit: refuses(errOver, over), onLateCommit: refuses(errOver, over), onRollback: succeeds,
	},
	aborted: {
		onOther: runs, onRelease: refuses(errTransactionFailed, aborted),
		onCommit: refuses(errTransactionFailed, aborted), onLateCommit: refuses(errTransactionFailed, aborted), onRollback: succeeds,
	},
	mixed: {
		onOther: refuses(errUnbegun, mixed), onLoneBegin: runs, onRelease: refuses(errUntold, mixed),
		onCommit: refuses(errUntold, untold), onLateCommit: refuses(errUntold, mixed), onRollback: refuses(errUntold, untold),
	},
	untold: {
		onOther: runs, onRelease: refuses(errUntold, untold),
		onCommit: refuses(errUntold, untold), onLateCommit: refuses(errUntold, untold), onRollback: refuses(errUntold, untold),
	},
}

var (
	errUnbegun = &sqlite.Error{Code: hrana.CodeNotApplied,
		Message: "this stream's BEGIN or SAVEPOINT was refused, and this may have been meant for its " +
			"transaction; send BEGIN again, or ROLLBACK to go on without one"}
	errOver = &sqlite.Error{Code: hrana.CodeNotApplied,
		Message: "the stream's transaction has ended and changed nothing; start over"}
	errUntold = &sqlite.Error{Code: hrana.CodeOutcomeUnknown,
		Message: "a call of unknown outcome began a transaction, so the stream cannot tell what has committed; " +
			"look in the database"}
)

// admit reports whether a statement is to run, and otherwise has its answer. script is its request's text, if
// that is a script.
func (x *executor) admit(verb sqlite.Verb, script []byte) (run bool, _ error) {
	s, e := &x.stream, onOther
	switch {
	case s.ended == notEnded:
		return true, nil
	case isBegin(verb) && x.steps <= 1 && (script == nil || isOneStatement(script)):
		e = onLoneBegin
	case isBegin(verb):
		e = onBegin
	case verb == sqlite.Savepoint && !x.call.OldNodes:
		e = onSavepoint
	case verb == sqlite.MayEnd:
		e = onRelease
	case verb == sqlite.Commit && x.refusedOne:
		e = onLateCommit
	case verb == sqlite.Commit:
		e = onCommit
	case verb == sqlite.Rollback:
		e = onRollback
	}
	t, listed := transitions[s.ended][e]
	if !listed {
		t = transitions[s.ended][onOther]
	}
	// If this call's answer is lost, its client hears that the transaction changed nothing, and sends all of it again.
	if t.runs && x.refusedOne && (s.ended == lost || s.ended == over) {
		t = refuses(errTransactionLost, lost)
	}
	if t.next != s.ended {
		s.ended, s.mark = t.next, unmarked
	}
	if x.refusedOne = t.answer != nil; x.refusedOne {
		return false, t.answer
	}
	return t.runs, nil
}

// statementFailed follows a statement that admit let through. SQLite leaves a transaction open when its COMMIT
// fails, but pools take the stream back without a ROLLBACK, and their later writes would join it.
func (x *executor) statementFailed(verb sqlite.Verb, err error) {
	e, _ := statementError(err)
	commits := verb == sqlite.Commit || verb == sqlite.MayEnd && e != nil && e.Code != "SQLITE_ERROR"
	switch {
	case x.call.System:
	case (isBegin(verb) || verb == sqlite.Savepoint) && x.autocommit():
		x.giveUp(unbegun)
	case commits && !x.autocommit():
		x.giveUp(undone)
	}
	x.refusedOne = x.stream.ended != notEnded
}

// requestFailed follows a request of which some statements may not have run.
// was is the stream's ending before it.
func (x *executor) requestFailed(r *hrana.Request, was ending) {
	s := &x.stream
	if x.call.System || x.halt != nil {
		return
	}
	i := Intent{nesting: nesting{open: x.wasOpen}, storedRead: x.storedRead}
	i.addRequest(s, r)
	x.storedRead = i.storedRead
	switch open := !x.conn.Autocommit(); {
	// A batch that only begins is the first statement of a transaction(), whose error the application may catch.
	case open && x.began && (i.ends || r.Type == hrana.Sequence):
		x.giveUp(undone)
	case open && (i.ends || s.client.missesErrorsOf(r)):
		x.giveUp(failed)
	case open:
	case s.ended == failed && x.began:
		s.ended = undone
	case s.ended == unbegun && (was != unbegun && !i.Opens || s.client.awaitsBegin()):
		s.ended = over
	case i.Opens && s.ended == committed && !x.call.OldNodes:
		s.ended, s.mark = mixed, unmarked
	case x.began && r.Type == hrana.Batch: // which has a ROLLBACK for this case
	case i.Opens && !s.ended.believed() && !s.client.awaitsBegin():
		x.giveUp(undone)
	}
}

// giveUp rolls back the open transaction, if there is one, and refuses the rest of it.
func (x *executor) giveUp(e ending) {
	if x.halt == nil && !x.conn.Autocommit() {
		x.conn.Rollback()
		_ = x.settle(sqlite.Rollback, true, nil) // which is x.halt
		x.emptyCommit = step{}
	}
	x.stream.ended, x.refusedOne = e, true
}
