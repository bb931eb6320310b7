package backup

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"strings"
	"time"
)

// A Horizon is the start of the history that must be kept. What lies before it does so both by this node's
// clock and by the store's, so that no single wrong clock deletes anything.
type Horizon struct{ own, store time.Time }

// Horizon returns that of a retention.
func (a *Archive) Horizon(ctx context.Context, keep time.Duration) (Horizon, error) {
	now, err := a.Probe(ctx)
	return Horizon{time.Now().Add(-keep), now.Add(-keep)}, err
}

// LikelyHorizon takes no request, and goes by this node's clock alone. Nothing may be deleted by it.
func LikelyHorizon(keep time.Duration) Horizon {
	return Horizon{time.Now().Add(-keep), time.UnixMicro(math.MaxInt64)}
}

func (z Horizon) passed(stamped, stored time.Time) bool {
	return stamped.Before(z.own) && stored.Before(z.store)
}

// lastPassed returns the newest of some objects that is not known to be lost and lies before the horizon, or 0.
func (z Horizon) lastPassed(objects []Object) int {
	for i, o := range slices.Backward(objects) {
		if o.LostAt == 0 && z.passed(time.UnixMicro(o.To.Time), o.stored) {
			return i
		}
	}
	return 0
}

// Expired returns the objects that no state after a horizon needs, and the base that takes their place. If
// they are deleted in order, what is left never has a gap that it had not before.
func (h *History) Expired(z Horizon) (expired []Object, kept Object) {
	if len(h.Bases) == 0 {
		return nil, kept
	}
	i := z.lastPassed(h.Bases)
	if kept = h.Bases[i]; kept.LostAt != 0 || !z.passed(time.UnixMicro(kept.To.Time), kept.stored) {
		return nil, Object{}
	}
	expired = slices.Clone(h.Bases[:i])
	for _, o := range h.Logs {
		if o.To.Index <= kept.To.Index && !o.Packed() {
			expired = append(expired, o)
		}
	}
	return expired, kept
}

// Sweep deletes what has expired of a database. It first reads the base that is to be the oldest, and returns
// that, since it may turn out to be [ErrDamaged].
func (a *Archive) Sweep(ctx context.Context, db Database, keep time.Duration) (kept Object, _ error) {
	z, err := a.Horizon(ctx, keep)
	if err != nil {
		return kept, err
	}
	return a.sweep(ctx, a.prefix(db), db, z)
}

func (a *Archive) sweep(ctx context.Context, prefix string, db Database, z Horizon) (kept Object, _ error) {
	h, err := a.history(ctx, prefix, db, new(PackView))
	if err != nil {
		return kept, err
	}
	expired, kept := h.Expired(z)
	if len(expired) > 0 && expired[0].Kind == Base {
		if err := a.Check(ctx, kept); err != nil {
			return kept, err
		}
	}
	return kept, a.deleteObjects(ctx, expired)
}

// SweepRest deletes what has expired and has no leader to sweep it: databases that have ended, if gone agrees,
// superseded lists, and whatever has come in late of those that have expired.
func (a Catalog) SweepRest(ctx context.Context, keep time.Duration, gone func(context.Context, Database) (bool, error)) error {
	z, err := a.Horizon(ctx, keep)
	if err != nil {
		return err
	}
	return errors.Join(a.sweepEnded(ctx, z, gone), a.sweepStrays(ctx, z), a.sweepLists(ctx, z), a.sweepRegrouped(ctx, z))
}

// SweepEnded is [Archive.Sweep] for each database that has ended within the retention.
func (a Catalog) SweepEnded(ctx context.Context, keep time.Duration) error {
	ends, err := a.EndedWithin(ctx, keep)
	if err != nil || len(ends) == 0 {
		return err
	}
	z, err := a.Horizon(ctx, keep)
	for _, e := range ends {
		if err == nil {
			_, err = a.sweep(ctx, tenantPrefix(e.name, e.Group), e.Database, z)
		}
		if errors.Is(err, ErrDamaged) { // which verification reports
			err = nil
		}
	}
	return err
}

