package members

import (
	"context"
	"errors"
	"path"
	"slices"
	"strconv"

	"github.com/flotilla-db/flotilla/internal/cluster/rpc"
	"github.com/flotilla-db/flotilla/internal/disk"
)

// A node that starts may lack a version that it once recorded, since its disk may have been emptied or restored.

const (
	callInformed  rpc.Method[rpc.None, bool] = "informed"
	callRemembers rpc.Method[rpc.None, bool] = "remembers"

	// InformedDisks has an empty file for each identity under which the node has been informed, and has recorded what
	// it learned.
	InformedDisks = "tmp/informed"
)

// Informed reports whether a node, which may be this one, has read the root since it started, or pulled from half
// of its cell that had.
func (m *Members) Informed(ctx context.Context, node string) bool {
	informed, err := callInformed.Call(ctx, m.Peers, node, rpc.None{})
	return informed && err == nil
}

// NoteInformed follows such a pull. So a cell can restart one by one while the root is away.
func (m *Members) NoteInformed() {
	if !m.informed.Swap(true) {
		m.wake.Ring()
	}
}

// Remembers reports whether a node was informed before its start, on a disk that has since passed its keepers' check.
// An emptied or retired one has another identity, and a restored one does not pass.
func (m *Members) Remembers(ctx context.Context, node string) bool {
	remembers, err := callRemembers.Call(ctx, m.Peers, node, rpc.None{})
	return remembers && err == nil
}

func (m *Members) serveInformed() {
	callInformed.Handle(m.Peers, func(context.Context, rpc.None) (bool, error) { return m.informed.Load(), nil })
	callRemembers.Handle(m.Peers, func(context.Context, rpc.None) (bool, error) {
		return !m.presumed.Load() && m.wasInformed() && m.Host.Stats().Checked, nil
	})
}

func (m *Members) diskName() string { return strconv.FormatUint(m.Host.Incarnation(), 16) }

func (m *Members) wasInformed() bool {
	names, _ := m.FS.List(InformedDisks)
	return slices.Contains(names, m.diskName())
}

// markInformed syncs, so that a cell serves after a power cut while the root is away.
func (m *Members) markInformed() error {
	if m.wasInformed() {
		return nil
	}
	if err := m.FS.MkdirAll(InformedDisks); err != nil {
		return err
	}
	f, err := m.FS.Open(path.Join(InformedDisks, m.diskName()), disk.Create)
	if err != nil {
		return err
	}
	return errors.Join(f.Close(), m.FS.SyncDir(InformedDisks), m.FS.SyncDir(path.Dir(InformedDisks)), m.FS.SyncDir("."))
}
