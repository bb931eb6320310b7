package exports

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/database/door"
	"github.com/flotilla-db/flotilla/internal/sqlite"
	"github.com/flotilla-db/flotilla/internal/sqlite/trailer"
)

// A Source is a SQLite file that is fit to be imported, as far as can be told without SQLite.
type Source struct {
	file        *os.File
	paths       []string // as given, and with its links followed
	opened      os.FileInfo
	manifest    *Manifest // that lists it, if any does
	listedAs    string    // its database's name there
	PastUnknown bool      // by that manifest
}

// Open opens a file for import. If the manifest lists it, it must be as it was exported. The
// manifest may be nil.
func Open(path string, m *Manifest) (*Source, error) {
	target, err := filepath.EvalSymlinks(path)
	if err != nil {
		return nil, err
	}
	s := &Source{paths: []string{path, target}}
	switch s.opened, err = os.Stat(target); {
	case err != nil:
		return nil, err
	case !s.opened.Mode().IsRegular():
		return nil, fmt.Errorf("%s is not a regular file", path)
	}
	if err := s.checkStill(); err != nil {
		return nil, err
	}
	if s.Size() == 0 {
		return nil, fmt.Errorf("%s is empty, as a failed copy would be; "+
			"for an empty database, use 'flotilla db create'", path)
	}
	if s.file, err = os.Open(target); err != nil {
		return nil, err
	}
	if name, ok := strings.CutSuffix(filepath.Base(path), Suffix); ok && m != nil && m.Lists(name) {
		if err := m.entries[name].check(s.file); err != nil {
			s.Close()
			return nil, err
		}
		s.manifest, s.listedAs, s.PastUnknown = m, name, m.PastUnknown == nil || slices.Contains(m.PastUnknown, name)
	}
	return s, nil
}

// Held reports whether the file is of a database with this name, from which migrations were held.
func (s *Source) Held(name string) bool {
	return s.Listed() && s.listedAs == name && slices.Contains(s.manifest.Held, name)
}

// Restrictions returns those of the database whose file it is, and its id, if it had this name.
func (s *Source) Restrictions(name string) (_ Restrictions, id uint64) {
	if !s.Listed() || s.listedAs != name {
		return Restrictions{}, 0
	}
	return s.manifest.RestrictionsOf(name), s.manifest.entries[name].ID
}

// Listed reports whether a manifest vouches that the file is as a cluster exported it.
func (s *Source) Listed() bool { return s.manifest != nil }

// Name returns that of the file, less its directory and suffix.
func (s *Source) Name() string { return strings.TrimSuffix(filepath.Base(s.paths[1]), Suffix) }

// Dir returns the directory in which the file really lies.
func (s *Source) Dir() string { return filepath.Dir(s.paths[1]) }

// OpenAlone is Open with the manifest that lies beside the file, if any does.
func OpenAlone(path string) (*Source, error) {
	target, err := filepath.EvalSymlinks(path)
	if err != nil {
		return nil, err
	}
	m, err := ReadManifest(filepath.Dir(target))
	if err != nil {
		return nil, fmt.Errorf("%w; to import the file unchecked, copy it elsewhere", err)
	}
	return Open(target, m)
}

// checkStill fails if a program has left part of the database in a journal, or is writing to it.
// The file alone would import cleanly, but lack commits or hold half of one.
func (s *Source) checkStill() error {
	for _, path := range s.paths {
		if journal := journalOf(path); journal != "" {
			return fmt.Errorf("%s holds part of the data; import a copy made by: "+
				"sqlite3 %s \"VACUUM INTO 'copy.db'\"", journal, path)
		}
	}
	now, err := os.Stat(s.paths[0])
	if err == nil && (now.Size() != s.Size() || !now.ModTime().Equal(s.opened.ModTime())) {
		err = fmt.Errorf("%s changed while it was read; stop the program that uses it", s.paths[0])
	}
	return err
}

// Size returns the file's size.
func (s *Source) Size() int64 { return s.opened.Size() }

// ReadAt withholds the file's end if the file has changed, so that no node gets all of it.
func (s *Source) ReadAt(p []byte, offset int64) (int, error) {
	n, err := s.file.ReadAt(p, offset)
	if offset+int64(len(p)) >= s.Size() {
		if err := s.checkStill(); err != nil {
			return 0, err
		}
	}
	return n, err
}

// Close closes the file.
func (s *Source) Close() error { return s.file.Close() }

var errDiffers = errors.New("the contents differ")

func (s *Source) export(ctx context.Context) (sqlite.Exported, error) {
	size, err := trailer.Without(s, s.Size())
	if err != nil {
		return sqlite.Exported{}, err
	}
	return sqlite.Export(ctx, io.NewSectionReader(s, 0, size), database.FileOptions(""), door.Leave)
}

// Matches reports whether a snapshot is what importing and exporting the file gives.
func (s *Source) Matches(ctx context.Context, snapshot Snapshot) (bool, error) {
	file, err := s.export(ctx)
	if err != nil {
		return false, err
	}
	defer file.Close()
	c := comparison{source: file, size: file.Size()}
	if err = snapshot(&c); errors.Is(err, errDiffers) {
		return false, nil
	}
	return err == nil && c.offset == c.size && (len(c.rest) == 0 || trailer.Starts(c.rest)), err
}

// A comparison leaves out the checksums that end exports.
type comparison struct {
	source       io.ReaderAt
	size, offset int64
	rest         []byte // of the snapshot, beyond size
}

func (c *comparison) Write(p []byte) (int, error) {
	theirs := p[:min(int64(len(p)), c.size-c.offset)]
	if c.rest = append(c.rest, p[len(theirs):]...); len(c.rest) > trailer.MaxSize {
		return 0, errDiffers
	}
	ours := make([]byte, len(theirs))
	n, err := c.source.ReadAt(ours, c.offset)
	if err != nil && err != io.EOF {
		return 0, err
	}
	theirs = slices.Clone(theirs)
	trailer.Unmark(theirs, c.offset)
	trailer.Unmark(ours, c.offset)
	if !bytes.Equal(ours[:n], theirs) {
		return 0, errDiffers
	}
	c.offset += int64(n)
	return len(p), nil
}
