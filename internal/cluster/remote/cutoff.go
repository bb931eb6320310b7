package remote

import (
	"context"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/rpc"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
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
