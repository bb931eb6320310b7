package admission

import (
	"sync"
	"time"

	"github.com/flotilla-db/flotilla/internal/memory"
)

// Small is the size up to which a body or a reply is not charged to the budget. The limits on
// connections bound those, and so no flood of large calls can shut out small ones.
const Small = 16 << 10

// nodePoll is the pause of one who waits for the node's account, which tells nobody when it has room.
const nodePoll = 100 * time.Millisecond

// budget bounds one kind of memory that clients can make a node hold. A database must leave as much of it as it
// holds, so those that hold most are refused first, and a few cannot use it up.
type budget struct {
	limit int64
	share int64 // of one database, unless it has a single hold
	// loans are by database, and may be those of other budgets too. A socket's allowance has none, and is not shared.
	loans *memory.Loans[string]
	books bool // the node's account has no say in them

	mu    sync.Mutex
	total int64            // <= limit; the sum of held
	held  map[string]int64 // by database; no zeros
	freed chan struct{}    // closed by the next release; nil if nobody waits
}

func newBudget(limit, share int64, from *memory.Loans[string]) budget {
	return budget{limit: limit, share: share, loans: from, held: map[string]int64{}}
}

// Hold is a part of a budget. The zero value holds nothing.
type Hold struct {
	budget   *budget
	database string
	size     int64
	pass     *pass // of a large body
}

// take waits up to patience for room.
func (b *budget) take(database string, size int64, patience time.Duration) (Hold, bool) {
	if size <= Small {
		return Hold{}, true
	}
	h := Hold{budget: b, database: database}
	ok := h.grow(size, 0, &patience)
	return h, ok
}

// grow adds to a hold that has a budget, and takes its wait off patience. spare is how much more it may come to need.
// It grows only while that fits too, so the last to have grown can finish, and they do not all wait for each other.
func (h *Hold) grow(more, spare int64, patience *time.Duration) bool {
	for {
		freed := h.budget.try(h.database, more, spare)
		if freed == nil {
			h.size += more
			return true
		} else if *patience <= 0 {
			return false
		}
		began := time.Now()
		select {
		case <-freed:
		case <-time.After(*patience):
		}
		*patience -= time.Since(began)
	}
}

// modest is how much a database may hold with nothing to spare, so that its short messages pass at a crowded node.
const modest = 1 << 20

// try charges size and returns nil, or returns a channel that says when to try again.
func (b *budget) try(database string, size, spare int64) <-chan struct{} {
	b.mu.Lock()
	defer b.mu.Unlock()
	held := b.held[database]
	if held+size <= modest {
		spare = 0
	}
	if b.fits(held, size+spare) {
		if !b.borrow(database, size, spare) {
			later := make(chan struct{})
			time.AfterFunc(nodePoll, func() { close(later) })
			return later
		}
		b.total, b.held[database] = b.total+size, held+size
		return nil
	}
	if b.freed == nil {
		b.freed = make(chan struct{})
	}
	return b.freed
}

func (b *budget) fits(held, more int64) bool {
	left := b.limit - b.total - more
	if b.loans == nil {
		return left >= 0
	}
	return left >= held+more && (held == 0 || held+more <= b.share)
}

func (b *budget) borrow(database string, size, spare int64) bool {
	if b.loans == nil {
		return true
	}
	if b.books {
		b.loans.Book(database, size)
		return true
	}
	lent := b.loans.Borrow(database, size+spare)
	if lent {
		b.loans.Repay(database, spare)
	}
	return lent
}

func (b *budget) used() float64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return float64(b.total)
}

// Release gives the part back. Releasing again does nothing.
func (h *Hold) Release() {
	h.pass.leave()
	h.Shrink(0)
}

// Wasted comes before Release, if the body was read only to be refused for overload. It keeps its room in the intake for a
// while, or the node would do nothing but read.
func (h *Hold) Wasted() { h.pass = nil }

// Shrink gives back all but size.
func (h *Hold) Shrink(size int64) {
	if size >= h.size {
		return
	}
	b := h.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	b.total -= h.size - size
	if b.loans != nil {
		b.loans.Repay(h.database, h.size-size)
	}
	if b.held[h.database] -= h.size - size; b.held[h.database] == 0 {
		delete(b.held, h.database)
	}
	h.size = size
	if b.freed != nil {
		close(b.freed)
		b.freed = nil
	}
}
