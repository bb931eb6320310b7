package pages

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"

	"github.com/flotilla-db/flotilla/internal/disk"
)

const (
	stagedName       = "staged"
	dataSuffix       = ".db"
	quarantineSuffix = dataSuffix + ".damaged"
)

// A Stage lays down a whole file in a directory of its own, under a name that nothing opens.
type Stage struct {
	// Uncached leaves the page cache to other files.
	Uncached bool

	pool    *Pool
	dir     string
	file    disk.File
	hashes  []uint64
	version Version // of what is in the file
	buffer  []byte  // the rest; less than one write
}

// Stage starts a copy in dir, which is made if need be and must not hold a store.
func (p *Pool) Stage(dir string) (*Stage, error) {
	if err := p.fs.MkdirAll(dir); err != nil {
		return nil, err
	}
	if err := p.unstage(dir); err != nil {
		return nil, err
	}
	f, err := p.fs.Open(path.Join(dir, stagedName), disk.Create)
	if err != nil {
		return nil, err
	}
	return &Stage{pool: p, dir: dir, file: f}, nil
}

// OnlyStaged reports whether a directory with these files holds nothing but what a Stage makes.
func OnlyStaged(files []string) bool {
	return !slices.ContainsFunc(files, func(name string) bool { return name != stagedName && name != hashesName })
}

func (p *Pool) unstage(dir string) error { return p.fs.RemoveAll(path.Join(dir, stagedName)) }

// Write appends to the copy. After an error, only Abort is of use.
func (s *Stage) Write(p []byte) (n int, err error) {
	for n < len(p) {
		take := min(len(p)-n, spanBlocks*blockSize-len(s.buffer))
		s.buffer = append(s.buffer, p[n:n+take]...)
		if n += take; len(s.buffer) == spanBlocks*blockSize {
			if err := s.drain(); err != nil {
				return n, err
			}
		}
	}
	return n, nil
}

func (s *Stage) drain() error {
	if len(s.buffer) == 0 {
		return nil
	}
	err := s.pool.options.Pacer.Occupy(func() error { return writeThrough(s.file, s.buffer, s.version.Size) })
	if err != nil {
		return err
	}
	if s.version.Size += int64(len(s.buffer)); s.Uncached {
		s.file.Evict(s.version.Size)
	}
	padded := append(s.buffer, zeros[:-len(s.buffer)&(blockSize-1)]...)
	for block := range slices.Chunk(padded, blockSize) {
		hash := hashBlock(int64(len(s.hashes)), (*[blockSize]byte)(block))
		s.hashes, s.version.Sum = append(s.hashes, hash), s.version.Sum^hash
	}
	s.buffer = s.buffer[:0]
	return nil
}

// Finish makes the copy durable, still under its temporary name, and returns its version.
func (s *Stage) Finish() (Version, error) {
	if err := s.drain(); err != nil {
		return Version{}, err
	}
	hashes, err := s.writeHashes()
	if err != nil {
		return Version{}, err
	}
	defer closeFiles(hashes)
	// These syncs survive a power loss after the log has recorded that the copy is the replica. All is written
	// before the first, so that one commit of the file system's journal serves them all.
	for _, f := range []disk.File{s.file, hashes} {
		if err := f.Sync(); err != nil {
			return Version{}, err
		}
	}
	if err := disk.SyncDirs(s.pool.fs, s.dir); err != nil {
		return Version{}, err
	}
	return s.version, s.file.Close()
}

func (s *Stage) writeHashes() (disk.File, error) {
	f, err := s.pool.fs.Open(path.Join(s.dir, hashesName), disk.Create)
	if err != nil {
		return nil, err
	}
	if err = f.Truncate(0); err == nil {
		err = writeThrough(f, (&manifest{version: s.version, hashes: s.hashes}).encode(), 0)
	}
	if err != nil {
		closeFiles(f)
		return nil, err
	}
	return f, nil
}

