package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup"
	"github.com/flotilla-db/flotilla/internal/backup/saver"
	"github.com/flotilla-db/flotilla/internal/backup/store"
	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/outcome"
	"github.com/flotilla-db/flotilla/internal/cluster/rpc"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/disk"
)

// A spool takes part in the beginning and the end of its node's life: it needs the archive's key before the node leads
// anything, and must be empty before the node is removed.

const (
	callKey    rpc.Method[string, []byte]     = "backup-key"
	callVacate rpc.Method[rpc.None, rpc.None] = "backup-vacate"
)

// openSpool returns a directory of the node's disk, whose failures are the node's.
func (o Options) openSpool(dir string) (disk.FS, error) {
	fs, err := disk.NewOS(dir)
	if err != nil {
		return nil, err
	}
	return disk.OnFailedSync(fs, o.SyncFailed), nil
}

func (s *source) AskForKey(ctx context.Context, answer func(sealed []byte)) {
	ctx, cancel := context.WithTimeout(ctx, env.Patience)
	defer cancel()
	others := slices.DeleteFunc(s.upNodes(), func(node string) bool { return node == s.Self.Name })
	work.Each(others, nodesAtOnce, func(_ int, node string) {
		if sealed, err := callKey.Call(ctx, s.Peers, node, s.archive); err == nil && len(sealed) > 0 {
			answer(sealed)
			cancel()
		}
	})
}

func (b peer) keyHere(_ context.Context, archive string) ([]byte, error) {
	if s := b.saving.Load(); s != nil && s.archive == archive {
		return s.SealedKey(), nil
	}
	return nil, nil
}

// Vacate implements [rescue.Archive].
func (b *Backup) Vacate(ctx context.Context, node string) error {
	if to := b.View().Backup; to.Archive == "" || to.Conflict != "" {
		return nil
	}
	if asked := time.Now(); emptySpool(ctx, b, node) != nil || !reserveIsSpare(ctx, b, node, asked) {
		return fmt.Errorf("%w: %s is drained, but may hold changes that the backup's store has not taken; remove it "+
			"when 'flotilla backup status' is ok, or stop it first to give those up", outcome.ErrRefused, node)
	}
	return nil
}

func emptySpool(ctx context.Context, b *Backup, node string) error {
	ctx, cancel := context.WithTimeout(ctx, env.Patience)
	defer cancel()
	_, err := callVacate.Call(ctx, b.Peers, node, rpc.None{})
	return err
}

// reserveIsSpare reports whether a node has no reserve, or all that it had by a time is saved. A node cannot tell that
// itself, since it asks no leader about the databases that have left it.
func reserveIsSpare(ctx context.Context, b *Backup, node string, asked time.Time) bool {
	ctx, cancel := context.WithTimeout(ctx, reportPatience+env.Patience)
	defer cancel()
	r, err := callReport.Call(ctx, b.Peers, node, inquiry{From: b.Self.Name, Version: b.View().Version})
	return err == nil && !r.Reserved || catchesUp(ctx, b, asked)
}

// checkNothingWaits precedes the leaving of an archive, which deletes every node's spool. They cannot be sent later
// instead: the cluster may be a clone that was kept from its original's store.
func checkNothingWaits(ctx context.Context, b *Backup) error {
	if b.View().Backup.Archive == "" {
		return nil
	}
	asked := time.Now()
	failed := b.tellAll(ctx, callVacate)
	s := b.Status(ctx)
	if s.State == saver.Conflict {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, env.Patience)
	defer cancel()
	if failed != nil || s.reserved || s.Behind > 0 || s.partial { // or else an idle cluster needs no store
		at, _ := store.Parse(s.Archive)
		_, err := backup.Open(ctx, at, b.o.Secret)
		if errors.Is(err, backup.ErrKey) { // nothing in it is of any use
			return nil
		}
		failed = cmp.Or(failed, err)
	}
	if failed == nil && !(s.Stalled && s.reserved) && catchesUp(ctx, b, asked) {
		return nil
	}
	return fmt.Errorf("%w: the nodes may hold changes that the store has not taken, and those moments could then never be "+
		"restored; repeat this when `flotilla backup status` is ok, or add --discard-unsaved", outcome.ErrRefused)
}

// catchesUp reports whether every database is known to be saved up to a time before ctx ends. No spool has first
// files, settings or lists. Leaders send what other nodes have not, but a store that can be read may still refuse it.
func catchesUp(ctx context.Context, b *Backup, asked time.Time) bool {
	for work.Sleep(ctx, settleTime) {
		waited := time.Since(asked)
		if s := b.Status(ctx); ctx.Err() == nil && s.Behind == 0 && s.Lag <= waited.Seconds() {
			return true
		}
	}
	return false
}
