package restore

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup"
	"github.com/flotilla-db/flotilla/internal/backup/store"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
)

// A cluster may leave an archive while its store is away. The changes that wait for it are history which no later archive
// has, so each node keeps them until the store takes them.

const (
	// urlFile in a spool names its archive.
	urlFile = "url"
	// The store of a former archive is tried less and less often, down to once in longestPause.
	longestPause = time.Minute
)

// formerSpools empties those of the archives that the node no longer saves to.
type formerSpools struct {
	*Backup
	left work.Bell // rings when there may be another
}

func (f formerSpools) run(ctx context.Context) {
	var failures time.Duration
	for pause := work.Forever; f.left.Wait(ctx, pause); {
		pause = work.Forever
		spools, _ := os.ReadDir(filepath.Join(f.o.TempDir, SpoolDir))
		for _, spool := range spools {
			if f.empty(ctx, spool.Name()) != nil {
				failures++
				pause = min(failures*time.Second, longestPause)
			}
		}
	}
}

// empty removes a spool that is not in use, once it has nothing that its archive should get.
func (f formerSpools) empty(ctx context.Context, name string) error {
	v, dir := f.View(), filepath.Join(f.o.TempDir, SpoolDir, name)
	current := v.Backup.Archive != "" && archiveName(v.Backup.Archive) == name
	if s := f.saving.Load(); s != nil && archiveName(s.archive) == name || current && v.Backup.Conflict == "" {
		return nil
	}
	if conflict := current || slices.Contains(v.Parted, name); !conflict {
		if err := f.send(ctx, dir); err != nil {
			info, missing := os.Stat(dir)
			if missing == nil && time.Since(info.ModTime()) < DefaultKeep && !errors.Is(err, backup.ErrKey) {
				return err
			}
			f.Log.Warn("giving up the changes that a former archive has not taken", "archive", name, "error", err)
		}
	}
	return os.RemoveAll(dir)
}

func (f formerSpools) send(ctx context.Context, dir string) error {
	url, err := os.ReadFile(filepath.Join(dir, urlFile))
	if errors.Is(err, fs.ErrNotExist) { // release 0.1.0 has left it
		return nil
	} else if err != nil {
		return err
	}
	at, err := store.Parse(string(url))
	if err != nil {
		return err
	}
	on := backup.SpoolDisk{Guard: f.space.Spool, Pacer: f.o.Host.DiskBudget()}
	if on.FS, err = f.o.openSpool(dir); err != nil {
		return err
	}
	a, err := backup.Open(ctx, at, f.o.Secret)
	if err != nil {
		return err
	}
	return a.Spool(f.Self.Name, on).SendLeftovers(ctx)
}
