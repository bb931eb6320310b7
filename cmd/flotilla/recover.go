package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/backup"
	"github.com/flotilla-db/flotilla/internal/backup/store"
	"github.com/flotilla-db/flotilla/internal/cluster/restore"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/database/door"
	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/exports"
	"github.com/flotilla-db/flotilla/internal/sqlite"
	"github.com/flotilla-db/flotilla/internal/sqlite/trailer"
)

// atFlag adds --at. One that is empty, as from an unset variable, must not pass for the latest state.
func atFlag(cmd *cobra.Command, at *string, usage string) {
	cmd.Flags().StringVar(at, "at", "", usage)
	cmd.PreRunE = func(cmd *cobra.Command, _ []string) error {
		if parsed, err := backup.ParseAt(*at); err != nil {
			return usageErrorf("--at: %w", err)
		} else if parsed.Latest() && cmd.Flags().Changed("at") {
			return usageErrorf("--at is empty")
		}
		return nil
	}
}

const atUsage = "a `time` with its zone, or a bookmark; by default the latest state"

func backupRecover(r *remote) *cobra.Command {
	var q restore.Request
	cmd := &cobra.Command{
		Use:   "recover --from URL --lost-at TIME",
		Short: "Rebuild a lost cluster's databases in this one",
		Long: `Makes every database that a backup has and whose name is free, with its limit, and so that its tokens
work. Then installs the migrations. This cluster needs the lost one's secret file.

It writes nothing to the backup, so it also serves as a rehearsal. If it is interrupted, repeat it.
Exits with 3 unless the backup shows that it is whole up to --at, or to a minute before --lost-at. It recovers
what there is all the same, and --json gives the point that each has reached.`,
		Example: "  flotilla backup recover --from 's3://books/prod?endpoint=https://s3.example.com' --lost-at 2027-01-31T17:00:00Z",
		Args:    cobra.NoArgs,
		RunE: r.run(func(ctx context.Context, _ []string) error {
			recovery, err := r.Recover(ctx, q)
			if err != nil {
				return err
			}
			bar, started := newProgress(r.errs), recovery.Started
			err = poll(ctx, func() (done bool, err error) {
				if recovery, err = r.Recovery(ctx); err == nil && recovery.Started.Before(started) {
					err = errors.New("the node that ran the recovery has stopped; repeat the command to resume")
				}
				bar.show("Recovering", recovery.Done, recovery.Total)
				return err == nil && recovery.State != restore.Running, err
			})
			if bar.clear(); err != nil {
				return err
			}
			return r.showRecovery(recovery)
		}),
	}
	cmd.Flags().StringVar(&q.From, "from", "", "`URL` of the backup")
	cmd.MarkFlagRequired("from")
	atFlag(cmd, &q.At, "recover what there was at a `time`, and not the latest")
	cmd.Flags().StringVar(&q.LostAt, "lost-at", "", "the `time` until which the cluster ran, or \"unknown\" to take the backup as it is")
	// Spares applications new tokens, and is off because a revocation after `backup stop` or a move would be undone.
	// Give it if there was none. It has no gain to measure. See journal/bugs/closed-former-bucket-warns-on-every-revocation.md.
	cmd.Flags().BoolVar(&q.KeepTokens, "keep-tokens", false, "say that nothing was revoked, suspended, held or withdrawn after the cluster left this archive")
	return cmd
}

func (r *remote) showRecovery(recovery restore.Recovery) error {
	made, present, problems := 0, 0, recovery.Problems
	var newest time.Time
	for _, db := range recovery.Databases {
		where := db.Name
		if db.Mark != nil {
			if made, where = made+1, fmt.Sprintf("%s, at %s", db.Name, db.Mark); db.Time.After(newest) {
				newest = db.Time
			}
		} else if db.Problem == "" {
			present++
		}
		if db.Problem != "" {
			problems = append(problems, where+": "+db.Problem)
		} else if db.NeedsTokens {
			problems = append(problems, db.Name+" needs new tokens, since a later deletion or revocation ended them")
		}
	}
	text := fmt.Sprintf("Recovered %s of %s from %s.", formatCount(made), plural(recovery.Total, "database"), recovery.From)
	if present > 0 {
		text += fmt.Sprintf("\n%s had been recovered already.", plural(present, "database"))
	}
	if made > 0 {
		text += "\nThe last state saved is from " + newest.Format(time.RFC3339) + "." +
			"\nRepeat any revocation that had not succeeded, and any deletion since then."
	}
	if !recovery.Alive.IsZero() {
		text += "\nThe archive last heard from its cluster at " + recovery.Alive.Format(time.RFC3339) + "."
	}
	text += "\n" + wholeUpTo(recovery.Whole)
	for _, problem := range problems {
		text += "\n  - " + printable(problem)
	}
	err := r.report(recovery, "%s\nThis cluster saves nothing to that archive: see `flotilla backup status`.", text)
	if err == nil && recovery.State != restore.Complete {
		err = exitError{exitPartial, errors.New("the recovery is incomplete")}
	}
	return err
}

