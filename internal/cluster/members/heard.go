package members

import (
	"context"
	"sync"

	"github.com/flotilla-db/flotilla/internal/cluster/rpc"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
)

const callHeard rpc.Method[[]string, map[string]uint64] = "heard"

// heard has the latest version of the topology that each node has shown this one, since this one started.
type heard struct {
	mu       sync.Mutex
	versions map[string]uint64
}

func (h *heard) note(node string, version uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.versions == nil {
		h.versions = map[string]uint64{}
	}
	h.versions[node] = max(h.versions[node], version)
}

func (h *heard) of(_ context.Context, nodes []string) (map[string]uint64, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	found := map[string]uint64{}
	for _, node := range nodes {
		found[node] = h.versions[node]
	}
	return found, nil
}

// LastVersions returns, for some silent nodes, the latest version that any of the witnesses knows each to have had.
func (m *Members) LastVersions(ctx context.Context, silent, witnesses []string) map[string]uint64 {
	var all heard
	work.Each(witnesses, 256, func(_ int, witness string) {
		versions, _ := callHeard.Call(ctx, m.Peers, witness, silent) // one that does not say vouches for nothing
		for node, version := range versions {
			all.note(node, version)
		}
	})
	return all.versions
}
