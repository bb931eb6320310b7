package sqlite

// #include "bridge.h"
import "C"

import (
	"cmp"
	"errors"
	"math"
	"runtime/cgo"
	"sync/atomic"

	"github.com/flotilla-db/flotilla/internal/machine"
	"github.com/flotilla-db/flotilla/internal/memory"
)

// ErrNoMemory is the Fault of a connection that was refused memory within its own limit. It says
// nothing of the statement, which may succeed when other connections hold less.
var ErrNoMemory = errors.New("too little memory is left for SQLite")

// OwnMemory is what a connection may have without its Pool. It is STEP in memory.c.
const OwnMemory = 4 << 20

// A Pool is memory that connections share, for what each needs beyond its first 4 MiB.
type Pool struct {
	Size int64
	// Within is the pool, if any, that this one is a share of.
	Within *Pool
	// Node, if set, is also asked, for all that no write's Account covers.
	Node *memory.Account
	lent atomic.Int64
}

// ProcessPool is for connections that are given no other.
var ProcessPool = &Pool{Size: 1 << 30, Node: machine.Account}

// MemoryInUse returns about how much all connections have.
func MemoryInUse() int64 { return int64(C.fl_memory_in_use()) }

// Grown gets a signal whenever a connection has taken some megabytes more.
var Grown = make(chan struct{}, 1)

// An Account has its say in the memory of writes.
type Account interface {
	// Reserve is called from inside SQLite, and may block.
	// Its error is a Fault. A write that is first may even exceed the Pool.
	Reserve(bytes int64) (first bool, err error)
	// Unreserve gives all of that back.
	Unreserve()
	// Spare gives some of it back, and the write goes on.
	Spare(bytes int64)
}

// reserveStep is what a write may take without asking its Account, and how much it asks for at a time.
const reserveStep = 1 << 20

//export goReserve
func goReserve(conn C.uintptr_t, used C.int64_t) (granted C.int) {
	c := cgo.Handle(conn).Value().(*Conn)
	defer c.contain(&granted, 0)
	if c.c == nil {
		return 1 // it is being closed
	}
	more := used + reserveStep - c.c.memory_allowed
	if c.account != nil && c.c.db != nil && C.sqlite3_txn_state(c.c.db, nil) == C.SQLITE_TXN_WRITE {
		var err error
		if c.first, err = c.account.Reserve(int64(more)); err != nil {
			c.fault = cmp.Or(c.fault, err)
			return 0
		}
		c.reserved = true
	} else if c.access != System && c.pool.node().Exhausted() {
		return 0
	}
	c.c.memory_allowed += more
	return 1
}

// Unreserve ends the Account's charge, or if a transaction still writes, lowers it to what that has kept.
func (c *Conn) Unreserve() {
	if c.account == nil {
		return
	}
	if !c.Writing() {
		c.c.memory_allowed, c.first, c.reserved = c.c.memory_used+reserveStep, false, false
		c.account.Unreserve()
	} else if spare := c.c.memory_allowed - c.c.memory_used - reserveStep; c.reserved && spare > reserveStep {
		c.c.memory_allowed -= spare
		c.account.Spare(int64(spare))
	}
}

// Each thread has a heap of its own, so what one has freed is of no use to the next. It goes back to the
// operating system whenever connections have repaid releaseAfter.
const releaseAfter = 64 << 20

var repaid atomic.Int64

// lend refuses rather than leave less than the borrower holds, so the greedy fail first.
func (p *Pool) lend(held, more int64) bool {
	if p == nil {
		return true
	}
	if p.Size-p.lent.Add(more) >= held && p.Within.lend(held, more) {
		return true
	}
	p.lent.Add(-more)
	return false
}

func (p *Pool) repay(bytes int64) {
	for ; p != nil; p = p.Within {
		p.lent.Add(-bytes)
	}
}

func (p *Pool) node() *memory.Account {
	for p.Within != nil {
		p = p.Within
	}
	return p.Node
}

// borrow takes from the pool and from the node. For the node, a share of a pool is one borrower.
func (p *Pool) borrow(held, more int64) bool {
	if !p.lend(held, more) {
		return false
	}
	if p.Within != nil {
		held = p.lent.Load() - more
	}
	if !p.node().Borrow(held, more) {
		p.repay(more)
		return false
	}
	return true
}

// giveBack undoes borrow.
func (p *Pool) giveBack(bytes int64) {
	if bytes > 0 {
		p.repay(bytes)
		p.node().Repay(bytes)
	}
}

//export goBorrow
func goBorrow(conn C.uintptr_t, held, more C.int64_t) C.int {
	c := cgo.Handle(conn).Value().(*Conn)
	select {
	case Grown <- struct{}{}:
	default:
	}
	if !c.reserved && c.access != System {
		return cBool(c.pool.borrow(int64(held), int64(more)))
	}
	if c.first {
		held = math.MinInt64
	}
	if !c.pool.lend(int64(held), int64(more)) {
		return 0
	}
	c.covered += int64(more)
	return 1
}

//export goRepay
func goRepay(conn C.uintptr_t, size C.int64_t) {
	if repaid.Add(int64(size)) >= releaseAfter {
		repaid.Store(0)
		ReleaseMemory()
	}
	c := cgo.Handle(conn).Value().(*Conn)
	covered := min(c.covered, int64(size))
	c.covered -= covered
	c.pool.repay(int64(size))
	c.pool.node().Repay(int64(size) - covered)
}

// Borrow takes from the connection's Pool for memory that its caller holds, up to so many bytes in all.
// A refusal is a Fault.
func (c *Conn) Borrow(bytes int64) bool {
	if bytes <= c.borrowed {
		return true
	}
	more := bytes + reserveStep - c.borrowed
	if !c.pool.borrow(c.borrowed, more) {
		c.fault = cmp.Or(c.fault, ErrNoMemory)
		return false
	}
	c.borrowed += more
	return true
}

// Repay gives all of that back.
func (c *Conn) Repay() {
	c.pool.giveBack(c.borrowed)
	c.borrowed = 0
}

//export goNoMemory
func goNoMemory(conn C.uintptr_t) {
	c := cgo.Handle(conn).Value().(*Conn)
	c.fault = cmp.Or(c.fault, ErrNoMemory)
}

// Shrink frees what the connection keeps only to be quicker.
func (c *Conn) Shrink() {
	c.forgetStatements()
	c.DropPages()
}

// Recover must follow a statement's error, once the statement is released. A limit can stop it
// anywhere: after it has taken effect, or half way through the work of a virtual table. SQLite does not
// undo all of that work, and FTS5 keeps state from it that would spoil the next write. So the
// transaction is rolled back if it has written, and virtual tables connect anew. A failure is a Fault.
func (c *Conn) Recover(err error) {
	e, ok := errors.AsType[*Error](err)
	switch {
	case !ok || c.fault != nil:
		return
	case e == ErrTimeLimit || e.Code == CodeNoMemory:
	case e != ErrImpatient && e.Code != CodeFull || !c.usesVirtualTables():
		return
	}
	if e == ErrTimeLimit || e != ErrImpatient && c.Writing() {
		c.Rollback()
	}
	defer c.pauseClock()()
	reloaded := c.reloadSchema()
	c.fault = cmp.Or(c.fault, reloaded)
}

// usesVirtualTables tells by the statements that they keep.
func (c *Conn) usesVirtualTables() bool { return int(C.fl_statements(c.c)) > len(c.statements) }
