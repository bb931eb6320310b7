package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/flotilla-db/flotilla/internal/backup/store"
	"github.com/flotilla-db/flotilla/internal/commit"
	"github.com/flotilla-db/flotilla/internal/disk"
)

// regroupsAtOnce bounds the logs that are being uploaded, each of which may take a part's memory.
const regroupsAtOnce = 4

// failuresInARow end a regrouping, since the store is then likely to be away.
const failuresInARow = 4 * regroupsAtOnce

// erasedLasts is how long the packs of a backlog share a listing of erasures. With one each, a slow store would never catch up.
// erasedIdle is the longest pause between two of them.
const erasedLasts, erasedIdle = time.Minute, 250 * time.Millisecond

// A Spool keeps a node's packs on its disk, from when they are made until they are regrouped. Only those that have
// to wait are synced: a crash may leave holes in chains, which leaders mend. Nothing leaves it unless it is
// authentic, and a section is given up only when the archive has no sound copy of it either.
type Spool struct {
	archive *Archive
	node    string
	SpoolDisk
	// RegroupingHurries, if it is set, has a regrouping go slowly for as long as it returns false.
	RegroupingHurries func() bool

	seq uint64 // belongs to the caller of Add
	// These belong to the caller of Upload.
	erased               map[uint64]bool
	erasedAt, uploadedAt time.Time
	// filed has the sections, by their id, that an unfinished regrouping has dealt with.
	filed sync.Map
}

// Spool returns one that has no packs yet.
func (a *Archive) Spool(node string, on SpoolDisk) *Spool {
	return &Spool{archive: a, node: node, SpoolDisk: on}
}

// Add makes the next pack. Unless it fails, it frees the runs.
func (s *Spool) Add(runs []*commit.Run) (*Pack, error) {
	p := s.nextPack(runs)
	err := s.write(p, s.archive.packing(p.Key(), p.sections, s.sealRuns(p, runs)))
	if err != nil {
		return p, err
	}
	s.seq = p.Seq
	for _, r := range runs {
		r.Free()
	}
	return p, nil
}

func (s *Spool) nextPack(runs []*commit.Run) *Pack {
	p := &Pack{Node: s.node, Run: s.archive.run, Seq: s.seq + 1, Time: time.Now().UnixMicro()}
	for _, r := range runs {
		p.sections = append(p.sections, s.archive.sectionOf(r))
	}
	return p
}

// Sync makes a pack outlast a power loss.
func (s *Spool) Sync(p *Pack) error {
	f, err := s.FS.Open(s.path(p), disk.Existing)
	if err != nil {
		return err
	}
	return cmp.Or(f.Sync(), f.Close(), s.FS.SyncDir("."))
}

// Upload sends a pack to the archive, and returns it as it is there: without the sections that have rotted, or were
// erased while it waited. It is sent even if none is left, since a hole in the numbers would look like a loss in the store.
func (s *Spool) Upload(ctx context.Context, p *Pack) (_ *Pack, err error) {
	defer func() {
		if s.uploadedAt = time.Now(); err != nil {
			s.erasedAt = time.Time{}
		}
	}()
	// An erasure does not wait for a node that seems dead, and this one cannot tell whether it has.
	backlog := s.erasedAt.After(time.UnixMicro(p.Time)) && time.Since(s.uploadedAt) < erasedIdle
	if !backlog || time.Since(s.erasedAt) > erasedLasts {
		if s.erased, err = s.archive.Erased(ctx); err != nil {
			return nil, err
		}
		s.erasedAt = time.Now()
	}
	erased := s.erased
	switch {
	case p.Unspooled:
		p, err = s.uploadUnspooled(ctx, p, erased)
	case p.Holds(erased):
		p, err = s.uploadSound(ctx, p, erased)
	default:
		if err = s.uploadWhole(ctx, p); errors.Is(err, ErrDamaged) {
			p, err = s.uploadSound(ctx, p, erased)
		}
	}
	if err != nil {
		return nil, err
	}
	return p, s.archive.MarkPack(ctx, p)
}

func (s *Spool) uploadWhole(ctx context.Context, p *Pack) error {
	f, err := s.open(p, disk.Existing, time.Now().Add(packPatience))
	if err != nil {
		return asRot(err)
	}
	defer f.Close()
	all := f.reader(0, p.Size)
	_, err = putPack(ctx, s.archive, p.Key(), slices.Clone(p.sections), func(i int) (io.Reader, error) {
		return s.archive.key.checked(p.sections[i].label(), io.LimitReader(all, p.sections[i].Size)), nil
	})
	return err
}

func (s *Spool) uploadSound(ctx context.Context, p *Pack, erased map[uint64]bool) (_ *Pack, err error) {
	var sound []part
	sent := &Pack{Node: p.Node, Run: p.Run, Seq: p.Seq, Time: p.Time}
	for _, section := range p.sections {
		if erased[section.Group] {
			continue
		}
		found := part{section: section, pack: p}
		switch err := s.find(ctx, &found); {
		case errors.Is(err, ErrDamaged):
		case err != nil || found.archived: // an earlier attempt has got that far, and must not be overwritten
			return p, err
		default:
			sound, sent.sections = append(sound, found), append(sent.sections, section)
		}
	}
	sealed, done := s.readParts(ctx, sound)
	defer done()
	sent.Size, err = putPack(ctx, s.archive, p.Key(), sent.sections, sealed)
	return sent, err
}

// Adopt downloads a pack of a [PackView] that its own process has not regrouped.
func (s *Spool) Adopt(ctx context.Context, p *Pack) (*Pack, error) {
	r, err := s.archive.store.Get(ctx, p.Key(), 0, store.Rest)
	if err != nil {
		return nil, err
	}
	defer r.Close()
	adopted := *p
	return &adopted, s.write(&adopted, r)
}

