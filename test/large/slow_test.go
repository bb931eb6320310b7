package large

import (
	"bufio"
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
