package datadir

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/multiraft/membership"
	"github.com/flotilla-db/flotilla/internal/raftlog"
)

const (
	// SetAside has a directory for each set of copies that were set aside together.
	SetAside = "set-aside"
	// Reason is the file in a set that says when, in its first line, and why.
	Reason = "reason"
	// Forked begins the reason of a copy against which nothing that its group commits is proof.
	Forked = "its history may differ from its database's"
	// Unsaved is the reason of a copy that only the backup or an operator purges. Release 0.1.0 takes it for
	// Forked, and so keeps it too.
	Unsaved = Forked + " backup: the database is deleted, and that may lack its last writes"
	// nameSuffix is that of an empty file that names a copy whose data is staged, or all in the log.
	nameSuffix = ".db-name"
	// survivorMark is an empty file in the copy of a replica that a rescue made its whole group.
	survivorMark = "survivor"
)

// Copy is a replica that has been set aside.
type Copy struct {
	// ID names it on its node.
	ID             string
	Group, Replica uint64
	// Name is that of its database, and Reason why it is here.
	Name, Reason string
	// Size includes its share of its set's log.
	Size  int64
	Since time.Time
	// Survivor says that a rescue went on from it, as far as its log tells.
	Survivor bool

	set int
	dir string // as it was in the data directory
}

// unconfirmed is the reason of a copy that a build from before keepers made as a precaution. It ends only
// with its database, or on an operator's order.
const unconfirmed = "its group went on without its last writes, which were acknowledged " +
	"only if a node has since started on a restored volume"

// WasAt reports whether the copy came from a directory in db/.
func (c Copy) WasAt(dir string) bool { return c.dir == dir }

// KnownTo reports whether a configuration is of the group that the copy was last a part of. Those
// whom a rescue left behind may have gone on too, and know nothing of the survivor's later writes.
func (c *Copy) KnownTo(config *membership.Config) bool {
	return !c.Forked() && c.Reason != Unsaved && (c.Reason != unconfirmed || config.Deleted) &&
		(!c.Survivor || config.Rescue.Survivor == c.Replica)
}

// Forked reports whether the copy may have acknowledged writes that its group has gone on without.
func (c *Copy) Forked() bool { return IsForked(c.Reason) }

// IsForked is [Copy.Forked] for a reason.
func IsForked(reason string) bool { return strings.HasPrefix(reason, Forked) && reason != Unsaved }

// ReadReason returns when and why the copies in a set's directory were set aside, if that is recorded.
func ReadReason(fsys disk.FS, dir string) (since time.Time, reason string, _ error) {
	text, err := disk.ReadFile(fsys, path.Join(dir, Reason))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return since, "", err
	}
	when, reason, _ := strings.Cut(strings.TrimSpace(string(text)), "\n")
	since, _ = time.Parse(time.RFC3339, when)
	return since, reason, nil
}

func setDir(set int) string { return path.Join(SetAside, strconv.Itoa(set)) }

func (d *Dir) sets() (sets []int, err error) {
	names, err := d.list(SetAside)
	for _, name := range names {
		if set, err := strconv.Atoi(name); err == nil {
			sets = append(sets, set)
		}
	}
	slices.Sort(sets)
	return sets, err
}

func (d *Dir) nextSet() (int, error) {
	sets, err := d.sets()
	return slices.Max(append(sets, 0)) + 1, err
}

// begin makes a set. It syncs, or a power loss could keep a rename and lose the directory that it
// led to.
func (d *Dir) begin(set int, reason string, now time.Time) error {
	if err := d.fs.MkdirAll(path.Join(setDir(set), Replicas)); err != nil {
		return err
	}
	return d.describe(set, reason, now)
}

// describe is begin for a set that gets its db/ by a rename.
func (d *Dir) describe(set int, reason string, now time.Time) error {
	dir := setDir(set)
	if err := d.fs.MkdirAll(dir); err != nil {
		return err
	}
	text := fmt.Sprintf("%s\n%s\n", now.UTC().Format(time.RFC3339Nano), reason)
	if err := disk.WriteFile(d.fs, path.Join(dir, Reason), []byte(text)); err != nil {
		return err
	}
	return d.syncDirs(SetAside, ".")
}

