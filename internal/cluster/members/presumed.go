package members

import (
	"cmp"
	"context"
	"errors"

	"github.com/flotilla-db/flotilla/internal/cluster/record"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
)

// A blank node is let in as the member of its name without the root, which may have no majority until it is back.
// If that name had been removed, unknown to all whom it could ask, it should have joined as a new node.

// ErrJoinAnew ends the life of a node that has found that out. Its next one is blank again.
var ErrJoinAnew = errors.New("this node was taken for an earlier one of its name, which has been removed")

// Presume marks this node as such a one, until it has read the root. It must precede Enter or Restore.
func (m *Members) Presume(presumed bool) { m.presumed.Store(presumed) }

// confirmMembership reports whether the root has listed this node since it was blank.
func (m *Members) confirmMembership(ctx context.Context) bool {
	if m.presumed.Load() && m.Served() && m.refresh(ctx) && !m.View().Removed() {
		m.presumed.Store(false)
		m.presumed.Store(m.save() != nil)
	}
	return !m.presumed.Load()
}

// Depart follows [ErrRemoved], once Run has returned. It returns that again, or [ErrJoinAnew].
func (m *Members) Depart() error {
	held, listed := m.Host.Stats(), m.View().Node(m.Self.Name)
	if !m.presumed.Load() || held.Replicas+held.SetAside > 0 || m.Host.Err() != nil ||
		listed == nil || listed.State != topology.Removed {
		return ErrRemoved
	}
	return cmp.Or(m.FS.RemoveAll(record.File), ErrJoinAnew)
}
