package status

import (
	"slices"

	"github.com/flotilla-db/flotilla/internal/cluster/topology"
)

// Cell is one cell, and the names that belong in it.
type Cell struct {
	Cell int `json:"cell"`
	// Share is the part of all names that it has, and FairShare the part that it should have.
	Share     float64 `json:"share"`
	FairShare float64 `json:"fair_share"`
	// Weight is what each of its nodes counts for. Pressure is easy, tight or pressed.
	Weight   float64 `json:"weight"`
	Pressure string  `json:"pressure"`
	// Moved are the names that operators have moved to it.
	Moved []string `json:"moved"`
	// Nodes maps its members' names to where clients reach them.
	Nodes map[string]string `json:"nodes"`
	// Ranges are of the low 32 bits of a name's XXH3.
	Ranges []topology.Range `json:"ranges"`
}

// Cells returns the cells in order, from this node's topology. It asks nobody.
func (st *Status) Cells() ([]Cell, error) {
	if err := st.members.Check(); err != nil {
		return nil, err
	}
	v := st.members.View()
	var cells []Cell
	for _, cell := range v.Cells() {
		share := v.Shares[cell]
		c := Cell{
			Cell: cell, Share: share.Has, FairShare: share.Fair, Nodes: map[string]string{},
			Ranges: append([]topology.Range{}, share.Ranges...), Moved: []string{},
			Weight: v.TuningOf(cell).Weight, Pressure: v.TuningOf(cell).Pressure.String(),
		}
		for name, to := range v.Pins {
			if to == cell {
				c.Moved = append(c.Moved, name)
			}
		}
		slices.Sort(c.Moved)
		for _, n := range v.Cell(cell) {
			c.Nodes[n.Name] = n.HTTP
		}
		cells = append(cells, c)
	}
	return cells, nil
}
