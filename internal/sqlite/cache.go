package sqlite

// #include "lent.h"
import "C"

import (
	"hash/maphash"
	"math/rand/v2"
	"unsafe"

	"github.com/flotilla-db/flotilla/internal/prefetch"
)

// A connection keeps this many statements, of up to this length and this size when compiled, which
// views and triggers can make far larger. One more evicts one at random.
const (
	maxCachedStatements = 64
	maxCachedSQL        = 8 << 10
	maxCachedMemory     = 512 << 10
)

// A statementCache is searched from end to end, which for so few is quicker than a cold map.
type statementCache []cacheEntry

type cacheEntry struct {
	stmt   *Stmt
	hash   uint32 // of stmt.sql
	recent bool   // used since the last Prefetch
	warm   bool   // or fetched by that
}

var sqlSeed = maphash.MakeSeed()

func hashSQL(sql []byte) uint32 { return uint32(maphash.Bytes(sqlSeed, sql)) }

func (cache statementCache) find(sql []byte) *Stmt {
	if len(sql) > maxCachedSQL {
		return nil
	}
	hash := hashSQL(sql)
	for i := range cache {
		e := &cache[i]
		if e.hash != hash {
			continue
		}
		if !e.warm { // as with each next call of a transaction
			prefetch.Value(e.stmt)
			e.stmt.prefetchParts()
			prefetch.Spans(e.stmt.footprint)
		}
		if e.stmt.sql == string(sql) {
			e.recent, e.warm = true, true
			return e.stmt
		}
	}
	return nil
}

func (c *Conn) keep(sql []byte, s *Stmt) {
	s.sql, s.cached, s.inUse = string(sql), true, true
	entry := cacheEntry{stmt: s, hash: hashSQL(sql)}
	if len(c.statements) < maxCachedStatements {
		c.statements = append(c.statements, entry)
		return
	}
	evicted := &c.statements[rand.IntN(len(c.statements))]
	evicted.stmt.uncache()
	*evicted = entry
}

// uncache leaves a statement that is in use to its Release. Starting it may run others, and those may evict it.
func (s *Stmt) uncache() {
	if s.cached = false; !s.inUse {
		C.fl_finalize(s.conn.c, s.s)
	}
}

func (c *Conn) forgetStatements() {
	for _, e := range c.statements {
		e.stmt.uncache()
	}
	clear(c.statements)
	c.statements = c.statements[:0]
}

// DropPages frees the cached pages, but for those that an open transaction has changed. The next
// connection on this thread gets their memory while it is still in the processor's cache. Pages that
// are lent stay, unless the Lender wants them.
func (c *Conn) DropPages() {
	l := c.c.lent
	if l != nil {
		c.giveBack(c.lender.Wanted(uint64(regularSlots(l))))
	}
	if l == nil || l.has_rest != 0 {
		C.fl_drop_pages(c.c)
	}
}

// Prefetch is worth calling after a pause. It readies the connection, and the statements that were
// used since it was last called.
func (c *Conn) Prefetch() {
	prefetch.Slice(c.statements)
	prefetch.Value(c.c)
	prefetch.Slice(c.args[:min(cap(c.args), 128)])
	prefetch.Slice(c.footprint)
	for _, e := range c.statements {
		if e.recent {
			prefetch.Value(e.stmt)
		}
	}
	if c.c.lent != nil {
		slotTable(c.c.lent).Fetch()
		defer beginVisit(c.c.lent)
	}
	prefetch.Spans(c.footprint)
	for _, e := range c.statements {
		if e.recent {
			e.stmt.prefetchParts()
		}
	}
	for i := range c.statements {
		e := &c.statements[i]
		if e.warm, e.recent = e.recent, false; e.warm {
			prefetch.Spans(e.stmt.footprint)
		}
	}
}

func (s *Stmt) prefetchParts() {
	prefetch.Slice(s.footprint)
	prefetch.Slice(s.Memo)
	prefetch.Slice(unsafe.Slice(unsafe.StringData(s.sql), len(s.sql)))
}

// spansOf returns the parts of a footprint that are worth a prefetch. Of the largest little is read.
func spansOf(made *C.fl_footprint) (spans []prefetch.Span) {
	const largest = 4096
	for _, a := range made.at[:made.count] {
		if a.size <= largest {
			spans = append(spans, prefetch.Span{Addr: uintptr(a.address), Size: uintptr(a.size)})
		}
	}
	return spans
}
