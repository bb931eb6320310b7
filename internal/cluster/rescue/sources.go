package rescue

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/janitor"
	"github.com/flotilla-db/flotilla/internal/cluster/outcome"
	"github.com/flotilla-db/flotilla/internal/cluster/proof"
	"github.com/flotilla-db/flotilla/internal/cluster/remote"
	"github.com/flotilla-db/flotilla/internal/cluster/rpc"
	"github.com/flotilla-db/flotilla/internal/cluster/space"
	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/multiraft/membership"
)

const (
	// sourcesAtOnce bounds the copies that a node rebuilds at once; more queue. Each is on its disk three
	// times for a moment: set aside, as a temporary file, and as the new replica.
	sourcesAtOnce = 4
	// sealRoom is the least that the log of a copy takes.
	sealRoom = 256 << 10
	// gatherPatience allows for a node that must first read the whole log of an identity that has retired.
	gatherPatience = 12 * env.Patience
)

// Shelf is what a rescue needs of a *salvage.Shelf.
type Shelf interface {
	Describe(multiraft.SetAsideCopy) (multiraft.Status, error)
	Rebuild(c multiraft.SetAsideCopy, history []membership.TermStart,
		use func(file *io.SectionReader, settings multiraft.Settings) error) error
}

// A source is a copy that a group might go on from.
type source struct {
	proof.Copy
	ID string // among the set-aside copies of its node; empty while it is in service
	// Forked says that it is of a history which its group has given up, or may have.
	Forked bool `json:",omitempty"`
}

func (s source) unusable() bool { return s.Damaged || s.Config.Deleted }

// gathering asks a node for the set-aside copies of some groups, or of the tenants whose hashes lie in
// [From, To), as far as those have not been found unwanted.
type gathering struct {
	Groups   []uint64
	From, To uint64
	// Seal has it first set aside the replicas of Groups, so that those never serve again.
	Seal bool
}

// gather fails unless all of some nodes answer.
func (r *rescue) gather(ctx context.Context, nodes []string, q gathering) (all []source, _ error) {
	ctx, cancel := context.WithTimeout(ctx, gatherPatience)
	defer cancel()
	var mu sync.Mutex
	err := work.Parallel(nodes, 64, func(_ int, node string) error {
		sources, err := callGather.Call(ctx, r.Peers, node, q)
		if err != nil {
			return fmt.Errorf("%s cannot set its replica aside, or say what it has set aside: %v", node, err)
		}
		mu.Lock()
		defer mu.Unlock()
		all = append(all, sources...)
		return nil
	})
	return all, systemsql.Harmless(err)
}

func (op *Operator) gatherHere(ctx context.Context, q gathering) (sources []source, _ error) {
	for _, group := range q.Groups {
		if !q.Seal {
			break
		}
		if err := op.seal(ctx, group); err != nil {
			return nil, err
		}
	}
	for _, c := range op.Host.SetAsideCopies() {
		hash := topology.Hash(c.Name)
		inSpan := q.From <= hash && hash < q.To && topology.ValidName(c.Name) && !janitor.Unwanted(c.Reason) && !c.Forked()
		if !inSpan && !slices.Contains(q.Groups, c.Group) {
			continue
		}
		s, err := op.shelf.Describe(c)
		if err != nil {
			return nil, err
		}
		sources = append(sources, source{proof.Copy{Node: op.Self.Name, Status: s}, c.ID, c.Forked()})
	}
	// A host that has stopped shows no copies, which must not pass for having none.
	return sources, op.Host.Err()
}

// seal sets this node's replica of a group aside, or waits for whoever is doing that.
func (op *Operator) seal(ctx context.Context, group uint64) error {
	for {
		s, ok := op.Host.Status(group)
		if !ok {
			return nil
		}
		if op.Host.Stats().DiskFree < sealRoom { // the engine would try until there is room
			return multiraft.ErrDiskFull
		}
		err := op.Host.SetAside(ctx, group, s.Replica, janitor.AsideRescued)
		if !errors.Is(err, multiraft.ErrNotApplied) || !work.Sleep(ctx, 20*time.Millisecond) {
			return err
		}
	}
}

