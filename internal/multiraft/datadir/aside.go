package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/multiraft/roster"
	"github.com/flotilla-db/flotilla/internal/raftlog"
)

const (
	// SetAside has a directory for each set of copies that were set aside together.
	SetAside = "set-aside"
	// Reason is the file in a set that says when, in its first line, and why.
	Reason = "reason"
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

// WasAt reports whether the copy came from a directory in db/.
func (c Copy) WasAt(dir string) bool { return c.dir == dir }

// KnownTo reports whether a configuration is of the group that the copy was last a part of. Those
// whom a rescue left behind may have gone on too, and know nothing of the survivor's later writes.
func (c *Copy) KnownTo(config *roster.Config) bool {
	return !c.Survivor || config.Rescue.Survivor == c.Replica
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
	dir := setDir(set)
	if err := d.fs.MkdirAll(path.Join(dir, Replicas)); err != nil {
		return err
	}
	text := fmt.Sprintf("%s\n%s\n", now.UTC().Format(time.RFC3339), reason)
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

// takeBack returns to db/ the copies that the log wants and does not find there.
func (d *Dir) takeBack(claims map[string]Claim, present map[string]bool) error {
	copies, err := d.Copies()
	if err != nil {
		return err
	}
	for _, c := range slices.Backward(copies) {
		claim, from := claims[c.dir], path.Join(setDir(c.set), c.dir)
		if present[c.dir] || claim != Current && claim != Quarantined {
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
			if err := d.pool.Unquarantine(c.dir); err != nil {
				return err
			}
		}
	}
	return nil
}

func (d *Dir) makeReplicas() error {
	if err := d.fs.MkdirAll(Replicas); err != nil {
		return err
	}
	return d.fs.SyncDir(".")
}

// retireInto moves the log and all replicas into a set.
func (d *Dir) retireInto(set int, reason string, now time.Time) error {
	if err := d.begin(set, reason, now); err != nil {
		return err
	}
	dirs, err := d.replicas()
	if err != nil {
		return err
	}
	if err := d.makeReplicas(); err != nil {
		return err
	}
	if err := d.moveInto(set, dirs); err != nil {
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
	// The old log must not come back beside the next identity's files.
	if err := d.syncDirs(setDir(set), "."); err != nil {
		return err
	}
	// A young database may be in the log alone. What cannot be read of that is for salvage to report.
	streams, _ := raftlog.Inspect(d.fs, log)
	for _, s := range streams {
		if base, err := DecodeBase(s.Base().Data); err == nil {
			if err := d.name(set, s.Group(), base); err != nil {
				return err
			}
		}
	}
	return nil
}

// name sees to it that a copy has a directory, and files in it that show what only its log knows.
func (d *Dir) name(set int, group uint64, base Base) error {
	dir := path.Join(setDir(set), Replica(group, base.Replica, base.Generation))
	files, err := d.list(dir)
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
	// A set that a power loss left without copies would be removed, log and all.
	return d.fs.SyncDir(path.Dir(dir))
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
		err = d.takeBack(map[string]Claim{dir: Quarantined}, present) // from an attempt that failed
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
	if err != nil {
		return Copy{}, err
	}
	copies, err := d.copiesIn(set)
	if err != nil {
		return Copy{}, err
	}
	return copies[0], nil
}

// Copies returns all that are set aside, oldest first. It removes the sets that have none left.
func (d *Dir) Copies() (all []Copy, err error) {
	sets, err := d.sets()
	for _, set := range sets {
		copies, err := d.copiesIn(set)
		if err == nil && len(copies) == 0 {
			err = d.fs.RemoveAll(setDir(set))
		}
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
	text, _ := disk.ReadFile(d.fs, path.Join(setDir(set), Reason)) // it is only for people
	when, reason, _ := strings.Cut(strings.TrimSpace(string(text)), "\n")
	since, _ := time.Parse(time.RFC3339, when)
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
	if err := d.fs.RemoveAll(path.Join(setDir(c.set), c.dir)); err != nil {
		return err
	}
	if rest, err := d.list(path.Join(setDir(c.set), Replicas)); err != nil || len(rest) > 0 {
		return err
	}
	return d.fs.RemoveAll(setDir(c.set))
}
