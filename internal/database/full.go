package database

import (
	"encoding/binary"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// A full disk takes the writes that make no file larger, and only running one shows whether it does. Undoing it costs
// the connection, with its statements and its index of keys: over a millisecond. So a database remembers the kinds of
// call that it has undone, and refuses others like them without running them. Calls of any other kind are tried.

const (
	// A node tries one call of a remembered kind in each retrialGap all the same, so a quiet one tries them all.
	// It saves up for no more than retrialBurst.
	retrialGap, retrialBurst = 50 * time.Millisecond, 10
	// A database remembers maxUndoneKinds, and then begins anew.
	maxUndoneKinds = 64
	// A kind is told by so many bytes of each of its first statements.
	kindBytes, kindStatements = 512, 32
)

// undoneKinds are the calls that have been undone since the disk became full, by kind.
type undoneKinds map[uint64]undoneCall

type undoneCall struct {
	size      int    // of its body
	freePages uint32 // that the database had
}

// kind identifies the loaded call by its statements, whatever their values.
func (x *executor) kind(j *job) uint64 {
	var kind uint64
	if j.Key != "" { // which is stored, and may alone make the file larger
		kind = 1
	}
	left := kindStatements
	add := func(s *hrana.Stmt) {
		if left--; left >= 0 {
			kind = xxh3.HashStringSeed(sqltext.Redact(string(s.SQL[:min(len(s.SQL), kindBytes)])), kind+uint64(s.SQLID))
		}
	}
	for i := range x.pipeline.Requests {
		r := &x.pipeline.Requests[i]
		add(&r.Stmt)
		for k := range r.Steps {
			add(&r.Steps[k].Stmt)
		}
	}
	return kind
}

// freePages returns what SQLite's header counts, or zero if that cannot be read.
func (t *tenant) freePages() uint32 {
	const offset = 36
	var count [4]byte
	if _, err := t.head.ReadAt(count[:], offset); err != nil {
		return 0
	}
	return binary.BigEndian.Uint32(count[:])
}

// noteUndone remembers a call that a full disk could not take, once it has been undone.
func (t *tenant) noteUndone(x *executor, j *job) {
	if t.undone == nil || len(t.undone) >= maxUndoneKinds {
		t.undone = undoneKinds{}
	}
	t.undone[x.kind(j)] = undoneCall{len(j.Body), t.freePages()}
}

// foreseeGrowth returns the refusal of a call that would most likely only be undone.
func (t *tenant) foreseeGrowth(x *executor, j *job) error {
	if t.undone == nil {
		return nil
	}
	if t.leadership.Admit(true) != multiraft.ErrDiskFull {
		t.undone = nil
		return nil
	}
	kind := x.kind(j)
	before, known := t.undone[kind]
	if !known || len(j.Body) < before.size/2 {
		return nil
	}
	if t.freePages() > before.freePages || t.m.retrials.take(t.m.now()) {
		delete(t.undone, kind)
		return nil
	}
	return multiraft.ErrDiskFull
}

// retrials paces a node's tries of remembered kinds.
type retrials struct{ paidUntil atomic.Int64 }

func (r *retrials) take(now time.Duration) bool {
	paid := r.paidUntil.Load()
	next := max(time.Duration(paid), now) + retrialGap
	return next <= now+retrialBurst*retrialGap && r.paidUntil.CompareAndSwap(paid, int64(next))
}
