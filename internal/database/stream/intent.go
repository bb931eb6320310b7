package stream

import (
	"slices"

	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/sqlite"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// An Intent is what a call means to do to its stream, if all its statements succeed. It is read from their text.
type Intent struct {
	Statements    int
	First         sqlite.Verb
	MayEnd        bool // one of them may end a transaction
	MayChange     bool // one of them may change rows or the schema
	IsWholeStream bool // it opens its stream, and closes it
	StandsAlone   bool // it neither continues a transaction nor leaves one open
	// StartsOver says that it begins with a whole transaction and leaves none open, on a stream whose last cannot go on.
	StartsOver bool
	// Opens says that it begins a transaction and leaves that open.
	Opens bool
	// OpensLast says that no statement follows the one that begins it, and Opened where that is.
	OpensLast bool
	Opened    Position

	nesting
	Ends     bool     // one of them does end a transaction
	Wraps    bool     // one begins a transaction, and a later one ends that
	Requests int      // that have any
	Last     Position // of the last, or while the call is being read, of the present one

	hasOwn     bool // one of them begins a transaction
	storedRead int  // bytes of stored scripts
}

// A Position is a statement's place in its call, from 1.
type Position struct{ Request, Step int }

// nesting follows statements into and out of transactions.
type nesting struct {
	Open       bool     // the stream is in one
	savepoints []string // of a transaction that the first of them began; at most maxNesting
}

const maxNesting = 256

func (n *nesting) follow(verb sqlite.Verb, head []byte) {
	switch verb {
	case sqlite.Begin, sqlite.BeginWrite, sqlite.BeginReadOnly:
		n.Open = true
	case sqlite.Commit, sqlite.Rollback:
		*n = nesting{}
	case sqlite.Savepoint, sqlite.MayEnd:
		action, name := sqlite.SavepointOf(string(head))
		at := len(n.savepoints) - 1
		for at >= 0 && n.savepoints[at] != name {
			at--
		}
		switch {
		case action == sqlite.SetsSavepoint:
			if !n.Open || len(n.savepoints) > 0 && len(n.savepoints) < maxNesting {
				n.Open, n.savepoints = true, append(n.savepoints, name)
			}
		case action == sqlite.NoSavepoint, // a COMMIT that names its transaction
			action == sqlite.ReleasesSavepoint && at == 0:
			*n = nesting{}
		case at < 0:
		case action == sqlite.ReleasesSavepoint:
			n.savepoints = n.savepoints[:at]
		default:
			n.savepoints = n.savepoints[:at+1]
		}
	}
}

// Begins reports whether the first statement is a BEGIN.
func (i Intent) Begins() bool { return i.First.IsBegin() }

// NeedsNoTransaction reports whether the call runs nothing before it has given its stream's transaction up.
func (i Intent) NeedsNoTransaction() bool {
	return i.Statements == 0 || i.Begins() || i.First == sqlite.Rollback
}

func (i *Intent) add(at Position, verb sqlite.Verb, head []byte, visit Visitor) {
	i.Last = at
	if i.Statements++; i.Statements == 1 {
		i.First = verb
	}
	// A BEGIN shows that the client has left the transaction that it had before the call.
	wasOpen := i.Open && (i.hasOwn || !verb.IsBegin())
	i.follow(verb, head)
	i.MayChange = i.MayChange || verb.MayChange()
	i.MayEnd = i.MayEnd || verb.IsEnd() || verb == sqlite.MayEnd
	i.Ends = i.Ends || verb.IsEnd() || wasOpen && !i.Open
	if i.OpensLast = i.Open && !wasOpen; i.OpensLast {
		i.hasOwn, i.Opened = true, at
	}
	i.Opens, i.Wraps = i.Open && i.hasOwn, i.Wraps || !i.Open && i.hasOwn
	if visit != nil {
		visit(verb, head)
	}
}

// Intent reads a call, and leaves the stream as it is.
func (s *State) Intent(p *hrana.Pipeline) (i Intent) {
	s.Follow(&i, p, nil)
	return i
}

// A Visitor is given each statement that would run, with its first bytes, once the Intent has it.
type Visitor func(verb sqlite.Verb, head []byte)

// Follow is Intent with a Visitor.
func (s *State) Follow(i *Intent, p *hrana.Pipeline, visit Visitor) {
	*i = Intent{nesting: nesting{Open: s.meansToGoOn()}}
	ahead := *s
	ahead.stored = slices.Clone(s.stored)
	for k := range p.Requests {
		r := &p.Requests[k]
		if r.Type == hrana.Close {
			i.IsWholeStream = p.Baton == nil
			break
		}
		before := i.Statements
		i.addRequest(&ahead, k+1, r, visit)
		i.Requests += min(i.Statements-before, 1)
		ahead.followStore(r)
	}
	i.StandsAlone = !s.InTransaction() && !i.Open
	mayGoOn := s.Step.Txn != 0 && s.Mark == Unmarked && s.Ended == NotEnded
	i.StartsOver = i.Begins() && !i.Open && !mayGoOn
}

// IntentOfRequest reads one request of a call that is running. inTransaction says whether the stream was in one before it.
func (s *State) IntentOfRequest(r *hrana.Request, inTransaction bool) Intent {
	i := Intent{nesting: nesting{Open: inTransaction}, storedRead: s.storedRead}
	i.addRequest(s, 0, r, nil)
	s.storedRead = i.storedRead
	return i
}

func (i *Intent) addRequest(s *State, request int, r *hrana.Request, visit Visitor) {
	at := Position{Request: request}
	switch r.Type {
	case hrana.Execute:
		i.add(at, s.Verb(&r.Stmt), s.head(&r.Stmt), visit)
	case hrana.Batch:
		outcomes := make([]hrana.Outcome, 0, 64)
		for n := range s.OwnSteps(r) {
			step, outcome := &r.Steps[n], hrana.Skipped
			verb := s.Verb(&step.Stmt)
			if at.Step = n + 1; step.Cond.Holds(outcomes, !i.Open) {
				i.add(at, verb, s.head(&step.Stmt), visit)
				outcome = hrana.Succeeded
			} else {
				i.Statements++
				i.MayEnd = i.MayEnd || verb.IsEnd() || verb == sqlite.MayEnd
			}
			outcomes = append(outcomes, outcome)
		}
	case hrana.Sequence:
		script := r.Stmt.SQL
		if n := s.find(r.Stmt.SQLID); script == nil && n >= 0 {
			script = s.stored[n].text
			// A call can name a stored megabyte 200,000 times. What is left unread is taken for the worst.
			if i.storedRead += len(script); i.storedRead > MaxSocketStore {
				script = []byte("RELEASE any; BEGIN")
			}
		}
		for sql := range statementsOf(script) {
			i.add(at, sqlite.VerbOf(sql), headOf(sql), visit)
		}
	}
}

// headOf returns as much of a statement as is searched for the name of a savepoint or a PRAGMA.
func headOf(sql []byte) []byte {
	sql = sqltext.SkipEmpty(sql)
	return sql[:min(len(sql), 1<<10)]
}

func (s *State) head(stmt *hrana.Stmt) []byte {
	if stmt.SQL == nil {
		if i := s.find(stmt.SQLID); i >= 0 {
			return s.stored[i].classify().head
		}
	}
	return headOf(stmt.SQL)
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
