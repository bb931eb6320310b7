package janitor

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/record"
	"github.com/flotilla-db/flotilla/internal/cluster/rpc"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
)

// The survivor of a shard may have missed a deletion, and so may a replica of the database. The other
// replicas are destroyed by then, and can say nothing. So every node of a cell remembers its
// deletions, and a rescue that rebuilds a shard asks them all.

const callRecall rpc.Method[[]uint64, []record.Deletion] = "recall"

// savePatience bounds the wait for the disk, so that one which hangs stops no deletion.
const savePatience = time.Second

// memory holds the latest deletions that this node has heard of. Its file has them all.
type memory struct {
	changed work.Bell

	mu      sync.Mutex
	latest  []record.Deletion // oldest first; they spare the file repeats
	unsaved int               // how many of the last of those are not on disk
	saved   work.Bell         // is closed when the next write has ended
}

// loadMemory leaves the file to keepMemory, so that its length delays no start.
func (j *Janitor) loadMemory() { j.memory.changed, j.memory.saved = work.NewBell(), work.NewBell() }

// remember waits for the disk. The replica that is destroyed next may be this node's only other
// trace of the deletion, and the power may fail as soon as that is answered.
func (m *memory) remember(ctx context.Context, news []record.Deletion) {
	m.mu.Lock()
	for _, d := range news {
		if !slices.ContainsFunc(m.latest, func(known record.Deletion) bool {
			return known.Group == d.Group && known.Rescues >= d.Rescues
		}) {
			m.latest = append(m.latest, d)
			m.unsaved++
		}
	}
	saved := m.saved
	m.mu.Unlock()
	m.changed.Ring()
	saved.Wait(ctx, savePatience)
}

func (m *memory) pending() []record.Deletion {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Clone(m.latest[len(m.latest)-m.unsaved:])
}

// keepMemory writes what is remembered to the disk, until ctx ends. What fails is tried again.
func (j *Janitor) keepMemory(ctx context.Context) {
	const job = "recording the latest deletions"
	m := &j.memory
	var next uint64 // the first number that is free
	for {
		err := record.ScanDeletions(j.FS, func(d record.Deletion) { next = max(next, d.Number+1) })
		if j.Upkeep.Note(job, err); err == nil {
			break
		} else if !work.Sleep(ctx, savePatience) {
			return
		}
	}
	for running, pause, reserveAt := true, work.Forever, next; running; {
		if next >= reserveAt {
			if err := record.ReserveDeletions(j.FS, next); err != nil {
				j.Log.Warn("could not reserve room for the latest deletions", "error", err)
			}
			reserveAt = next + record.SpareDeletions/8
		}
		running = m.changed.Wait(ctx, pause)
		m.mu.Lock()
		saved := m.saved
		m.saved = work.NewBell()
		m.mu.Unlock()
		pause = work.Forever
		var err error
		next, err = j.saveMemory(next)
		if j.Upkeep.Note(job, err); err != nil {
			pause = savePatience
		}
		close(saved)
	}
}

// saveMemory takes the first number that is free, and returns it.
func (j *Janitor) saveMemory(next uint64) (uint64, error) {
	m := &j.memory
	news := m.pending()
	if len(news) == 0 {
		return next, nil
	}
	for i := range news {
		news[i].Number = next + uint64(i)
	}
	if err := record.WriteDeletions(j.FS, news); err != nil {
		return next, err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.unsaved -= len(news)
	m.latest = m.latest[max(0, len(m.latest)-m.unsaved-record.SpareDeletions):]
	return next + uint64(len(news)), nil
}

func (j *Janitor) recallHere(_ context.Context, groups []uint64) ([]record.Deletion, error) {
	if len(groups) == 0 {
		return nil, nil
	}
	// First, since they may be saved meanwhile.
	unsaved := slices.DeleteFunc(j.memory.pending(), func(d record.Deletion) bool {
		return !slices.Contains(groups, d.Group)
	})
	saved, err := record.ReadDeletions(j.FS, groups...)
	return append(saved, unsaved...), err
}

// Recall returns what some nodes remember of the deletions of some groups. It fails unless all answer.
func (j *Janitor) Recall(ctx context.Context, nodes []string, groups []uint64) ([]record.Deletion, error) {
	known := make([][]record.Deletion, len(nodes))
	err := work.Parallel(nodes, 64, func(i int, node string) (err error) {
		asking, cancel := context.WithTimeout(ctx, env.Patience)
		defer cancel()
		if known[i], err = callRecall.Call(asking, j.Peers, node, groups); err != nil {
			return fmt.Errorf("%s has not said which databases are deleted: %w", node, err)
		}
		return nil
	})
	return slices.Concat(known...), err
}
