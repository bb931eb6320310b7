package pages

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/flotilla-db/flotilla/internal/memory"
)

// A write is admitted before anybody knows how much it will change. So a large one is charged to the
// node's account as it grows, before it takes the memory, and until a checkpoint has freed that.
//
// What does not fit waits, the oldest first. Writes that each hold a part would wait for each other for
// ever. So one at a time goes on outside the account: the oldest that waits gets the overdraft, and keeps
// it until all its memory is free again. Together they hold the account's size, and one write more.
//
// A transaction can stay open for ever, so between its calls it gives the overdraft to the next. It goes
// back into the account if it fits there. One that does not may be parked, on what the node can lend,
// until it grows again. If there is no room for that either, its owner ends it: see KeepsOthersOut.

const (
	// copies is how often a changed block is in memory: in the head, the delta, and the delta's entries.
	copies = 3
	// A head may change this share of the account, and at most maxFree, without asking.
	freeShare, maxFree = 64, 1 << 20
	// maxWaiting bounds the writes that wait, since each has a thread and what it got without asking.
	maxWaiting = 64
)

type account struct {
	size int64
	node *memory.Account // has lent what is used, and what is parked
	// free is what a head may change without asking, and how much it asks for at a time.
	free   int
	wanted atomic.Bool // somebody waits

	mu        sync.Mutex // taken after Head.mu, and never held over anything else
	used      int64      // by all but overdrawn and parked
	overdrawn *claim
	parked    *claim
	waiting   []*claim // the oldest first
	writes    uint64   // counts those that were charged
	// open has the claims of transactions that have paused, for as long as they have something reserved.
	open map[*claim]struct{}
}

// A claim is one head's part. It is guarded by account.mu.
type claim struct {
	// blocks and reserved are for the write that is under way, and age is its place in account.writes.
	blocks, reserved int64
	age              uint64
	// sealed is for earlier ones, in order.
	sealed []sealedCharge
	total  int64
	// paused says that its transaction waits for its client.
	paused, closed bool
	// wake is set while it waits.
	wake chan struct{}
}

type sealedCharge struct {
	seal  uint64
	bytes int64
}

// A Sleeper blocks until wake is closed, and then returns true. It returns false to give up.
type Sleeper func(wake <-chan struct{}) bool

// take adds to a part of a claim, and reports whether that has the overdraft.
func (a *account) take(c *claim, part *int64, bytes int64, wait Sleeper) (overdrawn bool, err error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if c.paused = false; c.blocks+c.reserved == 0 {
		a.writes++
		c.age = a.writes
	}
	at, _ := slices.BinarySearchFunc(a.waiting, c.age, func(other *claim, age uint64) int {
		return cmp.Compare(other.age, age)
	})
	a.waiting = slices.Insert(a.waiting, at, c)
	defer func() {
		a.waiting = slices.DeleteFunc(a.waiting, func(other *claim) bool { return other == c })
		a.wanted.Store(len(a.waiting) > 0)
		a.change(c, part, 0)
	}()
	// Of too many, it is those that hold nothing yet that are turned away.
	patient := wait != nil && (len(a.waiting) <= maxWaiting || c.blocks+c.reserved > 0)
	for !c.closed && !a.grant(c, bytes) {
		if !patient {
			return false, ErrNoMemory
		}
		wake := make(chan struct{})
		c.wake = wake
		a.wanted.Store(true)
		a.wakeNext(c)
		a.mu.Unlock()
		patient = wait(wake)
		a.mu.Lock()
		c.wake = nil
	}
	if c.closed {
		return false, ErrClosed
	}
	a.change(c, part, bytes)
	return a.overdrawn == c, nil
}

