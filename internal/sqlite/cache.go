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
}

var sqlSeed = maphash.MakeSeed()

func hashSQL(sql []byte) uint32 { return uint32(maphash.Bytes(sqlSeed, sql)) }

func (cache statementCache) find(sql []byte) *Stmt {
	if len(sql) > maxCachedSQL {
		return nil
	}
	hash := hashSQL(sql)
	for i := range cache {
		if e := &cache[i]; e.hash == hash && e.stmt.sql == string(sql) {
			e.recent = true
			return e.stmt
		}
	}
	return nil
}

func (c *Conn) keep(sql []byte, s *Stmt) {
	s.sql, s.cached = string(sql), true
	entry := cacheEntry{stmt: s, hash: hashSQL(sql)}
	if len(c.statements) < maxCachedStatements {
		c.statements = append(c.statements, entry)
		return
	}
	evicted := &c.statements[rand.IntN(len(c.statements))]
	C.fl_finalize(c.c, evicted.stmt.s)
	*evicted = entry
}

func (c *Conn) forgetStatements() {
	for _, e := range c.statements {
		C.fl_finalize(c.c, e.stmt.s)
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
		if s := e.stmt; e.recent {
			prefetch.Slice(s.footprint)
			prefetch.Slice(s.Memo)
			prefetch.Slice(unsafe.Slice(unsafe.StringData(s.sql), len(s.sql)))
		}
	}
	for i := range c.statements {
		if e := &c.statements[i]; e.recent {
			e.recent = false
			prefetch.Spans(e.stmt.footprint)
		}
	}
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
