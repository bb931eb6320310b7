package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/flotilla-db/flotilla/internal/client"
	"github.com/flotilla-db/flotilla/internal/cluster"
)

func newNodeCommand() *cobra.Command {
	cmd := newGroupCommand("node", "List, drain and remove nodes",
		"  flotilla node list\n  flotilla node remove n6")
	r := newRemote(cmd)
	cmd.AddCommand(nodeList(r), nodeDrain(r), nodeRemove(r), r.provingSecret(nodeConfirm(r)))
	return cmd
}

func nodeList(r *remote) *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Short:   "List the nodes",
		Example: "  flotilla node list",
		Args:    cobra.NoArgs,
		RunE: r.run(func(ctx context.Context, _ []string) error {
			nodes, err := r.Nodes(ctx)
			if err != nil {
				return err
			}
			if r.json {
				return printJSON(r.out, map[string]any{"nodes": nodes})
			}
			t := newTable(r.out, "NAME", "STATE", "CELL", "ZONE", "REPLICAS", "LEADERS", "HTTP", "VERSION")
			for _, n := range nodes {
				t.add(n.Name, n.State, n.Cell, cmp.Or(n.Zone, "-"), n.Replicas, n.Leaders, n.HTTP,
					cmp.Or(n.Version, "-"))
			}
			return t.flush()
		}),
	}
}

func nodeDrain(r *remote) *cobra.Command {
	return &cobra.Command{
		Use:   "drain NAME",
		Short: "Move a node's replicas to other nodes",
		Long: `Moves every replica off a node, and shows the progress. The cluster does the work,
so it goes on if this command is interrupted.`,
		Example:           "  flotilla node drain n6",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: r.complete(r.nodeNames),
		RunE: r.run(func(ctx context.Context, args []string) error {
			if err := r.drain(ctx, args[0]); err != nil {
				return err
			}
			return r.report(named{args[0]}, "Drained %s.", args[0])
		}),
	}
}

func nodeRemove(r *remote) *cobra.Command {
	var without client.GivenUp
	cmd := &cobra.Command{
		Use:   "remove NAME",
		Short: "Take a node out of the cluster",
		Long: `Drains a node if it is running, and then makes the cluster forget it.
The replicas of a dead node are rebuilt elsewhere; 'flotilla status' shows that.

It is refused unless every database on the node has a majority without it, and that
majority has caught up and has a file that reads as sound. If the machines that some
lack are gone for good, name them all with --lost, and start any other node that is down.`,
		Example:           "  flotilla node remove n6\n  flotilla node remove n6 --lost n6,n7",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: r.complete(r.nodeNames),
		RunE: r.run(func(ctx context.Context, args []string) error {
			n, err := r.node(ctx, args[0])
			if err != nil {
				return err
			}
			running := n.State == cluster.NodeUp || n.State == cluster.NodeDraining
			if running && slices.Contains(without.Lost, n.Name) {
				return fmt.Errorf("%s is running, so it is not lost; leave it out of --lost", n.Name)
			}
			if running {
				if err := r.drain(ctx, n.Name); err != nil {
					return err
				}
			}
			warning, err := r.Remove(ctx, n.Name, without)
			if err != nil {
				return err
			}
			r.warn(warning)
			return r.report(named{n.Name}, "Removed %s.", n.Name)
		}),
	}
	lostFlags(cmd, &without)
	return cmd
}

func (r *remote) node(ctx context.Context, name string) (cluster.Node, error) {
	nodes, err := r.Nodes(ctx)
	if err != nil {
		return cluster.Node{}, err
	}
	i := slices.IndexFunc(nodes, func(n cluster.Node) bool { return n.Name == name })
	if i < 0 {
		return cluster.Node{}, fmt.Errorf("no node is named %q; see 'flotilla node list'", name)
	}
	return nodes[i], nil
}

func (r *remote) drain(ctx context.Context, name string) error {
	if err := r.Drain(ctx, name); err != nil {
		return err
	}
	bar := newProgress(r.errs)
	defer bar.clear()
	total, emptyAt, told := 0, time.Now(), false
	err := poll(ctx, func() (bool, error) {
		n, err := r.node(ctx, name)
		if err != nil {
			return false, err
		}
		if n.State == cluster.NodeDown {
			return false, fmt.Errorf("%s is down; restart it, or remove it as a dead node", name)
		}
		if total = max(total, n.Replicas); n.Replicas > 0 {
			emptyAt = time.Now()
		} else if !told && time.Since(emptyAt) > 10*time.Second {
			told = true
			bar.clear()
			fmt.Fprintf(r.errs, "%s is empty, but some groups still count on it. If it runs without its "+
				"volume, bring that back; else mend what `flotilla status` names.\n", name)
		}
		bar.show("Draining "+name, total-n.Replicas, total)
		return n.State == cluster.NodeDrained, nil
	})
	if err != nil && (ctx.Err() != nil || client.Unavailable(err)) {
		return fmt.Errorf("%w\nThe drain goes on in the cluster; 'flotilla node list' shows it", err)
	}
	return err
}