// grant reports whether a claim that waits may have so much more. It gets the overdraft if need be.
func (a *account) grant(c *claim, bytes int64) bool {
	if a.overdrawn != c {
		if c != a.next() {
			return false
		}
		if c != a.parked && a.used+bytes <= a.size && a.node.Fits(bytes) {
			return true
		}
		last := a.overdrawn
		if last != nil && !(last.paused && a.mayTrade(c)) {
			return false
		}
		park := last != nil && !a.fitsInstead(c)
		if a.count(c, -c.total); c == a.parked {
			a.parked = nil
		}
		if a.overdrawn = c; park {
			a.parked = last
		}
		if last != nil {
			a.count(last, last.total)
		}
	}
	return len(c.sealed) == 0 // the overdraft is for one write
}

// mayTrade reports whether there is a place for the overdrawn claim, if c takes its own.
func (a *account) mayTrade(c *claim) bool {
	return a.fitsInstead(c) ||
		(a.parked == nil || a.parked == c) && a.node.Holds(a.overdrawn.total-c.total)
}

// fitsInstead reports whether that place can be in the account.
func (a *account) fitsInstead(c *claim) bool {
	used := a.used + a.overdrawn.total
	if c != a.parked {
		used -= c.total
	}
	return used <= a.size
}

// count adds a claim's bytes to the sums that its place is part of.
func (a *account) count(c *claim, bytes int64) {
	if c != a.overdrawn {
		if a.node.Book(bytes); c != a.parked {
			a.used += bytes
		}
	}
}

// next returns the oldest that waits for the account, or nil.
func (a *account) next() *claim {
	for _, c := range a.waiting {
		if c != a.overdrawn {
			return c
		}
	}
	return nil
}

// change books bytes, which may be negative, to a part of a claim.
func (a *account) change(c *claim, part *int64, bytes int64) {
	if *part, c.total = *part+bytes, c.total+bytes; c.reserved == 0 {
		delete(a.open, c)
	}
	if a.count(c, bytes); c.total == 0 && c == a.parked {
		a.parked = nil
	} else if c.total == 0 && c == a.overdrawn && !slices.Contains(a.waiting, c) {
		a.overdrawn = nil
	}
	c.wakeUp()
	a.wakeNext(nil)
}

// wakeNext has the next look again, unless that is one which just has.
func (a *account) wakeNext(except *claim) {
	if c := a.next(); c != nil && c != except {
		c.wakeUp()
	}
}

func (c *claim) wakeUp() {
	if c.wake != nil {
		close(c.wake)
		c.wake = nil
	}
}

// keep gives back all of a part beyond so many bytes.
func (a *account) keep(c *claim, part *int64, bytes int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.change(c, part, min(bytes-*part, 0))
}

// seal keeps the charge for a write's blocks until landed is called for it.
func (a *account) seal(c *claim, seal uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if c.blocks > 0 {
		c.sealed, c.blocks = append(c.sealed, sealedCharge{seal, c.blocks}), 0
	}
}

// landed reports that a checkpoint has the deltas up to a seal.
func (a *account) landed(c *claim, seal uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for len(c.sealed) > 0 && c.sealed[0].seal <= seal {
		first := c.sealed[0].bytes
		c.sealed = c.sealed[1:]
		a.change(c, &first, -first)
	}
	// It has had its turn, even if it has meanwhile begun to wait for the next.
	if a.overdrawn == c && c.total == 0 {
		a.overdrawn = nil
		a.wakeNext(nil)
	}
}

func (a *account) close(c *claim) {
	a.mu.Lock()
	defer a.mu.Unlock()
	total := c.total
	c.blocks, c.reserved, c.sealed, c.closed = 0, 0, nil, true
	a.change(c, &total, -total)
}

// cover charges the account for blocks that are about to be written. It may wait, so the head must not
// be locked.
func (h *Head) cover(bytes int) error {
	a := &h.store.pool.account
	lacking := min(h.unsealed+bytes, maxDelta) - a.free - h.covered
	if lacking <= 0 || h.exempt {
		return nil
	}
	more := max(lacking, a.free)
	_, err := a.take(&h.claim, &h.claim.blocks, copies*int64(more), h.sleeper)
	if err == nil {
		h.covered += more
	}
	return err
}

