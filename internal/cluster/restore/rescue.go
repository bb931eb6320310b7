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
	"github.com/flotilla-db/flotilla/internal/cluster/rescue"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/multiraft/membership"
)

// A consultation is one rescue's reading of the archive. What is damaged there counts as never saved,
// since no wait brings it back.
type consultation struct {
	*Backup
	since time.Time

	readEnds sync.Once
	ends     []backup.End
	endsErr  error
}

// Consult implements [rescue.Archive].
func (b *Backup) Consult() func(context.Context, string, uint64) (rescue.Saved, error) {
	c := &consultation{Backup: b, since: time.Now()}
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
	saved.Restrictions = string(migrations.Restrictions)
	return saved, err
}

func (c *consultation) tenant(ctx context.Context, a *reader, name string, group uint64) (saved rescue.Saved, _ error) {
	view, err := a.packs.View(ctx, c.since)
	if err != nil {
		return saved, err
	}
	all, err := a.Histories(ctx, name, view)
	if err != nil {
		return saved, err
	}
	last := -1 // of the group and those that rescues have made from it
	for i, h := range all {
		if last < 0 && h.Group != group {
			continue
		}
		settings, err := a.settings(ctx, h)
		if unlessDamaged(err) != nil {
			return saved, err
		} else if last >= 0 && settings.Origin.Group != all[last].Group {
			break
		}
		last, saved.MaxSize, saved.MaxSizeVersion = i, settings.MaxSize, settings.MaxSizeVersion
		saved.Suspension, saved.SuspensionVersion = settings.Suspension, settings.SuspensionVersion
		if ranges := h.Ranges(); len(ranges) > 0 {
			to := ranges[len(ranges)-1].To
			saved.At = membership.Origin{Group: h.Group, Term: to.Term, Index: to.Index}
		}
	}
	if last < 0 || c.View().Rescues == 0 { // a directory that was never rebuilt has missed no deletion
		return saved, nil
	}
	c.readEnds.Do(func() { c.ends, c.endsErr = a.Ends(ctx) })
	saved.Deleted = slices.ContainsFunc(all[last:], func(h *backup.History) bool {
		return slices.ContainsFunc(c.ends, func(e backup.End) bool { return e.Group == h.Group })
	})
	return saved, c.endsErr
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
