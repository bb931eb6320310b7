package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft/codec"
	"github.com/flotilla-db/flotilla/internal/multiraft/membership"
)

// This file says which groups have had a name, and which of them had it at some time.
//
//  1. The serials that the directory gave them put them in order. No clock or upload does.
//  2. A name and a time lead only to the name's last database, or to what a rescue or an undelete made that from.
//     Any other may be another customer's, and takes a bookmark.
//  3. A time that the clocks leave in doubt is refused.

// A Catalog is an archive as it is known by names: which databases have had each, and how they have ended.
type Catalog struct{ *Archive }

// Catalog returns the archive's.
func (a *Archive) Catalog() Catalog { return Catalog{a} }

// ErrNoDatabase means that an archive has nothing of a name.
var ErrNoDatabase = errors.New("is not in the backup")

// A Life is one group's time under a name.
type Life struct {
	*History
	// Settings are its latest, since tokens of earlier ones may have been revoked. Unless Described, they are lost.
	Settings  membership.Settings
	Described bool
	// Ending is empty until it has ended, and if release 0.1.0 has marked that without its last state.
	Ending Ending
	// dated says that its end bears the time of the deletion, and not that of an upload.
	dated bool
	// endStoredLate says that the writer of its end may have had a slow clock.
	endStoredLate bool
}

// EncodeSettings returns the Config of a [Settings] or an [Epitaph].
func EncodeSettings(s membership.Settings) []byte {
	return (&membership.Config{Settings: s}).Append(nil)
}

// Lives returns those of a name that are not erased, in order.
func (a Catalog) Lives(ctx context.Context, name string, packs *PackView) ([]*Life, error) {
	erased, err := a.Erased(ctx) // a node that was cut off may have uploaded some since
	if err != nil {
		return nil, err
	}
	return a.lives(ctx, a.nameDigest(name), name, packs, erased)
}

// lives finds the name out if it is empty, as far as any object tells it.
func (a Catalog) lives(ctx context.Context, d digest, name string, packs *PackView, erased map[uint64]bool) (
	all []*Life, _ error) {
	groups, err := a.subgroups(ctx, fmt.Sprintf("db/%x/", d))
	if err != nil {
		return nil, err
	}
	for _, group := range groups {
		if erased[group] {
			continue
		}
		l, err := a.life(ctx, d, Database{name, group}, packs)
		if err != nil {
			return nil, err
		}
		if name = l.Name; len(l.All()) > 0 {
			all = append(all, l)
		}
	}
	for _, l := range all {
		l.Name = name
	}
	return inOrder(all), nil
}

func (a Catalog) life(ctx context.Context, d digest, db Database, packs *PackView) (*Life, error) {
	h, err := a.history(ctx, tenantPrefix(d, db.Group), db, packs)
	if err != nil {
		return nil, err
	}
	l := &Life{History: h}
	var saved Epitaph // which has the fields of Settings too
	for _, o := range slices.Concat(h.Finals, h.Documents[max(len(h.Documents)-1, 0):]) {
		if o.Kind == Final {
			err = a.getJSON(ctx, o.Key, &saved)
			l.endStoredLate = l.endStoredLate || saved.Sent != 0 && o.stored.Sub(time.UnixMicro(saved.Sent)) > storeSlack
		} else {
			err = a.Read(ctx, o, &saved)
		}
		if err != nil && !errors.Is(err, ErrDamaged) {
			return nil, err
		}
		if l.Described = saved.Config != nil; l.Described {
			break
		}
	}
	l.Name, l.Ending = cmp.Or(db.Name, saved.Name), saved.Ending
	if h.EndKnown() {
		l.Ending, l.dated = Deleted, saved.Ending != ""
	}
	if l.Described {
		encoded := codec.NewDecoder(saved.Config)
		if l.Settings = membership.Decode(&encoded).Settings; encoded.Err() != nil {
			return nil, fmt.Errorf("the settings of %q: %w", l.Name, encoded.Err())
		}
	}
	return l, nil
}

// CompareLives orders two groups of a name. Those from before serials each began above the last one's NotBefore.
func CompareLives(a, b membership.Settings) int {
	return cmp.Or(cmp.Compare(a.Serial, b.Serial), cmp.Compare(a.NotBefore, b.NotBefore))
}

// inOrder has only times for the lives that are not Described. One of those that is over precedes any that is not.
func inOrder(all []*Life) []*Life {
	ordered := slices.DeleteFunc(slices.Clone(all), func(l *Life) bool { return !l.Described })
	slices.SortFunc(ordered, func(a, b *Life) int { return CompareLives(a.Settings, b.Settings) })
	for _, l := range all {
		if l.Described {
			continue
		}
		place := slices.IndexFunc(ordered, func(next *Life) bool {
			return next.Continues(l) || next.began() > l.began() || len(l.Finals) > 0 && len(next.Finals) == 0
		})
		if place < 0 {
			place = len(ordered)
		}
		ordered = slices.Insert(ordered, place, l)
	}
	return ordered
}

// Succeeds reports whether a rescue has made it from another.
func (l *Life) Succeeds(other *Life) bool { return l.Settings.Origin.Group == other.Group }

