package sharding

import (
	"context"
	"slices"

	"github.com/flotilla-db/flotilla/internal/cluster/members"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
)

// mendZones exchanges nodes between cells whose members all answer. One that is short of a node needs the rest.
func (b *Balancer) mendZones(ctx context.Context) error {
	v := b.members.View()
	var asked, silent []int
	for {
		changed := v.Clone().MendZones(silent)
		if len(changed) == 0 {
			return nil
		}
		unasked := slices.DeleteFunc(changed, func(cell int) bool { return slices.Contains(asked, cell) })
		if len(unasked) == 0 {
			break
		}
		whole := make([]bool, len(unasked))
		work.Each(unasked, splitsAtOnce, func(i, cell int) {
			reports := b.survey.ReportsOf(ctx, cell, nil)
			whole[i] = !slices.ContainsFunc(v.Cell(cell), func(n topology.Node) bool {
				return n.State == topology.Active && reports[n.Name] == nil
			})
		})
		for i, cell := range unasked {
			if asked = append(asked, cell); !whole[i] {
				silent = append(silent, cell)
			}
		}
	}
	var changed []int
	err := b.members.Amend(ctx, func(t *topology.Topology) error {
		if !slices.Equal(t.Nodes, v.Nodes) {
			return members.ErrOvertaken
		}
		changed = t.MendZones(silent)
		return nil
	})
	if err == nil {
		b.Log.Info("nodes are changing cells, so that each can lose a zone", "cells", changed)
	}
	return err
}
