// Package activity shows operators what tenants are running at all nodes, and stops it.
package activity

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/members"
	"github.com/flotilla-db/flotilla/internal/cluster/remote"
	"github.com/flotilla-db/flotilla/internal/cluster/rpc"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/route"
)

const (
	// longCall is how long a call outside a transaction must have run to be listed.
	longCall = 100 * time.Millisecond
	// maxListed bounds a list. The oldest are kept.
	maxListed = 1000
	// nodePatience bounds what a silent node adds to a request, and fanOut the nodes that are asked at once.
	nodePatience = 2 * time.Second
	fanOut       = 256

	callQueries rpc.Method[rpc.None, []Query] = "queries"
)

// The states of a [Query].
const (
	Running              = "running"
	RunningInTransaction = "running in transaction"
	IdleInTransaction    = "idle in transaction"
)

// A Query is a long call or an open transaction.
type Query struct {
	ID       string `json:"id"`
	Database string `json:"database"`
	// SQL is the start of its latest statement, without the arguments.
	SQL string `json:"sql"`
	// Seconds counts from the start of its transaction, or else of its call.
	Seconds float64 `json:"seconds"`
	Node    string  `json:"node"`
	State   string  `json:"state"`
}

// A List has the oldest first. It lacks those of the SilentNodes.
type List struct {
	Queries     []Query  `json:"queries"`
	SilentNodes []string `json:"silent_nodes,omitempty"`
}

// A Monitor is one node's part. It is safe for concurrent use.
type Monitor struct {
	*env.Env
	members   *members.Members
	groups    *remote.Groups
	databases *database.Manager
	router    *route.Router
	former    *env.FormerNames

	slow     chan database.Activity
	unlogged atomic.Int64 // slow statements for which that had no room
}

// New returns a Monitor, which answers other nodes from now on.
func New(members *members.Members, groups *remote.Groups, databases *database.Manager, router *route.Router) *Monitor {
	m := &Monitor{
		Env: members.Env, members: members, groups: groups, databases: databases, router: router,
		former: members.WatchFormerNames(), slow: make(chan database.Activity, slowBacklog),
	}
	callQueries.Handle(m.Peers, m.queriesHere)
	callCancel.Handle(m.Peers, m.cancelHere)
	callMakeFinal.Handle(m.Peers, m.makeFinalHere)
	callSuspend.Handle(m.Peers, m.suspendHere)
	callEndCalls.Handle(m.Peers, m.endCallsHere)
	callEndTokens.Handle(m.Peers, m.endTokensHere)
	return m
}

func (m *Monitor) queriesHere(context.Context, rpc.None) (queries []Query, _ error) {
	activities := m.databases.Activities(longCall)
	groups, names := make([]uint64, len(activities)), map[uint64]string{}
	for i, a := range activities {
		groups[i] = a.Group
	}
	m.Host.EachStatus(groups, func(group uint64, s *multiraft.Status) {
		if s != nil { // a read can outlive its replica
			names[group] = s.Config.Name
		}
	})
	for _, a := range activities {
		q := Query{
			ID: fmt.Sprintf("%016x-%s", a.ID, m.Self.Name), Database: cmp.Or(names[a.Group], m.former.Of(a.Group)), SQL: a.SQL,
			Seconds: a.Age.Seconds(), Node: m.Self.Name, State: Running,
		}
		if a.Idle {
			q.State = IdleInTransaction
		} else if a.InTransaction {
			q.State = RunningInTransaction
		}
		queries = append(queries, q)
	}
	return oldest(queries), nil
}

func oldest(queries []Query) []Query {
	slices.SortFunc(queries, func(a, b Query) int { return cmp.Compare(b.Seconds, a.Seconds) })
	return append([]Query{}, queries[:min(len(queries), maxListed)]...)
}

// Queries asks every node.
func (m *Monitor) Queries(ctx context.Context) (List, error) {
	if err := m.members.Check(); err != nil {
		return List{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, nodePatience)
	defer cancel()
	nodes := topology.Names(m.members.View().Members())
	found := make([][]Query, len(nodes))
	silent := work.Failing(nodes, fanOut, func(i int, node string) (err error) {
		found[i], err = callQueries.Call(ctx, m.Peers, node, rpc.None{})
		return err
	})
	return List{oldest(slices.Concat(found...)), silent}, nil
}
