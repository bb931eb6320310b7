package disk

import (
	"errors"
	"path"
	"unsafe"
)

// Aligned returns a zeroed buffer of size bytes that a Direct file accepts.
func Aligned(size int) []byte {
	b := make([]byte, size)
	if misalignment(b) == 0 { // as most multiples of the alignment are
		return b
	}
	b = make([]byte, size+Alignment)
	skip := (Alignment - misalignment(b)) % Alignment
	return b[skip : skip+size : skip+size]
}

func misalignment(b []byte) int {
	return int(uintptr(unsafe.Pointer(unsafe.SliceData(b))) % Alignment)
}

// SyncDirs makes dir's entries durable, and the path that leads to it.
func SyncDirs(fs FS, dir string) error {
	for dir = path.Clean(dir); ; dir = path.Dir(dir) {
		if err := fs.SyncDir(dir); err != nil || dir == path.Dir(dir) {
			return err
		}
	}
}

// ReadFile returns the whole of a file.
func ReadFile(fs FS, name string) ([]byte, error) {
	f, err := fs.Open(name, Existing)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	size, err := f.Size()
	if err != nil {
		return nil, err
	}
	data := make([]byte, size)
	if n, err := f.ReadAt(data, 0); n < len(data) {
		return nil, err
	}
	return data, nil
}

// WriteFile replaces a file durably, in a directory that exists. A power loss leaves the old
// contents or the new.
func WriteFile(fs FS, name string, data []byte) error {
	return Publish(fs, name, name+".tmp", func(f File) error {
		_, err := f.WriteAt(data, 0)
		return err
	})
}

// Publish has fill write an empty file called temp, then renames it to name, in the same
// directory. Even after a power loss, name never shows an unfinished file.
func Publish(fs FS, name, temp string, fill func(File) error) error {
	f, err := fs.Open(temp, Create)
	if err != nil {
		return err
	}
	err = f.Truncate(0)
	if err == nil {
		err = fill(f)
	}
	if err == nil {
		err = f.Sync()
	}
	if err := errors.Join(err, f.Close()); err != nil {
		return errors.Join(err, fs.RemoveAll(temp))
	}
	if err := fs.Rename(temp, name); err != nil {
		return err
	}
	return fs.SyncDir(path.Dir(name))
}
