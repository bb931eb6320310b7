package salvage

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"

	"github.com/flotilla-db/flotilla/internal/multiraft/membership"
)

// rootName is that of the database in which a cluster keeps its holds.
const rootName = "_root"

// Holds are the names of the databases that were to get no migration. A database's own file does
// not say so, and importing it without its hold would run what was kept from it.
type Holds []string

// readSystem notes what each copy of Flotilla's own databases says of the others.
func (s *salvager) readSystem(copies []Copy) {
	for i := range copies {
		switch c := &copies[i]; {
		case c.temp == "" || !c.isSystem():
		case c.Name == rootName && s.Holds != nil:
			names, err := s.Holds(c.temp)
			if c.fault(err); err == nil {
				held := append(Holds{}, names...)
				c.Holds = &held
				c.Shards, err = s.Shards(c.temp)
				c.fault(err)
			}
			if err == nil && s.Withdrawn != nil {
				c.Withdrawn, err = s.Withdrawn(c.temp)
				c.fault(err)
			}
			if err == nil && s.NotesPasts != nil {
				c.NotesPasts, err = s.NotesPasts(c.temp)
				c.fault(err)
			}
		case c.isShard() && s.Listing != nil:
			var err error
			c.Listing, err = s.Listing(c.temp)
			c.fault(err)
		}
	}
}

// chooseRoot returns the newest state of the root database, or zero if it is in doubt.
func chooseRoot(roots []candidate) Copy {
	if len(roots) > 0 {
		if best := choose(roots); best.Sound() {
			return best.Copy
		}
	}
	return Copy{}
}

func (r *Report) roots(input Input) (roots []candidate) {
	for _, c := range r.Copies {
		if c.Name == rootName {
			roots = append(roots, candidate{Copy: c, input: input})
		}
	}
	return roots
}

// Held reports whether a database is known to have been held. The report may be nil.
func (r *Report) Held(name string) bool {
	return r != nil && r.Holds != nil && slices.Contains(*r.Holds, name)
}

// Suspensions returns that of each name's database, as far as it has one. The report may be nil.
func (r *Report) Suspensions() map[string]membership.Suspension {
	if r == nil {
		return nil
	}
	latest, all := map[string]uint32{}, map[string]membership.Suspension{}
	for _, c := range r.Copies {
		if c.Kind != Deleted && c.SuspensionVersion > latest[c.Name] {
			latest[c.Name], all[c.Name] = c.SuspensionVersion, c.Suspension
		}
	}
	return all
}

// markKnownPasts goes by the copies of the directory in some reports.
func (r *Report) markKnownPasts(from ...Report) {
	listed, doubted, noted := map[uint64]bool{}, map[uint64]bool{}, false
	for _, report := range from {
		for _, c := range report.Copies {
			noted = noted || c.NotesPasts
			for _, group := range c.Listing.Live {
				listed[group] = true
			}
			for _, group := range c.Listing.PastUnknown {
				doubted[group] = true
			}
		}
	}
	for i, c := range r.Copies {
		r.Copies[i].PastKnown = noted && listed[c.Group] && !doubted[c.Group]
	}
}

// KnownPasts says of each name whether all its copies are PastKnown.
func (r *Report) KnownPasts() map[string]bool {
	known := map[string]bool{}
	for _, c := range r.Copies {
		others, seen := known[c.Name]
		known[c.Name] = c.PastKnown && (others || !seen)
	}
	return known
}

// ReportOn returns the report of the salvage that wrote dir, as its output or as a folder in that.
// It returns nil if none did, and an error if that salvage was interrupted.
func ReportOn(dir string) (*Report, error) {
	top, err := filepath.Abs(dir)
	if err == nil {
		top, err = filepath.EvalSymlinks(top)
	}
	if err != nil {
		return nil, err
	}
	for folder := "."; ; top, folder = filepath.Dir(top), path.Join(filepath.Base(top), folder) {
		var r Report
		file := filepath.Join(top, ReportName)
		text, err := os.ReadFile(file)
		if err == nil {
			err = json.Unmarshal(text, &r)
		}
		_, notBegun := os.Lstat(filepath.Join(top, workDir))
		lies := func(c Copy) bool { return folder == "." || path.Dir(c.Path) == folder }
		switch {
		case notBegun == nil && errors.Is(err, fs.ErrNotExist):
			return nil, fmt.Errorf("the salvage to %s was not finished, so it may lack databases "+
				"and does not say which were held; run it again", top)
		case err == nil && slices.ContainsFunc(r.Copies, lies):
			return &r, nil
		case err != nil && folder == "." && !errors.Is(err, fs.ErrNotExist):
			return nil, fmt.Errorf("%s should say which databases were held: %w; to do without, "+
				"move it away", file, err)
		case top == filepath.Dir(top):
			return nil, nil
		}
	}
}
