package sim

import (
	"slices"
	"syscall"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

// A group that has been hurt or doomed is judged by what is left of it. While that is a majority of
// its voters and one sound file, it has to go on. A replica without a usable file still votes and
// logs, and what it gives up or skips must be on the others.

// hasSoundMajority reports whether that is left without a node, which may be nil.
func (w *world) hasSoundMajority(db *database, without *node) bool {
	config := w.latestConfig(db)
	voters := map[uint64]bool{}
	var hasFile bool
	var inSoundFile, inRuinedFile uint64
	for _, n := range w.nodes {
		s, ok := n.status(db)
		if !ok {
			continue
		}
		ruined := s.Damaged || db.rotten[n.index]
		if ruined {
			inRuinedFile = max(inRuinedFile, db.fileHad[n.index])
		}
		// One with an older configuration may count on voters that are lost.
		if m := config.Member(s.Replica); m == nil || m.Learner || s.Config.Index != config.Index ||
			n == without || n.forgetful || n.hasBroken(db, s.Replica) {
			continue
		}
		if voters[s.Replica] = true; !ruined {
			hasFile, inSoundFile = true, max(inSoundFile, s.Applied)
		}
	}
	// What a file had taken in before it was ruined may be in no log any more.
	return config.Quorum(func(m multiraft.Member) bool { return voters[m.Replica] }) && hasFile && inSoundFile >= inRuinedFile
}

// awaitSoundMajority requires a write of a group for as long as it has a sound majority, and reports
// whether one was acknowledged.
func (w *world) awaitSoundMajority(db *database, without *node) (written bool) {
	sound := func() bool {
		return db.founded && !db.dying && !db.gone && w.hasSoundMajority(db, without)
	}
	w.drainBacklog(db)
	owed := sound()
	w.insist(db.name+" takes no write, though it has a sound majority", func() {
		owed = sound()
		w.request(db, call{write: true, size: 1, done: func(err error) {
			written = written || err == nil
		}})
	}, func() bool { return written || !owed })
	return written && sound()
}

// reprieve holds each doomed group that still has a sound majority to all that the others owe.
func (w *world) reprieve() {
	if w.anyDoomed() {
		w.run(3 * time.Second) // for the nodes to find out what they have lost
	}
	for _, db := range w.databases {
		if db.doomed && w.awaitSoundMajority(db, nil) {
			db.doomed = false
			w.mark("doomed group went on")
		}
	}
}

// besiege has faults outlast the storm, one after another on the replicas of one group. The first
// can keep no file, and so comes to skip entries or give them up. The second goes away. In the end the
// third is left sick or loses its disk, and the group depends on the other two.
func (w *world) besiege() {
	db := w.databases[0]
	holders := slices.DeleteFunc(w.someNodes(len(w.nodes)), func(n *node) bool {
		_, held := n.status(db)
		return !held
	})
	if len(holders) < 3 {
		return
	}
	first, second, third := holders[0], holders[1], holders[2]
	w.tracef("fate picks %s, %s and %s", first.name, second.name, third.name)
	later := func(delay time.Duration, fault func()) {
		w.after(delay, func() {
			if w.now < w.calmAt && w.sheltered == nil {
				fault()
			}
		})
	}
	if w.oneIn(2) {
		first.failure = &failure{needMedium, db.dir(), syscall.EIO}
	} else {
		first.fill(pick[int64](w.rng, 10<<10, 24<<10))
		later(2*time.Second, func() { w.fileSize += 80 << 10 })
	}
	away := 5*time.Second + w.around(time.Second)
	if w.oneIn(2) {
		later(away-w.around(2*time.Second), func() { second.stalled = true })
	}
	later(away, func() {
		second.crash(w.oneIn(2))
		second.stalled = false
		if !w.oneIn(4) { // a new leader can answer nothing until it has committed an entry
			third.crash(false)
			third.boot()
		}
	})
	later(w.calmAt-w.now-time.Millisecond, func() {
		if w.reckless && w.mayLose(third, w.databases...) {
			third.replaceDisk(disk.NewMem(w.rng))
			w.mark("disk lost beside a replica without a file")
		} else {
			third.crash(w.oneIn(2))
			w.stricken = third
		}
	})
}
