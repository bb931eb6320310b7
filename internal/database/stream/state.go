// Package stream is what a Hrana stream keeps between calls, which travels in its baton, and the rules that keep a
// statement within the transaction that its client believes in. It holds for every client, and does no I/O.
package stream

import (
	"iter"
	"slices"

	"github.com/flotilla-db/flotilla/internal/database/keys"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// A stream stores at most this much SQL, since its baton carries all of it on every call.
const (
	maxStoredTexts = 1000
	MaxStoredBytes = 1 << 20
)

// MaxSocketStore replaces MaxStoredBytes in a call of Kind Socket, whose baton carries none of it.
// It holds the cache of @libsql/client: 100 texts of 5,000 characters, each of up to 6 bytes in JSON.
const MaxSocketStore = 3 << 20

// A Step names the one call that may continue a transaction. A baton with any other step, such as
// one that was used before, finds its transaction over.
type Step struct {
	Txn       uint64 // random; zero outside a transaction
	Number    uint64
	CommitRow int64 // of the key table, where its commit goes; zero if it needs no record
}

// GivenUp is what takes the place of the transaction's commit, if the call that rolls it back goes on to commit another.
func (s Step) GivenUp() Step {
	return Step{Txn: s.Commit().GivenUp().Transaction, CommitRow: s.CommitRow}
}

// Commit returns where its commit is recorded.
func (s Step) Commit() keys.Commit { return keys.Commit{Transaction: s.Txn, Row: s.CommitRow} }

// A State is all the state of a Hrana stream, but for its open transaction.
type State struct {
	Session     sqlite.Session
	Step        Step
	Home        string // the node that has its transaction, if that is on a snapshot
	Mark        Mark
	Left        uint64 // the transaction that TakeMark has forgotten
	Ended       Ending
	stored      []storedSQL // the texts point into the call
	storedBytes int
	storedRead  int // see IntentOfRequest

	// These say what has brought its present call.
	OnSocket, OnCursor bool
	Habits

	// MissedKeysOff says that its last PRAGMA foreign_keys was an OFF that was refused.
	MissedKeysOff bool
	// NeedsSnapshot says that its transaction is read-only, and has had no statement. Until the first
	// gives it a snapshot it has seen nothing, and so lives in the baton alone.
	NeedsSnapshot bool
	Opening       string // the SAVEPOINT that began such a transaction, unless BEGIN did
}

type storedSQL struct {
	id   int32
	text []byte
	// These are found once at most, since a call can name the text 200,000 times. Most calls never ask.
	classified bool
	verb, lone sqlite.Verb // see LoneVerb
	head       []byte
}

func (sql *storedSQL) classify() *storedSQL {
	if !sql.classified {
		sql.verb, sql.lone = sqlite.VerbsOf(sql.text)
		sql.classified, sql.head = true, headOf(sql.text)
	}
	return sql
}

// Reset makes it a new stream.
func (s *State) Reset() {
	clear(s.stored)
	*s = State{stored: s.stored[:0]}
}

// WithoutSQL returns a copy that has no stored SQL, and so outlives the call.
func (s *State) WithoutSQL() State {
	bare := *s
	bare.stored, bare.storedBytes = nil, 0
	return bare
}

// Habits are the ways in which a client departs from the usual use of a stream.
type Habits struct {
	AwaitsBegin   bool // it sends nothing behind a BEGIN before the application has its answer
	EndsWithProbe bool // the last step of its batch only asks whether a transaction is open
}

// InTransaction reports whether the client must take itself to be in one.
func (s *State) InTransaction() bool {
	if s.Mark >= Abandoned {
		return markedEndings[s.Mark].Believed()
	}
	return s.Step.Txn != 0 || s.Ended.Believed()
}

// IsPlain reports whether the stream differs from a new one in nothing but its counters and its stored SQL.
func (s *State) IsPlain() bool {
	counters := sqlite.Session{
		LastInsertRowID: s.Session.LastInsertRowID, Changes: s.Session.Changes, TotalChanges: s.Session.TotalChanges,
		ChoseForeignKeys: s.Session.ChoseForeignKeys,
	}
	noTransaction := s.Step == Step{} && s.Left == 0 && s.Ended == NotEnded && s.Mark == Unmarked
	return noTransaction && s.Session == counters && !s.MissedKeysOff
}

// meansToGoOn is InTransaction, unless the client has tried to commit.
func (s *State) meansToGoOn() bool {
	return s.InTransaction() && s.Mark != InDoubt && s.Ended != Committed
}

// TakeMark forgets the baton's transaction if its mark says that the client has left that. After a ROLLBACK in doubt
// it has, unless the call asks: some clients keep their stream, and send no second one. It returns what the mark has become.
func (s *State) TakeMark(p *hrana.Pipeline) Mark {
	m := s.Mark
	if m < Abandoned || m == Abandoned && s.beginsByEnding(p) {
		return m
	}
	s.Left = s.Step.Txn
	s.Step, s.Ended, s.Home, s.NeedsSnapshot, s.Opening = Step{}, markedEndings[m], "", false, ""
	s.Mark = Unmarked // or it would free the next transaction too
	return max(m, movedOn)
}

// beginsByEnding reports whether a call's first statement, if it has any, makes sense only in a
// transaction, which it may end. One whose text is missing may have been meant so.
func (s *State) beginsByEnding(p *hrana.Pipeline) bool {
	ahead := *s
	ahead.stored = slices.Clone(s.stored)
	for i := range p.Requests {
		r := &p.Requests[i]
		stmt := &r.Stmt
		if r.Type == hrana.Batch && len(r.Steps) > 0 {
			stmt = &r.Steps[0].Stmt
		} else if r.Type != hrana.Execute && r.Type != hrana.Sequence {
			ahead.followStore(r)
			continue
		}
		text, err := ahead.Text(stmt)
		verb := sqlite.VerbOf(text)
		return err != nil || verb == sqlite.Commit || verb == sqlite.Rollback || verb == sqlite.MayEnd
	}
	return true
}

// followStore stores or forgets SQL, if the request would.
func (s *State) followStore(r *hrana.Request) {
	switch r.Type {
	case hrana.StoreSQL:
		_ = s.Store(r.Stmt.SQLID, r.Stmt.SQL)
	case hrana.CloseSQL:
		s.Forget(r.Stmt.SQLID)
	}
}

func (s *State) find(id int32) int {
	for i := range s.stored {
		if s.stored[i].id == id {
			return i
		}
	}
	return -1
}

// Text returns the SQL of a statement, which may be stored.
func (s *State) Text(stmt *hrana.Stmt) ([]byte, error) {
	if hrana.HadHalfAPair(stmt.SQL) {
		return nil, ErrNotUnicode
	} else if stmt.SQL != nil {
		return stmt.SQL, nil
	}
	if i := s.find(stmt.SQLID); i >= 0 {
		return s.stored[i].text, nil
	}
	return nil, ErrSQLNotFound
}

// Verb classifies it.
func (s *State) Verb(stmt *hrana.Stmt) sqlite.Verb {
	if stmt.SQL != nil {
		return sqlite.VerbOf(stmt.SQL)
	}
	if i := s.find(stmt.SQLID); i >= 0 {
		return s.stored[i].classify().verb
	}
	return sqlite.Other
}

// LoneVerb is Verb for a text that may have only one statement, and is not compiled to find out.
func (s *State) LoneVerb(stmt *hrana.Stmt) sqlite.Verb {
	if i := s.find(stmt.SQLID); stmt.SQL == nil && i >= 0 {
		return s.stored[i].classify().lone
	}
	return sqlite.LoneVerbOf(stmt.SQL)
}

// Verbs yields the verb of each statement that a call may run, and stores and forgets SQL as the
// call would. A script counts as one statement, which may end a transaction.
func (s *State) Verbs(p *hrana.Pipeline) iter.Seq[sqlite.Verb] {
	return func(yield func(sqlite.Verb) bool) {
		for i, more := 0, true; more && i < len(p.Requests); i++ {
			switch r := &p.Requests[i]; r.Type {
			case hrana.StoreSQL, hrana.CloseSQL:
				s.followStore(r)
			case hrana.Sequence:
				more = yield(sqlite.MayEnd)
			case hrana.Execute:
				more = yield(s.Verb(&r.Stmt))
			case hrana.Batch:
				for k := 0; more && k < len(r.Steps); k++ {
					more = yield(s.Verb(&r.Steps[k].Stmt))
				}
			}
		}
	}
}

// Store is store_sql.
func (s *State) Store(id int32, text []byte) error {
	limit := MaxStoredBytes
	if s.OnSocket {
		limit = MaxSocketStore
	}
	switch {
	case s.find(id) >= 0:
		return errSQLExists
	case len(s.stored) >= maxStoredTexts || s.storedBytes+len(text) > limit:
		return errSQLStoreFull
	case hrana.HadHalfAPair(text):
		return ErrNotUnicode
	}
	s.stored = append(s.stored, storedSQL{id: id, text: text})
	s.storedBytes += len(text)
	return nil
}

// Forget is close_sql.
func (s *State) Forget(id int32) {
	if i := s.find(id); i >= 0 {
		s.storedBytes -= len(s.stored[i].text)
		s.stored = slices.Delete(s.stored, i, i+1)
	}
}

// The failures of a text, and of storing one.
var (
	ErrNotUnicode = &sqlite.Error{Code: "SQLITE_MISMATCH",
		Message: "the SQL or an argument has half of a surrogate pair, as if a string was cut inside a character"}
	ErrSQLNotFound = &sqlite.Error{Code: "SQL_NOT_FOUND",
		Message: "no SQL is stored under this id"}
	errSQLExists = &sqlite.Error{Code: "SQL_ID_IN_USE",
		Message: "SQL is already stored under this id; close it first"}
	errSQLStoreFull = &sqlite.Error{Code: "SQL_STORE_TOO_MANY",
		Message: "the stream stores too much SQL; close some"}
)

// OwnSteps counts those of a batch, less any probe.
func (s *State) OwnSteps(r *hrana.Request) int {
	if s.EndsWithProbe && len(r.Steps) > 1 {
		return len(r.Steps) - 1
	}
	return len(r.Steps)
}

// OnlyEnd returns that of a call's one statement if it is COMMIT or ROLLBACK.
func (s *State) OnlyEnd(p *hrana.Pipeline) (found sqlite.Verb) {
	for i := range p.Requests {
		var sql []byte
		switch r := &p.Requests[i]; r.Type {
		case hrana.GetAutocommit, hrana.Close:
			continue
		case hrana.Execute, hrana.Sequence:
			sql = r.Stmt.SQL
		case hrana.Batch:
			if s.OwnSteps(r) == 1 {
				sql = r.Steps[0].Stmt.SQL
			}
		}
		verb := sqlite.LoneVerbOf(sql)
		if found != sqlite.Other || !verb.IsEnd() {
			return sqlite.Other
		}
		found = verb
	}
	return found
}
