package backup

import (
	"context"
	"slices"
	"time"
)

// When a leader dies with changes in its buffer, the next one may upload a pack before it has mended the chain from
// its log. For that moment the history has a hole before its end.

// mendPatience is how long such a hole is waited for.
const mendPatience = 15 * time.Second

// mending reports whether a state is lacking for no reason but a hole that a leader may be about to fill.
func (h *History) mending(at At) bool {
	gap := h.Lacks(at)
	return gap != nil && gap.Cause == nil && gap.After == nil && gap.Before != nil &&
		time.Since(time.UnixMicro(h.Newest().Time)) < mendPatience &&
		!slices.ContainsFunc(h.All(), func(o Object) bool { return o.LostAt != 0 }) &&
		!h.LastChain().End().Reaches(h.Newest())
}

// SettledLives is [Catalog.Lives] for a reader that cannot ask the leader. It waits a while if a state lies beyond such a hole.
func (ps *Packs) SettledLives(ctx context.Context, name string, at At) ([]*Life, error) {
	for began := time.Now(); ; {
		view, err := ps.View(ctx, time.Now())
		if err != nil {
			return nil, err
		}
		lives, err := ps.archive.Catalog().Lives(ctx, name, view)
		if err != nil || len(lives) == 0 || !lives[len(lives)-1].mending(at) || time.Since(began) > mendPatience {
			return lives, err
		}
		select {
		case <-time.After(time.Second):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// A Finding is the life that a name stands for in some state.
type Finding struct {
	*Life
	// Record is from before it was listed.
	Record *Record
}

// Find is [Catalog.Choose] for such a reader, given the name's hash. It fails with a [Gap] unless the archive shows that it
// has all of the life's writes up to the state, which a cluster that is alive takes up to CoverEvery to say.
func (ps *Packs) Find(ctx context.Context, name string, hash uint64, at At) (Finding, error) {
	a := ps.archive.Catalog()
	for {
		record, err := a.Record(ctx)
		if err != nil {
			return Finding{}, err
		}
		lives, err := ps.SettledLives(ctx, name, at)
		if err != nil {
			return Finding{}, err
		}
		l, err := a.Choose(ctx, name, lives, at)
		if err != nil {
			return Finding{}, err
		}
		gap := l.Unsaved()
		if gap.Cause = record.Lost(l.History, at); gap.Cause != nil {
			return Finding{}, gap
		} else if at.Time.IsZero() || l.Lacks(at) != nil || l != lives[len(lives)-1] { // the restore says so, or Choose has judged
			return Finding{l, record}, nil
		} else if gap.Cause = record.Unsaved(l, hash, at.Time); gap.Cause == nil {
			return Finding{l, record}, nil
		} else if !record.MayYetCover(at.Time) {
			return Finding{}, gap
		}
		select {
		case <-time.After(2 * time.Second):
		case <-ctx.Done():
			return Finding{}, ctx.Err()
		}
	}
}
