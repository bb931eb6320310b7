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
	pool    *Pool
	dir     string
	file    disk.File
	hashes  hashes
	written blockSet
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
	return &Stage{pool: p, dir: dir, file: f, buffer: make([]byte, 0, writeBlocks*blockSize)}, nil
}

// OnlyStaged reports whether a directory with these files holds nothing but what a Stage makes.
func OnlyStaged(files []string) bool {
	return !slices.ContainsFunc(files, func(name string) bool { return name != stagedName && name != sidecarName })
}

func (p *Pool) unstage(dir string) error { return p.fs.RemoveAll(path.Join(dir, stagedName)) }

// Write appends to the copy. After an error, only Abort is of use.
func (s *Stage) Write(p []byte) (n int, err error) {
	for n < len(p) {
		take := min(len(p)-n, cap(s.buffer)-len(s.buffer))
		s.buffer = append(s.buffer, p[n:n+take]...)
		if n += take; len(s.buffer) == cap(s.buffer) {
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
	first := s.version.Size / blockSize
	// Linux caches a file in pieces as large as its writes, and counts all of a piece as dirty for
	// one changed block. Larger ones would soon have it write the whole disk back, at its own pace.
	for block := range slices.Chunk(s.buffer, blockSize) {
		if _, err := s.file.WriteAt(block, s.version.Size); err != nil {
			return err
		}
		s.version.Size += int64(len(block))
	}
	s.hashes.resize(blocksIn(s.version.Size))
	padded := s.buffer[:cap(s.buffer)]
	clear(padded[len(s.buffer):])
	for no := first; no < blocksIn(s.version.Size); no++ {
		hash := hashBlock(no, (*[blockSize]byte)(padded[(no-first)*blockSize:]))
		s.hashes.set(no, hash)
		s.written.add(no)
		s.version.Sum ^= hash
	}
	s.buffer = s.buffer[:0]
	return nil
}

// Finish makes the copy durable, still under its temporary name, and returns its version.
func (s *Stage) Finish() (Version, error) {
	if err := s.drain(); err != nil {
		return Version{}, err
	}
	// These syncs survive a power loss after the log has recorded that the copy is the replica.
	if err := s.pool.sync(s.file, s.written.all); err != nil {
		return Version{}, err
	}
	if err := s.hashes.write(s.pool.fs, path.Join(s.dir, sidecarName), checkpoint{0, s.version}); err != nil {
		return Version{}, err
	}
	if err := disk.SyncDirs(s.pool.fs, s.dir); err != nil {
		return Version{}, err
	}
	return s.version, s.file.Close()
}

// Abort removes the copy, finished or not, as far as it can.
func (s *Stage) Abort() {
	_ = s.file.Close()
	_ = s.pool.unstage(s.dir)
	_ = s.pool.fs.RemoveAll(path.Join(s.dir, sidecarName))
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
	if errors.Is(err, fs.ErrNotExist) {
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

// Check reports whether the file in dir, named or still staged, and its hashes can be opened.
func (p *Pool) Check(dir, name string) error {
	open := func(file string) error {
		f, err := p.fs.Open(file, disk.Existing)
		if err != nil {
			return err
		}
		return f.Close()
	}
	err := open(dataPath(dir, name))
	if errors.Is(err, fs.ErrNotExist) && open(path.Join(dir, stagedName)) == nil {
		err = nil
	}
	if err != nil {
		return err
	}
	return open(path.Join(dir, sidecarName))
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
