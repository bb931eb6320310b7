package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/flotilla-db/flotilla/internal/backup/store"
	"github.com/flotilla-db/flotilla/internal/commit"
)

// readsAtOnce bounds the small requests of one task.
const readsAtOnce = 16

// A Pack is the changes that one node has applied as a leader within a few seconds.
type Pack struct {
	Node string
	// Run tells the node's lives apart, and Seq counts the packs of one.
	Run string
	Seq uint64
	// Time is when it was made, in Unix microseconds.
	Time int64
	Size int64
	// Damage says why its footer cannot be read, if it cannot.
	Damage error
	// Marked says that a [PackView] has found its marker.
	Marked bool
	// Unspooled says that its node has no copy on its disk. Until it is uploaded, it has the runs.
	Unspooled bool
	runs      []*commit.Run

	// sections are nil if neither its footer nor its marker tells of them.
	sections   []section
	markerSize int64
	witnessed  bool
	stored     time.Time
}

// Key returns where it lies in the archive.
func (p *Pack) Key() string { return fmt.Sprintf("packs/%s/%s-%010d-%d", p.Node, p.Run, p.Seq, p.Time) }

// Sections returns how many it has. Each takes about a hundred bytes of memory.
func (p *Pack) Sections() int { return len(p.sections) }

// Logs calls visit with each of its sections.
func (p *Pack) Logs(visit func(group uint64, o Object)) {
	for i := range p.sections {
		visit(p.sections[i].Group, p.sections[i].object(p))
	}
}

// WrotePack reports whether a pack was written through this handle.
func (a *Archive) WrotePack(p *Pack) bool { return p.Run == a.run }

// LastStored returns when the store took the newest of a history's objects, by its own clock. It leaves out the
// packs of one handle, whose writer knows them.
func (h *History) LastStored(a *Archive) (last time.Time) {
	for _, o := range h.All() {
		if o.stored.After(last) && !(o.Packed() && a.Wrote(o)) {
			last = o.stored
		}
	}
	return last
}

// parsePack returns nil for a name that is no pack's.
func parsePack(node, name string) *Pack {
	p := &Pack{Node: node}
	fmt.Sscanf(strings.ReplaceAll(name, "-", " "), "%s %d %d", &p.Run, &p.Seq, &p.Time)
	if path.Base(p.Key()) != name {
		return nil
	}
	return p
}

// ListPacks returns a node's packs without their footers, each run's in order.
func (a *Archive) ListPacks(ctx context.Context, node string) (packs []*Pack, _ error) {
	items, err := a.store.List(ctx, "packs/"+node+"/")
	for _, item := range items {
		if p := parsePack(node, item.Name); p != nil {
			p.Size, p.stored = item.Size, item.Stored
			packs = append(packs, p)
		}
	}
	slices.SortFunc(packs, func(a, b *Pack) int { return cmp.Or(cmp.Compare(a.Run, b.Run), cmp.Compare(a.Seq, b.Seq)) })
	return packs, err
}

// Packs remembers the footers of the packs that are in an archive. It is safe for concurrent use.
type Packs struct {
	archive *Archive
	// Either filter may be nil.
	nodes  func(node string) bool
	groups func(group uint64) bool

	// turn guards the rest. It is held while the store is read, which may hang for longer than another caller can wait.
	turn   chan struct{}
	listed time.Time
	view   *PackView
}

// A PackView is what the packs held at one time. It is never changed.
type PackView struct {
	// Packs are by node, and each run's in order.
	Packs []*Pack
	// Missing are those of which only the marker is left.
	Missing []*Pack
	// Doubt, unless it is zero, says that a pack is missing or unreadable. Any database whose history
	// ends before that time, in Unix microseconds, may have had a later change in it.
	Doubt int64
	// doubtStored is the same by the store's clock, since a history may end in the stamps of a fast one.
	doubtStored time.Time
	// Partial says that some nodes' packs were left out.
	Partial bool

	// source has made it, unless it is nil. It was begun after all that the store had taken before settled, by its clock.
	source  *Packs
	settled time.Time
}

// storedGrain is how coarse a store's times may be.
const storedGrain = 2 * time.Second

// mayPrecede reports whether an object may have been uploaded after the view was begun.
func (v *PackView) mayPrecede(o Object) bool { return v.source != nil && !o.stored.Before(v.settled) }

// sectionsOf returns a group's. An index of them would take more memory than the footers do.
func sectionsOf(packs []*Pack, group uint64) (logs []Object) {
	for _, p := range packs {
		for i := range p.sections {
			if s := &p.sections[i]; s.Group == group {
				logs = append(logs, s.object(p))
			}
		}
	}
	return logs
}

