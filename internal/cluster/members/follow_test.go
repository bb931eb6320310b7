package members

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/outcome"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
)

func TestANodeThatIsAboutToJoinFollowsOnceItHas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := named("b")
		if _, err := m.follow(t.Context(), offer{Node: "a", Version: 2}); !errors.Is(err, outcome.ErrNotApplied) {
			t.Errorf("one that never joins: %v", err)
		}
		joining := time.AfterFunc(time.Second, func() { m.at(2, topology.Node{}) })
		defer joining.Stop()
		if _, err := m.follow(t.Context(), offer{Node: "a", Version: 2}); err != nil {
			t.Errorf("one that joins a second later: %v", err)
		}
	})
}
