package pages

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/offheap"
)

// This file is for reading a stopped node's replicas, whatever state they are in.

// A Found is a database file in a store's directory.
type Found struct {
	Path string
	// Name is the database's. A staged file does not tell it.
	Name string
}

// Find returns the database files in a store's directory, under whichever names they have. The one
// that a store would use comes first.
func Find(fsys disk.FS, dir string) (found []Found, err error) {
	names, err := fsys.List(dir)
	for _, suffix := range []string{dataSuffix, stagedName, quarantineSuffix} {
		for _, name := range names {
			if stem, ok := strings.CutSuffix(name, suffix); ok {
				found = append(found, Found{path.Join(dir, name), stem})
			}
		}
	}
	return found, err
}

// Measure reads all of a file, and returns the version that it has.
func Measure(f disk.File) (v Version, err error) {
	if v.Size, err = f.Size(); err != nil {
		return v, err
	}
	buf := make([]byte, min(blocksIn(v.Size), 64)*blockSize)
	for no := int64(0); no < blocksIn(v.Size); {
		if err := readPadded(f, buf, no*blockSize); err != nil {
			return v, err
		}
		for block := range slices.Chunk(buf, blockSize) {
			v.Sum, no = v.Sum^hashBlock(no, (*[blockSize]byte)(block)), no+1
		}
	}
	return v, nil
}

// findManifest returns the manifest in force in a store's directory, and the file that it begins. Like a
// store, it passes over a hot file that is older than the log says.
func findManifest(fsys disk.FS, dir string, logged Position) (*manifest, disk.File, error) {
	if m, f, err := findRepair(fsys, dir, logged); !errors.Is(err, fs.ErrNotExist) {
		return m, f, err
	}
	m, hot, err := openManifest(fsys, path.Join(dir, hotName))
	if errors.Is(err, fs.ErrNotExist) {
		return openManifest(fsys, path.Join(dir, hashesName))
	}
	if err != nil || !m.stale(logged) {
		return m, hot, err
	}
	plain, hashes, err := openManifest(fsys, path.Join(dir, hashesName))
	if err != nil || plain.stale(logged) {
		closeFiles(hashes)
		return m, hot, nil
	}
	closeFiles(hot)
	return plain, hashes, nil
}

// Checkpointed returns the last checkpoint in a store's directory, as its manifest gives it. The index
// is zero for a copy that has not changed since it was staged. logged is where the log has it, or else zero.
func Checkpointed(fsys disk.FS, dir string, logged Position) (Position, error) {
	m, f, err := findManifest(fsys, dir, logged)
	if err != nil {
		return Position{}, err
	}
	closeFiles(f)
	return Position{m.index, m.version}, nil
}

// ErrUnreadable marks the errors of FoldInto that are not those of its output.
var ErrUnreadable = errors.New("its latest pages cannot be read")

// FoldInto turns a copy of the database file in a store's directory into the last checkpoint. Without
// a manifest it leaves the copy as it is. It checks nothing, so that damage costs only the blocks
// that it hit.
func FoldInto(copy disk.File, fsys disk.FS, dir string, logged Position) error {
	m, hot, err := findManifest(fsys, dir, logged)
	if names, listErr := fsys.List(dir); err != nil && !slices.Contains(names, hotName) &&
		(listErr == nil || errors.Is(listErr, fs.ErrNotExist)) {
		return nil
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
	defer closeFiles(hot)
	var block [blockSize]byte
	var unreadable error
	for slot, no := range m.hot {
		if err := readPadded(hot, block[:], m.slotOffset(slot)); err != nil {
			unreadable = fmt.Errorf("%w: %w", ErrUnreadable, err)
		} else if _, err := copy.WriteAt(block[:], int64(no)*blockSize); err != nil {
			return err
		}
	}
	size, err := copy.Size()
	if err == nil && size > m.version.Size {
		err = copy.Truncate(m.version.Size)
	}
	return cmp.Or(err, unreadable)
}

// A Patcher applies deltas to a copy of a checkpoint, which may be damaged. Unlike a store it checks
// nothing on the way, so that damage costs only the blocks that it hit, and those that copy from them.
type Patcher struct {
	file   disk.File
	size   int64 // of the version in the file
	replay replay
	last   plan // of the last delta
	weight int64
	// expected has the hashes that the file should have, if they are known.
	expected *manifest
}

// patchBytes is how many bytes of deltas a Patcher gathers, so as to write a busy block once.
const patchBytes = 8 << 20

// NewPatcher starts from a file that holds a checkpoint, and takes the deltas after that.
func NewPatcher(f disk.File, at Position) *Patcher {
	p := &Patcher{file: f, size: at.Version.Size}
	p.replay.frames = &frames{arena: offheap.Checked()}
	p.replay.plan.reset(at)
	return p
}

// Add takes the next delta, and keeps its memory. After disk.ErrUnknownFormat, Flush still applies
// those before it.
func (p *Patcher) Add(index uint64, delta []byte, rest ...[]byte) error {
	c := newCommit(index, delta, rest)
	p.last.reset(p.replay.to)
	if err := p.last.add(c); err != nil {
		return err
	}
	if err := p.replay.add(c); err != nil {
		return err
	}
	if p.weight += c.weight(); p.weight < patchBytes {
		return nil
	}
	_, err := p.Flush()
	return err
}

// Flush applies what was added, and returns the version that the file should then have.
func (p *Patcher) Flush() (Version, error) {
	r := &p.replay
	to := r.to
	if p.weight == 0 {
		return to.Version, nil
	}
	defer r.free()
	if err := p.file.Truncate(p.size); err != nil {
		return to.Version, err
	}
	r.sort()
	p.follow()
	// A block is overwritten only once it has had all its patches, and no other needs it after that.
	load := func(no int64, block *[blockSize]byte) error { return readPadded(p.file, block[:], no*blockSize) }
	var block [blockSize]byte
	for no := range r.hashes {
		if err := r.make(no, &block, load); err != nil {
			return to.Version, err
		}
		if _, err := p.file.WriteAt(block[:], no*blockSize); err != nil {
			return to.Version, err
		}
		r.forget(no)
	}
	r.plan.reset(to)
	p.size, p.weight = to.Version.Size, 0
	return to.Version, p.file.Truncate(p.size)
}
