package directory

import (
	"testing"

	"github.com/flotilla-db/flotilla/internal/cluster/topology"
)

func TestAShardThatHasJustSplitIsNotSilent(t *testing.T) {
	n := start(t)
	names, heir := n.fill(), n.found()
	n.top.Hand(halve(n.top.Shards[0]), topology.System{Group: heir})
	must(0, n.CopyToHeir(t.Context(), n.top.Shards[0]))
	n.outdated = func() { n.top.Inherit(heir) }
	entries, _, silent, err := n.ListAvailable(t.Context(), "", len(names))
	if len(entries) != len(names) || len(silent) > 0 || err != nil {
		t.Errorf("it lists %d of %d, and %v are silent: %v", len(entries), len(names), silent, err)
	}
}
