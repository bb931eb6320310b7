package members

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/outcome"
	"github.com/flotilla-db/flotilla/internal/cluster/rpc"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/format"
)

// The cluster's version is raised in three steps:
//
//  1. Every member says which versions it reads.
//  2. The newest that all read is committed, if the members are still the same. A node that cannot
//     read it is not let in from then on.
//  3. Every member records it, so that an older build refuses the directory before it opens anything.
//
// A node that was given an older build between 1 and 3 stops as soon as it sees the topology.

const (
	callReads  rpc.Method[rpc.None, format.Range] = "reads"
	callRecord rpc.Method[offer, rpc.None]        = "record"
)

// Upgraded has the cluster's version before and after [Members.Upgrade].
type Upgraded struct {
	Previous format.Version `json:"previous_version"`
	Current  format.Version `json:"cluster_version"`
}

func (m *Members) serveUpgrades() {
	callReads.Handle(m.Peers, func(context.Context, rpc.None) (format.Range, error) {
		return format.Readable(), nil
	})
	callRecord.Handle(m.Peers, func(ctx context.Context, o offer) (rpc.None, error) {
		if _, err := m.follow(ctx, o); err != nil {
			return rpc.None{}, err
		}
		return rpc.None{}, m.save()
	})
}

// Upgrade raises the cluster's version to the newest that every member reads. It is refused if only
// some read a newer one, and may be repeated.
func (m *Members) Upgrade(ctx context.Context) (u Upgraded, _ error) {
	if err := m.Check(); err != nil {
		return u, err
	}
	ctx, cancel := context.WithTimeout(ctx, 3*env.Patience)
	defer cancel()
	if _, err := m.ReadRoot(ctx); err != nil {
		return u, err
	}
	asked := m.View()
	nodes := topology.Names(asked.Members())
	target, err := m.newestCommon(ctx, nodes, asked.ClusterVersion)
	if err != nil {
		return u, err
	}
	if asked.ClusterVersion < format.Third && target >= format.Third {
		if err := m.Directory().NoteAllPastsUnknown(ctx); err != nil {
			return u, fmt.Errorf("%w: noting which databases have had no migration: %v", outcome.ErrNotApplied, err)
		}
	}
	if err := m.Amend(ctx, func(t *topology.Topology) error {
		if !slices.EqualFunc(t.Members(), asked.Members(),
			func(a, b topology.Node) bool { return a.Name == b.Name && a.Joined == b.Joined }) {
			return fmt.Errorf("%w: a node has joined or left meanwhile", outcome.ErrNotApplied)
		}
		t.ClusterVersion = max(t.ClusterVersion, target)
		return nil
	}); err != nil {
		return u, err
	}
	v := m.View()
	u = Upgraded{asked.ClusterVersion, v.ClusterVersion}
	return u, work.Parallel(nodes, 64, func(_ int, node string) error {
		if _, err := callRecord.Call(ctx, m.Peers, node, offer{Node: m.Self.Name, Version: v.Version}); err != nil {
			return fmt.Errorf("%w: the cluster is at version %d, but %s may not have recorded that: %v",
				outcome.ErrUnknown, v.ClusterVersion, node, err)
		}
		return nil
	})
}

// newestCommon asks some nodes for the newest version that they all read.
func (m *Members) newestCommon(ctx context.Context, nodes []string, active format.Version) (
	format.Version, error) {
	ctx, cancel := context.WithTimeout(ctx, env.Patience)
	defer cancel()
	newest := make([]format.Version, len(nodes))
	if err := work.Parallel(nodes, 64, func(i int, node string) error {
		reads, err := callReads.Call(ctx, m.Peers, node, rpc.None{})
		if newest[i] = reads.Newest; err != nil {
			return fmt.Errorf("%w: every node must say what it reads, so start or remove %s: %v",
				outcome.ErrNotApplied, node, err)
		}
		return nil
	}); err != nil {
		return 0, err
	}
	if common := slices.Min(newest); common > active || common == slices.Max(newest) {
		return common, nil
	}
	var behind []string
	for i, node := range nodes {
		if newest[i] <= active {
			behind = append(behind, node)
		}
	}
	return 0, fmt.Errorf("%w: the build at %s reads nothing newer than version %d; replace it first",
		outcome.ErrRefused, strings.Join(behind, ", "), active)
}

// decode reads the cluster's topology. One that this build does not know ends [Members.Run].
func (m *Members) decode(document []byte) (*topology.Topology, error) {
	t, err := topology.Decode(document)
	if errors.Is(err, topology.ErrFormat) {
		m.unreadable.Store(new(fmt.Errorf("the topology is %w: %w", disk.ErrUnknownFormat, err)))
		m.wake.Ring()
	}
	return t, err
}
