package backup

import (
	"bytes"
	"context"
	"errors"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup/store"
)

// A listing that has lost its newest object is just what it was before that upload. So each upload is followed by
// a marker, and counts as saved only then. A marker is deleted before its object. Hence:
//
//   - a marker without its object proves a loss, and says what was lost;
//   - an object without its marker is as good as ever, and gets another.
//
// A pack's marker is a copy of its footer. A document's is a copy of the document, since tokens depend on those. Any
// other says all in its name. Builds that know no markers pass them over, and so may leave some behind when they
// regroup or sweep. That is why a missing base or log counts only if the history does not reach as far without it.
//
// A pack and its marker are written within a moment, and a store may lose both. That leaves a hole in the numbers, but
// not at either end of a run. So the packs there get a witness: a second marker, some seconds later and in another place.

const (
	markerPrefix = "marker-"
	footers      = "footers/"
	witnesses    = "witnesses/"
	// orphansLast is how long the marker of a missing pack is kept. Leaders have mended its loss long before.
	orphansLast = 24 * time.Hour
)

func markerKey(key string) string {
	dir, name := path.Split(key)
	stem, kind, _ := strings.Cut(name, ".")
	return dir + markerPrefix + kind + "_" + stem
}

// parseMarker returns the object that a marker stands for.
func parseMarker(prefix, name string) (Object, bool) {
	name, isMarker := strings.CutPrefix(name, markerPrefix)
	kind, stem, _ := strings.Cut(name, "_")
	o, ok := parseObject(prefix + stem + "." + kind)
	return o, isMarker && ok
}

func (a *Archive) putMarker(ctx context.Context, o Object, document []byte) error {
	_, err := a.put(ctx, markerKey(o.Key), markerKey(o.Key), bytes.NewReader(document), int64(len(document)))
	return err
}

// putFinal saves a [Final].
func (a *Archive) putFinal(ctx context.Context, e Epitaph, last Point) error {
	o := a.newObject(a.prefix(e.Database), Final, Point{}, last)
	e.Sent = time.Now().UnixMicro()
	if err := a.putJSON(ctx, o.Key, e); err != nil {
		return err
	}
	return a.putMarker(ctx, o, nil)
}

// vanished confirms what a listing suggests, which may have raced with an upload or a deletion.
func (a *Archive) vanished(ctx context.Context, key, marker string) (bool, error) {
	exists := func(key string) (bool, error) {
		r, err := a.store.Get(ctx, key, 0, store.Rest)
		if errors.Is(err, store.ErrNotFound) {
			return false, nil
		} else if err != nil {
			return false, err
		}
		return true, r.Close()
	}
	if there, err := exists(key); there || err != nil {
		return false, err
	}
	return exists(marker)
}

// addVanished adds to a history the objects of which only a marker is listed, and those sections of missing packs.
func (a *Archive) addVanished(ctx context.Context, h *History, unlisted []Object) error {
	chain := h.LastChain()
	for _, o := range unlisted {
		if (o.Kind == Base || o.Kind == Log) && chain != nil && chain.End().Reaches(o.To) {
			continue
		}
		if !o.Packed() {
			if gone, err := a.vanished(ctx, o.Key, markerKey(o.Key)); err != nil {
				return err
			} else if !gone {
				continue
			}
		}
		if o.marked = true; o.Kind != Final { // whose name is all that is read
			o.LostAt, o.Unnoted = max(o.To.Time, 1), !o.Packed()
		}
		if err := h.add(o); err != nil {
			return err
		}
	}
	h.sort()
	return nil
}

// Mark gives a marker to each object that a history's latest state depends on, if a crash, a loss or an earlier
// build has left it without.
func (a *Archive) Mark(ctx context.Context, h *History) error {
	for _, o := range h.Latest() {
		if o.marked || o.Packed() || o.LostAt != 0 {
			continue
		}
		var document []byte
		var err error
		if o.Kind == Document {
			document, err = a.get(ctx, o.Key)
		}
		if err == nil {
			err = a.putMarker(ctx, o, document)
		}
		if err != nil && !errors.Is(err, ErrDamaged) { // which verification reports
			return err
		}
	}
	return nil
}

