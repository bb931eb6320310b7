package multiraft

import (
	"errors"
	"time"
)

// diskWatchdog finds a disk that hangs while nothing is waiting for a sync.
type diskWatchdog struct {
	n *node
	// probeAt is when probe next looks, and probeSyncs how many syncs it saw the last time.
	probeAt    time.Duration
	probeSyncs uint64
	// readsHang is [Options.ReadsHang].
	readsHang func(now time.Duration) bool
}

var errReadsHang = errors.New("a read has not returned for seconds; this node counts as down until it does")

// probe starts a sync if a call is held up while nothing else syncs. A disk that hangs
// altogether is found much sooner by that than by its reads.
func (w *diskWatchdog) probe() {
	const every = 500 * time.Millisecond
	if w.n.loop.Now() < w.probeAt {
		return
	}
	before := w.probeSyncs
	w.probeAt, w.probeSyncs = w.n.loop.Now()+every, w.n.wal.Totals().Syncs
	if w.probeSyncs != before || !w.n.wal.Idle() || !w.n.serving() || w.n.wal.LogLow() {
		return
	}
	w.n.eachDirty(func(g *group) {
		if l := g.lead; l != nil && l.proposer != nil && l.proposer.lingers() {
			w.n.wal.SyncSoon()
		}
	})
}

func (w *diskWatchdog) watchReads() {
	hang := w.readsHang != nil && w.readsHang(w.n.loop.Now())
	if w.n.wal.SetReadsHang(hang); hang {
		w.n.loop.Fail("reading the disk", errReadsHang)
	}
}
