package database

import (
	"iter"
	"slices"

	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// A stream stores at most this much SQL, since its baton carries all of it on every call.
const (
	maxStoredTexts = 1000
	maxStoredBytes = 1 << 20
)

// MaxSocketStore replaces maxStoredBytes in a call of Kind Socket, whose baton carries none of it.
// It holds the cache of @libsql/client: 100 texts of 5,000 characters, each of up to 6 bytes in JSON.
const MaxSocketStore = 3 << 20

// A step names the one call that may continue a transaction. A baton with any other step, such as
// one that was used before, finds its transaction over.
type step struct {
	txn       uint64 // random; zero outside a transaction
	number    uint64
	commitRow int64 // of the key table, where its commit goes; zero if it needs no record
}

// givenUp is what takes the place of the transaction's commit, if the call that rolls it back goes on to commit another.
func (s step) givenUp() step { return step{txn: ^s.txn, commitRow: s.commitRow} }

// A stream is all the state of a Hrana stream, but for its open transaction.
type stream struct {
	session     sqlite.Session
	step        step
	home        string // the node that has its transaction, if that is on a snapshot
	mark        mark
	left        uint64 // the transaction that takeMark has forgotten
	ended       ending
	stored      []storedSQL // the texts point into the call
	storedBytes int
	onSocket    bool
	client      Client
	onCursor    bool
	// missedKeysOff says that its last PRAGMA foreign_keys was an OFF that was refused.
	missedKeysOff bool
	// needsSnapshot says that its transaction is read-only, and has had no statement. Until the first
	// gives it a snapshot it has seen nothing, and so lives in the baton alone.
	needsSnapshot bool
	opening       string // the SAVEPOINT that began such a transaction, unless BEGIN did
}

type storedSQL struct {
	id   int32
	text []byte
	verb sqlite.Verb // found once, since a call can name the text 200,000 times
	lone sqlite.Verb // likewise: see loneVerb
	head []byte      // likewise
}

func (s *stream) reset() {
	clear(s.stored)
	*s = stream{stored: s.stored[:0]}
}

// carry notes what has brought the stream's call.
func (s *stream) carry(c *Call) {
	s.onSocket, s.client = c.Kind == Socket, c.client()
	s.onCursor = c.Kind == Cursor
}

// inTransaction reports whether the client must take itself to be in one.
func (s *stream) inTransaction() bool {
	if s.mark >= abandoned {
		return markedEndings[s.mark].believed()
	}
	return s.step.txn != 0 || s.ended.believed()
}

// meansToGoOn is inTransaction, unless the client has tried to commit.
func (s *stream) meansToGoOn() bool {
	return s.inTransaction() && s.mark != inDoubt && s.ended != committed
}

// takeMark forgets the baton's transaction if its mark says that the client has left that. After a ROLLBACK in doubt
// it has, unless the call asks: some clients keep their stream, and send no second one. It returns what the mark has become.
func (s *stream) takeMark(p *hrana.Pipeline) mark {
	m := s.mark
	if m < abandoned || m == abandoned && s.beginsByEnding(p) {
		return m
	}
	s.left = s.step.txn
	s.step, s.ended, s.home, s.needsSnapshot, s.opening = step{}, markedEndings[m], "", false, ""
	s.mark = unmarked // or it would free the next transaction too
	return max(m, movedOn)
}

// beginsByEnding reports whether a call's first statement, if it has any, makes sense only in a
// transaction, which it may end. One whose text is missing may have been meant so.
func (s *stream) beginsByEnding(p *hrana.Pipeline) bool {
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
		text, err := ahead.text(stmt)
		verb := sqlite.VerbOf(text)
		return err != nil || verb == sqlite.Commit || verb == sqlite.Rollback || verb == sqlite.MayEnd
	}
	return true
}

// followStore stores or forgets SQL, if the request would.
func (s *stream) followStore(r *hrana.Request) {
	switch r.Type {
	case hrana.StoreSQL:
		_ = s.store(r.Stmt.SQLID, r.Stmt.SQL)
	case hrana.CloseSQL:
		s.forget(r.Stmt.SQLID)
	}
}

func (s *stream) find(id int32) int {
	return slices.IndexFunc(s.stored, func(sql storedSQL) bool { return sql.id == id })
}

func (s *stream) text(stmt *hrana.Stmt) ([]byte, error) {
	if hrana.HadHalfAPair(stmt.SQL) {
		return nil, errNotUnicode
	} else if stmt.SQL != nil {
		return stmt.SQL, nil
	}
	if i := s.find(stmt.SQLID); i >= 0 {
		return s.stored[i].text, nil
	}
	return nil, errSQLNotFound
}

func (s *stream) verb(stmt *hrana.Stmt) sqlite.Verb {
	if stmt.SQL != nil {
		return sqlite.VerbOf(stmt.SQL)
	}
	if i := s.find(stmt.SQLID); i >= 0 {
		return s.stored[i].verb
	}
	return sqlite.Other
}

// loneVerb is verb for a text that may have only one statement, and is not compiled to find out.
func (s *stream) loneVerb(stmt *hrana.Stmt) sqlite.Verb {
	if i := s.find(stmt.SQLID); stmt.SQL == nil && i >= 0 {
		return s.stored[i].lone
	}
	return sqlite.LoneVerbOf(stmt.SQL)
}

// verbs yields the verb of each statement that a call may run, and stores and forgets SQL as the
// call would. A script counts as one statement, which may end a transaction.
func (s *stream) verbs(p *hrana.Pipeline) iter.Seq[sqlite.Verb] {
	return func(yield func(sqlite.Verb) bool) {
		for i, more := 0, true; more && i < len(p.Requests); i++ {
			switch r := &p.Requests[i]; r.Type {
			case hrana.StoreSQL, hrana.CloseSQL:
				s.followStore(r)
			case hrana.Sequence:
				more = yield(sqlite.MayEnd)
			case hrana.Execute:
				more = yield(s.verb(&r.Stmt))
			case hrana.Batch:
				for k := 0; more && k < len(r.Steps); k++ {
					more = yield(s.verb(&r.Steps[k].Stmt))
				}
			}
		}
	}
}

func (s *stream) store(id int32, text []byte) error {
	limit := maxStoredBytes
	if s.onSocket {
		limit = MaxSocketStore
	}
	switch {
	case s.find(id) >= 0:
		return errSQLExists
	case len(s.stored) >= maxStoredTexts || s.storedBytes+len(text) > limit:
		return errSQLStoreFull
	case hrana.HadHalfAPair(text):
		return errNotUnicode
	}
	verb, lone := sqlite.VerbsOf(text)
	s.stored = append(s.stored, storedSQL{id, text, verb, lone, headOf(text)})
	s.storedBytes += len(text)
	return nil
}

func (s *stream) forget(id int32) {
	if i := s.find(id); i >= 0 {
		s.storedBytes -= len(s.stored[i].text)
		s.stored = slices.Delete(s.stored, i, i+1)
	}
}