func (p *Pack) keyUnder(prefix string) string { return prefix + p.Node + "/" + path.Base(p.Key()) }

func (p *Pack) markerKey() string { return p.keyUnder(footers) }

// markers returns the keys of all that may tell of it.
func (p *Pack) markers() []string {
	if p.witnessed {
		return []string{p.keyUnder(witnesses), p.markerKey()}
	}
	return []string{p.markerKey()}
}

// MarkPack follows the upload of a pack, which must have all its sections.
func (a *Archive) MarkPack(ctx context.Context, p *Pack) error {
	return putFooter(ctx, a, p, p.markerKey())
}

// Witness gives an uploaded pack a second marker. It must not run beside that pack's regrouping.
func (s *Spool) Witness(ctx context.Context, p *Pack) error {
	p.witnessed = true // even a failure may have left one
	return putFooter(ctx, s.archive, p, p.keyUnder(witnesses))
}

func putFooter(ctx context.Context, a *Archive, p *Pack, key string) error {
	return a.store.Put(ctx, key, a.key.footer(key, p.sections))
}

// missingPacks compares the listing of a node's packs with their markers, and returns those that only a marker tells of.
func (a *Archive) missingPacks(ctx context.Context, node string, listed []*Pack) (missing []*Pack, _ error) {
	byName := make(map[string]*Pack, len(listed))
	for _, p := range listed {
		byName[path.Base(p.Key())] = p
	}
	for _, prefix := range []string{footers, witnesses} {
		items, err := a.store.List(ctx, prefix+node+"/")
		if err != nil {
			return nil, err
		}
		for _, item := range items {
			p := byName[item.Name]
			if p == nil {
				if p, err = missingPack(ctx, a, prefix, node, item); err != nil {
					return nil, err
				} else if p == nil {
					continue
				}
				missing, byName[item.Name] = append(missing, p), p
			}
			if prefix == witnesses {
				p.witnessed = true
			} else {
				p.Marked, p.markerSize = true, item.Size
			}
		}
	}
	return missing, nil
}

// missingPack returns the one that a marker tells of, or nil unless that is lost.
func missingPack(ctx context.Context, a *Archive, prefix, node string, marker store.Item) (*Pack, error) {
	p := parsePack(node, marker.Name)
	if p == nil {
		return nil, nil
	}
	p.stored = marker.Stored
	gone, err := a.vanished(ctx, p.Key(), p.keyUnder(prefix))
	if !gone {
		return nil, err
	}
	if p.sections, err = a.readFooter(ctx, p.keyUnder(prefix), marker.Size); !errors.Is(err, ErrDamaged) {
		return p, err
	} else if !errors.Is(err, store.ErrNotFound) {
		p.Damage = err
	}
	return p, nil
}

// packNodes returns the nodes that have packs, or markers of packs.
func (a *Archive) packNodes(ctx context.Context) (nodes []string, _ error) {
	for _, prefix := range []string{"packs/", footers, witnesses} {
		items, err := a.store.List(ctx, prefix)
		if err != nil {
			return nil, err
		}
		for _, item := range items {
			if item.Prefix {
				nodes = append(nodes, item.Name)
			}
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes), nil
}

// ForgetMissing deletes the markers of the packs that have been missing for long, by the node's clock and the store's.
func (a *Archive) ForgetMissing(ctx context.Context, v *PackView) error {
	var keys []string
	storeClock := sync.OnceValues(func() (time.Time, error) { return a.Probe(ctx) })
	for _, p := range v.Missing {
		if time.Since(time.UnixMicro(p.Time)) <= orphansLast {
			continue
		} else if now, err := storeClock(); err != nil {
			return err
		} else if now.Sub(p.stored) > orphansLast {
			keys = append(keys, p.markers()...)
		}
	}
	return a.delete(ctx, keys...)
}
