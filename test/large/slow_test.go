package large

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/test/harness"
	"github.com/flotilla-db/flotilla/test/knownbug"
)

// startWithPages returns the leader of acme, whose table has so many thousands of rows, each of one page.
func startWithPages(t *testing.T, o harness.Options, thousands int) (*harness.Cluster, *harness.Node) {
	t.Parallel()
	c := harness.Start(t, o)
	n := c.Nodes[0]
	c.Eventually("acme is created", func() error { return n.Create("acme", nil) })
	for done := 0; done < thousands; done += 2 {
		c.Eventually("it is filled", func() error {
			_, err := n.Exec("acme", "CREATE TABLE IF NOT EXISTS big (id INTEGER PRIMARY KEY, v, pad)", fmt.Sprintf(
				"WITH RECURSIVE s(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM s WHERE i < 2000) "+
					"REPLACE INTO big SELECT %d + i, 2, printf('%%.3900c', 'a') FROM s", 1000*done))
			return err
		})
	}
	d, err := n.Describe("acme")
	if err != nil {
		t.Fatal(err)
	}
	return c, c.Node(d.Leader)
}

func TestASteadyReaderAtAFollowerGetsAllRows(t *testing.T) {
	const thousands, slowFor, bytesPerSecond = 14, 123 * time.Second, 200_000
	c, leader := startWithPages(t, harness.Options{}, thousands)
	response, err := http.Post(c.Others(leader)[0].URL+"/db/acme/v3/cursor", "application/json",
		strings.NewReader(`{"batch":{"steps":[{"stmt":{"sql":"SELECT hex(randomblob(1900)) FROM big"}}]}}`))
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	rows, last, began := 0, "", time.Now()
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		if last = lines.Text(); strings.HasPrefix(last, `{"type":"row"`) {
			rows++
		}
		if time.Since(began) < slowFor {
			time.Sleep(time.Duration(len(last)) * time.Second / bytesPerSecond)
		}
	}
	if rows != 1000*thousands {
		t.Errorf("%d rows came, and then %.200s", rows, last)
	}
}

func TestAWriteThatIsStagedEndsNoSnapshot(t *testing.T) {
	t.Parallel()
	options := harness.Options{Nodes: 1, Flags: []string{"--slow-sync", "5ms"}}
	t.Run("after a restart", func(t *testing.T) {
		c, n := startWithPages(t, options, 60)
		n.Stop()
		n.Start()
		c.WaitReady()
		for _, r := range reportBesideAStagedWrite(t, c, n) {
			if r.ended != nil {
				t.Error(r.ended)
			}
		}
	})
	t.Run("just after the filling", func(t *testing.T) {
		c, n := startWithPages(t, options, 60)
		var known error
		for _, r := range reportBesideAStagedWrite(t, c, n) {
			if r.keepsWrites && harness.Code(r.ended) == "NOT_APPLIED" {
				known = errors.Join(known, r.ended)
			} else if r.ended != nil {
				t.Error(r.ended)
			}
		}
		knownbug.ExpectRace(t, "report-after-many-writes-is-ended", known)
	})
}

// A report is a read-only transaction.
type report struct {
	harness.Stream
	// keepsWrites says that it began before the filling's checkpoint, or after the staged write's commit.
	keepsWrites bool
	saw         any
	ended       error
}

// reportBesideAStagedWrite begins a report for each 15 MiB that an update of every row has staged, and then finishes them.
// The update must succeed, and each report see it wholly or not at all.
func reportBesideAStagedWrite(t *testing.T, c *harness.Cluster, n *harness.Node) (reports []*report) {
	const step = 15 << 20
	filling := true // has no checkpoint yet
	size := func() int64 {
		filling = filling && n.Metric(t, "pending_bytes") > 4*step
		var d harness.Database
		c.Eventually("it is described", func() (err error) { d, err = n.Describe("acme"); return err })
		return d.Size
	}
	before, written := size(), make(chan error, 1)
	go func() { _, err := n.Exec("acme", "UPDATE big SET v = 3"); written <- err }()
	for staged := int64(0); staged < 200<<20; staged += step {
		for size() < before+staged && len(written) == 0 {
			time.Sleep(10 * time.Millisecond)
		}
		r := &report{Stream: harness.Stream{Database: "acme"}}
		rows, err := r.Run(n.Client, "BEGIN TRANSACTION READONLY", "SELECT v FROM big WHERE id = 1")
		if r.ended = err; err == nil {
			r.saw = rows[1][0][0]
		}
		r.keepsWrites, reports = filling || r.saw == int64(3), append(reports, r)
	}
	for i, r := range reports {
		rows, err := r.Finish(n.Client, "SELECT v FROM big WHERE id = 50000")
		if err = cmp.Or(r.ended, err); err != nil {
			r.ended = fmt.Errorf("report %d: %w", i, err)
		} else if rows[0][0][0] != r.saw {
			t.Errorf("report %d saw %v, and then %v", i, r.saw, rows)
		}
	}
	if err := <-written; err != nil {
		t.Fatalf("the write: %v", err)
	}
	c.Eventually("every row is updated", func() error {
		rows, err := n.Exec("acme", "SELECT count(*) FROM big WHERE v = 3")
		if err == nil && rows[0][0][0] != int64(60_000) {
			t.Errorf("%v rows were updated", rows)
		}
		return err
	})
	return reports
}
