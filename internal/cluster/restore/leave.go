package restore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup"
	"github.com/flotilla-db/flotilla/internal/backup/store"
	"github.com/flotilla-db/flotilla/internal/cluster/outcome"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/format"
)

// An archive that the cluster has left hears of no further restriction: no revocation, suspension, hold or withdrawal. Once
// it is marked as outdated, a recovery from it keeps only the tokens and migrations that a later archive vouches for
// (tokens.go). Until then the topology lists it as Former, and no restriction succeeds.
//
// It is marked as soon as another takes its place, since its bucket may soon be closed. After a stop it is still the
// cluster's last, from which a recovery is to keep all tokens, so the mark waits for a revocation, a suspension or the
// next start. Until then, holds and withdrawals are added to it as postscripts.

// parts reports whether the cluster may have another history than the archive that it is leaving.
func (b *Backup) parts(from topology.Backup, conflict bool) bool {
	return from.Archive != "" && (conflict || from.Conflict != "" || !b.isAdmitted(from.Archive))
}

// replace has the cluster go on with another archive, or with none.
func (b *Backup) replace(ctx context.Context, old, next topology.Backup, conflict bool) error {
	err := b.Amend(ctx, func(t *topology.Topology) error {
		switch {
		case t.Backup.Archive == next.Archive:
			t.Backup.Keep = next.Keep
			return nil
		case t.Backup.Archive != old.Archive:
			return fmt.Errorf("%w: another request has just changed the backup", outcome.ErrRefused)
		case old.Archive != "":
			parted := b.parts(t.Backup, conflict)
			t.Former = append(slices.Clip(t.Former), topology.Former{
				Archive: old.Archive, Until: time.Now().Add(old.Keep).Unix(), Parted: parted,
			})
			if parted {
				t.Parted = append(slices.Clip(t.Parted), archiveName(old.Archive))
			}
		}
		t.Backup = next
		return nil
	})
	if err == nil {
		b.Spread(ctx, b.upNodes()) // a node that misses it shows in the status until it has heard
	}
	return err
}

// OutdateFormer marks every archive that the cluster has left. It fails unless all are marked, or past keeping.
func (b *Backup) OutdateFormer(ctx context.Context) error {
	if b.Check() != nil {
		return nil
	}
	return b.settleFormer(ctx, b.View().Former, func(topology.Former, error) bool { return false })
}

// TellFormer is OutdateFormer for a hold or a withdrawal.
func (b *Backup) TellFormer(ctx context.Context) error {
	if b.Check() != nil {
		return nil
	}
	untold := slices.DeleteFunc(slices.Clone(b.View().Former), func(f topology.Former) bool {
		return !f.Parted && b.View().Allows(format.Fifth) && b.addPostscript(ctx, f.Archive) == nil
	})
	return b.settleFormer(ctx, untold, func(topology.Former, error) bool { return false })
}

func (b *Backup) addPostscript(ctx context.Context, archive string) error {
	ctx, cancel := context.WithTimeout(ctx, savePatience)
	defer cancel()
	at, _ := store.Parse(archive) // as it was when the cluster took it
	a, err := backup.Open(ctx, at, b.o.Secret)
	if err != nil {
		return err
	}
	migrations, err := b.o.Migrations.Save(ctx)
	if err != nil {
		return err
	}
	return a.Catalog().PutPostscript(ctx, migrations)
}

// settleFormer marks some archives and strikes them off the list. One that fails stays there, unless it is given up.
func (b *Backup) settleFormer(ctx context.Context, all []topology.Former, givenUp func(topology.Former, error) bool) error {
	ctx, cancel := context.WithTimeout(ctx, savePatience)
	defer cancel()
	failures := make([]error, len(all))
	work.Each(all, nodesAtOnce, func(i int, former topology.Former) {
		switch err := b.outdate(ctx, former); {
		case err == nil:
		case givenUp(former, err) || time.Now().Unix() >= former.Until:
			b.Log.Warn("giving up a former archive; delete it, since a recovery from it would undo later revocations",
				"archive", former.Archive, "error", err)
		default:
			failures[i] = fmt.Errorf("the former archive %s cannot be marked as outdated (%v), and a recovery from that one "+
				"would undo it; give the nodes access again, or delete that archive and repeat your last "+
				"`flotilla backup start` or `stop` with --discard-unsaved", former.Archive, err)
			return
		}
		forgetting, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
		defer cancel()
		b.Amend(forgetting, func(t *topology.Topology) error { // or else it is tried again
			t.Former = slices.DeleteFunc(slices.Clone(t.Former), func(f topology.Former) bool { return f == former })
			return nil
		})
	})
	return errors.Join(failures...)
}

func (b *Backup) outdate(ctx context.Context, former topology.Former) error {
	at, err := store.Parse(former.Archive)
	if err != nil {
		return err
	}
	return backup.Outdate(ctx, at, b.o.Secret, former.Parted)
}
