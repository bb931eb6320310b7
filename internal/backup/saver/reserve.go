package saver

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/flotilla-db/flotilla/internal/commit"
)

// While the store is away the logs keep nothing for it, and a leader's spool would be the only holder of what is
// unsaved. So followers copy that from their logs into a [backup.Reserve], where a mend finds it if the leader dies.

const (
	// reserveLasts is how long the reserve is kept once the store works again. Leaders have mended their chains by then.
	reserveLasts = time.Hour
	// probePatience is how long a store may take before it counts as away.
	probePatience = 2 * time.Second
)

// A follower is what keepReserve knows of the replicas whose changes are not in the node's own packs.
type follower struct {
	*Saver
	// safe has, for each, an index up to which changes are saved, reserved, or from before the node's start.
	safe map[uint64]uint64
	// applied has how far each had got by the last round.
	applied map[uint64]uint64
	// barren has how far each had got when its log last gave nothing, so that an idle one is not read again.
	barren map[uint64]uint64
	away   bool
}

// keepReserve makes a round after each pack, whose scan it shares.
func (s *Saver) keepReserve(ctx context.Context) {
	f := follower{Saver: s, safe: map[uint64]uint64{}, barren: map[uint64]uint64{}}
	var packed time.Time
	for awayAt := time.Now(); s.await(ctx, func() bool {
		last := packed
		packed = s.packedAt
		return packed.After(last)
	}); {
		if f.round(ctx); f.away {
			awayAt = time.Now()
		} else if time.Since(awayAt) > reserveLasts {
			s.reserve.Shrink(0)
			clear(f.barren)
		}
		sleep(ctx, releaseEvery)
	}
}

func (f *follower) round(ctx context.Context) {
	before := f.applied
	f.applied = map[uint64]uint64{}
	f.mu.Lock()
	failing, conflict := !f.mayWrite() || f.chores[uploading].err != nil, f.conflict != nil
	trusting := !failing && !f.away // or leaders would pass off as saved what they have given up
	for group, p := range f.replicas {
		if before == nil && !p.retains {
			f.safe[group] = p.applied
		}
		d := f.databases[group]
		if d != nil && trusting {
			f.safe[group] = max(f.safe[group], d.releasable())
		}
		if d != nil && f.safe[group] >= d.inherited.Index {
			f.safe[group] = d.now.Index // its own spool has those
		} else if p.tenant {
			f.applied[group] = p.applied
		}
	}
	maps.DeleteFunc(f.safe, func(group, _ uint64) bool { return !f.replicas[group].tenant })
	f.mu.Unlock()
	if conflict {
		f.away = false
		return
	}
	if trusting {
		f.askLeaders(ctx)
	}
	// A node that leads nothing busy learns of an outage only from leaders that are late.
	if f.away = failing || (f.away || len(f.unsafe(before)) > 0) && !f.storeWorks(ctx); f.away {
		if err := f.reserveUnsafe(ctx); err != nil && ctx.Err() == nil {
			f.o.Log.Debug("cannot keep a second copy of the changes that wait for the backup's store", "error", err)
		}
	}
}

// unsafe returns the groups that the node follows, and that are not safe up to their index.
func (f *follower) unsafe(indexes map[uint64]uint64) (groups []uint64) {
	for group, index := range indexes {
		if f.safe[group] < min(index, f.applied[group]) {
			groups = append(groups, group)
		}
	}
	return groups
}

func (f *follower) askLeaders(ctx context.Context) {
	var answering sync.Mutex
	for groups := range slices.Chunk(f.unsafe(f.applied), maxAsked) {
		f.o.Source.AskLeaders(ctx, groups, func(saved map[uint64]uint64) {
			answering.Lock()
			defer answering.Unlock()
			for group, index := range saved {
				f.safe[group] = max(f.safe[group], index)
			}
		})
	}
}

func (f *follower) storeWorks(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, probePatience)
	defer cancel()
	_, err := f.archive.Probe(ctx)
	return err == nil
}

// reserveUnsafe takes up to half of the spool, and gives that back when the node's own packs need it.
func (f *follower) reserveUnsafe(ctx context.Context) error {
	spare, reserved := f.o.Spare(), f.reserve.Size()
	f.mu.Lock()
	room := min(f.spoolRoom(spare+reserved), f.o.SpoolLimit/2) - reserved
	f.mu.Unlock()
	if f.reserve.Sections() >= maxSections {
		return nil
	}
	var runs []*commit.Run
	var size int64
	reached := map[uint64]uint64{}
	flush := func() (err error) {
		if len(runs) > 0 {
			err = f.reserve.Add(runs)
		}
		if runs, size = nil, 0; err == nil {
			maps.Copy(f.safe, reached)
		}
		return err
	}
	for _, group := range f.unsafe(f.applied) {
		for after := f.safe[group]; after < f.applied[group] && f.barren[group] != f.applied[group] && room > 0; {
			run, done, err := f.readChanges(ctx, group, after, func(*commit.Run) bool { return true })
			if err != nil || run.Size == 0 { // the rest are no changes, or none that has ended yet
				f.barren[group] = f.applied[group]
				done()
				break
			}
			after, reached[group] = run.To.Index, run.To.Index
			if runs, size, room = append(runs, run), size+run.Size, room-run.Size; size >= mendBytes {
				err = flush()
			}
			if done(); err != nil {
				return err
			}
		}
	}
	return flush()
}
