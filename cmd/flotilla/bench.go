package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/backup/store"
	"github.com/flotilla-db/flotilla/internal/bench"
	"github.com/flotilla-db/flotilla/internal/bench/driver"
	"github.com/flotilla-db/flotilla/internal/bench/report"
	"github.com/flotilla-db/flotilla/internal/local"
)

func newBenchCommand() *cobra.Command {
	cmd := newGroupCommand("bench", "Measure a cluster, and audit its answers",
		"  flotilla bench month-end --out results/first")
	cmd.AddCommand(newMonthEndCommand(), newMergeCommand(), newCurveCommand())
	return cmd
}

// ownBucket is the value of --backup if it names no URL.
const ownBucket = "directory"

// monthEnd is the command line of a benchmark run.
type monthEnd struct {
	config bench.Config

	driver             driver.Options
	secretFile, caFile string

	nodes      local.Options
	cpus       local.CPUs
	hardware   local.HardwareFlags
	slowSync   time.Duration
	serveFlags string
	backup     string
	keep, stay bool
}

func newMonthEndCommand() *cobra.Command {
	m := monthEnd{config: bench.Default("Flotilla")}
	cmd := &cobra.Command{
		Use:   "month-end",
		Short: "Post to thousands of ledgers, and audit them afterwards",
		Long: `Runs the month-end workload of docs/internals/benchmark.md, and then audits every database.

It starts its own nodes on the first of the CPUs that it may use, one each, and generates the
load on the rest. With --urls it uses nodes that are already running. The phases are:

` + bench.PhaseHelp(),
		Example: `  flotilla bench month-end --rate 15000,20000 --out results/today
  flotilla bench month-end --reference --phases begin,steady/10m,power
  flotilla bench month-end --scale 0.1 --phases search/20s,overload,kill@15000`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := m.settle(cmd.Flags()); err != nil {
				return usageErrorf("%w", err)
			}
			if m.driver.URLs != nil {
				return m.runRemote(cmd.Context(), cmd.OutOrStdout())
			}
			return m.runLocal(cmd.Context(), cmd.OutOrStdout())
		},
	}
	m.flags(cmd.Flags())
	for _, flag := range []string{"secure", "zones", "slow-sync", "serve-flags", "binary"} {
		cmd.MarkFlagsMutuallyExclusive("urls", flag)
	}
	return cmd
}

// settle works out what the flags mean together, and reports a run that can never work.
func (m *monthEnd) settle(f *pflag.FlagSet) (err error) {
	if err := m.config.ApplyShape(f); err != nil {
		return err
	}
	if m.nodes.Hardware, err = m.hardware.Hardware(m.config.NodeBytes(m.nodes.Nodes)); err != nil {
		return err
	}
	switch h := m.nodes.Hardware; {
	case m.driver.URLs != nil && h != local.Hardware{}:
		return errors.New("nodes given by --urls have their own memory and disks")
	case m.driver.URLs != nil && m.nodes.Zones > 0:
		return errors.New("nodes given by --urls have their own zones and security")
	case m.driver.URLs != nil && m.backup == ownBucket:
		return errors.New("nodes given by --urls need --backup=URL")
	case m.driver.URLs != nil:
		return m.config.Check(bench.Elsewhere)
	case h.OwnDisk() && m.keep:
		return errors.New("--keep cannot keep the nodes' own disks, which are in memory")
	case h.OwnDisk():
		return m.config.Check(bench.Disks)
	}
	return m.config.Check(bench.Processes)
}

