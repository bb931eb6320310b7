package exports

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/format"
)

// ManifestName is the manifest's name in its directory.
const ManifestName = "MANIFEST.jsonl"

// The manifest is a JSON object to a line, so that it can grow with the export: a header, the
// holds, an entry for each file, and at last an ending. A resumed export gives the holds again.
type (
	header struct {
		Format int       `json:"format"`
		Began  time.Time `json:"began"`
	}
	holds struct {
		Held []string `json:"held"`
		// PastUnknown are those that may have had migrations of which they have no record. It is nil if
		// release 0.1.0 began the export, and then any may have.
		PastUnknown []string `json:"past_unknown,omitzero"`
		// Withdrawn are the migrations that the cluster had withdrawn or retired, oldest first.
		Withdrawn []string `json:"withdrawn,omitempty"`
	}
	entry struct {
		Name string `json:"name"`
		ID   uint64 `json:"id,string"` // tells the database from another of that name
		Restrictions
		checksum
	}
	ending struct {
		Complete  bool `json:"complete"`
		Databases int  `json:"databases"`
	}
)

// Restrictions say whether a database refused its clients' calls, or only their writes, and how large it could grow.
type Restrictions struct {
	Suspended  bool `json:"suspended,omitempty"`
	WritesOnly bool `json:"writes_only,omitempty"`
	// MaxSize is zero if it had no limit of its own, or release 0.2.0 or an earlier one exported it.
	MaxSize int64 `json:"max_size,omitempty"`
}

// A Manifest says what a directory of exports should hold.
type Manifest struct {
	Began    time.Time
	Complete bool // every database of the cluster was exported

	entries map[string]entry
	holds
}

// ReadManifest returns a directory's manifest, or nil if it has none.
func ReadManifest(dir string) (*Manifest, error) {
	path := filepath.Join(dir, ManifestName)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	m, err := parseManifest(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return m, nil
}

func parseManifest(text []byte) (*Manifest, error) {
	// A crash can tear the last line. Its file had no name yet.
	text = text[:bytes.LastIndexByte(text, '\n')+1]
	lines := json.NewDecoder(bytes.NewReader(text))
	var h header
	if err := lines.Decode(&h); err != nil || h.Format != format.ExportManifest {
		return nil, errors.New("it is damaged, or of a format that this build does not know")
	}
	m := &Manifest{Began: h.Began, entries: map[string]entry{}}
	for {
		var line struct {
			holds
			entry
			ending
		}
		switch err := lines.Decode(&line); {
		case err == io.EOF:
			return m, nil
		case err != nil:
			return nil, fmt.Errorf("it is damaged: %w", err)
		case line.Complete && line.Databases == len(m.entries):
			m.Complete = true
		case line.Held != nil && !m.Complete:
			m.holds = line.holds
		case line.Name != "" && !m.Complete:
			m.entries[line.Name] = line.entry
		default:
			return nil, errors.New("it is damaged: it does not list as many databases as it counts")
		}
	}
}

// Names returns the databases that it lists, in order.
func (m *Manifest) Names() []string { return slices.Sorted(maps.Keys(m.entries)) }

// Lists reports whether it has an entry for a database.
func (m *Manifest) Lists(name string) bool {
	_, ok := m.entries[name]
	return ok
}

// RestrictionsOf returns those of a database when its file was written. The manifest may be nil.
func (m *Manifest) RestrictionsOf(name string) Restrictions {
	if m == nil {
		return Restrictions{}
	}
	return m.entries[name].Restrictions
}

// encode writes all but the ending.
func (m *Manifest) encode(w io.Writer) error {
	lines := json.NewEncoder(w)
	errs := []error{lines.Encode(header{format.ExportManifest, m.Began})}
	if m.Held != nil {
		errs = append(errs, lines.Encode(m.holds))
	}
	for _, name := range m.Names() {
		errs = append(errs, lines.Encode(m.entries[name]))
	}
	return errors.Join(errs...)
}

// check fails unless a file's contents are those that were exported.
func (e entry) check(f *os.File) error {
	sum, err := copySummed(io.Discard, func(w io.Writer) error {
		_, err := io.Copy(w, f)
		return err
	})
	if err == nil && sum != e.checksum {
		err = fmt.Errorf("%s is not as it was exported: its checksum differs from that in %s",
			f.Name(), ManifestName)
	}
	return err
}
