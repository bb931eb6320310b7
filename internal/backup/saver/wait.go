package saver

import (
	"context"
	"errors"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup"
)

// Saved is how far a database is in the archive.
type Saved struct {
	// All writes that were acknowledged before Time are, and lead to Head.
	Time time.Time
	Head backup.Point
	// Enough says that this is as far as was wanted.
	Enough bool
	// Documented says that its settings or its list are saved as they were at the request, whether or not its writes are.
	Documented bool `json:",omitempty"`
	// Saving says that the node may write to the archive, and that its last job for the database has not failed.
	Saving bool `json:",omitempty"`
	// Busy says that a job for the database is under way, beside a store that answers.
	Busy bool `json:",omitempty"`
	// Present, unless it is zero, has all the writes that were wanted, whether or not the node knows them to be saved.
	Present backup.Point `json:",omitzero"`
	// Stalled says that it is no use to ask again soon.
	Stalled bool `json:",omitempty"`
}

// Save waits until a database is saved up to a time, or with none up to the present, or until ctx ends. It first
// has the node prove that it leads, since one that was paused or has a slow disk may not know of the last writes.
func (s *Saver) Save(ctx context.Context, group uint64, upTo time.Time) (saved Saved, _ error) {
	sleep(ctx, min(time.Until(upTo), time.Second))
	if !s.await(ctx, func() bool { return !s.chores[readingKey].ended.IsZero() }) { // it has just started
		return saved, nil
	}
	asked := time.Now()
	if err := s.o.Source.Confirm(ctx, group); err != nil || s.Archive() == nil {
		return saved, err
	}
	d, present := s.sight(group)
	for ; d == nil; d, present = s.sight(group) { // its file is not ready, or it has just ceased to lead
		if !sleep(ctx, sightEvery) {
			return saved, nil
		} else if err := s.o.Source.Confirm(ctx, group); err != nil {
			return saved, err
		}
	}
	hurried := false
	s.await(ctx, func() bool {
		saved = Saved{Time: d.savedAt(), Head: d.head, Stalled: s.stalled(), Saving: s.mayWrite() && d.failure.err == nil}
		if !asked.Before(upTo) && present.Overtaken == 0 {
			saved.Present = present.now.Point
		}
		saved.Documented = d.hasDocument() || d.documentSavedAt.After(asked)
		saved.Busy = d.busy && s.chores[readingKey].runsFor() < uploadPatience
		whole := d.has(present.now.Point) && saved.Documented
		if whole || saved.Time.After(asked) { // nothing later has been confirmed
			saved.Time = asked
		}
		saved.Enough = !saved.Time.Before(upTo) && (whole || !upTo.IsZero() && d.has(d.inherited))
		if !saved.Enough && !hurried {
			s.packNow.ring()
			hurried = true
		}
		return saved.Enough || whole || s.databases[group] != d || !s.mayWrite()
	})
	if saved.Busy && !saved.Documented {
		s.checkKeyNow.ring()
	}
	return saved, nil
}

// sightEvery is how often Save looks for a database that the node leads, and cannot yet save.
const sightEvery = 50 * time.Millisecond

// sight returns a database and a copy of it as it is now, or nil unless the node leads it.
func (s *Saver) sight(group uint64) (d *database, now database) {
	s.scan()
	s.mu.Lock()
	defer s.mu.Unlock()
	if d = s.databases[group]; d != nil {
		now = *d
	}
	return d, now
}

// Flush waits until the changes that the node has applied so far are in the archive.
// It knows nothing of those that were dropped.
func (s *Saver) Flush(ctx context.Context) error {
	asked := time.Now()
	s.packNow.ring()
	var packed time.Time // when the first pack was begun that is late enough
	var flushed bool
	s.await(ctx, func() bool {
		if !packed.After(asked) {
			packed = s.packedAt
		}
		resent := !s.chores[resending].ended.IsZero() && s.chores[resending].err == nil
		flushed = resent && packed.After(asked) && (len(s.queue) == 0 || s.queue[0].began.After(packed))
		return flushed || !s.mayWrite()
	})
	if !flushed {
		return errors.New("its latest changes cannot be saved now; see `flotilla backup status`")
	}
	return nil
}

// Vacate waits until the spool has nothing that the archive lacks. Unlike Flush it needs no store if nothing waits.
func (s *Saver) Vacate(ctx context.Context) error {
	if s.Archive() == nil {
		return nil
	}
	asked, empty := time.Now(), false
	s.packNow.ring()
	if s.await(ctx, func() bool {
		empty = len(s.queue) == 0 && s.leftover == 0
		return s.packedAt.After(asked)
	}) && empty {
		return nil
	}
	return s.Flush(ctx)
}
