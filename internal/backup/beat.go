package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup/store"
	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/format"
)

// beatKey is overwritten. No state depends on it.
const beatKey = "beat"

// A Beat shows that the cluster which writes an archive is alive, even while it has nothing to save.
type Beat struct {
	Format int `json:"format"`
	// Root is the group that has committed its Count, and Version that of the topology then.
	Root    uint64 `json:"root"`
	Version uint64 `json:"version"`
	// Count rises with each beat. Luck tells apart those of two clusters that have got equally far.
	Count int64 `json:"count"`
	Luck  int64 `json:"luck"`
	// Time is when it was sent, in Unix microseconds.
	Time int64 `json:"time"`
	// Saved has the [Head.File] of some groups. It is written only before format.Fifth.
	Saved map[uint64]uint64 `json:"saved,omitempty"`
}

// LastBeat is zero if the archive has none that can be read.
func (a Catalog) LastBeat(ctx context.Context) (b Beat, _ error) {
	switch err := a.getJSON(ctx, beatKey, &b); {
	case a.lacks(ctx, beatKey, err):
		return Beat{}, nil
	case err == nil && b.Format > format.Beat:
		return Beat{}, fmt.Errorf("%s is %w", beatKey, disk.ErrUnknownFormat)
	default:
		return b, err
	}
}

// lacks reports whether the reading of an object at the archive's top has failed for its loss. Some stores refuse to read a
// missing one, as for credentials that are limited to a prefix.
func (a Catalog) lacks(ctx context.Context, key string, failure error) bool {
	if !errors.Is(failure, store.ErrRefused) {
		return errors.Is(failure, ErrDamaged)
	}
	items, err := a.store.List(ctx, "")
	return err == nil && !slices.ContainsFunc(items, func(i store.Item) bool { return i.Name == key })
}

// PutBeat replaces the last, and sets its Format and Time.
func (a Catalog) PutBeat(ctx context.Context, b Beat) error {
	b.Format, b.Time = format.Beat, time.Now().UnixMicro()
	return a.putJSON(ctx, beatKey, b)
}

// Same reports whether two are of one commit.
func (b Beat) Same(other Beat) bool {
	return b.Root == other.Root && b.Count == other.Count && b.Luck == other.Luck
}

// ForeignTo reports whether a cluster cannot have sent it, given the last that the cluster has committed since it was read.
// A rescued root may have forgotten some of its predecessor's, but the version leaps at a rescue.
func (b Beat) ForeignTo(own Beat) bool {
	switch {
	case b.Count == 0 || b.Same(own):
		return false
	case b.Root != own.Root:
		return b.Version >= own.Version
	}
	return b.Count >= own.Count
}

// LastAlive returns when the archive last heard from its cluster, by this beat or a pack, in Unix microseconds.
func (b Beat) LastAlive(view *PackView) int64 {
	last := b.Time
	for _, p := range view.Packs {
		last = max(last, p.Time)
	}
	return last
}
