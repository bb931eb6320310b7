package sharding

import (
	"context"
	"errors"
	"fmt"

	"github.com/flotilla-db/flotilla/internal/cluster/outcome"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
)

// WeighCell gives a cell more or fewer names for each of its nodes than one of weight 1. The names follow later.
func (b *Balancer) WeighCell(ctx context.Context, cell int, weight float64) error {
	if weight != 0 && !(weight >= 1.0/topology.MaxWeight && weight <= topology.MaxWeight) {
		return fmt.Errorf("%w weight: it is 0, or from %v to %d", outcome.ErrInvalid, 1.0/topology.MaxWeight, topology.MaxWeight)
	}
	return b.amend(ctx, func(t *topology.Topology) error {
		if err := t.Weigh(cell, weight); !errors.Is(err, topology.ErrNoCell) {
			return refused(err)
		}
		return fmt.Errorf("cell %d %w", cell, outcome.ErrNotFound)
	})
}

// MoveToCell keeps a database's name in a cell from now on, or with zero lets it go with its range again.
// The database follows later, and serves meanwhile.
func (b *Balancer) MoveToCell(ctx context.Context, name string, cell int) error {
	if cell != 0 { // a name can be released after its database is gone
		if _, err := b.groups.Entry(ctx, name); err != nil {
			return err
		}
	}
	return b.amend(ctx, func(t *topology.Topology) error { return refused(t.Pin(name, cell)) })
}

func (b *Balancer) amend(ctx context.Context, edit func(*topology.Topology) error) error {
	if err := b.members.Check(); err != nil {
		return err
	}
	return b.members.Amend(ctx, edit)
}

func refused(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", outcome.ErrRefused, err)
}
