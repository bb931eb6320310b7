package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/cluster/health"
	"github.com/flotilla-db/flotilla/internal/migrate"
)

func newStatusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show the cluster at a glance",
		Long: `Shows what the web console shows, and wakes no tenant's database.

The cluster is healthy if every database in the directory is accounted for and could take a write,
also with any one more node or zone stopped, no migration has failed, and the backup is off or ok.
Otherwise this says why not and what to do, and exits with 3. Warnings do not change the exit code.`,
		Example: "  flotilla status\n  watch flotilla status",
		Args:    cobra.NoArgs,
	}
	r := newRemote(cmd)
	r.provingSecret(cmd).PreRun = func(cmd *cobra.Command, _ []string) {
		// The environment may name a file that only the node's user can read, and a status seldom needs it.
		if _, err := auth.LoadSecret(r.secretFile); err != nil && r.secretFile != "" {
			fmt.Fprintln(cmd.ErrOrStderr(), "Going on without the secret:", err)
			r.secretFile = ""
		}
	}
	cmd.RunE = r.run(func(ctx context.Context, _ []string) error {
		var s status
		var err error
		if s.Overview, err = r.Overview(ctx); err != nil {
			return err
		}
		// The overview matters most when the cluster is too broken to tell of its migrations.
		brief, cancel := context.WithTimeout(ctx, 2*time.Second)
		defer cancel()
		if s.Migrations, err = r.Migrations(brief); err != nil {
			fmt.Fprintln(r.errs, "The state of migrations is unknown:", err)
		}
		if r.json {
			err = printJSON(r.out, s)
		} else {
			err = s.print(r.out)
		}
		if err == nil && s.State != health.Healthy {
			err = exitError{exitPartial, errors.New("the cluster needs attention")}
		}
		return err
	})
	return cmd
}

type status struct {
	cluster.Overview
	Migrations []migrate.Status `json:"migrations"`
}

// headline is the verdict in one line.
func (s status) headline() string {
	var summaries []string
	for _, problem := range s.Problems {
		summaries = append(summaries, problem.Summary)
	}
	switch s.State {
	case health.Healthy:
		return "Healthy: nothing is at risk."
	case health.AtRisk:
		return "AT RISK: " + strings.Join(summaries, ", ") + "."
	}
	return "UNAVAILABLE: " + strings.Join(summaries, ", ") + "."
}

func printFindings(w io.Writer, label string, findings []health.Finding) {
	for _, f := range findings {
		fmt.Fprintf(w, "\n%s: %s\n", label, f.Summary)
		for _, detail := range f.Details {
			fmt.Fprintf(w, "  - %s\n", printableLines(detail))
		}
		if more := f.Count - len(f.Details); more > 0 && len(f.Details) > 0 {
			fmt.Fprintf(w, "  - and %s more\n", formatCount(more))
		}
		fmt.Fprintf(w, "  %s\n", f.Advice)
	}
}

func (s status) print(w io.Writer) error {
	databases := plural(s.Databases, "database")
	if s.Estimated > 0 {
		databases = "About " + databases
	} else if s.Incomplete {
		databases = "At least " + databases
	}
	fmt.Fprintf(w, "%s\n%s on %s, %s requests/s, p99 %.1f ms.\n", s.headline(),
		databases, plural(len(s.Nodes), "node"), formatCount(s.Rate), s.P99)
	s.printVersions(w)
	fmt.Fprintln(w, backupLine(s.Backup))
	s.printWork(w)
	printFindings(w, "Problem", s.Problems)
	printFindings(w, "Warning", s.Warnings)

	fmt.Fprintln(w)
	t := newTable(w, "NODE", "STATE", "REPLICAS", "LEADERS", "AWAKE", "CALLS/S", "CPU",
		"ENTRIES/SYNC", "LOG", "DISK FREE")
	for _, n := range s.Nodes {
		if n.State == cluster.NodeDown {
			t.add(n.Name, n.State)
			continue
		}
		t.add(n.Name, n.State, formatCount(n.Replicas), formatCount(n.Leaders),
			formatCount(n.Awake), formatCount(n.Load), fmt.Sprintf("%.0f%%", 100*n.CPU),
			fmt.Sprintf("%.1f", n.EntriesPerSync), formatBytes(n.LogBytes), formatBytes(n.DiskFree))
	}
	if err := t.flush(); err != nil || len(s.Busiest) == 0 {
		return err
	}
	fmt.Fprintln(w)
	t = newTable(w, "BUSIEST", "CALLS/S", "LEADER", "SIZE")
	for _, d := range s.Busiest {
		t.add(d.Name, formatCount(d.Rate), d.Leader, formatBytes(d.Size))
	}
	return t.flush()
}

// printVersions names the cluster's version and the builds of the nodes that are up.
func (s status) printVersions(w io.Writer) {
	var builds []string
	upgradable := true
	for _, n := range s.Nodes {
		if n.Version != "" && !slices.Contains(builds, n.Version) {
			builds = append(builds, n.Version)
		}
		upgradable = upgradable && n.Reads.Newest > s.ClusterVersion
	}
	fmt.Fprintf(w, "Cluster version %d, on Flotilla %s.\n", s.ClusterVersion, strings.Join(builds, " and "))
	if upgradable {
		fmt.Fprintln(w, "Every node reads a newer version. 'flotilla cluster upgrade' raises it, for good.")
	}
}

// printWork prints a line for each thing that is going on in the background.
func (s status) printWork(w io.Writer) {
	if s.Recovering > 0 {
		fmt.Fprintf(w, "Recovering %s, %s to copy", plural(s.Recovering, "replica"),
			formatBytes(s.RecoveryBytes))
		if s.RecoverySeconds > 0 {
			fmt.Fprintf(w, ", about %.0f s left", s.RecoverySeconds)
		}
		fmt.Fprintln(w, ".")
	}
	if s.Moving > 0 {
		fmt.Fprintf(w, "Moving %s between nodes.\n", plural(s.Moving, "database"))
	}
	for _, m := range s.Migrations {
		if m.Done < m.Total {
			fmt.Fprintf(w, "Migration %s is %s: %s of %s migrated, %s failed.\n", m.Name, m.State,
				formatCount(m.Done), formatCount(m.Total), formatCount(m.Failed))
		}
	}
}

// listTroubled names the databases behind the counts of status.
func (r *remote) listTroubled(ctx context.Context, state health.State) error {
	if state != health.Unavailable && state != health.AtRisk {
		return usageErrorf("--state is %s or %s", health.Unavailable, health.AtRisk)
	}
	list, err := r.Troubled(ctx, state)
	if err != nil {
		return err
	}
	if r.json {
		err = printJSON(r.out, list)
	} else {
		t := newTable(r.out, "NAME", "CONDITION", "NODES")
		for _, d := range list.Databases {
			t.add(d.Name, d.Condition, strings.Join(d.Nodes, ","))
		}
		err = t.flush()
	}
	if err == nil && list.Incomplete {
		err = exitError{exitPartial, errors.New("part of the directory cannot be read, " +
			"so databases with no replica in reach are missing from this list")}
	}
	return err
}
