package remote

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/outcome"
	"github.com/flotilla-db/flotilla/internal/cluster/proof"
	"github.com/flotilla-db/flotilla/internal/cluster/rpc"
	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/route"
)

// AtLeader makes an idempotent call at a group's leader, and returns who that was. It fails with
// multiraft.ErrDeleted, ErrUnknown, or ErrNotApplied if every attempt was refused.
func AtLeader[Q, A any](ctx context.Context, g *Groups, r route.Route, m rpc.Method[Q, A], q Q) (
	answer A, leader string, err error) {
	ctx, cancel := context.WithTimeout(ctx, env.Patience)
	defer cancel()
	// A replica that is not on the route may have been deposed without hearing of it.
	if s, ok := g.Host.Status(r.Group); ok && (!s.Leading || slices.Contains(r.Nodes, g.Self.Name)) {
		leader = s.Leader
	}
	next := 0
	// via is the node that has named the leader. It relays the call if we do not reach that one.
	via, silent := "", map[string]bool{}
	err = systemsql.Retry(ctx, func() (err error) {
		// Refusals are proof, so one attempt may ask around without pausing.
		for range len(r.Nodes) + 2 {
			relay := leader != "" && via != "" && via != g.Self.Name &&
				(g.Down(leader) || silent[leader])
			for tries := 0; leader == "" || !relay && g.Down(leader) && tries < len(r.Nodes); tries++ {
				leader, next = r.Nodes[next%len(r.Nodes)], next+1
			}
			attempt, cancel := context.WithTimeout(ctx, 6*time.Second)
			if relay {
				answer, err = m.CallVia(attempt, g.Peers, via, leader, q)
			} else {
				answer, err = m.Call(attempt, g.Peers, leader, q)
			}
			cancel()
			if err == nil || errors.Is(err, multiraft.ErrDeleted) {
				return err
			}
			silent[leader] = !relay && (errors.Is(err, rpc.ErrUnreachable) || errors.Is(err, rpc.ErrBroken))
			via, leader = leader, ""
			if e, ok := errors.AsType[*multiraft.NotLeaderError](err); ok {
				leader = e.Leader
			} else if !Refusal(err) {
				return fmt.Errorf("%w: %v", outcome.ErrUnknown, err)
			}
			if ctx.Err() != nil {
				break
			}
		}
		return fmt.Errorf("%w: the database has no leader with a majority: %v",
			outcome.ErrNotApplied, err)
	})
	return answer, leader, err
}

// Refusal reports whether err proves that a call on a group did nothing.
func Refusal(err error) bool {
	return slices.ContainsFunc([]error{
		rpc.ErrUnreachable, multiraft.ErrNoGroup, multiraft.ErrNoQuorum, multiraft.ErrOverloaded,
		multiraft.ErrDiskFull, multiraft.ErrDamaged, multiraft.ErrNotApplied,
	}, func(sentinel error) bool { return errors.Is(err, sentinel) })
}

// NodesOf returns every node that has a replica of a group or is about to, the members first.
func NodesOf(config *multiraft.Config) []string { return topology.Union(config.Nodes(), config.Want) }

func onGroup(f func(context.Context, uint64) error) func(context.Context, uint64) (rpc.None, error) {
	return func(ctx context.Context, group uint64) (rpc.None, error) {
		return rpc.None{},
			f(ctx, group)
	}
}

// HintOf says where a replica's group is, as the directory records it.
func HintOf(s *multiraft.Status) directory.Entry {
	return directory.Entry{
		Name: s.Config.Name, Group: s.Group, Nodes: NodesOf(&s.Config),
		NodesAt: proof.Rank(&s.Config),
	}
}

// Confirm returns a group's configuration and leader, linearizably.
func (g *Groups) Confirm(ctx context.Context, r route.Route) (multiraft.Config, string, error) {
	config, leader, err := AtLeader(ctx, g, r, callConfirm, r.Group)
	switch {
	case errors.Is(err, multiraft.ErrDeleted) || err == nil && config.Deleted:
		return config, leader, multiraft.ErrDeleted
	case err != nil:
		return config, "", systemsql.Harmless(err)
	}
	return config, leader, nil
}

// Word is a node's answer about its replica.
type Word struct {
	multiraft.Status
	// Unadmitted says that its disk may yet turn out to be an old one.
	Unadmitted bool  `json:",omitempty"`
	Err        error `json:"-"`
}

// AskReplicas asks the route's nodes, and then any others that they name. It also returns the
// status that knows most: the leader's, if there is one.
func (g *Groups) AskReplicas(ctx context.Context, r route.Route) (
	map[string]Word, multiraft.Status) {
	words := map[string]Word{}
	var best multiraft.Status
	for nodes := r.Nodes; len(nodes) > 0; {
		answers := make([]Word, len(nodes))
		work.Each(nodes, len(nodes), func(i int, node string) {
			ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
			defer cancel()
			word, err := callStatus.CallAround(ctx, g.Peers, node, r.Nodes, r.Group)
			answers[i], answers[i].Err = word, err
		})
		for i, w := range answers {
			words[nodes[i]] = w
			if w.Err == nil && (w.Term > best.Term || w.Term == best.Term && !best.Leading &&
				(w.Leading || w.Applied >= best.Applied)) {
				best = w.Status
			}
		}
		nodes = slices.DeleteFunc(best.Config.Nodes(), func(node string) bool {
			_, asked := words[node]
			return asked
		})
	}
	return words, best
}

// Tell informs nodes that a group is published, or gone for good, and returns how many have heard.
// The others find out through their janitors.
func Tell[Q any](ctx context.Context, g *Groups, m rpc.Method[Q, rpc.None], news Q,
	nodes []string) int {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	var heard atomic.Int64
	via := slices.IndexFunc(nodes, func(n string) bool { return n != g.Self.Name && !g.Down(n) })
	work.Each(nodes, len(nodes), func(_ int, node string) {
		var err error
		switch {
		case !g.Down(node):
			_, err = m.Call(ctx, g.Peers, node, news)
		case via < 0:
			return
		default: // it may be down only to us
			_, err = m.CallVia(ctx, g.Peers, nodes[via], node, news)
		}
		if err == nil || errors.Is(err, multiraft.ErrNoGroup) {
			heard.Add(1)
		}
	})
	return int(heard.Load())
}
