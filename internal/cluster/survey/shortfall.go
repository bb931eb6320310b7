package survey

import (
	"github.com/flotilla-db/flotilla/internal/cluster/members"
	"github.com/flotilla-db/flotilla/internal/cluster/placement"
)

// Shortfalls returns, for the nodes of some cells, how many bytes of each one's replicas would not
// fit on the others. The reports are answers to AskTally.
func Shortfalls(v *members.View, reports map[string]*Report, cells ...int) map[string]int64 {
	short := map[string]int64{}
	for _, cell := range cells {
		own := map[string]*Report{}
		var shares []placement.Share
		for _, n := range v.Cell(cell) {
			if r := reports[n.Name]; r != nil && r.Detail != nil {
				own[n.Name], shares = r, append(shares, r.Detail.Shares...)
			}
		}
		nodes := CellOf(v, cell, own)
		for _, n := range nodes {
			short[n.Name] = placement.Shortfall(nodes, shares, n.Name)
		}
	}
	return short
}
