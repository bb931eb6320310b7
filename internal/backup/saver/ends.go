package saver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/flotilla-db/flotilla/internal/backup"
	"github.com/flotilla-db/flotilla/internal/commit"
	"github.com/flotilla-db/flotilla/internal/multiraft/membership"
	"github.com/flotilla-db/flotilla/internal/pages"
)

// A deletion stops the writes, then saves, and only then destroys. No end waits in memory alone:
//
//   - The leader saves the last state at once, if the archive's chain reaches it and reads back ([Saver.SaveEnd]).
//   - Otherwise each replica is kept on its disk, until one of them has saved its whole file.
//   - The directory's own record is saved with its next list, which covers the groups that leave no replica.

// Remains are what a node keeps of a deleted database.
type Remains struct {
	backup.Database
	// Since is when they were set aside, which was before the deletion was answered if the node was in reach.
	Since time.Time
	Copy
}

// A Copy is a replica that is set aside.
type Copy interface {
	// Erased reports whether the directory says that nothing of it is to be saved.
	Erased(context.Context) (bool, error)
	// Open lends use its last state. It fails with [ErrUnsound] if it is damaged.
	Open(use func(*io.SectionReader, commit.Position, membership.Settings) error) error
	Purge(context.Context) error
}

// SaveEnd saves the end of a deleted database, given its last state. It fails unless the archive then has that state.
func (s *Saver) SaveEnd(ctx context.Context, e backup.Epitaph, last commit.Position) error {
	last.Time = time.Now().UnixMicro()
	if err := s.Flush(ctx); err != nil {
		return err
	}
	h, err := s.nearPacks().History(ctx, e.Database, time.Now())
	if err != nil {
		return err
	} else if has, err := s.holds(ctx, h, s.archive.Point(last)); !has {
		return cmp.Or(err, error(h.EndedUnsaved()))
	}
	return s.archive.PutEnd(ctx, e, s.archive.Point(last))
}

// holds is reaches for whoever is about to destroy a state. It reads the chain back.
func (s *Saver) holds(ctx context.Context, h *backup.History, p backup.Point) (bool, error) {
	if !reaches(h, p) {
		return false, nil
	}
	err := h.LastChain().ReadBack(ctx, s.archive)
	if errors.Is(err, backup.ErrDamaged) {
		return false, nil
	}
	return err == nil, err
}

func reaches(h *backup.History, p backup.Point) bool {
	chain := h.LastChain()
	return chain != nil && chain.End().Reaches(p)
}

// tendRemains saves and then purges all that the node keeps.
func (s *Saver) tendRemains(ctx context.Context) {
	for pause := retryAfter; s.remainsNow.wait(ctx, pause) && s.await(ctx, s.mayWrite); {
		began := time.Now()
		all := s.o.Source.Remains()
		if len(all) > 0 || pause > retryAfter {
			switch err := s.attempt(savingRemains, func() error { return s.saveAllRemains(ctx, all) }); {
			case err == nil:
				pause = retryAfter
			case errors.Is(err, ErrUnsound): // another node's may be sound
				pause = watchEvery
			default:
				pause = packEvery
			}
		}
		s.mu.Lock()
		s.remainsTriedAt = began
		s.changed.Broadcast()
		s.mu.Unlock()
	}
}

func (s *Saver) saveAllRemains(ctx context.Context, all []Remains) error {
	if len(all) == 0 {
		return nil
	}
	if _, err := s.archive.Probe(ctx); err != nil { // before any file is rebuilt in vain
		return err
	}
	flushing, cancel := context.WithTimeout(ctx, packEvery)
	defer cancel()
	s.Flush(flushing) // or else a whole file is saved
	since := time.Now()
	var g errgroup.Group
	g.SetLimit(planners)
	for _, r := range all {
		g.Go(func() error { return s.saveAndPurge(ctx, r, since) })
	}
	return g.Wait()
}

// saveAndPurge joins a call for the same group that is under way.
func (s *Saver) saveAndPurge(ctx context.Context, r Remains, since time.Time) error {
	_, err, _ := s.savingRemains.Do(fmt.Sprint(r.Group), func() (any, error) {
		if err := s.saveRemains(ctx, r, since); err != nil {
			return nil, err
		}
		return nil, r.Purge(ctx)
	})
	if err != nil {
		return fmt.Errorf("%s: %w", r.Name, err)
	}
	return nil
}

