package healing

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/local"
	"github.com/flotilla-db/flotilla/test/harness"
)

// One client posts to the databases of two cells, of which one dies. -dead-rate sets the rate of that.
func TestADeadCellHoldsUpNoOther(t *testing.T) {
	if !*full {
		t.Skip("it only measures, and needs -full")
	}
	const cellSize, rate, length = 5, 1500, 30 * time.Second
	tr := newTrial(t, 2*cellSize, cellSize)
	var answer struct {
		Cells []struct{ Nodes map[string]string }
	}
	must(t, tr.Nodes[0].Admin(http.MethodGet, "/v1/cells", nil, &answer))
	isDoomed := func(node string) bool { _, ok := answer.Cells[0].Nodes[node]; return ok }
	doomed := slices.DeleteFunc(slices.Clone(tr.Nodes), func(n *harness.Node) bool { return !isDoomed(n.Name) })
	for i, n := range slices.DeleteFunc(slices.Clone(tr.Nodes), func(n *harness.Node) bool { return isDoomed(n.Name) }) {
		must(t, local.Pin(n.PID(), allCPUs[i:i+1]))
	}

	both := *postings
	both.databases.full = 400
	all, ofDoomed := tr.add(&both), both
	ofDoomed.name = "dead cell"
	others, dead := &stream{load: &both}, &stream{load: &ofDoomed}
	tr.streams = []*stream{others, dead}
	for i, name := range all.names {
		d, err := tr.Nodes[0].Describe(name)
		must(t, err)
		s := others
		if isDoomed(d.Replicas[0].Node) {
			s = dead
		}
		s.names, s.dbs = append(s.names, name), append(s.dbs, all.dbs[i])
	}
	t.Run("down", func(t *testing.T) {
		defer others.offer(rate, len(others.dbs))()
		defer dead.offer(*deadRate, len(dead.dbs))()
		v := observe(t, tr, tr.streams, 20*time.Second, func() {
			harness.Kill(doomed...)
			time.Sleep(length)
			for _, n := range doomed {
				n.Start()
			}
		})
		v.ofFlood()
		awaitHealing(t, tr, tr.streams)
	})
	tr.audit()
}
