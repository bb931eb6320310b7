package host

import (
	"context"

	"github.com/flotilla-db/flotilla/internal/multiraft"
)

// Seize is [multiraft.Engine.Seize].
func (h *Host) Seize(ctx context.Context, group uint64) (*multiraft.Proposer, error) {
	return ask(ctx, h, func(done func(*multiraft.Proposer, error)) { h.engine.Seize(group, done) },
		(*multiraft.Proposer).GiveBack)
}