// SaveRemainsOf saves those of a name ahead of the rest. It returns nil once the node has nothing sound left of it.
func (s *Saver) SaveRemainsOf(ctx context.Context, name string) error {
	ofName := func() []Remains {
		return slices.DeleteFunc(s.o.Source.Remains(), func(r Remains) bool { return r.Name != name })
	}
	for _, r := range ofName() {
		saved := make(chan error, 1)
		go func() { saved <- s.saveAndPurge(context.WithoutCancel(ctx), r, time.Now()) }() // a large one outlasts the request
		select {
		case err := <-saved:
			if err != nil && !errors.Is(err, ErrUnsound) && len(ofName()) > 0 {
				return err
			}
		case <-ctx.Done():
			return errors.New("its last state is still being saved; repeat the request")
		}
	}
	return nil
}

func (s *Saver) saveRemains(ctx context.Context, r Remains, since time.Time) error {
	if erased, err := s.archive.Erased(ctx); err != nil || erased[r.Group] {
		return err
	}
	h, err := s.nearPacks().History(ctx, r.Database, since)
	if err != nil {
		return err
	}
	e := backup.Epitaph{Database: r.Database, Ending: backup.Deleted}
	whole := h.EndKnown() && reaches(h, h.Newest())
	if whole && h.EndedBy(backup.At{Time: r.Since}) {
		return nil
	} else if whole { // the node that has saved it heard of the deletion later
		return s.archive.PutEnd(ctx, e, backup.Point{Time: r.Since.UnixMicro()})
	}
	if erased, err := r.Erased(ctx); err != nil || erased {
		return err
	}
	var to backup.Point
	s.openingRemains.Lock()
	err = r.Open(func(file *io.SectionReader, last commit.Position, settings membership.Settings) error {
		last.Time = r.Since.UnixMicro()
		to, e.Config = s.archive.Point(last), backup.EncodeSettings(settings)
		has, err := s.holds(ctx, h, to)
		if err == nil && !has {
			_, err = s.archive.PutBase(ctx, r.Database, backup.Point{}, to, versioned{file, last.File})
		}
		return err
	})
	if s.openingRemains.Unlock(); err != nil {
		return err
	}
	return s.archive.PutEnd(ctx, e, to)
}

type versioned struct {
	io.ReaderAt
	version pages.Version
}

func (v versioned) Version() pages.Version { return v.version }

// FlushEnds is [Saver.Flush], and also waits for an attempt at all that the node knows of deleted databases.
func (s *Saver) FlushEnds(ctx context.Context) error {
	asked := time.Now()
	s.remainsNow.ring()
	if err := s.Flush(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, lastPackTime)
	defer cancel()
	s.awaitWalking(ctx, func() bool {
		for _, d := range s.databases {
			if !d.tenant() && d.documentSavedAt.Before(asked) {
				return !s.mayWrite()
			}
		}
		return s.remainsTriedAt.After(asked) || !s.mayWrite()
	})
	return nil
}

// Forget has the node upload no more of some erased groups. It reports whether it still has some of them.
func (s *Saver) Forget(groups []uint64) bool {
	s.remainsNow.ring()
	kept := slices.ContainsFunc(s.o.Source.Remains(), func(r Remains) bool { return slices.Contains(groups, r.Group) })
	return s.Archive() != nil && s.archive.Bar(groups) || kept
}

// reportRemains counts them as unsaved since their deletion, and so the replicas that have yet to become some.
func (s *Saver) reportRemains(r *Report) {
	count := func(db backup.Database, since time.Time) {
		r.Ending = append(r.Ending, db.Group)
		r.noteLag(db, time.Since(since))
		if r.Lag = max(r.Lag, time.Since(since)); time.Since(since) > MaxLag {
			r.Behind++
		}
	}
	s.mu.Lock()
	for group, p := range s.replicas {
		if !p.deleted.IsZero() {
			count(backup.Database{Name: p.name, Group: group}, p.deleted)
		}
	}
	s.mu.Unlock()
	for _, kept := range s.o.Source.Remains() {
		count(kept.Database, kept.Since)
	}
}

// saveEndsOf saves the ends that a shard has recorded since its last list, which may be zero, and notes that in the next.
func (s *Saver) saveEndsOf(ctx context.Context, shard uint64, last backup.Object, next *backup.List) error {
	var old backup.List
	if last.Key != "" {
		if err := s.archive.Read(ctx, last, &old); err != nil && !errors.Is(err, backup.ErrDamaged) {
			return err
		}
	}
	var after int64
	resumes := old.Deletions != nil && old.To == next.To // a split takes numbers away, which are then used again
	if resumes {
		after = *old.Deletions
	}
	ends, upTo, err := s.o.Source.Ends(ctx, shard, after)
	if err != nil {
		return err
	}
	next.Deletions = &upTo
	return s.archive.Catalog().PutEnds(ctx, ends, !resumes) // most of the others are older than the archive
}
