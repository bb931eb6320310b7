package status

import (
	"testing"

	"github.com/flotilla-db/flotilla/internal/cluster/survey"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
)

func TestANodeIsNotDrainedWhileGroupsCountOnItsVolume(t *testing.T) {
	const volume, blank = 1, 2
	n := topology.Node{Name: "n5", State: topology.Draining}
	mate := &survey.Report{}
	reports := map[string]*survey.Report{"n1": mate, "n5": {Node: "n5", Incarnation: blank}}
	mate.Stats.Named = map[string][]uint64{"n5": {volume}}
	if got := describeNode(n, reports).State; got != NodeDraining {
		t.Errorf("without its volume it is %s", got)
	}
	mate.Stats.Named = nil
	if got := describeNode(n, reports).State; got != NodeDrained {
		t.Errorf("once they have gone on without it, it is %s", got)
	}
}
