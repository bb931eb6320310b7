package multiraft

import (
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft/health"
	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
)

// A node judges its own disk by the log's syncs, and tells its peers in every frame. Each verdict
// matters only by comparison: disks that share a controller or a storage network hiccup together,
// and then moving leaders helps nobody. So a node whose disk is shaky takes no leadership from
// another, and deposes none.

// diskWait returns how long the disk is known to have spent on the batch that is being written.
// A loop that is short of CPU hears late of any sync, but within a few rounds.
func (e *Engine) diskWait() time.Duration {
	const roundsToHear = 3
	if w := &e.writer; !w.idle() && e.counters.rounds-w.sealedIn >= roundsToHear {
		return e.now - w.sealedAt
	}
	return 0
}

// Checkpoints that fall behind are met in steps. With crowdedAt of its log waiting for them, a node
// takes over from no other that is in the same trouble. At shortAt it refuses writes. The rest is
// for what its leaders send, since dropping that would only add recoveries to the disks' work.
const crowdedAt, shortAt = 3.0 / 4, 15.0 / 16

func (e *Engine) logShort() bool { return e.log.Full(0) || e.logOwed() > shortAt }

func (e *Engine) watchLogRoom() {
	if !e.logShort() {
		e.health.NoteRoom(e.now)
	}
	switch {
	case !e.log.Full(0):
	case slices.ContainsFunc(e.dirty.groups, (*group).owesCheckpoint):
		e.health.Jam(e.now)
	default:
		// Being left alone would not help. What remains can be freed only once a leader has sent
		// the rest of a unit, or the news of a commit.
		e.health.Unjam()
	}
}

// owesCheckpoint reports whether the node can free some of g's entries by its own work.
func (g *group) owesCheckpoint() bool {
	f := g.file
	return !f.damaged && !g.frozen && (f.lastDelta > g.log.Base().Index || f.fed < g.applied)
}

func (e *Engine) shaky() bool   { return e.health.Shaky(e.now, e.diskWait()) }
func (e *Engine) slow() bool    { return e.health.Slow(e.now, e.diskWait()) }
func (e *Engine) failing() bool { return e.health.Failing(e.now, e.diskWait(), e.logShort()) }
func (e *Engine) stalled() bool { return e.health.Stalled(e.now, e.diskWait()) }

// stalledAlone reports whether this node's disk is stalled, and those of g's others are not shaky.
func (e *Engine) stalledAlone(g *group) bool {
	return e.stalled() && !slices.ContainsFunc(g.members, func(m member) bool {
		return m.peer != nil && m.reachable() && m.peer.flags&wire.FlagSlow != 0
	})
}

// doesBetter reports whether a follower's disk is sound. While this node's hangs, only a sync is
// proof: a disk with nothing to write cannot know that it would hang too.
func (e *Engine) doesBetter(m *member) bool {
	return m.soundDisk() && !(e.logShort() && m.peer.flags&wire.FlagCrowded != 0) &&
		(e.diskWait() <= health.HungSync || m.peer.syncedAt > e.writer.sealedAt+health.ShakySync)
}

func (e *Engine) diskFlags() wire.Flags {
	return wire.FlagStalled.If(e.stalled()) |
		wire.FlagSlow.If(e.slow() || e.shaky()) |
		wire.FlagJammed.If(e.health.Jammed(e.now)) |
		wire.FlagCrowded.If(e.logOwed() > crowdedAt) |
		wire.FlagFull.If(e.full.Load())
}
