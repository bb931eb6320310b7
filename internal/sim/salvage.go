package sim

import (
	"context"
	"encoding/binary"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/multiraft/datadir"
	"github.com/flotilla-db/flotilla/internal/salvage"
)

// Whatever becomes of a group, each write that it has acknowledged must be on some disk in a form
// that salvage can read. Only two things end that: the database's deletion, and faults that have
// themselves destroyed every copy. Beside a replica without a file, it may take two disks: see split.go.

type replicaID struct{ group, replica uint64 }

// A find is a version of a database that salvage has made of one copy.
type find struct {
	replicaID
	version *version
	// index and term are those of the copy's last entry.
	index, term uint64
	// content has what was staged too.
	content string
}

// disks returns every disk that exists.
func (w *world) disks() []*disk.Mem {
	disks := slices.Clone(w.strayDisks)
	for _, n := range w.nodes {
		if disks = append(disks, n.current()); n.real != nil {
			disks = append(disks, n.real.disk)
		}
	}
	return disks
}

// current returns the node's disk, as it was left if its process has been struck dead.
func (n *node) current() *disk.Mem {
	if n.process != nil && n.process.wreck != nil {
		return n.process.wreck
	}
	return n.disk
}

// versionOf returns the version that has exactly this content, or nil.
func (db *database) versionOf(content []byte) *version {
	var stamp [stampSize]byte
	copy(stamp[:], content)
	i := binary.LittleEndian.Uint64(stamp[:])
	if i < uint64(len(db.versions)) && db.versions[i].isIn(content) {
		return db.versions[i]
	}
	return nil
}

// owed returns the version that must be salvageable, or nil.
func (h *history) owed() *version {
	db := h.db
	switch {
	case !db.founded || db.dying || db.gone:
		return nil
	case h.lost == nil, !h.lost.extends(h.tip) && !db.unsoundCopies:
		return h.tip
	case h.left.version == nil:
		return nil
	}
	return commonPart(h.left.version, h.tip)
}

// audit cuts the power of a copy of each disk, and salvages until it has found all that is owed.
func (w *world) audit() {
	var due []*history
	for _, db := range w.databases {
		// A group cannot know that the replica with which it replaces a sound one has rotted.
		if db.unsoundCopies && db.left.version != nil && db.mayDestroy(db.left.replica) {
			db.reckonLoss()
		}
		if v := db.owed(); v != nil && len(v.content) > 0 {
			due = append(due, db.history)
		}
	}
	var all []find
	for _, mem := range w.disks() {
		if len(due) == 0 {
			break
		}
		mem = mem.Clone()
		mem.PowerLoss()
		for _, f := range w.salvage(mem) {
			all = append(all, f)
			due = slices.DeleteFunc(due, func(h *history) bool {
				return h.db.id == f.group && f.version.extends(h.owed())
			})
		}
	}
	for _, h := range due {
		if h.joins(all) {
			w.mark("write joined from two disks")
			continue
		}
		w.failf("salvage: no disk has the acknowledged %v of %s", h.owed(), h.db.name)
	}
	w.mark("disks audited")
}

// reckonLosses follows a fault that has destroyed something. A group that can survive it owes as
// much as before.
func (w *world) reckonLosses() {
	for _, db := range w.databases {
		if db.doomed {
			db.reckonLoss()
		}
	}
}

// reckonLoss has a group owe what is left on the sound disks, of replicas that it has not replaced.
func (db *database) reckonLoss() {
	w, owed := db.w, db.owed()
	if !db.founded { // a founder that has answered may have lost its file since
		db.lost = db.tip
		db.unsoundCopies = db.unsoundCopies || slices.Contains(db.rotten[:], true)
	}
	if owed == nil {
		return
	}
	sound := slices.Clone(w.strayDisks)
	for _, n := range w.nodes {
		if db.rotten[n.index] || n.logRotted {
			db.unsoundCopies = true
			continue
		}
		if sound = append(sound, n.current()); n.real != nil {
			sound = append(sound, n.real.disk)
		}
	}
	db.lost, db.left = db.tip, find{}
	for _, mem := range sound {
		// A power loss may yet keep all or nothing of what is not synced.
		least := db.bestOf(w.salvage(mem.Synced()), owed)
		most := db.bestOf(w.salvage(mem.Clone()), owed)
		if least.version == nil || most.version == nil {
			continue
		}
		if least.version = commonPart(least.version, most.version); least.beats(db.left) {
			db.left = least
		}
	}
	if db.owed() != owed {
		w.mark("faults destroyed every copy of a write")
	}
}

func (f find) beats(other find) bool {
	return other.version == nil || f.version.depth > other.version.depth
}

