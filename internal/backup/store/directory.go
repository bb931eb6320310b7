package store

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// unfinished ends the name of a file that is being written. After abandonedAfter without a write it is
// what a crash has left, and a listing removes it.
const unfinished, abandonedAfter = ".tmp", 24 * time.Hour

// A directory is a store of one file an object. It never makes its own root, so that a volume that
// is not mounted is an error, and not a backup on the node's own disk.
type directory string

func (d directory) path(key string) string { return filepath.Join(string(d), key) }

func (d directory) Put(ctx context.Context, key string, r io.Reader) error {
	if _, err := os.Stat(string(d)); err != nil {
		return d.explain(err)
	}
	fsys, err := disk.NewOS(string(d))
	if err == nil {
		err = fsys.MkdirAll(path.Dir(key))
	}
	if err == nil { // two nodes may write the same object at once, each with other bytes
		err = disk.Publish(fsys, key, path.Join(path.Dir(key), rand.Text()+unfinished), func(f disk.File) error {
			return writeThrough(f, interruptible{ctx, r})
		})
	}
	if err == nil { // or a power loss could take the directories that are new
		err = disk.SyncDirs(fsys, path.Dir(key))
	}
	return d.explain(err)
}

// writeThrough leaves little of a file in the page cache, where it would take the place of the tenants' pages.
func writeThrough(f disk.File, r io.Reader) error {
	const worthEvicting = 64 << 10
	for offset := int64(0); ; offset += partSize {
		n, err := io.Copy(io.NewOffsetWriter(f, offset), io.LimitReader(r, partSize))
		if err == nil && n >= worthEvicting {
			err = f.WriteBack(offset, n)
			f.Evict(offset + n)
		}
		if err != nil || n < partSize {
			return err
		}
	}
}

func (d directory) Get(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	f, err := os.Open(d.path(key))
	if err != nil {
		return nil, d.explain(err)
	}
	if length == Rest {
		length = math.MaxInt64
	}
	return readCloser{interruptible{ctx, io.NewSectionReader(f, offset, length)}, f}, nil
}

func (d directory) List(_ context.Context, prefix string) (items []Item, _ error) {
	entries, err := os.ReadDir(d.path(prefix))
	if err = d.explain(err); err != nil && !errors.Is(err, ErrNotFound) {
		return nil, err
	}
	for _, e := range entries {
		switch info, err := e.Info(); {
		case err == nil && strings.HasSuffix(e.Name(), unfinished) && time.Since(info.ModTime()) > abandonedAfter:
			os.Remove(d.path(prefix + e.Name())) // a reader may lack the right
		case strings.HasSuffix(e.Name(), unfinished), errors.Is(err, fs.ErrNotExist):
		case err != nil:
			return nil, d.explain(err)
		default:
			items = append(items, Item{e.Name(), info.Size(), e.IsDir(), info.ModTime()})
		}
	}
	return items, nil
}

func (d directory) Delete(_ context.Context, key string) error {
	if err := d.explain(os.Remove(d.path(key))); err != nil && !errors.Is(err, ErrNotFound) {
		return err
	}
	// With its last object goes a prefix.
	for dir := path.Dir(key); dir != "."; dir = path.Dir(dir) {
		if os.Remove(d.path(dir)) != nil {
			break
		}
	}
	return nil
}

func (d directory) DropUnfinished(ctx context.Context, prefix string) error {
	entries, err := os.ReadDir(d.path(prefix))
	if err = d.explain(err); errors.Is(err, ErrNotFound) {
		return nil
	}
	for _, e := range entries {
		if err == nil && strings.HasSuffix(e.Name(), unfinished) {
			err = d.Delete(ctx, prefix+e.Name())
		}
	}
	return err
}

// explain gives an error of the file system its meaning for a store.
func (d directory) explain(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		if _, err := os.Stat(string(d)); errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%w (%v)", ErrNoDirectory, err)
		} else if err != nil {
			return fmt.Errorf("%w: %v", ErrRefused, err)
		}
		return fmt.Errorf("%w: %v", ErrNotFound, err)
	}
	for _, refusal := range []error{fs.ErrPermission, syscall.ENOSPC, syscall.EDQUOT, syscall.EROFS, syscall.ENOTDIR} {
		if errors.Is(err, refusal) {
			return fmt.Errorf("%w: %v", ErrRefused, err)
		}
	}
	return err
}

// An interruptible reader fails once its context has ended.
type interruptible struct {
	ctx context.Context
	r   io.Reader
}

func (i interruptible) Read(p []byte) (int, error) {
	if err := i.ctx.Err(); err != nil {
		return 0, err
	}
	return i.r.Read(p)
}
