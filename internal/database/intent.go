package database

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
	// Opens says that it begins a transaction and leaves that open, and Opener with what.
	Opens  bool
	Opener sqlite.Verb

	nesting
	ends           bool // one of them does end a transaction
	hasOwn         bool // one of them begins one
	wraps          bool // a later one ends that
	at, opened     position
	opensLast      bool                           // no statement follows the Opener
	unused         [len(sqlite.Settings)]position // of each that no statement follows
	keysOff        bool                           // one of them turns foreign keys off
	keysOffOutside bool                           // and does so outside a transaction
	leavesKeysOff  bool                           // and no later one turns them on
	unlikeDump     bool                           // one of them would not be in a dump
	requests       int                            // that have any
	storedRead     int                            // bytes of stored scripts
}

// A position is a statement's place in its call, from 1.
type position struct{ request, step int }

// nesting follows statements into and out of transactions.
type nesting struct {
	open       bool
	savepoints []string // of a transaction that the first of them began; at most maxNesting
}

const maxNesting = 256

func (n *nesting) follow(verb sqlite.Verb, head []byte) {
	switch verb {
	case sqlite.Begin, sqlite.BeginWrite, sqlite.BeginReadOnly:
		n.open = true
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
			if !n.open || len(n.savepoints) > 0 && len(n.savepoints) < maxNesting {
				n.open, n.savepoints = true, append(n.savepoints, name)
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
func (i Intent) Begins() bool { return isBegin(i.First) }

// NeedsNoTransaction reports whether the call runs nothing before it has given its stream's transaction up.
func (i Intent) NeedsNoTransaction() bool {
	return i.Statements == 0 || i.Begins() || i.First == sqlite.Rollback
}

func (i *Intent) add(verb sqlite.Verb, head []byte) {
	if i.Statements++; i.Statements == 1 {
		i.First = verb
	}
	// A BEGIN shows that the client has left the transaction that it had before the call.
	wasOpen := i.open && (i.hasOwn || !isBegin(verb))
	i.follow(verb, head)
	i.MayChange = i.MayChange || verb.MayChange()
	i.MayEnd = i.MayEnd || isEnd(verb) || verb == sqlite.MayEnd
	i.ends = i.ends || isEnd(verb) || wasOpen && !i.open
	if i.opensLast = i.open && !wasOpen; i.opensLast {
		i.hasOwn, i.Opener, i.opened = true, verb, i.at
	}
	i.Opens, i.wraps = i.open && i.hasOwn, i.wraps || !i.open && i.hasOwn
	i.followSettings(verb, head)
}

func isBegin(verb sqlite.Verb) bool {
	return verb == sqlite.Begin || verb == sqlite.BeginWrite || verb == sqlite.BeginReadOnly
}

func isEnd(verb sqlite.Verb) bool { return verb == sqlite.Commit || verb == sqlite.Rollback }

// Intent reads a call at any node. A malformed one has no statements.
func (c *Call) Intent() (intent Intent) {
	p := pipelines.Get().(*hrana.Pipeline)
	defer pipelines.Put(p)
	_ = p.Glance(func() error {
		err := decode(p, c)
		if err == nil {
			s := peekBaton(p.Baton)
			s.carry(c)
			intent = s.intent(p)
		}
		return err
	})
	return intent
}

// intent leaves s as it is.
func (s *stream) intent(p *hrana.Pipeline) Intent {
	i, ahead := Intent{nesting: nesting{open: s.meansToGoOn()}}, *s
	ahead.stored = slices.Clone(s.stored)
	for k := range p.Requests {
		r := &p.Requests[k]
		if r.Type == hrana.Close {
			i.IsWholeStream = p.Baton == nil
			break
		}
		i.at.request = k + 1
		before := i.Statements
		i.addRequest(&ahead, r)
		i.requests += min(i.Statements-before, 1)
		ahead.followStore(r)
	}
	i.StandsAlone = !s.inTransaction() && !i.open
	return i
}

func (i *Intent) addRequest(s *stream, r *hrana.Request) {
	switch i.at.step = 0; r.Type {
	case hrana.Execute:
		i.add(s.verb(&r.Stmt), s.head(&r.Stmt))
	case hrana.Batch:
		outcomes := make([]hrana.Outcome, 0, 64)
		for n := range s.ownSteps(r) {
			step, outcome := &r.Steps[n], hrana.Skipped
			verb := s.verb(&step.Stmt)
			if i.at.step = n + 1; step.Cond.Holds(outcomes, !i.open) {
				i.add(verb, s.head(&step.Stmt))
				outcome = hrana.Succeeded
			} else {
				i.Statements++
				i.MayEnd = i.MayEnd || isEnd(verb) || verb == sqlite.MayEnd
			}
			outcomes = append(outcomes, outcome)
		}
	case hrana.Sequence:
		script := r.Stmt.SQL
		if at := s.find(r.Stmt.SQLID); script == nil && at >= 0 {
			script = s.stored[at].text
			// A call can name a stored megabyte 200,000 times. What is left unread is taken for the worst.
			if i.storedRead += len(script); i.storedRead > MaxSocketStore {
				script = []byte("RELEASE any; BEGIN")
			}
		}
		for sql := range statementsOf(script) {
			i.add(sqlite.VerbOf(sql), headOf(sql))
		}
	}
}

// headOf returns as much of a statement as is searched for the name of a savepoint or a PRAGMA.
func headOf(sql []byte) []byte {
	sql = sqltext.SkipEmpty(sql)
	return sql[:min(len(sql), 1<<10)]
}

func (s *stream) head(stmt *hrana.Stmt) []byte {
	if stmt.SQL == nil {
		if i := s.find(stmt.SQLID); i >= 0 {
			return s.stored[i].head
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
