package wal

import (
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/multiraft/health"
	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
)

// A node judges its own disk by the log's syncs, and tells its peers in every frame. Each verdict
// matters only by comparison: disks that share a controller or a storage network hiccup together,
// and then moving leaders helps nobody. So a node whose disk is unstable takes no leadership from
// another, and deposes none. Package health defines the verdicts.

// wait returns how long the disk is known to have spent on the batch that is being written.
// A loop that is short of CPU hears late of any sync, but within a few rounds.
func (w *Writer) wait() time.Duration {
	const roundsToHear = 3
	if w.readsHang {
		return disk.ReadHangsAfter
	}
	if !w.Idle() && w.loop.Rounds()-w.sealedIn >= roundsToHear {
		return w.loop.Since(w.sealedAt)
	}
	return 0
}

// SetReadsHang has the disk judged as if a sync hung, for as long as its reads do.
func (w *Writer) SetReadsHang(hang bool) { w.readsHang = hang }

// Excuse keeps a pause of the process from counting against the disk.
func (w *Writer) Excuse(pause time.Duration) { w.sealedAt += pause }

// Unstable is [health.Disk.Unstable].
func (w *Writer) Unstable() bool { return w.health.Unstable(w.loop.Now(), w.wait()) }

// Slow is [health.Disk.Slow].
func (w *Writer) Slow() bool { return w.health.Slow(w.loop.Now(), w.wait()) }

// HighLatency is [health.Disk.HighLatency].
func (w *Writer) HighLatency() bool { return w.health.HighLatency() }

// Failing is [health.Disk.Failing].
func (w *Writer) Failing() bool { return w.health.Failing(w.loop.Now(), w.wait(), w.short()) }

// Stuck is [health.Disk.Stuck].
func (w *Writer) Stuck() bool { return w.health.Stuck(w.loop.Now(), w.short()) }

// Stalled is [health.Disk.Stalled].
func (w *Writer) Stalled() bool { return w.health.Stalled(w.loop.Now(), w.wait()) }

// Hung reports whether a sync has taken so long that no new replica should wait for this disk.
func (w *Writer) Hung() bool { return w.wait() > 10*time.Second }

// OutdoneBy reports whether a peer with a sound disk would do better than this node. says and
// syncedAt describe the peer. While this disk hangs, only a sync is proof: a disk with nothing to
// write cannot know that it would hang too.
func (w *Writer) OutdoneBy(says func(wire.Flags) bool, syncedAt time.Duration) bool {
	switch {
	case w.short() && says(wire.FlagCrowded):
		return false
	case w.wait() > health.HungSync:
		return syncedAt > w.sealedAt+health.UnstableSync
	}
	// A disk that is merely slow under this load gains nothing from one that would be so too.
	return w.short() || w.space.Full() || !says(wire.FlagSaturated)
}

// Flags returns what the peers are told.
func (w *Writer) Flags() wire.Flags {
	return wire.FlagStalled.If(w.Stalled()) |
		wire.FlagSlow.If(w.Slow() || w.Unstable()) |
		wire.FlagSaturated.If(w.health.Relapsed(w.loop.Now())) |
		wire.FlagLogFull.If(w.health.LogFull(w.loop.Now())) |
		wire.FlagCrowded.If(w.owedShare() > overdueAt) |
		wire.FlagLogLow.If(w.OutOfRoom()) |
		wire.FlagFull.If(w.space.Full())
}
