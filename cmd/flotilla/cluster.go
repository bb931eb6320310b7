package main

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/flotilla-db/flotilla/internal/client"
)

func newClusterCommand() *cobra.Command {
	cmd := newGroupCommand("cluster", "Found the cluster, raise its version, or stop it",
		"  flotilla cluster init\n  flotilla cluster upgrade")
	r := newRemote(cmd)
	cmd.AddCommand(clusterInit(r), clusterUpgrade(r), clusterStop(r))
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

func clusterStop(r *remote) *cobra.Command {
	return &cobra.Command{
		Use:   "stop",
		Short: "Stop all nodes at once, and say whether their files are whole",
		Long: `Has every node stop as on SIGTERM, all at once, and waits for them. Each node needs its peers
to show that its files have every write, so the last nodes of a stop in turn exit 75.

It exits 0 if every node's databases are whole, plain SQLite files. Otherwise it says of each other
node why not, and exits 3. Nothing is lost in either case. The nodes go on stopping if this command
is interrupted. A supervisor that restarts a process whatever its exit code starts them again.`,
		Example: "  flotilla cluster stop",
		Args:    cobra.NoArgs,
		RunE: r.run(func(ctx context.Context, _ []string) error {
			outcomes, err := r.Stop(ctx)
			if client.Uncertain(err) {
				return fmt.Errorf("%w\nThe nodes may be stopping; those that exit 0 have whole files", err)
			} else if err != nil {
				return err
			}
			var lines []string
			for _, o := range outcomes {
				if o.Whole {
					lines = append(lines, o.Node+" has stopped, and its files are whole.")
				} else {
					lines = append(lines, o.Node+": "+o.Why+".")
					err = exitError{exitPartial, errors.New("some nodes' files are not known to be whole")}
				}
			}
			return errors.Join(err, r.report(map[string]any{"nodes": outcomes}, "%s", strings.Join(lines, "\n")))
		}),
	}
}
