package activity

import (
	"context"

	"github.com/flotilla-db/flotilla/internal/cluster/rpc"
	"github.com/flotilla-db/flotilla/internal/cluster/tenants"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
)

const callEndTokens rpc.Method[tenants.End, rpc.None] = "end-tokens"

func (m *Monitor) endTokensHere(_ context.Context, e tenants.End) (rpc.None, error) {
	m.databases.EndTokens(e.Route.Group, e.Epoch, e.Deleted)
	return rpc.None{}, nil
}

// EndTokens has the calls undone that outlast a revocation or a deletion. It does not wait: those are reads of
// a state from before it, or writes that the revocation itself waits for.
func (m *Monitor) EndTokens(e tenants.End) {
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), nodePatience)
		defer cancel()
		work.Each(m.mayRun(), fanOut, func(_ int, node string) {
			_, _ = callEndTokens.CallAround(ctx, m.Peers, node, e.Route.Nodes, e) // or its calls end by their time limit
		})
	}()
}
