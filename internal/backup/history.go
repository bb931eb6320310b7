package backup

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// A History is what an archive lists of one database. Each kind of object is in order.
type History struct {
	Database
	Bases, Logs, Documents, Finals, Drills []Object
	// These are those of the [PackView].
	Doubt   int64
	Partial bool

	doubtStored time.Time
	branch      uint16
	revives     uint64 // the group that an undelete has made it from, or zero
}

// History lists a database's objects. The view of the packs comes first, so that a section which is
// regrouped meanwhile is found in one place or both.
func (a *Archive) History(ctx context.Context, db Database, packs *PackView) (*History, error) {
	return a.history(ctx, a.prefix(db), db, packs)
}

// history shows a gap only before a base that was in the archive when its view of the packs began. A base is uploaded
// after all that leads up to it is saved or given up, so an earlier view may lack just the last pack before it.
func (a *Archive) history(ctx context.Context, prefix string, db Database, packs *PackView) (*History, error) {
	first, err := a.list(ctx, prefix, db, packs)
	if err != nil || !slices.ContainsFunc(first.basesAfterGaps(), packs.mayPrecede) {
		return first, err
	}
	if packs, err = packs.source.View(ctx, time.Now()); err != nil {
		return nil, err
	}
	h, err := a.list(ctx, prefix, db, packs)
	if err != nil {
		return nil, err
	}
	for _, base := range h.basesAfterGaps() {
		if base.To.Index > first.Bases[len(first.Bases)-1].To.Index { // the same again
			h.Bases = slices.DeleteFunc(h.Bases, func(o Object) bool { return o.To.Index >= base.To.Index })
		}
	}
	return h, nil
}

// basesAfterGaps returns those with which a range begins, but for the first.
func (h *History) basesAfterGaps() (bases []Object) {
	for i, r := range h.Ranges() {
		if i > 0 {
			bases = append(bases, h.Bases[slices.IndexFunc(h.Bases, func(o Object) bool { return o.To == r.From })])
		}
	}
	return bases
}

func (a *Archive) list(ctx context.Context, prefix string, db Database, packs *PackView) (*History, error) {
	items, err := a.store.List(ctx, prefix)
	if err != nil {
		return nil, err
	}
	byKey, markers := map[string]Object{}, map[string]Object{}
	var revives uint64
	for _, item := range items {
		if o, ok := parseObject(prefix + item.Name); ok {
			if o.LostAt == 0 {
				o.Size, o.stored = item.Size, item.Stored
			}
			o.Size, o.LostAt = max(o.Size, byKey[o.Key].Size), max(o.LostAt, byKey[o.Key].LostAt)
			byKey[o.Key] = o
		} else if o, ok := parseMarker(prefix, item.Name); ok {
			o.stored = item.Stored
			markers[o.Key] = o
		} else {
			fmt.Sscanf(item.Name, revivesPrefix+"%x", &revives)
		}
	}
	h := &History{Database: db, Logs: sectionsOf(packs.Packs, db.Group), Doubt: packs.Doubt, Partial: packs.Partial}
	h.revives, h.doubtStored, h.branch = revives, packs.doubtStored, a.branch
	for _, o := range byKey {
		_, o.marked = markers[o.Key]
		delete(markers, o.Key)
		if err := h.add(o); err != nil {
			return nil, err
		}
	}
	h.sort()
	if unlisted := slices.AppendSeq(sectionsOf(packs.Missing, db.Group), maps.Values(markers)); len(unlisted) > 0 {
		return h, a.addVanished(ctx, h, unlisted)
	}
	return h, nil
}

func (h *History) add(o Object) error {
	objects := map[Kind]*[]Object{Base: &h.Bases, Log: &h.Logs, Document: &h.Documents, Final: &h.Finals,
		Passed: &h.Drills, Failed: &h.Drills}[o.Kind]
	if objects == nil { // it may hold later changes
		return fmt.Errorf("%s is %w", o.Key, disk.ErrUnknownFormat)
	}
	*objects = append(*objects, o)
	return nil
}

func (h *History) sort() {
	byEnd := func(a, b Object) int {
		return cmp.Or(cmp.Compare(a.To.Index, b.To.Index), cmp.Compare(a.To.Time, b.To.Time))
	}
	slices.SortFunc(h.Bases, byEnd)
	slices.SortFunc(h.Documents, byEnd)
	slices.SortFunc(h.Drills, byEnd)
	// Of two logs that start together the longer is first, and a regrouped one before a pack's.
	slices.SortFunc(h.Logs, func(a, b Object) int {
		return cmp.Or(cmp.Compare(a.From.Index, b.From.Index), byEnd(b, a), cmp.Compare(a.Key, b.Key))
	})
}

// Latest returns what the latest state is restored from: the last chain, and the last document.
func (h *History) Latest() []Object {
	return slices.Concat(h.LastChain(), h.Documents[max(len(h.Documents)-1, 0):])
}

// All returns every object but the Drills.
func (h *History) All() []Object { return slices.Concat(h.Bases, h.Logs, h.Documents, h.Finals) }

// EndKnown reports whether the database was deleted, and the archive knows what its last state was.
func (h *History) EndKnown() bool {
	return slices.ContainsFunc(h.Finals, func(o Object) bool { return o.To.Index != 0 })
}

// Continues reports whether a log takes a history further that has got to a point.
func (o Object) Continues(p Point) bool {
	return o.To.Index > p.Index && (o.From.Index < p.Index || p.Lasts(o.From))
}

// A Chain is a base and the logs that continue it.
type Chain []Object

// End returns the point that it leads to.
func (c Chain) End() Point { return c[len(c)-1].To }

// ReadBack fails with [ErrDamaged] unless all of it can be read.
func (c Chain) ReadBack(ctx context.Context, a *Archive) error {
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(readsAtOnce)
	for _, o := range c {
		g.Go(func() error { return a.Check(ctx, o) })
	}
	return g.Wait()
}

func (h *History) chainFrom(base Object) Chain {
	c := Chain{base}
	for _, o := range h.Logs {
		if o.LostAt == 0 && o.Continues(c.End()) {
			c = append(c, o)
		}
	}
	return c
}

// LastChain returns the chain of the newest base that is not known to be lost, or nil.
func (h *History) LastChain() Chain {
	for _, base := range slices.Backward(h.Bases) {
		if base.LostAt == 0 {
			return h.chainFrom(base)
		}
	}
	return nil
}

// Newest returns the latest point that any object has or had, whether or not a chain leads there.
func (h *History) Newest() (newest Point) {
	for _, o := range slices.Concat(h.Bases, h.Logs) {
		if o.To.Index > newest.Index {
			newest = o.To
		}
	}
	for _, o := range h.Finals {
		if !newest.Reaches(o.To) {
			newest = o.To
		}
	}
	return newest
}

// A Range is a time of which every state can be restored. Between two ranges lies a gap.
type Range struct{ From, To Point }

// Ranges returns them in order.
func (h *History) Ranges() (ranges []Range) {
	for _, base := range h.Bases {
		if base.LostAt != 0 {
			continue
		}
		if len(ranges) == 0 || !ranges[len(ranges)-1].To.Reaches(base.To) {
			if n := len(ranges); n > 0 && ranges[n-1].To.Lasts(base.From) {
				ranges[n-1].To.Time = max(ranges[n-1].To.Time, base.From.Time)
			}
			ranges = append(ranges, Range{From: base.To})
		}
		if r := &ranges[len(ranges)-1]; base.To.Index >= r.To.Index {
			r.To = h.chainFrom(base).End()
		}
	}
	return ranges
}
