package members

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/outcome"
	"github.com/flotilla-db/flotilla/internal/cluster/rpc"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
)

// direct carries calls straight to a handler.
type direct struct{ http.Handler }

func (d direct) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	if d.ServeHTTP(w, r); r.Context().Err() != nil {
		return nil, r.Context().Err()
	}
	return w.Result(), nil
}

func TestANodeThatIsAboutToJoinFollowsOnceItHas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b, mux := named("a").at(2, topology.Node{}), named("b"), http.NewServeMux()
		callFollow.Handle(&rpc.Peers{Self: "b", Mux: mux, Sentinels: env.Sentinels}, b.follow)
		a.Peers = &rpc.Peers{Self: "a", Client: &http.Client{Transport: direct{mux}}, Sentinels: env.Sentinels,
			Down: func(string) bool { return b.View() == nil }}
		if err := a.Spread(t.Context(), []string{"b"}); !errors.Is(err, outcome.ErrNotApplied) {
			t.Errorf("one that never joins: %v", err)
		}
		joining := time.AfterFunc(3*time.Second, func() { b.at(2, topology.Node{}) })
		defer joining.Stop()
		if err := a.Spread(t.Context(), []string{"b"}); err != nil {
			t.Errorf("one that joins three seconds later, and counts as down until then: %v", err)
		}
	})
}
