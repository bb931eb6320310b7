package salvage

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"sync/atomic"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// workDir holds the files until all are made, so that an interrupted run leaves none that an
// import would take for the whole.
const workDir = "unfinished"

// An output is a directory that was empty.
type output struct {
	fs    disk.FS
	files atomic.Int64
}

func newOutput(fs disk.FS) (*output, error) {
	names, err := fs.List(".")
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		if name != disk.LostAndFound {
			return nil, fmt.Errorf("the output directory holds %s; name a new or empty one", name)
		}
	}
	return &output{fs: fs}, fs.MkdirAll(workDir)
}

// create gives c a new, empty file.
func (o *output) create(c *Copy) (disk.File, error) {
	c.temp = path.Join(workDir, fmt.Sprint(o.files.Add(1)))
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
	var dirs []string
	for _, c := range r.Copies {
		if c.Path == "" {
			continue
		}
		if err := o.fs.MkdirAll(path.Dir(c.Path)); err != nil {
			return err
		}
		if err := o.fs.Rename(c.temp, c.Path); err != nil {
			return err
		}
		dirs = append(dirs, path.Dir(c.Path))
	}
	// The operator may wipe the node next, and a power loss must not then take the only copies.
	slices.Sort(dirs)
	for _, dir := range slices.Compact(dirs) {
		if err := disk.SyncDirs(o.fs, dir); err != nil {
			return err
		}
	}
	if err := o.fs.RemoveAll(workDir); err != nil {
		return err
	}
	text, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	return disk.WriteFile(o.fs, ReportName, append(text, '\n'))
}
