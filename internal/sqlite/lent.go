package sqlite

// #include "lent.h"
import "C"

import (
	"encoding/binary"
	"math/bits"
	"unsafe"

	"github.com/flotilla-db/flotilla/internal/prefetch"
)

const lentPageSize = C.FL_PAGE

// A Lender is a File that lets SQLite work in its own memory, so that a page is copied only once for each
// transaction that changes it, and never to be read. The connection has 64 slots, and a set of them has a bit for
// each. What is lent to a slot stays where it is until that is returned, or borrows again. See journal/decisions/one-copy.md.
type Lender interface {
	File
	// Lend returns a page, counting from zero, which the two then share. If that is nil, it must be read.
	Lend(slot int, no int64) *[lentPageSize]byte
	// Unshare must come before the slot's page changes. If that was shared, it returns the copy which takes its
	// place in the File. The copy stays until the File is next written, or the loan ends.
	Unshare(slot int) *[lentPageSize]byte
	// Adopt writes the pages of these slots to the File, and may share them again. Their numbers count from one.
	Adopt(slots uint64, numbers *[C.FL_SLOTS]uint32) error
	// Return ends the loans of these slots, if they have any.
	Return(slots uint64)
	// Wanted returns the slots that it would like back, given those that are in regular use.
	Wanted(regular uint64) uint64
}

// lenderOf returns nil for a source that lends nothing, or nothing that lent.c can use.
func lenderOf(source Source) Lender {
	const pageSizeOffset, autoVacuumOffset = 16, 52
	lender, _ := source.(Lender)
	if lender == nil || source.Size() == 0 {
		return lender
	}
	var header [autoVacuumOffset + 4]byte
	if _, err := source.ReadAt(header[:], 0); err != nil || // which SQLite's own read will report
		binary.BigEndian.Uint16(header[pageSizeOffset:]) != lentPageSize || binary.BigEndian.Uint32(header[autoVacuumOffset:]) != 0 {
		return nil
	}
	return lender
}

// journalMode is TRUNCATE to have SQLite use journal.c. Tenants are told that it is in memory, as it is.
func (c *Conn) journalMode() string {
	if c.c.lent != nil {
		return "PRAGMA journal_mode = TRUNCATE;"
	}
	return "PRAGMA journal_mode = MEMORY;"
}

const allSlots = ^uint64(0)

func eachSlot(slots C.fl_slots, do func(slot int)) {
	for ; slots != 0; slots &= slots - 1 {
		do(bits.TrailingZeros64(uint64(slots)))
	}
}

// giveBack returns those of the slots that SQLite is not using.
func (c *Conn) giveBack(slots uint64) {
	l := c.c.lent
	idle := C.fl_slots(slots) & l.borrowed &^ (l.pinned | l.journalled | l.written)
	if idle != 0 {
		eachSlot(idle, func(slot int) { l.no[slot] = 0 })
		l.borrowed, l.shared = l.borrowed&^idle, l.shared&^idle
		c.lender.Return(uint64(idle))
	}
}

// endLoans follows the end of SQLite's connection.
func (c *Conn) endLoans() {
	if c.lender != nil {
		c.lender.Return(allSlots)
	}
}

// stopBorrowing is for work without a journal. The function that it returns sets that up again.
func (c *Conn) stopBorrowing() (resume func() error) {
	l := c.c.lent
	if l == nil {
		return func() error { return nil }
	}
	c.giveBack(allSlots)
	eachSlot(l.shared, func(slot int) { c.lender.Unshare(slot) })
	l.shared, c.c.borrows = 0, 0
	return func() error {
		defer c.pauseClock()()
		err := c.runAll(c.journalMode())
		c.c.borrows = cBool(err == nil)
		return err
	}
}

func regularSlots(l *C.fl_lent) C.fl_slots { return l.used & l.used_before & l.borrowed }

// beginVisit asks for the beginnings of the pages that the last two visits had in common.
func beginVisit(l *C.fl_lent) {
	regular := regularSlots(l)
	l.changed, l.changed_before = 0, l.changed
	l.used, l.used_before = 0, l.used
	eachSlot(regular, func(slot int) {
		prefetch.Value(&l.slots[slot])
		prefetch.Span{Addr: uintptr(l.image[slot]), Size: 128}.Fetch()
	})
}

// slotTable returns the part of a cache that every fetch reads.
func slotTable(l *C.fl_lent) prefetch.Span {
	return prefetch.Span{Addr: uintptr(unsafe.Pointer(l)), Size: unsafe.Offsetof(l.slots)}
}

//export goLend
func goLend(conn unsafe.Pointer, slot C.int, no C.uint32_t) C.uintptr_t {
	c := (*Conn)(conn)
	defer c.contain(new(C.int), 0)
	return C.uintptr_t(uintptr(unsafe.Pointer(c.lender.Lend(int(slot), int64(no-1)))))
}

//export goUnshare
func goUnshare(conn unsafe.Pointer, slot C.int) C.uintptr_t {
	c := (*Conn)(conn)
	defer c.contain(new(C.int), 0) // after which the File's owner trusts none of it
	return C.uintptr_t(uintptr(unsafe.Pointer(c.lender.Unshare(int(slot)))))
}

//export goAdopt
func goAdopt(conn unsafe.Pointer, slots C.fl_slots) (rc C.int) {
	c := (*Conn)(conn)
	defer c.contain(&rc, C.SQLITE_IOERR_WRITE)
	l := c.c.lent
	eachSlot(slots, func(slot int) {
		if l.no[slot] == 1 {
			sign((*[lentPageSize]byte)(l.slots[slot].page.pBuf)[:])
		}
	})
	err := c.lender.Adopt(uint64(slots), (*[C.FL_SLOTS]uint32)(unsafe.Pointer(&l.no)))
	return c.main.failed(err, C.SQLITE_IOERR_WRITE)
}
