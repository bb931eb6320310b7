package host

import (
	"context"

	"github.com/flotilla-db/flotilla/internal/commit"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

// Committed is [multiraft.Engine.Committed] for every replica.
func (h *Host) Committed() []multiraft.Committed { return list(h, h.groupIDs(), h.engine.Committed) }

// Tap is [multiraft.Engine.Tap]. It does not wait.
func (h *Host) Tap(buffer *commit.Buffer) { h.post(func() { h.engine.Tap(buffer) }) }

// PinCommitted is [multiraft.Engine.PinCommitted].
func (h *Host) PinCommitted(ctx context.Context, group uint64) (multiraft.Pinned, error) {
	return ask(ctx, h, func(done func(multiraft.Pinned, error)) {
		done(h.engine.PinCommitted(group))
	}, multiraft.Pinned.Close)
}

// ReadChanges is [multiraft.Engine.ReadChanges].
func (h *Host) ReadChanges(ctx context.Context, group, after uint64, most int) (*commit.Run, error) {
	return ask(ctx, h, func(done func(*commit.Run, error)) {
		h.engine.ReadChanges(group, after, most, done)
	}, nil)
}

// Retain is that of the [multiraft.Retainer]. It does not wait.
func (h *Host) Retain(r commit.Retention) { h.post(func() { h.engine.Retainer().Retain(r) }) }

// Release is that of the [multiraft.Retainer], with an index for each group. It does not wait, and keeps the map.
func (h *Host) Release(indexes map[uint64]uint64) {
	h.post(func() {
		for group, index := range indexes {
			h.engine.Retainer().Release(group, index)
		}
	})
}

// LastState is [multiraft.Engine.LastState].
func (h *Host) LastState(ctx context.Context, group uint64) (multiraft.Committed, error) {
	return ask(ctx, h, func(done func(multiraft.Committed, error)) { done(h.engine.LastState(group)) }, nil)
}
