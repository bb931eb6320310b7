// Package datadir owns the engine's part of the data directory: what is where, and how a copy that
// is of no use to the node is set aside.
//
//	log/                           the shared log
//	db/GROUP-REPLICA-GENERATION/   a replica's file, its hashes and its hot file
//	standing                       how far the log had got, so that an older one is noticed
//	retiring                       says that those two belong to an identity that was given up
//	set-aside/N/                   a data directory in small: log/, db/, and a reason
//
// Nothing here deletes a database's file unless it is told which. All functions do I/O.
package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/pages"
)

const (
	// Log is the directory of the shared log, and Replicas that of the replicas' directories.
	Log, Replicas = "log", "db"
	// Retiring holds the reason for which the identity was given up.
	Retiring = "retiring"
	// Standing says how far the log had got a moment ago.
	Standing = "standing"
	// Witnessed says how far the identity that retired last had seen its peers get.
	Witnessed = "witnessed"
	// Deletions is the control plane's memory of deleted groups. It is set aside with a history that was given up.
	Deletions = "deletions"

	// Outlines is the log's cache for quick starts. It is among the temporary files, so that a build which
	// does not know it deletes it.
	Outlines = "tmp/outlines"

	replicaFormat = "%016x-%d-%08x"
)

// Replica returns the directory of one generation of a replica's file.
func Replica(group, replica uint64, generation uint32) string {
	return path.Join(Replicas, fmt.Sprintf(replicaFormat, group, replica, generation))
}

// IsReplica reports whether a name in Replicas is one that Replica gives.
func IsReplica(name string) bool {
	_, _, ok := parseReplica(name)
	return ok
}

// GroupOf returns the group of such a name, or zero.
func GroupOf(name string) uint64 {
	group, _, _ := parseReplica(name)
	return group
}

// Dir is a data directory. It has no state, so its methods may run at the same time.
type Dir struct {
	fs   disk.FS
	pool *pages.Pool
}

// New returns the data directory at the root of fs.
func New(fs disk.FS, pool *pages.Pool) *Dir { return &Dir{fs: fs, pool: pool} }

// Claim is what the log says of a directory in db/.
type Claim uint8

const (
	// Unclaimed directories are unknown to it.
	Unclaimed Claim = iota
	// Current ones hold a replica's file, which in a Quarantined one is damaged.
	Current
	Quarantined
	// Obsolete ones were given up, and the node stopped before they were gone.
	Obsolete
)

// End is the last entry that a log has for a replica.
type End struct{ Term, Index uint64 }

// before goes by Raft's rule for which log knows more.
func (e End) before(other End) bool {
	return e.Term < other.Term || e.Term == other.Term && e.Index < other.Index
}

// Reconcile returns the directories in db/ that the log wants, having taken back any that were set
// aside: the log that knew nothing of them may have been the wrong one. The others are for Tidy.
// ends says how far the log goes for each that it wants.
func (d *Dir) Reconcile(claims map[string]Claim, ends map[string]End) (
	present map[string]bool, others []string, err error,
) {
	dirs, err := d.replicas()
	if err != nil {
		return nil, nil, err
	}
	present = map[string]bool{}
	for _, dir := range dirs {
		if claim := claims[dir]; claim == Current || claim == Quarantined {
			present[dir] = true
		} else {
			others = append(others, dir)
		}
	}
	copies, err := d.Copies()
	if err == nil {
		err = d.takeBack(copies, claims, ends, present)
	}
	if err == nil {
		err = d.reviewEmptySets(ends)
	}
	return present, others, err
}

// Tidy takes directories out of db/ that the log does not want. One that it does not know is set
// aside if it holds more than a staged copy, since the log may be an old one. It also finishes
// quarantining what is set aside. After a failure it can be repeated.
func (d *Dir) Tidy(dirs []string, claims map[string]Claim, now time.Time) error {
	var strays []string
	var failed error
	for _, dir := range dirs {
		files, err := d.list(dir)
		switch {
		case claims[dir] == Obsolete:
			err = d.Remove(dir)
		case !pages.OnlyStaged(files):
			strays = append(strays, dir)
		case err == nil:
			err = d.fs.RemoveAll(dir) // a transfer that a crash cut short
		}
		failed = errors.Join(failed, err)
	}
	return errors.Join(failed, d.setAside(strays, "the node's log does not know it", now), d.quarantineCopies())
}

