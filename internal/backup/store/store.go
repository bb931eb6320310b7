// Package store puts a bucket behind an interface: S3, or a directory that every node has mounted.
// It knows nothing of what the objects mean.
package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"path"
	"path/filepath"
	"strings"
	"time"
)

var (
	// ErrNotFound is the store's own word that it has no such object.
	ErrNotFound = errors.New("no such object")
	// ErrRefused means that the store has answered, and that asking again will not help: the
	// credentials are wrong, or the bucket is missing or full.
	ErrRefused = errors.New("the store refuses")
	// ErrBusy means that the store asks for fewer requests. A read has waited for that to end.
	ErrBusy = errors.New("the store is busy")
	// ErrNoDirectory is an ErrRefused of a store in a file system, which cannot tell a deletion from a lost mount.
	ErrNoDirectory = fmt.Errorf("%w: its directory is missing; mount it, or if it was deleted, make an empty one in its place", ErrRefused)
	// ErrURL reports a URL that can never work.
	ErrURL = errors.New("backup URL")
)

// A Store holds objects under slash-separated keys. It is safe for concurrent use.
type Store interface {
	// Put stores all of r durably. Nobody ever sees a part of the object. After an error it may exist.
	Put(ctx context.Context, key string, r io.Reader) error
	// Get reads an object from an offset, up to length bytes or, with [Rest], to its end.
	Get(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error)
	// List returns what lies directly under a prefix, which is empty or ends in a slash, in no
	// particular order.
	List(ctx context.Context, prefix string) ([]Item, error)
	// Delete removes an object. A missing one is no error.
	Delete(ctx context.Context, key string) error
	// DropUnfinished removes what interrupted uploads have left directly under a prefix, which no listing shows.
	// An upload that is under way may fail for it.
	DropUnfinished(ctx context.Context, prefix string) error
}

// Sized tells [Store.Put] how much a reader has, which it may exceed by a tenth. Any other may have 78 GiB at most.
type Sized struct {
	io.Reader
	About int64
}

// Rest is the length that reads to an object's end.
const Rest = -1

// An Item is an object, or a prefix that has objects under it.
type Item struct {
	Name   string // without the prefix that was listed, and without a slash
	Size   int64
	Prefix bool
	// Stored is when an object was written, by the store's clock.
	Stored time.Time
}

// A Location is a parsed URL: s3://BUCKET/PREFIX?endpoint=URL&region=NAME&sse=KIND&kms-key=ID, or file:///DIRECTORY.
type Location struct{ url url.URL }

// Parse checks a URL as far as can be done without the store.
func Parse(text string) (Location, error) {
	u, err := url.Parse(strings.TrimSpace(text))
	switch {
	case err != nil: // its text would repeat any password
		return Location{}, badURL("it cannot be parsed")
	case u.User != nil:
		return Location{}, badURL("credentials belong in each node's environment, not in the URL")
	case u.Fragment != "" || u.Opaque != "":
		return Location{}, badURL("it has a # or lacks //")
	case u.Scheme == "file" && (u.Host != "" || u.Path == "" || u.RawQuery != ""):
		return Location{}, badURL("a directory takes three slashes, an absolute path and no parameter")
	case u.Scheme == "s3":
		err = checkS3(u)
	case u.Scheme != "file":
		err = badURL("its scheme is neither s3 nor file")
	}
	if err != nil {
		return Location{}, err
	}
	u.Path, u.RawPath, u.RawQuery = path.Clean("/"+u.Path), "", u.Query().Encode()
	return Location{*u}, nil
}

// DirectoryURL returns the URL of a directory, whose path may be relative.
func DirectoryURL(dir string) (string, error) {
	dir, err := filepath.Abs(dir)
	return (&url.URL{Scheme: "file", Path: dir}).String(), err
}

func badURL(why string, args ...any) error {
	return fmt.Errorf("%w: %s; give s3://BUCKET/PREFIX?endpoint=https://HOST or file:///DIRECTORY",
		ErrURL, fmt.Sprintf(why, args...))
}

// String returns the URL in one form for all its spellings.
func (l Location) String() string {
	u := l.url
	u.RawQuery = strings.NewReplacer("%3A", ":", "%2F", "/").Replace(u.RawQuery)
	return u.String()
}

// Join returns the location of a prefix within this one.
func (l Location) Join(name string) Location {
	l.url.Path = path.Join(l.url.Path, name)
	return l
}

// Split undoes Join.
func (l Location) Split() (parent Location, name string) {
	name, l.url.Path = path.Base(l.url.Path), path.Dir(l.url.Path)
	return l, name
}

// Directory returns the path of a directory store, or "".
func (l Location) Directory() string {
	if l.url.Scheme == "file" {
		return l.url.Path
	}
	return ""
}

// Open returns the store. It does not contact it.
func (l Location) Open() (Store, error) {
	if dir := l.Directory(); dir != "" {
		return directory(dir), nil
	}
	return openS3(&l.url)
}

type readCloser struct {
	io.Reader
	io.Closer
}
