package rescue

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/proof"
	"github.com/flotilla-db/flotilla/internal/cluster/remote"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
)

// rebuild completes the successor of a shard that has been ended, from all that the remaining nodes hold
// and remember. A creation that they do not show yet cannot succeed any more: see [remote.Groups.Publish].
func (r *rescue) rebuild(ctx context.Context, old topology.Shard, next topology.System) error {
	draft, err := r.directory.Draft(ctx, old, next)
	if err != nil {
		return err
	}
	if err := draft.DoubtUsage(ctx, directory.DayOf(r.Wall())); err != nil {
		return err
	}
	listed, err := draft.Listed(ctx)
	if err != nil {
		return err
	}
	claims, err := r.claims(ctx, old)
	if err == nil {
		claims, err = r.withSaved(ctx, old, listed, claims)
	}
	if err != nil {
		return err
	}
	ranks, deleted := map[uint64]uint64{}, map[uint64]bool{}
	for _, e := range listed {
		ranks[e.Group] = e.NodesAt
	}
	for _, c := range claims {
		ranks[c.Group], deleted[c.Group] = max(ranks[c.Group], c.NodesAt), c.Tombstone != nil
	}
	// After the copies, since a node remembers a deletion before it destroys its replica.
	remembered, err := r.janitor.Recall(ctx, r.roll.Answering(), slices.Collect(maps.Keys(ranks)))
	if err != nil {
		return err
	}
	for _, d := range remembered {
		deleted[d.Group] = deleted[d.Group] || !proof.Outlived(ranks[d.Group], d.Rescues)
	}
	return draft.Complete(ctx, listed, claims, deleted)
}

// claims returns the groups with a name in a shard of which some node has a copy that has been in use.
func (r *rescue) claims(ctx context.Context, s topology.Shard) (claims []directory.Claim, _ error) {
	nodes := r.roll.Answering()
	inv := r.groups.Inventory(r.members.View(), remote.Selection{From: s.From, To: s.To})
	if inv.Ask(ctx, nodes); len(inv.Answering()) < len(nodes) {
		return nil, fmt.Errorf("of %d nodes, only %d have said what they hold", len(nodes), len(inv.Answering()))
	}
	aside, err := r.gather(ctx, nodes, gathering{From: s.From, To: s.To})
	if err != nil {
		return nil, err
	}
	for _, a := range aside {
		if len(a.Config.Members) > 0 { // else it has no log, and nothing but a name
			inv.Copies[a.Group] = append(inv.Copies[a.Group], a.Copy)
		}
	}
	for group := range inv.Copies {
		if st := inv.Standing(group, nil); st.Published() {
			c := directory.Claim{Origin: st.Config.Settings.Origin.Group, Tombstone: st.Tombstone()}
			c.Entry = directory.Entry{
				Name: st.Config.Name, Group: group, Nodes: remote.NodesOf(st.Config), NodesAt: proof.Rank(st.Config),
				NotBefore: st.Config.Settings.NotBefore, Serial: st.Config.Settings.Serial,
			}
			claims = append(claims, c)
		}
	}
	return claims, nil
}
