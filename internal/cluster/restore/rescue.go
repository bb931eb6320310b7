package restore

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup"
	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/rescue"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/multiraft/membership"
)

// A consultation is one rescue's reading of the archive. What is damaged there counts as never saved,
// since no wait brings it back.
type consultation struct {
	*Backup
	since time.Time

	mu     sync.Mutex
	record *backup.Record // nil until it has been read
}

// Consult implements [rescue.Archive].
func (b *Backup) Consult() func(context.Context, string, uint64) (rescue.Saved, error) {
	c := &consultation{Backup: b}
	return func(ctx context.Context, name string, group uint64) (saved rescue.Saved, _ error) {
		if to := b.View().Backup; to.Archive == "" || to.Conflict != "" { // then it has another history
			return saved, nil
		}
		a, err := b.open(ctx)
		if err != nil {
			return saved, err
		}
		if name == topology.RootName {
			return savedRoot(ctx, a)
		}
		return c.tenant(ctx, a, name, group)
	}
}

func unlessDamaged(err error) error {
	if errors.Is(err, backup.ErrDamaged) {
		return nil
	}
	return err
}

func savedRoot(ctx context.Context, a *reader) (saved rescue.Saved, _ error) {
	lists, err := a.Lists(ctx, time.Time{})
	parts := rootParts(lists)
	if err = unlessDamaged(err); err != nil || parts == nil {
		return saved, err
	}
	var migrations struct{ Restrictions json.RawMessage }
	err = errors.Join(json.Unmarshal(parts[revokedPart], &saved.Revoked), json.Unmarshal(parts[migrationsPart], &migrations))
	if part := parts[feedPart]; part != nil {
		err = errors.Join(err, json.Unmarshal(part, &saved.Feed))
	}
	saved.Restrictions = string(migrations.Restrictions)
	return saved, err
}

// readRecord does so once, and says since when the view of the packs may date.
func (c *consultation) readRecord(ctx context.Context, a *reader) (_ *backup.Record, since time.Time, _ error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.record == nil {
		record, err := a.Record(ctx)
		if err != nil {
			return nil, since, err
		}
		c.record, c.since = record, time.Now()
	}
	return c.record, c.since, nil
}

func (c *consultation) tenant(ctx context.Context, a *reader, name string, group uint64) (saved rescue.Saved, _ error) {
	record, since, err := c.readRecord(ctx, a)
	if err != nil {
		return saved, err
	}
	view, err := a.packs.View(ctx, since)
	if err != nil {
		return saved, err
	}
	lives, err := a.Lives(ctx, name, view)
	if err != nil {
		return saved, err
	}
	erased, err := a.Erased(ctx)
	saved = savedOf(group, lives, erased)
	if i := backup.IndexOf(lives, saved.At.Group); i >= 0 && record.Lost(lives[i].History, backup.At{}) != nil {
		saved.At.Index = record.LastSaved(saved.At.Group) // so that the rescue says if it ends before that
	}
	saved.Deleted = saved.Deleted && c.View().Rescues > 0 // a directory that was never rebuilt has missed no deletion
	return saved, err
}

// savedOf returns what the lives of a name say of one of its groups.
func savedOf(group uint64, lives []*backup.Life, erased map[uint64]bool) (saved rescue.Saved) {
	var last *backup.Life // of the group and those that rescues have made from it
	lineage := map[uint64]bool{group: true}
	for _, l := range lives {
		switch {
		case lineage[l.Group] || lineage[l.Settings.Origin.Group]:
			last, group, lineage[l.Group] = l, l.Group, true
		case last != nil && last.Described && l.Described && l.Settings.Origin.Group == 0:
			saved.Deleted = true // or the name would not have been free
			continue
		default:
			continue
		}
		saved.MaxSize, saved.MaxSizeVersion = l.Settings.MaxSize, l.Settings.MaxSizeVersion
		saved.Suspension, saved.SuspensionVersion = l.Settings.Suspension, l.Settings.SuspensionVersion
		saved.Deleted = l.Ending == backup.Deleted
		if ranges := l.Hopeful().Ranges(); len(ranges) > 0 {
			to := ranges[len(ranges)-1].To
			saved.At = membership.Origin{Group: l.Group, Term: to.Term, Index: to.Index}
		}
	}
	saved.Deleted = saved.Deleted || erased[group]
	return saved
}

// Claims implements [rescue.Archive].
func (b *Backup) Claims(ctx context.Context, s topology.Shard, known map[uint64]bool) ([]directory.Claim, error) {
	if to := b.View().Backup; to.Archive == "" || to.Conflict != "" {
		return nil, nil
	}
	within := func(name string) bool { return s.From <= topology.Hash(name) && topology.Hash(name) < s.To }
	census, err := b.census(ctx, func(db backup.Database) bool { return within(db.Name) && !known[db.Group] })
	if err != nil {
		return nil, err
	}
	claims := make([]directory.Claim, len(census.Names))
	err = work.Parallel(census.Names, maxRestores, func(i int, name string) error {
		h, err := census.Holding(ctx, name)
		if err != nil || !within(name) {
			return err
		}
		c := &claims[i]
		c.PastKnown = h.PastKnown
		if c.Name, c.Group = name, h.Listed; len(h.Lives) > 0 {
			l := h.Lives[0]
			c.Group, c.Origin, c.Serial, c.NotBefore = l.Group, l.Settings.Origin.Group, l.Settings.Serial, l.Settings.NotBefore
		}
		return nil
	})
	// The rescue of a known group finds its successors by itself.
	return slices.DeleteFunc(claims, func(c directory.Claim) bool { return c.Group == 0 || known[c.Group] || known[c.Origin] }), err
}

// census is that of the cluster's own archive, at its end. Of the databases that its lists have, it covers only some.
func (b *Backup) census(ctx context.Context, covers func(backup.Database) bool) (*backup.Census, error) {
	soon, cancel := context.WithTimeout(ctx, 6*env.Patience) // a store that hangs shows here
	defer cancel()
	a, err := b.open(soon)
	if err != nil {
		return nil, err
	}
	lists, err := a.Lists(soon, time.Time{})
	if unlessDamaged(err) != nil {
		return nil, err
	}
	var except []string
	for _, db := range backup.InForce(lists) {
		if !covers(db.Database) {
			except = append(except, db.Name)
		}
	}
	return a.Census(ctx, lists, time.Time{}, new(backup.PackView), except...)
}

// Fetch implements [rescue.Archive].
func (b *Backup) Fetch(ctx context.Context, name string, at membership.Origin,
	use func(*io.SectionReader, membership.Origin) error) error {
	a, err := b.open(ctx)
	if err != nil {
		return err
	}
	since := time.Now()
	return b.withFile(ctx, func(f *scratch) error {
		state := backup.At{Bookmark: backup.Bookmark{Group: at.Group, Index: at.Index}}
		reached, _, err := a.packs.RestoreNearest(ctx, backup.Database{Name: name, Group: at.Group}, state, since, f)
		if errors.Is(err, backup.ErrNotRestorable) {
			return fmt.Errorf("%w: %v", multiraft.ErrDamaged, err)
		} else if err != nil {
			return unreadable(err)
		}
		size, err := f.Size()
		if err != nil {
			return err
		}
		return use(io.NewSectionReader(f, 0, size), membership.Origin{Group: at.Group, Term: reached.Term, Index: reached.Index})
	})
}
