package backup

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"
)

// Erased returns the groups of which nothing is to be kept, and bars them as [Archive.Bar] does.
func (a *Archive) Erased(ctx context.Context) (map[uint64]bool, error) {
	marks, err := a.marks(ctx, erased)
	if err != nil {
		return nil, err
	}
	return a.gate.noteListing(marks), nil
}

// Holds reports whether a pack has changes of any of some groups.
func (p *Pack) Holds(groups map[uint64]bool) bool {
	return len(groups) > 0 && slices.ContainsFunc(p.sections, func(s section) bool { return groups[s.Group] })
}

func (a Catalog) markErased(ctx context.Context, name digest, group uint64) error {
	return a.putMark(ctx, erased, name, group, time.Now().UnixMicro(), "")
}

// MarkErased marks each group that has had a name and that gone agrees to: those that the archive knows, and some more.
// It returns all that are marked, and may be repeated.
func (a Catalog) MarkErased(ctx context.Context, name string, more []uint64, view *PackView,
	gone func(context.Context, Database) (bool, error)) (groups []uint64, _ error) {
	d := a.nameDigest(name)
	found, err := a.subgroups(ctx, fmt.Sprintf("db/%x/", d))
	if err != nil {
		return nil, err
	}
	for _, p := range view.Packs {
		for _, s := range p.sections {
			if s.Name == d && !slices.Contains(found, s.Group) {
				found = append(found, s.Group)
			}
		}
	}
	marks, err := a.marks(ctx, erased)
	for _, e := range marks {
		if e.name == d {
			groups = append(groups, e.Group)
		}
	}
	for _, group := range append(found, more...) {
		if err == nil && !slices.Contains(groups, group) {
			var ended bool
			if ended, err = gone(ctx, Database{name, group}); ended {
				groups, err = append(groups, group), a.markErased(ctx, d, group)
			}
		}
	}
	if err == nil && len(groups) == 0 {
		err = fmt.Errorf("database %q %w", name, ErrNoDatabase)
	}
	return groups, err
}

// Erase deletes the objects of some groups that are marked. It returns how many packs still have changes of theirs,
// which a regrouping leaves out.
func (a Catalog) Erase(ctx context.Context, name string, groups []uint64, view *PackView) (packs int, _ error) {
	ends, set := make([]End, len(groups)), map[uint64]bool{}
	for i, group := range groups {
		ends[i], set[group] = End{Database: Database{Group: group}, name: a.nameDigest(name)}, true
	}
	for _, p := range view.Packs {
		if p.Holds(set) {
			packs++
		}
	}
	return packs, a.purge(ctx, ends...)
}

// purge deletes some erased databases, and the marks of their deletion, which have their names.
func (a Catalog) purge(ctx context.Context, groups ...End) error {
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

// SweepErased deletes what has come in late of all that are marked, and then the old marks. Only those tell a node that
// was away what to take back, so they stay until allKnow says that every node has barred their groups.
func (a Catalog) SweepErased(ctx context.Context, keep time.Duration, allKnow func(context.Context, []uint64) bool) error {
	marks, err := a.marks(ctx, erased)
	if len(marks) == 0 {
		return err
	}
	z, unprobed := a.Horizon(ctx, keep)
	var groups []uint64
	var old []string
	for _, e := range marks {
		// A dead node's packs are regrouped after hours, however short the retention is.
		if unprobed == nil && z.passed(e.Time.Add(24*time.Hour), e.stored) {
			groups, old = append(groups, e.Group), append(old, e.key)
		}
	}
	if len(old) > 0 && !allKnow(ctx, groups) {
		old = nil
	}
	if err := cmp.Or(a.purge(ctx, marks...), err, unprobed); err != nil {
		return err
	}
	return a.delete(ctx, old...)
}

// DropUnfinishedPacks fails any that the node is uploading. No erasure could tell whose changes they have.
func (a *Archive) DropUnfinishedPacks(ctx context.Context, node string) error {
	return a.store.DropUnfinished(ctx, "packs/"+node+"/")
}

// ErasedNames returns those of some names of which any database is marked.
func (a Catalog) ErasedNames(ctx context.Context, names []string) ([]string, error) {
	marks, err := a.marks(ctx, erased)
	marked := map[digest]bool{}
	for _, e := range marks {
		marked[e.name] = true
	}
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !marked[a.nameDigest(name)] }), err
}

// LeaveOutErased drops the names whose database is marked as erased in a later archive of the same cluster.
func (c *Census) LeaveOutErased(ctx context.Context, later Catalog) error {
	marks, err := later.marks(ctx, erased)
	marked := map[digest][]uint64{}
	for _, e := range marks {
		marked[e.name] = append(marked[e.name], e.Group)
	}
	c.Names = slices.DeleteFunc(c.Names, func(name string) bool {
		groups := marked[later.nameDigest(name)]
		if err != nil || len(groups) == 0 {
			return false
		}
		var h *Holding
		h, err = c.Holding(ctx, name)
		return err == nil && slices.ContainsFunc(h.Lives, func(l *Life) bool { return slices.Contains(groups, l.Group) })
	})
	return err
}
