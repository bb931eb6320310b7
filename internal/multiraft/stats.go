package multiraft

import (
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft/codec"
	"github.com/flotilla-db/flotilla/internal/multiraft/rate"
	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
)

// Status is one replica's own view of its group. Asking for it wakes nothing.
type Status struct {
	Group, Replica uint64
	Config         Config
	// Leader is the node that is believed to lead, or empty.
	Leader        string
	Leading       bool
	Term, Applied uint64
	// Size is that of the file, which may trail the latest writes by a few seconds.
	Size    int64
	Damaged bool
	// Unpublished says that the replica does not know whether its group's creation succeeded.
	Unpublished bool
	// Lost names the nodes that are members in Config, but known not to have their replica.
	Lost []string
	// Load is the recent calls per second, at the leader.
	Load float64
}

// Stats sums up a node.
type Stats struct {
	Replicas, Leaders, Awake int
	// Leaderless counts replicas that know no leader, and Unavailable those that cannot reach a
	// quorum. AtRisk counts the groups led here that have fewer working voters than they want.
	Leaderless, Unavailable, AtRisk, Damaged int

	// Recovering counts replicas that are being brought level or wait to be, and RecoveryBytes
	// what they still lack. RecoveredBytes is all that has been pulled since the start.
	Recovering     int
	RecoveryBytes  int64
	RecoveredBytes uint64
	// RecoveryLeft estimates the time that they will take at the recent rate.
	RecoveryLeft time.Duration
	// Replaying counts files that are behind their log, and Backlog groups waiting to be woken.
	Replaying, Backlog int

	// LogBytes is the part of the log that is in use, LogDiskBytes all its segments, and LogLimit the
	// bound on those.
	LogBytes, LogDiskBytes, LogLimit int64
	// SpilledBytes is what groups that are stuck keep beside those.
	SpilledBytes int64

	PendingBytes, DiskFree       int64
	DiskFull, DiskSlow           bool
	LogSyncs, LogEntries, Rounds uint64
	// Elections counts the leaderships won for want of a leader, Handovers those given by one.
	Elections, Handovers uint64
	// LogSyncTime is the time that all those syncs took, as the loop saw it.
	LogSyncTime time.Duration
	// Load is the sum of Status.Load.
	Load float64
	// Busy says that this node or a peer serves enough writes for background work to hold back.
	Busy bool
}

type counters struct {
	rounds, logSyncs, logEntries, recoveredBytes uint64
	elections, handovers                         uint64
	logSyncTime                                  time.Duration
	recovery                                     rate.Meter

	// writers counts the groups with a client's entry in the current window, which ends at
	// windowEnd; lastWriters is the count of the one before.
	writers, lastWriters int
	windowEnd            time.Duration

	// calls counts those that this node has run in the current window.
	calls uint64
	usage wire.Usage

	// changes counts events that may have changed census, which is current as of censusAt.
	changes, censusAt uint64
	census            Stats
}

const writerWindow = 4 * tick

// note counts a client's entry.
func (c *counters) note(g *group, now time.Duration) {
	if g.wroteAt < c.windowEnd-writerWindow {
		c.writers++
	}
	g.wroteAt, g.activeAt = now, now
}

func (c *counters) tick(now time.Duration) {
	if now >= c.windowEnd {
		elapsed := now - c.windowEnd + writerWindow
		c.usage.Calls, c.calls = c.calls*uint64(time.Second)/uint64(elapsed), 0
		c.lastWriters, c.writers, c.windowEnd = c.writers, 0, now+writerWindow
	}
}

func (c *counters) recovered(now time.Duration, bytes int) {
	c.recoveredBytes += uint64(bytes)
	c.recovery.Add(now, float64(bytes))
}

// busy reports whether so many groups are being written that batching them pays.
func (c *counters) busy() bool { return c.lastWriters >= 16 }

// Status returns this node's view of a group, if it has a replica.
func (e *Engine) Status(id uint64) (Status, bool) {
	if g := e.groups[id]; g != nil {
		return e.status(g), true
	}
	return Status{}, false
}

// Groups returns the status of every replica.
func (e *Engine) Groups() []Status {
	statuses := make([]Status, len(e.all.groups))
	for i, g := range e.all.groups {
		statuses[i] = e.status(g)
	}
	return statuses
}

func (e *Engine) status(g *group) Status {
	s := Status{
		Group: g.id, Replica: g.replica, Config: g.config,
		Leading: g.lead != nil, Term: g.hard.Term, Applied: g.applied,
		Size: g.file.flushedVersion.Size, Damaged: g.file.damaged || g.broken,
		Unpublished: g.file.unpublished,
	}
	for i := range g.members {
		if m := &g.members[i]; m.lost() {
			s.Lost = append(s.Lost, m.Node)
		}
	}
	if g.lead != nil {
		s.Leader, s.Load = e.name, g.lead.load.Value(e.now)
	} else if p := e.leaderOf(g); p != nil {
		s.Leader = p.name
	}
	return s
}

// Stats sums the node up. It looks at quiet groups only if something has changed since last time.
func (e *Engine) Stats() Stats {
	c := &e.counters
	if c.changes != c.censusAt {
		c.census, c.censusAt = e.census(), c.changes
	}
	s := c.census
	s.Replicas, s.Awake, s.Backlog = len(e.all.groups), len(e.awake.groups), len(e.backlog)
	s.LogBytes, s.PendingBytes, s.DiskFree = e.log.Size(), e.files.pending, e.files.free
	s.LogDiskBytes, s.LogLimit = e.log.DiskSize(), e.log.MaxSize()
	s.SpilledBytes = e.log.SpilledSize()
	s.DiskFull, s.DiskSlow, s.Busy = e.full.Load(), e.slow(), e.cellBusy()
	s.LogSyncs, s.LogEntries = c.logSyncs, c.logEntries
	s.Elections, s.Handovers = c.elections, c.handovers
	s.Rounds, s.LogSyncTime = c.rounds, c.logSyncTime
	for _, g := range e.dirty.groups {
		s.Replaying += int(bit(!g.file.damaged && g.file.fed < g.applied))
		if g.lead != nil {
			s.Load += g.lead.load.Value(e.now)
		}
	}
	s.Recovering, s.RecoveredBytes = len(e.recoveries.byGroup), c.recoveredBytes
	for _, r := range e.recoveries.byGroup {
		s.RecoveryBytes += r.left
	}
	if speed := c.recovery.Value(e.now); speed >= 1 {
		seconds := min(float64(s.RecoveryBytes)/speed, 1e6)
		s.RecoveryLeft = time.Duration(seconds * float64(time.Second))
	}
	return s
}

func (e *Engine) census() (s Stats) {
	for _, g := range e.all.groups {
		s.Damaged += int(bit(g.file.damaged || g.broken))
		s.Unavailable += int(bit(!g.hasQuorum((*member).reachable)))
		if g.lead == nil {
			s.Leaderless += int(bit(e.leaderOf(g) == nil))
			continue
		}
		s.Leaders++
		working := 0
		for i := range g.members {
			m := &g.members[i]
			working += int(bit(!m.Learner && m.healthy() && !m.absent && !m.damaged))
		}
		s.AtRisk += int(bit(working < len(g.config.Want)))
	}
	return s
}

// bit counts a truth value.
func bit(set bool) uint64 { return codec.Bit(set) }