func (m *monthEnd) flags(f *pflag.FlagSet) {
	f.SortFlags = false
	m.config.Flags(f)

	f.IntVar(&m.nodes.Nodes, "nodes", 5, "number of nodes to start")
	f.IntVar(&m.nodes.CPUsEach, "cpus-each", 1, "how many CPUs each node gets")
	f.Var(&m.cpus, "node-cpus", "the nodes' CPUs, such as 0-4")
	f.StringVar(&m.nodes.Binary, "binary", "", "flotilla program for the nodes (default: this one)")
	f.StringVar(&m.nodes.Dir, "dir", ".", "directory in which the nodes' own is made")
	// Saves the import, which took 42 s at full size on tmpfs. Off because a run then depends on the
	// one before, and leaves its data. Turn it on for a series. See journal/decisions/benchmark.md.
	f.BoolVar(&m.keep, "keep", false, "keep the nodes' data, and use what an earlier run kept")
	// Lets one look at the nodes after a run that went wrong. Off because the command then does not
	// end. It has no gain to measure. See journal/decisions/benchmark.md.
	f.BoolVar(&m.stay, "stay", false, "leave the nodes running after the report, until interrupted")
	// Includes what tokens and TLS cost. Off because the recorded runs are mostly without, and new
	// ones should compare. Turn it on to size a real cluster. It gains no speed:
	// journal/decisions/front-door.md has what TLS costs the client port.
	f.BoolVar(&m.nodes.Secure, "secure", false, "use a secret, a token per database, and HTTPS")
	// Includes what backup costs. Off because the bucket takes as much room as the databases, and the first
	// save takes minutes. Turn it on to size a real cluster. It gains no speed: see journal/decisions/backup.md.
	f.StringVar(&m.backup, "backup", "", "turn backup on, to a directory beside the nodes' or with --backup=`URL` to that")
	f.Lookup("backup").NoOptDefVal = ownBucket
	f.IntVar(&m.nodes.Zones, "zones", 0, "deal the nodes out to so many zones")
	f.DurationVar(&m.slowSync, "slow-sync", 0, "serialise each node's syncs and pad them to this")
	m.hardware.Bind(f)
	f.Uint64Var(&m.nodes.OpenFiles, "open-files", 0, "limit each node's open files")
	f.StringVar(&m.serveFlags, "serve-flags", "", "more flags for each node, separated by spaces")

	f.StringSliceVar(&m.driver.URLs, "urls", nil, "use these running nodes, each http://HOST:PORT")
	f.StringVar(&m.driver.Token, "token", "", "admin token for --urls")
	f.StringVar(&m.secretFile, "secret-file", "", "secret with which to sign tokens for --urls")
	f.StringVar(&m.caFile, "ca-file", "", "certificate to trust for --urls")

	f.StringVar(&m.driver.Routing, "route", driver.AnyNode,
		"send a request to: any node, any in its database's cell, the leader, or where the Go client does, with its retries")
	f.IntVar(&m.driver.Connections, "connections", 3000, "most connections to one node")
	f.DurationVar(&m.driver.Probe, "probe", driver.Probe, "how often to poll each node's /readyz")
}

func (m *monthEnd) runRemote(ctx context.Context, w io.Writer) (err error) {
	if m.secretFile != "" {
		if m.driver.Secret, err = auth.LoadSecret(m.secretFile); err != nil {
			return err
		}
	}
	if m.driver.TLS, err = trusting(m.caFile); err != nil {
		return err
	}
	notes := []string{fmt.Sprintf("%d nodes started elsewhere", len(m.driver.URLs))}
	_, err = m.run(ctx, &bench.Flotilla{Notes: notes}, w)
	return err
}

