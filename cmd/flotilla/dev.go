package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/flotilla-db/flotilla/internal/bench"
	"github.com/flotilla-db/flotilla/internal/bench/driver"
	"github.com/flotilla-db/flotilla/internal/bench/ledger"
	"github.com/flotilla-db/flotilla/internal/client"
	"github.com/flotilla-db/flotilla/internal/local"
)

func newDevCommand() *cobra.Command {
	var o local.Options
	var demo bool
	var bucket string
	cmd := &cobra.Command{
		Use:   "dev",
		Short: "Run a cluster on this machine, without authentication",
		Long: `Runs a cluster on loopback, one process per node, until Ctrl-C.
Kill a node to see the others carry on. The data is deleted at the end, unless you give --data.`,
		Example: "  flotilla dev --demo\n  flotilla dev --nodes 3 --data flotilla-data",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			err := runDev(cmd.Context(), o, demo, bucket, cmd.OutOrStdout())
			if errors.Is(err, context.Canceled) {
				return nil
			}
			return err
		},
	}
	f := cmd.Flags()
	f.IntVar(&o.Nodes, "nodes", 5, "number of nodes")
	// Shows the cluster under load, and is off because that takes time and leaves its databases.
	// Turn it on for a first look. It has no gain to measure. See journal/decisions/benchmark.md.
	f.BoolVar(&demo, "demo", false, "first run a month end sized to this machine, and audit it")
	f.StringVar(&o.Dir, "data", "", "directory that keeps the data between runs")
	f.StringVar(&bucket, "backup", ownBucket, "where to save: a directory beside the nodes', a `URL`, or off")
	f.IntVar(&o.Port, "port", 8080, "HTTP port of the first node, the others following; 0 for any")
	return cmd
}

func runDev(ctx context.Context, o local.Options, demo bool, bucket string, w io.Writer) (err error) {
	if o.Dir == "" {
		if o.Dir, err = os.MkdirTemp("", "flotilla-dev"); err != nil {
			return err
		}
		defer os.RemoveAll(o.Dir)
	}
	o.Args = append(o.Args, allowPartialBuild(w)...)
	o.OnCrash = func(err error) { fmt.Fprintln(w, err) }
	nodes, err := startNodes(ctx, o, w)
	if err != nil {
		return err
	}
	defer func() {
		fmt.Fprintln(w, "\nStopping the nodes.")
		if stopErr := nodes.Each((*local.Node).Stop); stopErr != nil {
			err = stopErr
		}
	}()
	admin, err := client.New(nodes.Nodes[0].URL, client.Options{})
	if err != nil {
		return err
	}
	saving, err := startDevBackup(ctx, admin, bucket, o.Dir, w)
	if err != nil {
		return err
	}
	snippet := firstQuery
	if demo {
		if err := runDemo(ctx, nodes, o.Conditions(), w); err != nil {
			return err
		}
		if saving {
			if err := demoRestore(ctx, admin, w); err != nil {
				return err
			}
		}
		snippet = demoQuery
	}
	fmt.Fprintf(w, snippet, nodes.Nodes[0].URL)
	<-ctx.Done()
	return nil
}

func startNodes(ctx context.Context, o local.Options, w io.Writer) (*local.Cluster, error) {
	if o.Nodes < 1 {
		return nil, usageErrorf("--nodes must be at least 1")
	}
	nodes, err := local.Start(ctx, o)
	if errors.Is(err, syscall.EADDRINUSE) && o.Port != 0 {
		return nil, fmt.Errorf("%w; stop what listens there, or choose another --port", err)
	}
	if err != nil {
		return nil, err
	}
	fmt.Fprintf(w, "Started %d nodes, with their data and logs in %s\n", o.Nodes, o.Dir)
	for _, n := range nodes.Nodes {
		fmt.Fprintln(w, " ", n)
	}
	return nodes, nil
}

// runDemo runs the benchmark with small databases. From twelve cores up, their number and the
// rate are the real ones.
func runDemo(ctx context.Context, nodes *local.Cluster, notes []string, w io.Writer) error {
	d, err := driver.New(driver.Options{
		URLs: nodes.URLs(), Routing: driver.AnyNode, Connections: 500, Probe: driver.Probe,
	})
	if err != nil {
		return err
	}
	defer d.Close()
	cores := min(runtime.GOMAXPROCS(0), 12)
	c := bench.Default("Flotilla")
	c.Shape = ledger.Shape{Databases: 500 * cores, Busy: 400 * cores / 12, Scale: 0.02}
	c.Rates, c.Duration, c.WarmUp = []int{1250 * cores}, 15*time.Second, 3*time.Second
	fmt.Fprintf(w, "\nMonth end: %d firms have a database each, and %d of them are posting.\n",
		c.Databases, c.Busy)
	system := &bench.Flotilla{Driver: d, Local: nodes, Seeds: c.Seeds, Notes: notes}
	_, err = bench.Run(ctx, c, system, w)
	return err
}

const firstQuery = `
The cluster is up, and any node takes any request. Its console is at %[1]s/

  curl -X PUT %[1]s/v1/databases/hello
  curl %[1]s/db/hello/v2/pipeline -d '{"requests": [
    {"type": "execute", "stmt": {"sql": "SELECT sqlite_version()"}}, {"type": "close"}]}'

Clients such as @libsql/client take the URL %[1]s/db/hello/
Ctrl-C stops every node.
`

const demoQuery = `
The cluster is still up. Its console is at %[1]s/
Ask the busiest firm for its largest accounts:

  curl %[1]s/db/firm-000000/v2/pipeline -d '{"requests": [{"type": "execute", "stmt":
    {"sql": "SELECT name, balance FROM accounts ORDER BY 2 DESC LIMIT 3"}}, {"type": "close"}]}'

Or from JavaScript, after npm install @libsql/client:

  import { createClient } from "@libsql/client";
  const db = createClient({ url: "%[1]s/db/firm-000000/" });
  console.log((await db.execute("SELECT count(*) FROM entries")).rows);

Ctrl-C stops every node.
`