// Drop removes the spool's copy of a pack.
func (s *Spool) Drop(p *Pack) { s.FS.RemoveAll(s.path(p)) }

// A part is a section of a spooled pack.
type part struct {
	section
	pack  *Pack
	until time.Time // its reading gives way
	pace  *pace
	// archived says that only the archive's copy of it is sound.
	archived bool
}

// Regroup copies the sections of some spooled packs, which must be in order, into a log for each unbroken
// run of each database that is not erased. A repeat does only what has failed. Only after it may those packs be withdrawn.
func (s *Spool) Regroup(ctx context.Context, packs []*Pack) error {
	if len(packs) == 0 {
		return nil
	}
	erased, err := s.archive.Erased(ctx)
	if err != nil {
		return err
	}
	byGroup, until, pace := map[uint64][]part{}, time.Now().Add(regroupPatience), regroupPace(packs)
	pace.hurried = s.RegroupingHurries
	for _, p := range packs {
		for _, section := range p.sections {
			next := part{section: section, pack: p, until: until, pace: pace, archived: p.Unspooled}
			if _, filed := s.filed.Load(next.id()); !filed && !erased[section.Group] {
				byGroup[section.Group] = append(byGroup[section.Group], next)
			}
		}
	}
	var g errgroup.Group
	var failures atomic.Int64
	g.SetLimit(regroupsAtOnce)
	for _, parts := range byGroup {
		if failures.Load() >= failuresInARow {
			break
		}
		g.Go(func() error {
			err := s.regroup(ctx, parts)
			if failures.Add(1); err == nil {
				failures.Store(0)
			}
			return err
		})
	}
	if err := g.Wait(); err != nil {
		return err
	}
	s.filed.Clear()
	return nil
}

func (p part) id() string { return fmt.Sprint(p.pack.Key(), " ", p.Group, " ", p.To.Index) }

// Withdraw deletes some packs that have been regrouped from the archive.
func (s *Spool) Withdraw(ctx context.Context, packs []*Pack) error {
	for _, p := range packs {
		if err := s.archive.delete(ctx, append(p.markers(), p.Key())...); err != nil {
			return err
		}
	}
	return nil
}

// regroup uploads a log for each unbroken run of one database's parts.
func (s *Spool) regroup(ctx context.Context, parts []part) error {
	slices.SortStableFunc(parts, func(a, b part) int { return cmp.Compare(a.From.Index, b.From.Index) })
	for run := range unbroken(parts) {
		err := s.upload(ctx, run)
		if errors.Is(err, ErrDamaged) || errors.Is(err, store.ErrNotFound) {
			err = s.uploadAroundDamage(ctx, run)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// unbroken yields the longest runs in which each part continues the one before.
func unbroken(parts []part) iter.Seq[[]part] {
	return func(yield func([]part) bool) {
		for from, i := 0, 1; i <= len(parts); i++ {
			if i < len(parts) && parts[i-1].To.Lasts(parts[i].From) {
				continue
			}
			if !yield(parts[from:i]) {
				return
			}
			from = i
		}
	}
}

// uploadAroundDamage first looks for a sound copy of each part, and notes the loss of those that have none.
func (s *Spool) uploadAroundDamage(ctx context.Context, parts []part) error {
	var sound []part
	for _, p := range parts {
		p.archived = false
		err := s.find(ctx, &p)
		if err == nil {
			sound = append(sound, p)
		} else if errors.Is(err, ErrDamaged) {
			err = s.archive.noteLoss(ctx, tenantPrefix(p.Name, p.Group), p.object(p.pack), err)
		}
		if err != nil {
			return err
		}
	}
	for run := range unbroken(sound) {
		if err := s.upload(ctx, run); err != nil {
			return err
		}
	}
	return nil
}

// find looks for an authentic copy of a part, and fails with [ErrDamaged] if neither the spool nor the archive has one.
func (s *Spool) find(ctx context.Context, p *part) error {
	authenticate := func() error {
		sealed, err := s.readPart(ctx, *p)
		if err != nil {
			return err
		}
		defer sealed.Close()
		return discard(s.archive.key.checked(p.label(), sealed))
	}
	err := authenticate()
	if p.archived = errors.Is(err, ErrDamaged); p.archived {
		err = blame(p.pack.Key(), authenticate())
	}
	return cmp.Or(ctx.Err(), err)
}

func (s *Spool) readPart(ctx context.Context, p part) (io.ReadCloser, error) {
	p.pace.wait(ctx, p.Size)
	from := store.Store(spoolStore{on: s.SpoolDisk, until: p.pace.givesWayUntil(p.until)})
	if p.archived {
		from = s.archive.store
	}
	return from.Get(ctx, p.pack.Key(), p.Offset, p.Size)
}

// readParts returns a function that opens each in the place of the last, and one that closes the last.
func (s *Spool) readParts(ctx context.Context, parts []part) (sealed func(i int) (io.Reader, error), done func()) {
	last := io.NopCloser(nil)
	return func(i int) (io.Reader, error) {
		r, err := s.readPart(ctx, parts[i])
		if err != nil {
			return nil, err
		}
		last.Close()
		last = r
		return s.archive.key.checked(parts[i].label(), r), nil
	}, func() { last.Close() }
}

func (s *Spool) upload(ctx context.Context, run []part) error {
	sections := make([]section, len(run))
	for i, p := range run {
		sections[i] = p.section
	}
	sealed, done := s.readParts(ctx, run)
	defer done()
	if _, err := s.archive.putLog(ctx, sections, sealed); err != nil {
		return err
	}
	for _, p := range run {
		s.filed.Store(p.id(), nil)
	}
	return nil
}
