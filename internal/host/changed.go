package host

import (
	"maps"
	"slices"
	"sync"
)

// changeLists share the engine's one list of changed groups among its readers.
type changeLists struct {
	mu    sync.Mutex
	lists []*changeList
}

type changeList struct {
	groups   map[uint64]struct{}
	complete bool
}

// maxListed bounds a list that its reader has stopped taking.
const maxListed = 1 << 18

// NewChanged returns a function like [Host.Changed], for one more caller. It costs nothing before its first call.
func (h *Host) NewChanged() func(all bool) (groups []uint64, every bool) {
	list := new(changeList)
	return func(all bool) ([]uint64, bool) { return h.takeChanged(list, all) }
}

// Changed returns the groups whose status may have changed since the last call. With all, or if it
// cannot tell, it returns every group, and says so. There can be only one caller.
func (h *Host) Changed(all bool) (groups []uint64, every bool) {
	return h.takeChanged(&h.changeList, all)
}

func (h *Host) takeChanged(own *changeList, all bool) (_ []uint64, every bool) {
	c := &h.changeLists
	c.mu.Lock()
	defer c.mu.Unlock()
	if !slices.Contains(c.lists, own) {
		c.lists = append(c.lists, own)
	}
	type changed struct {
		groups   []uint64
		complete bool
	}
	fresh := look(h, func() (c changed) {
		c.groups, c.complete = h.engine.TakeChanged()
		return c
	})
	for _, list := range c.lists {
		if list.complete = list.complete && fresh.complete && len(list.groups) < maxListed; !list.complete {
			list.groups = nil
			continue
		}
		for _, group := range fresh.groups {
			list.groups[group] = struct{}{}
		}
	}
	taken := *own
	*own = changeList{groups: map[uint64]struct{}{}, complete: true}
	if all || !taken.complete {
		return h.groupIDs(), true
	}
	return slices.Collect(maps.Keys(taken.groups)), false
}
