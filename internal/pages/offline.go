package pages

import (
	"path"
	"slices"
	"strings"

	"github.com/flotilla-db/flotilla/internal/disk"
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

// Synced reports whether v is the version that the hashes in a store's directory describe, which is
// that of its last Sync.
func Synced(fsys disk.FS, dir string, v Version) (bool, error) {
	// One more than there should be, in case the file was cut short.
	h, err := readHashes(fsys, path.Join(dir, sidecarName), blocksIn(v.Size)+1)
	return err == nil && h.sumFrom(0) == v.Sum, err
}

// SyncedIndex returns the entry at which the file in a store's directory was last synced, or zero if
// nothing there says.
func SyncedIndex(fsys disk.FS, dir string) uint64 {
	h, err := readHashes(fsys, path.Join(dir, sidecarName), 0)
	if err != nil {
		return 0
	}
	return h.found.index
}

// A Patcher applies deltas to a copy of a replica's file, which may be blurred or damaged. Unlike a
// store it checks nothing on the way, so that damage costs only the blocks that it hit.
type Patcher struct {
	file    disk.File
	version Version // of the file
	pending []commit
	last    plan // of the last of them
	bytes   int64
}

// patchBytes is how many bytes of deltas a Patcher gathers, so as to write a busy block once.
const patchBytes = 8 << 20

// NewPatcher starts from a file that was synced at version v.
func NewPatcher(f disk.File, v Version) *Patcher {
	return &Patcher{file: f, version: v, last: plan{to: v}}
}

// Add takes the next delta, and keeps its memory. After disk.ErrUnknownFormat, Flush still applies
// those before it.
func (p *Patcher) Add(delta []byte, rest ...[]byte) error {
	c := newCommit(0, delta, rest)
	if err := p.last.build(p.last.to, []commit{c}); err != nil {
		return err
	}
	p.pending, p.bytes = append(p.pending, c), p.bytes+c.size()
	if p.bytes < patchBytes {
		return nil
	}
	_, err := p.Flush()
	return err
}

// Flush applies what was added, and returns the version that the file should then have.
func (p *Patcher) Flush() (Version, error) {
	if len(p.pending) == 0 {
		return p.version, nil
	}
	var plan plan
	if err := plan.build(p.version, p.pending); err != nil {
		return p.version, err
	}
	if err := p.file.Truncate(plan.floor * blockSize); err != nil {
		return p.version, err
	}
	var block [blockSize]byte
	for c := range plan.changes {
		if err := readPadded(p.file, block[:], c.block()*blockSize); err != nil {
			return p.version, err
		}
		if err := plan.apply(c, &block); err != nil {
			return p.version, err
		}
		if _, err := p.file.WriteAt(block[:], c.block()*blockSize); err != nil {
			return p.version, err
		}
	}
	p.version, p.pending, p.bytes = plan.to, nil, 0
	return p.version, p.file.Truncate(p.version.Size)
}
