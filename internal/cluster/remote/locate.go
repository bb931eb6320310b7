package remote

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/outcome"
	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/route"
)

// CheckName refuses a name that no tenant can have, and any while the node has no cluster.
func (g *Groups) CheckName(name string) error {
	if !topology.ValidName(name) {
		return fmt.Errorf("%w name: names match [a-z0-9][a-z0-9_-]{0,62}", outcome.ErrInvalid)
	}
	return g.members.Check()
}

// Locate reads a tenant's route from the directory, linearizably.
func (g *Groups) Locate(ctx context.Context, name string) (route.Route, error) {
	e, err := g.Entry(ctx, name)
	return route.Route{Group: e.Group, Nodes: e.Nodes}, err
}

// Entry is Locate for the whole of the tenant's row.
func (g *Groups) Entry(ctx context.Context, name string) (directory.Entry, error) {
	return g.entry(ctx, name, g.directory.Get)
}

// Find is Locate for the router's cache. While the name changes shards, the route may be a deleted database's.
func (g *Groups) Find(ctx context.Context, name string) (route.Route, error) {
	e, err := g.FindEntry(ctx, name)
	return route.Route{Group: e.Group, Nodes: e.Nodes}, err
}

// FindEntry is to Entry what Find is to Locate.
func (g *Groups) FindEntry(ctx context.Context, name string) (directory.Entry, error) {
	return g.entry(ctx, name, g.directory.Find)
}

func (g *Groups) entry(ctx context.Context, name string, read func(context.Context, string) (directory.Entry, error)) (
	directory.Entry, error) {
	if err := g.CheckName(name); err != nil {
		return directory.Entry{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, env.Patience)
	defer cancel()
	e, err := read(ctx, name)
	if err != nil {
		return directory.Entry{}, err
	}
	if e.State != directory.Live {
		return directory.Entry{}, outcome.NoDatabase(name)
	}
	v := g.members.View()
	if slices.ContainsFunc(e.Nodes, func(n string) bool { return v.Node(n) == nil }) {
		g.members.Suspect()
	}
	return e, nil
}

// LocateAny is Locate for calls that operators may also make on system databases.
func (g *Groups) LocateAny(ctx context.Context, name string) (route.Route, error) {
	if !topology.IsSystem(name) {
		return g.Locate(ctx, name)
	}
	if err := g.members.Check(); err != nil {
		return route.Route{}, err
	}
	v := g.members.View()
	s := v.Root
	if name != topology.RootName {
		i, err := strconv.Atoi(strings.TrimPrefix(name, topology.ShardPrefix))
		if err != nil || i < 0 || i >= len(v.Shards) {
			return route.Route{}, fmt.Errorf("%w name: try %s, or %s0 to %s%d",
				outcome.ErrInvalid, topology.RootName, topology.ShardPrefix, topology.ShardPrefix, len(v.Shards)-1)
		}
		s = v.Shards[i].System
	}
	return route.Route{Group: s.Group, Nodes: s.Nodes}, nil
}

// Exec runs statements on a tenant's database in order, on one stream, until one fails. It returns
// the results of those before it, and rolls back what they leave open. It may write reserved
// tables. It goes by the entry's group, since the name may pass to another database between calls.
func (g *Groups) Exec(ctx context.Context, e directory.Entry, stmts ...hrana.Statement) (
	[]hrana.Result, error) {
	results, err := g.tenant(e).Steps(ctx, stmts...)
	return results, notFoundIfGone(e, err)
}

// ExecIf is Exec for a transaction that goes on only if check allows it once it has begun.
func (g *Groups) ExecIf(ctx context.Context, e directory.Entry, begin []hrana.Statement,
	check func() error, rest []hrana.Statement) error {
	return notFoundIfGone(e, g.tenant(e).StepsIf(ctx, begin, check, rest))
}

func (g *Groups) tenant(e directory.Entry) systemsql.DB {
	return func(call database.Call, done func(database.Reply)) {
		g.Router.SubmitTo(route.Route{Group: e.Group, Nodes: e.Nodes}, call, done)
	}
}

func notFoundIfGone(e directory.Entry, err error) error {
	if errors.Is(err, systemsql.ErrNoDatabase) {
		return outcome.NoDatabase(e.Name)
	}
	return err
}
