// Package staged is the leader's side of a write that is too large for memory. SQLite makes it in a [File], whose pages
// go to the disk, and [Send] then replicates those a few at a time, past the end of the database. None has any effect
// until one last delta moves them all into place: see pages/staging.go, and journal/decisions/large-writes.md.
package staged

import (
	"errors"
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/pages"
	"github.com/flotilla-db/flotilla/internal/sqlite"
	"github.com/flotilla-db/flotilla/internal/sqlite/trailer"
)

const (
	// LargeDatabase is the size from which a rewrite of every page may not fit in one delta.
	LargeDatabase = 224 << 20
	// stepBytes fits in two entries. One step is in flight at a time, so other databases' writes wait for no more.
	stepBytes = 500 << 10
	// A step that the node has no room for is tried again after pause, for as long as patience. That must outlast the
	// checkpoint of the write before, on a busy disk.
	pause, patience = 10 * time.Millisecond, 10 * time.Minute
)

// A Proposer is what it needs of a multiraft.Proposer.
type Proposer interface {
	Head() *pages.Head
	AdmitInPlace() error
	AdmitStaged(bytes int) error
	Commit(delta []byte, done func(error))
	Hold(bool)
}

// Prepare reports whether the next writes to a head can be staged. They can if all before are sealed, and SQLite would
// not read what follows the database. An empty one is given a header for that.
func Prepare(p Proposer) bool {
	head := p.Head()
	if head.Unsealed() > 0 {
		return false
	}
	if head.Size() == 0 {
		if _, err := head.WriteAt(sqlite.EmptyDatabase(), 0); err != nil {
			head.Undo()
			return false
		}
		p.Commit(head.Seal(), func(error) {}) // if it fails, so does all that follows
	}
	_, stated := trailer.DatabaseSize(head, head.Size())
	return stated
}

// Send stages a draft, and returns the delta with which it takes effect. After an error it has had none. Either way the
// head is closed, and the proposer is good for no other delta. It ends early with any error of stopped.
func Send(p Proposer, draft *pages.Draft, stopped func() error) (last []byte, _ error) {
	defer draft.Close()
	p.Hold(true)
	s, err := draft.Seal()
	if err != nil {
		return nil, err
	}
	committed := make(chan error, 1)
	committed <- nil
	for s.Left() > 0 {
		delta, err := s.Next(stepBytes)
		if err == nil {
			err = <-committed
		}
		if err == nil {
			err = admit(p, s, len(delta), stopped)
		}
		if err != nil {
			return nil, err
		}
		p.Commit(delta, func(err error) { committed <- err })
	}
	if err := <-committed; err != nil {
		return nil, err
	}
	return s.Last(), stopped()
}

func admit(p Proposer, s *pages.Staging, bytes int, stopped func() error) error {
	for began := time.Now(); ; time.Sleep(pause) {
		if err := stopped(); err != nil {
			return err
		}
		err := multiraft.ErrOverloaded
		if !s.Ahead() {
			err = p.AdmitStaged(bytes)
		}
		passing := errors.Is(err, multiraft.ErrOverloaded) || errors.Is(err, multiraft.ErrOutruns)
		if !passing || time.Since(began) > patience {
			return err
		}
	}
}

// Tidy cuts off what a write has staged in vain, and reports whether there was any. If so the head is closed.
func Tidy(p Proposer) bool {
	head := p.Head()
	size, _ := trailer.DatabaseSize(head, head.Size())
	if size == head.Size() || p.AdmitInPlace() != nil {
		return false
	}
	draft := head.Draft(func(int64) bool { return true })
	defer draft.Close()
	if draft.Truncate(size) != nil {
		return false
	}
	if last, err := Send(p, draft, func() error { return nil }); err == nil {
		ended := make(chan struct{})
		p.Commit(last, func(error) { close(ended) })
		<-ended
	}
	return true
}
