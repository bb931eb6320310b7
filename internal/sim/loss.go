package sim

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/multiraft/datadir"
)

// Faults that destroy data are bounded by what is promised. A group that loses a majority may
// stop for good, so such a group is doomed: it is excused from progress unless it still has a sound
// majority (majority.go), and from nothing else.

// latestConfig returns the newest configuration that any running replica has applied.
func (w *world) latestConfig(db *database) (latest multiraft.Config) {
	for _, n := range w.nodes {
		if s, ok := n.status(db); ok && (latest.Members == nil || s.Config.Index > latest.Index) {
			latest = s.Config
		}
	}
	return latest
}

// survives reports whether db is sure to outlive the loss of all that n has of it.
func (w *world) survives(db *database, n *node) bool {
	config, voters := w.latestConfig(db), 0
	for _, m := range config.Members {
		at := w.node(m.Node)
		s, ok := at.status(db)
		switch {
		case m.Learner && at != n && (at.incarnation != m.Incarnation || at.hasBroken(db, m.Replica)):
			return false // it may be promoted all the same, and is then one lost voter of four
		case m.Learner:
			continue
		case !ok || s.Replica != m.Replica || s.Config.Index != config.Index,
			at != n && at.hasBroken(db, m.Replica):
			return false
		}
		voters++
	}
	for _, other := range w.nodes {
		if other != n && (other.forgetful || db.rotten[other.index]) {
			return false
		}
	}
	return db.founded && min(voters, w.replicas) >= 3 && db.tip.stamp >= db.unsettledAt &&
		slices.ContainsFunc(w.nodes, func(other *node) bool {
			return other != n && other.hasSynced(db, config)
		})
}

// hasSynced reports whether the node would know a configuration after a power loss. For the length of
// a sync, a group's third voter is one only in memory.
func (n *node) hasSynced(db *database, config multiraft.Config) bool {
	if s, ok := n.status(db); !ok || s.Config.Index != config.Index || config.Index == 0 {
		return ok && s.Config.Index == config.Index
	}
	stream, _ := n.readSynced(db)
	return stream != nil && max(stream.State().Commit, stream.Base().Index) >= config.Index
}

// unsettle notes that a replica has come back which its group may have been about to remove.
func (w *world) unsettle(databases ...*database) {
	for _, db := range databases {
		db.unsettledAt = len(db.versions)
	}
}

// riskOf returns whether losing what n has of a database might doom it.
func (w *world) riskOf(n *node) func(*database) bool {
	return func(db *database) bool { return !db.gone && !db.doomed && !w.survives(db, n) }
}

// mayLose reports whether the run allows n to lose its part of these databases, and records it.
func (w *world) mayLose(n *node, databases ...*database) bool {
	if !w.reckless && slices.ContainsFunc(databases, w.riskOf(n)) {
		return false
	}
	w.audit() // what is missing already is not this fault's doing
	w.lose(n, databases...)
	return true
}

func (w *world) lose(n *node, databases ...*database) {
	for _, db := range databases {
		if db.hurt = true; w.riskOf(n)(db) {
			db.doomed = true
			w.mark("group may have lost its majority")
		}
	}
	w.tracef("%s loses data", n.name)
}

// mayFindDamage allows for a log that has lost its last batch to rot, and so is behind its files.
func (n *node) mayFindDamage(db *database) bool {
	return db.rotten[n.index] && !n.hasRebuilt(db) || n.forgetful && n.running.afterRot
}

// strike notes that any of the files which the node now has of a database may be damaged or missing.
func (n *node) strike(db *database) {
	db.rotten[n.index] = true
	for _, name := range n.files(db.dir()) {
		db.struck[n.index] = include(db.struck[n.index], path.Dir(name))
	}
}

// hasRebuilt reports whether other files have taken the place of all that were struck.
func (n *node) hasRebuilt(db *database) bool {
	struck, files := db.struck[n.index], n.files(db.dir())
	return len(struck) > 0 && len(files) > 0 &&
		!slices.ContainsFunc(files, func(name string) bool { return slices.Contains(struck, path.Dir(name)) })
}

func (w *world) wipe() bool {
	n := w.victim()
	if w.sheltered != nil || !w.mayLose(n, w.databases...) {
		return false
	}
	n.replaceDisk(disk.NewMem(w.rng))
	w.repair(n.boot)
	return true
}

// giveUp is wipe, with an operator who tells those that are up that the disk is lost.
func (w *world) giveUp() bool {
	n := w.victim()
	if w.sheltered != nil || n.real != nil || !w.mayLose(n, w.databases...) {
		return false
	}
	lost := n.incarnation
	n.replaceDisk(disk.NewMem(w.rng))
	n.backup = nil
	for _, other := range w.nodes {
		other.confirmed = true
		other.call(func(p *process) { p.engine.Disown(n.name, lost, func(error) {}) })
	}
	w.repair(n.boot)
	return true
}

// loseLog leaves a node its files, which are then of no known version.
func (w *world) loseLog() bool {
	n := w.victim()
	if w.sheltered != nil || !w.mayLose(n, w.databases...) {
		return false
	}
	w.outage(n, false)
	n.removeLog()
	return true
}

func (n *node) removeLog() {
	n.forgetful = true
	if err := errors.Join(n.disk.RemoveAll(datadir.Log), n.disk.SyncDir(".")); err != nil {
		n.w.failf("bug: removing a log: %v", err)
	}
	n.w.reckonLosses()
}

func (n *node) replaceDisk(mem *disk.Mem) {
	n.crash(true)
	n.disk, n.forgetful, n.full, n.checked = mem, true, false, false
	n.served, n.robbed, n.withinBudget, n.hasKeepers, n.old = nil, nil, false, false, 0
	n.tails = nil
	n.w.reckonLosses()
}

