package backup

import (
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

// This file says which databases an archive has, and which of them had a name at some time.

// Settings is a tenant's document.
type Settings struct {
	Name string `json:"name"`
	// Config has its limits and what its tokens depend on, as package membership encodes them.
	Config []byte `json:"config"`
}

// A List is the document of one of the cluster's own databases.
type List struct {
	// A shard of the directory lists the Databases whose Hash is in [From, To).
	From      uint64   `json:"from,omitempty"`
	To        uint64   `json:"to,omitempty"`
	Databases []Listed `json:"databases,omitempty"`
	// The root has Parts, such as the migrations, which only their owners understand.
	Parts map[string]json.RawMessage `json:"parts,omitempty"`

	// Time is when it was saved, in Unix microseconds.
	Time int64 `json:"-"`
}

// Listed is a database that the directory has.
type Listed struct {
	Database
	Hash uint64 `json:"hash"`
}

// Covers reports whether the list would have a database.
func (l *List) Covers(db Listed) bool { return l.From <= db.Hash && db.Hash < l.To }

// Read decodes a document, or else the copy in its marker, into a [Settings] or a [List].
func (a *Archive) Read(ctx context.Context, o Object, document any) error {
	err := a.getJSON(ctx, o.Key, document)
	if errors.Is(err, ErrDamaged) {
		if second := a.getJSON(ctx, markerKey(o.Key), document); !errors.Is(second, ErrDamaged) {
			return second
		}
	}
	return err
}

// subgroups returns the groups that have objects under a prefix.
func (a *Archive) subgroups(ctx context.Context, prefix string) (groups []uint64, _ error) {
	items, err := a.store.List(ctx, prefix)
	for _, item := range items {
		if group, err := strconv.ParseUint(item.Name, 16, 64); err == nil {
			groups = append(groups, group)
		}
	}
	return groups, err
}

// Lists returns the last list that each of the cluster's own databases had saved by a time, or by now if
// that is zero. The newest is first. With ErrDamaged come those that could be read.
//
// A rescued root leaves its last list behind. If the one that is damaged may be its successor's, that is left out too.
func (a *Archive) Lists(ctx context.Context, by time.Time) (lists []*List, _ error) {
	groups, err := a.subgroups(ctx, "lists/")
	if err != nil {
		return nil, err
	}
	var damage error
	var rootLost int64
	for _, group := range groups {
		h, err := a.History(ctx, Database{Group: group}, new(PackView))
		if err != nil {
			return nil, err
		}
		docs := slices.DeleteFunc(slices.Clone(h.Documents), func(o Object) bool { return !At{Time: by}.includes(o.To) })
		if len(docs) == 0 && len(h.Finals) > 0 {
			return nil, fmt.Errorf("%w: that time has expired, and with it the databases that were deleted since", ErrNotRestorable)
		} else if len(docs) == 0 {
			continue
		}
		last := docs[len(docs)-1]
		l := &List{Time: last.To.Time}
		if err := a.Read(ctx, last, l); errors.Is(err, ErrDamaged) {
			if damage = err; !a.listsShard(ctx, h) {
				rootLost = max(rootLost, l.Time)
			}
		} else if err != nil {
			return nil, err
		} else {
			lists = append(lists, l)
		}
	}
	lists = slices.DeleteFunc(lists, func(l *List) bool { return l.Parts != nil && l.Time < rootLost })
	slices.SortFunc(lists, func(a, b *List) int { return cmp.Compare(b.Time, a.Time) })
	return lists, damage
}

// listsShard reports whether any of a history's lists shows that they are a shard's.
func (a *Archive) listsShard(ctx context.Context, h *History) bool {
	for _, o := range h.Documents {
		if l := new(List); a.Read(ctx, o, l) == nil {
			return l.Parts == nil
		}
	}
	return false
}

// An End is the time by which a database had been deleted, or replaced by a rescue.
type End struct {
	Database
	Time time.Time `json:"deleted"`

	name   digest
	key    string
	stored time.Time
}

// PutEnd marks a database that the directory no longer has. Its last state is zero unless it is known.
func (a *Archive) PutEnd(ctx context.Context, db Database, last Point) error {
	last.Time = time.Now().UnixMicro()
	if err := a.putFinal(ctx, db, last); err != nil {
		return err
	}
	return a.putMark(ctx, deleted, db, db)
}

// The prefixes of marks.
const deleted, erased = "deleted/", "erased/"

func (a *Archive) putMark(ctx context.Context, prefix string, db Database, content any) error {
	return a.putJSON(ctx, fmt.Sprintf("%s%x-%016x-%d-%s", prefix, a.nameDigest(db.Name), db.Group,
		time.Now().UnixMicro(), random(4)), content)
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

// ends returns the first mark of each group that has ended, and the groups that are erased, which have none.
func (a *Archive) ends(ctx context.Context) (map[uint64]End, map[uint64]bool, error) {
	marks, err := a.marks(ctx, deleted)
	if err != nil {
		return nil, nil, err
	}
	erased, err := a.Erased(ctx)
	ends := map[uint64]End{}
	for _, e := range marks {
		if first, ok := ends[e.Group]; !erased[e.Group] && (!ok || e.Time.Before(first.Time)) {
			ends[e.Group] = e
		}
	}
	return ends, erased, err
}

// Ends returns the last database to have ended under each name, in order of name.
func (a *Archive) Ends(ctx context.Context) ([]End, error) {
	all, _, err := a.ends(ctx)
	if err != nil {
		return nil, err
	}
	last := map[digest]End{}
	for _, e := range all {
		if e.Time.After(last[e.name].Time) {
			last[e.name] = e
		}
	}
	ends := make([]End, 0, len(last))
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(readsAtOnce)
	for _, e := range last {
		ends = append(ends, e)
		e := &ends[len(ends)-1]
		g.Go(func() error { return a.getJSON(ctx, e.key, &e.Database) })
	}
	if err := g.Wait(); err != nil {
		return nil, err
	}
	slices.SortFunc(ends, func(a, b End) int { return cmp.Compare(a.Name, b.Name) })
	return ends, nil
}

// ErrNoDatabase means that an archive has nothing of a name.
var ErrNoDatabase = errors.New("is not in the backup")

// Histories returns those of all databases that have had a name, in the order in which they were first saved.
func (a *Archive) Histories(ctx context.Context, name string, packs *PackView) ([]*History, error) {
	return a.histories(ctx, a.nameDigest(name), name, packs)
}

func (a *Archive) histories(ctx context.Context, d digest, name string, packs *PackView) (all []*History, _ error) {
	groups, err := a.subgroups(ctx, fmt.Sprintf("db/%x/", d))
	if err != nil {
		return nil, err
	}
	for _, group := range groups {
		h, err := a.history(ctx, tenantPrefix(d, group), Database{name, group}, packs)
		if err != nil {
			return nil, err
		}
		if len(h.All()) > 0 {
			all = append(all, h)
		}
	}
	slices.SortFunc(all, func(a, b *History) int { return cmp.Compare(a.began(), b.began()) })
	return all, nil
}

// began returns the time of the first point that was saved.
func (h *History) began() int64 {
	return slices.MinFunc(h.All(), func(a, b Object) int { return cmp.Compare(a.To.Time, b.To.Time) }).To.Time
}

// mayHaveBegun reports whether the database may have existed in a state. It is first saved seconds after
// its creation, or hours if the store is away.
func (h *History) mayHaveBegun(at At) bool {
	return at.includes(Point{Time: min(h.founding().Time, h.began())})
}

// founding is zero if no node that saved the database had seen it founded.
func (h *History) founding() Point {
	for _, o := range h.Documents {
		if o.From.Time != 0 {
			return o.From
		}
	}
	return Point{}
}

// Holder returns which of a name's databases, in the order of [Archive.Histories], had it at a time. It
// fails with a [Gap] if that may be one that had not been saved yet, or one whose last writes never were.
func Holder(all []*History, at At) (int, error) {
	i := 0
	for i+1 < len(all) && at.includes(Point{Time: all[i+1].began()}) {
		i++
	}
	open := len(all[i].Finals) > 0 && !all[i].EndKnown()
	if all[i].Passes(at) || i+1 == len(all) && !open {
		return i, nil
	}
	gap := all[i].EndedUnsaved()
	if i+1 == len(all) {
		return i, gap
	}
	switch rescued := all[i+1].founding().Content; {
	case all[i+1].mayHaveBegun(at):
		gap.Cause = errors.New("by then it may have been rescued or replaced, which was saved only later")
	case rescued != 0 && rescued != all[i].Newest().Content:
		gap.Cause = errors.New("it was rescued from another state than the last that was saved")
	case rescued != 0 || !open:
		return i, nil
	}
	if ranges := all[i+1].Ranges(); len(ranges) > 0 {
		gap.After = new(all[i+1].Mark(ranges[0].From))
	}
	return i, gap
}

// Choose returns the database that a name stands for in some state: the bookmark's, or else its [Holder].
func (a *Archive) Choose(ctx context.Context, name string, at At, packs *PackView) (*History, error) {
	all, err := a.Histories(ctx, name, packs)
	if err != nil {
		return nil, err
	}
	erased, err := a.Erased(ctx) // an upload that was under way outlasts an erasure, until the next sweep
	if err != nil {
		return nil, err
	}
	if all = slices.DeleteFunc(all, func(h *History) bool { return erased[h.Group] }); len(all) == 0 {
		return nil, fmt.Errorf("database %q %w", name, ErrNoDatabase)
	}
	if at.Bookmark.Group == 0 {
		i, err := Holder(all, at)
		return all[i], err
	}
	for _, h := range all {
		if h.Group == at.Bookmark.Group {
			return h, nil
		}
	}
	return nil, fmt.Errorf("bookmark %s %w of %q", at.Bookmark, ErrNoDatabase, name)
}

// Census returns the databases that existed at a time, or at the end if that is zero, in order of name:
// those that the lists have, and those that were saved too lately for that, less those that had ended. It
// also counts the databases whose name cannot be told.
func (a *Archive) Census(ctx context.Context, lists []*List, by time.Time) (dbs []Database, nameless int, _ error) {
	ends, erased, err := a.ends(ctx)
	if err != nil {
		return nil, 0, err
	}
	ended := func(group uint64, after int64) bool {
		e, ok := ends[group]
		return erased[group] || ok && e.Time.UnixMicro() >= after && (by.IsZero() || !e.Time.After(by))
	}
	seen := map[digest]bool{}
	for i, l := range lists {
		for _, db := range l.Databases {
			// A shard that has been split, or rescued, leaves its last list behind.
			if erased[db.Group] || slices.ContainsFunc(lists[:i], func(newer *List) bool { return newer.Covers(db) }) {
				continue
			}
			if ended(db.Group, l.Time) { // by a deletion, or by a rescue whose new group may not be saved yet
				all, err := a.Histories(ctx, db.Name, new(PackView))
				if err != nil {
					return nil, 0, err
				}
				if n := len(all); n > 0 && (all[n-1].Group != db.Group || all[n-1].EndKnown()) {
					continue
				}
			}
			dbs, seen[a.nameDigest(db.Name)] = append(dbs, db.Database), true
		}
	}
	items, err := a.store.List(ctx, "db/")
	if err != nil {
		return nil, 0, err
	}
	for _, item := range items {
		name, err := hex.DecodeString(item.Name)
		if err != nil || len(name) != len(digest{}) || seen[digest(name)] {
			continue
		}
		all, err := a.histories(ctx, digest(name), "", new(PackView))
		if err != nil {
			return nil, 0, err
		}
		all = slices.DeleteFunc(all, func(h *History) bool { return !h.mayHaveBegun(At{Time: by}) })
		if len(all) == 0 || ended(all[len(all)-1].Group, 0) {
			continue
		}
		h := all[len(all)-1]
		if slices.ContainsFunc(h.Finals, func(o Object) bool { return At{Time: by}.includes(o.To) }) {
			continue // its mark is lost
		}
		if settings, err := a.Settings(ctx, h); errors.Is(err, ErrDamaged) {
			nameless++
		} else if err != nil {
			return nil, 0, err
		} else {
			dbs = append(dbs, Database{settings.Name, h.Group})
		}
	}
	slices.SortFunc(dbs, func(a, b Database) int { return cmp.Compare(a.Name, b.Name) })
	return dbs, nameless, nil
}

// Settings returns a tenant's latest. It never takes earlier ones, whose tokens may have been revoked.
func (a *Archive) Settings(ctx context.Context, h *History) (s Settings, _ error) {
	if len(h.Documents) == 0 {
		return s, fmt.Errorf("its settings are %w", ErrDamaged)
	}
	err := a.Read(ctx, h.Documents[len(h.Documents)-1], &s)
	return s, err
}
