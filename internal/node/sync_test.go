package node

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/record"
	"github.com/flotilla-db/flotilla/internal/disk"
)

// badRecord is a disk on which a sync of the cluster's record fails when fails says so.
type badRecord struct {
	disk.FS
	fails func() bool
}

type unsyncable struct{ disk.File }

func (unsyncable) Sync() error { return disk.ErrSync }

func (b badRecord) Open(path string, mode disk.Mode) (disk.File, error) {
	f, err := b.FS.Open(path, mode)
	if err == nil && path == record.File+".tmp" && b.fails() {
		return unsyncable{f}, nil
	}
	return f, err
}

func TestAFailedSyncOfTheTimeEndsTheNode(t *testing.T) {
	for name, stops := range map[string]bool{"while it runs": false, "as it stops": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			n := &node{Config: loneFounder(t, t.TempDir())}
			go initCluster(ctx, n.HTTP, "")
			// After it has joined, it may record version 2 once, and otherwise only its time.
			var writes atomic.Int32
			fails := func() bool {
				if !n.cluster.Served() || writes.Add(1) < 2 {
					return false
				}
				if stopping := ctx.Err() != nil; stops && !stopping {
					cancel()
					return false
				}
				return true
			}
			n.wrapDisk = func(fs disk.FS) disk.FS { return badRecord{fs, fails} }
			if err := n.run(ctx); !errors.Is(err, disk.ErrSync) || !stops && ctx.Err() != nil {
				t.Errorf("it ended with %v, and its context with %v", err, ctx.Err())
			}
		})
	}
}