// usable returns the sources that a group may go on from, the furthest first, or why there is none. A part
// of the directory can do without, and so can a root whose nodes are all lost, and a tenant that the backup has.
func (r *rescue) usable(ctx context.Context, p *target, sources []source) ([]source, error) {
	slices.SortFunc(sources, func(a, b source) int {
		return cmp.Or(proof.Further(b.Copy, a.Copy), cmp.Compare(a.Node, b.Node))
	})
	p.sources = slices.Clone(sources)
	sources, forked, doubted := partForks(sources)
	for _, s := range sources {
		if s.Config.Deleted && !proof.Outlived(proof.Rank(&sources[0].Config), s.Config.Rescue.Count) {
			_, err := r.janitor.Bury(ctx, p.name, p.Route, &s.Config, "")
			return nil, cmp.Or(systemsql.Harmless(err), outcome.NoDatabase(p.name))
		}
	}
	sound := slices.DeleteFunc(sources, source.unusable)
	if r.from != "" {
		sound = append(sound, forked...)
	} else if doubted != nil && len(sound) > 0 {
		return nil, fmt.Errorf("%w: the copy of %q that %s has set aside is further than that on %s, but may be of a "+
			"history that was given up; compare them with 'flotilla salvage', and choose with --node",
			outcome.ErrRefused, p.name, doubted.Node, sound[0].Node)
	}
	if len(sound) == 0 {
		err := r.noSource(p)
		if err != nil && len(forked) > 0 {
			err = fmt.Errorf("%w: all that is left of %q is a copy on %s, of a history that may have been given up, and then lacks "+
				"every write since. To go on from it, run 'flotilla db rescue %[2]s --node %[3]s --accept-data-loss'",
				outcome.ErrRefused, p.name, forked[0].Node)
		}
		return nil, err
	}
	best := sound[0].Node
	sound = slices.DeleteFunc(sound, func(s source) bool { return r.from != "" && s.Node != r.from })
	if len(sound) == 0 {
		return nil, fmt.Errorf("%w: %s has no sound replica of %q; the best is on %s",
			outcome.ErrRefused, r.from, p.name, best)
	}
	return sound, nil
}

func (r *rescue) noSource(p *target) error {
	mayStartEmpty := r.from == "" && topology.IsSystem(p.name)
	if p.name == topology.RootName { // whose topology every node has, and whose migrations the shards have
		remains := func(node string) bool { return !r.isLost(node) }
		mayStartEmpty = mayStartEmpty && len(p.sources) == 0 && !slices.ContainsFunc(p.Nodes, remains)
	}
	if p.saved.At.Group != 0 || mayStartEmpty {
		return nil
	}
	return fmt.Errorf("%w: no node has a sound replica of %q, in service or set aside; "+
		"'flotilla salvage' reads what is damaged or on the lost disks", outcome.ErrRefused, p.name)
}

// founding asks a node to found a group with itself as the only voter.
type founding struct {
	Group uint64
	// Config has the name and settings. Those that a tenant chooses are taken from the copy.
	Config multiraft.Config
	// Copy is the ID of the set-aside copy that it begins as. Without one a system database is empty, and a tenant as Saved.
	Copy    string
	History []membership.TermStart
	Saved   Saved
}

// A successor is a group that has been founded, and may not be listed yet.
type successor struct {
	Group uint64
	Node  string
	// Spent is the ID of the copy that it was made from, if it has all that is in that.
	Spent string
	// Want is where the old group's replicas were meant to be. It is empty if that left no copy.
	Want []string
	// Short says that it lacks writes which the backup once had.
	Short bool `json:",omitempty"`

	// from is the copy that it was made from, and passedOver the node of one that had got further, if any.
	from       proof.Copy
	passedOver string
}

// WithoutDamaged lets a rescue pass over a damaged copy that had got further than all else.
const WithoutDamaged = LostAreOff + 1

// furtherThan returns the node of a tenant's copy that had got further than both the best sound one and the backup, if any.
func (r *rescue) furtherThan(p *target, best proof.Copy) (node string) {
	if r.from != "" || topology.IsSystem(p.name) {
		return ""
	}
	for _, c := range p.sources {
		last := membership.Origin{Group: c.Group, Term: c.LastTerm, Index: c.LastIndex}
		if !c.Forked && !c.Config.Deleted && proof.Further(c.Copy, best) > 0 && p.saved.At != last && !p.saved.passes(last) {
			node, best = c.Node, c.Copy
		}
	}
	return node
}

// checkFurthest refuses to give up writes that a salvage may still read. Once the database has taken others,
// they could only be merged by hand.
func (r *rescue) checkFurthest(p *target, sound []source) error {
	var best proof.Copy
	if len(sound) > 0 {
		best = sound[0].Copy
	}
	if node := r.furtherThan(p, best); node != "" && !r.withoutDamaged {
		return fmt.Errorf("%w: the copy of %q on %s had got further than any other, but is damaged or has no "+
			"room on its disk; make room, read it with 'flotilla salvage', or give its last writes up with --without-damaged", outcome.ErrRefused, p.name, node)
	}
	return nil
}

