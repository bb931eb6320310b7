package backup

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/format"
)

// An object and its marker are written within a moment, and a store may lose both. A node's heads are the second trace
// of all that it has saved. They are format.Coverage in one byte, and then each Head in big-endian order.

const headsPrefix = "heads/"

// A Head is where a group's history ends: the indexes of its last change, and of its last document.
type Head struct{ Group, File, Document uint64 }

// Furthest returns it with the later of its own indexes and another's.
func (h Head) Furthest(other Head) Head {
	return Head{h.Group, max(h.File, other.File), max(h.Document, other.Document)}
}

// PutHeads replaces a node's.
func (a Catalog) PutHeads(ctx context.Context, node string, heads []Head) error {
	data, _ := binary.Append([]byte{format.Coverage}, binary.BigEndian, heads) // its fields have fixed sizes
	_, err := a.put(ctx, headsPrefix+node, headsPrefix+node, bytes.NewReader(data), int64(len(data)))
	return err
}

// HeadsOf returns a node's.
func (a Catalog) HeadsOf(ctx context.Context, node string) ([]Head, error) {
	data, err := a.get(ctx, headsPrefix+node)
	if err != nil {
		return nil, err
	}
	heads, ok := decodeAll[Head](data[min(len(data), 1):])
	if !ok || len(data) == 0 || data[0] > format.Coverage {
		return nil, fmt.Errorf("%s%s is %w", headsPrefix, node, disk.ErrUnknownFormat)
	}
	return heads, nil
}

// readHeads takes the furthest of all nodes', also of those that have left.
func (r *Record) readHeads(ctx context.Context, a Catalog) error {
	items, err := a.store.List(ctx, headsPrefix)
	if err != nil {
		return err
	}
	r.Kept = r.Kept || len(items) > 0
	var mu sync.Mutex
	read := map[string]bool{}
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(readsAtOnce)
	for _, item := range items {
		g.Go(func() error {
			heads, err := a.HeadsOf(ctx, item.Name)
			if errors.Is(err, ErrDamaged) {
				return nil
			}
			mu.Lock()
			defer mu.Unlock()
			read[item.Name] = true
			for _, h := range heads {
				r.heads[h.Group] = h.Furthest(r.heads[h.Group])
			}
			return err
		})
	}
	err = g.Wait()
	if i := slices.IndexFunc(r.coverage.Heads, func(node string) bool { return !read[node] }); i >= 0 {
		r.Unread = fmt.Errorf("%s%s is %w", headsPrefix, r.coverage.Heads[i], ErrDamaged)
	}
	return err
}

// LastSaved returns the index up to which a group is known to have been saved, or zero.
func (r *Record) LastSaved(group uint64) uint64 { return r.heads[group].File }

var errLostWrites = errors.New("the bucket has lost its last saved writes")

// Lost returns why a history lacks writes up to a state that had been saved, or nil.
func (r *Record) Lost(h *History, at At) error {
	if h.Newest().Index < r.LastSaved(h.Group) && !h.Passes(at) {
		return errLostWrites
	}
	return nil
}

// LostSettings reports whether a life had later ones than it has now.
func (r *Record) LostSettings(l *Life) bool {
	n := len(l.Documents)
	return len(l.Finals) == 0 && n > 0 && l.Documents[n-1].To.Index < r.heads[l.Group].Document
}

// LostSuccessor reports whether a list has had a later one.
func (r *Record) LostSuccessor(l *List) bool { return l.index < r.heads[l.group].Document }
