package sim

import (
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// A node may start without its disk, as when a volume is not mounted, or the wrong snapshot is.
// Nothing is destroyed by that, so once the real disks are back no group has any excuse. Only what
// a group has meanwhile put on the stand-in counts as lost.

// volume is a disk, and what the checkers know of the identity on it.
type volume struct {
	disk *disk.Mem
	// incarnation is the one that the node last had on it. While forgetful, the disk has lost
	// something of that one's, and only then may the node take a new one.
	incarnation uint64
	forgetful   bool
	// checked says that it has been admitted since it was last replaced.
	checked bool
	// withinBudget says that it has just been restored as the rule allows, and has yet to say where it stands.
	// old is its incarnation, if that turned out to be before a position that had counted.
	withinBudget bool
	old          uint64
	// tails are the replicas that had uncommitted entries when the node found two disks restored together, with the last of those.
	// Until that is committed, the replica is set aside rather than give one up.
	tails map[replicaID]uint64
	// hasKeepers says that its last frame listed some.
	hasKeepers bool
	// logRotted is set once a bit has flipped in its log, and so perhaps in its backup.
	logRotted bool
	// served are the replicas that have spoken to their groups.
	served []replicaID
	// robbed are the replicas' directories that a fault has removed, and from which the node itself has
	// removed nothing since. A power loss can bring back their hashes alone, which are no copy.
	robbed []string
}

// unmounted is a node's real disk, while the node runs on a stand-in.
type unmounted struct {
	volume
	// replicas are the databases of which a new identity has been given one on the stand-in.
	replicas []*database
	// superseded is set once a copy has spoken under the real identity. Nobody could tell the two
	// apart, so the copy is the real one from then on.
	superseded bool
}

// unmount has the node's next start find another disk in place of its own.
func (n *node) unmount(standIn *disk.Mem) {
	n.crash(n.w.oneIn(2))
	n.makeRoom()
	n.real = &unmounted{volume: n.volume}
	n.disk, n.forgetful, n.checked = standIn, true, false
	n.served, n.robbed, n.withinBudget, n.hasKeepers, n.old = nil, nil, false, false, 0
	for _, db := range n.w.databases {
		db.hurt = true
	}
	n.w.tracef("%s has lost sight of its disk", n.name)
}

// remount brings the real disk back. The stand-in goes on existing, out of the node's sight.
func (n *node) remount() {
	w, real := n.w, n.real
	if real.superseded { // this was a rollback
		w.lose(n, w.databases...)
		w.strayDisks, n.real = append(w.strayDisks, real.disk), nil
		return
	}
	w.lose(n, real.replicas...)
	n.crash(w.oneIn(2))
	w.strayDisks = append(w.strayDisks, n.disk)
	n.volume, n.real, n.full = real.volume, nil, false
	w.unsettle(w.databases...)
	w.mark("real disk came back")
	n.boot()
}

// mayRemount reports whether every group can do without the stand-in.
func (n *node) mayRemount() bool {
	return n.real != nil && !slices.ContainsFunc(n.real.replicas, n.w.riskOf(n))
}

func (w *world) remountLater(n *node) {
	real := n.real
	w.repair(func() {
		switch {
		case n.real != real:
		case w.reckless || n.mayRemount():
			n.remount()
		default:
			w.remountLater(n)
		}
	})
}

// remountAll takes the stand-ins away, as far as it can in an order that costs no group its majority.
func (w *world) remountAll() {
	for w.anyUnmounted() && w.err == nil {
		w.healAllBut(nil)
		next := func() int { return slices.IndexFunc(w.nodes, (*node).mayRemount) }
		for try := 0; try < 20 && next() < 0; try++ {
			w.run(250 * time.Millisecond)
			w.eachLiving(func(db *database) { w.request(db, call{write: true, size: 1}) })
		}
		at := next()
		if at < 0 {
			at = slices.IndexFunc(w.nodes, func(n *node) bool { return n.real != nil })
		}
		w.nodes[at].remount()
	}
}

func (w *world) anyUnmounted() bool {
	return slices.ContainsFunc(w.nodes, func(n *node) bool { return n.real != nil })
}

func (w *world) startEmpty() func(*node) {
	return func(n *node) {
		if n.real == nil {
			n.unmount(disk.NewMem(w.rng))
			n.boot()
			w.remountLater(n)
		}
	}
}

// startOnOldDisk needs witnesses, as any rollback does.
func (w *world) startOnOldDisk() bool {
	n := w.victim()
	n.planBackup()
	return w.shelter(n, func() {
		if n.backup == nil || n.forgetful || slices.ContainsFunc(w.databases, n.isSoleVoter) {
			return
		}
		w.mark("started on an old disk")
		n.unmount(n.backup.Clone())
		n.disk.PowerLoss()
		n.restoredAt = w.now
		n.boot()
		w.remountLater(n)
	})
}

// crashLoop kills each of a node's processes soon after it has started, as a bad setting would.
func (w *world) crashLoop() func(*node) {
	starts, life := 2+w.rng.IntN(30), pick[time.Duration](w.rng, 0, 5, 100, 1000)*time.Millisecond
	if w.oneIn(40) {
		starts, life = manyStarts, pick(w.rng, 0, time.Millisecond)
		away := w.anyNode()
		w.cut(away, w.nodes...)
		w.after(3*time.Second, func() { w.repair(func() { w.mend(away, w.nodes...) }) })
	}
	return func(n *node) { n.crashLoop(starts, life) }
}

// manyStarts is more than any list of boots should hold.
const manyStarts = 1100

func (n *node) crashLoop(starts int, life time.Duration) {
	w := n.w
	var next func()
	next = func() {
		if n.startsLeft == 0 {
			return
		}
		n.crash(w.oneIn(8))
		n.boot()
		if n.startsLeft--; n.startsLeft > 0 {
			w.after(w.around(life), next)
		} else if starts == manyStarts {
			w.mark("over a thousand starts")
		}
	}
	if n.startsLeft == 0 {
		n.startsLeft = starts
		next()
	}
}
