package exports

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// setTemp is the pattern of a set's temporary files. Only the holder of the lock has any.
const setTemp = ".flotilla-export-*.partial"

// A Set is a directory of exports that is being written. Add is safe for concurrent use.
type Set struct {
	dir     string
	lock    io.Closer
	earlier *Manifest // what interrupted runs have left

	mu       sync.Mutex
	manifest *os.File
	entries  int
	err      error // after a failed write or sync, the manifest takes no more lines
}

// Begin starts a set in dir, which it makes if need be, or resumes one that is not complete.
func Begin(dir string) (*Set, error) {
	lock, err := disk.Lock(dir)
	if err != nil {
		return nil, err
	}
	s := &Set{dir: dir, lock: lock}
	if err := s.open(); err != nil {
		lock.Close()
		return nil, err
	}
	return s, nil
}

func (s *Set) open() (err error) {
	switch s.earlier, err = ReadManifest(s.dir); {
	case err != nil:
		return err
	case s.earlier == nil:
		s.earlier = &Manifest{Began: time.Now().UTC().Truncate(time.Second)}
	case s.earlier.Complete:
		return fmt.Errorf("%s holds a complete export from %s; a new one needs a new directory",
			s.dir, s.earlier.Began.Format(time.RFC3339))
	}
	if err := s.tidy(); err != nil {
		return err
	}
	path := filepath.Join(s.dir, ManifestName)
	temp, _, err := stage(s.dir, setTemp, s.earlier.encode)
	if err != nil {
		return err
	}
	if err := os.Rename(temp, path); err != nil {
		return err
	}
	// After a power loss, files without their manifest would pass for a whole set.
	if err := syncDir(s.dir); err != nil {
		return err
	}
	s.entries = len(s.earlier.entries)
	s.manifest, err = os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	return err
}

// tidy refuses a directory with databases from elsewhere, and undoes what a crash left half done.
func (s *Set) tidy() error {
	files, err := os.ReadDir(s.dir)
	if err != nil {
		return err
	}
	present := map[string]bool{}
	for _, file := range files {
		if name, ok := strings.CutSuffix(file.Name(), Suffix); ok {
			if !s.earlier.Lists(name) {
				return fmt.Errorf("%s holds %s, which is not part of this export; "+
					"use a new directory", s.dir, file.Name())
			}
			present[name] = true
		}
	}
	maps.DeleteFunc(s.earlier.entries, func(name string, _ entry) bool { return !present[name] })
	for _, file := range files {
		if ours, _ := filepath.Match(setTemp, file.Name()); ours {
			err = errors.Join(err, os.Remove(filepath.Join(s.dir, file.Name())))
		}
	}
	return err
}

// Began returns when the first run began.
func (s *Set) Began() time.Time { return s.earlier.Began }

// RecordHolds notes which databases get no migrations, and which migrations no database gets. One whose file is
// kept from an earlier run keeps the hold that it had then.
func (s *Set) RecordHolds(names, withdrawn []string, pastUnknown ...string) error {
	held := append([]string{}, names...)
	for _, name := range s.earlier.Held {
		if s.earlier.Lists(name) && !slices.Contains(held, name) {
			held = append(held, name)
		}
	}
	if s.earlier.PastUnknown == nil && len(s.earlier.entries) > 0 {
		return s.append(holds{Held: held, Withdrawn: withdrawn})
	}
	return s.append(holds{held, append([]string{}, slices.Concat(pastUnknown, s.earlier.PastUnknown)...), withdrawn})
}

// Add exports a database, or checks and keeps the file that an earlier run made of it. It asks for the state
// once it has the snapshot.
func (s *Set) Add(name string, id uint64, snapshot Snapshot, state func() (Restrictions, error)) (
	size int64, kept bool, _ error) {
	path := filepath.Join(s.dir, name+Suffix)
	if e, ok := s.earlier.entries[name]; ok {
		if err := e.checkKept(path, id); err != nil {
			return 0, false, fmt.Errorf("%w; move it away, or use a new directory", err)
		}
		return e.Size, true, nil
	}
	temp, sum, err := stage(s.dir, setTemp, snapshot)
	if err != nil {
		return 0, false, err
	}
	defer os.Remove(temp)
	restrictions, err := state()
	if err != nil {
		return 0, false, err
	}
	// The entry is durable first, so that no crash leaves a file that a later run cannot vouch for.
	if err := s.append(entry{name, id, restrictions, sum}); err != nil {
		return 0, false, err
	}
	return sum.Size, false, renameNoReplace(temp, path)
}

func (e entry) checkKept(path string, id uint64) error {
	if e.ID != id {
		return fmt.Errorf("%s is the export of another database with that name", path)
	}
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	return e.check(f)
}

func (s *Set) append(line any) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.err == nil {
		if _, ok := line.(entry); ok {
			s.entries++
		}
		s.err = errors.Join(json.NewEncoder(s.manifest).Encode(line), s.manifest.Sync())
	}
	return s.err
}

// Close makes the files durable, and then marks the set as complete if the caller says that it is.
func (s *Set) Close(complete bool) error {
	defer s.lock.Close()
	err := syncDir(s.dir)
	if err == nil && complete {
		err = s.append(ending{Complete: true, Databases: s.entries})
	}
	return errors.Join(err, s.manifest.Close())
}
