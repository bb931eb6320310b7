package rescue

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

// A node answers clients only with the help of its keepers. Once enough of those refuse a lost disk, it is
// fenced: it can never answer again, even if it runs beside other lost ones. If too many of its keepers are
// lost with it, nothing can stop them, and the operator must be told.

// Unfenced warns of those among some lost nodes that have been given up, and are not shown to be fenced.
// It is empty if there are none.
func (op *Operator) Unfenced(ctx context.Context, lost []string) string {
	v := op.members.View()
	disks := slices.DeleteFunc(slices.Clone(v.Disowned), func(id topology.Identity) bool {
		return !slices.Contains(lost, id.Node)
	})
	refusals := op.refusals(ctx, slices.DeleteFunc(topology.Names(v.Members()), v.GivenUp), disks)
	open := slices.DeleteFunc(slices.Sorted(slices.Values(lost)), func(node string) bool {
		fenced := false
		for i, id := range disks {
			// No node has the list of a disk that it has not heard since this release, or at all.
			known := slices.ContainsFunc(refusals[i], func(r multiraft.Refusal) bool { return r.Keepers != nil })
			if id.Node == node && known {
				if fenced = multiraft.Fenced(refusals[i], len(lost)); !fenced {
					break
				}
			}
		}
		return fenced || !v.GivenUp(node)
	})
	if len(open) == 0 {
		return ""
	}
	return fmt.Sprintf("Could not fence %s: too few nodes are left to refuse them. Keep those machines "+
		"switched off. If they run where they reach no other node of their cell, they can serve old data, and "+
		"acknowledge writes which are then set aside.", strings.Join(open, ", "))
}

// refusals returns, for each of some disks that have been given up, the word of those nodes that answer.
func (op *Operator) refusals(ctx context.Context, nodes []string, disks []topology.Identity) [][]multiraft.Refusal {
	all := make([][]multiraft.Refusal, len(disks))
	if len(disks) == 0 {
		return all
	}
	ctx, cancel := context.WithTimeout(ctx, env.Patience)
	defer cancel()
	var mu sync.Mutex
	work.Each(nodes, 64, func(_ int, node string) {
		refusals, _ := callFence.Call(ctx, op.Peers, node, disks) // one that is silent refuses nothing
		mu.Lock()
		defer mu.Unlock()
		for i, r := range refusals {
			all[i] = append(all[i], r)
		}
	})
	return all
}

func (op *Operator) fenceHere(ctx context.Context, disks []topology.Identity) ([]multiraft.Refusal, error) {
	refusals := make([]multiraft.Refusal, len(disks))
	return refusals, work.Parallel(disks, 64, func(i int, id topology.Identity) (err error) {
		refusals[i], err = op.Host.Fence(ctx, multiraft.PeerDisk(id))
		return err
	})
}
