package status

import (
	"testing"

	"github.com/flotilla-db/flotilla/internal/cluster/survey"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
)

func TestANodeIsNotDrainedWhileACopyIsOnItsWay(t *testing.T) {
	for copies, want := range []string{NodeDrained, NodeDraining} {
		r := &survey.Report{Node: "n1"}
		r.Stats.Recovering = copies
		node := describeNode(topology.Node{Name: "n1", State: topology.Draining}, map[string]*survey.Report{"n1": r})
		if node.State != want {
			t.Errorf("with %d copies it is %s", copies, node.State)
		}
	}
}
