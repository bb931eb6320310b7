package janitor

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/record"
	"github.com/flotilla-db/flotilla/internal/cluster/remote"
	"github.com/flotilla-db/flotilla/internal/cluster/rpc"
	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/route"
)

// A rescued directory may have forgotten a deletion, and a replica that missed it too looks like one
// to rescue. The other replicas are destroyed by then, and can say nothing. So every node of a cell
// remembers its latest deletions, and a rescue asks them all.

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
func (m *memory) remember(ctx context.Context, group uint64, tombstone *multiraft.Config) {
	m.mu.Lock()
	if !slices.ContainsFunc(m.all, func(d record.Deletion) bool {
		return d.Group == group && d.Rescues >= tombstone.Rescue.Count
	}) {
		m.all = append(m.all[max(0, len(m.all)+1-record.MaxDeletions):],
			record.Deletion{Number: m.next(), Group: group, Rescues: tombstone.Rescue.Count})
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

// Recall tells a rescued directory of those among some groups that a node knows to be deleted. It
// asks all that have answered for inv. The replicas of such a group are then set aside.
func (j *Janitor) Recall(ctx context.Context, inv *remote.Inventory, suspects []directory.Entry) error {
	byGroup, groups := map[uint64]directory.Entry{}, []uint64{}
	for _, e := range suspects {
		// The others are not rescued. Only a copy can show that its group has not been rescued from
		// before a deletion, and a silent node may have a later one.
		if s := inv.Standing(e.Group, e.Nodes); s.Config != nil && !s.HasMajority() &&
			s.Tombstone() == nil && len(s.Silent) == 0 {
			byGroup[e.Group], groups = e, append(groups, e.Group)
		}
	}
	if len(groups) == 0 || j.members.View().Rescues == 0 {
		return nil
	}
	var deleted sync.Map
	return systemsql.Harmless(work.Parallel(inv.Answering(), 64, func(_ int, node string) error {
		asking, cancel := context.WithTimeout(ctx, env.Patience)
		defer cancel()
		known, err := callRecall.Call(asking, j.Peers, node, groups)
		if err != nil {
			return fmt.Errorf("%s has not said which databases are deleted: %w", node, err)
		}
		for _, d := range known {
			e := byGroup[d.Group]
			if inv.Standing(d.Group, nil).Config.Rescue.Count > d.Rescues {
				continue // it was rescued from before that deletion, and has been in use
			}
			if _, twice := deleted.LoadOrStore(d.Group, nil); twice {
				continue
			}
			if err := j.buryAgain(ctx, e); err != nil {
				return err
			}
			j.Log.Warn("recorded a deletion that a rescued directory had forgotten", "database", e.Name)
			remote.Tell(ctx, j.groups, remote.CallDoubt, []uint64{e.Group}, e.Nodes)
		}
		return nil
	}))
}

// buryRevived is Recall for the end of a wait, after which a deleted group may have a majority with no
// rescue. It reports whether the directory now has each deletion that this node remembers and that matters.
func (j *Janitor) buryRevived(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, 3*env.Patience)
	defer cancel()
	v, rescues := j.members.View(), map[uint64]uint64{}
	for _, d := range j.memory.selected(func(record.Deletion) bool { return true }) {
		rescues[d.Group] = d.Rescues
	}
	if len(rescues) == 0 {
		return true
	}
	nodes := slices.DeleteFunc(topology.Names(v.Members()), v.GivenUp)
	inv := j.groups.Inventory(v, remote.Selection{Groups: slices.Collect(maps.Keys(rescues))})
	inv.Follow(ctx, slices.Clone(nodes))
	var revived []directory.Entry
	for group := range inv.Copies {
		if s := inv.Standing(group, nil); s.HasMajority() && s.Tombstone() == nil &&
			s.Config.Rescue.Count <= rescues[group] {
			revived = append(revived, remote.HintOf(&multiraft.Status{Group: group, Config: *s.Config}))
		}
	}
	deletions := j.directory.Deletions(ctx, revived)
	for _, e := range revived {
		if deletions[e.Group].Deleted {
			continue
		}
		if _, ok := deletions[e.Group]; !ok || j.buryAgain(ctx, e) != nil {
			return false
		}
		j.Log.Warn("recorded a deletion that the directory had forgotten", "database", e.Name)
		remote.Tell(ctx, j.groups, remote.CallDoubt, []uint64{e.Group}, e.Nodes)
	}
	return len(inv.Silent(nodes)) == 0
}

// buryAgain records a deletion that the directory has forgotten.
func (j *Janitor) buryAgain(ctx context.Context, e directory.Entry) error {
	_, err := j.Bury(ctx, e.Name, route.Route{Group: e.Group, Nodes: e.Nodes}, nil, "")
	return err
}
