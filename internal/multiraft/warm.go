package multiraft

import (
	"errors"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
	"github.com/flotilla-db/flotilla/internal/prefetch"
)

// Between two steps a group's dozen objects leave the processor's caches, and to come upon them one by one
// takes longer than all else that is done for an entry. So a round asks for them beforehand. That changes
// nothing but the time that it takes: see journal/measurements/cost-of-an-entry.md.

// maxWarmed groups fit the processor's cache, beside the work on them.
const maxWarmed = 32

// warmer knows what a steady replica touches: for a message without entries, and to append and apply.
type warmer struct {
	hearing, writing *prefetch.Plan[group]
	hear, write      []*group
	// Another CPU may have decoded an append.
	arriving *prefetch.Plan[pb.Message]
	appends  []*pb.Message
}

// newWarmer fails if a field has been renamed. The warmer then does without that one.
func newWarmer() (warmer, error) {
	hear := []string{"members", "lead", "log.stored"}
	hearing, err := prefetch.NewPlan[group](hear...)
	writing, other := prefetch.NewPlan[group](append(hear,
		"file.generation.store", // and no further, since a checkpoint changes its fields beside the rounds
		"log.stored.entries[last]", "log.tail.entries[last].Data",
		"proposals.waiting[last].rest",
	)...)
	arriving, third := prefetch.NewPlan[pb.Message]("Entries.Data")
	return warmer{hearing: hearing, writing: writing, arriving: arriving}, errors.Join(err, other, third)
}

// forFrame asks for the groups that the first of a frame's items are for.
func (w *warmer) forFrame(groups map[uint64]*group, items []wire.Item) {
	for _, it := range items[:min(len(items), maxWarmed)] {
		if m, ok := it.Body.(wire.RaftMessage); ok && m.GetType() == pb.MsgApp {
			w.write, w.appends = append(w.write, groups[it.Group]), append(w.appends, m.Message)
		} else {
			w.hear = append(w.hear, groups[it.Group])
		}
	}
	w.hearing.Fetch(w.hear)
	w.writing.Fetch(w.write)
	w.arriving.Fetch(w.appends)
	clear(w.hear)
	clear(w.write)
	clear(w.appends)
	w.hear, w.write, w.appends = w.hear[:0], w.write[:0], w.appends[:0]
}

// forRound asks for those that are processed next, which are the last.
func (w *warmer) forRound(touched []*group) {
	w.writing.Fetch(touched[max(0, len(touched)-maxWarmed):])
}