// moveInto moves replicas' directories into a set. Each is quarantined first, so that nobody takes
// it for current.
func (d *Dir) moveInto(set int, dirs []string) error {
	for _, dir := range dirs {
		if err := d.pool.Quarantine(dir); err != nil {
			return err
		}
		if err := d.fs.Rename(dir, path.Join(setDir(set), dir)); err != nil {
			return err
		}
	}
	// The new names first: a power loss between the two must not leave neither.
	return d.syncDirs(path.Join(setDir(set), Replicas), Replicas)
}

// moveAllInto makes a set of all the replicas' directories. It renames db/ itself, so that one which
// cannot be read or moved goes with the rest, and is quarantined later by Tidy. It can be repeated.
func (d *Dir) moveAllInto(set int, reason string, now time.Time) error {
	dirs, err := d.replicas()
	if err != nil {
		return err
	}
	if len(dirs) == 0 {
		return d.begin(set, reason, now)
	}
	if err := d.describe(set, reason, now); err != nil {
		return err
	}
	for _, dir := range dirs {
		if err := d.pool.Quarantine(dir); errors.Is(err, disk.ErrSync) {
			return err
		}
	}
	// A young replica's directory has never been synced. If a power loss took it from the set, its
	// entries would pass for those of a copy that was purged.
	if err := d.fs.SyncDir(Replicas); err != nil {
		return err
	}
	if err := d.fs.Rename(Replicas, path.Join(setDir(set), Replicas)); err != nil {
		return err
	}
	// The new name first: a power loss between the two must not leave neither.
	return d.syncDirs(setDir(set), ".")
}

// quarantineCopies renames each file that was set aside under its database's name.
func (d *Dir) quarantineCopies() error {
	sets, failed := d.sets()
	for _, set := range sets {
		parent := path.Join(setDir(set), Replicas)
		copies, err := d.list(parent)
		failed = cmp.Or(failed, err)
		for _, name := range copies {
			files, err := d.list(path.Join(parent, name))
			if slices.Contains(files, databaseIn(files)+".db") {
				err = d.pool.Quarantine(path.Join(parent, name))
			}
			if errors.Is(err, disk.ErrSync) {
				return err
			}
			failed = cmp.Or(failed, err)
		}
	}
	return failed
}

// A setLog is what can be made of a set's log.
type setLog struct {
	streams []setStream
	damaged bool
}

type setStream struct {
	group uint64
	base  Base
	dir   string
	end   End
}

// readLog fails if a later try, or another build, might make more of a set's log. There may be none.
func (d *Dir) readLog(dir string) (log setLog, _ error) {
	streams, err := raftlog.Inspect(d.fs, dir)
	log.damaged = errors.Is(err, raftlog.ErrDamaged)
	if errors.Is(err, raftlog.ErrUnread) || err != nil && !log.damaged && !errors.Is(err, fs.ErrNotExist) {
		return log, err
	}
	for _, s := range streams {
		base, err := DecodeBase(s.Base().Data)
		if err != nil {
			return log, err
		}
		term, _ := s.Term(s.Last())
		log.streams = append(log.streams,
			setStream{s.Group(), base, Replica(s.Group(), base.Replica, base.Generation), End{term, s.Last()}})
	}
	return log, nil
}

// takeBack returns to db/ the copies that the log wants and does not find there. One whose own log
// goes further than ends says stays with that: the node's log is then from a backup.
func (d *Dir) takeBack(copies []Copy, claims map[string]Claim, ends map[string]End, present map[string]bool) error {
	set, theirs := 0, map[string]End{}
	for _, c := range slices.Backward(copies) {
		claim, from := claims[c.dir], path.Join(setDir(c.set), c.dir)
		if present[c.dir] || claim != Current && claim != Quarantined {
			continue
		}
		if ends != nil && c.set != set {
			log, err := d.readLog(path.Join(setDir(c.set), Log))
			if err != nil {
				return err
			}
			set = c.set
			clear(theirs)
			for _, s := range log.streams {
				theirs[s.dir] = s.end
			}
		}
		if ends[c.dir].before(theirs[c.dir]) {
			continue
		}
		if err := d.makeReplicas(); err != nil {
			return err
		}
		if err := d.fs.Rename(from, c.dir); err != nil {
			return err
		}
		// The replica is about to be written again, and must not be found in two places after a crash.
		if err := d.syncDirs(Replicas, path.Dir(from)); err != nil {
			return err
		}
		if present[c.dir] = true; claim == Current {
			if err := d.pool.Unquarantine(c.dir); errors.Is(err, disk.ErrSync) {
				return err
			} else if err != nil {
				defer delete(present, c.dir) // so it is faulty, which is reported and tried again
			}
		}
	}
	return nil
}

