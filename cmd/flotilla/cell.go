package main

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/disk"
)

func newCellCommand() *cobra.Command {
	cmd := newGroupCommand("cell", "Show the cells, and which names belong in each",
		"  flotilla cell list\n  flotilla cell haproxy /etc/haproxy")
	r := newRemote(cmd)
	cmd.AddCommand(cellList(r), cellHAProxy(r))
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
			t := newTable(r.out, "CELL", "SHARE", "FAIR", "NODES")
			for _, c := range cells {
				t.add(c.Cell, percent(c.Share), percent(c.FairShare),
					strings.Join(slices.Sorted(maps.Keys(c.Nodes)), ","))
			}
			return t.flush()
		}),
	}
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
