package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"
)

// This file has the documents: the settings of tenants, and the lists of the cluster's own databases.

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
	// Deletions numbers the last of the shard's deletions, all of whose ends are saved. Release 0.1.0 wrote none.
	Deletions *int64 `json:"deletions,omitempty"`
	// Rescues counts those of the cluster's own databases so far, so it is higher in a list that has superseded another.
	Rescues int `json:"rescues,omitempty"`
	// The root has Parts, such as the migrations, which only their owners understand.
	Parts map[string]json.RawMessage `json:"parts,omitempty"`

	// Time is when it was saved, in Unix microseconds.
	Time int64 `json:"-"`
	// Doubted is a later one, if that is stamped before the time that was asked for too, but by a clock that is in doubt.
	Doubted *List `json:"-"`

	group, index uint64 // of the database whose list it is
}

// Listed is a database that the directory has.
type Listed struct {
	Database
	Hash uint64 `json:"hash"`
	// PastUnknown says that another tool may have migrated it. Release 0.1.0 ignores that.
	PastUnknown bool `json:"past_unknown,omitempty"`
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
	var earlier []Object // the last few of each group before its chosen one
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
		sure := len(docs) - 1
		for sure > 0 && h.mayFollow(docs[sure], by) {
			sure--
		}
		last := docs[sure]
		earlier = append(earlier, docs[max(sure-listsPerSplit, 0):sure]...)
		l := &List{Time: last.To.Time, group: group, index: last.To.Index}
		if sure < len(docs)-1 {
			l.Doubted = new(List)
			if err := a.Read(ctx, docs[len(docs)-1], l.Doubted); err != nil && !errors.Is(err, ErrDamaged) {
				return nil, err
			}
		}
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
	slices.SortFunc(lists, func(a, b *List) int { return cmp.Or(cmp.Compare(b.Rescues, a.Rescues), cmp.Compare(b.Time, a.Time)) })
	if damage == nil {
		lists, damage = fillSplits(ctx, a, lists, earlier)
	}
	return lists, damage
}

// listsPerSplit is how many lists a shard may save after its split, before its heir has saved one.
const listsPerSplit = 4

// fillSplits appends those of some earlier lists that have names which none of the others covers yet.
func fillSplits(ctx context.Context, a *Archive, lists []*List, earlier []Object) ([]*List, error) {
	for _, o := range slices.Backward(earlier) {
		if Unlisted(lists) == 0 {
			break
		}
		l := &List{Time: o.To.Time}
		if err := a.Read(ctx, o, l); err != nil && !errors.Is(err, ErrDamaged) {
			return nil, err
		} else if more := append(slices.Clip(lists), l); Unlisted(more) < Unlisted(lists) {
			lists = more
		}
	}
	return lists, nil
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
