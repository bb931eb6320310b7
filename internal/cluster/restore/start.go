package restore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup"
	"github.com/flotilla-db/flotilla/internal/backup/saver"
	"github.com/flotilla-db/flotilla/internal/backup/store"
	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/outcome"
	"github.com/flotilla-db/flotilla/internal/cluster/rpc"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/format"
)

// DefaultKeep is how long history is to be kept, unless the operator says.
const DefaultKeep = 30 * 24 * time.Hour

var (
	errOff        = fmt.Errorf("%w: backup is off; `flotilla backup start` turns it on", outcome.ErrRefused)
	errInConflict = fmt.Errorf("%w: another cluster has written to the archive, so this one changes nothing there; "+
		"`flotilla backup start` begins one of its own", outcome.ErrRefused)
)

// Start has the cluster save to a bucket, once every node that is up has shown that it can. It goes on
// with the archive that it has there, unless that can no longer be opened or is in conflict. A keep of
// zero leaves it as it is. Discard is as for [Backup.Stop].
func (b *Backup) Start(ctx context.Context, url string, keep time.Duration, discard bool) error {
	if err := b.Check(); err != nil {
		return err
	}
	bucket, err := store.Parse(url)
	if err != nil {
		return refusal(err)
	}
	if _, err := b.ReadRoot(ctx); err != nil {
		return err
	}
	old, conflict := b.View().Backup, b.Status(ctx).State == saver.Conflict
	if bucket.String() == old.Archive { // the only URL that the status prints
		bucket, _ = bucket.Split()
	}
	if outer, nested := backup.Enclosing(bucket); nested {
		return fmt.Errorf("%w: that URL is in an archive, where a recovery would not find another; give its bucket, %s",
			outcome.ErrRefused, outer)
	}
	archive, fresh, err := b.archiveIn(ctx, bucket, old.Archive, conflict)
	if discard && errors.Is(err, store.ErrNoDirectory) {
		archive, fresh, err = b.archiveIn(ctx, bucket, "", conflict)
	}
	if err != nil {
		return refusal(err)
	}
	next := topology.Backup{Archive: archive.Location().String(), Keep: DefaultKeep}
	if keep > 0 {
		next.Keep = keep
	} else if old.Keep > 0 {
		next.Keep = old.Keep
	}
	if err = b.probeAll(ctx, next.Archive); err == nil && fresh && !discard {
		err = checkNothingWaits(ctx, b)
	}
	if err == nil && fresh {
		askAll(ctx, b, callAdmit, next.Archive, env.Patience) // a node that misses it asks the others
	}
	if err == nil {
		err = b.replace(ctx, old, next, conflict)
	}
	if err == nil && fresh {
		for _, name := range b.View().Parted {
			archive.Catalog().MarkParted(ctx, name) // or else it passes for one that was rolled back
		}
	}
	if err == nil {
		// A store that is only silent may be back by the next revocation.
		unmarked := b.settleFormer(ctx, b.View().Former, func(f topology.Former, why error) bool {
			return discard && (f.Archive != old.Archive || errors.Is(why, store.ErrRefused))
		})
		if unmarked != nil {
			b.Log.Warn("no revocation can succeed until a former archive is marked", "error", unmarked)
		}
	}
	if fresh && err != nil && !errors.Is(err, outcome.ErrUnknown) {
		cleaning, cancel := context.WithTimeout(context.WithoutCancel(ctx), env.Patience)
		defer cancel()
		archive.Abandon(cleaning) // at worst a key is left, of an archive with nothing in it
	}
	return err
}

func archiveName(url string) string {
	at, _ := store.Parse(url) // as it was when the cluster took it
	_, name := at.Split()
	return name
}

// refusal is for an error of a store, before anything has changed in the cluster.
func refusal(err error) error {
	switch {
	case errors.Is(err, store.ErrURL):
		return fmt.Errorf("%w %w", outcome.ErrInvalid, err)
	case errors.Is(err, store.ErrBusy):
		return fmt.Errorf("%w: %v; try again", outcome.ErrNotApplied, err)
	case errors.Is(err, backup.ErrKey), errors.Is(err, outcome.ErrRefused):
		return fmt.Errorf("%w: %w", outcome.ErrRefused, err)
	}
	return fmt.Errorf("%w: the store cannot be used: %v; check the URL, and the node's credentials and network",
		outcome.ErrRefused, err)
}

func (b *Backup) archiveIn(ctx context.Context, bucket store.Location, current string, conflict bool) (
	_ *backup.Archive, fresh bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, 2*env.Patience)
	defer cancel()
	if at, err := store.Parse(current); err == nil {
		if parent, _ := at.Split(); parent == bucket && !conflict {
			if a, err := backup.Open(ctx, at, b.o.Secret); !errors.Is(err, backup.ErrKey) {
				return a, false, err
			}
		}
	}
	if dir := bucket.Directory(); dir != "" {
		if err := b.checkOutside(dir); err != nil {
			return nil, false, err
		}
		// Only the last part is made, so that a slip in the rest of the path is noticed.
		if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
			return nil, false, err
		}
	}
	create, v := backup.Create, b.View()
	if parted := len(v.Parted) > 0 || b.parts(v.Backup, conflict); parted && v.Allows(format.Fifth) {
		create = backup.CreateBranch
	}
	a, err := create(ctx, bucket, b.o.Secret)
	return a, true, err
}

