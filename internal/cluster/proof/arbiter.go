package proof

import (
	"maps"
	"sync"
	"time"
)

// choiceLasts outlasts a rescue's call to its survivor. After that, the group's new configuration
// turns a second rescue away.
const choiceLasts = 2 * time.Minute

// Arbiter keeps two rescues that run at once from choosing different survivors of one group, each of
// which would then serve as a majority. The zero value is ready, and safe for concurrent use.
type Arbiter struct {
	mu      sync.Mutex
	chosen  map[uint64]choice
	sweepAt time.Time
}

type choice struct {
	survivor string
	until    time.Time
}

// ArbiterNode returns the node whose Arbiter decides for the group: the same for every rescue that has
// heard from all who have a copy. It is empty if there is no choice to make.
func (s *Standing) ArbiterNode() (node string) {
	for _, c := range s.Copies {
		if len(s.Copies) > 1 && (node == "" || c.Node < node) {
			node = c.Node
		}
	}
	return node
}

// Choose proposes a group's survivor, and returns the one that stands.
func (a *Arbiter) Choose(now time.Time, group uint64, survivor string) string {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.chosen == nil {
		a.chosen = map[uint64]choice{}
	}
	if now.After(a.sweepAt) {
		maps.DeleteFunc(a.chosen, func(_ uint64, c choice) bool { return now.After(c.until) })
		a.sweepAt = now.Add(choiceLasts)
	}
	if c := a.chosen[group]; c.survivor != survivor && now.Before(c.until) {
		return c.survivor
	}
	a.chosen[group] = choice{survivor, now.Add(choiceLasts)}
	return survivor
}