// SetAllAside empties db/ for a new log. Even a file under its temporary name is kept: without the
// old log, a transfer cannot be told from the only copy of a database that was just imported.
func (d *Dir) SetAllAside(reason string, now time.Time) error {
	dirs, err := d.replicas()
	if err != nil || len(dirs) == 0 {
		return err
	}
	set, err := d.nextSet()
	if err != nil {
		return err
	}
	return d.moveAllInto(set, reason, now)
}

func (d *Dir) setAside(dirs []string, reason string, now time.Time) error {
	if len(dirs) == 0 {
		return nil
	}
	set, err := d.nextSet()
	if err == nil {
		err = d.begin(set, reason, now)
	}
	if err == nil {
		err = d.moveInto(set, dirs)
	}
	return err
}

// replicas returns the directories in db/ that are Flotilla's.
func (d *Dir) replicas() (dirs []string, err error) {
	names, err := d.list(Replicas)
	for _, name := range names {
		if _, _, ours := parseReplica(name); ours {
			dirs = append(dirs, path.Join(Replicas, name))
		}
	}
	return dirs, err
}

// Remove deletes a replica's directory. The sync keeps a power loss from bringing it back after the
// log has forgotten it, when it would be set aside.
func (d *Dir) Remove(dir string) error {
	if err := d.fs.RemoveAll(dir); err != nil {
		return err
	}
	if names, err := d.list("."); !slices.Contains(names, Replicas) {
		return err
	}
	return d.fs.SyncDir(Replicas)
}

// MarkRetired gives the identity up. The mark is synced so that a restart while the witness is
// away cannot revive it.
func (d *Dir) MarkRetired(reason string) error {
	return disk.WriteFile(d.fs, Retiring, []byte(reason))
}

// FinishRetiring sets a retired identity's log and files aside. It can be repeated after a crash at
// any point, because the marker goes last, and then goes on in the same set.
func (d *Dir) FinishRetiring(now time.Time) error {
	marker, err := disk.ReadFile(d.fs, Retiring)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var set int
	reason, number, begun := strings.Cut(string(marker), "\x00")
	if begun {
		_, err = fmt.Sscan(number, &set)
	} else if set, err = d.nextSet(); err == nil {
		// A power loss must not bring back a purged set of that number.
		if err = d.fs.SyncDir(SetAside); err == nil || errors.Is(err, fs.ErrNotExist) {
			err = d.MarkRetired(fmt.Sprint(reason, "\x00", set))
		}
	}
	if err == nil {
		err = d.retireInto(set, reason, now)
	}
	if err == nil {
		err = d.fs.RemoveAll(Retiring)
	}
	if err != nil {
		return err
	}
	// If the marker came back after a crash, it would retire the next identity too.
	return d.fs.SyncDir(".")
}

func parseReplica(name string) (group, replica uint64, ok bool) {
	var generation uint32
	_, err := fmt.Sscanf(name, replicaFormat, &group, &replica, &generation)
	return group, replica, err == nil && name == path.Base(Replica(group, replica, generation))
}

// databaseIn returns the name of the database to which a replica's files belong, if any shows it.
func databaseIn(files []string) string {
	for _, file := range files {
		if name, suffix, _ := strings.Cut(file, "."); strings.HasPrefix(suffix, "db") {
			return name
		}
	}
	return ""
}

func (d *Dir) syncDirs(dirs ...string) error {
	for _, dir := range dirs {
		if err := d.fs.SyncDir(dir); err != nil {
			return err
		}
	}
	return nil
}

func (d *Dir) list(dir string) ([]string, error) {
	names, err := d.fs.List(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return names, err
}
