package backup

import (
	"context"
	"errors"
	"path"
	"slices"
)

// A note of loss is a hint. The store may have failed only for a moment, or an operator may have put the object back.

// suspect reports whether it is listed although it has such a note.
func (o Object) suspect() bool { return o.LostAt != 0 && o.Size > 0 && !o.Packed() }

// Hopeful returns the history as it is if every object that is listed is sound.
func (h *History) Hopeful() *History {
	hope := func(objects []Object) []Object {
		objects = slices.Clone(objects)
		for i, o := range objects {
			if o.suspect() {
				objects[i].LostAt = 0
			}
		}
		return objects
	}
	hopeful := *h
	hopeful.Bases, hopeful.Logs = hope(h.Bases), hope(h.Logs)
	return &hopeful
}

// Acquit reads each object that is listed although it has a note of loss, and deletes the notes of those that are
// sound. It returns how many bytes it has read, and whether the history is out of date now.
func (h *History) Acquit(ctx context.Context, a *Archive) (size int64, acquitted bool, _ error) {
	for _, o := range h.All() {
		if !o.suspect() {
			continue
		}
		size += o.Size
		err := a.Check(ctx, o)
		if err == nil {
			acquitted, err = true, deleteNotes(ctx, a, o)
		}
		if err != nil && !errors.Is(err, ErrDamaged) {
			return size, acquitted, err
		}
	}
	return size, acquitted, nil
}

func deleteNotes(ctx context.Context, a *Archive, of Object) error {
	prefix, _ := path.Split(of.Key)
	items, err := a.store.List(ctx, prefix)
	for _, item := range items {
		if o, _ := parseObject(prefix + item.Name); err == nil && o.Key == of.Key && o.LostAt != 0 {
			err = a.delete(ctx, prefix+item.Name)
		}
	}
	return err
}
