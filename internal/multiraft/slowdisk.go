package multiraft

import (
	"errors"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft/peers"
	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
)

// probeDisk starts a sync if a call is held up while nothing else syncs. A disk that hangs
// altogether is found much sooner by that than by its reads.
func (e *Engine) probeDisk() {
	const every = 500 * time.Millisecond
	if e.loop.Now() < e.probeAt {
		return
	}
	before := e.probeSyncs
	e.probeAt, e.probeSyncs = e.loop.Now()+every, e.wal.Totals().Syncs
	if e.probeSyncs != before || !e.wal.Idle() || !e.serving() || e.wal.Scarce() {
		return
	}
	e.eachDirty(func(g *group) {
		if l := g.lead; l != nil && l.proposer != nil && l.proposer.lingers() {
			e.wal.SyncSoon()
		}
	})
}

var errReadsHang = errors.New("a read has not returned for seconds; this node counts as down until it does")

func (e *Engine) watchReads() {
	hang := e.readsHang != nil && e.readsHang(e.loop.Now())
	if e.wal.SetReadsHang(hang); hang {
		e.loop.Fail("reading the disk", errReadsHang)
	}
}

// spareSlowDisk asks the leaders of a busy cell to do without this node while its disk alone is slow.
// Each of its late answers has them send heartbeats and repeat entries, just when they need their CPU
// for the groups that it has handed over. If others are slow too, catching up would only add to that.
func (e *Engine) spareSlowDisk() {
	ailing := func(p *peers.Peer) bool { return p.View().Reachable && p.Says(wire.FlagSlow|wire.FlagStrained) }
	if e.wal.Lags() && e.load.CellBusy() && !slices.ContainsFunc(e.peers.All(), ailing) {
		e.wal.Jam()
	}
}
