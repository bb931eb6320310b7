package directory

import (
	"sync/atomic"
	"testing"

	"github.com/flotilla-db/flotilla/internal/cluster/topology"
)

// A lateNode gets the next topology once it is told that its own is outdated.
type lateNode struct {
	*node
	next *topology.Topology
	told atomic.Bool
}

func (n *lateNode) Outdated() { n.told.Store(true) }

func (n *lateNode) Topology() *topology.Topology {
	if n.told.Load() {
		return n.next
	}
	return n.top
}

func TestAShardThatHasJustSplitIsNotSilent(t *testing.T) {
	n := start(t)
	names, heir := n.fill(), n.found()
	n.top.Hand(halve(n.top.Shards[0]), topology.System{Group: heir})
	must(0, n.CopyToHeir(t.Context(), n.top.Shards[0]))
	late := &lateNode{node: n, next: n.top.Clone()}
	late.next.Inherit(heir)
	entries, _, silent, err := New(late).ListAvailable(t.Context(), "", len(names))
	if len(entries) != len(names) || len(silent) > 0 || err != nil {
		t.Errorf("it lists %d of %d, and %v are silent: %v", len(entries), len(names), silent, err)
	}
}
