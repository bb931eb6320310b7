package api

import (
	"fmt"
	"testing"

	"github.com/flotilla-db/flotilla/internal/cluster"
)

func (*fakeCluster) Joined() error { return nil }

type blankCluster struct{ fakeCluster }

func (*blankCluster) Joined() error { return fmt.Errorf("%w: it is blank", cluster.ErrNotApplied) }

func TestANodeWithoutAClusterSaysWhyItIsNotReady(t *testing.T) {
	f := start(t, Options{Cluster: new(blankCluster), Ready: func() bool { return false }})
	f.expect(f.do("GET /readyz", nil), 503, "it is blank")
}
