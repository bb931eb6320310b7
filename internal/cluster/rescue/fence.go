package rescue

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/outcome"
	"github.com/flotilla-db/flotilla/internal/cluster/rpc"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

// A node answers clients only with the help of its keepers. Once enough of those refuse a lost disk, it is
// fenced: it can never answer again, even if it runs beside other lost ones. If too many of its keepers are
// lost with it, nothing can stop them but the operator, whose word for that must come before any is given up.

// LostAreOff is that word: the nodes that are named as lost are switched off.
const LostAreOff = WithoutBackup + 1

// requireFence refuses to go on without nodes that could go on too. While one near them is silent, none is given up.
func (r *rescue) requireFence(ctx context.Context) error {
	v := r.members.View()
	fresh := slices.DeleteFunc(slices.Clone(r.lost), v.GivenUp)
	if len(fresh) == 0 || len(r.silentNear(nil)) > 0 {
		return nil
	}
	ids := distinct(slices.Clone(r.roll.Identities))
	disks := make([]multiraft.PeerDisk, len(ids))
	for i, id := range ids {
		disks[i] = multiraft.PeerDisk(id)
	}
	open := unfenced(fresh, len(r.lost), ids, refusals(ctx, r.Peers, callForesee, r.roll.Answering(), disks))
	if open == "" {
		return nil
	}
	return fmt.Errorf("%w: too few nodes are left to fence %s. If those machines still run, as behind a cut, they "+
		"would go on acknowledging writes, which are then lost. Nothing was changed: switch them off, "+
		"and add --lost-are-off", outcome.ErrRefused, open)
}

// Unfenced warns of those among some lost nodes that have been given up, and are not shown to be fenced.
// It is empty if there are none.
func (op *Operator) Unfenced(ctx context.Context, lost []string) string {
	v := op.members.View()
	disks := slices.DeleteFunc(slices.Clone(v.Disowned), func(id topology.Identity) bool {
		return !slices.Contains(lost, id.Node)
	})
	left := slices.DeleteFunc(topology.Names(v.Members()), v.GivenUp)
	givenUp := slices.DeleteFunc(slices.Clone(lost), func(node string) bool { return !v.GivenUp(node) })
	open := unfenced(givenUp, len(lost), disks, refusals(ctx, op.Peers, callFence, left, disks))
	if open == "" {
		return ""
	}
	return fmt.Sprintf("Could not fence %s: too few nodes are left to refuse them. Keep those machines "+
		"switched off. If they run where they reach no other node of their cell, they can serve old data, and "+
		"acknowledge writes which are then set aside.", open)
}

// unfenced names those of some nodes whose disks the refusals do not fence, if so many are lost at once.
func unfenced(nodes []string, lost int, disks []topology.Identity, refusals [][]multiraft.Refusal) string {
	return strings.Join(slices.DeleteFunc(slices.Sorted(slices.Values(nodes)), func(node string) (fenced bool) {
		for i, id := range disks {
			// No node has the list of a disk that it has not heard since there are keepers, or at all.
			known := slices.ContainsFunc(refusals[i], func(r multiraft.Refusal) bool { return r.Keepers != nil })
			if id.Node == node && known {
				if fenced = multiraft.Fenced(refusals[i], lost); !fenced {
					break
				}
			}
		}
		return fenced
	}), ", ")
}

// refusals returns, for each of some disks, the word of those nodes that answer a call.
func refusals[Disk any](ctx context.Context, peers *rpc.Peers, call rpc.Method[[]Disk, []multiraft.Refusal],
	nodes []string, disks []Disk) [][]multiraft.Refusal {
	all := make([][]multiraft.Refusal, len(disks))
	if len(disks) == 0 {
		return all
	}
	ctx, cancel := context.WithTimeout(ctx, env.Patience)
	defer cancel()
	var mu sync.Mutex
	work.Each(nodes, 64, func(_ int, node string) {
		refusals, _ := call.Call(ctx, peers, node, disks) // one that is silent refuses nothing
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
