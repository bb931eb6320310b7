package backup

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/test/harness"
)

// Rewrites of small databases make bases frequent.
func TestAHistoryListsNoGapThatIsNone(t *testing.T) {
	t.Parallel()
	s, names := newSite(t, 1), []string{"a", "b", "c", "d", "e", "f"}
	s.create(names...)
	s.start()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	var writer sync.WaitGroup
	defer writer.Wait()
	defer cancel()
	writer.Go(func() {
		for i := 0; ctx.Err() == nil; i++ {
			_, _ = s.Nodes[0].Exec(names[i%len(names)], "REPLACE INTO t VALUES (1, randomblob(200000))") // a refusal only makes the race rarer
			time.Sleep(15 * time.Millisecond)
		}
	})
	var gap error
	for i := 0; gap == nil && ctx.Err() == nil; i++ {
		var history struct{ Ranges []any }
		if err := s.node().Admin(http.MethodGet, "/v1/databases/"+names[i%len(names)]+"/history", nil, &history); err == nil && len(history.Ranges) > 1 {
			gap = fmt.Errorf("without a fault, it has the ranges %v", history.Ranges)
		}
		time.Sleep(50 * time.Millisecond)
	}
	s.must(gap)
}

// The leader's first look at the archive is slow, as after a move from another cell, whose packs it has yet to read.
func TestTheEndOfAListedHistoryIsForkedWhileALeaderTakesOver(t *testing.T) {
	t.Parallel()
	for name, laterWrites := range map[string]int{"idle since": 0, "written since": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, 1)
			s.create("acme")
			s.start()
			s.exec("acme", insert)
			s.bookmark("acme")
			var history struct {
				Ranges []struct{ To struct{ Time string } }
			}
			s.must(s.node().Admin(http.MethodGet, "/v1/databases/acme/history", nil, &history))
			harness.Stop(s.Nodes...)
			var first atomic.Bool
			slow := make(chan struct{})
			s.bucket.OnGet(func(key string) {
				if strings.Contains(key, "/packs/") && first.CompareAndSwap(false, true) {
					close(slow)
					time.Sleep(6 * time.Second)
				}
			})
			_, release := s.holdUploads("/packs/")
			s.Nodes[0].Start()
			<-slow
			for range laterWrites {
				s.exec("acme", insert)
			}
			time.AfterFunc(5*time.Second, release)
			s.want(0, "", "db fork acme copy --at", history.Ranges[0].To.Time)
			s.wantRows("copy", 1)
		})
	}
}
