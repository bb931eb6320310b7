package saver

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup"
)

// No pack can be sealed without the archive's key. While the store is away, it comes from the node's spool or a peer.

// An opener tries all three at once.
type opener struct {
	*Saver
	opening sync.Mutex
}

var errUnread = errors.New("it has not been read yet")

// watchKey opens the archive, and keeps making sure that it still could. Nothing is written meanwhile: the
// bucket may have been emptied, or the directory may not be the one that other nodes see.
func (s *opener) watchKey(ctx context.Context) {
	for {
		pause := watchEvery
		if s.attempt(readingKey, func() error { return s.readKey(ctx) }) != nil {
			s.update(func() { s.awayAt = time.Now() })
			pause = retryAfter
		}
		if !s.checkKeyNow.wait(ctx, pause) {
			return
		}
	}
}

func (s *opener) readKey(ctx context.Context) error {
	if a := s.Archive(); a != nil {
		return a.CheckKey(ctx, s.o.Secret)
	}
	a, err := backup.Open(ctx, s.o.Archive, s.o.Secret)
	if err == nil {
		s.open(a)
	}
	return err
}

// open takes the first handle that it is given.
func (s *opener) open(a *backup.Archive) {
	s.opening.Lock()
	defer s.opening.Unlock()
	if s.Archive() != nil {
		return
	}
	s.archive, s.spool = a, a.Spool(s.o.Node, s.o.Spool)
	s.spool.RegroupingHurries = s.regroupingHurries
	if err := s.spool.KeepKey(a.SealedKey(s.o.Secret)); err != nil {
		s.o.Log.Warn("cannot keep the backup's key, so a restart while its store is away would leave a gap", "error", err)
	}
	s.measureLeftovers()
	s.reserve = s.spool.Reserve()
	s.packs = s.archive.Packs(s.o.Source.Near)
	s.farPacks = s.archive.PacksFor(func(group uint64) bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		return s.databases[group] != nil
	})
	close(s.opened)
}

// reopen opens the archive with the key that the spool has, if any.
func (s *opener) reopen(ctx context.Context) {
	a, err := backup.Reopen(ctx, s.o.Archive, s.o.Secret, s.o.Spool)
	if err != nil {
		return
	}
	s.update(func() {
		if s.chores[readingKey].ended.IsZero() {
			s.chores[readingKey].err = errUnread
		}
	})
	s.open(a)
}

// borrowKey asks other nodes, for as long as the store has not given the key.
func (s *opener) borrowKey(ctx context.Context) {
	for sleep(ctx, retryAfter) && s.Archive() == nil {
		s.o.Source.AskForKey(ctx, func(sealed []byte) {
			s.opening.Lock()
			kept := s.Archive() == nil && s.o.Spool.KeepKey(sealed) == nil
			if s.opening.Unlock(); kept {
				s.reopen(ctx)
			}
		})
	}
}

// SealedKey is [backup.Archive.SealedKey], or nil while the node has no key.
func (s *Saver) SealedKey() []byte {
	if a := s.Archive(); a != nil {
		return a.SealedKey(s.o.Secret)
	}
	return nil
}
