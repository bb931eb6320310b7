package faults

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/flotilla-db/flotilla/test/harness"
)

// TestRescue follows docs/guides/recover.md. The survivor is level when the other two disks are lost,
// so the histories must be as spotless as in any other test.
func TestRescue(t *testing.T) {
	tr := start(t, harness.Options{Nodes: 3})
	tr.quiesce()
	survivor := tr.victim()
	var status struct{ Shards int }
	if err := survivor.Admin(http.MethodGet, "/v1/status", nil, &status); err != nil {
		t.Fatal(err)
	}
	lost := tr.Others(survivor)
	harness.Kill(lost...)
	for _, n := range lost {
		n.Wipe()
	}
	tr.restart(lost...)
	for _, n := range tr.Nodes {
		if err := tr.ledgers[0].post(n.Client); !harness.Refused(err) {
			t.Fatalf("with one replica left, %s answered a write with %v", n, err)
		}
	}

	tr.Eventually("the status shows every database without a majority", func() error {
		var status struct{ Unavailable int }
		err := survivor.Admin(http.MethodGet, "/v1/status", nil, &status)
		if err == nil && status.Unavailable < len(tr.ledgers) {
			err = fmt.Errorf("it shows %d of %d", status.Unavailable, len(tr.ledgers))
		}
		return err
	})

	rescue := func(name string) error {
		out, err := harness.Command(t, "db", "rescue", name, "--node", survivor.Name,
			"--accept-data-loss", "--url", survivor.URL).CombinedOutput()
		if err != nil {
			return fmt.Errorf("%w: %s", err, out)
		}
		return nil
	}
	tr.Eventually("the root is rescued", func() error { return rescue("_root") })
	each(tr, "the directory is rescued", status.Shards, func(i int) error {
		return rescue(fmt.Sprint("_shard-", i))
	})
	tr.eachLedger("all are rescued", func(l *ledger) error { return rescue(l.name) })
	tr.allWhole()
	tr.allWritable()
	tr.judge()
}
