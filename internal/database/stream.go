package database

import (
	"slices"

	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// A stream stores at most this much SQL, since its baton carries all of it on every call.
const (
	maxStoredTexts = 1000
	maxStoredBytes = 1 << 20
)

// A step names the one call that may continue a transaction. A baton with any other step, such as
// one that was used before, finds its transaction lost.
type step struct {
	txn    uint64 // random; zero outside a transaction
	number uint64
}

// An abortion is why the server ended a transaction that the client believes open. Until the
// client acknowledges it, the statements meant for that transaction must not commit one by one.
type abortion uint8

const (
	notAborted abortion = iota
	lost                // with its connection
	failed              // SQLite rolled it back after an error
)

// A stream is all the state of a Hrana stream, but for its open transaction.
type stream struct {
	session     sqlite.Session
	step        step
	gap         bool // a call since step has failed as a whole
	aborted     abortion
	stored      []storedSQL // the texts point into the call
	storedBytes int
}

type storedSQL struct {
	id   int32
	text []byte
}

func (s *stream) reset() {
	clear(s.stored)
	*s = stream{stored: s.stored[:0]}
}

// recover is what a statement does in an aborted transaction.
func (s *stream) recover(verb sqlite.Verb) error {
	switch {
	case verb == sqlite.Rollback:
		s.aborted = notAborted
		return nil
	case s.aborted == lost:
		return errTransactionLost
	}
	return errTransactionFailed
}

func (s *stream) find(id int32) int {
	return slices.IndexFunc(s.stored, func(sql storedSQL) bool { return sql.id == id })
}

func (s *stream) text(stmt *hrana.Stmt) ([]byte, error) {
	if stmt.SQL != nil {
		return stmt.SQL, nil
	}
	if i := s.find(stmt.SQLID); i >= 0 {
		return s.stored[i].text, nil
	}
	return nil, errSQLNotFound
}

func (s *stream) store(id int32, text []byte) error {
	switch {
	case s.find(id) >= 0:
		return errSQLExists
	case len(s.stored) >= maxStoredTexts || s.storedBytes+len(text) > maxStoredBytes:
		return errSQLStoreFull
	}
	s.stored = append(s.stored, storedSQL{id, text})
	s.storedBytes += len(text)
	return nil
}

func (s *stream) forget(id int32) {
	if i := s.find(id); i >= 0 {
		s.storedBytes -= len(s.stored[i].text)
		s.stored = slices.Delete(s.stored, i, i+1)
	}
}
