package multiraft

import (
	"errors"

	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
	"github.com/flotilla-db/flotilla/internal/prefetch"
)

// Between two steps a group's thirty objects leave the processor's caches, and to come upon them one by one
// takes longer than all else that is done for an entry. So a round asks for them beforehand. That changes
// nothing but the time that it takes: see journal/measurements/cost-of-an-entry.md.

// maxWarmed groups fit the processor's cache, beside the work on them.
const maxWarmed = 128

// warmer knows what a step of Raft touches, and what follows from it.
type warmer struct {
	stepping, processing *prefetch.Plan[group]
	groups               []*group
}

// newWarmer fails if a field has been renamed, here or in Raft. The warmer then does without that one.
func newWarmer() (warmer, error) {
	step := []string{"members", "lead", "log.stored", "raft.raft.raftLog"}
	stepping, err := prefetch.NewPlan[group](step...)
	processing, other := prefetch.NewPlan[group](append(step,
		"raft.prevSoftSt", "raft.prevHardSt.Term", "raft.prevHardSt.Commit", "file.generation.store",
		"log.stored.entries[last]", "log.tail.entries[last].Data", "proposals.waiting[last]",
	)...)
	return warmer{stepping: stepping, processing: processing}, errors.Join(err, other)
}

// forFrame asks for the groups that a frame's items are for.
func (w *warmer) forFrame(groups map[uint64]*group, items []wire.Item) {
	for _, it := range items[:min(len(items), maxWarmed)] {
		w.groups = append(w.groups, groups[it.Group])
	}
	w.stepping.Fetch(w.groups)
	clear(w.groups)
	w.groups = w.groups[:0]
}

// forRound asks for those that are processed first, which are the last.
func (w *warmer) forRound(touched []*group) {
	w.processing.Fetch(touched[max(0, len(touched)-maxWarmed):])
}
