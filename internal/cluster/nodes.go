package cluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

// admit lists a node that asks to join, and returns the topology. A member that lost its disk is
// listed already, and needs no commit: it must be able to return while the root has no majority.
// The transport has turned it away if another node of its name is running.
func (c *Cluster) admit(ctx context.Context, n topology.Node) (json.RawMessage, error) {
	v := c.view()
	if v == nil {
		return nil, c.member()
	}
	old := v.Node(n.Name)
	member := old != nil && old.State != topology.Removed
	if member && c.listed(v.Topology, n) {
		return v.encoded, nil
	}
	err := c.amend(ctx, func(t *topology.Topology) error {
		if err := t.Join(n); err != nil {
			return fmt.Errorf("%w: %w", ErrRefused, err)
		}
		return nil
	})
	if err == nil && !member {
		c.log.Info("a node joined", "peer", n.Name, "cell", c.view().Node(n.Name).Cell)
	}
	return c.view().encoded, err
}

// Nodes returns every member, by name.
func (c *Cluster) Nodes(ctx context.Context) ([]Node, error) {
	v, reports, err := c.reportAll(ctx, nil)
	if err != nil {
		return nil, err
	}
	var nodes []Node
	for _, n := range v.Members() {
		nodes = append(nodes, describeNode(n, reports[n.Name]))
	}
	return nodes, nil
}

func describeNode(n topology.Node, r *report) Node {
	node := Node{Name: n.Name, Cell: n.Cell, Zone: n.Zone, HTTP: n.HTTP, Peer: n.Peer}
	switch {
	case r == nil:
		node.State = NodeDown
		return node
	case n.State != topology.Draining:
		node.State = NodeUp
	case r.Replicas+r.Systems > 0:
		node.State = NodeDraining
	default:
		node.State = NodeDrained
	}
	node.Replicas, node.Leaders = r.Replicas, r.Leaders
	return node
}

// inspect returns the members and the one of that name, from the root's latest topology.
func (c *Cluster) inspect(ctx context.Context, name string) ([]Node, Node, error) {
	if err := c.member(); err != nil {
		return nil, Node{}, err
	}
	reading, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	err := systemsql.Retry(reading, func() error { _, err := c.readRoot(reading); return err })
	if err != nil {
		return nil, Node{}, err
	}
	nodes, err := c.Nodes(ctx)
	if err != nil {
		return nil, Node{}, err
	}
	i := slices.IndexFunc(nodes, func(n Node) bool { return n.Name == name })
	if i < 0 {
		return nil, Node{}, fmt.Errorf("node %q %w", name, ErrNotFound)
	}
	return nodes, nodes[i], nil
}

// Drain starts to move a node's replicas away. [Cluster.Nodes] shows the progress.
func (c *Cluster) Drain(ctx context.Context, name string) error {
	nodes, node, err := c.inspect(ctx, name)
	if err != nil {
		return err
	}
	others := slices.DeleteFunc(nodes, func(n Node) bool {
		return n.Name == name || n.State != NodeUp
	})
	if need := c.view().Replicas; len(others) < need {
		return fmt.Errorf("%w: every database needs %d nodes, and only %d others are up; "+
			"add or start a node first", ErrRefused, need, len(others))
	}
	if err := c.checkRoomWithout(ctx, node); err != nil {
		return err
	}
	return c.retire(ctx, name, topology.Draining)
}

// Remove forgets a node that is drained or dead. A dead node's replicas are rebuilt at once. It is
// refused if the node may be some database's only way back to a majority, unless the operator names
// it and that database's other silent nodes as lost.
func (c *Cluster) Remove(ctx context.Context, name string, lost []string) error {
	_, node, err := c.inspect(ctx, name)
	if err != nil {
		return err
	}
	switch node.State {
	case NodeUp:
		return fmt.Errorf("%w: %s is up; drain it first", ErrRefused, name)
	case NodeDraining:
		return fmt.Errorf("%w: %s is still draining, with %d replicas left",
			ErrRefused, name, node.Replicas)
	case NodeDrained:
		// Nothing would show them afterwards, and the machine would pass for empty.
		if r := c.inquire(ctx, name, nil); r != nil && r.Stats.SetAside > 0 {
			return fmt.Errorf("%w: %s has %d copies set aside, which may hold writes that exist "+
				"nowhere else; see 'flotilla set-aside list --node %[2]s', and purge them first",
				ErrRefused, name, r.Stats.SetAside)
		}
	case NodeDown:
		// Repair takes no more room than there is, so a node that is named as lost may go anyway.
		if err := c.checkRoomWithout(ctx, node); err != nil && !slices.Contains(lost, name) {
			return fmt.Errorf("%w, or name it as lost", err)
		}
	}
	r, err := beginRescue(ctx, c, lost)
	if err != nil {
		return err
	}
	if err := r.release(ctx, name); err != nil {
		return err
	}
	return c.retire(ctx, name, topology.Removed)
}

// voters returns the nodes of a group's voters, and how many of them are up.
func (c *Cluster) voters(s *multiraft.Status) (nodes []string, up int) {
	for _, m := range s.Config.Members {
		if !m.Learner {
			nodes = append(nodes, m.Node)
			if c.holds(s, m.Node) {
				up++
			}
		}
	}
	return nodes, up
}

func (c *Cluster) retire(ctx context.Context, name string, state topology.State) error {
	err := c.amend(ctx, func(t *topology.Topology) error {
		// It was a member a moment ago, so if it is none now an earlier attempt has committed.
		if err := t.Retire(name, state); err != nil && !errors.Is(err, topology.ErrNoNode) {
			return fmt.Errorf("%w: %w", ErrRefused, err)
		}
		return nil
	})
	if err != nil {
		return err
	}
	c.log.Info("a node is retiring", "peer", name, "state", state)
	// Once removed it has no cell mates left to hear the news from.
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	c.inquire(ctx, name, nil)
	return nil
}
