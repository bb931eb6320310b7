package salvage

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path"
	"slices"
	"sync/atomic"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// workDir holds the files until all are made. Then their report is written there as the plan, the
// files get their paths, and the report gets its own. So an output is finished exactly if it has a
// report, and every file of an unfinished one is in workDir or in the plan.
const (
	workDir  = "unfinished-salvage"
	planName = workDir + "/" + ReportName
)

// An output is a directory that was empty.
type output struct {
	fs    disk.FS
	work  string // where its files are until they have their paths
	files atomic.Int64
	// temporary says that they get none, and need not outlive a crash.
	temporary bool
}

// newOutput removes what an interrupted run has left, and refuses a directory that holds more.
func newOutput(fs disk.FS) (*output, error) {
	names, err := fs.List(".")
	if err != nil {
		return nil, err
	}
	if slices.Contains(names, ReportName) {
		return nil, errors.New("the output directory holds a finished salvage; name a new or empty one")
	}
	names = slices.DeleteFunc(names,
		func(name string) bool { return name == disk.LostAndFound || name == workDir })
	planned, err := plannedPaths(fs)
	if err == nil {
		err = checkPlanned(fs, ".", names, planned)
	}
	if err != nil {
		return nil, err
	}
	for _, name := range append(names, workDir) {
		// A power loss must not leave files without the plan that lists them.
		if err := cmp.Or(fs.RemoveAll(name), fs.SyncDir(".")); err != nil {
			return nil, err
		}
	}
	return &output{fs: fs, work: workDir}, fs.MkdirAll(workDir)
}

func readReport(fs disk.FS, name string) (r Report, _ error) {
	text, err := disk.ReadFile(fs, name)
	err = cmp.Or(err, json.Unmarshal(text, &r))
	return r, err
}

// plannedPaths returns the paths that an interrupted run may have made, and whether each is a folder.
func plannedPaths(fs disk.FS) (map[string]bool, error) {
	plan, err := readReport(fs, planName)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	isFolder := map[string]bool{}
	for _, c := range plan.Copies {
		for _, file := range []string{c.Path, c.Changes} {
			for p := file; p != path.Dir(p); p = path.Dir(p) {
				isFolder[p] = p != file
			}
		}
	}
	return isFolder, err
}

// checkPlanned fails if anything that is not planned lies at or below some names in dir.
func checkPlanned(fs disk.FS, dir string, names []string, planned map[string]bool) error {
	for _, name := range names {
		name = path.Join(dir, name)
		isFolder, ok := planned[name]
		if !ok {
			return fmt.Errorf("the output directory holds %s; name a new or empty one", name)
		}
		if isFolder {
			inside, err := fs.List(name)
			if err = cmp.Or(err, checkPlanned(fs, name, inside, planned)); err != nil {
				return err
			}
		}
	}
	return nil
}

// create gives c a new, empty file.
func (o *output) create(c *Copy) (disk.File, error) {
	c.temp = path.Join(o.work, fmt.Sprint("salvaged-", o.files.Add(1)))
	return o.fs.Open(c.temp, disk.Create)
}

// errUnreadable marks what is wrong with a source, as against the output.
var errUnreadable = errors.New("cannot be read")

// copyFile copies all that it can. What it cannot read is left as zeros, and is errUnreadable.
func copyFile(to disk.File, from disk.FS, name string) error {
	f, err := from.Open(name, disk.Existing)
	if err != nil {
		return fmt.Errorf("the file %w: %w", errUnreadable, err)
	}
	defer f.Close()
	size, err := f.Size()
	if err != nil {
		return fmt.Errorf("the file %w: %w", errUnreadable, err)
	}
	var unreadable error
	buf := make([]byte, min(size, 1<<20))
	for at := int64(0); at < size; at += int64(len(buf)) {
		buf = buf[:min(int64(len(buf)), size-at)]
		if n, _ := f.ReadAt(buf, at); n < len(buf) {
			if err := readBlocks(f, buf, at); err != nil {
				unreadable = fmt.Errorf("part of the file %w: %w", errUnreadable, err)
			}
		}
		if _, err := to.WriteAt(buf, at); err != nil {
			return err
		}
	}
	return unreadable
}

// readBlocks reads around bad sectors.
func readBlocks(f io.ReaderAt, buf []byte, at int64) (last error) {
	for block := range slices.Chunk(buf, disk.Alignment) {
		if n, err := f.ReadAt(block, at); n < len(block) {
			clear(block)
			last = err
		}
		at += int64(len(block))
	}
	return last
}

// finish gives the files their paths, and writes the report.
func (o *output) finish(r *Report) error {
	text, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	// After a power loss, files without the plan would pass for a whole set.
	err = cmp.Or(disk.WriteFile(o.fs, planName, append(text, '\n')), o.fs.SyncDir("."))
	if err != nil {
		return err
	}
	temps := map[string]string{}
	for _, c := range r.Copies {
		temps[c.Path], temps[c.Changes] = c.temp, c.tempChanges
	}
	delete(temps, "")
	var dirs []string
	for _, file := range slices.Sorted(maps.Keys(temps)) {
		if err := o.fs.MkdirAll(path.Dir(file)); err != nil {
			return err
		}
		if err := o.fs.Rename(temps[file], file); err != nil {
			return err
		}
		dirs = append(dirs, path.Dir(file))
	}
	// The operator may wipe the node next, and a power loss must not then take the only copies.
	slices.Sort(dirs)
	for _, dir := range slices.Compact(dirs) {
		if err := disk.SyncDirs(o.fs, dir); err != nil {
			return err
		}
	}
	if err := o.fs.Rename(planName, ReportName); err != nil {
		return err
	}
	// A power loss must not take both the plan and the report.
	if err := o.fs.SyncDir("."); err != nil {
		return err
	}
	// Nor bring back the files' first names, which would look like work to be done.
	return cmp.Or(o.fs.RemoveAll(workDir), o.fs.SyncDir("."))
}