// reviewEmptySets removes each set without copies whose log has nothing that the node's own lacks.
// Any other has lost its files to a hand or a crash, and its entries become copies again.
func (d *Dir) reviewEmptySets(ends map[string]End) error {
	sets, err := d.sets()
	for _, set := range sets {
		if !d.isEmpty(set) {
			continue
		}
		log, err := d.readLog(path.Join(setDir(set), Log))
		switch {
		case err != nil: // it stays for the next start, and is no reason to fail this one
			continue
		case slices.ContainsFunc(log.streams, func(s setStream) bool { return log.damaged || ends[s.dir].before(s.end) }):
			err = d.nameAll(set, log)
		default:
			err = d.fs.RemoveAll(setDir(set))
		}
		if err != nil {
			return err
		}
	}
	return err
}

func (d *Dir) isEmpty(set int) bool {
	names, err := d.list(path.Join(setDir(set), Replicas))
	return err == nil && len(names) == 0
}

func (d *Dir) makeReplicas() error {
	if err := d.fs.MkdirAll(Replicas); err != nil {
		return err
	}
	return d.fs.SyncDir(".")
}

// retireInto moves the log and all replicas into a set.
func (d *Dir) retireInto(set int, reason string, now time.Time) error {
	if err := d.moveAllInto(set, reason, now); err != nil {
		return err
	}
	log := path.Join(setDir(set), Log)
	names, err := d.list(Log)
	if len(names) > 0 {
		err = d.fs.Rename(Log, log)
	}
	if err != nil {
		return err
	}
	if IsForked(reason) {
		if err := d.fs.Rename(Deletions, path.Join(setDir(set), Deletions)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	// The old log must not come back beside the next identity's files.
	if err := d.syncDirs(setDir(set), "."); err != nil {
		return err
	}
	read, err := d.readLog(log)
	if err != nil {
		return err
	}
	return d.nameAll(set, read)
}

// nameAll gives each stream of a set's log a copy. A young database may be in the log alone, which
// goes with the set's last copy.
func (d *Dir) nameAll(set int, log setLog) error {
	for _, s := range log.streams {
		if err := d.name(set, s.group, s.base); err != nil {
			return err
		}
	}
	return nil
}

// name sees to it that a copy has a directory, and files in it that show what only its log knows.
func (d *Dir) name(set int, group uint64, base Base) error {
	dir := path.Join(setDir(set), Replica(group, base.Replica, base.Generation))
	files, err := d.list(dir)
	if err != nil && base.Config.Rescue.Survivor != base.Replica && d.hasCopy(set, dir) {
		return nil // it is a copy without a name, and nothing is decided by that
	}
	var marks []string
	if databaseIn(files) == "" {
		marks = append(marks, base.Config.Name+nameSuffix)
	}
	if base.Config.Rescue.Survivor == base.Replica {
		marks = append(marks, survivorMark)
	}
	if err != nil || len(marks) == 0 {
		return err
	}
	if err := d.fs.MkdirAll(dir); err != nil {
		return err
	}
	for _, mark := range marks {
		if err := disk.WriteFile(d.fs, path.Join(dir, mark), nil); err != nil {
			return err
		}
	}
	// After a power loss, a stream without a copy would pass for one that was purged.
	return d.fs.SyncDir(path.Dir(dir))
}

func (d *Dir) hasCopy(set int, dir string) bool {
	names, _ := d.list(path.Join(setDir(set), Replicas))
	return slices.Contains(names, path.Base(dir))
}

// Keep sets one replica aside with its entries, and returns the copy. Its stream may be removed from
// the node's log afterwards; until then, the next start takes the copy back. Only one call may run
// at a time, and no Purge beside it. After a failure it can be repeated.
func (d *Dir) Keep(s *raftlog.Extract, reason string, now time.Time) (Copy, error) {
	defer s.Close()
	base, err := DecodeBase(s.Base.Data)
	if err != nil {
		return Copy{}, err
	}
	dir, present := Replica(s.Group, base.Replica, base.Generation), map[string]bool{}
	if _, err = d.fs.List(dir); errors.Is(err, fs.ErrNotExist) {
		err = d.undoKeep(dir, present)
	} else {
		present[dir] = true
	}
	if err != nil {
		return Copy{}, err
	}
	set, err := d.nextSet()
	if err != nil {
		return Copy{}, err
	}
	if err = d.begin(set, reason, now); err == nil {
		err = s.WriteTo(d.fs, path.Join(setDir(set), Log))
	}
	if err != nil {
		return Copy{}, errors.Join(err, d.fs.RemoveAll(setDir(set))) // it has nothing of its own yet
	}
	if present[dir] {
		err = d.moveInto(set, []string{dir})
	}
	if err == nil {
		err = d.name(set, s.Group, base)
	}
	if err != nil && d.isEmpty(set) {
		err = errors.Join(err, d.fs.RemoveAll(setDir(set)))
	}
	if err != nil {
		return Copy{}, err
	}
	copies, err := d.copiesIn(set)
	if err != nil {
		return Copy{}, err
	}
	return copies[0], nil
}

// undoKeep takes a replica's directory back from the set that a failed Keep has left it in, if any.
func (d *Dir) undoKeep(dir string, present map[string]bool) error {
	copies, err := d.Copies()
	if err == nil {
		err = d.takeBack(copies, map[string]Claim{dir: Quarantined}, nil, present)
	}
	for _, c := range copies {
		if err == nil && c.dir == dir && d.isEmpty(c.set) {
			err = d.fs.RemoveAll(setDir(c.set))
		}
	}
	return err
}

// Copies returns all that are set aside, oldest first.
func (d *Dir) Copies() (all []Copy, err error) {
	sets, err := d.sets()
	for _, set := range sets {
		copies, err := d.copiesIn(set)
		if err != nil {
			return nil, err
		}
		all = append(all, copies...)
	}
	return all, err
}

func (d *Dir) copiesIn(set int) (copies []Copy, err error) {
	names, err := d.list(path.Join(setDir(set), Replicas))
	if err != nil || len(names) == 0 {
		return nil, err
	}
	since, reason, err := ReadReason(d.fs, setDir(set))
	if err != nil {
		return nil, err // it may say that they must be kept
	}
	_, logSize := d.measure(path.Join(setDir(set), Log))
	for _, name := range names {
		c := Copy{
			ID: fmt.Sprint(set, "-", name), Reason: reason, Since: since,
			set: set, dir: path.Join(Replicas, name),
		}
		c.Group, c.Replica, _ = parseReplica(name)
		files, size := d.measure(path.Join(setDir(set), c.dir))
		c.Name, c.Size = databaseIn(files), size+logSize/int64(len(names))
		c.Survivor = slices.Contains(files, survivorMark)
		copies = append(copies, c)
	}
	return copies, nil
}

// measure returns the files in a directory and their size, as far as they can be had.
func (d *Dir) measure(dir string) (files []string, total int64) {
	files, _ = d.list(dir)
	for _, name := range files {
		if f, err := d.fs.Open(path.Join(dir, name), disk.Existing); err == nil {
			size, _ := f.Size()
			total += size
			f.Close()
		}
	}
	return files, total
}

// Purge deletes a copy, and with the last of a set its log. It needs no sync: what a power loss
// brings back is purged again.
func (d *Dir) Purge(c Copy) error {
	names, err := d.list(path.Join(setDir(c.set), Replicas))
	if err != nil {
		return err
	}
	if slices.ContainsFunc(names, func(name string) bool { return name != path.Base(c.dir) }) {
		return d.fs.RemoveAll(path.Join(setDir(c.set), c.dir))
	}
	// The log first: left alone by a crash, it would make copies again.
	if err := d.fs.RemoveAll(path.Join(setDir(c.set), Log)); err != nil {
		return err
	}
	return d.fs.RemoveAll(setDir(c.set))
}
