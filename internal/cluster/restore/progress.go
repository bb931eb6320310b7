package restore

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup"
	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/rpc"
	"github.com/flotilla-db/flotilla/internal/disk"
)

// Progress is how many bytes a node has fetched for a fork, an undelete or a restore of a database.
type Progress struct {
	Name  string `json:"name"`
	Done  int64  `json:"done"`
	Total int64  `json:"total"`
}

// A download is a file that is being rebuilt. It is a [backup.Meter].
type download struct {
	disk.File
	name        string
	done, total atomic.Int64
}

func (d *download) Expect(bytes int64)  { d.total.Store(d.done.Load() + bytes) }
func (d *download) Fetched(bytes int64) { d.done.Add(bytes) }

// fetch is [backup.Packs.Restore] with its progress shown.
func (b *Backup) fetch(ctx context.Context, a *reader, l *backup.Life, at backup.At, since time.Time, f disk.File) (
	backup.Mark, error) {
	d := &download{File: f, name: l.Name}
	b.downloads.Store(d, nil)
	defer b.downloads.Delete(d)
	reached, err := a.packs.Restore(ctx, l.Database, at, since, d)
	return l.Mark(reached), unreadable(err)
}

func (b *Backup) progressHere(context.Context, rpc.None) (all []Progress, _ error) {
	for key := range b.downloads.Range {
		d := key.(*download)
		all = append(all, Progress{d.name, min(d.done.Load(), d.total.Load()), d.total.Load()})
	}
	return all, nil
}

// Progress returns that of every node that answers.
func (b *Backup) Progress(ctx context.Context) ([]Progress, error) {
	all := []Progress{}
	if err := b.Check(); err != nil {
		return nil, err
	}
	answers, _ := askAll(ctx, b, callProgress, rpc.None{}, env.Patience)
	for _, some := range answers {
		all = append(all, some...)
	}
	return all, nil
}
