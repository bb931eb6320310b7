package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/flotilla-db/flotilla/internal/backup/saver"
	"github.com/flotilla-db/flotilla/internal/cluster/health"
	"github.com/flotilla-db/flotilla/internal/cluster/restore"
)

func newBackupCommand() *cobra.Command {
	cmd := newGroupCommand("backup", "Save every database to a bucket, and get them back",
		"  flotilla backup start 's3://books/prod?endpoint=https://s3.example.com'\n  flotilla backup status")
	r := newRemote(cmd)
	cmd.AddCommand(backupStart(r), backupStop(r), backupStatus(r), backupVerify(r), backupDrill(r), backupRekey(r),
		backupRecover(r), backupExport(r))
	return cmd
}

func discardFlag(cmd *cobra.Command, discard *bool) {
	// Lets the cluster leave an archive whose store takes nothing more, and is off because the moments that only the nodes
	// hold can then never be restored. Give it if that store is gone for good. See journal/bugs/replacing-an-archive-drops-the-spool.md.
	cmd.Flags().BoolVar(discard, "discard-unsaved", false, "give up the history that the present archive's store has not taken")
}

// Backup brings back any moment, also after the loss of all nodes. It is off because it needs a bucket that only the
// operator can name. Turn it on for any data that matters. See journal/decisions/backup.md.
func backupStart(r *remote) *cobra.Command {
	var discard bool
	var keep time.Duration
	cmd := &cobra.Command{
		Use:   "start URL",
		Short: "Start the backup, or move it",
		Long: `Has every node save the changes that it commits, within seconds, encrypted under the cluster's secret.
Keep a copy of the secret file elsewhere: without it the backup cannot be read.

URL is s3://BUCKET/PREFIX?endpoint=https://HOST, or file:///DIRECTORY if every node has that mounted.
Each node takes its credentials from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or from its
~/.aws/credentials. Nothing starts unless every node that is up can write, list, read and delete there.`,
		Example: "  flotilla backup start 's3://books/prod?endpoint=https://s3.example.com' --keep 30d",
		Args:    cobra.ExactArgs(1),
		RunE: r.run(func(ctx context.Context, args []string) error {
			s, err := r.StartBackup(ctx, args[0], keep, discard)
			if err != nil {
				return err
			}
			return r.report(s, "Saving to %s.\n`flotilla backup status` says ok once every database is saved.", s.Archive)
		}),
	}
	cmd.Flags().DurationVar(&keep, "keep", 0, "how long history must be kept, at first 30d")
	discardFlag(cmd, &discard)
	return cmd
}

func backupStop(r *remote) *cobra.Command {
	var discard bool
	cmd := &cobra.Command{
		Use:     "stop",
		Short:   "Turn the backup off, and leave what is saved",
		Long:    "Turns the backup off. Its archive stays in the bucket, and a later start begins another.",
		Example: "  flotilla backup stop",
		Args:    cobra.NoArgs,
		RunE: r.run(func(ctx context.Context, _ []string) error {
			s, err := r.StopBackup(ctx, discard)
			if err != nil {
				return err
			}
			return r.report(s, "Backup is off. Nothing was deleted from its archive.")
		}),
	}
	discardFlag(cmd, &discard)
	return cmd
}

func backupStatus(r *remote) *cobra.Command {
	return &cobra.Command{
		Use:     "status",
		Short:   "Show whether every database is saved",
		Long:    "Asks every node, and wakes no database. Exits with 3 unless the backup is off or ok.",
		Example: "  flotilla backup status",
		Args:    cobra.NoArgs,
		RunE: r.run(func(ctx context.Context, _ []string) error {
			s, err := r.BackupStatus(ctx)
			if err != nil {
				return err
			}
			return r.showBackup(s)
		}),
	}
}

