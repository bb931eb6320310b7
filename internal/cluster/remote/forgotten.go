package remote

import (
	"context"
	"fmt"
	"slices"

	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/outcome"
	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
)

// CheckNotForgotten fails unless a name that the directory does not list is really free. It asks the
// nodes that have yet to find their databases listed since a rescue, and any others that it is given.
func (g *Groups) CheckNotForgotten(ctx context.Context, name string, others ...string) error {
	return g.checkListed(ctx, Selection{First: name, Last: name}, others,
		func(context.Context, []string) map[string]directory.Entry { return nil })
}

// CheckSoleClaim fails unless the directory has forgotten no other database of a group's name.
func (g *Groups) CheckSoleClaim(ctx context.Context, name string, group uint64) error {
	return g.checkListed(ctx, Selection{First: name, Last: name}, nil,
		func(context.Context, []string) map[string]directory.Entry {
			return map[string]directory.Entry{name: {Group: group, State: directory.Live}}
		})
}

// ReadWhole runs read, which lists or counts the names that follow after, so that it misses no
// database that a rescued directory has forgotten. It may run it more than once.
func (g *Groups) ReadWhole(ctx context.Context, after string, read func() error) error {
	for {
		rescues := g.members.View().Rescues
		err := g.checkListed(ctx, Selection{First: after + "\x00", Last: "~"}, nil, g.directory.GetMany)
		if err != nil {
			return err
		}
		if err := read(); err != nil || g.members.View().Rescues == rescues {
			return err
		}
	}
}

// checkListed fails if a node that has yet to find its databases listed, or one of others, is silent,
// or has a selected database that is neither deleted nor in rows.
func (g *Groups) checkListed(ctx context.Context, q Selection, others []string,
	rows func(context.Context, []string) map[string]directory.Entry) error {
	v := g.members.View()
	nodes := slices.DeleteFunc(topology.Union(v.Relisting, others), v.GivenUp)
	if len(nodes) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, env.Patience)
	defer cancel()
	inv := g.Inventory(v, q)
	inv.Follow(ctx, nodes)
	var found []directory.Entry
	var names []string
	for group, copies := range inv.Copies {
		if standing := inv.Standing(group, nil); standing.Published() && standing.Tombstone() == nil {
			name := copies[0].Config.Name
			found, names = append(found, directory.Entry{Name: name, Group: group}), append(names, name)
		}
	}
	listed := rows(ctx, names)
	found = slices.DeleteFunc(found, func(e directory.Entry) bool {
		return listed[e.Name].Group == e.Group && listed[e.Name].State == directory.Live
	})
	deletions := g.directory.Deletions(ctx, found)
	for _, e := range found {
		if node := inv.Copies[e.Group][0].Node; !deletions[e.Group].Deleted {
			Tell(ctx, g, CallDoubt, []uint64{e.Group}, []string{node})
			return fmt.Errorf("%w: the rescued directory has forgotten a database named %q, which "+
				"%s still has; try again shortly", outcome.ErrNotApplied, e.Name, node)
		}
	}
	answering := inv.Answering()
	for _, node := range nodes {
		if !slices.Contains(answering, node) {
			return fmt.Errorf("%w: %s does not answer, and may have a database that the rescued "+
				"directory has forgotten; start that node, or remove it", outcome.ErrNotApplied, node)
		}
	}
	return systemsql.Harmless(ctx.Err())
}