func (m *monthEnd) runLocal(ctx context.Context, w io.Writer) (err error) {
	ctx, crashed := context.WithCancelCause(ctx)
	defer crashed(nil)
	o, system := m.nodes, new(bench.Flotilla)
	o.OnCrash, o.Args = crashed, strings.Fields(m.serveFlags)
	if m.slowSync > 0 {
		o.Args = append(o.Args, "--slow-sync="+m.slowSync.String())
	}
	o.Delayable = m.config.DelaysSyncs()
	count := o.Nodes
	if m.config.Grows() {
		count++
	}
	if err := o.Hardware.CheckRoom(count); err != nil {
		return err
	}
	if o.CPUs, system.Spare, err = bench.DivideCPUs(count*max(o.CPUsEach, 1), m.cpus); err != nil {
		return err
	}
	if o.Dir = filepath.Join(o.Dir, "flotilla-bench"); !m.keep {
		o.Dir += fmt.Sprint("-", os.Getpid())
	}
	if m.backup == ownBucket {
		if m.backup, err = store.DirectoryURL(filepath.Join(o.Dir, "backup")); err != nil {
			return err
		}
	}
	system.Notes = o.Conditions()
	if system.Local, err = startNodes(ctx, o, w); err != nil {
		return err
	}
	defer system.Local.Close() // in case of a panic
	m.driver.URLs, m.driver.Secret, m.driver.TLS = system.Local.URLs(), system.Local.Secret,
		system.Local.TLS
	result, err := m.run(ctx, system, w)
	if m.stay {
		<-ctx.Done()
	}
	if m.keep {
		return errors.Join(err, system.Local.Each((*local.Node).Stop))
	}
	if closeErr := system.Local.Close(); closeErr != nil {
		return errors.Join(err, closeErr)
	}
	switch {
	case err == nil || errors.Is(err, context.Canceled):
		return errors.Join(err, os.RemoveAll(o.Dir))
	case result != nil && result.Audit.Failed > 0 && !o.Hardware.OwnDisk():
		return fmt.Errorf("%w\nThe nodes' data and logs are in %s", err, o.Dir)
	}
	err = errors.Join(err, system.Local.Each((*local.Node).Wipe), os.RemoveAll(filepath.Join(o.Dir, "backup")))
	return fmt.Errorf("%w\nThe nodes' logs are in %s", err, o.Dir)
}

func (m *monthEnd) run(ctx context.Context, system *bench.Flotilla, w io.Writer,
) (_ *report.Report, err error) {
	if system.Driver, err = driver.New(m.driver); err != nil {
		return nil, err
	}
	defer system.Close()
	system.BackupURL = m.backup
	if system.Seeds = m.config.Seeds; m.driver.Routing != driver.AnyNode {
		system.Notes = append(system.Notes, "routed by "+m.driver.Routing)
	}
	return bench.Run(ctx, m.config, system, w)
}

func loadReports(paths []string) (reports []*report.Report, err error) {
	for _, path := range paths {
		r, err := report.Load(path)
		if err != nil {
			return nil, err
		}
		reports = append(reports, r)
	}
	return reports, nil
}

func newMergeCommand() *cobra.Command {
	var out string
	cmd := &cobra.Command{
		Use:     "merge REPORT.json...",
		Short:   "Merge the histograms and audits of generators that ran together",
		Example: "  flotilla bench merge part0.json part1.json --out whole",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			reports, err := loadReports(paths)
			if err != nil {
				return err
			}
			merged, err := report.Merge(reports)
			if err != nil {
				return err
			}
			fmt.Fprint(cmd.OutOrStdout(), merged.Table())
			if out != "" {
				err = merged.Save(out)
			}
			if !merged.Passed() {
				err = errors.Join(err, errors.New("the audit did not pass"))
			}
			return err
		},
	}
	cmd.Flags().StringVar(&out, "out", "", "write the result over `PREFIX`.json, .txt and .svg")
	return cmd
}

func newCurveCommand() *cobra.Command {
	var active bool
	cmd := &cobra.Command{
		Use:     "curve REPORT.json...",
		Short:   "Plot latency against rate, a line for each label, as SVG",
		Example: "  flotilla bench curve flotilla-*.json postgres-*.json > latency.svg",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			reports, err := loadReports(paths)
			if err != nil {
				return err
			}
			plot := report.Curve
			if active {
				plot = report.Capacity
			}
			_, err = cmd.OutOrStdout().Write(plot(reports))
			return err
		},
	}
	// Another plot, with no gain to measure. Off because it needs runs that were made with --active:
	// give it for those. See journal/decisions/open-databases.md.
	cmd.Flags().BoolVar(&active, "active", false,
		"plot the highest rate against the number of active databases instead")
	return cmd
}
