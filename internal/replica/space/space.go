// Package space keeps the books of a node's disk: what is free, and what has been promised to writes
// and copies that have not reached it yet.
//
//	available = free - promised
//
// A promise is made before the bytes are proposed, logged or pulled, and ends only when a measurement
// has seen them on the disk. So available errs low, unless something else takes the space.
package space

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/flotilla-db/flotilla/internal/multiraft/loop"
)

// Use is what space is wanted for. Each use must leave some of the reserve to those after it.
type Use uint8

const (
	// Copy is a new database, or a recovery that its group can do without for now.
	Copy Use = iota
	// Growth is a tenant's write that makes its file larger. It may go a little below the reserve, or
	// the disk would refuse such writes without ever counting as full.
	Growth
	// InPlace is a tenant's write that does not, and so needs only the log.
	InPlace
	// Needed is what a group cannot go on without: entries that a leader has proposed already, or the
	// copy that restores its majority.
	Needed
	// System is anything for the cluster's own databases, through which space is freed and added.
	System
)

// leaves is how much each use must leave available, in eighths of the reserve.
var leaves = [...]int64{Copy: 8, Growth: 7, InPlace: 4, Needed: 4, System: 0}

// Level says which of its tenants' writes a node takes.
type Level int32

const (
	Roomy     Level = iota // all that fit
	Full                   // only those in place
	Exhausted              // none
)

const (
	// The disk is measured this often, by an idle node and by one with files to write.
	idleEvery, busyEvery = time.Second, 4 * loop.Tick
	// creditors is how many peers may use their credit at once: the rest of the largest cell.
	creditors = 8
	// metaPromised is the key under which the log remembers the growth that its entries promise.
	metaPromised = "promised"
)

// Disk is the one that the books are about.
type Disk interface {
	Space() (free, total int64, err error)
}

// Log is the shared log, which takes space for itself as it is written.
type Log interface {
	// DiskSize returns the size of its files, and Unallocated what it holds beyond their end.
	DiskSize() int64
	Unallocated() int64
	Meta(key string) []byte
	SetMeta(key string, value []byte)
}

// Ledger is the books of one disk. Only Level, Full and Spare may be called off the loop.
type Ledger struct {
	loop    *loop.Loop
	disk    Disk
	log     Log
	reserve int64
	level   atomic.Int32
	spare   atomic.Int64

	// free was measured when the log's files had logSize. written is what may have taken space since.
	free, logSize, written int64
	measureAt              time.Duration
	measuring              bool

	// owed sums the accounts, and claimed the claims.
	owed, claimed int64
	claims        []*Claim
	// inherited stands in for what was owed before a restart, until replay has found it again.
	// recorded is what the next restart would inherit.
	inherited, recorded int64
	// overdraft is the growth that was taken without room, since the disk last had some.
	overdraft int64
}

// Open starts the books from a measurement. Tenants stop at reserve.
func Open(l *loop.Loop, disk Disk, log Log, reserve int64) (*Ledger, error) {
	free, _, err := disk.Space()
	if err != nil {
		return nil, fmt.Errorf("measuring the disk's free space: %w", err)
	}
	b := &Ledger{loop: l, disk: disk, log: log, reserve: reserve, free: free, logSize: log.DiskSize()}
	b.recorded, _ = binary.Varint(log.Meta(metaPromised))
	b.inherited = b.recorded
	return b, nil
}

// Free returns the free bytes, as last measured.
func (b *Ledger) Free() int64 { return b.free }

// NoteFree takes word that no more than so many are, which may come long before a measurement.
func (b *Ledger) NoteFree(most int64) { b.free = min(b.free, most) }

// Promised returns how many of them are spoken for.
func (b *Ledger) Promised() int64 {
	logGrowth := max(0, b.log.DiskSize()+b.log.Unallocated()-b.logSize)
	return b.owed + b.claimed + b.inherited + b.written + logGrowth
}

// Room returns how many bytes a use may take.
func (b *Ledger) Room(use Use) int64 {
	if use <= Growth && b.Full() {
		return 0
	}
	return max(0, b.free-b.Promised()-b.reserve*leaves[use]/8)
}

// Fits reports whether a use may take so many.
func (b *Ledger) Fits(use Use, bytes int64) bool { return bytes <= b.Room(use) }

// Credit returns how many bytes each peer may have on their way here without asking.
func (b *Ledger) Credit() int64 { return b.Room(Needed) / creditors }

// RoomBehind returns the room for what is [Needed] on a peer that gives so much credit.
func RoomBehind(credit int64) int64 { return credit * creditors }

// Overdraw reports whether growth that does not fit may be logged all the same, and counts it if so.
// Its leader proposed it on credit, before something took the space. Until it commits, its database
// cannot even be read, so a little is better kept in the log.
func (b *Ledger) Overdraw(bytes int64) bool {
	if b.overdraft+bytes > b.reserve/4 {
		return false
	}
	b.overdraft += bytes
	return true
}

// Level returns the last that [Ledger.Review] found.
func (b *Ledger) Level() Level { return Level(b.level.Load()) }

