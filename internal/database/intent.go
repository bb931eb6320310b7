package database

import (
	"errors"
	"slices"

	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// A statement must never run outside the transaction that its client believes it to be in. Where no
// transaction exists to hold that belief against, because the call that was to begin it was refused or
// closed its stream, it is read from the text of the statements. See journal/decisions/client-transactions.md.

// Unbegun is the message for a statement that was sent behind a BEGIN which was refused.
const Unbegun = "this stream's BEGIN or SAVEPOINT was refused, and this may have been meant for its " +
	"transaction; begin again, or send ROLLBACK to go on without one"

var errUnbegun = errors.New(Unbegun)

// ErrBeginsInVain refuses a transaction that its own call would roll back at once. Its client would take
// the statements that follow, each on a stream of its own, for a part of it.
var ErrBeginsInVain = &sqlite.Error{Code: "SQLITE_MISUSE",
	Message: "this call begins a transaction and closes its stream, so the statements after it would " +
		"commit one by one. Use the client's transaction() or batch(): see Upgrade steps in CHANGELOG.md"}

// A Belief says whether a client that goes by its own statements takes itself to be in a transaction.
// The zero value says that it does not.
type Belief struct {
	open      bool
	savepoint string // that began it, unless BEGIN did
	nested    int    // savepoints of the same name within that
}

// Open reports whether it does.
func (b Belief) Open() bool { return b.open }

// maxSavepoint is how much of a statement is searched for a savepoint's name.
const maxSavepoint = 1 << 10

func (b *Belief) follow(verb sqlite.Verb, sql []byte) {
	switch verb {
	case sqlite.Begin, sqlite.BeginWrite, sqlite.BeginReadOnly:
		b.open = true
	case sqlite.Commit, sqlite.Rollback:
		*b = Belief{}
	case sqlite.Savepoint, sqlite.MayEnd:
		action, name := sqlite.SavepointOf(string(sql[:min(len(sql), maxSavepoint)]))
		switch outermost := b.savepoint != "" && name == b.savepoint; {
		case verb == sqlite.Savepoint && !b.open:
			*b = Belief{open: true, savepoint: name}
		case !outermost:
		case action == sqlite.SetsSavepoint:
			b.nested++
		case action == sqlite.ReleasesSavepoint && b.nested > 0:
			b.nested--
		case action == sqlite.ReleasesSavepoint:
			*b = Belief{}
		}
	}
}

// An Intent is what a call means to do to its stream's transaction, if all its statements succeed.
type Intent struct {
	Statements int
	First      sqlite.Verb
	MayEnd     bool // one of them may end a transaction
	After      Belief
}

// Begins reports whether the first statement is a BEGIN, which no client sends within a transaction.
func (i Intent) Begins() bool { return isBegin(i.First) }

// NeedsNoTransaction reports whether the call is sound although a transaction has not begun: it runs
// nothing before it has given that one up.
func (i Intent) NeedsNoTransaction() bool {
	return i.Statements == 0 || i.Begins() || i.First == sqlite.Rollback
}

func (i *Intent) add(verb sqlite.Verb, sql []byte) {
	if i.Statements++; i.Statements == 1 {
		i.First = verb
	}
	i.MayEnd = i.MayEnd || verb == sqlite.Commit || verb == sqlite.Rollback || verb == sqlite.MayEnd
	i.After.follow(verb, sql)
}

func isBegin(verb sqlite.Verb) bool {
	return verb == sqlite.Begin || verb == sqlite.BeginWrite || verb == sqlite.BeginReadOnly
}

// Intent reads a call at any node. A malformed one has no statements.
func (c *Call) Intent(before Belief) Intent {
	intent := Intent{After: before}
	p := pipelines.Get().(*hrana.Pipeline)
	defer pipelines.Put(p)
	_ = p.Glance(func() error {
		err := decode(p, c)
		if err == nil {
			s := peekBaton(p.Baton)
			s.onSocket = c.Kind == Socket
			intent = s.intent(p, before)
		}
		return err
	})
	return intent
}

// intent leaves s as it is.
func (s *stream) intent(p *hrana.Pipeline, before Belief) Intent {
	i, ahead := Intent{After: before}, *s
	ahead.stored = slices.Clone(s.stored)
	// A call can name a stored megabyte 200,000 times. What is left unread is taken to begin a transaction.
	unread := MaxSocketStore
	var outcomes []hrana.Outcome
	for k := range p.Requests {
		switch r := &p.Requests[k]; r.Type {
		case hrana.Execute:
			i.add(ahead.verb(&r.Stmt), ahead.uncheckedText(&r.Stmt))
		case hrana.Batch:
			outcomes = outcomes[:0]
			for n := range r.Steps {
				step, outcome := &r.Steps[n], hrana.Skipped
				if step.Cond.Holds(outcomes, !i.After.open) {
					i.add(ahead.verb(&step.Stmt), ahead.uncheckedText(&step.Stmt))
					outcome = hrana.Succeeded
				} else {
					i.add(sqlite.Other, nil)
				}
				outcomes = append(outcomes, outcome)
			}
		case hrana.Sequence:
			script := ahead.uncheckedText(&r.Stmt)
			if r.Stmt.SQL == nil {
				if unread -= len(script); unread < 0 {
					i.add(sqlite.Savepoint, nil)
					return i
				}
			}
			for sql := range statementsOf(script) {
				i.add(sqlite.VerbOf(sql), sql)
			}
		default:
			ahead.followStore(r)
		}
	}
	return i
}

// uncheckedText is text, without the time that its checks take.
func (s *stream) uncheckedText(stmt *hrana.Stmt) []byte {
	if i := s.find(stmt.SQLID); stmt.SQL == nil && i >= 0 {
		return s.stored[i].text
	}
	return stmt.SQL
}

func statementsOf(script []byte) func(yield func([]byte) bool) {
	return func(yield func([]byte) bool) {
		for len(script) > 0 {
			start, end := sqlite.Cut(script)
			if end == 0 {
				end = len(script)
			}
			if start == end || !yield(script[start:end]) {
				return
			}
			script = script[end:]
		}
	}
}

func isOneStatement(script []byte) bool {
	n := 0
	for range statementsOf(script) {
		if n++; n > 1 {
			break
		}
	}
	return n == 1
}

// followsRefusedBegin reports whether a call must be refused, as the rest of a transaction that never began.
func (s *stream) followsRefusedBegin(p *hrana.Pipeline) bool {
	if s.mark != unbegun {
		return false
	}
	i := s.intent(p, Belief{})
	return !i.NeedsNoTransaction() && (i.Statements > 1 || i.First != sqlite.Commit) // which SQLite refuses
}

// refusedBegin reports whether the call that has run was to begin a transaction after it had ended one on
// a snapshot, which cannot be.
func (x *executor) refusedBegin() bool {
	return x.phase == outdated && x.call.mayBeSentBlindly(&x.pipeline) &&
		x.stream.intent(&x.pipeline, Belief{}).After.open
}

// loneBeforeClose returns a call's only statement or script, if it closes its stream after that.
func loneBeforeClose(p *hrana.Pipeline) (lone *hrana.Stmt) {
	for i := range p.Requests {
		switch r := &p.Requests[i]; {
		case r.Type == hrana.Close:
			return lone
		case r.Type != hrana.Execute && r.Type != hrana.Sequence && len(r.Steps) == 0:
		case lone != nil || len(r.Steps) > 1:
			return nil
		case len(r.Steps) == 1:
			lone = &r.Steps[0].Stmt
		default:
			lone = &r.Stmt
		}
	}
	return nil
}

// beginsInVain reports whether the statement would begin a transaction, and its call end that unused.
func (x *executor) beginsInVain(stmt *hrana.Stmt) bool {
	if stmt != x.lone || !x.autocommit() {
		return false
	}
	verb := x.stream.verb(stmt)
	return isBegin(verb) || verb == sqlite.Savepoint
}