// Packs returns an index of the packs of the nodes that a filter admits, or with nil of all.
func (a *Archive) Packs(nodes func(node string) bool) *Packs {
	return &Packs{archive: a, nodes: nodes, turn: make(chan struct{}, 1), view: new(PackView)}
}

// PacksFor returns an index of all nodes' packs that takes little memory, since it has only the sections
// of some groups. Those may change, so each of its views reads every footer anew.
func (a *Archive) PacksFor(groups func(group uint64) bool) *Packs {
	return &Packs{archive: a, groups: groups, turn: make(chan struct{}, 1), view: new(PackView)}
}

// View returns a view that was begun no earlier than some time, so callers can share one.
func (ps *Packs) View(ctx context.Context, since time.Time) (*PackView, error) {
	select {
	case ps.turn <- struct{}{}:
		defer func() { <-ps.turn }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if ps.listed.After(since) {
		return ps.view, nil
	}
	began := time.Now()
	v, err := ps.read(ctx)
	if err == nil && v.Doubt > ps.view.Doubt { // a listing that races with a regrouping can have holes
		ps.view = v
		v, err = ps.read(ctx)
	}
	if err == nil {
		ps.view, ps.listed = v, began
	}
	return v, err
}

func (ps *Packs) read(ctx context.Context) (*PackView, error) {
	v, began := &PackView{source: ps}, time.Now()
	nodes, err := ps.archive.packNodes(ctx)
	if err != nil {
		return nil, err
	}
	for _, node := range nodes {
		if ps.nodes != nil && !ps.nodes(node) {
			v.Partial = true
			continue
		}
		packs, err := ps.archive.ListPacks(ctx, node)
		if err != nil {
			return nil, err
		}
		missing, err := ps.archive.missingPacks(ctx, node, packs)
		if err != nil {
			return nil, err
		}
		v.Packs, v.Missing = append(v.Packs, packs...), append(v.Missing, missing...)
	}
	margin := time.Since(began) + storedGrain
	for _, p := range v.Packs {
		if before := p.stored.Add(-margin); before.After(v.settled) {
			v.settled = before
		}
	}
	for _, p := range v.Missing {
		if p.Damage != nil {
			v.doubt(p)
		}
	}
	if err := ps.readFooters(ctx, v.Packs); err != nil {
		return nil, err
	}
	for i, p := range v.Packs {
		lost := p.Damage != nil && p.sections == nil
		// A run's packs are uploaded in order, and deleted in order.
		if afterHole := i > 0 && v.Packs[i-1].Run == p.Run && v.Packs[i-1].Seq+1 != p.Seq; afterHole && !lost {
			regrouped, err := p.regroupedUpTo(ctx, ps.archive)
			if err != nil {
				return nil, err
			}
			lost = regrouped+1 < p.Seq
		}
		if lost {
			v.doubt(p)
		}
	}
	return v, nil
}

func (v *PackView) doubt(upTo *Pack) {
	if v.Doubt = max(v.Doubt, upTo.Time); upTo.stored.After(v.doubtStored) {
		v.doubtStored = upTo.stored
	}
}

func (ps *Packs) readFooters(ctx context.Context, packs []*Pack) error {
	known := map[string]*Pack{}
	for _, p := range ps.view.Packs {
		known[p.Key()] = p
	}
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(readsAtOnce)
	for _, p := range packs {
		if old := known[p.Key()]; old != nil && old.Size == p.Size && old.sections != nil && old.Damage == nil && ps.groups == nil {
			p.sections = old.sections
			continue
		}
		g.Go(func() error {
			err := readSections(ctx, ps.archive, p)
			if p.sections != nil && ps.groups != nil {
				others := func(s section) bool { return !ps.groups(s.Group) }
				p.sections = append([]section{}, slices.DeleteFunc(p.sections, others)...)
			}
			return err
		})
	}
	return g.Wait()
}

// readSections gives a listed pack those of its footer, or else of its marker. It is left with neither sections nor
// Damage only if a new listing shows that it has been regrouped.
func readSections(ctx context.Context, a *Archive, p *Pack) (err error) {
	var damage error
	if p.sections, damage = a.readFooter(ctx, p.Key(), p.Size); !errors.Is(damage, ErrDamaged) {
		return damage
	}
	if p.Marked {
		if p.sections, err = a.readFooter(ctx, p.markerKey(), p.markerSize); err != nil && !errors.Is(err, ErrDamaged) {
			return err
		}
	}
	if errors.Is(damage, store.ErrNotFound) {
		if p.sections != nil { // whoever needs one will ask again
			return nil
		}
		listed, err := a.ListPacks(ctx, p.Node)
		if !slices.ContainsFunc(listed, func(other *Pack) bool { return other.Key() == p.Key() }) {
			return err
		}
	}
	p.Damage = damage
	return nil
}
