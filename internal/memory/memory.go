// Package memory is the node's one account of memory: Go's heap, its arena and SQLite's together.
//
// It has five lines. What clients can ask for at will is lent, before it is taken. Committed changes
// that are in no file yet are pending. The rest is measured, so nothing can be left out: the log's
// index, followers' backlogs, open databases, strangers, copies for repair and exports. Leaders and heirs
// keep pages in what those and the garbage leave, and what is left then is the page cache.
//
// Each makes room for the others. Less is lent as they grow, and checkpoints free what is pending. Only
// a loan is ever refused, so no tenant can take the room of repair, or of a small call. Nothing waits in
// here, and the oldest large write borrows nothing (see package pages), so nothing waits in a circle.
package memory

import (
	"math"
	"sync/atomic"

	"github.com/flotilla-db/flotilla/internal/offheap"
)

// The marks, in parts of the node's memory.
const (
	parts = 48
	// Up to sizeParts there is room for all. Beyond it checkpoints hurry, and little is lent.
	sizeParts = 24
	// Beyond hardParts no more may become pending, and a call cannot even grow within its free part.
	hardParts = 31
	// What is pending leaves the rest at least leastRestParts, since that grows without asking.
	leastRestParts = 5
	// The collector holds the garbage to what is left of ceilingParts.
	ceilingParts = 34
	// Pages are kept only while the process stays within topParts. The rest is the kernel's, with the least that its
	// page cache needs, and is what a burst of loans can take before those pages have been given back.
	topParts = 40
	// No more than mostParts are lent. leastParts are, however large the other entries have become.
	mostParts, leastParts = 10, 4
	// A borrower must leave as much as it holds, up to leftShare of the most. So the greedy fail first.
	leftShare = 6
	// Whoever would hold no more than modest can have a part beyond the most.
	modest = 256 << 10
	// largestRead is what a small node lends if it can: enough for the largest report or result.
	largestRead = 256 << 20
)

// An Account is safe for concurrent use. The nil Account has room for everything.
type Account struct {
	arena               *offheap.Arena
	part, most, least   int64
	lent, pending, rest atomic.Int64
	kept, heap, apart   atomic.Int64 // see Share and SetHeap
	crowded             chan struct{}
	refused             atomic.Bool
	refusals            atomic.Uint64
}

// NewAccount returns that of a node with so many bytes.
func NewAccount(node int64) *Account {
	part := node / parts
	least := max(leastParts*part, min(largestRead, node/4))
	return &Account{
		arena: offheap.NewArena(BudgetOf(node).Spare), crowded: make(chan struct{}, 1),
		part: part, most: max(mostParts*part, least), least: least,
	}
}

// Arena returns where the node keeps what is pending, and its cached pages. The nil Account makes a checked one.
func (a *Account) Arena() *offheap.Arena {
	if a == nil {
		return offheap.Checked()
	}
	return a.arena
}

// Borrow lends more to somebody who holds so much already, if there is room.
func (a *Account) Borrow(held, more int64) bool {
	if a == nil {
		return true
	}
	lent, leave := a.lent.Add(more), min(held+more, a.most/leftShare, a.least/2)
	if lent+leave <= a.room() || held+more <= modest && lent <= a.modestRoom() {
		return true
	}
	a.lent.Add(-more)
	a.refusals.Add(1)
	a.refused.Store(true)
	return false
}

// Refusals counts the loans that were refused.
func (a *Account) Refusals() uint64 {
	if a == nil {
		return 0
	}
	return a.refusals.Load()
}

func (a *Account) room() int64 {
	return min(max(sizeParts*a.part-a.pending.Load()-a.rest.Load(), a.least), a.most)
}

// modestRoom is less only while what is pending is near its own limit.
func (a *Account) modestRoom() int64 {
	return max(min(a.most, (hardParts-leastRestParts-1)*a.part-a.pending.Load()), a.least) + a.part
}

// Crowds reports whether loans of this size alone leave too little for the largest results.
func (a *Account) Crowds(bytes int64) bool { return a != nil && bytes > a.room()-a.least/2 }

// Repay ends a loan, or a part of it.
func (a *Account) Repay(bytes int64) { a.Book(-bytes) }