func (a Catalog) sweepEnded(ctx context.Context, z Horizon, gone func(context.Context, Database) (bool, error)) error {
	ends, err := a.ends(ctx)
	maps.DeleteFunc(ends, func(_ uint64, e End) bool { return !z.passed(e.Time, e.stored) })
	if err != nil || len(ends) == 0 {
		return err
	}
	packs, err := a.PacksFor(func(group uint64) bool { return ends[group].Group != 0 }).View(ctx, time.Now())
	if err != nil {
		return err
	}
	var expired []End
	for _, e := range ends {
		may, failed := a.mayExpire(ctx, e, packs, gone)
		if err = cmp.Or(err, failed); may && failed == nil {
			expired = append(expired, e)
		}
	}
	return cmp.Or(a.purge(ctx, expired...), err)
}

// mayExpire also marks a deleted database as erased if packs still have its changes, which would outlast it otherwise.
func (a Catalog) mayExpire(ctx context.Context, e End, packs *PackView, gone func(context.Context, Database) (bool, error)) (
	bool, error) {
	l, err := a.life(ctx, e.name, e.Database, packs)
	if err != nil {
		return false, err
	}
	if l.Name != "" { // a database that lives on would have saved its name again
		if ended, err := gone(ctx, l.Database); !ended {
			return false, err
		}
	}
	switch {
	case !slices.ContainsFunc(l.Logs, Object.Packed):
		return true, nil
	case l.Ending != Deleted: // a rescue takes that mark for a deletion
		return false, nil
	}
	return true, a.markErased(ctx, e.name, e.Group)
}

// sweepStrays deletes the changes that a node has uploaded after the rest of their database had expired.
func (a Catalog) sweepStrays(ctx context.Context, z Horizon) error {
	lists, err := a.Lists(ctx, time.Time{})
	if errors.Is(err, ErrDamaged) { // its leader saves it again
		return nil
	} else if err != nil {
		return err
	}
	names, err := a.names(ctx)
	if err != nil {
		return err
	}
	marks, err := a.marks(ctx, deleted)
	if err != nil {
		return err
	}
	for _, e := range marks {
		delete(names, e.name)
	}
	for name := range a.listed(lists) {
		delete(names, name)
	}
	needed := func(o Object) bool { return o.Kind != Log || !z.passed(time.UnixMicro(o.To.Time), o.stored) }
	for name := range names {
		lives, failed := a.lives(ctx, name, "", new(PackView), nil)
		for _, l := range lives {
			if !slices.ContainsFunc(l.All(), needed) {
				failed = cmp.Or(failed, a.deleteGroup(ctx, End{Database: l.Database, name: name}))
			}
		}
		err = cmp.Or(err, failed)
	}
	return err
}

func (a *Archive) sweepLists(ctx context.Context, z Horizon) error {
	groups, err := a.subgroups(ctx, "lists/")
	for _, group := range groups {
		h, failed := a.History(ctx, Database{Group: group}, new(PackView))
		if failed == nil && z.lastPassed(h.Documents) > 0 && len(h.Finals) == 0 { // see Lists
			failed = a.putFinal(ctx, Epitaph{Database: h.Database}, Point{Time: time.Now().UnixMicro()})
		}
		if failed == nil {
			failed = a.deleteObjects(ctx, h.Documents[:z.lastPassed(h.Documents)])
		}
		err = cmp.Or(err, failed)
	}
	return err
}

// deleteGroup deletes a marked database, and then some other keys. Its bases go first, so that what an
// interruption leaves cannot pass for a history that ends earlier.
func (a Catalog) deleteGroup(ctx context.Context, e End, then ...string) error {
	prefix := tenantPrefix(e.name, e.Group)
	items, err := a.store.List(ctx, prefix)
	if err == nil {
		err = a.store.DropUnfinished(ctx, prefix)
	}
	if err != nil {
		return err
	}
	var bases, rest []string
	for _, item := range items {
		if key := prefix + item.Name; strings.HasSuffix(key, string(Base)) {
			bases = append(bases, key)
		} else {
			rest = append(rest, key)
		}
	}
	return a.delete(ctx, slices.Concat(bases, rest, then)...)
}

func (a *Archive) deleteObjects(ctx context.Context, objects []Object) error {
	var keys []string
	for _, o := range objects {
		if keys = append(keys, markerKey(o.Key), o.Key); o.LostAt != 0 {
			keys = append(keys, lossKey(o.Key, o.LostAt))
		}
	}
	return a.delete(ctx, keys...)
}

// delete goes in order.
func (a *Archive) delete(ctx context.Context, keys ...string) error {
	for _, key := range keys {
		if err := a.store.Delete(ctx, key); err != nil {
			return err
		}
	}
	return nil
}