// bestOf returns as much of a version as any find has, if there is one.
func (db *database) bestOf(finds []find, wanted *version) (best find) {
	for _, f := range finds {
		if f.group != db.id || db.mayDestroy(f.replica) {
			continue
		}
		if f.version = commonPart(f.version, wanted); f.beats(best) {
			best = f
		}
	}
	return best
}

// commonPart returns the latest version that both extend.
func commonPart(a, b *version) *version {
	for a != b {
		if a.depth < b.depth {
			a, b = b, a
		}
		a = a.parent
	}
	return a
}

// mayDestroy reports whether there is proof against a replica: the group to which it belongs has
// committed its removal or its own deletion, or was never created.
func (db *database) mayDestroy(replica uint64) bool {
	return db.gone || db.config.Deleted || db.config.Removed(replica)
}

var replicaDir = regexp.MustCompile(`(?:^|/)db/([0-9a-f]{16}-\d+)-`)

// ownerOfFile returns the replica that a file belongs to, in service or set aside.
func ownerOfFile(name string) (id replicaID, ok bool) {
	if m := replicaDir.FindStringSubmatch(name); m != nil {
		_, err := fmt.Sscanf(m[1], "%x-%d", &id.group, &id.replica)
		return id, err == nil
	}
	return id, false
}

// holds reports whether a replica is in service, or is about to be. It may be so without a file.
func (n *node) holds(id replicaID) bool {
	db := n.w.databases[id.group-1]
	if n.process != nil {
		s, _ := n.status(db)
		return s.Replica == id.replica
	}
	stream := n.syncedStream(db)
	if stream == nil {
		return false
	}
	base, _ := datadir.DecodeBase(stream.Base().Data)
	return base.Replica == id.replica
}

// checkRemoval lets the last files of a replica go only with proof.
func (p *process) checkRemoval(target string) {
	n, w := p.node, p.node.w
	if w.outcomesOnly || strings.HasPrefix(target, "log/") {
		return
	}
	var going, staying []replicaID
	for _, name := range p.disk.Files() {
		id, ok := ownerOfFile(name)
		switch {
		case !ok:
		case name != target && !strings.HasPrefix(name, target+"/"):
			staying = include(staying, id)
		case path.Base(name) != "hashes" || !slices.Contains(n.robbed, path.Dir(name)):
			going = include(going, id)
			n.robbed = slices.DeleteFunc(n.robbed, func(dir string) bool { return dir == path.Dir(name) })
		}
	}
	for _, id := range going {
		db := w.databases[id.group-1]
		switch {
		case slices.Contains(staying, id) || !slices.Contains(n.served, id) || n.holds(id):
		case !db.mayDestroy(id.replica):
			w.failf("proof: %s removes %s, the last of replica %d of %s",
				n.name, target, id.replica, db.name)
		case strings.HasPrefix(target, "set-aside"):
			w.mark("copy purged with proof")
		}
	}
}

// salvage returns the copies on a disk that pass their checksums. Each that salvage calls sound must
// be what some write made.
func (w *world) salvage(mem *disk.Mem) (finds []find) {
	if len(mem.Files()) == 0 {
		return nil
	}
	if w.mixedBuilds {
		sets, _ := mem.List(datadir.SetAside)
		for _, set := range sets {
			mem = w.translateLog(mem, path.Join(datadir.SetAside, set, datadir.Log), nothingNew)
		}
		mem = w.translateLog(mem, datadir.Log, nothingNew)
	}
	out := disk.NewMem(w.rng)
	report, err := salvage.Run(context.Background(), mem, out, salvage.Options{})
	if err != nil {
		w.tracef("salvage fails: %v", err)
		return nil
	}
	for _, c := range report.Copies {
		id, ok := ownerOfFile(c.Source)
		if !ok || c.Path == "" || c.Checksum != salvage.Passed {
			continue
		}
		// Beside a log that does not name it, a staged file is a founding or a transfer cut short.
		// But one that the loss of its log has left as the last copy stays that beside a new log.
		if c.Kind == salvage.AsFound && c.SetAside == "" && slices.ContainsFunc(mem.Files(), isSegment) &&
			slices.Contains(mem.Files(), c.Source+"/staged") &&
			w.databases[id.group-1].left.replicaID != id {
			continue
		}
		content, _ := disk.ReadFile(out, c.Path)
		if v := w.databases[id.group-1].versionOf(content); v != nil {
			finds = append(finds, find{id, v, c.Index, c.Term, string(content)})
		} else if c.Sound() {
			w.failf("salvage: %s, made of %s, has bytes that no write made", c.Path, c.Source)
		}
	}
	return finds
}
