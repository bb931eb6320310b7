package migrate

import (
	"context"

	"github.com/flotilla-db/flotilla/internal/cluster/health"
)

// Failed returns the migrations in force that a database has refused, or that their trial has
// paused. Either keeps later migrations from some databases until an operator acts.
func (m *Migrator) Failed(ctx context.Context) (failed []health.Migration, _ error) {
	c, err := m.store.read(ctx)
	if err != nil {
		return nil, err
	}
	statuses, err := m.statuses(ctx, c, c.history)
	if err != nil {
		return nil, err
	}
	for i, s := range statuses {
		if stopped := c.history[i].stage == paused && s.Only == 0; stopped || s.refusedBy > 0 {
			failed = append(failed, health.Migration{Name: s.Name, RefusedBy: s.refusedBy, Paused: stopped})
		}
	}
	return failed, nil
}
