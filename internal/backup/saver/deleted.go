package saver

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup"
	"github.com/flotilla-db/flotilla/internal/backup/store"
)

// deleted is what a steward knows of the databases that have no leader any more, and can still be undeleted.
// Nothing can save those again, but an operator who hears of a loss in time may find another copy.
type deleted struct {
	verifiedAt time.Time
	lost       loss
}

// readBackDeleted verifies them daily, and on request.
func (s *Saver) readBackDeleted(ctx context.Context) {
	var asked bool
	for s.await(ctx, func() bool {
		asked = s.deleted.verifiedAt.Before(s.verifyFrom)
		return s.mayWrite() && (asked || time.Since(s.deleted.verifiedAt) > day && time.Since(s.started) > time.Hour)
	}) {
		began := time.Now()
		if s.attempt(readingDeleted, func() error { return s.verifyDeleted(ctx, began, asked) }) != nil {
			sleep(ctx, retryAfter)
			continue
		}
		s.update(func() { s.deleted.verifiedAt = began })
	}
}

func (s *Saver) verifyDeleted(ctx context.Context, began time.Time, asked bool) error {
	if !s.o.Source.Steward() {
		return nil
	}
	ends, err := s.archive.EndedWithin(ctx, s.o.Source.Keep())
	if err != nil {
		return err
	}
	ended := map[uint64]bool{}
	for _, e := range ends {
		ended[e.Group] = true
	}
	packs := s.archive.PacksFor(func(group uint64) bool { return ended[group] }) // of all cells, since some have moved
	for _, e := range ends {
		size, err := s.verifyEnded(ctx, e, packs, began)
		if err != nil {
			return err
		}
		if !asked {
			paying, cancel := context.WithTimeout(ctx, time.Duration(size/readBackRate)*time.Second)
			asked = s.await(paying, func() bool { return s.verifyFrom.After(began) })
			cancel()
		}
	}
	return ctx.Err()
}

// verifyEnded reads what an undelete would, and returns its size.
func (s *Saver) verifyEnded(ctx context.Context, e backup.End, packs *backup.Packs, since time.Time) (size int64, _ error) {
	view, err := packs.View(ctx, since)
	if err != nil {
		return 0, err
	}
	h, err := s.archive.Catalog().HistoryOf(ctx, e, view)
	if err != nil {
		return 0, err
	}
	size, acquitted, err := h.Acquit(ctx, s.archive)
	if err == nil && acquitted {
		h, err = s.archive.Catalog().HistoryOf(ctx, e, view)
	}
	if err != nil {
		return size, err
	}
	chain, objects := h.LastChain(), h.Latest()
	short := chain == nil || !chain.End().Reaches(h.Newest())
	for _, o := range h.All() {
		if o.LostAt != 0 && o.Kind != backup.Document && short {
			objects = append(objects, o)
		}
	}
	for _, o := range objects {
		size += o.Size
		lost := loss{time.UnixMicro(o.LostAt), fmt.Sprintf("the deleted database %q: %s is lost or damaged", h.Name, o.Key)}
		if o.LostAt == 0 || o.Unnoted {
			switch err := s.archive.Check(ctx, o); {
			case err == nil, o.Packed() && errors.Is(err, store.ErrNotFound): // it has been regrouped
				continue
			case !errors.Is(err, backup.ErrDamaged):
				return size, err
			case time.Since(e.Time) > s.o.Source.Keep(): // it is being swept
				return size, nil
			default:
				if noted, err := s.archive.NoteLossOf(ctx, e, o, err); !noted {
					return size, err
				}
				lost.at = time.Now()
				s.o.Log.Error("the backup has lost an object of a deleted database", "group", e.Group, "error", err)
			}
		}
		s.update(func() {
			if lost.at.After(s.deleted.lost.at) {
				s.deleted.lost = lost
			}
		})
	}
	return size, nil
}
