package space

import "time"

// HoldFor is how long space is held for a write of which nothing more arrives.
const HoldFor = 2 * time.Second

// An Account is what one replica's file is owed: the space between its size on disk and the largest
// that its entries will give it. A delta of a few bytes can add megabytes. The zero value has no file.
type Account struct {
	onDisk, owed int64
	// peak is the largest size that an entry not yet in the file leads to, and later the largest of
	// those after it. A file that has shrunk may grow again.
	peak, later size
	// rewrites is the most that one of those needs for a second copy of pages. A checkpoint that is short
	// of room takes one at a time.
	rewrites size
	hold     hold
}

// size is one that the file has no later than an entry.
type size struct {
	bytes int64
	index uint64
}

// hold is the space for a write that has been granted: a size, and the bytes still to be logged.
type hold struct {
	size, log int64
	until     time.Duration
}

func (a *Account) target() int64 { return max(a.onDisk, a.peak.bytes, a.hold.size) }

// Growth returns the space that the file would need at a size, beyond what it has been promised.
func (a *Account) Growth(size int64) int64 { return Footprint(max(0, size-a.target())) }

func (b *Ledger) rebook(a *Account) {
	owed := Footprint(a.target()-a.onDisk) + a.rewrites.bytes + a.hold.log
	b.owed, a.owed = b.owed+owed-a.owed, owed
}

// Promise books a size that the file will have by the entry with that index, whether it fits or not.
func (b *Ledger) Promise(a *Account, bytes int64, index uint64) {
	if index = max(index, a.peak.index, a.later.index); bytes < a.peak.bytes {
		a.later = size{max(bytes, a.later.bytes), index}
		return
	}
	a.peak, a.later = size{bytes, index}, size{}
	b.rebook(a)
}

// Lacks returns the space that the file would need to rewrite so many bytes, beyond what it has.
func (a *Account) Lacks(rewrites int64) int64 { return max(0, rewrites-a.rewrites.bytes-a.hold.log) }

// PromiseRewrites books that space until the entry with that index is durable, whether it fits or not.
func (b *Ledger) PromiseRewrites(a *Account, bytes int64, index uint64) {
	if bytes == 0 {
		return
	}
	a.hold.log -= min(a.hold.log, max(0, bytes-a.rewrites.bytes))
	a.rewrites = size{max(bytes, a.rewrites.bytes), max(index, a.rewrites.index)}
	b.rebook(a)
}

// Hold books a write that is about to be proposed, if it fits, and reports whether it does. It takes
// the place of the account's last one.
func (b *Ledger) Hold(a *Account, use Use, size, logBytes int64) bool {
	b.Cancel(a)
	if !b.Fits(use, a.Growth(size)+logBytes) {
		return false
	}
	a.hold = hold{size, logBytes, b.loop.Now() + HoldFor}
	b.rebook(a)
	return true
}

// Cancel ends the account's hold.
func (b *Ledger) Cancel(a *Account) {
	a.hold = hold{}
	b.rebook(a)
}

// Logged reports that the log has taken some of the replica's entries, and now answers for them.
func (b *Ledger) Logged(a *Account, bytes int64) {
	if a.hold.until == 0 || bytes == 0 {
		return
	}
	a.hold.log, a.hold.until = a.hold.log-bytes, b.loop.Now()+HoldFor
	if a.hold.log <= 0 {
		a.hold = hold{}
	}
	b.rebook(a)
}

// Settle reports that the file has a size, with the entries up to durable, and that its log ends at
// last. What was promised for any beyond that is void: another leader has replaced them.
func (b *Ledger) Settle(a *Account, onDisk int64, durable, last uint64) {
	for a.peak != (size{}) && durable >= min(a.peak.index, last) {
		a.peak, a.later = a.later, size{}
	}
	rewritten := a.rewrites.bytes
	if durable >= min(a.rewrites.index, last) {
		a.rewrites = size{}
	}
	if b.loop.Now() >= a.hold.until {
		a.hold = hold{}
	}
	owed, grown := a.owed, Footprint(onDisk-a.onDisk)
	a.onDisk = onDisk
	b.rebook(a)
	b.written += max(0, min(owed-a.owed, max(grown, 0)+rewritten-a.rewrites.bytes))
}

// Close gives up all that the account is owed.
func (b *Ledger) Close(a *Account) {
	*a = Account{onDisk: a.onDisk, owed: a.owed}
	b.rebook(a)
}
