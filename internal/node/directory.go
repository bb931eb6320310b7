package node

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path"
	"regexp"
	"slices"
	"syscall"

	"github.com/flotilla-db/flotilla/internal/cluster/record"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/multiraft/datadir"
	"github.com/flotilla-db/flotilla/internal/raftlog"
)

const tempDir = "tmp"

var (
	// ownFiles are the files that a node makes at the top of its data directory. A name that is
	// missing here keeps it from starting again.
	ownFiles = []string{
		record.File, record.File + ".tmp", datadir.Retiring, datadir.Retiring + ".tmp", datadir.Standing,
	}
	// ownDirs are the directories, each with a test for the names in it.
	ownDirs = map[string]func(name string) bool{
		datadir.Log:      raftlog.Makes,
		datadir.Replicas: datadir.IsReplica,
		datadir.SetAside: regexp.MustCompile(`^[0-9]+$`).MatchString,
	}
)

// inspect returns a data directory's record, if it has one. It changes nothing, and refuses a
// directory of another node or format, or with files that no node made: they may be somebody's only
// copy, and a node moves and deletes what it takes for its own.
func inspect(fsys disk.FS, node string, log *slog.Logger) (*topology.Topology, error) {
	if err := raftlog.CheckFormat(fsys, datadir.Log); err != nil {
		return nil, err
	}
	names, err := fsys.List(".")
	if err != nil {
		return nil, err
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
			return nil, notOurs(name)
		}
		inside, err := fsys.List(name)
		if errors.Is(err, syscall.ENOTDIR) {
			return nil, notOurs(name)
		} else if err != nil {
			return nil, err
		}
		for _, child := range inside {
			switch {
			case child == disk.LostAndFound:
			case own != nil && own(child):
				used = true
			case name == tempDir || name == datadir.SetAside:
				common = append(common, path.Join(name, child))
			case name == datadir.Log && slices.Contains(names, record.File):
				return nil, fmt.Errorf("%w. Or else it was %w",
					notOurs(path.Join(name, child)), disk.ErrUnknownFormat)
			default:
				return nil, notOurs(path.Join(name, child))
			}
		}
	}
	if !used {
		log = slog.New(slog.DiscardHandler) // a record that fails its checksum is not a record
	}
	t, err := record.Read(fsys, node, log)
	if err == nil && t == nil && !used && len(common) > 0 {
		return nil, notOurs(common[0])
	}
	return t, err
}

func notOurs(name string) error {
	return fmt.Errorf("the data directory holds %q, which Flotilla did not make; "+
		"nothing was changed. Move it away, or give --data a directory of its own", name)
}

// emptyTempDir removes what an earlier run has left, and touches nothing if that is nothing.
func emptyTempDir(fsys disk.FS) error {
	names, err := fsys.List(tempDir)
	if errors.Is(err, fs.ErrNotExist) {
		return fsys.MkdirAll(tempDir)
	}
	for _, name := range names {
		if name != disk.LostAndFound {
			err = errors.Join(err, fsys.RemoveAll(path.Join(tempDir, name)))
		}
	}
	return err
}
