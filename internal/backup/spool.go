package backup

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/flotilla-db/flotilla/internal/backup/store"
	"github.com/flotilla-db/flotilla/internal/commit"
	"github.com/flotilla-db/flotilla/internal/disk"
)

// regroupsAtOnce bounds the logs that are being uploaded, each of which may take a part's memory.
const regroupsAtOnce = 4

// A Spool keeps a node's packs on its disk, from when they are made until they are regrouped. Nothing in
// it is synced: a crash may leave holes in chains, which leaders mend.
type Spool struct {
	archive *Archive
	node    string
	SpoolDisk
	seq uint64 // belongs to the caller of Add
}

// Spool returns one that has no packs yet.
func (a *Archive) Spool(node string, on SpoolDisk) *Spool {
	return &Spool{archive: a, node: node, SpoolDisk: on}
}

// Add makes the next pack.
func (s *Spool) Add(runs []*commit.Run) (*Pack, error) {
	a := s.archive
	p := &Pack{Node: s.node, Run: a.run, Seq: s.seq + 1, Time: time.Now().UnixMicro()}
	for _, r := range runs {
		p.sections = append(p.sections, a.sectionOf(r))
	}
	err := s.write(p, func(w io.Writer) error {
		return a.writePack(w, p.Key(), p.sections, func(i int) (io.Reader, error) {
			return a.key.seal(p.sections[i].label(), runs[i].Reader(), runs[i].Size), nil
		})
	})
	if err == nil {
		s.seq++
	}
	return p, err
}

// Upload sends a pack to the archive.
func (s *Spool) Upload(ctx context.Context, p *Pack) error {
	f, err := s.open(p, disk.Existing, time.Now().Add(packPatience))
	if err != nil {
		return err
	}
	defer f.Close()
	defer f.Evict(p.Size) // it is not read again for minutes, and the tenants have a use for the memory
	if err := s.archive.store.Put(ctx, p.Key(), f.reader(0, p.Size)); err != nil {
		return err
	}
	return s.archive.MarkPack(ctx, p)
}

// Adopt downloads a pack of a [PackView] that its own process has not regrouped.
func (s *Spool) Adopt(ctx context.Context, p *Pack) (*Pack, error) {
	r, err := s.archive.store.Get(ctx, p.Key(), 0, store.Rest)
	if err != nil {
		return nil, err
	}
	defer r.Close()
	adopted := *p
	return &adopted, s.write(&adopted, func(w io.Writer) error {
		_, err := io.Copy(w, r)
		return err
	})
}

// Drop removes the spool's copy of a pack.
func (s *Spool) Drop(p *Pack) { s.FS.RemoveAll(s.path(p)) }

// A part is a section of a spooled pack.
type part struct {
	section
	pack  *Pack
	until time.Time // its reading gives way
}

// Regroup moves the sections of some spooled packs, which must be in order, into a log for each unbroken
// run of each database that is not erased.
// Only then does it delete those packs from the archive. It may be repeated.
func (s *Spool) Regroup(ctx context.Context, packs []*Pack) error {
	if len(packs) == 0 {
		return nil
	}
	erased, err := s.archive.Erased(ctx)
	if err != nil {
		return err
	}
	byGroup, until := map[uint64][]part{}, time.Now().Add(regroupPatience)
	for _, p := range packs {
		for _, section := range p.sections {
			byGroup[section.Group] = append(byGroup[section.Group], part{section, p, until})
		}
	}
	g, uploading := errgroup.WithContext(ctx)
	g.SetLimit(regroupsAtOnce)
	for group, parts := range byGroup {
		if !erased[group] {
			g.Go(func() error { return s.regroup(uploading, parts) })
		}
	}
	if err := g.Wait(); err != nil {
		return err
	}
	for _, p := range packs {
		if err := s.archive.delete(ctx, p.markerKey(), p.Key()); err != nil {
			return err
		}
	}
	return nil
}

func (s *Spool) regroup(ctx context.Context, parts []part) error {
	slices.SortStableFunc(parts, func(a, b part) int { return cmp.Compare(a.From.Index, b.From.Index) })
	var run []part
	for _, p := range parts {
		switch err := s.authenticate(ctx, p); {
		case errors.Is(err, ErrDamaged):
			err = s.archive.noteLoss(ctx, tenantPrefix(p.Name, p.Group), p.object(p.pack), err)
			if err != nil {
				return err
			}
			continue
		case err != nil:
			return err
		}
		if len(run) > 0 && !run[len(run)-1].To.Lasts(p.From) {
			if err := s.upload(ctx, run); err != nil {
				return err
			}
			run = nil
		}
		run = append(run, p)
	}
	return s.upload(ctx, run)
}

// authenticate keeps a section that has rotted from spoiling the log of its neighbours.
func (s *Spool) authenticate(ctx context.Context, p part) error {
	f, err := s.open(p.pack, disk.Existing, p.until)
	if err != nil {
		return err
	}
	defer f.Close()
	err = discard(s.archive.key.open(p.label(), f.reader(p.Offset, p.Size)))
	return cmp.Or(ctx.Err(), blame(p.pack.Key(), err))
}

func (s *Spool) upload(ctx context.Context, run []part) error {
	if len(run) == 0 {
		return nil
	}
	sections := make([]section, len(run))
	for i, p := range run {
		sections[i] = p.section
	}
	closeLast := func() error { return nil }
	defer func() { closeLast() }()
	_, err := s.archive.putLog(ctx, sections, func(i int) (io.Reader, error) {
		f, err := s.open(run[i].pack, disk.Existing, run[i].until)
		if err != nil {
			return nil, err
		}
		closeLast()
		closeLast = f.Close
		return f.reader(run[i].Offset, run[i].Size), nil
	})
	return err
}
