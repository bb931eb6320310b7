package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

// A group's end is saved twice: as a [Final] among its objects, and as a mark, by which all ends can be listed.

// An Ending is why a group has lost its name. The values are stored.
type Ending string

// The endings.
const Deleted, Rescued Ending = "deleted", "rescued"

// An Epitaph is what an end and its mark say. Release 0.1.0 wrote only the Database.
type Epitaph struct {
	Database
	Ending Ending `json:"ending,omitempty"`
	// Config is that of its last [Settings], if the group has committed its own deletion.
	Config []byte `json:"config,omitempty"`
	// Sent is when the upload of a [Final] began, in Unix microseconds by its writer's clock.
	Sent int64 `json:"sent,omitempty"`
}

// PutEnd saves an end. Its point is the last state if that is known, and otherwise has only a Time, by which it had ended.
func (a *Archive) PutEnd(ctx context.Context, e Epitaph, last Point) error {
	if err := a.putMark(ctx, deleted, a.nameDigest(e.Name), e.Group, last.Time, e); err != nil {
		return err
	}
	return a.putFinal(ctx, e, last) // after which nobody tries again
}

// PutEnds saves those that the archive lacks. With onlySaved it leaves out the groups of which it has nothing.
func (a Catalog) PutEnds(ctx context.Context, ends []Epitaph, onlySaved bool) error {
	if len(ends) == 0 {
		return nil
	}
	erased, err := a.Erased(ctx)
	var names map[digest]bool
	if err == nil && onlySaved {
		names, err = a.names(ctx)
	}
	if err != nil {
		return err
	}
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(readsAtOnce)
	for _, e := range ends {
		if erased[e.Group] || onlySaved && !names[a.nameDigest(e.Name)] {
			continue
		}
		g.Go(func() error {
			h, err := a.History(ctx, e.Database, new(PackView))
			if err != nil || len(h.Finals) > 0 || onlySaved && len(h.All()) == 0 {
				return err
			}
			return a.PutEnd(ctx, e, Point{Time: time.Now().UnixMicro()})
		})
	}
	return g.Wait()
}

// An End is the time by which a database had been deleted, or replaced by a rescue.
type End struct {
	Database
	Time time.Time `json:"deleted"`

	name   digest
	key    string
	stored time.Time
}

// The prefixes of marks.
const deleted, erased = "deleted/", "erased/"

func (a *Archive) putMark(ctx context.Context, prefix string, name digest, group uint64, at int64, content any) error {
	return a.putJSON(ctx, fmt.Sprintf("%s%x-%016x-%d-%s", prefix, name, group, at, random(4)), content)
}

// marks returns those under a prefix, without their Name.
func (a *Archive) marks(ctx context.Context, prefix string) (marks []End, _ error) {
	items, err := a.store.List(ctx, prefix)
	for _, item := range items {
		e := End{key: prefix + item.Name, stored: item.Stored}
		var name []byte
		var at int64
		if _, err := fmt.Sscanf(strings.ReplaceAll(item.Name, "-", " "), "%x %x %d", &name, &e.Group, &at); err == nil {
			copy(e.name[:], name)
			e.Time = time.UnixMicro(at).UTC()
			marks = append(marks, e)
		}
	}
	return marks, err
}

// ends returns the first mark of each group that has ended and is not erased, without their Name.
func (a *Archive) ends(ctx context.Context) (map[uint64]End, error) {
	marks, err := a.marks(ctx, deleted)
	if err != nil {
		return nil, err
	}
	erased, err := a.Erased(ctx)
	ends := map[uint64]End{}
	for _, e := range marks {
		if first, ok := ends[e.Group]; !erased[e.Group] && (!ok || e.Time.Before(first.Time)) {
			ends[e.Group] = e
		}
	}
	return ends, err
}

// Ends returns the last database to have ended under each name, in order of name. It leaves out those of which
// no object is left that tells the name.
func (a Catalog) Ends(ctx context.Context) ([]End, error) {
	all, err := a.ends(ctx)
	if err != nil {
		return nil, err
	}
	byName := map[digest][]End{}
	for _, e := range all {
		byName[e.name] = append(byName[e.name], e)
	}
	ends := make([]End, len(byName))
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(readsAtOnce)
	for i, namesakes := range slices.Collect(maps.Values(byName)) {
		g.Go(func() (err error) {
			ends[i], err = a.lastOf(ctx, namesakes)
			return err
		})
	}
	if err := g.Wait(); err != nil {
		return nil, err
	}
	slices.SortFunc(ends, func(a, b End) int { return cmp.Compare(a.Name, b.Name) })
	return slices.DeleteFunc(ends, func(e End) bool { return e.Name == "" }), nil
}

// lastOf returns the last of a name's ends, with its Name.
func (a Catalog) lastOf(ctx context.Context, ends []End) (End, error) {
	last := ends[0]
	if len(ends) == 1 {
		if err := a.getJSON(ctx, last.key, &last.Database); !errors.Is(err, ErrDamaged) {
			return last, err
		}
	}
	lives, err := a.lives(ctx, last.name, "", new(PackView), nil)
	for _, l := range lives {
		if i := slices.IndexFunc(ends, func(e End) bool { return e.Group == l.Group }); i >= 0 {
			last = ends[i]
			last.Name = l.Name
		}
	}
	return last, err
}

// EndedWithin returns the databases that have ended within a retention, without their Name.
func (a *Archive) EndedWithin(ctx context.Context, keep time.Duration) ([]End, error) {
	all, err := a.ends(ctx)
	maps.DeleteFunc(all, func(_ uint64, e End) bool { return time.Since(e.Time) > keep })
	return slices.SortedFunc(maps.Values(all), func(a, b End) int { return cmp.Compare(a.Group, b.Group) }), err
}

// HistoryOf is [Archive.History] for one of those. Its Name is empty if nothing tells it.
func (a Catalog) HistoryOf(ctx context.Context, e End, packs *PackView) (*History, error) {
	l, err := a.life(ctx, e.name, e.Database, packs)
	if err != nil {
		return nil, err
	}
	return l.History, nil
}

// NoteLossOf is [Archive.NoteLoss] for one of those, unless it has been erased meanwhile.
func (a *Archive) NoteLossOf(ctx context.Context, e End, o Object, cause error) (noted bool, _ error) {
	erased, err := a.Erased(ctx)
	if err != nil || erased[e.Group] {
		return false, err
	}
	err = a.noteLoss(ctx, tenantPrefix(e.name, e.Group), o, cause)
	return err == nil, err
}
