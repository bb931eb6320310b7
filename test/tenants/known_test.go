package tenants

import (
	"fmt"
	"testing"

	"github.com/flotilla-db/flotilla/test/harness"
	"github.com/flotilla-db/flotilla/test/knownbug"
)

// It misses if the node saves its counts between the call and the kill.
func TestTheLastCallBeforeACrashIsCounted(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1})
	n := c.Nodes[0]
	create(c, "acme")
	exec(c, n.Client, "acme", "SELECT 1")
	n.Kill()
	n.Start()
	var got report
	c.Eventually("it reports", func() error { return n.Admin("GET", "/v1/databases/acme/usage", nil, &got) })
	var broken error
	if got.Calls == 0 {
		broken = fmt.Errorf("it has %+v", got)
	}
	knownbug.ExpectRace(t, "crash-loses-usage", broken)
}
