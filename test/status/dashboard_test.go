package status

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/test/harness"
)

func TestEveryQueryOfTheDashboardHasAnAnswer(t *testing.T) {
	bucket := t.TempDir()
	c := start(t, harness.Options{}, 1)
	p := c.startPrometheus()
	c.fill(c.Nodes[0], 1000)
	c.must(harness.Command(t, "backup", "start", "file://"+bucket, "--url", c.Nodes[0].URL).Run())
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	c.must(json.Unmarshal(read(t, "../../deploy/grafana.json"), &dashboard))
	asked := 0
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			query := strings.NewReplacer("$job", "flotilla", "$__rate_interval", "1m", " > 0", "").Replace(target.Expr)
			asked++
			c.Eventually(query+" has an answer", func() error {
				var reply struct{ Data struct{ Result []any } }
				err := p.Admin(http.MethodGet, "/api/v1/query?query="+url.QueryEscape(query), nil, &reply)
				if err == nil && len(reply.Data.Result) == 0 {
					err = errors.New("it is empty")
				}
				return err
			})
		}
	}
	if asked == 0 {
		t.Fatal("it has no queries")
	}
}
