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
// replicas are destroyed by then, and can say nothing. So every node of a cell remembers its latest
// deletions, and a rescue that rebuilds a shard asks them all.

const callRecall rpc.Method[[]uint64, []record.Deletion] = "recall"

// savePatience bounds the wait for the disk, so that one which hangs stops no deletion.
const savePatience = time.Second

// memory holds the deletions that this node has heard of.
type memory struct {
	changed work.Bell
	unsaved uint64 // the first number that is not on disk; it is keepMemory's own

	mu    sync.Mutex
	all   []record.Deletion // oldest first
	saved work.Bell         // is closed when the next write has ended
}

func (m *memory) next() uint64 {
	if len(m.all) == 0 {
		return 0
	}
	return m.all[len(m.all)-1].Number + 1
}

func (j *Janitor) loadMemory() {
	m := &j.memory
	var err error
	if m.all, err = record.ReadDeletions(j.FS); err != nil {
		j.Log.Warn("could not read the latest deletions", "error", err)
	}
	m.changed, m.saved, m.unsaved = work.NewBell(), work.NewBell(), m.next()
}

// remember waits for the disk. The replica that is destroyed next may be this node's only other
// trace of the deletion, and the power may fail as soon as that is answered.
func (m *memory) remember(ctx context.Context, news []record.Deletion) {
	m.mu.Lock()
	for _, d := range news {
		if !slices.ContainsFunc(m.all, func(known record.Deletion) bool {
			return known.Group == d.Group && known.Rescues >= d.Rescues
		}) {
			d.Number = m.next()
			m.all = append(m.all[max(0, len(m.all)+1-record.MaxDeletions):], d)
		}
	}
	saved := m.saved
	m.mu.Unlock()
	m.changed.Ring()
	saved.Wait(ctx, savePatience)
}

// selected returns the deletions for which a condition holds.
func (m *memory) selected(condition func(record.Deletion) bool) []record.Deletion {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(m.all), func(d record.Deletion) bool { return !condition(d) })
}

// keepMemory writes what is remembered to the disk, until ctx ends. What fails is tried again.
func (j *Janitor) keepMemory(ctx context.Context) {
	m := &j.memory
	if err := record.ReserveDeletions(j.FS); err != nil {
		j.Log.Warn("could not reserve room for the latest deletions", "error", err)
	}
	for running, pause := true, work.Forever; running; {
		running = m.changed.Wait(ctx, pause)
		m.mu.Lock()
		saved := m.saved
		m.saved = work.NewBell()
		m.mu.Unlock()
		pause = work.Forever
		err := j.saveMemory()
		if j.Upkeep.Note("recording the latest deletions", err); err != nil {
			pause = savePatience
		}
		close(saved)
	}
}

func (j *Janitor) saveMemory() error {
	m := &j.memory
	news := m.selected(func(d record.Deletion) bool { return d.Number >= m.unsaved })
	if len(news) == 0 {
		return nil
	}
	if err := record.WriteDeletions(j.FS, news); err != nil {
		return err
	}
	m.unsaved = news[len(news)-1].Number + 1
	return nil
}

func (j *Janitor) recallHere(_ context.Context, groups []uint64) ([]record.Deletion, error) {
	slices.Sort(groups)
	return j.memory.selected(func(d record.Deletion) bool {
		_, found := slices.BinarySearch(groups, d.Group)
		return found
	}), nil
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
