package feeds

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/flotilla-db/flotilla/internal/cluster/members"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

func TestOnlySomeReadsWaitAtTheLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &Feeds{members: new(members.Members), awaited: make(work.Slots, maxAwaited)}
		f.ledger.start(replicas{1: {Leading: true, Config: multiraft.Config{Name: "acme"}}}, func(bool) ([]uint64, bool) { return []uint64{1}, false })
		version, _ := f.awaitHere(t.Context(), awaited{Group: 1})
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var answered atomic.Int64
		for range maxAwaited + 10 {
			go func() {
				if got, _ := f.awaitHere(ctx, awaited{1, version}); got == version {
					answered.Add(1)
				}
			}()
		}
		if synctest.Wait(); answered.Load() != 10 {
			t.Errorf("%d were answered at once", answered.Load())
		}
	})
}