// checkOutside refuses a directory that would be lost with the node's own, and would keep it from starting.
func (b *Backup) checkOutside(dir string) error {
	data, err := os.Stat(b.o.DataDir)
	for ; err == nil && dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		if info, err := os.Stat(dir); err == nil && os.SameFile(info, data) {
			return fmt.Errorf("%w: the directory lies in the data directory of %s", outcome.ErrRefused, b.Self.Name)
		}
	}
	return err
}

func (b *Backup) probeAll(ctx context.Context, archive string) error {
	_, failures := askAll(ctx, b, callProbe, archive, 2*env.Patience)
	for _, node := range slices.Sorted(maps.Keys(failures)) {
		if err := failures[node]; !errors.Is(err, rpc.ErrUnreachable) {
			return fmt.Errorf("%w: %s cannot use the store: %v; every node needs its own credentials, or "+
				"the same directory mounted", outcome.ErrRefused, node, err)
		}
	}
	return nil
}

func (b *Backup) probe(ctx context.Context, archive string) (none rpc.None, _ error) {
	at, err := store.Parse(archive)
	if err == nil && at.Directory() != "" {
		err = b.checkOutside(at.Directory())
	}
	if err != nil {
		return none, err
	}
	a, err := backup.Open(ctx, at, b.o.Secret)
	if err != nil {
		return none, err
	}
	_, err = a.Probe(ctx)
	return none, err
}

// Stop turns backup off. The archive stays as it is, and a later start begins another, with its retention. It refuses while changes
// wait for the store, unless it may discard those. It then also gives up the earlier archives that cannot be marked.
func (b *Backup) Stop(ctx context.Context, discard bool) error {
	if err := b.Check(); err != nil {
		return err
	}
	if _, err := b.ReadRoot(ctx); err != nil {
		return err
	}
	old := b.View().Backup
	if !discard {
		if err := checkNothingWaits(ctx, b); err != nil {
			return err
		}
	}
	earlier := b.View().Former
	err := b.replace(ctx, old, topology.Backup{Keep: old.Keep}, b.Status(ctx).State == saver.Conflict)
	if err == nil && discard {
		err = b.settleFormer(ctx, earlier, func(topology.Former, error) bool { return true })
	}
	return err
}

// Verify has every node read back what the latest states depend on. See [Status.Unverified].
func (b *Backup) Verify(ctx context.Context) error {
	if _, err := b.open(ctx); err != nil {
		return err
	}
	return b.tellAll(ctx, callVerify)
}

// Drill is Verify, and has each database restored and checked too.
func (b *Backup) Drill(ctx context.Context) error {
	if _, err := b.open(ctx); err != nil {
		return err
	}
	return b.tellAll(ctx, callDrill)
}

// Rekey seals the archive's key under the secret that this node signs with, and under no other. Every node
// that can talk to this one accepts that secret.
func (b *Backup) Rekey(ctx context.Context) error {
	a, err := b.openToChange(ctx)
	if err != nil {
		return err
	}
	if err := a.Rekey(ctx, b.o.Secret); err != nil {
		return fmt.Errorf("%w: keep both secrets, and repeat the request: %v", outcome.ErrUnknown, err)
	}
	return nil
}

// tellAll fails unless every node that is up has carried out a call which changes no database.
func (b *Backup) tellAll(ctx context.Context, m rpc.Method[rpc.None, rpc.None]) error {
	_, failures := askAll(ctx, b, m, rpc.None{}, env.Patience)
	for node, err := range failures {
		if !errors.Is(err, rpc.ErrUnreachable) {
			return fmt.Errorf("%w: %s: %v", outcome.ErrNotApplied, node, err)
		}
	}
	return nil
}

// openToChange refuses an archive that may be another cluster's, such as the one that this is a clone of.
func (b *Backup) openToChange(ctx context.Context) (*reader, error) {
	a, err := b.open(ctx)
	if err != nil {
		return nil, err
	} else if b.Status(ctx).State == saver.Conflict {
		return nil, errInConflict
	}
	return a, b.checkWriter(ctx, a)
}

// open returns the cluster's own archive.
func (b *Backup) open(ctx context.Context) (*reader, error) {
	if err := b.Check(); err != nil {
		return nil, err
	}
	url := b.View().Backup.Archive
	if url == "" {
		return nil, errOff
	}
	if r := b.reader.Load(); r != nil && r.Location().String() == url {
		return r, nil
	}
	at, err := store.Parse(url)
	if err != nil {
		return nil, refusal(err)
	}
	a, err := backup.Open(ctx, at, b.o.Secret)
	if err != nil {
		return nil, refusal(err)
	}
	r := &reader{a.Catalog(), a.Packs(nil)}
	b.reader.Store(r)
	return r, nil
}
