package feeds

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/outcome"
	"github.com/flotilla-db/flotilla/internal/cluster/rpc"
	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/database/feed"
	"github.com/flotilla-db/flotilla/internal/format"
	"github.com/flotilla-db/flotilla/internal/route"
)

// callTell has a node pass its topology on to one of its cell. It answers false if it takes that one for down.
const callTell rpc.Method[string, bool] = "feed-tell"

// callSettle has a node wait for the transactions that it has open.
const callSettle rpc.Method[rpc.None, rpc.None] = "feed-settle"

const (
	// clearAtOnce is how many databases a node wakes at a time, to delete their feeds.
	clearAtOnce = 16
	// settlePatience outlasts a transaction that sits idle.
	settlePatience = 20 * time.Second
)

// SetAll gives a setting to all databases, present and future. It succeeds only once every node that can lead has that,
// no transaction goes by the last, and if it is off, every feed is deleted. An idle database takes it with its next commit or read.
func (f *Feeds) SetAll(ctx context.Context, s feed.Setting) error {
	if err := f.refresh(ctx, s); err != nil {
		return err
	}
	err := f.members.Amend(ctx, func(t *topology.Topology) error {
		// Databases keep their editions through a recovery or a rescue of the root, which takes the count back.
		if s.Edition = max(t.Feed.Edition+1, f.Wall().UnixMicro()); t.Allows(format.Fifth) {
			s.Cleared = t.Feed.LastOff()
		}
		t.Feed = s
		return nil
	})
	if err != nil {
		return err
	}
	ctx = context.WithoutCancel(ctx) // a caller that leaves must not leave the work half done
	if err = f.spread(ctx); err == nil {
		err = f.settle(ctx)
	}
	if !s.On {
		err = cmp.Or(f.clearAll(ctx), err)
	}
	if err != nil {
		return fmt.Errorf("%w: the setting is made, but %v; repeat this later", outcome.ErrUnknown, err)
	}
	return nil
}

// spread tells all nodes of this one's topology. One of each cell may be left that none of its mates hears: that has no majority.
func (f *Feeds) spread(ctx context.Context) error {
	nodes := f.present()
	told := make([]bool, len(nodes))
	work.Each(nodes, fanOut, func(i int, n topology.Node) { told[i], _ = f.tellHere(ctx, n.Name) })
	var unaware []string
	for i, n := range nodes {
		if told[i] {
			continue
		}
		reached, unheard := false, true
		for k, mate := range nodes {
			if k == i || mate.Cell != n.Cell || reached {
				continue
			} else if !told[k] {
				unheard = false
				continue
			}
			asking, cancel := context.WithTimeout(ctx, env.Patience)
			var err error
			reached, err = callTell.Call(asking, f.Peers, mate.Name, n.Name)
			cancel()
			unheard = unheard && err == nil
		}
		if !reached && !unheard {
			unaware = append(unaware, n.Name)
		}
	}
	if unaware != nil {
		return fmt.Errorf("the nodes %v have not heard of it, and may still go by the last one", unaware)
	}
	return nil
}

func (f *Feeds) tellHere(ctx context.Context, node string) (told bool, _ error) {
	if err := f.members.Check(); err != nil || f.Down(node) {
		return false, err
	}
	err := f.members.Spread(ctx, []string{node})
	if err != nil && f.Down(node) { // it has only just died
		return false, nil
	}
	return err == nil, err
}

// settle waits for the transactions that have begun under an earlier setting, and go by that.
func (f *Feeds) settle(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, settlePatience+nodePatience)
	defer cancel()
	return work.Parallel(f.present(), fanOut, func(_ int, n topology.Node) error {
		_, err := askAround(ctx, f, callSettle, n, rpc.None{})
		if errors.Is(err, rpc.ErrUnreachable) { // it leads nothing, as spread has found, or is of release 0.2 and cannot wait
			return nil
		}
		return err
	})
}

// settleHere takes each busy database's write lock once.
func (f *Feeds) settleHere(ctx context.Context, _ rpc.None) (rpc.None, error) {
	ctx, cancel := context.WithTimeout(ctx, settlePatience)
	defer cancel()
	busy := map[uint64]bool{}
	for _, a := range f.running.Activities(0) {
		busy[a.Group] = true
	}
	return rpc.None{}, work.Parallel(slices.Collect(maps.Keys(busy)), maxAwaits, func(_ int, group uint64) error {
		s, held := f.Host.Status(group)
		if !held || !s.Leading || s.Config.Deleted || s.Config.System() {
			return nil
		}
		r := route.Route{Group: group, Nodes: s.Config.Nodes()}
		if err := systemsql.Retry(ctx, func() error { return f.order(ctx, s.Config.Name, r, feed.Order{}, "") }); err != nil {
			return fmt.Errorf("a transaction of %s may still go by the last one: %v", s.Config.Name, err)
		}
		return nil
	})
}

// present returns the members but for the lost. What only one of those has is lost with it, so its silence hides nothing.
func (f *Feeds) present() []topology.Node {
	return slices.DeleteFunc(slices.Clone(f.members.View().Members()), func(n topology.Node) bool { return n.Lost })
}

// clearAll reads each database's feed, which makes that follow the setting.
func (f *Feeds) clearAll(ctx context.Context) error {
	all, err := f.Changed(ctx, ctx, "", "")
	if err != nil {
		return err
	}
	var mu sync.Mutex
	var failed []string
	work.Each(all.Databases, clearAtOnce, func(_ int, d Version) {
		a, err := f.readOnce(ctx, Query{Name: d.Name})
		if a.Close(); err != nil && !errors.Is(err, outcome.ErrNotFound) {
			mu.Lock()
			defer mu.Unlock()
			failed = append(failed, d.Name)
		}
	})
	switch {
	case len(failed) > 0:
		return fmt.Errorf("%d databases do not answer and may still have their feeds, among them %s", len(failed), slices.Min(failed))
	case !all.Certain:
		return fmt.Errorf("%w, and some databases may still have their feeds", all.Silence())
	}
	return nil
}
