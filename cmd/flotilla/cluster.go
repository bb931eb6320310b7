package main

import (
	"context"
	"strings"

	"github.com/spf13/cobra"
)

func newClusterCommand() *cobra.Command {
	cmd := newGroupCommand("cluster", "Found the cluster", "  flotilla cluster init")
	r := newRemote(cmd)
	cmd.AddCommand(clusterInit(r))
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
