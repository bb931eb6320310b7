package restore

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup"
	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/rpc"
	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/format"
	"github.com/flotilla-db/flotilla/internal/hrana"
)

// beatEvery costs a cluster 720 requests an hour, with its coverage. A longer time would lengthen watchTime.
const beatEvery = backup.CoverEvery

const (
	// savedInBeat is how many of each node's databases a beat vouches for, until the nodes may save their heads.
	savedInBeat = 16

	callLastSaved rpc.Method[string, map[uint64]uint64] = "backup-last-saved"
)

// beat commits the next beat in the root, and then uploads it. So a copy of the cluster's disks knows none from after
// it was taken. The count rises only once the archive has the last, so that a cluster which was cut off from the store
// cannot pass one that has replaced it there. A process's first beat repeats the count, so that a copy in which
// the saver is about to find a conflict does not shut out its original. After a restart, that goes for a count of zero too.
func (w *writer) beat(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, env.Patience)
	defer cancel()
	last, err := w.readBeat(ctx)
	if err == nil && last.Count < w.sentCount { // the store has been rolled back, and idle nodes would not look for long
		askAll(ctx, w.Backup, callTidy, rpc.None{}, time.Second)
	}
	if err == nil && last.Count == 0 { // the archive may have been deleted
		err = w.saving.Archive().CheckKey(ctx, w.o.Secret)
	}
	if err != nil {
		return err
	}
	own, err := w.ownBeat(ctx)
	settled := time.Since(w.admittedAt) >= beatEvery
	switch {
	case err != nil:
	case last.ForeignTo(own):
		err = errForeignBeat
	case own.Count == 0 && (settled || !w.resumes), last.Same(own) && settled:
		own, err = w.nextBeat(ctx, own)
	}
	if err != nil {
		return err
	}
	if !w.View().Allows(format.Fifth) {
		own.Saved = w.lastSaved(ctx)
	}
	if err = w.saving.Archive().Catalog().PutBeat(ctx, own); err == nil {
		w.sentCount = own.Count
	}
	return err
}

// lastSaved asks only the coordinator's cell, so that a beat costs a large cluster no more than a small one.
func (w *writer) lastSaved(ctx context.Context) map[uint64]uint64 {
	nodes := slices.DeleteFunc(append(slices.Clone(w.View().Mates), w.Self.Name), w.Down)
	answers, _ := askEach(ctx, w.Backup, nodes, callLastSaved, w.saving.archive, time.Second)
	all := map[uint64]uint64{}
	for _, indexes := range answers {
		maps.Copy(all, indexes)
	}
	return all
}

func (b peer) lastSavedHere(_ context.Context, archive string) (map[uint64]uint64, error) {
	if s := b.saving.Load(); s != nil && s.archive == archive {
		return s.LastSaved(savedInBeat), nil
	}
	return nil, nil
}

// ownBeat returns the last that the cluster has committed, whose Count is zero if there is none.
func (b *Backup) ownBeat(ctx context.Context) (backup.Beat, error) {
	ctx, cancel := context.WithTimeout(ctx, reportPatience)
	defer cancel()
	if _, err := b.ReadRoot(ctx); err != nil {
		return backup.Beat{}, err
	}
	v := b.View()
	own, root := backup.Beat{Root: v.Root.Group, Version: v.Version}, b.Open(v.Root)
	results, err := root.Steps(ctx, hrana.SQL(`SELECT 1 FROM sqlite_schema WHERE name = 'beat'`))
	if err != nil || len(results[0].Rows) == 0 {
		return own, systemsql.Harmless(err)
	}
	if results, err = root.Steps(ctx, hrana.SQL(`SELECT count, luck FROM beat`)); err == nil {
		own.Count, own.Luck = results[0].Rows[0][0].Int, results[0].Rows[0][1].Int
	}
	return own, systemsql.Harmless(err)
}

// nextBeat commits the one after own, unless another coordinator just has, and returns the root's last.
func (b *Backup) nextBeat(ctx context.Context, own backup.Beat) (backup.Beat, error) {
	_, err := b.Root(ctx,
		hrana.SQL(`CREATE TABLE IF NOT EXISTS beat (one PRIMARY KEY CHECK (one = 1), count INTEGER NOT NULL, luck INTEGER NOT NULL)`),
		hrana.SQL(`INSERT INTO beat VALUES (1, ?1, ?2) ON CONFLICT DO UPDATE SET count = ?1, luck = ?2 WHERE count < ?1`,
			own.Count+1, rand.Int64()))
	if err != nil {
		return own, err
	}
	return b.ownBeat(ctx)
}
