package saver

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup"
	"github.com/flotilla-db/flotilla/internal/backup/store"
)

const (
	// headsEvery is how often a node saves its heads, if they have changed.
	headsEvery = 2 * packEvery
	// headsLast is how long it keeps that of a database which it has ceased to lead. The next leader may not know of a loss.
	headsLast = time.Hour
)

// A headKeeper is the one goroutine that saves the node's heads. None ever falls, also across a restart: a history that
// ends earlier than it did has lost something.
type headKeeper struct {
	*Saver
	known     map[uint64]knownHead // nil until the archive's have been read
	saved     []backup.Head
	checkedAt time.Time // when the archive was last known to have those
}

type knownHead struct {
	backup.Head
	ledAt time.Time
}

func (k *headKeeper) run(ctx context.Context) {
	for sleep(ctx, headsEvery) && k.await(ctx, k.mayWrite) {
		if k.o.allowsFifth() {
			k.attempt(savingHeads, func() error { return k.save(ctx) })
		}
	}
}

// save reads unchanged heads back every watchAtRestEvery, and whenever the store is in question.
func (k *headKeeper) save(ctx context.Context) error {
	a, began := k.archive.Catalog(), time.Now()
	k.mu.Lock()
	questioned := slices.ContainsFunc([]time.Time{k.alarmedAt, k.verifyFrom, k.sampledAt, began.Add(-watchAtRestEvery)}, k.checkedAt.Before)
	k.mu.Unlock()
	missing := false
	if questioned {
		there, err := a.HeadsOf(ctx, k.o.Node)
		if missing = errors.Is(err, backup.ErrDamaged) || errors.Is(err, store.ErrRefused); missing { // as some stores say
			err = a.CheckKey(ctx, k.o.Secret) // or an idle node would begin an archive anew that has been deleted
		}
		if err != nil {
			return err
		}
		if k.saved = there; k.known == nil {
			k.known = map[uint64]knownHead{}
			k.raise(there)
		}
	}
	if heads := k.current(); missing || !slices.Equal(heads, k.saved) {
		if err := a.PutHeads(ctx, k.o.Node, heads); err != nil {
			return err
		}
		k.saved, questioned = heads, true
	}
	if questioned {
		k.checkedAt = began
		k.update(func() { k.hasHeads = true })
	}
	return nil
}

func (k *headKeeper) raise(heads []backup.Head) {
	now := time.Now()
	for _, h := range heads {
		k.known[h.Group] = knownHead{h.Furthest(k.known[h.Group].Head), now}
	}
}

// current returns them in order.
func (k *headKeeper) current() (heads []backup.Head) {
	k.mu.Lock()
	for _, d := range k.databases {
		heads = append(heads, backup.Head{Group: d.Group, File: cmp.Or(d.head.Changed, d.head.Index), Document: d.document.To.Index})
	}
	k.mu.Unlock()
	k.raise(heads)
	maps.DeleteFunc(k.known, func(_ uint64, h knownHead) bool { return time.Since(h.ledAt) > headsLast })
	heads = heads[:0]
	for _, group := range slices.Sorted(maps.Keys(k.known)) {
		heads = append(heads, k.known[group].Head)
	}
	return heads
}

// LastSaved returns the indexes up to which some tenants are saved, by group: those whose last saved change is latest.
func (s *Saver) LastSaved(most int) map[uint64]uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	indexes := map[uint64]uint64{}
	latestFirst := func(a, b *database) int { return cmp.Compare(b.head.Time, a.head.Time) }
	for _, d := range slices.SortedFunc(maps.Values(s.databases), latestFirst) {
		if len(indexes) < most && d.tenant() && d.base == soundBase {
			indexes[d.Group] = d.head.Index
		}
	}
	return indexes
}
