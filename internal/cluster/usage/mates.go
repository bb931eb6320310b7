package usage

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"reflect"
	"slices"

	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/members"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

// matesFile has what the node has seen of its cell, which may all restart between a node's death and its replacement.
const matesFile = OpenDays + "/mates"

// A mate is what a node has last seen of another in its cell.
type mate struct {
	Disks []uint64
	// Days are those of which it may have had unwritten counts when it was last up.
	Days []directory.Day
	// Draining says that a removal was about to have it write them, and Stopped that it has since said goodbye.
	// A stop alone proves nothing: what the directory does not take then stays on the disk.
	Draining, Stopped, Up bool
}

func (m mate) mayHaveCounts() bool { return len(m.Disks) > 0 && !(m.Draining && (m.Up || m.Stopped)) }

func (l *Ledger) loadMates() error {
	text, err := disk.ReadFile(l.FS, matesFile)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err == nil {
		err = json.Unmarshal(text, &l.gaps.mates)
	}
	l.gaps.keptMates = l.gaps.mates
	return err
}

// watchMates marks the days of a node that cannot: it has lost its disk, or been removed.
func (l *Ledger) watchMates() {
	l.gaps.mu.Lock()
	defer l.gaps.mu.Unlock()
	v := l.members.View()
	if v == nil || v.Removed() {
		return
	}
	now, departed := map[string]mate{}, l.Host.Departed(true)
	days := slices.Compact([]directory.Day{directory.DayOf(l.Wall().Add(-2 * flushEvery)), directory.DayOf(l.Wall().Add(collectEvery))})
	for _, name := range v.Mates {
		m := l.gaps.mates[name]
		m.Disks = slices.Compact(slices.Sorted(slices.Values(slices.Concat(m.Disks, l.Host.Incarnations(name)))))
		if m.Up = l.Host.Peer(name) == multiraft.PeerUp; m.Up {
			m.Days, m.Draining = days, v.Node(name).State == topology.Draining
		}
		m.Stopped = !m.Up && (m.Stopped || slices.Contains(departed, name))
		now[name] = m
	}
	for name, was := range l.gaps.mates {
		removed := v.Node(name) == nil || v.Node(name).State == topology.Removed
		if was.mayHaveCounts() && (removed || len(now[name].Disks) > len(was.Disks)) {
			for _, day := range was.Days {
				l.gaps.marked[day] = true
			}
		}
	}
	if l.gaps.mates = now; len(now)+len(l.gaps.keptMates) > 0 && !reflect.DeepEqual(now, l.gaps.keptMates) && l.keepMates() == nil {
		l.gaps.keptMates = now
	}
}

// keepMates first puts the losses on the disk, which only the old file would show again.
func (l *Ledger) keepMates() error {
	for day, lost := range l.gaps.marked {
		if lost {
			if err := l.createMark(day); err != nil {
				return err
			}
		}
	}
	text, _ := json.Marshal(l.gaps.mates) // it holds nothing that can fail
	return disk.WriteFile(l.FS, matesFile, text)
}

// AnnounceRemoval has the mates of a node that has saved its counts see it draining, however short that was.
// One that misses this can only have the day called incomplete.
func AnnounceRemoval(ctx context.Context, m *members.Members, cell int) {
	ctx, cancel := context.WithTimeout(ctx, collectEvery)
	defer cancel()
	work.Each(m.View().Cell(cell), 16, func(_ int, n topology.Node) {
		if !m.Down(n.Name) && m.Entrust(ctx, n.Name) == nil {
			_, _ = callFlush.Call(ctx, m.Peers, n.Name, EveryGroup) // which begins with watchMates
		}
	})
}
