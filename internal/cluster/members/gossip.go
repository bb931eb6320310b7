package members

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/rpc"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
)

// callGossip exchanges versions of the topology.
const callGossip rpc.Method[offer, uint64] = "gossip"

const (
	// gossipEvery is how often a node compares its version with that of another cell, if it has no news.
	gossipEvery    = 10 * time.Second
	gossipPatience = 2 * time.Second
)

func (m *Members) hearGossip(_ context.Context, o offer) (uint64, error) {
	if m.Offered(o.Node, o.Version); m.View() == nil {
		return 0, nil
	}
	return m.View().Version, nil
}

// gossip tells each new version to a node of another cell, and to this one's unless that is where it came from. A
// change of the cell's nodes is told even so, which shows the others that this node has it: see [Members.LastVersions].
func (m *Members) gossip(ctx context.Context) {
	var told uint64
	for m.news.Wait(ctx, gossipEvery+rand.N(gossipEvery/2)) {
		v := m.View()
		if v == nil || v.Removed() {
			continue
		}
		nodes := v.stranger()
		regrouped := slices.ContainsFunc(v.Cell(v.Self.Cell), func(n topology.Node) bool { return n.Changed > told })
		if regrouped || v.Version > max(told, m.fromMate.Load()) {
			nodes = append(nodes, slices.DeleteFunc(slices.Clone(v.Mates), m.Down)...)
		}
		told = v.Version
		for _, node := range nodes {
			go func() { // a silent node must not hold up the next version
				ctx, cancel := context.WithTimeout(ctx, gossipPatience)
				defer cancel()
				if version, err := callGossip.Call(ctx, m.Peers, node, offer{Node: m.Self.Name, Version: v.Version}); err == nil {
					m.Offered(node, version)
				}
			}()
		}
		work.Sleep(ctx, v.rest())
	}
}

// stranger draws a member of another cell, if there is one.
func (v *View) stranger() []string {
	first := rand.N(len(v.Nodes))
	for i := range v.Nodes {
		if n := &v.Nodes[(first+i)%len(v.Nodes)]; n.State != topology.Removed && n.Cell != v.Self.Cell {
			return []string{n.Name}
		}
	}
	return nil
}

// rest is the pause after a version. While a large cluster forms they come by the hundred, and a node
// takes and tells only a few a second.
func (v *View) rest() time.Duration { return time.Duration(len(v.Nodes)) * time.Millisecond }

// locality stands for all that a view says about this node's cell and the system databases there.
func (v *View) locality() string {
	b := fmt.Append(nil, v.Self, v.Cell(v.Self.Cell), len(v.Shares) > 1, v.Rescues, len(v.Disowned))
	if share := v.Shares[v.Self.Cell]; share != nil {
		b = fmt.Append(b, share.Ranges, share.Crowded())
	}
	for _, s := range v.Systems() {
		if s.Cell == v.Self.Cell || slices.Contains(s.Nodes, v.Self.Name) {
			b = fmt.Append(b, *s)
		}
	}
	return string(b)
}
