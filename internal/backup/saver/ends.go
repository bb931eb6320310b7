package saver

import (
	"context"
	"errors"
	"slices"

	"github.com/flotilla-db/flotilla/internal/backup"
)

// A departure is a replica that has gone. With a last state its database is deleted, and otherwise it may be.
type departure struct {
	backup.Database
	last backup.Point
}

// takeEnds moves the deletions that the node's replicas have applied from the buffer to departed.
func (s *Saver) takeEnds() {
	for _, e := range s.buffer.TakeEnds() {
		gone := departure{backup.Database{Name: e.Name, Group: e.Group}, s.archive.Point(e.Position)}
		s.update(func() {
			s.departed = append(slices.DeleteFunc(s.departed, func(d departure) bool { return d.Group == e.Group }), gone)
		})
	}
}

// markEnds marks the deletions that the node has seen. A database that lived between two lists would
// otherwise come back with a recovery.
func (s *Saver) markEnds(ctx context.Context) {
	var gone departure
	for s.await(ctx, func() bool {
		if len(s.departed) == 0 || !s.mayWrite() {
			return false
		}
		gone = s.departed[0]
		return true
	}) {
		if s.attempt(markingEnds, func() error { return s.markEnd(ctx, gone) }) != nil {
			sleep(ctx, retryAfter)
			continue
		}
		s.update(func() { s.departed = slices.DeleteFunc(s.departed, func(d departure) bool { return d == gone }) })
	}
}

func (s *Saver) markEnd(ctx context.Context, gone departure) error {
	if gone.last.Index == 0 {
		if ended, err := s.o.Source.Ended(ctx, gone.Database); !ended {
			return err
		}
	}
	return s.archive.PutEnd(ctx, gone.Database, gone.last)
}

// markUnlisted marks the end of each database that the last list had and the next has not.
func (s *Saver) markUnlisted(ctx context.Context, last backup.Object, next *backup.List) error {
	var old backup.List
	if err := s.archive.Read(ctx, last, &old); err != nil && !errors.Is(err, backup.ErrDamaged) {
		return err
	}
	listed := map[uint64]bool{}
	for _, db := range next.Databases {
		listed[db.Group] = true
	}
	for _, db := range old.Databases {
		if next.Covers(db) && !listed[db.Group] {
			if err := s.archive.PutEnd(ctx, db.Database, backup.Point{}); err != nil {
				return err
			}
		}
	}
	return nil
}