// restore gives the node a snapshot of its disk, which has only what a power loss would have left.
func (n *node) restore(snapshot *disk.Mem) {
	snapshot.PowerLoss()
	n.replaceDisk(snapshot)
	n.restoredAt = n.w.now
}

// noteTails follows a node's warning that several disks were restored together.
func (n *node) noteTails() {
	restored := 0
	for _, other := range n.w.nodes {
		if other.restoredAt > 0 {
			restored++
		}
	}
	if restored < 2 {
		return // a false alarm excuses nothing
	}
	if n.tails == nil {
		n.tails = map[replicaID]uint64{}
	}
	for _, db := range n.w.databases {
		if s, ok := n.status(db); ok && s.LastIndex > s.Commit {
			n.tails[replicaID{db.id, s.Replica}] = s.LastIndex
		}
	}
}

// forgetTails takes out of [volume.tails] what is committed by now.
func (n *node) forgetTails() {
	for id, last := range n.tails {
		if s, ok := n.status(n.w.databases[id.group-1]); ok && s.Replica == id.replica && s.Commit >= last {
			delete(n.tails, id)
		}
	}
}

// heldTail reports whether a copy that is set aside is of a replica in [volume.tails].
func (n *node) heldTail(name string) bool {
	var number uint64
	var id replicaID
	_, err := fmt.Sscanf(name, "%d-%x-%d-", &number, &id.group, &id.replica)
	return err == nil && n.tails[id] > 0
}

// shelter runs a fault that only witnesses can detect. That is promised only if they can be
// reached, so for a while before and after, they are up and their links to n work.
func (w *world) shelter(n *node, fault func()) bool {
	unwatched := w.strangers && w.replicas == 1
	if w.sheltered != nil || unwatched || w.anyUnmounted() {
		return false
	}
	w.sheltered = n
	w.heal(w.nodes...)
	w.mend(n, w.nodes...)
	w.after(time.Second, func() {
		fault()
		w.after(2*time.Second, func() { w.sheltered = nil })
	})
	return true
}

// rollBack restores a copy of the disk that is anything from a moment to a run old.
func (w *world) rollBack() bool {
	n := w.victim()
	n.planBackup()
	return w.shelter(n, func() {
		if n.backup != nil && w.mayLose(n, w.databases...) {
			w.mark("disk rolled back")
			if n.restore(n.backup.Clone()); w.oneIn(3) {
				w.crashKeepers(n)
			}
			n.boot()
		}
	})
}

func (n *node) planBackup() {
	if w := n.w; n.backup == nil || w.oneIn(3) {
		w.after(w.around(500*time.Millisecond), n.takeBackup)
	}
}

// rotLog needs witnesses too, for it may hit the last batch.
func (w *world) rotLog() bool {
	n := w.victim()
	return w.shelter(n, func() {
		if !w.mayLose(n, w.databases...) {
			return
		}
		if n.flipBit("log/") {
			n.forgetful, n.logRotted, n.restoredAt = true, true, w.now
			w.reckonLosses()
		}
		if w.oneIn(2) {
			n.crash(false)
			n.boot()
		}
	})
}

func (w *world) rotFile() bool {
	n, db := w.victim(), w.anyDatabase()
	if _, ok := n.status(db); !ok || !w.mayLose(n, db) {
		return false
	}
	n.strike(db)
	w.reckonLosses()
	return n.flipBit(db.dir())
}

// loseFile removes a replica's file, its hashes or its whole directory while the node is down.
func (w *world) loseFile() bool {
	n, db := w.victim(), w.anyDatabase()
	if w.sheltered != nil || len(n.files(db.dir())) == 0 || !w.mayLose(n, db) {
		return false
	}
	n.strike(db)
	db.fileLost[n.index] = true
	w.reckonLosses()
	w.outage(n, false)
	if files := n.files(db.dir()); len(files) > 0 {
		name := pick(w.rng, files...)
		name = pick(w.rng, name, path.Dir(name))
		// The removal is not synced, so a power loss may bring a directory back without its hot file.
		db.hotLost[n.index] = db.hotLost[n.index] || path.Base(name) == "hot" ||
			slices.Contains(files, name+"/hot")
		return n.rob(name) == nil
	}
	return false
}

// rob removes a file or a directory behind the node's back.
func (n *node) rob(name string) error {
	if len(n.files(name+"/")) > 0 {
		n.robbed = include(n.robbed, name)
	}
	return n.disk.RemoveAll(name)
}

// dir is how the names of the database's directories begin.
func (db *database) dir() string { return fmt.Sprintf("db/%016x", db.id) }

func (n *node) files(prefix string) []string {
	return slices.DeleteFunc(n.disk.Files(), func(f string) bool {
		return !strings.HasPrefix(f, prefix)
	})
}

// flipBit damages a file whose path has the prefix, preferably where it holds something.
func (n *node) flipBit(prefix string) bool {
	w, files, quiet := n.w, n.files(prefix), n.disk.Clone() // reading it springs no trap
	for try := 0; try < 200 && len(files) > 0; try++ {
		name := pick(w.rng, files...)
		data, _ := disk.ReadFile(quiet, name)
		if at := w.rng.IntN(len(data) + 1); at < len(data) && (data[at] != 0 || try > 150) {
			w.tracef("%s rots at %s:%d", n.name, name, at)
			bit := int64(8*at + w.rng.IntN(8))
			// A log mends one bit by itself, so three in four take a neighbour along.
			if bit%4 != 0 && strings.HasPrefix(name, "log/") && n.disk.FlipBit(name, bit-1) != nil {
				return false
			}
			return n.disk.FlipBit(name, bit) == nil
		}
	}
	return false
}
