// Package setaside looks after the copies that a node has taken out of service without proof that
// they are not needed. It lists them, and purges one when that proof arrives or an operator says so.
package setaside

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/members"
	"github.com/flotilla-db/flotilla/internal/cluster/outcome"
	"github.com/flotilla-db/flotilla/internal/cluster/proof"
	"github.com/flotilla-db/flotilla/internal/cluster/remote"
	"github.com/flotilla-db/flotilla/internal/cluster/rpc"
	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/route"
)

const (
	callSetAside rpc.Method[rpc.None, []multiraft.SetAsideCopy] = "set-aside"
	callPurge    rpc.Method[purging, *string]                   = "purge"
)

const (
	// firstReview lets the node's links settle after it starts.
	firstReview = 3 * time.Second
	// reviewEvery is the pause while there are copies.
	reviewEvery = 10 * time.Second
	// lookEvery is the pause while there are none, since a start makes some unannounced.
	lookEvery = time.Minute
)

// Copies is safe for concurrent use.
type Copies struct {
	*env.Env
	members   *members.Members
	directory *directory.Directory
	groups    *remote.Groups
	wake      work.Bell
	describe  Describe
}

// Describe returns what a copy would say of itself in service.
type Describe func(multiraft.SetAsideCopy) (multiraft.Status, error)

// New returns a node's part, which purges nothing by itself until Run.
func New(m *members.Members, g *remote.Groups, describe Describe) *Copies {
	return &Copies{Env: m.Env, members: m, directory: m.Directory(), groups: g, wake: work.NewBell(), describe: describe}
}

// Serve answers other nodes from now on.
func (sa *Copies) Serve() {
	callPurge.Handle(sa.Peers, sa.purgeHere)
	callSetAside.Handle(sa.Peers, func(context.Context, rpc.None) ([]multiraft.SetAsideCopy, error) {
		return sa.Host.SetAsideCopies(), sa.Host.Err()
	})
}

// Review says that there may be new copies. It does not block.
func (sa *Copies) Review() { sa.wake.Ring() }

// Run purges the copies whose groups have replaced or deleted them, until ctx ends.
func (sa *Copies) Run(ctx context.Context) { (&review{Copies: sa}).run(ctx) }

// Copy is a copy of a database that a node has taken out of service, and keeps because
// nothing proves that it is not needed.
type Copy struct {
	Node string `json:"node"`
	// ID tells it from the node's other copies.
	ID     string    `json:"id"`
	Name   string    `json:"name"`
	Reason string    `json:"reason"`
	Size   int64     `json:"size"`
	Since  time.Time `json:"since"`
}

// List lists the copies by name and node. Silent names the nodes that did not answer.
type List struct {
	Copies []Copy   `json:"copies"`
	Silent []string `json:"silent"`
}

// SetAside lists the copies that nodes have set aside.
func (sa *Copies) SetAside(ctx context.Context) (List, error) {
	list := List{Copies: []Copy{}, Silent: []string{}}
	if err := sa.members.Check(); err != nil {
		return list, err
	}
	var mu sync.Mutex
	work.Each(sa.members.View().Members(), 64, func(_ int, n topology.Node) {
		ctx, cancel := context.WithTimeout(ctx, remote.InventoryWait)
		defer cancel()
		copies, err := callSetAside.Call(ctx, sa.Peers, n.Name, rpc.None{})
		mu.Lock()
		defer mu.Unlock()
		if err != nil {
			list.Silent = append(list.Silent, n.Name)
		}
		for _, a := range copies {
			list.Copies = append(list.Copies, Copy{
				Node: n.Name, ID: a.ID, Name: a.Name, Reason: a.Reason, Size: a.Size, Since: a.Since,
			})
		}
	})
	slices.Sort(list.Silent)
	slices.SortFunc(list.Copies, func(a, b Copy) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Node, b.Node),
			a.Since.Compare(b.Since))
	})
	return list, nil
}

