package multiraft

import (
	"slices"
	"time"
)

// A node judges its own disk by the log's syncs, and tells its peers in every frame. Each verdict
// matters only by comparison: disks that share a controller or a storage network hiccup together,
// and then moving leaders helps nobody. So a node whose disk is shaky takes no leadership from
// another, and deposes none.

const (
	// A disk is shaky during a sync that takes shakySync, or after two slow ones in a row, and for
	// shakyFor after that.
	shakySync = 250 * time.Millisecond
	shakyFor  = time.Second

	// It is failing during a sync that takes hungSync, or after slowRun in a row that each took
	// slowSync. One that is merely busy has quick syncs in between. Its busy groups are then handed
	// over, which fails no call, and it is given none for slowFor.
	slowSync = 120 * time.Millisecond
	slowRun  = 5
	hungSync = 700 * time.Millisecond
	slowFor  = 10 * time.Second

	// It is stalled once a sync has taken stalledAfter. Followers then elect other leaders.
	stalledAfter = time.Second

	// jammedFor is how long a log that has dropped entries is left alone to make room. One that
	// stays full for fullTooLong is failing too.
	jammedFor   = time.Second
	fullTooLong = 2 * time.Second
)

type diskHealth struct {
	// slowSyncs counts the latest syncs in a row that were slow.
	slowSyncs                          int
	shakyUntil, slowUntil, jammedUntil time.Duration
	// stalledUntil bridges the moment between two writes that hang.
	stalledUntil time.Duration
	// roomAt is when the log last had room.
	roomAt time.Duration
}

// diskWait returns how long the disk is known to have spent on the batch that is being written.
// A loop that is short of CPU hears late of any sync, but within a few rounds.
func (e *Engine) diskWait() time.Duration {
	const roundsToHear = 3
	if w := &e.writer; !w.idle() && e.counters.rounds-w.sealedIn >= roundsToHear {
		return e.now - w.sealedAt
	}
	return 0
}

// noteSync is called as a sync ends.
func (e *Engine) noteSync() {
	h, took := &e.writer.health, e.diskWait()
	if h.slowSyncs++; took < slowSync {
		h.slowSyncs = 0
	}
	if h.slowSyncs > 1 || took > shakySync {
		h.shakyUntil = e.now + shakyFor
	}
	if h.slowSyncs >= slowRun || h.slowSyncs > 1 && took > hungSync {
		h.slowUntil = e.now + slowFor
	}
	if h.slowSyncs > 1 && took > stalledAfter {
		h.stalledUntil = e.now + stalledAfter
	}
}

func (e *Engine) watchLogRoom() {
	switch h := &e.writer.health; {
	case !e.log.Full(0):
		h.roomAt = e.now
	case slices.ContainsFunc(e.dirty.groups, (*group).owesCheckpoint):
		h.jammedUntil = e.now + jammedFor
	default:
		// Being left alone would not help. What remains can be freed only once a leader has sent
		// the rest of a unit, or the news of a commit.
		h.jammedUntil = 0
	}
}

// owesCheckpoint reports whether the node can free some of g's entries by its own work.
func (g *group) owesCheckpoint() bool {
	f := g.file
	return !f.damaged && !g.frozen && (f.lastDelta > g.log.Base().Index || f.fed < g.applied)
}

func (e *Engine) shaky() bool {
	return e.diskWait() > shakySync || e.now < e.writer.health.shakyUntil
}

// slow reports whether the node should be given no leaderships.
func (e *Engine) slow() bool { return e.diskWait() > hungSync || e.now < e.writer.health.slowUntil }

// failing reports whether it should give away those of its busy groups.
func (e *Engine) failing() bool {
	h := &e.writer.health
	return e.diskWait() > hungSync || h.slowSyncs > 0 && e.slow() ||
		e.log.Full(0) && e.now-h.roomAt > fullTooLong
}

func (e *Engine) stalled() bool {
	return e.diskWait() > stalledAfter || e.now < e.writer.health.stalledUntil
}

// stalledAlone reports whether this node's disk is stalled, and those of g's others are not shaky.
func (e *Engine) stalledAlone(g *group) bool {
	return e.stalled() && !slices.ContainsFunc(g.members, func(m member) bool {
		return m.peer != nil && m.reachable() && m.peer.flags&flagSlow != 0
	})
}

// doesBetter reports whether a follower's disk is sound. While this node's hangs, only a sync is
// proof: a disk with nothing to write cannot know that it would hang too.
func (e *Engine) doesBetter(m *member) bool {
	return m.soundDisk() &&
		(e.diskWait() <= hungSync || m.peer.syncedAt > e.writer.sealedAt+shakySync)
}

func (e *Engine) diskFlags() flags {
	return flagStalled*flags(bit(e.stalled())) |
		flagSlow*flags(bit(e.slow() || e.shaky())) |
		flagJammed*flags(bit(e.now < e.writer.health.jammedUntil)) |
		flagFull*flags(bit(e.full.Load()))
}