func wholeUpTo(t time.Time) string {
	if t.IsZero() {
		return "The archive is from before cluster version 5, and does not say up to when it has every write."
	}
	return "The archive has every write up to " + t.Format(time.RFC3339) + "."
}

func backupExport(r *remote) *cobra.Command {
	var from, at, secretFile string
	var overwrite bool
	cmd := &cobra.Command{
		Use:   "export NAME [FILE] --from URL",
		Short: "Copy a database from a backup to a plain SQLite file, with no cluster",
		Long: `Reads the bucket itself, with this machine's credentials. FILE defaults to NAME.db, and must not exist.
The database may have been deleted since. Only an insecure cluster's backup needs no --secret-file.

A time is refused unless the backup shows that it has every write up to then, which can take half a minute for one that
has just passed. Without --at, it exits with 3 if the cluster is known to have gone on without saving the database there.`,
		Example: "  flotilla backup export acme --from file:///mnt/backup --secret-file secret --at 2027-01-31T17:00:00Z",
		Args:    cobra.RangeArgs(1, 2),
		RunE: r.run(func(ctx context.Context, args []string) error {
			name, path := args[0], append(args, args[0]+exports.Suffix)[1]
			a, err := findArchive(ctx, from, secretFile)
			if err != nil {
				return err
			}
			state, _ := backup.ParseAt(at)
			if err := state.CheckPast(); err != nil {
				return fmt.Errorf("--at: %w", err)
			}
			var mark backup.Mark
			var found backup.Finding
			packs, began := a.Packs(nil), time.Now()
			size, err := exports.Write(path, overwrite, func(w io.Writer) (err error) {
				if found, err = packs.Find(ctx, name, topology.Hash(name), state); err == nil {
					mark, err = exportState(ctx, packs, found.Life, state, began, filepath.Dir(path), w)
				}
				return err
			})
			if errors.Is(err, fs.ErrExist) {
				return fmt.Errorf("%w; name another file, or add --overwrite", err)
			} else if err != nil {
				return err
			}
			text := fmt.Sprintf("Exported %s at %s to %s (%s).", name, mark, path, formatBytes(size))
			var short error
			if state.Latest() && !found.EndKnown() {
				var whole time.Time
				whole, short = restore.JudgeLatest(ctx, a, found)
				text += "\n" + wholeUpTo(whole)
			}
			switch err := r.report(restore.Restored{Name: name, Mark: mark}, "%s", text); {
			case err != nil:
				return err
			case found.Record.Contested:
				return exitError{exitPartial, restore.ErrContested}
			case short != nil:
				return exitError{exitPartial, fmt.Errorf("the file may lack later writes: %w", short)}
			}
			return nil
		}),
	}
	cmd.Flags().StringVar(&from, "from", "", "`URL` of the backup")
	cmd.Flags().StringVar(&secretFile, "secret-file", "", "the secret `file` of the cluster that wrote it")
	// As for `db export`: it saves removing FILE first, and is off because that may be the only copy.
	cmd.Flags().BoolVar(&overwrite, "overwrite", false, "replace FILE if it exists")
	cmd.MarkFlagRequired("from")
	atFlag(cmd, &at, atUsage)
	return cmd
}

func findArchive(ctx context.Context, url, secretFile string) (_ *backup.Archive, err error) {
	var secret *auth.Secret
	if secretFile != "" {
		if secret, err = auth.LoadSecret(secretFile); err != nil {
			return nil, err
		}
	}
	location, err := store.Parse(url)
	if err != nil {
		return nil, usageErrorf("%w", err)
	}
	return backup.Find(ctx, location, secret, "")
}

// exportState rebuilds the database under dir, since changes are applied in no order that could be streamed.
func exportState(ctx context.Context, packs *backup.Packs, db *backup.Life, at backup.At, since time.Time, dir string,
	w io.Writer) (mark backup.Mark, err error) {
	f, err := disk.NewTemp(dir)
	if err != nil {
		return mark, err
	}
	defer f.Close()
	reached, err := packs.Restore(ctx, db.Database, at, since, f)
	if err != nil {
		return mark, err
	}
	return db.Mark(reached), writeExport(ctx, db.Name, f, dir, w)
}

// writeExport gives what `db export` would: a file with nothing of its deleted rows, and with a checksum.
func writeExport(ctx context.Context, name string, f disk.File, tempDir string, w io.Writer) error {
	size, err := f.Size()
	if err != nil {
		return err
	}
	source := sqlite.Source(io.NewSectionReader(f, 0, size))
	if size == 0 { // it was never written
		source = bytes.NewReader(sqlite.EmptyDatabase())
	}
	clean, err := sqlite.Export(ctx, source, database.FileOptions(tempDir), door.Export(name))
	if err != nil {
		return err
	}
	defer clean.Close()
	summed, _, err := trailer.Append(io.NewSectionReader(clean, 0, clean.Size()), clean.Size())
	if err == nil {
		_, err = io.Copy(w, summed)
	}
	return err
}
