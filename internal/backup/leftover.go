package backup

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"path"
	"strings"
	"time"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/backup/store"
	"github.com/flotilla-db/flotilla/internal/disk"
)

// A node that restarts while the store is away finds in its spool the packs that it had not sent, and the
// archive's key to make more with. Not all of that was synced, so it counts only if it is authentic.

// spoolStore reads a spool's files as if they were the archive's objects. It can do nothing else.
type spoolStore struct {
	store.Store
	on    SpoolDisk
	until time.Time // its reading gives way
}

func (s spoolStore) Get(_ context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	f, err := s.on.FS.Open(s.on.prefix+path.Base(key), disk.Existing|disk.Scattered)
	if err != nil {
		return nil, asRot(err)
	}
	size, _ := f.Size() // or else it seems cut short
	if length == store.Rest || length > size-offset {
		length = max(size-offset, 0)
	}
	return struct {
		io.Reader
		io.Closer
	}{pacedFile{f, s.on.Pacer, s.until}.reader(offset, length), f}, nil
}

// SealedKey returns the archive's key, sealed as in the store.
func (a *Archive) SealedKey(secret *auth.Secret) []byte {
	text, _ := json.Marshal(keyDocument{Key: a.key, Started: a.Started, Branch: a.branch})
	sealed, _ := io.ReadAll(outerKey(secret).seal(keyName, bytes.NewReader(text), int64(len(text)))) // all is in memory
	return sealed
}

// KeepKey leaves an [Archive.SealedKey] in the spool, for [Reopen].
func (s SpoolDisk) KeepKey(sealed []byte) error {
	return disk.Publish(s.FS, keyName, keyName+".tmp", func(f disk.File) error {
		_, err := f.WriteAt(sealed, 0)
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
	g := newGate(s)
	return &Archive{location: at, store: g, gate: g, run: random(4), key: doc.Key, Started: doc.Started, branch: doc.Branch}, err
}

// leftovers returns the packs of earlier processes, each run's in order, without their sections.
func (s *Spool) leftovers() (packs []*Pack, _ error) {
	names, err := s.FS.List(".")
	for _, name := range names {
		rest, ours := strings.CutPrefix(name, s.prefix)
		p := parsePack(s.node, rest)
		if !ours || p == nil || s.archive.WrotePack(p) {
			continue
		}
		f, failed := s.FS.Open(name, disk.Existing)
		if failed == nil {
			p.Size, failed = f.Size()
			f.Close()
		}
		if packs = append(packs, p); !errors.Is(asRot(failed), ErrDamaged) {
			err = cmp.Or(err, failed)
		}
	}
	return packs, err
}

// LeftoverBytes returns how much of the disk those take, as far as that can be told.
func (s *Spool) LeftoverBytes() (size int64) {
	packs, _ := s.leftovers()
	for _, p := range packs {
		size += p.Size
	}
	return size
}

// EarlierRuns returns the number of the last pack that each earlier process has left in the spool.
func (s *Spool) EarlierRuns() map[string]uint64 {
	last := map[string]uint64{}
	packs, _ := s.leftovers()
	for _, p := range packs {
		last[p.Run] = max(last[p.Run], p.Seq)
	}
	return last
}

// SendLeftovers uploads what is sound of those that the archive lacks, and drops them all. It may be repeated.
func (s *Spool) SendLeftovers(ctx context.Context) error {
	packs, err := s.leftovers()
	if err != nil {
		return err
	}
	listed, err := s.archive.ListPacks(ctx, s.node)
	if err == nil {
		err = s.archive.DropUnfinishedPacks(ctx, s.node)
	}
	if err != nil {
		return err
	}
	sent := map[string]uint64{} // the last of each run
	for _, p := range listed {
		sent[p.Run] = p.Seq
	}
	local := &Archive{key: s.archive.key, store: spoolStore{on: s.SpoolDisk}}
	for _, p := range packs {
		if p.Seq > sent[p.Run] {
			if p.sections, err = local.readFooter(ctx, p.Key(), p.Size); err == nil {
				err, sent[p.Run] = s.uploadAfter(ctx, p, sent[p.Run]), p.Seq
			} else if errors.Is(err, ErrDamaged) {
				err = nil
			}
		}
		if err != nil {
			return err
		}
		s.Drop(p)
	}
	return nil
}

// uploadAfter first uploads an empty pack for each number since the last that the archive has, if it has any.
func (s *Spool) uploadAfter(ctx context.Context, p *Pack, last uint64) error {
	for seq := last + 1; last > 0 && seq < p.Seq; seq++ {
		if _, err := s.Upload(ctx, &Pack{Node: p.Node, Run: p.Run, Seq: seq, Time: p.Time}); err != nil {
			return err
		}
	}
	_, err := s.Upload(ctx, p)
	return err
}
