package large

import (
	"bufio"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/test/harness"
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
	c, n := startWithPages(t, harness.Options{Nodes: 1, Flags: []string{"--slow-sync", "5ms"}}, 60)
	n.Stop() // or the first report would keep the whole filling, which is beyond the limit for old pages
	n.Start()
	c.WaitReady()
	size := func() int64 {
		var d struct{ Size int64 }
		c.Eventually("it is described", func() error { return n.Admin(http.MethodGet, "/v1/databases/acme", nil, &d) })
		return d.Size
	}
	before, written := size(), make(chan error, 1)
	go func() { _, err := n.Exec("acme", "UPDATE big SET v = 3"); written <- err }()
	var reports []*harness.Stream
	var ended []error
	for staged := int64(0); staged < 200<<20; staged += 15 << 20 {
		for size() < before+staged && len(written) == 0 {
			time.Sleep(10 * time.Millisecond)
		}
		report := &harness.Stream{Database: "acme"}
		_, err := report.Run(n.Client, "BEGIN TRANSACTION READONLY", "SELECT v FROM big WHERE id = 1")
		reports, ended = append(reports, report), append(ended, err)
	}
	for _, report := range reports {
		_, err := report.Finish(n.Client, "SELECT v FROM big WHERE id = 50000")
		ended = append(ended, err)
	}
	if err := errors.Join(ended...); err != nil {
		t.Error(err)
	}
}