// Abort removes the copy, finished or not, as far as it can.
func (s *Stage) Abort() {
	_ = s.file.Close()
	_ = s.pool.unstage(s.dir)
	_ = s.pool.fs.RemoveAll(path.Join(s.dir, hashesName))
}

// Install renames the finished copy in dir, of version v, to name.db. It does nothing if that is
// done already. An empty file needs no copy, and no sync: its store would make it again.
func (p *Pool) Install(dir, name string, v Version) error {
	if v.Size == 0 {
		f, err := p.createEmpty(dir, name)
		if err != nil {
			return err
		}
		return f.Close()
	}
	err := p.fs.Rename(path.Join(dir, stagedName), dataPath(dir, name))
	if err == nil {
		p.Vouch(dir, name)
	} else if errors.Is(err, fs.ErrNotExist) {
		var f disk.File
		if f, err = p.fs.Open(dataPath(dir, name), disk.Existing); err == nil {
			err = f.Close()
		}
	}
	if err != nil {
		return err
	}
	// A lost rename would be done again, but an operator may be looking for the file by then.
	return p.fs.SyncDir(dir)
}

// Check returns an error unless the file in dir, named or about to be, and its manifest can be opened.
// It reads only the manifest's header, and reports whether that and the file's size are sure to fit a
// position that the log has recorded. If they are not, a [Store] can tell.
func (p *Pool) Check(dir, name string, logged Position) (fits bool, _ error) {
	exists := func(file string) bool {
		f, err := p.fs.Open(path.Join(dir, file), disk.Existing)
		if err == nil {
			closeFiles(f)
		}
		return err == nil
	}
	size := logged.Version.Size // of a copy that has yet to get its name
	if data, err := p.fs.Open(dataPath(dir, name), disk.Existing); err == nil {
		defer closeFiles(data)
		if size, err = data.Size(); err != nil {
			return false, err
		}
	} else if !errors.Is(err, fs.ErrNotExist) || !exists(stagedName) && !exists(repairName) {
		return false, err
	}
	f, err := p.fs.Open(path.Join(dir, hotName), disk.Scattered)
	if errors.Is(err, fs.ErrNotExist) {
		f, err = p.fs.Open(path.Join(dir, hashesName), disk.Scattered)
	}
	if err != nil {
		return false, err
	}
	defer closeFiles(f)
	header := make([]byte, manifestHeader)
	if err := readPadded(f, header, 0); err != nil {
		return false, err
	}
	m, err := decodeManifestHeader(header, dir)
	return err == nil && !m.stale(logged) && size >= m.version.Size, nil
}

// createEmpty opens dir/name.db, which it makes if need be.
func (p *Pool) createEmpty(dir, name string) (disk.File, error) {
	if err := p.fs.MkdirAll(dir); err != nil {
		return nil, err
	}
	// A staged copy of nothing is not needed, and must never replace the new file.
	if err := p.unstage(dir); err != nil {
		return nil, err
	}
	return p.fs.Open(dataPath(dir, name), disk.Create|disk.Scattered)
}

// Quarantine renames the database in dir, so that nobody mistakes it for a replica.
func (p *Pool) Quarantine(dir string) error { return p.resuffix(dir, dataSuffix, quarantineSuffix) }

// Unquarantine undoes Quarantine. Both may be repeated, and do nothing if there is no such file.
func (p *Pool) Unquarantine(dir string) error {
	return p.resuffix(dir, quarantineSuffix, dataSuffix)
}

func (p *Pool) resuffix(dir, from, to string) error {
	names, err := p.fs.List(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	for _, name := range names {
		stem, ok := strings.CutSuffix(name, from)
		if !ok {
			continue
		}
		target := path.Join(dir, stem+to)
		if slices.Contains(names, stem+to) { // nothing is ever replaced
			if err := p.fs.Rename(target, fmt.Sprint(target, ".", len(names))); err != nil {
				return err
			}
		}
		if err := p.fs.Rename(path.Join(dir, name), target); err != nil {
			return err
		}
	}
	// Survives a power loss that would bring the old name back.
	return p.fs.SyncDir(dir)
}
