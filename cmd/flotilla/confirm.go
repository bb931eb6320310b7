package main

import (
	"context"
	"strings"

	"github.com/spf13/cobra"
)

func nodeConfirm(r *remote) *cobra.Command {
	var all, acceptLoss bool
	cmd := &cobra.Command{
		Use:   "confirm NAME | --all",
		Short: "Let nodes that wait for a witness go on",
		Long: `A node that starts may wait for peers that alone would know if its disk were an old
copy. 'flotilla status' says so. This command is your word that the disk is the latest
that the node has had, and ends the wait. The peers may return later as they are.
With --all it is your word for every node that waits at its start, as a whole cell does
after a power loss that one machine has not survived.

A node that has started and lacks peers is helped only if those run on new disks, and no
database needs the old ones, which are then given up. Otherwise see 'flotilla db rescue'.

If a disk was restored from a backup or a snapshot, do not confirm it: acknowledged
writes could be lost, and revoked tokens work again. Bring the peers back, or empty the
node's data directory. A node that can tell that its directory is a copy refuses, unless
you add --accept-data-loss.`,
		Example:           "  flotilla node confirm n2\n  flotilla node confirm --all",
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: r.complete(r.nodeNames),
		RunE: r.run(func(ctx context.Context, args []string) error {
			if all == (len(args) == 1) {
				return usageErrorf("name one node, or give --all")
			} else if all {
				return r.confirmStarting(ctx, acceptLoss)
			}
			if err := r.ConfirmDisk(ctx, args[0], acceptLoss); err != nil {
				return err
			}
			return r.report(named{args[0]}, "%s does not wait for a witness.", args[0])
		}),
	}
	// Saves a command for each node. Off because it vouches for disks that it does not name. Give it if none
	// was restored. See journal/decisions/keepers-that-start-together.md.
	cmd.Flags().BoolVar(&all, "all", false, "confirm every node that waits at its start")
	// Starts a node from a copy of its directory, and is off because that may lack acknowledged writes. Give it
	// if the original and the peers are gone. It has no gain to measure. See journal/bugs/confirmed-old-disk-loses-writes.md.
	cmd.Flags().BoolVar(&acceptLoss, "accept-data-loss", false, "go on from a copied directory, without what it lacks")
	return cmd
}

func (r *remote) confirmStarting(ctx context.Context, acceptLoss bool) error {
	starting, err := r.ConfirmStarting(ctx, acceptLoss)
	if err != nil {
		return err
	}
	confirmed := map[string]any{"nodes": starting}
	if len(starting) == 0 {
		return r.report(confirmed, "No node waits at its start.")
	}
	return r.report(confirmed, "Confirmed %s.", strings.Join(starting, ", "))
}
