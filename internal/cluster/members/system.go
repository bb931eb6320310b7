package members

import (
	"context"
	"slices"

	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/route"
)

// Coordinator reports whether this node should run the cluster's one-of-a-kind jobs. It is true on
// about one node: for a moment it may be on none, or on two.
// There, rootIndex changes whenever the root database does.
func (m *Members) Coordinator() (rootIndex uint64, ok bool) {
	if !m.Served() || !slices.Contains(m.View().Root.Nodes, m.Self.Name) {
		return 0, false
	}
	s, ok := m.Host.Status(m.View().Root.Group)
	return s.Applied, ok && m.Minds(&s)
}

// Steward reports whether this node should run its cell's one-of-a-kind jobs, and for which cell. In
// the root's cell that is the coordinator, and in any other the first node by name that is up. For a
// moment a cell may have none, or two.
func (m *Members) Steward() (cell int, ok bool) {
	if !m.Served() {
		return 0, false
	}
	v := m.View()
	if _, ok := m.Coordinator(); ok || v.Self.Cell == v.Root.Cell {
		return v.Root.Cell, ok
	}
	return v.Self.Cell, !slices.ContainsFunc(v.Mates, func(mate string) bool {
		return mate < m.Self.Name && !m.Down(mate)
	})
}

// Root runs one transaction on the root database. SQLite's errors are *hrana.Error.
func (m *Members) Root(ctx context.Context, stmts ...hrana.Statement) ([]hrana.Result, error) {
	if err := m.Check(); err != nil {
		return nil, err
	}
	return m.Open(m.View().Root).Transaction(ctx, stmts...)
}

// Open returns a way to run SQL on a system database.
func (m *Members) Open(s topology.System) systemsql.DB {
	return func(call database.Call, done func(database.Reply)) {
		to := route.Route{Group: s.Group, Nodes: s.Nodes}
		m.Router.SubmitTo(to, call, func(r database.Reply) {
			if r.Status == database.NoGroup || r.Status == database.Deleted {
				// System databases are never deleted, so this one has moved.
				m.Suspect()
				r = database.Reply{Status: database.NotApplied, Message: "the directory is moving"}
			}
			done(r)
		})
	}
}

// Directory returns the client of the directory, for use once the node is a member.
func (m *Members) Directory() *directory.Directory { return m.directory }

// shards is the node as the directory sees it.
type shards struct{ *Members }

func (s shards) Topology() *topology.Topology { return s.View().Topology }
func (s shards) Outdated()                    { s.Suspect() }
