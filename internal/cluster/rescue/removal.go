package rescue

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/outcome"
	"github.com/flotilla-db/flotilla/internal/cluster/remote"
	"github.com/flotilla-db/flotilla/internal/cluster/status"
	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
)

// release proves that each database which may have a replica on a node has a majority without it,
// or else that the operator has named the nodes that it lacks as lost. It gives those up.
func (r *rescue) release(ctx context.Context, leaver status.Node) error {
	node := leaver.Name
	needy, err := r.needing(ctx, node)
	if err != nil {
		return err
	}
	missing := slices.Clone(r.roll.Identities)
	var stranded []string
	toName := topology.Union(r.lost, []string{node})
	for _, t := range needy {
		missing = append(missing, t.Missing...)
		if len(t.Silent) > 0 || !slices.Contains(r.lost, node) && !r.members.View().GivenUp(node) {
			stranded, toName = append(stranded, t.name), topology.Union(toName, t.Silent)
		}
	}
	if len(stranded) > 0 {
		slices.Sort(toName)
		return fmt.Errorf("%w: %d databases, such as %q, have no majority without %s; start the "+
			"nodes that are down, or rescue or delete those databases, or if the machines are "+
			"gone for good, name them with --lost %s",
			outcome.ErrRefused, len(stranded), slices.Min(stranded), node, strings.Join(toName, ","))
	}
	if err := r.checkRoll(ctx); err != nil || len(r.lost) == 0 {
		return err
	}
	missing = slices.DeleteFunc(distinct(missing), func(id topology.Identity) bool {
		return !slices.Contains(r.lost, id.Node)
	})
	check := func(t *topology.Topology) error {
		if err := checkSame(t, leaver); err != nil {
			return err
		}
		if err := t.Clone().Retire(node, topology.Removed); err != nil {
			return fmt.Errorf("%w: %w", outcome.ErrRefused, err)
		}
		return nil
	}
	if err := check(r.members.View().Topology); err != nil {
		return err
	}
	if err := r.requireNeighbours(missing); err != nil {
		return err
	}
	err = r.members.Amend(ctx, func(t *topology.Topology) error {
		err := check(t)
		if err == nil {
			t.GiveUp(missing, r.lost)
		}
		return err
	})
	if err == nil {
		r.disown(ctx, missing) // whoever misses this learns it from the topology
	}
	return err
}

// needing returns the tenants for which a node's return may be the only way back to a majority.
// If there are none, it waits for the replicas that stay to be level, and refuses if they are not, or none is sound.
func (r *rescue) needing(reading context.Context, node string) ([]target, error) {
	// Only the directory knows of a database whose nodes are all silent.
	if err := r.requireSystems(r.roll.Selection.Groups...); err != nil {
		return nil, fmt.Errorf("%w; until then there is no telling which databases have no "+
			"majority without %s", err, node)
	}
	ctx, cancel := context.WithTimeout(reading, 6*env.Patience)
	defer cancel()
	groups, err := r.groupsOn(ctx, node)
	if err != nil {
		return nil, err
	}
	q := remote.Selection{Lost: r.lost}
	for group := range groups {
		q.Groups = append(q.Groups, group)
	}
	inv := r.groups.Inventory(r.members.View(), q)
	inv.Ask(ctx, r.roll.Answering())

	// No election is waited for where the operator has given the node's writes up.
	givenUp := slices.Contains(r.lost, node) || r.members.View().GivenUp(node)
	electing, stop := context.WithTimeout(ctx, 3*env.Patience)
	defer stop()
	var mu sync.Mutex
	var live []uint64
	var needy []target
	var entries []directory.Entry
	work.Each(slices.Collect(maps.Keys(groups)), rescuesAtOnce, func(_ int, group uint64) {
		e := groups[group]
		t := targetIn(inv, e.Name, group, e.Nodes)
		if e.State != directory.Live && !t.Published() {
			return // a creation that has not finished
		}
		needs := t.Needs(node) || !givenUp && r.groups.Stuck(electing, group, &t.Standing)
		mu.Lock()
		defer mu.Unlock()
		if live = append(live, group); needs {
			needy, entries = append(needy, t), append(entries, e)
		}
	})
	deletions := r.directory.Deletions(ctx, entries)
	needy = slices.DeleteFunc(needy, func(t target) bool { return deletions[t.Group].Deleted })
	if len(needy) == 0 && !givenUp {
		var names []string
		for _, group := range inv.Lagging(electing, live, 1) {
			names = append(names, groups[group].Name)
		}
		if len(names) > 0 {
			return nil, fmt.Errorf("%w: %d databases, such as %q, have their last writes on too few "+
				"replicas without %s; try again when the others have caught up, or start it, or if it "+
				"is gone for good, name it with --lost %[4]s",
				outcome.ErrRefused, len(names), slices.Min(names), node)
		}
		if ctx.Err() == nil {
			return nil, r.requireSound(reading, append(live, r.systemsOn(node)...), node)
		}
	}
	return needy, systemsql.Harmless(ctx.Err())
}

// systemsOn returns the system databases that the topology has on a node.
func (r *rescue) systemsOn(node string) (groups []uint64) {
	for _, s := range r.members.View().Systems() {
		if slices.Contains(s.Nodes, node) {
			groups = append(groups, s.Group)
		}
	}
	return groups
}

// requireSound refuses unless each of some groups has a file that reads as sound, on another node than one.
func (r *rescue) requireSound(ctx context.Context, groups []uint64, node string) error {
	const readsAtOnce = 8
	inv := r.groups.Inventory(r.members.View(), remote.Selection{Groups: groups})
	inv.Ask(ctx, r.roll.Answering())
	if silent := inv.Silent(r.roll.Answering()); len(silent) > 0 {
		return fmt.Errorf("%w: %s has fallen silent; try again", outcome.ErrNotApplied, silent[0])
	}
	names := make([]string, len(groups))
	work.Each(groups, readsAtOnce, func(i int, group uint64) {
		if s := inv.Standing(group, nil); s.Config != nil && s.Tombstone() == nil && !r.groups.ReadSound(ctx, &s, 1) {
			names[i] = s.Config.Name
		}
	})
	if names = slices.DeleteFunc(names, func(name string) bool { return name == "" }); len(names) > 0 {
		return fmt.Errorf("%w: %d databases, such as %q, have no file that could be read and found sound "+
			"without %s; start it, or if it is gone for good, name it with --lost %[4]s",
			outcome.ErrRefused, len(names), slices.Min(names), node)
	}
	return nil
}

// groupsOn returns the tenants that have a replica on a node, by the word of the directory or of
// another replica. Each may lag.
func (r *rescue) groupsOn(ctx context.Context, node string) (map[uint64]directory.Entry, error) {
	groups := map[uint64]directory.Entry{}
	inv := r.groups.Inventory(r.members.View(), remote.Selection{Member: node})
	inv.Ask(ctx, r.roll.Answering())
	for group, copies := range inv.Copies {
		if s := &copies[0].Status; !topology.IsSystem(s.Config.Name) {
			groups[group] = directory.Entry{Name: s.Config.Name, Group: group, Nodes: []string{node}}
		}
	}
	for after, more := "", true; more; {
		entries, again, err := r.directory.On(ctx, node, after, rescuePage)
		if err != nil {
			return nil, err
		}
		for _, e := range entries {
			groups[e.Group], after = e, e.Name
		}
		more = again
	}
	return groups, nil
}