// uncover gives back the charge for blocks that are not changed any more.
func (h *Head) uncover() {
	if needed := max(h.unsealed-h.store.pool.account.free, 0); needed < h.covered {
		h.covered = needed
		h.store.pool.account.keep(&h.claim, &h.claim.blocks, copies*int64(needed))
	}
}

// Reserve charges the account for memory that the head's writer is about to take for itself. It may
// wait. It reports whether this is the one write that must not give way to others.
func (h *Head) Reserve(bytes int64) (first bool, err error) {
	if h.exempt {
		return true, nil
	}
	h.reserves = true
	return h.store.pool.account.take(&h.claim, &h.claim.reserved, bytes, h.sleeper)
}

// Unreserve gives all of that back.
func (h *Head) Unreserve() {
	if h.reserves {
		h.reserves = false
		h.store.pool.account.keep(&h.claim, &h.claim.reserved, 0)
	}
}

// Spare gives some of that back. The write keeps a byte, and with it its place.
func (h *Head) Spare(bytes int64) {
	a, c := &h.store.pool.account, &h.claim
	a.mu.Lock()
	defer a.mu.Unlock()
	if c.reserved > 0 {
		a.change(c, &c.reserved, -min(bytes, c.reserved-1))
	}
}

// Pause reports that the write goes on only with its client's next call.
func (h *Head) Pause() {
	if a := &h.store.pool.account; h.reserves {
		a.mu.Lock()
		defer a.mu.Unlock()
		if h.claim.paused = true; h.claim.reserved > 0 {
			a.open[&h.claim] = struct{}{}
		}
		a.wakeNext(nil)
	}
}

// KeepsOthersOut reports whether some write waits that cannot go on until the head's transaction ends. Of
// two transactions that are in the way together, it says so of the younger.
func (h *Head) KeepsOthersOut() bool {
	a := &h.store.pool.account
	if !h.reserves || !a.wanted.Load() {
		return false
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	next, blamed := a.next(), a.overdrawn
	if next == nil || blamed == nil || !blamed.paused || a.mayTrade(next) {
		return false
	}
	if a.parked != nil && a.parked.age > blamed.age {
		blamed = a.parked
	}
	return blamed == &h.claim
}

// Hoards reports whether the head's transaction is parked on more of the node's loans than all other
// writes may have together, or if it and the smaller ones have most of what a busy node still lends.
func (h *Head) Hoards() bool {
	if !h.reserves {
		return false
	}
	a := &h.store.pool.account
	a.mu.Lock()
	defer a.mu.Unlock()
	c := &h.claim
	return a.parked == c && c.total > a.size || a.overdrawn != c && a.node.Crowds(a.withSmaller(c))
}

// withSmaller returns what a claim's transaction has borrowed, together with the open ones that have less.
// Of two that have the same, the older counts as smaller.
func (a *account) withSmaller(c *claim) int64 {
	own := c.blocks + c.reserved
	sum := own
	for other := range a.open {
		has := other.blocks + other.reserved
		if other != a.overdrawn && (has < own || has == own && other.age < c.age) {
			sum += has
		}
	}
	return sum
}

// WaitWith has writes wait for memory. Without a sleeper they fail with ErrNoMemory at once.
func (h *Head) WaitWith(w Sleeper) { h.sleeper = w }

// Exempt frees the head from the account, so that no tenant can hold up its writes.
func (h *Head) Exempt() { h.exempt = true }

// MemoryWanted reports whether some write waits for memory.
func (p *Pool) MemoryWanted() bool { return p.account.wanted.Load() }

// OwesMemory reports whether a checkpoint would free some of the account, and that is short, or much that
// has been staged.
func (s *Store) OwesMemory() bool {
	s.mu.Lock()
	h, due := s.head, s.dueAt > s.base.Index
	s.mu.Unlock()
	if h == nil || due {
		return due
	}
	a := &s.pool.account
	a.mu.Lock()
	defer a.mu.Unlock()
	return len(h.claim.sealed) > 0 && (a.overdrawn != nil || a.used > a.size/2)
}
