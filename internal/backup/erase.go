package backup

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"
)

// Erased returns the groups of which nothing is to be kept.
func (a *Archive) Erased(ctx context.Context) (map[uint64]bool, error) {
	marks, err := a.marks(ctx, erased)
	groups := map[uint64]bool{}
	for _, e := range marks {
		groups[e.Group] = true
	}
	return groups, err
}

// Holds reports whether a pack has changes of any of some groups.
func (p *Pack) Holds(groups map[uint64]bool) bool {
	return len(groups) > 0 && slices.ContainsFunc(p.sections, func(s section) bool { return groups[s.Group] })
}

// Erase marks each database that has had a name and that gone agrees to, and deletes its objects. It returns
// how many packs still have changes of theirs, which a regrouping leaves out. It may be repeated.
func (a *Archive) Erase(ctx context.Context, name string, view *PackView, gone func(context.Context, Database) (bool, error)) (
	packs int, _ error) {
	d := a.nameDigest(name)
	found, err := a.subgroups(ctx, fmt.Sprintf("db/%x/", d))
	if err != nil {
		return 0, err
	}
	for _, p := range view.Packs {
		for _, s := range p.sections {
			if s.Name == d && !slices.Contains(found, s.Group) {
				found = append(found, s.Group)
			}
		}
	}
	groups := map[uint64]bool{}
	marks, err := a.marks(ctx, erased)
	for _, e := range marks {
		if e.name == d {
			groups[e.Group] = true
		}
	}
	for _, group := range found {
		if db := (Database{name, group}); err == nil && !groups[group] {
			if groups[group], err = gone(ctx, db); groups[group] {
				err = a.putMark(ctx, erased, db, "")
			}
		}
	}
	if err == nil && len(groups) == 0 {
		return 0, fmt.Errorf("database %q %w", name, ErrNoDatabase)
	}
	for group, marked := range groups {
		if err == nil && marked {
			err = a.purge(ctx, End{Database: Database{Group: group}, name: d})
		}
	}
	for _, p := range view.Packs {
		if p.Holds(groups) {
			packs++
		}
	}
	return packs, err
}

// purge deletes some erased databases, and the marks of their deletion, which have their names.
func (a *Archive) purge(ctx context.Context, groups ...End) error {
	marks, err := a.marks(ctx, deleted)
	keys := map[uint64][]string{}
	for _, m := range marks {
		keys[m.Group] = append(keys[m.Group], m.key)
	}
	for _, e := range groups {
		err = cmp.Or(err, a.deleteGroup(ctx, e, keys[e.Group]...))
	}
	return err
}

func (a *Archive) sweepErased(ctx context.Context, z Horizon) error {
	marks, err := a.marks(ctx, erased)
	if len(marks) > 0 {
		err = a.purge(ctx, marks...)
	}
	for _, e := range marks {
		// A dead node's packs are regrouped after hours, however short the retention is.
		if err == nil && z.passed(e.Time.Add(24*time.Hour), e.stored) {
			err = a.delete(ctx, e.key)
		}
	}
	return err
}
