package faults

import (
	"fmt"
	"testing"

	"github.com/flotilla-db/flotilla/test/harness"
)

func TestAStopAnswersACallThatUsesAllOfItsTime(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1})
	n := c.Nodes[0]
	if err := n.Create("acme", nil); err != nil {
		t.Fatal(err)
	}
	ended := make(chan error)
	go func() {
		_, err := n.Exec("acme", "WITH RECURSIVE r(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM r) SELECT count(*) FROM r")
		ended <- err
	}()
	c.Eventually("the call runs", func() error {
		var list struct{ Queries []struct{} }
		if err := n.Admin("GET", "/v1/queries", nil, &list); err != nil || len(list.Queries) == 0 {
			return fmt.Errorf("none is listed: %v", err)
		}
		return nil
	})
	n.Terminate()
	if err := <-ended; harness.Code(err) == "" {
		t.Errorf("the call got no answer: %v", err)
	}
}