// found makes a successor from the first of some sources that turns out to be sound.
func (r *rescue) found(ctx context.Context, p *target, sources []source, q founding) (successor, error) {
	q.Config.Settings.Origin.Group, q.Saved = p.Group, p.saved
	var full []string // nodes
	for i, s := range sources {
		if err := r.checkFurthest(p, sources[i:]); err != nil {
			return successor{}, err
		}
		q.Group, q.Copy = remote.NewID(), s.ID
		next, err := callFound.Call(ctx, r.Peers, s.Node, q)
		if p.saved.At.Group != 0 && errors.Is(err, multiraft.ErrDiskFull) {
			full = append(full, s.Node)
		} else if next.from = s.Copy; !errors.Is(err, multiraft.ErrDamaged) {
			return next, err
		}
		r.Log.Warn("a rescue passes over a copy that is damaged, or has no room", "database", p.name, "peer", s.Node, "error", err)
	}
	if err := cmp.Or(r.noSource(p), r.checkFurthest(p, nil)); err != nil {
		return successor{}, err
	}
	if q.Group, q.Copy = remote.NewID(), ""; !topology.IsSystem(p.name) {
		return r.foundWithoutCopy(ctx, q, full)
	}
	return r.foundHere(ctx, q)
}

func (op *Operator) foundHere(ctx context.Context, q founding) (successor, error) {
	next, c := successor{Group: q.Group, Node: op.Self.Name}, q.Config
	c.Members = []multiraft.Member{{Replica: 1, Node: op.Self.Name, Incarnation: op.Host.Incarnation()}}
	defer op.janitor.CheckLater(q.Group) // if the rescue dies, nobody else knows of this replica
	if q.Copy == "" && !c.System() {
		err := op.foundOnlyFromArchive(ctx, q, c, &next)
		return next, err
	} else if q.Copy == "" {
		return next, op.Host.Found(ctx, q.Group, c, nil, true)
	}
	if err := op.rebuilds.Take(ctx); err != nil {
		return next, err
	}
	defer op.rebuilds.Free()
	copies := op.Host.SetAsideCopies()
	i := slices.IndexFunc(copies, func(a multiraft.SetAsideCopy) bool {
		return a.ID == q.Copy && a.Group == c.Settings.Origin.Group
	})
	if i < 0 {
		return next, multiraft.ErrNoCopy
	}
	s, err := op.shelf.Describe(copies[i])
	if err != nil {
		return next, err
	}
	if stats := op.Host.Stats(); !c.System() && space.Spare(&stats, stats.DiskFree) < 2*s.Size {
		return next, fmt.Errorf("%w: %s needs room for two more copies of it", multiraft.ErrDiskFull, op.Self.Name)
	}
	err = op.shelf.Rebuild(copies[i], q.History, func(file *io.SectionReader, settings multiraft.Settings) error {
		settings.NotBefore, settings.Serial = c.Settings.NotBefore, c.Settings.Serial
		q.Saved.update(&settings)
		c.Settings, next.Want = settings, s.Config.Want
		if done, err := op.foundFromArchive(ctx, q, c, &next); done {
			return err
		}
		if settings.Origin.Index == s.LastIndex {
			next.Spent = q.Copy
		}
		return op.Host.Found(ctx, q.Group, c, file, true)
	})
	return next, err
}

// settleHere finishes a successor that is listed. It deletes the copy that this was made from, or the disk
// would hold it twice. If the old group's nodes are all there, it sends it back to them, which is quicker
// than the balancer's choosing for each group anew.
func (op *Operator) settleHere(ctx context.Context, next successor) (_ rpc.None, err error) {
	if _, ok := op.Host.Status(next.Group); !ok {
		return rpc.None{}, multiraft.ErrNoGroup
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), gatherPatience)
	defer cancel()
	v := op.members.View()
	away := func(node string) bool {
		n := v.Node(node)
		return n == nil || n.State != topology.Active || n.Lost || op.Down(node)
	}
	if slices.Contains(next.Want, op.Self.Name) && !slices.ContainsFunc(next.Want, away) {
		err = op.Host.Place(ctx, next.Group, next.Want)
	}
	if next.Spent != "" {
		err = errors.Join(err, op.Host.Purge(ctx, next.Spent))
	}
	return rpc.None{}, err
}
