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
func (m *Members) Upgrade(ctx context.Context) (Upgraded, error) {
	if err := m.Check(); err != nil {
		return Upgraded{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, 3*env.Patience)
	defer cancel()
	asked, newest, err := m.askVersions(ctx)
	if err != nil {
		return Upgraded{}, err
	}
	target := slices.Min(newest)
	if target <= asked.ClusterVersion && target < slices.Max(newest) {
		return Upgraded{}, behind(asked, newest, asked.ClusterVersion)
	}
	err = m.raise(ctx, asked, target)
	return Upgraded{asked.ClusterVersion, m.View().ClusterVersion}, err
}

// askVersions is step 1. It returns the latest view, and the newest version that each of its members reads.
func (m *Members) askVersions(ctx context.Context) (*View, []format.Version, error) {
	if _, err := m.ReadRoot(ctx); err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, env.Patience)
	defer cancel()
	asked := m.View()
	nodes := topology.Names(asked.Members())
	newest := make([]format.Version, len(nodes))
	return asked, newest, work.Parallel(nodes, 64, func(i int, node string) error {
		reads, err := callReads.Call(ctx, m.Peers, node, rpc.None{})
		if newest[i] = reads.Newest; err != nil {
			return fmt.Errorf("%w: every node must say what it reads, so start or remove %s: %v",
				outcome.ErrNotApplied, node, err)
		}
		return nil
	})
}

// behind names the members that read nothing newer than a version.
func behind(asked *View, newest []format.Version, version format.Version) error {
	var names []string
	for i, n := range asked.Members() {
		if newest[i] <= version {
			names = append(names, n.Name)
		}
	}
	return fmt.Errorf("%w: the build at %s reads nothing newer than version %d; replace it first",
		outcome.ErrRefused, strings.Join(names, ", "), version)
}

// raise takes steps 2 and 3.
func (m *Members) raise(ctx context.Context, asked *View, target format.Version) error {
	if err := m.Amend(ctx, func(t *topology.Topology) error {
		if !slices.EqualFunc(t.Members(), asked.Members(),
			func(a, b topology.Node) bool { return a.Name == b.Name && a.Joined == b.Joined }) {
			return fmt.Errorf("%w: a node has joined or left meanwhile", outcome.ErrNotApplied)
		}
		t.ClusterVersion = max(t.ClusterVersion, target)
		return nil
	}); err != nil {
		return err
	}
	v := m.View()
	return work.Parallel(topology.Names(asked.Members()), 64, func(_ int, node string) error {
		if _, err := callRecord.Call(ctx, m.Peers, node, offer{Node: m.Self.Name, Version: v.Version}); err != nil {
			return fmt.Errorf("%w: the cluster is at version %d, but %s may not have recorded that: %v",
				outcome.ErrUnknown, v.ClusterVersion, node, err)
		}
		return nil
	})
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
