package disk

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// lateSync has a sync cover only what came before it began, and answer a while later.
type lateSync struct {
	FS
	syncs atomic.Int64
}

func (l *lateSync) SyncDir(dir string) error {
	l.syncs.Add(1)
	err := l.FS.SyncDir(dir)
	time.Sleep(time.Millisecond)
	return err
}

func TestASharedSyncCoversWhatEachCallerDidBeforeIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mem := NewMem(rand.New(rand.NewPCG(1, 0)))
		slow := &lateSync{FS: mem}
		fs := SyncTogether(slow)
		const callers = 200
		var wg sync.WaitGroup
		for i := range callers {
			wg.Go(func() {
				time.Sleep(time.Duration(i+1) * 70 * time.Microsecond)
				name := fmt.Sprint(i)
				if err := errors.Join(fs.MkdirAll(name), fs.SyncDir(".")); err != nil {
					t.Error(err)
				}
				if names, _ := mem.Synced().List("."); !slices.Contains(names, name) {
					t.Errorf("a power loss would undo %s, whose sync has returned", name)
				}
			})
		}
		if wg.Wait(); slow.syncs.Load() > callers/10 {
			t.Errorf("%d callers took %d syncs", callers, slow.syncs.Load())
		}
		if left := len(fs.(*together).dirs); left != 0 {
			t.Errorf("%d directories are remembered", left)
		}
	})
}

func TestAllWhoShareASyncHearThatItFailed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mem := NewMem(rand.New(rand.NewPCG(1, 0)))
		mem.SetFault(func(Op, string) error { return ErrSync })
		fs := SyncTogether(&lateSync{FS: mem})
		var wg sync.WaitGroup
		for range 10 {
			wg.Go(func() {
				if err := fs.SyncDir("."); !errors.Is(err, ErrSync) {
					t.Errorf("got %v", err)
				}
			})
		}
		wg.Wait()
	})
}
