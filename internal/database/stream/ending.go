package stream

import (
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// A statement never runs outside the transaction that its client believes in, nor inside one that it believes
// has ended, and COMMIT and ROLLBACK answer only for that transaction. So a stream keeps where that belief
// parts from its connection. Two tables change it: transitions, for each statement that reaches a leader, and
// refusals in refusal.go, for a call that fails as a whole. See journal/decisions/client-transactions.md.

// An Ending is what became of the client's latest transaction, as long as its next statement may be meant for
// that. The values travel in batons.
type Ending uint8

const (
	NotEnded  Ending = iota // it is open, or there is none: the connection knows which
	Lost                    // with its connection
	Failed                  // it was rolled back after an error
	Committed               // by a call whose answer did not arrive
	Unbegun                 // its BEGIN or SAVEPOINT was refused
	Barred                  // the same, and no later one of this client would be taken
	Undone                  // its COMMIT failed, or the script that began it
	Over                    // it changed nothing, and the client has ended it, but may ask again
	Aborted                 // the same, after an error of its own
	// A call of unknown outcome has spanned two transactions, so nothing says which one a question is about.
	Mixed
	Untold // the client has ended it, and no node can tell how

	endings
)

// Believed reports whether the client must take itself to be in the transaction.
func (e Ending) Believed() bool {
	return e != NotEnded && e != Barred && e != Over && e != Aborted && e != Untold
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
	next   Ending
	runs   bool
	answer *sqlite.Error
}

var (
	runs     = transition{next: NotEnded, runs: true}
	succeeds = transition{next: NotEnded}
)

func refuses(answer *sqlite.Error, next Ending) transition {
	return transition{next: next, answer: answer}
}

// transitions says what a statement does. An event that a row leaves out is like onOther.
var transitions = [endings]map[event]transition{
	NotEnded: {onOther: runs},
	Lost: {
		onOther: refuses(ErrLost, Lost), onLoneBegin: runs,
		onCommit: refuses(ErrLost, Over), onRollback: succeeds,
	},
	Failed: {
		onOther: refuses(ErrFailed, Failed), onLoneBegin: runs,
		onCommit: refuses(ErrFailed, Aborted), onRollback: succeeds,
	},
	Committed: {
		onOther: refuses(ErrCommitted, Committed), onLoneBegin: runs, onBegin: runs,
		onSavepoint: refuses(ErrCommitted, Mixed),
		onCommit:    succeeds, onLateCommit: succeeds, onRollback: refuses(ErrCommitted, NotEnded),
	},
	Unbegun: {
		onOther: refuses(errUnbegun, Unbegun), onLoneBegin: runs, onBegin: runs,
		onCommit: refuses(errUnbegun, Over), onRollback: succeeds,
	},
	Barred: {
		onOther: refuses(errUnbegun, Barred), onLoneBegin: runs, onBegin: runs,
		onCommit: refuses(errUnbegun, Over), onRollback: succeeds,
	},
	Undone: {
		onOther: refuses(ErrFailed, Undone), onLoneBegin: runs, onBegin: runs,
		onCommit: refuses(ErrFailed, Aborted), onRollback: succeeds,
	},
	Over: {
		onOther: runs, onRelease: refuses(errOver, Over),
		onCommit: refuses(errOver, Over), onLateCommit: refuses(errOver, Over), onRollback: succeeds,
	},
	Aborted: {
		onOther: runs, onRelease: refuses(ErrFailed, Aborted),
		onCommit: refuses(ErrFailed, Aborted), onLateCommit: refuses(ErrFailed, Aborted), onRollback: succeeds,
	},
	Mixed: {
		onOther: refuses(errUnbegun, Mixed), onLoneBegin: runs, onRelease: refuses(errUntold, Mixed),
		onCommit: refuses(errUntold, Untold), onLateCommit: refuses(errUntold, Mixed), onRollback: refuses(errUntold, Untold),
	},
	Untold: {
		onOther: runs, onRelease: refuses(errUntold, Untold),
		onCommit: refuses(errUntold, Untold), onLateCommit: refuses(errUntold, Untold), onRollback: refuses(errUntold, Untold),
	},
}

// What a statement is told in place of running.
var (
	ErrLost = &sqlite.Error{Code: hrana.CodeNotApplied,
		Message: "the stream's transaction has ended and changed nothing; send ROLLBACK or close the stream, and start over"}
	ErrCommitted = &sqlite.Error{Code: "TRANSACTION_COMMITTED",
		Message: "this statement was not run, because an earlier call committed the stream's " +
			"transaction. Do not start it over; send COMMIT or close the stream"}
	ErrFailed = &sqlite.Error{Code: "SQLITE_ABORT",
		Message: "an earlier error rolled the transaction back; send ROLLBACK or close the stream, and start over"}
	errUnbegun = &sqlite.Error{Code: hrana.CodeNotApplied,
		Message: "this stream's BEGIN or SAVEPOINT was refused, and this may have been meant for its " +
			"transaction; send BEGIN again, or ROLLBACK to go on without one"}
	errOver = &sqlite.Error{Code: hrana.CodeNotApplied,
		Message: "the stream's transaction has ended and changed nothing; start over"}
	errUntold = &sqlite.Error{Code: hrana.CodeOutcomeUnknown,
		Message: "a call of unknown outcome began a transaction, so the stream cannot tell what has committed; " +
			"look in the database"}
)

// A Statement is one that has come to a stream whose transaction has an ending.
type Statement struct {
	Verb sqlite.Verb
	// Script is its request's text, if that is a script, and Steps how many its request has, if that is a batch.
	Script []byte
	Steps  int
	// AfterRefusal says that an earlier statement of its call has met the ending, or caused it.
	AfterRefusal bool
}

func (st Statement) event() event {
	switch verb := st.Verb; {
	case verb.IsBegin() && st.Steps <= 1 && (st.Script == nil || isOneStatement(st.Script)):
		return onLoneBegin
	case verb.IsBegin():
		return onBegin
	case verb == sqlite.Savepoint:
		return onSavepoint
	case verb == sqlite.MayEnd:
		return onRelease
	case verb == sqlite.Commit && st.AfterRefusal:
		return onLateCommit
	case verb == sqlite.Commit:
		return onCommit
	case verb == sqlite.Rollback:
		return onRollback
	}
	return onOther
}

// TakesBegin reports whether a transaction that comes whole is sure to run, though the last has an ending.
func (s *State) TakesBegin() bool { return s.Step.Txn == 0 && transitions[s.Ended][onBegin].runs }

// Admit reports whether a statement is to run, and otherwise has its answer, which is nil for success.
func (s *State) Admit(st Statement) (run bool, _ error) {
	t, listed := transitions[s.Ended][st.event()]
	if !listed {
		t = transitions[s.Ended][onOther]
	}
	// If this call's answer is lost, its client hears that the transaction changed nothing, and sends all of it again.
	if t.runs && st.AfterRefusal && (s.Ended == Lost || s.Ended == Over) {
		t = refuses(ErrLost, Lost)
	}
	if t.next != s.Ended {
		s.Ended, s.Mark = t.next, Unmarked
	}
	if t.answer != nil {
		return false, t.answer
	}
	return t.runs, nil
}
