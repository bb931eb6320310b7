package elastic

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/test/harness"
)

func TestAnOperatorPlacesANodeNamesAndADatabase(t *testing.T) {
	t.Parallel()
	f := startFleet(t, harness.Options{Nodes: 10}, 12)
	via := f.Nodes[0]
	stop := f.write(f.databases, f.Nodes, 50*time.Millisecond)
	says := func(line string, code int, want ...string) {
		t.Helper()
		f.Eventually(line, func() error { return f.command(via, line, code, want...) })
	}
	cs, err := f.cells()
	f.must(err)
	moved := f.databases[0]
	rest := cs.of(moved).Cell
	own := 3 - rest

	says("db move "+moved+" --cell 7", 1, "there is no cell 7")
	says("db move nobody --cell 1", 1, "nobody")
	says("db move "+moved, 2, "--cell")
	says("cell weight 1 heavy", 2, "heavy")
	f.expect(via.Admin(http.MethodPost, "/v1/cells/1/weight", map[string]int{"weight": -1}, nil), http.StatusBadRequest, "weight")
	says(fmt.Sprint("db move --json ", moved, " --cell ", own), 0, fmt.Sprint(`"cell": `, own))
	says(fmt.Sprint("cell weight --json ", own, " 0"), 0, `"weight": 0`)
	says(fmt.Sprint("cell weight ", rest, " 0"), 1, "no other cell")
	joiner := f.Join("--cell", "2") // left alone, it would join the first

	f.awaitStatus("one database has a cell to itself", func(s status) error {
		if cell := s.node(joiner.Name).Cell; cell != 2 {
			return fmt.Errorf("the new node is in cell %d", cell)
		}
		return forEach(f.databases, func(name string) error {
			cell, err := f.cellOf(s, name)
			if err == nil && (cell == own) != (name == moved) {
				return fmt.Errorf("%s is in cell %d", name, cell)
			}
			return err
		})
	})
	says("cell list", 0, moved)
	stop()
	f.audit()
}
