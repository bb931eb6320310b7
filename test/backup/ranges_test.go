package backup

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/test/knownbug"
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
	knownbug.ExpectRace(t, "history-lists-a-gap-that-is-none", gap)
}
