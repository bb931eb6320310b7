// Package datadir owns the engine's part of the data directory: what is where, and how the files of
// a retired identity are set aside.
//
// Such a file is kept until its replacement has arrived, and no crash brings it back into use.
package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"strings"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/multiraft/codec"
)

const (
	// Log is the directory of the shared log.
	Log = "log"
	// replicaDir has a directory for each replica, named GROUP-REPLICA-GENERATION.
	replicaDir = "db"
	// retiredDir keeps a retired identity's files, each until its replacement has arrived.
	retiredDir = "retired"
	// retiredMarker says that the log and the files belong to a retired identity.
	retiredMarker = "retiring"
)

// Replica returns the directory of one generation of a replica's file.
func Replica(group, replica uint64, generation uint32) string {
	return path.Join(replicaDir, fmt.Sprintf("%016x-%d-%08x", group, replica, generation))
}

// Dir is a data directory.
type Dir struct {
	fs disk.FS
	// retired names the groups of which a retired identity has left a file.
	retired map[string]bool
}

// New returns the data directory at the root of fs.
func New(fs disk.FS) *Dir { return &Dir{fs: fs} }

// Sweep removes the replicas' directories that are not named, which a crash has left of a transfer
// or a removal. It returns those that remain, and takes note of what retired identities have left.
func (d *Dir) Sweep(named map[string]bool) (present map[string]bool, err error) {
	dirs, err := d.list(replicaDir)
	if err != nil {
		return nil, err
	}
	present = map[string]bool{}
	for _, dir := range dirs {
		if dir = path.Join(replicaDir, dir); named[dir] {
			present[dir] = true
		} else if err := d.fs.RemoveAll(dir); err != nil {
			return nil, err
		}
	}
	retired, err := d.list(retiredDir)
	d.retired = map[string]bool{}
	for _, name := range retired {
		if name != Log {
			d.retired[name] = true
		}
	}
	return present, err
}

// Replaced notes that a group has a new file, and returns the directory that is of no more use, if
// there is one. With the last file, all that was retired goes.
func (d *Dir) Replaced(group uint64) (obsolete string, ok bool) {
	name := fmt.Sprintf("%016x", group)
	if !d.retired[name] {
		return "", false
	}
	if delete(d.retired, name); len(d.retired) == 0 {
		return retiredDir, true
	}
	return path.Join(retiredDir, name), true
}

// MarkRetired gives the identity up. The mark is synced so that a restart while the witness is
// away cannot revive it.
func (d *Dir) MarkRetired(floor uint64) error {
	return disk.WriteFile(d.fs, retiredMarker, codec.AppendUints(nil, floor))
}

// FinishRetiring moves a retired identity's log and files out of the way. It can be repeated after
// a crash at any point, because the marker goes last. floor is what MarkRetired was given.
func (d *Dir) FinishRetiring() (floor uint64, err error) {
	marker, err := disk.ReadFile(d.fs, retiredMarker)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	if err := d.makeRetiredDir(); err != nil {
		return 0, err
	}
	if err := d.setAside(Log, Log); err != nil {
		return 0, err
	}
	if err := d.syncDirs(retiredDir, "."); err != nil {
		return 0, err
	}
	if err := d.fs.RemoveAll(retiredMarker); err != nil {
		return 0, err
	}
	// If the marker came back after a crash, it would retire the next identity too.
	stored := codec.NewDecoder(marker)
	return stored.Uint(), d.fs.SyncDir(".")
}

// SetReplicasAside keeps all replicas' files as those of a retired identity. quarantine makes sure
// that nobody takes one for current.
func (d *Dir) SetReplicasAside(quarantine func(dir string) error) error {
	dirs, err := d.list(replicaDir)
	if err != nil || len(dirs) == 0 {
		return err
	}
	if err := d.makeRetiredDir(); err != nil {
		return err
	}
	for _, dir := range dirs {
		from := path.Join(replicaDir, dir)
		if err := quarantine(from); err != nil {
			return err
		}
		group, _, _ := strings.Cut(dir, "-")
		if err := d.setAside(from, group); err != nil {
			return err
		}
	}
	// Back in their old place after a crash, they would be taken for strays and removed.
	return d.syncDirs(retiredDir, replicaDir)
}

// makeRetiredDir syncs, or a power loss could keep a rename and lose the directory that it led to.
func (d *Dir) makeRetiredDir() error {
	if err := d.fs.MkdirAll(retiredDir); err != nil {
		return err
	}
	return d.fs.SyncDir(".")
}

func (d *Dir) setAside(from, name string) error {
	if entries, err := d.list(from); err != nil || len(entries) == 0 {
		return errors.Join(err, d.fs.RemoveAll(from))
	}
	to := path.Join(retiredDir, name)
	if err := d.fs.RemoveAll(to); err != nil {
		return err
	}
	return d.fs.Rename(from, to)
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