// Purge deletes a copy that a node has set aside. It is for operators, and asks for no proof
// that the copy's writes are elsewhere. But one that may be its database's last is refused, unless
// last is set.
func (sa *Copies) Purge(ctx context.Context, node, id string, last bool) error {
	if err := sa.members.Check(); err != nil {
		return err
	}
	if sa.members.View().Node(node) == nil {
		return fmt.Errorf("node %q %w", node, outcome.ErrNotFound)
	}
	switch name, err := callPurge.Call(ctx, sa.Peers, node, purging{id, last}); {
	case errors.Is(err, outcome.ErrRefused) || errors.Is(err, outcome.ErrNotApplied):
		return err
	case remote.Refusal(err):
		return systemsql.Harmless(err)
	case err != nil:
		return fmt.Errorf("%w: %v", outcome.ErrUnknown, err)
	case name == nil:
		return fmt.Errorf("set-aside copy %q on %s %w", id, node, outcome.ErrNotFound)
	default:
		sa.Log.Warn("an operator purged a set-aside copy", "database", *name, "peer", node, "id", id)
		return nil
	}
}

// purging asks a node to delete a copy.
type purging struct {
	ID   string
	Last bool
}

// purgeHere returns the name of the copy's database, or nil if there is no such copy.
func (sa *Copies) purgeHere(ctx context.Context, q purging) (name *string, _ error) {
	for _, a := range sa.Host.SetAsideCopies() {
		if a.ID != q.ID {
			continue
		}
		if !q.Last {
			if err := sa.checkNotLast(ctx, a); err != nil {
				return nil, err
			}
		}
		if err := sa.Host.Purge(ctx, q.ID); !errors.Is(err, multiraft.ErrNoCopy) {
			return &a.Name, err
		}
	}
	return nil, sa.Host.Err()
}

