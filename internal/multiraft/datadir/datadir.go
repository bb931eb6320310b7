// Package datadir owns the engine's part of the data directory: what is where, and how a copy that
// is of no use to the node is set aside.
//
//	log/                           the shared log
//	db/GROUP-REPLICA-GENERATION/   a replica's file and its hashes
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

// Reconcile makes db/ agree with the log, and returns the directories that are then in it.
//
// One that the log does not know is set aside if it holds a database: the log may be the wrong one,
// or an old one. For the same reason, one that the log wants is taken back.
func (d *Dir) Reconcile(claims map[string]Claim, now time.Time) (present map[string]bool, err error) {
	names, err := d.list(Replicas)
	if err != nil {
		return nil, err
	}
	present = map[string]bool{}
	var strays []string
	for _, name := range names {
		dir := path.Join(Replicas, name)
		if _, _, ours := parseReplica(name); !ours {
			continue
		}
		switch claims[dir] {
		case Current, Quarantined:
			present[dir] = true
		case Obsolete:
			err = d.Remove(dir)
		case Unclaimed:
			var files []string
			if files, err = d.list(dir); databaseIn(files) != "" {
				strays = append(strays, dir)
			} else if err == nil {
				err = d.fs.RemoveAll(dir) // a transfer that a crash cut short
			}
		}
		if err != nil {
			return nil, err
		}
	}
	if err := d.takeBack(claims, present); err != nil || len(strays) == 0 {
		return present, err
	}
	set, err := d.nextSet()
	if err == nil {
		err = d.begin(set, "the node's log does not know it", now)
	}
	if err == nil {
		err = d.moveInto(set, strays)
	}
	return present, err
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
		err = d.MarkRetired(fmt.Sprint(reason, "\x00", set))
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
