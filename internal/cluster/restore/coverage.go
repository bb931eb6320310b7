package restore

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup"
	"github.com/flotilla-db/flotilla/internal/backup/saver"
	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/rpc"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/format"
)

// The archive's [backup.Coverage] is the cluster's status, as a reader without a cluster needs it. The coordinator saves
// it every beatEvery. So does whoever answers an operator, so that a recovery knows what the status has vouched for.

// coverPatience is how long a status waits for that, unless it is ok.
const coverPatience = 2 * time.Second

// cover runs beside the beat, which must not wait for nodes that hang.
func (w *writer) cover(ctx context.Context) {
	for due := time.Now(); work.Sleep(ctx, lookEvery); {
		if _, ok := w.Coordinator(); ok && time.Now().After(due) && w.mayCover(w.saving) {
			due = time.Now().Add(beatEvery - lookEvery)
			w.saveCoverage(ctx, w.status(ctx, inquiry{Glance: true}), env.Patience)
		}
	}
}

func (b *Backup) mayCover(s *saving) bool {
	v := b.View()
	return s != nil && s.Archive() != nil && b.isAdmitted(s.archive) && v.Backup.Conflict == "" && v.Allows(format.Fifth)
}

// saveCoverage may fail unremarked, since the last one stays true, and savers report their store.
func (b *Backup) saveCoverage(ctx context.Context, status Status, patience time.Duration) {
	s := b.saving.Load()
	if !b.mayCover(s) || s.archive != status.Archive || status.State == saver.Conflict || status.coverage == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if status.covered == 0 && s.Archive().CheckKey(ctx, b.o.Secret) != nil { // it may have been deleted
		return
	}
	c := *status.coverage
	c.Sent = time.Now().Add(status.skew).UnixMicro()
	switch err := s.Archive().Catalog().PutCoverage(ctx, c, status.covered); {
	case err == nil:
		s.covered.Store(c.Sent)
	case errors.Is(err, backup.ErrRolledBack): // which the nodes' reports do not know yet
		b.tellAll(ctx, callDoubt)
	}
}

const callDoubt rpc.Method[rpc.None, rpc.None] = "backup-doubt"

func doubtHere(_ context.Context, s *saving) error {
	s.Doubt()
	s.covered.Store(0)
	return nil
}

// coverageOf sums up the reports that were asked for at a time, given the databases that none of them has.
func coverageOf(t *topology.Topology, asked time.Time, reports map[string]report, unaccounted []directory.Entry) *backup.Coverage {
	c := &backup.Coverage{Time: asked.UnixMicro()}
	late := func(db backup.Database, upTo int64) {
		span := backup.Span{To: backup.Hashes, Time: upTo} // all depends on the root's list
		if shard, ok := shardOf(t, db.Group); ok {
			span.From, span.To = shard.From, shard.To
		} else if db.Name != "" && !topology.IsSystem(db.Name) {
			span.From, span.To = topology.Hash(db.Name), topology.Hash(db.Name)+1
		}
		c.Late = append(c.Late, span)
	}
	for node, r := range reports {
		if c.Time = min(c.Time, asked.Add(-r.Usual).UnixMicro()); r.HasHeads {
			c.Heads = append(c.Heads, node)
		}
		for _, db := range r.Late {
			late(db.Database, asked.Add(-db.Lag).UnixMicro())
		}
	}
	for _, e := range unaccounted {
		late(backup.Database{Name: e.Name, Group: e.Group}, 0)
	}
	return c
}

// byMostClocks returns the time at which some reports were asked for. If this node's clock is far from the median of
// theirs, it is taken to be wrong.
func byMostClocks(asked time.Time, reports map[string]report) time.Time {
	var clocks []int64
	for _, r := range reports {
		if r.Clock != 0 {
			clocks = append(clocks, r.Clock)
		}
	}
	if slices.Sort(clocks); len(clocks) == 0 {
		return asked
	}
	// A node was asked up to reportPatience later.
	if median := time.UnixMicro(clocks[(len(clocks)-1)/2]); median.Sub(asked).Abs() > reportPatience {
		return median.Add(-reportPatience)
	}
	return asked
}