// Continues reports whether a rescue or an undelete has.
func (l *Life) Continues(other *Life) bool { return l.Succeeds(other) || l.revives == other.Group }

// revivesPrefix begins the name of an empty object, which goes on with the group that its own was undeleted from.
const revivesPrefix = "revives-"

// PutRevival records that an undelete has made a database from a group.
func (a Catalog) PutRevival(ctx context.Context, db Database, from uint64) error {
	return a.putJSON(ctx, fmt.Sprintf("%s%s%016x", a.prefix(db), revivesPrefix, from), "")
}

// leadsToLast reports whether the first of some lives is the last, or has become it by rescues and undeletes.
func leadsToLast(lives []*Life) bool {
	l := lives[len(lives)-1]
	for _, earlier := range slices.Backward(lives) {
		if l.Continues(earlier) {
			l = earlier
		}
	}
	return l == lives[0]
}

func earliest(objects []Object) int64 {
	return slices.MinFunc(objects, func(a, b Object) int { return cmp.Compare(a.To.Time, b.To.Time) }).To.Time
}

// began returns the time of the first point that was saved.
func (h *History) began() int64 { return earliest(h.All()) }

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

// EndedBy reports whether any end is stamped no later than a time.
func (h *History) EndedBy(at At) bool {
	return len(h.Finals) > 0 && at.includes(Point{Time: earliest(h.Finals)})
}

// outlasts reports whether it still had its name after a time, by the clocks of its own nodes.
func (l *Life) outlasts(at At) bool {
	return l.dated && !l.EndedBy(at) || slices.ContainsFunc(l.Logs, func(o Object) bool { return !at.includes(o.To) })
}

var (
	errReplaced    = errors.New("by then it may have been rescued or replaced, which was saved only later")
	errNamesakes   = errors.New("by the nodes' clocks two databases had the name then, so one of those was wrong")
	errOtherBranch = errors.New("the bookmark is another archive's, and the cluster was rolled back or cloned between the two; " +
		"`flotilla backup export` gets its state from there")
	errNamesake = errors.New("another database had the name then, perhaps another customer's, or none had")
)

// holder returns which of a name's lives had it at a time. A gap says that this may be one that had not been
// saved yet, or one whose last writes never were.
func holder(lives []*Life, at At) (i int, _ *Gap) {
	for j, l := range lives {
		if at.includes(Point{Time: l.began()}) {
			i = j
		}
	}
	l := lives[i]
	if j := slices.IndexFunc(lives[:i], func(l *Life) bool { return l.outlasts(at) }); j >= 0 {
		return i, between(lives[j], l, errNamesakes)
	}
	open := len(l.Finals) > 0 && !l.EndKnown()
	if l.Passes(at) || l.outlasts(at) || i+1 == len(lives) && !open {
		return i, nil
	} else if i+1 == len(lives) {
		return i, l.EndedUnsaved()
	}
	switch next := lives[i+1]; {
	case next.mayHaveBegun(at):
		return i, between(l, next, errReplaced)
	case next.founding().Content != 0 && next.founding().Content != l.Newest().Content:
		return i, between(l, next, errors.New("it was rescued from another state than the last that was saved"))
	case next.founding().Content == 0 && open:
		return i, between(l, next, l.EndedUnsaved().Cause)
	}
	return i, nil
}

// between returns the gap from the last state of one life to the first of a later one.
func between(l, later *Life, cause error) *Gap {
	gap := l.Unsaved()
	gap.Cause = cause
	if ranges := later.Ranges(); len(ranges) > 0 {
		gap.After = new(later.Mark(ranges[0].From))
	}
	return gap
}

// Choose returns the life that a name stands for in some state, given all of its lives.
func (a Catalog) Choose(ctx context.Context, name string, lives []*Life, at At) (*Life, error) {
	if len(lives) == 0 {
		return nil, fmt.Errorf("database %q %w", name, ErrNoDatabase)
	}
	if at.Bookmark.Group != 0 && at.Bookmark.Branch != a.branch {
		return nil, &Gap{Name: name, Cause: errOtherBranch}
	} else if at.Bookmark.Group != 0 {
		if i := IndexOf(lives, at.Bookmark.Group); i >= 0 {
			return lives[i], nil
		}
		return nil, fmt.Errorf("bookmark %s %w of %q", at.Bookmark, ErrNoDatabase, name)
	}
	i, gap := holder(lives, at)
	namesake := !leadsToLast(lives[i:])
	if gap == nil && !namesake {
		return lives[i], nil
	} else if gap == nil {
		then, err := a.markAt(ctx, lives[i].History, at)
		if err != nil {
			return nil, err
		}
		gap = between(lives[i], lives[len(lives)-1], errNamesake)
		gap.Before = cmp.Or(then, gap.Before)
	}
	gap.Namesake = namesake
	return nil, gap
}

// IndexOf returns the place of a group among some lives, or -1.
func IndexOf(lives []*Life, group uint64) int {
	return slices.IndexFunc(lives, func(l *Life) bool { return l.Group == group })
}
