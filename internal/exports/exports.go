// Package exports owns the files that databases are exported to and imported from, on the
// operator's machine.
//
// A file gets its name only when it is whole and durable, and takes no other file's name unasked.
// A directory of exports has a manifest, which exists before its first file does and is marked
// complete after its last. So a set that was cut short, or has changed since, cannot pass as whole.
package exports

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// Suffix ends the name of each database's file in a directory.
const Suffix = ".db"

// A Snapshot writes out one database.
type Snapshot func(io.Writer) error

// Write gives path a whole snapshot, durably, or leaves it alone. Unless overwrite is set, it fails
// with fs.ErrExist if there is a file. A symbolic link stays, and its target is overwritten.
func Write(path string, overwrite bool, snapshot Snapshot) (size int64, err error) {
	publish := renameNoReplace
	if overwrite {
		publish = os.Rename
		path, err = replaceable(path)
	} else {
		err = vacant(path)
	}
	if err != nil {
		return 0, err
	}
	// SQLite would apply an older file's journal to the new one.
	if journal := journalOf(path); journal != "" {
		return 0, fmt.Errorf("%s is in the way: it belongs to another database", journal)
	}
	dir := filepath.Dir(path)
	temp, sum, err := stage(dir, "."+filepath.Base(path)+".*.partial", snapshot)
	if err != nil {
		return 0, err
	}
	defer os.Remove(temp)
	if err := publish(temp, path); err != nil {
		return 0, err
	}
	return sum.Size, syncDir(dir)
}

// A checksum identifies a file's contents.
type checksum struct {
	Size   int64  `json:"size"`
	SHA256 string `json:"sha256"`
}

// copySummed writes a snapshot to w, and returns its checksum.
func copySummed(w io.Writer, snapshot Snapshot) (checksum, error) {
	hash := sha256.New()
	var size counter
	err := snapshot(io.MultiWriter(w, hash, &size))
	return checksum{int64(size), hex.EncodeToString(hash.Sum(nil))}, err
}

type counter int64

func (c *counter) Write(p []byte) (int, error) {
	*c += counter(len(p))
	return len(p), nil
}

// stage writes a snapshot to a new file that no other export can be using, and returns its path.
func stage(dir, pattern string, snapshot Snapshot) (string, checksum, error) {
	f, err := os.CreateTemp(dir, pattern)
	if err != nil {
		return "", checksum{}, err
	}
	sum, err := copySummed(f, snapshot)
	if err == nil {
		err = f.Sync() // or a power loss could leave the final name on part of a file
	}
	if err = errors.Join(err, f.Close()); err != nil {
		os.Remove(f.Name())
	}
	return f.Name(), sum, err
}

// vacant fails if anything has the name, even a link to nothing.
func vacant(path string) error {
	switch _, err := os.Lstat(path); {
	case err == nil:
		return fmt.Errorf("%s: %w", path, fs.ErrExist)
	case !errors.Is(err, fs.ErrNotExist):
		return err
	}
	return nil
}

// replaceable returns the path of the file that overwriting path would replace.
func replaceable(path string) (string, error) {
	if vacant(path) == nil {
		return path, nil
	}
	target, err := filepath.EvalSymlinks(path)
	if err != nil {
		return "", err
	}
	info, err := os.Stat(target)
	if err == nil && !info.Mode().IsRegular() {
		err = fmt.Errorf("%s is not a regular file", path)
	}
	return target, err
}

func renameNoReplace(from, to string) error {
	if os.Link(from, to) == nil {
		return os.Remove(from)
	}
	// The name is taken, or this file system has no links and the check cannot be atomic.
	if err := vacant(to); err != nil {
		return err
	}
	return os.Rename(from, to)
}

// syncDir keeps a power loss from taking the names of files that were reported as exported.
func syncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// journalOf returns the path of a SQLite journal beside a file, if there is one with contents.
func journalOf(path string) string {
	for _, journal := range []string{path + "-wal", path + "-journal"} {
		if info, err := os.Stat(journal); err == nil && info.Size() > 0 {
			return journal
		}
	}
	return ""
}
