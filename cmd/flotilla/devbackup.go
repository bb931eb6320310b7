package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup/store"
	"github.com/flotilla-db/flotilla/internal/client"
	"github.com/flotilla-db/flotilla/internal/cluster/restore"
	"github.com/flotilla-db/flotilla/internal/hrana"
)

// startDevBackup reports whether backup is on. Unless a bucket is named, data that was kept stays with its own.
func startDevBackup(ctx context.Context, c *client.Client, bucket, dir string, w io.Writer) (bool, error) {
	s, err := c.BackupStatus(ctx)
	switch {
	case err != nil:
	case bucket == "off":
		s, err = c.StopBackup(ctx, true)
	case bucket != ownBucket:
		s, err = c.StartBackup(ctx, bucket, 0, true)
	case s.URL == "":
		if bucket, err = store.DirectoryURL(filepath.Join(dir, "backup")); err == nil {
			s, err = c.StartBackup(ctx, bucket, 0, true)
		}
	}
	if s.URL != "" {
		fmt.Fprintf(w, "Every change is backed up to %s\n", s.URL)
	}
	return s.URL != "", err
}

// demoRestore deletes a firm's books, and gets them back.
func demoRestore(ctx context.Context, c *client.Client, w io.Writer) error {
	const firm = "firm-000000"
	var saved restore.History
	err := poll(ctx, func() (_ bool, err error) {
		saved, err = c.History(ctx, firm)
		return saved.Bookmark != "", err
	})
	count := func() (rows int) {
		if err == nil {
			var result hrana.Result
			if result, err = c.Read(ctx, firm, "SELECT count(*) FROM lines"); err == nil {
				rows = int(result.Rows[0][0].Int)
			}
		}
		return rows
	}
	had, before := count(), time.Now().UTC().Format(time.RFC3339Nano)
	if mistake := c.Stream(firm); err == nil {
		_, err = mistake.Execute(ctx, "DELETE FROM lines")
		err = cmp.Or(err, mistake.Close(ctx))
	}
	left, began := count(), time.Now()
	if err == nil {
		fmt.Fprintf(w, "\nA mistake: DELETE FROM lines leaves %s with %d of its %s lines.\n\n  flotilla db restore %[1]s --at %[4]s\n\n",
			firm, left, formatCount(had), before)
		_, err = c.Restore(ctx, restore.Rewind{Copy: restore.Copy{Name: firm, At: before}})
	}
	if back := count(); err == nil {
		fmt.Fprintf(w, "Restored in %.1f s: it has %s lines again.\n", time.Since(began).Seconds(), formatCount(back))
	}
	return err
}
