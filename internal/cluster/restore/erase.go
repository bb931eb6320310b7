package restore

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup"
	"github.com/flotilla-db/flotilla/internal/cluster/outcome"
)

// Erase has a database deleted, unless it has been, and removes all databases of its name from the archive. It
// returns how many packs have yet to be regrouped without them, which goes on by itself. It may be repeated.
func (b *Backup) Erase(ctx context.Context, name string, remove func() error) (packs int, _ error) {
	a, err := b.open(ctx)
	if err != nil {
		return 0, err
	}
	missing := remove()
	if missing != nil && !errors.Is(missing, outcome.ErrNotFound) {
		return 0, missing
	}
	var view *backup.PackView
	if err = b.tellAll(ctx, callFlush); err == nil {
		view, err = a.packs.View(ctx, time.Now())
	}
	if err == nil {
		packs, err = a.Erase(ctx, name, view, b.Ended)
	}
	switch {
	case errors.Is(err, backup.ErrNoDatabase):
		return 0, missing
	case err != nil:
		return 0, fmt.Errorf("%w: %q is deleted, but may still be in the backup; repeat the request: %v",
			outcome.ErrUnknown, name, err)
	case packs > 0:
		b.tellAll(ctx, callTidy) // or else they do within a minute
	}
	return packs, nil
}
