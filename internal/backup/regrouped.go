package backup

import (
	"context"
	"errors"

	"github.com/flotilla-db/flotilla/internal/backup/store"
)

// An upload that its node had given up and repeated may land after the pack has been regrouped and deleted. The numbers
// that then follow it are no loss, and a note of how far the run is regrouped says so.

const regroupedPrefix = "regrouped/"

func (p *Pack) regroupedKey() string { return regroupedPrefix + p.Node + "-" + p.Run }

// NoteRegrouped records that a pack and all before it in its run are no longer needed. It precedes their deletion, and
// needs format.Fifth.
func (s *Spool) NoteRegrouped(ctx context.Context, last *Pack) error {
	if noted, err := last.regroupedUpTo(ctx, s.archive); err != nil || noted >= last.Seq {
		return err
	}
	return s.archive.putJSON(ctx, last.regroupedKey(), last.Seq)
}

// regroupedUpTo returns the last number of its run that has been noted so, or zero.
func (p *Pack) regroupedUpTo(ctx context.Context, a *Archive) (seq uint64, _ error) {
	err := a.getJSON(ctx, p.regroupedKey(), &seq)
	if errors.Is(err, ErrDamaged) || errors.Is(err, store.ErrRefused) { // as some stores answer for a missing object
		return 0, nil
	}
	return seq, err
}

func (a *Archive) sweepRegrouped(ctx context.Context, z Horizon) error {
	items, err := a.store.List(ctx, regroupedPrefix)
	for _, item := range items {
		if err == nil && z.passed(item.Stored.Add(orphansLast), item.Stored) {
			err = a.delete(ctx, regroupedPrefix+item.Name)
		}
	}
	return err
}