// Book adds to what is lent without asking. It is for those who have asked [Account.Fits] or
// [Account.Holds] instead.
func (a *Account) Book(bytes int64) {
	if a != nil && bytes != 0 {
		a.lent.Add(bytes)
	}
}

// Fits reports whether there is room to lend so much more.
func (a *Account) Fits(bytes int64) bool {
	return a == nil || a.lent.Load()+bytes+a.least/4 <= a.room()
}

// Holds is Fits for memory that has been taken already, and so is part of what was measured.
func (a *Account) Holds(bytes int64) bool {
	return a == nil || a.lent.Load()+bytes+a.least/4 <= a.most
}

// SetPending records the memory that checkpoints can free. It returns how large that may grow before
// they should hurry, and how large at most. Either may be negative.
func (a *Account) SetPending(bytes int64) (soft, hard int64) {
	if a == nil {
		return math.MaxInt64, math.MaxInt64
	}
	a.pending.Store(bytes)
	others := a.lent.Load() + max(a.rest.Load(), leastRestParts*a.part)
	return sizeParts*a.part - others, hardParts*a.part - others
}

// Share records the memory of the pages that leaders and heirs keep. It returns how much those may take, and what
// is left for the page cache as things are.
func (a *Account) Share(kept int64) (room, cache int64) {
	a.kept.Store(kept)
	room = a.keepRoom()
	if spare := a.arena.Spare(); spare > a.part && kept+spare > room+a.part {
		select {
		case a.crowded <- struct{}{}:
		default:
		}
	}
	return room, a.Cache()
}

func (a *Account) keepRoom() int64 { return max(topParts*a.part-a.others(), 0) }

// Uncrowd has the arena give back what the node cannot spare. It is no more, since that splits huge pages.
func (a *Account) Uncrowd() { a.arena.TrimTo(max(a.keepRoom()+a.part/2-a.kept.Load(), 0)) }

// Cache returns what is left for the page cache.
func (a *Account) Cache() int64 { return max(parts*a.part-a.others()-a.kept.Load(), 0) }

// others is all that comes before the pages that are kept. A loan is counted before its memory is, and then twice.
func (a *Account) others() int64 {
	return a.heap.Load() + a.apart.Load() + a.pending.Load() + a.lent.Load()
}

// Crowded signals that Uncrowd should be called at once.
func (a *Account) Crowded() <-chan struct{} { return a.crowded }

// SetHeap records what Go's runtime may take, and what the process has outside that, without the pages that are kept.
func (a *Account) SetHeap(heap, outside int64) {
	a.heap.Store(heap)
	a.apart.Store(max(outside-a.pending.Load(), 0))
}

// Heap returns what Go's runtime may take.
func (a *Account) Heap() int64 { return a.heap.Load() }

// Kept returns what was last given to Share.
func (a *Account) Kept() int64 { return a.kept.Load() }

// Measured records all that the process uses, without its garbage and the pages that are kept.
func (a *Account) Measured(live int64) {
	a.rest.Store(max(live-a.lent.Load()-a.pending.Load(), 0))
}

// MeasuredInPart is Measured between two collections, when only what is outside Go's heap is known. It lowers nothing.
func (a *Account) MeasuredInPart(live int64) {
	a.rest.Store(max(live-a.lent.Load()-a.pending.Load(), a.rest.Load()))
}

// Exhausted reports whether even what needs no loan should be refused, if it can be.
func (a *Account) Exhausted() bool {
	if a == nil || a.lent.Load()+a.pending.Load()+a.rest.Load() <= hardParts*a.part {
		return false
	}
	a.refused.Store(true)
	return true
}

// Doubted reports whether, since it was last called, somebody was refused whom a new measurement
// might help.
func (a *Account) Doubted() bool { return a.refused.Swap(false) && a.room() < a.most }

// Ceiling is what the process should stay within, garbage included.
func (a *Account) Ceiling() int64 { return ceilingParts * a.part }

// Entries returns what is lent, what is pending, the rest, what is kept, and the page cache.
func (a *Account) Entries() [5]int64 {
	return [5]int64{a.lent.Load(), a.pending.Load(), a.rest.Load(), a.Kept(), a.Cache()}
}
