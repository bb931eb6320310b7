package saver

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup"
	"github.com/flotilla-db/flotilla/internal/disk"
)

const (
	// A database is drilled drillEvery after its last drill, or its first save, and a day after one that
	// failed. At drillOverdue the backup is [Failing].
	drillEvery, drillOverdue = 28 * day, 42 * day
	// drillRate, in bytes a second, gets through a node's 1 TB between the two.
	drillRate = 1 << 20
)

// ErrUnsound is how [Source.Drill] reports a file that is restored, and is no sound database.
var ErrUnsound = errors.New("it fails SQLite's integrity check")

// undrilledFor is zero for a database that has no base.
func (d *database) undrilledFor() time.Duration {
	if d.first.Key == "" {
		return 0
	}
	return time.Since(time.UnixMicro(cmp.Or(d.drill.To.Time, d.began)))
}

func (d *database) drillDue() bool {
	return d.undrilledFor() > drillEvery || d.drill.Kind == backup.Failed && d.undrilledFor() > day
}

// drill restores the end of a database's last chain from the archive alone, and has the result checked.
func (s *Saver) drill(ctx context.Context, d *database, h *backup.History, packs *backup.Packs, since time.Time) error {
	chain := h.LastChain()
	if chain == nil {
		return nil
	}
	at := backup.At{Bookmark: backup.Bookmark{Group: h.Group, Index: chain.End().Index}}
	failure := s.o.Source.Drill(ctx, func(f disk.File) error {
		_, err := packs.Restore(ctx, h.Database, at, since, f)
		return err
	})
	if failure != nil && !errors.Is(failure, ErrUnsound) && !errors.Is(failure, backup.ErrNotRestorable) {
		return failure
	}
	result, err := s.archive.PutDrill(ctx, h, failure)
	if failure != nil {
		s.o.Log.Error("a trial restore has failed", "database", h.Name, "error", failure)
	}
	s.update(func() {
		if d.drill = result; failure != nil && d.base == soundBase {
			d.base = brokenOff
		}
	})
	return err
}
