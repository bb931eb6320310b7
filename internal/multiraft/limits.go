package multiraft

import (
	"cmp"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/memory"
	"github.com/flotilla-db/flotilla/internal/raftlog"
)

// Limits bound an engine's disk and memory. A zero field takes its default. Small values make
// rare paths common, which is what a simulation wants.
type Limits struct {
	// Log bounds the log's files. Writes are refused before they would pass it, and checkpoints and
	// reclamation are paced to stay well below. The default is an eighth of the disk, and at most
	// 4 GiB or half of Memory, whichever is more.
	Log int64
	// Segment is the size of one log file. If it is set, Log bounds only those, and not the slots.
	Segment int64
	// Memory is what the whole node has, if that is known. It only sets defaults.
	Memory int64
	// Account is the node's account of that, if it has one. Large writes borrow from it, and Pending
	// shrinks while it is short.
	Account *memory.Account
	// Pending is the memory for committed deltas that are in no checkpoint, and for the pages that
	// leaders hold until then. Near it checkpoints come sooner, and beyond it writes are refused.
	Pending int64
	// Queued is the memory for all groups' deltas that are not committed yet. Beyond it writes are refused.
	Queued int64
	// Piece is the most of a delta that one log entry carries.
	Piece int
	// Chunk is the most that one pull of a recovery brings.
	Chunk int
	// Frame bounds the items of one frame. One item may be larger, by up to a Piece or a Chunk.
	Frame int
	// Tail is how many applied entries an active group keeps in memory for a slow follower. One
	// that is further behind has to recover.
	Tail int
	// Kept is the memory for those, in all groups together.
	Kept int64
	// Loaded is how many replicas stay whole in memory. Beyond it, those at rest become dormant.
	Loaded int
	// Descriptors is how many files the whole node may have open, if that is known.
	Descriptors int
	// Reserve is the disk space that tenants' databases may not grow into. Package space says who may.
	Reserve int64
}

func (l Limits) withDefaults(diskSize int64) Limits {
	l.Log = cmp.Or(l.Log, min(max(diskSize/8, 16<<20), max(4<<30, l.Memory/2)))
	if l.Segment == 0 {
		l.Segment, l.Log = min(max(l.Log/32, 256<<10), 64<<20), max(l.Log-raftlog.SlotsSize, 1)
	}
	budget := memory.BudgetOf(l.Memory)
	l.Pending = cmp.Or(l.Pending, budget.Pending, 256<<20)
	l.Queued = cmp.Or(l.Queued, budget.Queued, 512<<20)
	l.Piece = cmp.Or(l.Piece, 256<<10)
	l.Chunk = cmp.Or(l.Chunk, 512<<10)
	l.Frame = cmp.Or(l.Frame, 4<<20)
	l.Tail = cmp.Or(l.Tail, 64)
	l.Kept = cmp.Or(l.Kept, budget.Tails, 64<<20)
	l.Loaded = cmp.Or(l.Loaded, 16<<10)
	l.Reserve = cmp.Or(l.Reserve, disk.Reserve(diskSize))
	return l
}
