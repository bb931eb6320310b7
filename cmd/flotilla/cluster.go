package main

import (
	"context"
	"strings"

	"github.com/spf13/cobra"
)

func newClusterCommand() *cobra.Command {
	cmd := newGroupCommand("cluster", "Found the cluster, or raise its version",
		"  flotilla cluster init\n  flotilla cluster upgrade")
	r := newRemote(cmd)
	cmd.AddCommand(clusterInit(r), clusterUpgrade(r))
	return cmd
}

func clusterInit(r *remote) *cobra.Command {
	return &cobra.Command{
		Use:   "init",
		Short: "Found the cluster that 'serve --init' names",
		Long: `Founds a new cluster on the founders that are running now. Ask any one of them, once.

Keep it out of the scripts that start nodes: founders that wait because their volumes are not
mounted look just like new ones, and it would give them a second, empty cluster.

It exits 4 while a founder is missing, and 1 if the cluster exists already.`,
		Example: "  flotilla cluster init --url https://n1.db.example.com:8080",
		Args:    cobra.NoArgs,
		RunE: r.run(func(ctx context.Context, _ []string) error {
			founded, err := r.Init(ctx)
			if err != nil {
				return err
			}
			return r.report(founded, "Founded cluster %s on %s.", founded.Cluster,
				strings.Join(founded.Nodes, ", "))
		}),
	}
}

func clusterUpgrade(r *remote) *cobra.Command {
	return &cobra.Command{
		Use:   "upgrade",
		Short: "Raise the cluster's version to the newest that every node reads",
		Long: `Lets the nodes write the formats of their new build. Run it once all have that build, and
you no longer want a way back: from then on, a build that does not read the version refuses to start.

Every node must be running. It changes nothing, and exits 1, while only some have the new build.`,
		Example: "  flotilla cluster upgrade",
		Args:    cobra.NoArgs,
		RunE: r.run(func(ctx context.Context, _ []string) error {
			u, err := r.Upgrade(ctx)
			if err != nil {
				return err
			}
			if u.Current == u.Previous {
				return r.report(u, "The cluster is at version %d, the newest that its nodes read.", u.Current)
			}
			return r.report(u, "Raised the cluster's version from %d to %d.", u.Previous, u.Current)
		}),
	}
}
