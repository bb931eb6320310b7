package remote

import (
	"context"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/rpc"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/route"
)

const (
	// clockPatience bounds the wait for another node's time.
	clockPatience = time.Second
	// maxSkew is how far a node's clock may be from another's without a warning.
	maxSkew = time.Second
)

// NextCutoff returns a cut-off above old, and no earlier than the clock of this node or of any of
// nodes that answers. A wrong clock thus refuses too many tokens rather than too few.
func (g *Groups) NextCutoff(ctx context.Context, old int64, nodes []string) int64 {
	ctx, cancel := context.WithTimeout(ctx, clockPatience)
	defer cancel()
	began := time.Now()
	clocks := make([]int64, len(nodes))
	work.Each(nodes, len(nodes), func(i int, node string) {
		if node == g.Self.Name || g.Down(node) {
			return
		}
		clock, err := callClock.Call(ctx, g.Peers, node, rpc.None{})
		if err != nil {
			return
		}
		clocks[i] = clock
		if at := time.UnixMicro(clock); time.Until(at) > maxSkew || began.Sub(at) > maxSkew {
			g.Log.Warn("clocks disagree, so new tokens may be refused; check the time service",
				"peer", node, "ahead", time.Until(at).Round(time.Millisecond))
		}
	})
	return slices.Max(append(clocks, old+1, time.Now().UnixMicro()))
}

type cutoff struct {
	Group     uint64
	NotBefore int64
}

// RaiseCutoff has a group refuse the tokens issued before a moment. It never lowers the cut-off.
func (g *Groups) RaiseCutoff(ctx context.Context, r route.Route, notBefore int64) error {
	_, _, err := AtLeader(ctx, g, r, callCutoff, cutoff{r.Group, notBefore})
	return err
}

func (g *Groups) raiseCutoffHere(ctx context.Context, c cutoff) (rpc.None, error) {
	return rpc.None{}, g.Host.Configure(ctx, c.Group, func(s *multiraft.Settings) {
		s.NotBefore = max(s.NotBefore, c.NotBefore)
	})
}
