package main

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/disk"
)

func newCellCommand() *cobra.Command {
	cmd := newGroupCommand("cell", "Show the cells, and change their shares of the names",
		"  flotilla cell list\n  flotilla cell haproxy /etc/haproxy")
	r := newRemote(cmd)
	cmd.AddCommand(cellList(r), cellWeight(r), cellHAProxy(r))
	return cmd
}

func cellList(r *remote) *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Short:   "List the cells, with their shares of the names",
		Example: "  flotilla cell list",
		Args:    cobra.NoArgs,
		RunE: r.run(func(ctx context.Context, _ []string) error {
			cells, err := r.Cells(ctx)
			if err != nil {
				return err
			}
			if r.json {
				return printJSON(r.out, map[string]any{"cells": cells})
			}
			percent := func(share float64) string { return fmt.Sprintf("%.2f%%", 100*share) }
			t := newTable(r.out, "CELL", "SHARE", "FAIR", "NODES", "WEIGHT", "PRESSURE", "MOVED")
			for _, c := range cells {
				t.add(c.Cell, percent(c.Share), percent(c.FairShare),
					strings.Join(slices.Sorted(maps.Keys(c.Nodes)), ","), fmt.Sprint(c.Weight), c.Pressure,
					cmp.Or(strings.Join(c.Moved, ","), "-"))
			}
			return t.flush()
		}),
	}
}

func cellWeight(r *remote) *cobra.Command {
	return &cobra.Command{
		Use:   "weight CELL WEIGHT",
		Short: "Give a cell more or fewer of the names",
		Long: `A cell's share of the names is that of its nodes, times its weight, which is 1 at first.
With 0 it keeps only the databases that were moved there. Databases serve while they move.

The cluster lowers the weight of a cell that is short of disk or CPU, and gives it no names.`,
		Example: "  flotilla cell weight 2 0.5",
		Args:    cobra.ExactArgs(2),
		RunE: r.run(func(ctx context.Context, args []string) error {
			cell, badCell := strconv.Atoi(args[0])
			weight, badWeight := strconv.ParseFloat(args[1], 64)
			if badCell != nil || badWeight != nil || math.IsNaN(weight) || math.IsInf(weight, 0) {
				return usageErrorf("give a cell's number and a weight such as 0.5, not %q and %q", args[0], args[1])
			}
			if err := r.WeighCell(ctx, cell, weight); err != nil {
				return err
			}
			return r.report(map[string]any{"cell": cell, "weight": weight},
				"Cell %d has the weight %v. 'flotilla cell list' shows its share follow.", cell, weight)
		}),
	}
}

func dbMove(r *remote) *cobra.Command {
	var cell int
	cmd := &cobra.Command{
		Use:   "move NAME --cell N",
		Short: "Move a database to a cell, and keep it there",
		Long: `The database serves while it moves; 'flotilla db describe' shows its replicas. Its name stays
in that cell, also after a deletion, until --cell 0 lets the cluster move it again.`,
		Example: "  flotilla db move acme --cell 2",
		Args:    cobra.ExactArgs(1),
	}
	cmd.RunE = r.run(func(ctx context.Context, args []string) error {
		if !cmd.Flags().Changed("cell") {
			return usageErrorf("give --cell; 'flotilla cell list' has the numbers")
		}
		if err := r.MoveToCell(ctx, args[0], cell); err != nil {
			return err
		}
		answer := map[string]any{"name": args[0], "cell": cell}
		if cell == 0 {
			return r.report(answer, "The cluster may move %s again.", args[0])
		}
		return r.report(answer, "%s is moving to cell %d.", args[0], cell)
	})
	cmd.Flags().IntVar(&cell, "cell", 0, "the cell's `number`")
	return cmd
}

const haproxyBackends, haproxyMap = "flotilla-cells.cfg", "flotilla-cells.map"

func cellHAProxy(r *remote) *cobra.Command {
	return &cobra.Command{
		Use:   "haproxy DIR",
		Short: "Write the files with which HAProxy sends each call to its database's cell",
		Long: `Writes ` + haproxyBackends + `, with a backend for each cell, and ` + haproxyMap + `,
which maps a name's hash to its backend. deploy/haproxy.cfg shows how to use them.

Run it again, and reload HAProxy, after nodes have joined or left. Until then some calls
take one more hop.`,
		Example: "  flotilla cell haproxy /etc/haproxy",
		Args:    cobra.ExactArgs(1),
		RunE: r.run(func(ctx context.Context, args []string) error {
			cells, err := r.Cells(ctx)
			if err != nil {
				return err
			}
			dir, err := disk.NewOS(args[0])
			if err != nil {
				return err
			}
			backends, hashes := haproxyFiles(cells)
			if err := disk.WriteFile(dir, haproxyBackends, backends); err != nil {
				return err
			}
			if err := disk.WriteFile(dir, haproxyMap, hashes); err != nil {
				return err
			}
			return r.report(map[string]any{"cells": len(cells)}, "Wrote %s and %s for %d cells.",
				haproxyBackends, haproxyMap, len(cells))
		}),
	}
}

func haproxyFiles(cells []cluster.Cell) (backends, hashes []byte) {
	var b, m bytes.Buffer
	// Any node takes the requests that name no database.
	anywhere := "backend flotilla_any\n"
	for _, c := range cells {
		fmt.Fprintf(&b, "backend flotilla_cell_%d\n", c.Cell)
		for _, node := range slices.Sorted(maps.Keys(c.Nodes)) {
			server := fmt.Sprintf("    server %s %s", node, c.Nodes[node])
			fmt.Fprintln(&b, server)
			anywhere += fmt.Sprintf("%s no-check track flotilla_cell_%d/%s\n", server, c.Cell, node)
		}
		for _, r := range c.Ranges {
			fmt.Fprintf(&m, "%d:%d flotilla_cell_%d\n", r.From, r.To-1, c.Cell)
		}
	}
	return append(b.Bytes(), anywhere...), m.Bytes()
}
