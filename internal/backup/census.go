package backup

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// A Census is the databases that existed at a time.
type Census struct {
	// Names are in order. Nameless counts the databases whose name cannot be told.
	Names    []string
	Nameless int

	archive    Catalog
	at         At
	packs      *PackView
	erased     map[uint64]bool
	ends       map[uint64]End
	listed     map[digest]Database
	knownPasts map[uint64]bool
}

// InForce returns the databases that some lists have, in the order of [Archive.Lists].
func InForce(lists []*List) (all []Listed) {
	for i, l := range lists {
		for _, db := range l.Databases {
			// A shard that has been split, or rescued, leaves its last list behind.
			if !slices.ContainsFunc(lists[:i], func(newer *List) bool { return newer.Covers(db) }) {
				all = append(all, db)
			}
		}
	}
	return all
}

// knownPasts returns the groups that some lists show to have had no other tool's migrations.
func knownPasts(lists []*List) map[uint64]bool {
	known := map[uint64]bool{}
	byFirstRelease := slices.ContainsFunc(lists, func(l *List) bool { return len(l.Databases) > 0 && l.Deletions == nil })
	for _, db := range InForce(lists) {
		known[db.Group] = !db.PastUnknown && !byFirstRelease
	}
	return known
}

func (a Catalog) listed(lists []*List) map[digest]Database {
	listed := map[digest]Database{}
	for _, db := range InForce(lists) {
		listed[a.nameDigest(db.Name)] = db.Database
	}
	return listed
}

// names returns those that have any object.
func (a Catalog) names(ctx context.Context) (map[digest]bool, error) {
	items, err := a.store.List(ctx, "db/")
	names := map[digest]bool{}
	for _, item := range items {
		if name, err := hex.DecodeString(item.Name); err == nil && len(name) == len(digest{}) {
			names[digest(name)] = true
		}
	}
	return names, err
}

// Census is of a time, or of the end if that is zero, given the lists of that time. A list is saved later than what it
// tells of, so it only shows that a database had begun. It leaves some names out.
func (a Catalog) Census(ctx context.Context, lists []*List, by time.Time, packs *PackView, except ...string) (*Census, error) {
	c := &Census{archive: a, at: At{Time: by}, packs: packs, listed: a.listed(lists), knownPasts: knownPasts(lists)}
	names, err := a.names(ctx)
	if err == nil {
		c.erased, err = a.Erased(ctx)
	}
	if err == nil {
		c.ends, err = a.ends(ctx)
	}
	if err != nil {
		return nil, err
	}
	for name, db := range c.listed {
		if names[name] = true; c.erased[db.Group] {
			delete(c.listed, name)
		}
	}
	for _, name := range except {
		delete(names, a.nameDigest(name))
	}
	var mu sync.Mutex
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(readsAtOnce)
	for name := range names {
		g.Go(func() error {
			h, err := c.find(ctx, name, c.listed[name].Name)
			mu.Lock()
			defer mu.Unlock()
			if h != nil && h.Name == "" {
				c.Nameless++
			} else if h != nil {
				c.Names = append(c.Names, h.Name)
			}
			return err
		})
	}
	err = g.Wait()
	slices.Sort(c.Names)
	return c, err
}

// A Holding says what had a name at the time of a census.
type Holding struct {
	Name string
	// Listed is the group that the lists of that time have for it, or zero.
	Listed uint64
	// PastKnown is their word that no other tool has migrated it. Lists lag behind their databases.
	PastKnown bool
	// Lives are the one that had it, and all since. There is none if that may be one which was not saved by then.
	Lives []*Life
	// Gap says why there is none, or else that the first may lack writes. It is nil if neither is so.
	Gap *Gap
}

// Holding returns that of one of the Names.
func (c *Census) Holding(ctx context.Context, name string) (*Holding, error) {
	h, err := c.find(ctx, c.archive.nameDigest(name), name)
	if h == nil && err == nil {
		err = fmt.Errorf("database %q has just been deleted, and %w", name, ErrNoDatabase)
	}
	return h, err
}

// find returns nil if the name was free.
func (c *Census) find(ctx context.Context, d digest, name string) (*Holding, error) {
	lives, err := c.archive.lives(ctx, d, name, c.packs, c.erased)
	if err != nil {
		return nil, err
	}
	for _, l := range lives {
		if e, marked := c.ends[l.Group]; marked && len(l.Finals) == 0 { // as in an archive of the first format
			l.Finals = []Object{{Kind: Final, To: Point{Time: e.Time.UnixMicro()}}}
		}
	}
	listed := c.listed[d].Group
	first := slices.IndexFunc(lives, func(l *Life) bool { return l.Group == listed || l.Settings.Origin.Group == listed })
	switch {
	case listed == 0 && !slices.ContainsFunc(lives, func(l *Life) bool { return l.mayHaveBegun(c.at) }):
		return nil, nil
	case listed == 0:
	case first >= 0:
		lives = lives[first:]
	case len(lives) == 0 || lives[len(lives)-1].Ending != Rescued:
		return &Holding{Name: name, Listed: listed, Gap: &Gap{Name: name}}, nil
	}
	i, gap := holder(lives, c.at)
	l, last := lives[i], i+1 == len(lives)
	h := &Holding{Name: l.Name, Listed: listed, Lives: lives[i:], Gap: gap}
	h.PastKnown = c.knownPasts[listed] && (l.Group == listed || l.Settings.Origin.Group == listed)
	// An end without a reason may be a rescue's too, for as long as no list has followed it.
	rescued := !last && lives[i+1].Succeeds(l) || last && (l.Ending == Rescued || l.Ending == "" && l.Group == listed)
	switch {
	case gap != nil && (gap.Cause == errNamesakes || gap.Cause == errReplaced && !rescued):
		h.Lives, gap.Namesake = nil, true
	case l.EndedBy(c.at) && !l.outlasts(c.at) && !rescued && l.Ending != Rescued:
		if !l.mayOutlast(c.at.Time, l.Group == listed) {
			return nil, nil
		}
		h.Lives, h.Gap = nil, l.Unsaved()
		h.Gap.Cause = errors.New("a clock was wrong, so it may have been deleted before or after that time")
	}
	return h, nil
}
