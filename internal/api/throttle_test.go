package api

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster"
)

// slowCluster takes a while over each Verify.
type slowCluster struct {
	fakeCluster
	takes time.Duration
	begun atomic.Int64
}

func (c *slowCluster) Verify(context.Context, string) (cluster.Verification, error) {
	c.begun.Add(1)
	time.Sleep(c.takes)
	return cluster.Verification{}, nil
}

func TestMoreTurnsBeginOnlyWhileTheNodeIsQuiet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var begun atomic.Int64
		var busy atomic.Bool
		serve := throttleUnlessQuiet(func(http.ResponseWriter, *http.Request) {
			begun.Add(1)
			time.Sleep(turnLength / 2)
		}, quietDeletions, func() bool { return !busy.Load() })
		var crowd sync.WaitGroup
		defer crowd.Wait()
		for range 200 {
			crowd.Go(func() { serve(httptest.NewRecorder(), httptest.NewRequest("DELETE", "/", nil)) })
		}
		if synctest.Wait(); begun.Swap(0) != turnsAtOnce+quietDeletions {
			t.Error("a quiet node has not used all its turns")
		}
		busy.Store(true)
		time.Sleep(turnLength / 2)
		if synctest.Wait(); begun.Load() != turnsAtOnce {
			t.Errorf("%d calls that had queued have begun at a busy node", begun.Load())
		}
	})
}

func TestACrowdOfAuditorsTakesTurns(t *testing.T) {
	for _, takes := range []time.Duration{turnLength / 10, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			c := &slowCluster{takes: takes}
			s, err := New(Options{Router: routerFunc(answerOK), Cluster: c})
			check(t, err)
			ask := func(method, path string) {
				w := httptest.NewRecorder()
				if s.ServeHTTP(w, httptest.NewRequest(method, path, nil)); w.Code != http.StatusOK {
					t.Errorf("%s %s: got %d %s", method, path, w.Code, w.Body)
				}
			}
			var crowd sync.WaitGroup
			defer crowd.Wait()
			for range 1000 {
				crowd.Go(func() { ask("POST", "/v1/databases/acme/verify") })
			}
			for turn := int64(1); turn <= 3; turn++ {
				ask("GET", "/v1/databases") // has a queue of its own
				if synctest.Wait(); c.begun.Load() != turn*turnsAtOnce {
					t.Errorf("%d calls have begun in %d turns", c.begun.Load(), turn)
				}
				time.Sleep(min(takes, turnLength))
			}
		})
	}
}