// checkNotLast refuses unless a copy's database is in service with sound files, or was deleted. Whatever set this
// copy aside may have done the same to all the others.
func (sa *Copies) checkNotLast(reading context.Context, a multiraft.SetAsideCopy) error {
	if err := sa.members.Check(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(reading, env.Patience/2)
	defer cancel()
	r, err := sa.inPlaceOf(ctx, a)
	if err != nil || r == nil {
		return err
	}
	inv := sa.groups.Inventory(sa.members.View(), remote.Selection{Groups: []uint64{r.Group}})
	inv.Follow(ctx, r.Nodes)
	s, least := inv.Standing(r.Group, r.Nodes), min(2, len(sa.members.View().Nodes))
	if !s.Serviceable() || sa.groups.Stuck(ctx, r.Group, &s) {
		return fmt.Errorf("%w: its database is neither in service nor deleted, so this may be the "+
			"last copy", outcome.ErrRefused)
	}
	if len(inv.Lagging(ctx, []uint64{r.Group}, least)) > 0 {
		return fmt.Errorf("%w: only one replica in service has its database's last writes, so this "+
			"may be the last copy that is sound; try again later", outcome.ErrRefused)
	}
	if !sa.groups.ReadSound(reading, &s, least) {
		return fmt.Errorf("%w: too few of its database's files in service could be read and found sound, so this "+
			"may be the last copy that is; see 'flotilla status'", outcome.ErrRefused)
	}
	return nil
}

// inPlaceOf returns the group that must have a copy's writes: its own, or the one that a rescue has put in
// the place of that. It is nil if the database is no more.
func (sa *Copies) inPlaceOf(ctx context.Context, a multiraft.SetAsideCopy) (*route.Route, error) {
	v, own := sa.members.View(), &route.Route{Group: a.Group}
	switch system := v.ByGroup[a.Group]; {
	case system != nil:
		return &route.Route{Group: a.Group, Nodes: system.Nodes}, nil
	case a.Name == topology.RootName:
		return &route.Route{Group: v.Root.Group, Nodes: v.Root.Nodes}, nil
	case topology.IsSystem(a.Name):
		return nil, nil // a part of the directory that has been replaced
	case !topology.ValidName(a.Name):
		return own, nil
	}
	e, err := sa.directory.Get(ctx, a.Name)
	if err != nil {
		return nil, err
	}
	end := sa.directory.Deletions(ctx, []directory.Entry{{Name: a.Name, Group: a.Group}})[a.Group]
	switch {
	case e.State == directory.Live && (e.Group == a.Group || end.Mark == directory.Rescued):
		return &route.Route{Group: e.Group, Nodes: e.Nodes}, nil
	case end.Deleted:
		return nil, nil
	}
	return own, nil
}

// review purges the set-aside copies that their groups turn out to have replaced or deleted.
type review struct {
	*Copies
	asked map[string]time.Time // when each copy's group was last asked
}

// run asks no other node while this one has no such copies.
func (r *review) run(ctx context.Context) {
	for pause := firstReview; r.wake.Wait(ctx, pause) && work.Sleep(ctx, time.Second); {
		copies := r.Host.SetAsideCopies()
		if pause = reviewEvery; len(copies) == 0 {
			pause = lookEvery
		}
		if due := r.due(copies); len(due) > 0 || len(copies) == 0 {
			r.Upkeep.Note("purging set-aside copies that have been replaced", r.purgeProven(ctx, due))
		}
	}
}

// due returns the copies to ask about. Asking wakes a group, so it is done ever less often.
func (r *review) due(copies []multiraft.SetAsideCopy) (due []multiraft.SetAsideCopy) {
	asked := make(map[string]time.Time, len(copies))
	for _, a := range copies {
		asked[a.ID] = r.asked[a.ID]
		if time.Since(asked[a.ID]) > min(max(time.Since(a.Since)/8, reviewEvery/2), time.Hour) {
			due, asked[a.ID] = append(due, a), time.Now()
		}
	}
	r.asked = asked
	return due
}

func (r *review) purgeProven(ctx context.Context, copies []multiraft.SetAsideCopy) error {
	var names []string
	var groups []directory.Entry
	for _, a := range copies {
		if topology.ValidName(a.Name) {
			names = append(names, a.Name)
			groups = append(groups, directory.Entry{Name: a.Name, Group: a.Group})
		}
	}
	reading, cancel := context.WithTimeout(ctx, 3*env.Patience)
	entries, deletions := r.directory.GetMany(reading, names), r.directory.Deletions(reading, groups)
	cancel()
	return work.Parallel(copies, 8, func(_ int, a multiraft.SetAsideCopy) error {
		ctx, cancel := context.WithTimeout(ctx, env.Patience/2)
		defer cancel()
		config := deletions[a.Group].Tombstone
		if config == nil {
			config = r.committed(ctx, a.Group, entries[a.Name])
		}
		e, read := entries[a.Name]
		end, looked := deletions[a.Group]
		superseded := config != nil && a.KnownTo(config) && proof.Supersedes(config, a.Replica)
		unlisted := read && looked && !end.Deleted && (e.Group != a.Group || e.State == directory.Gone)
		if !superseded && !(unlisted && r.stillborn(ctx, a)) {
			return nil
		}
		if err := r.Host.Purge(ctx, a.ID); !errors.Is(err, multiraft.ErrNoCopy) {
			return err
		}
		return nil // the engine was quicker
	})
}

// stillborn reports whether the founders on other nodes prove that the creation of an unlisted group has failed.
// The copy's own word counts for nothing, since its disk may have forgotten.
func (r *review) stillborn(ctx context.Context, a multiraft.SetAsideCopy) bool {
	if a.Forked() {
		return false
	}
	s, err := r.describe(a)
	if err != nil || !s.Unpublished {
		return false
	}
	inv := r.groups.Inventory(r.members.View(), remote.Selection{Groups: []uint64{a.Group}})
	inv.Ask(ctx, s.Config.Nodes())
	inv.Copies[a.Group] = append(inv.Copies[a.Group], proof.Copy{Status: s})
	return proof.Unlisted(inv.Standing(a.Group, nil)) == proof.Destroy
}

// committed returns a configuration that a group has committed, or nil.
func (r *review) committed(ctx context.Context, group uint64, e directory.Entry) *multiraft.Config {
	if s, ok := r.Host.Status(group); ok {
		return &s.Config
	}
	if system, ok := r.members.View().ByGroup[group]; ok {
		e = directory.Entry{Group: group, State: directory.Live, Nodes: system.Nodes}
	}
	if e.Group != group || e.State != directory.Live {
		return nil
	}
	config, _, err := r.groups.Confirm(ctx, route.Route{Group: group, Nodes: e.Nodes})
	if err != nil {
		return nil
	}
	return &config
}
