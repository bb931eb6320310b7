package faults

import (
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/test/harness"
)

func TestAStopAnswersACallThatUsesAllOfItsTime(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Options{Nodes: 1}).Nodes[0]
	if err := n.Create("acme", nil); err != nil {
		t.Fatal(err)
	}
	ended := make(chan error)
	go func() {
		_, err := n.Exec("acme", "WITH RECURSIVE r(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM r) SELECT count(*) FROM r")
		ended <- err
	}()
	time.Sleep(2 * time.Second) // for the node to accept it
	n.Terminate()
	if err := <-ended; harness.Code(err) == "" {
		t.Errorf("the call got no answer: %v", err)
	}
}
