package backup

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"path"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/backup/store"
	"github.com/flotilla-db/flotilla/internal/disk"
)

// A node that restarts while the store is away finds in its spool the packs that it had not sent, and the
// archive's key to make more with. None of that was synced, so it counts only if it is authentic.

// spoolStore reads a spool's files as if they were the archive's objects. It can do nothing else.
type spoolStore struct {
	store.Store
	on SpoolDisk
}

func (s spoolStore) Get(_ context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	f, err := s.on.FS.Open(path.Base(key), disk.Existing)
	if err != nil {
		return nil, err
	}
	size, _ := f.Size() // or else it seems cut short
	if length == store.Rest || length > size-offset {
		length = max(size-offset, 0)
	}
	return struct {
		io.Reader
		io.Closer
	}{pacedFile{f, s.on.Pacer, time.Now().Add(packPatience)}.reader(offset, length), f}, nil
}

// KeepKey leaves the archive's key in the spool, sealed as in the store, for [Reopen].
func (s *Spool) KeepKey(secret *auth.Secret) error {
	text, _ := json.Marshal(keyDocument{Key: s.archive.key, Started: s.archive.Started})
	return disk.Publish(s.FS, keyName, keyName+".tmp", func(f disk.File) error {
		_, err := io.Copy(io.NewOffsetWriter(f, 0), outerKey(secret).seal(keyName, bytes.NewReader(text), int64(len(text))))
		return err
	})
}

// Reopen is [Open] with the key that a spool of the same archive has kept. It does not contact the store.
func Reopen(ctx context.Context, at store.Location, secret *auth.Secret, on SpoolDisk) (*Archive, error) {
	doc, err := (&Archive{store: spoolStore{on: on}}).readKeyAt(ctx, keyName, secret)
	if err != nil {
		return nil, err
	}
	s, err := at.Open()
	return &Archive{location: at, store: s, run: random(4), key: doc.Key, Started: doc.Started}, err
}

// SendLeftovers uploads the packs of earlier processes that the archive lacks, and drops them all. It may be repeated.
func (s *Spool) SendLeftovers(ctx context.Context) error {
	names, err := s.FS.List(".")
	if err != nil {
		return err
	}
	sent, err := s.archive.ListPacks(ctx, s.node)
	broken := "" // the run that has a damaged pack, after which others would only make a hole
	for _, name := range names {
		p := parsePack(s.node, name)
		if err != nil || p == nil || s.archive.WrotePack(p) {
			continue
		}
		if p.Run != broken && !slices.ContainsFunc(sent, func(other *Pack) bool { return other.Run == p.Run && other.Seq >= p.Seq }) {
			if s.check(ctx, p) == nil {
				err = s.Upload(ctx, p)
			} else {
				broken = p.Run
			}
		}
		if err == nil {
			s.Drop(p)
		}
	}
	return err
}

// check authenticates all of a spooled pack, and gives it its Size and sections.
func (s *Spool) check(ctx context.Context, p *Pack) error {
	f, err := s.FS.Open(s.path(p), disk.Existing)
	if err != nil {
		return err
	}
	defer f.Close()
	if p.Size, err = f.Size(); err != nil {
		return err
	}
	local := &Archive{key: s.archive.key, store: spoolStore{on: s.SpoolDisk}}
	if p.sections, err = local.readFooter(ctx, p.Key(), p.Size); err != nil {
		return err
	}
	return local.Check(ctx, Object{Kind: Log, Key: p.Key(), Size: p.Size})
}
