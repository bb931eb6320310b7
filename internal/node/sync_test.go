package node

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/record"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/disk"
)

// badRecord is a disk on which a sync of one record fails when fails says so.
type badRecord struct {
	disk.FS
	name  string
	fails func() bool
}

type unsyncable struct{ disk.File }

func (unsyncable) Sync() error { return disk.ErrSync }

func (b badRecord) Open(path string, mode disk.Mode) (disk.File, error) {
	f, err := b.FS.Open(path, mode)
	if err == nil && path == b.name+".tmp" && b.fails() {
		return unsyncable{f}, nil
	}
	return f, err
}

func TestAFailedSyncOfTheRecordEndsTheNode(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	n := &node{Config: loneFounder(t, t.TempDir())}
	var founded atomic.Bool
	n.wrapDisk = func(fs disk.FS) disk.FS { return badRecord{fs, record.File, founded.Load} }
	go func() {
		initCluster(ctx, n.HTTP, "")
		founded.Store(true)
		n.cluster.Fleet().Amend(ctx, func(t *topology.Topology) error {
			t.Migrations++ // any change is recorded
			return nil
		})
	}()
	if err := n.run(ctx); !errors.Is(err, disk.ErrSync) || ctx.Err() != nil {
		t.Errorf("it ended with %v, and its context with %v", err, ctx.Err())
	}
}

func TestAFailedSyncEndsTheNodeWhoeverIgnoresIt(t *testing.T) {
	for _, stopping := range []bool{false, true} {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		n := &node{Config: loneFounder(t, t.TempDir())}
		n.wrapDisk = func(fs disk.FS) disk.FS { return badRecord{fs, "tmp/note", func() bool { return true }} }
		write := func() error { _ = disk.WriteFile(n.fs, "tmp/note", nil); return nil }
		if stopping {
			n.closers = append(n.closers, write)
		}
		go func() {
			if initCluster(ctx, n.HTTP, ""); stopping {
				cancel()
			} else {
				write()
			}
		}()
		if err := n.run(ctx); !errors.Is(err, disk.ErrSync) || ctx.Err() == context.DeadlineExceeded {
			t.Errorf("it ended with %v, and its context with %v", err, ctx.Err())
		}
		cancel()
	}
}