// Full reports whether tenants' databases may not grow.
func (b *Ledger) Full() bool { return b.Level() >= Full }

// NearlyExhausted reports whether writes in place have less than an eighth of the reserve left.
func (b *Ledger) NearlyExhausted() bool { return b.Room(InPlace) < b.reserve/8 }

// Spare returns the room that [Ledger.Review] last found for temporary files. They come and go faster
// than the disk is measured, so that is half of what entries could take. Reads must work on a full disk
// too, so it is never less than a quarter of what is left for the cluster's own databases.
func (b *Ledger) Spare() int64 { return b.spare.Load() }

// Inheriting reports whether promises from before the restart still count, until [Ledger.Replayed].
func (b *Ledger) Inheriting() bool { return b.inherited > 0 }

// Replayed reports that every file has seen the entries from before the restart.
func (b *Ledger) Replayed() { b.inherited = 0 }

// Review comes before each write of the log. It reports whether Full has changed.
func (b *Ledger) Review() (changed bool) {
	b.record()
	b.spare.Store(max(b.Room(Needed)/2, min(b.Room(System), b.reserve/2)/4))
	available, was, level := b.free-b.Promised(), b.Full(), Roomy
	switch {
	case b.Room(InPlace) == 0:
		level = Exhausted
	// Each change wakes groups on every peer, so it takes a little more to end than to begin.
	case available < b.reserve, was && available < b.reserve+b.reserve/16:
		level = Full
	}
	if level != b.Level() {
		b.level.Store(int32(level))
	}
	if was == b.Full() {
		return false
	}
	if was {
		b.overdraft = 0
	}
	b.loop.Logger.Warn("free disk space crossed the reserve",
		"free", b.free, "promised", b.Promised(), "refusing_writes", !was)
	return true
}

// record puts what is owed into the batch that has the entries, since a restart would otherwise not
// know until it had read them all. It rounds down, so that ordinary writes record nothing.
func (b *Ledger) record() {
	owed, step := b.owed+b.inherited, max(b.reserve/8, 1)
	if b.recorded <= owed && owed < b.recorded+step {
		return
	}
	var value []byte
	if b.recorded = owed - owed%step; b.recorded > 0 {
		value = binary.AppendVarint(nil, b.recorded)
	}
	b.log.SetMeta(metaPromised, value)
}

// Tick measures the disk when that is due.
func (b *Ledger) Tick(busy bool) {
	now := b.loop.Now()
	// What is written may count twice until then, so much of it does not wait.
	due := now >= b.measureAt || b.written > b.reserve/8
	if b.measuring || !due || b.loop.Draining() {
		return
	}
	b.measuring, b.measureAt = true, now+idleEvery
	if busy || len(b.claims) > 0 {
		b.measureAt = now + busyEvery
	}
	for _, c := range b.claims {
		c.collect()
	}
	// The measurement is sure to see only what was written before it began.
	seen, logSize := b.written, b.log.DiskSize()
	var free int64
	b.loop.Go(func() (err error) {
		free, _, err = b.disk.Space()
		return err
	}, func(err error) {
		if b.measuring = false; err != nil {
			b.loop.Fail("measuring the disk's free space", err)
			return
		}
		// A log that shrank meanwhile may have been measured at either size.
		b.free, b.logSize, b.written = free, min(logSize, b.log.DiskSize()), b.written-seen
	})
}

// A Claim is the space for a file of known size that is being written.
type Claim struct {
	ledger *Ledger
	left   int64
	// written has yet to be taken off left.
	written atomic.Int64
}

// Claim promises space, whether it fits or not. The claim must be released.
func (b *Ledger) Claim(bytes int64) *Claim {
	c := &Claim{ledger: b, left: bytes}
	b.claims, b.claimed = append(b.claims, c), b.claimed+bytes
	return c
}

// Write counts bytes that are on the disk by now. It may be called off the loop.
func (c *Claim) Write(p []byte) (int, error) {
	c.written.Add(int64(len(p)))
	return len(p), nil
}

func (c *Claim) collect() {
	b, written := c.ledger, c.written.Swap(0)
	taken := min(written, c.left)
	c.left, b.claimed, b.written = c.left-taken, b.claimed-taken, b.written+written
}

// Release gives back what was not written. It may be repeated.
func (c *Claim) Release() {
	c.collect()
	b := c.ledger
	b.claimed, c.left = b.claimed-c.left, 0
	b.claims = slices.DeleteFunc(b.claims, func(other *Claim) bool { return other == c })
}

// Finish releases a claim of which all may have been written.
func (c *Claim) Finish() {
	c.written.Store(c.left)
	c.Release()
}

// Footprint returns the space that a replica's file of some size takes, with its page hashes.
func Footprint(size int64) int64 { return size + size/256 }

// Lack describes a want of room, for an operator.
func Lack(what string, bytes, room int64) error {
	return fmt.Errorf("%s needs %s, and the disk has room for %s",
		what, humanize.IBytes(uint64(bytes)), humanize.IBytes(uint64(room)))
}
