package pages

import (
	"errors"
	"io/fs"
	"path"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// Duplicate makes a durable, quarantined copy of a store's directory, which nothing may change meanwhile.
// A store that has written nothing yet may have none.
func (p *Pool) Duplicate(from, to string) error {
	names, err := p.fs.List(from)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := p.fs.MkdirAll(to); err != nil {
		return err
	}
	for _, name := range names {
		if err := p.duplicateFile(path.Join(from, name), path.Join(to, name)); err != nil {
			return err
		}
	}
	return p.Quarantine(to) // which syncs the names
}

func (p *Pool) duplicateFile(from, to string) error {
	source, err := p.fs.Open(from, disk.Existing)
	if err != nil {
		return err
	}
	defer closeFiles(source)
	size, err := source.Size()
	if err != nil {
		return err
	}
	target, err := p.fs.Open(to, disk.Create)
	if err != nil {
		return err
	}
	defer closeFiles(target)
	buffer := make([]byte, min(size, spanBlocks*blockSize))
	for at := int64(0); at < size; at += int64(len(buffer)) {
		piece := buffer[:min(int64(len(buffer)), size-at)]
		if n, err := source.ReadAt(piece, at); n < len(piece) {
			return err
		}
		if err := p.options.Pacer.Occupy(func() error { return writeThrough(target, piece, at) }); err != nil {
			return err
		}
	}
	return target.Sync() // the original may change as soon as this returns
}