func backupVerify(r *remote) *cobra.Command {
	return &cobra.Command{
		Use:   "verify",
		Short: "Read back all that the latest states depend on",
		Long: `Has the nodes download and authenticate each database's last base and the changes since, which they
otherwise do slowly. What is damaged is saved again. Ends like 'flotilla backup status'.`,
		Example: "  flotilla backup verify",
		Args:    cobra.NoArgs,
		RunE:    r.run(func(ctx context.Context, _ []string) error { return r.readBack(ctx, "Verifying", r.VerifyBackup) }),
	}
}

func backupDrill(r *remote) *cobra.Command {
	return &cobra.Command{
		Use:   "drill",
		Short: "Restore every database on trial, and check it",
		Long: `Is 'flotilla backup verify', and also has each database rebuilt from the bucket alone in a temporary file, and
checked by SQLite. The nodes do that monthly by themselves. No database is changed.`,
		Example: "  flotilla backup drill",
		Args:    cobra.NoArgs,
		RunE:    r.run(func(ctx context.Context, _ []string) error { return r.readBack(ctx, "Drilling", r.DrillBackup) }),
	}
}

func (r *remote) readBack(ctx context.Context, label string, begin func(context.Context) error) error {
	if err := begin(ctx); err != nil {
		return err
	}
	var s restore.Status
	bar, total := newProgress(r.errs), 0
	err := poll(ctx, func() (done bool, err error) {
		s, err = r.BackupStatus(ctx)
		total = max(total, s.Unverified)
		bar.show(label, total-s.Unverified, total)
		return err == nil && (s.Unverified == 0 || s.Stalled), err
	})
	if bar.clear(); err != nil {
		return err
	}
	return r.showBackup(s)
}

func backupRekey(r *remote) *cobra.Command {
	return &cobra.Command{
		Use:   "rekey",
		Short: "Seal the backup under the cluster's new secret",
		Long: `Run it while the nodes have the new secret as --secret-file, and the old one as --other-secret-file. From then
on only the new one opens the archive, with all its history.`,
		Example: "  flotilla backup rekey",
		Args:    cobra.NoArgs,
		RunE: r.run(func(ctx context.Context, _ []string) error {
			s, err := r.RekeyBackup(ctx)
			if err != nil {
				return err
			}
			return r.report(s, "Only the node's --secret-file now opens %s. Keep a copy of it elsewhere.", s.Archive)
		}),
	}
}

func (r *remote) showBackup(s restore.Status) (err error) {
	if r.json {
		err = printJSON(r.out, s)
	} else {
		printBackup(r.out, s)
	}
	if err == nil && s.State != saver.Off && s.State != saver.OK {
		err = exitError{exitPartial, errors.New("the backup needs attention")}
	}
	return err
}

// backupLine is the backup's state in one line.
func backupLine(b health.Backup) string {
	switch saver.State(b.State) {
	case saver.Off:
		return "Backup is off; `flotilla backup start` turns it on."
	case saver.OK:
		return fmt.Sprintf("Backup is ok: every write older than %.1f s is saved, in %s.", b.Lag, formatBytes(b.Bytes))
	case saver.Unknown, saver.Conflict:
		return fmt.Sprintf("Backup state: %s.", b.State)
	}
	return fmt.Sprintf("Backup state: %s, with a lag of %.1f s.", b.State, b.Lag)
}

func printBackup(w io.Writer, s restore.Status) {
	fmt.Fprintln(w, backupLine(s.Health()))
	if s.State == saver.Off {
		return
	}
	fmt.Fprintf(w, "Archive: %s\n%s behind, %s, %s passed. History is kept for %s.\n", printable(s.Archive),
		plural(s.Behind, "database"), plural(s.Gaps, "gap"), plural(s.Drills, "drill"), s.Keep)
	if s.Unverified > 0 {
		fmt.Fprintf(w, "%s to be verified.\n", plural(s.Unverified, "database"))
	}
	if len(s.Problems) > 0 {
		fmt.Fprintln(w, "\nProblems:")
		for _, p := range s.Problems {
			fmt.Fprintf(w, "  - %s\n", printable(p.Message))
		}
		fmt.Fprintf(w, "  %s\n", health.BackupAdvice(string(s.State)))
	}
}
