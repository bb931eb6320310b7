package node

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path"
	"regexp"
	"slices"
	"syscall"

	"github.com/flotilla-db/flotilla/internal/cluster/members"
	"github.com/flotilla-db/flotilla/internal/cluster/record"
	"github.com/flotilla-db/flotilla/internal/cluster/restore"
	"github.com/flotilla-db/flotilla/internal/cluster/usage"
	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/multiraft/datadir"
	"github.com/flotilla-db/flotilla/internal/raftlog"
)

const (
	tempDir = "tmp"
	// Release 0.1.0 kept empty files there, which nothing reads any more.
	oldNotesDir = "unanswered"
)

// auditFile, in tempDir, has the lines of the audit log that nothing has read yet.
const auditFile = "audit"

var (
	// ownFiles are the files that a node makes at the top of its data directory. A name that is
	// missing here keeps it from starting again.
	ownFiles = []string{
		record.File, record.File + ".tmp", datadir.Retiring, datadir.Retiring + ".tmp", datadir.Standing,
		datadir.Witnessed, datadir.Witnessed + ".tmp", record.DeletionsFile, usage.File, usage.File + ".tmp",
		record.ChangesFile, record.ChangesFile + ".tmp",
	}
	// ownDirs are the directories, each with a test for the names in it.
	ownDirs = map[string]func(name string) bool{
		datadir.Log:      raftlog.Makes,
		oldNotesDir:      regexp.MustCompile(`^(\S+ ){4}[0-9]+$`).MatchString,
		datadir.Replicas: datadir.IsReplica,
		datadir.SetAside: regexp.MustCompile(`^[0-9]+$`).MatchString,
	}
)

// inspect returns a data directory's record, if it has one. It changes nothing, and refuses a
// directory of another node or format, or with files that no node made: they may be somebody's only
// copy, and a node moves and deletes what it takes for its own.
func inspect(fsys disk.FS, node string, log *slog.Logger) (none record.Record, _ error) {
	if err := raftlog.CheckFormat(fsys, datadir.Log); err != nil {
		return none, err
	}
	// A later build may have made files that this one does not know, and they must not be moved away.
	if _, err := record.Read(fsys, node, slog.New(slog.DiscardHandler)); errors.Is(err, disk.ErrUnknownFormat) {
		return none, err
	}
	names, err := fsys.List(".")
	if err != nil {
		return none, err
	}
	// Some names are common, or are not checked. They are a node's only beside some that must be.
	var common []string
	used := false
	for _, name := range names {
		own := ownDirs[name]
		switch {
		case name == disk.LostAndFound:
			continue
		case slices.Contains(ownFiles, name):
			common = append(common, name)
			continue
		case own == nil && name != tempDir:
			return none, notOurs(name)
		}
		inside, err := fsys.List(name)
		if errors.Is(err, syscall.ENOTDIR) {
			return none, notOurs(name)
		} else if err != nil {
			return none, err
		}
		for _, child := range inside {
			switch {
			case child == disk.LostAndFound:
			case own != nil && own(child):
				used = true
			case name == tempDir || name == datadir.SetAside:
				common = append(common, path.Join(name, child))
			case name == datadir.Log && slices.Contains(names, record.File):
				return none, fmt.Errorf("%w. Or else it was %w",
					notOurs(path.Join(name, child)), disk.ErrUnknownFormat)
			default:
				return none, notOurs(path.Join(name, child))
			}
		}
	}
	if !used {
		log = slog.New(slog.DiscardHandler) // a record that fails its checksum is not a record
	}
	r, err := record.Read(fsys, node, log)
	if err == nil && r.Topology == nil && !used && len(common) > 0 {
		return none, notOurs(common[0])
	}
	return r, err
}

// noSecret stands for the fingerprint of an insecure cluster, where an operator has to name it.
const noSecret = "none"

// checkSecret refuses a member's directory to a node with another secret than it last had, or with
// none. That node would serve the databases to whoever holds the other secret, or to anyone. The
// operator who means it names the old one, so that the flag does no harm if it is left in place.
func checkSecret(fsys disk.FS, r record.Record, fingerprint string, replaces []string, log *slog.Logger) error {
	if r.Topology == nil || r.Secret == fingerprint {
		return nil
	}
	old := cmp.Or(r.Secret, noSecret)
	if !slices.Contains(replaces, old) {
		had := "another secret"
		if fingerprint == "" {
			had = "a secret, and --insecure would open its databases to anyone"
		} else if r.Secret == "" {
			had = "no secret"
		}
		return fmt.Errorf("the data directory belongs to a cluster with %s; nothing was changed. "+
			"To change the secret node by node, see docs/reference/security.md. To change it while all are stopped, "+
			"start each with --replaces-secret %s", had, old)
	}
	log.Warn("changing the data directory's secret", "from", old, "to", cmp.Or(fingerprint, noSecret))
	r.Secret = fingerprint
	return record.Write(fsys, r)
}

func notOurs(name string) error {
	return fmt.Errorf("the data directory holds %q, which Flotilla did not make; "+
		"nothing was changed. Move it away, or give --data a directory of its own", name)
}

// emptyTempDir removes what an earlier run has left but the backup's spool and the audit log, and touches nothing if that is nothing.
func emptyTempDir(fsys disk.FS) error {
	names, err := fsys.List(tempDir)
	if errors.Is(err, fs.ErrNotExist) {
		return fsys.MkdirAll(tempDir)
	}
	for _, name := range names {
		if name != disk.LostAndFound && name != restore.SpoolDir && name != auditFile &&
			!slices.Contains([]string{datadir.Outlines, usage.OpenDays, members.InformedDisks}, path.Join(tempDir, name)) {
			err = errors.Join(err, fsys.RemoveAll(path.Join(tempDir, name)))
		}
	}
	return err
}
