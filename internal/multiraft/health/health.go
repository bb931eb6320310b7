// Package health owns a node's verdicts on its own disk, which it draws from the log's syncs.
//
// From mild to grave a disk is unstable, slow, failing or stalled. One hiccup never outlasts its sync
// as more than unstable. The package has no clock: now is the engine's time, and wait is how long the
// sync under way has taken so far.
package health

import "time"

const (
	// A disk is unstable during a sync that takes UnstableSync, or after two slow ones in a row, and for
	// unstableFor after that.
	UnstableSync = 250 * time.Millisecond
	unstableFor  = time.Second

	// It is failing during a sync that takes HungSync, or after slowRun in a row that each took
	// slowSync. One that is merely busy has quick syncs in between. Its busy groups are then handed
	// over, which fails no call, and it is given none for slowFor.
	slowSync = 120 * time.Millisecond
	slowRun  = 5
	HungSync = 700 * time.Millisecond
	slowFor  = 10 * time.Second

	// One that is slow again within relapseWithin was well only for being idle. For relapsedFor it
	// is then no better off than another that is slow.
	relapseWithin, relapsedFor = 30 * time.Second, 5 * time.Minute

	// It has high latency after slowRun in a row that each took highLatencySync. It is then too near to being slow
	// to take over the work that has made another so.
	highLatencySync = slowSync / 4

	// It is stalled once a sync has taken stalledAfter. Followers then elect other leaders.
	stalledAfter = time.Second

	// logFullFor is how long a log that has dropped entries is left alone to make room. One that
	// stays full for fullTooLong is failing too.
	logFullFor  = time.Second
	fullTooLong = 2 * time.Second
)

// Disk is the record of one disk. The zero value is a sound one.
type Disk struct {
	// slowSyncs counts the latest syncs in a row that were slow, and highLatencySyncs likewise.
	slowSyncs, highLatencySyncs            int
	unstableUntil, slowUntil, logFullUntil time.Duration
	// stalledUntil bridges the moment between two writes that hang.
	stalledUntil  time.Duration
	relapsedUntil time.Duration
	// roomAt is when the log last had room.
	roomAt time.Duration
}

// NoteSync is called as a sync ends.
func (d *Disk) NoteSync(now, took time.Duration) {
	if d.slowSyncs++; took < slowSync {
		d.slowSyncs = 0
	}
	if d.highLatencySyncs++; took < highLatencySync {
		d.highLatencySyncs = 0
	}
	if d.slowSyncs > 1 || took > UnstableSync {
		d.unstableUntil = now + unstableFor
	}
	if d.slowSyncs >= slowRun || d.slowSyncs > 1 && took > HungSync {
		if d.slowUntil != 0 && now >= d.slowUntil && now < d.slowUntil+relapseWithin {
			d.relapsedUntil = now + relapsedFor
		}
		d.slowUntil = now + slowFor
	}
	if d.slowSyncs > 1 && took > stalledAfter {
		d.stalledUntil = now + stalledAfter
	}
}

// NoteRoom is called while the log has room.
func (d *Disk) NoteRoom(now time.Duration) { d.roomAt = now }

// Jam asks for the log to be left alone for a while.
func (d *Disk) Jam(now time.Duration) { d.logFullUntil = now + logFullFor }

// Unjam takes that back.
func (d *Disk) Unjam() { d.logFullUntil = 0 }

// LogFull reports whether the node should be sent no entries.
func (d *Disk) LogFull(now time.Duration) bool { return now < d.logFullUntil }

// Unstable reports whether it is in no position to judge the disks of others.
func (d *Disk) Unstable(now, wait time.Duration) bool {
	return wait > UnstableSync || now < d.unstableUntil
}

// Slow reports whether it should be given no leaderships.
func (d *Disk) Slow(now, wait time.Duration) bool { return wait > HungSync || now < d.slowUntil }

// Relapsed reports whether it is likely to be slow again if it takes over from a slow one.
func (d *Disk) Relapsed(now time.Duration) bool { return now < d.relapsedUntil }

// HighLatency reports whether its latest syncs show it to have little to spare.
func (d *Disk) HighLatency() bool { return d.highLatencySyncs >= slowRun }

// Failing reports whether it should give away those of its busy groups.
func (d *Disk) Failing(now, wait time.Duration, logFull bool) bool {
	return wait > HungSync || d.slowSyncs > 0 && d.Slow(now, wait) || d.Stuck(now, logFull)
}

// Stuck reports whether its log has been full for longer than checkpoints should take.
func (d *Disk) Stuck(now time.Duration, logFull bool) bool {
	return logFull && now-d.roomAt > fullTooLong
}

// Stalled reports whether its followers should elect other leaders.
func (d *Disk) Stalled(now, wait time.Duration) bool {
	return wait > stalledAfter || now < d.stalledUntil
}
