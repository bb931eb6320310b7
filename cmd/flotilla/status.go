package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/migrate"
)

func newStatusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show the cluster at a glance",
		Long: `Shows what the web console shows, and wakes no database.
Exits with 3 if a node is down or a database is at risk.`,
		Example: "  flotilla status\n  watch flotilla status",
		Args:    cobra.NoArgs,
	}
	r := newRemote(cmd)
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
		if err == nil && len(s.troubles()) > 0 {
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

// troubles lists what an operator should know of, worst first.
func (s status) troubles() (troubles []string) {
	note := func(n int, noun, what string) {
		if n > 0 {
			troubles = append(troubles, plural(n, noun)+" "+what)
		}
	}
	down := 0
	for _, n := range s.Nodes {
		if n.State == cluster.NodeDown {
			down++
		}
	}
	note(s.Unavailable, "database", "without a majority")
	note(down, "node", "down")
	note(s.AtRisk, "database", "short of a replica")
	note(s.Damaged, "replica", "damaged")
	return troubles
}

func (s status) print(w io.Writer) error {
	verdict := "Healthy: nothing is at risk."
	if troubles := s.troubles(); len(troubles) > 0 {
		verdict = "AT RISK: " + strings.Join(troubles, ", ") + "."
	}
	fmt.Fprintf(w, "%s\n%s on %s, %s requests/s, p99 %.1f ms.\n", verdict,
		plural(s.Databases, "database"), plural(len(s.Nodes), "node"), formatCount(s.Rate), s.P99)
	s.printWork(w)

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
