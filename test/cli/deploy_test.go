package cli

import (
	"bytes"
	"net/http"
	"os"
	"regexp"
	"testing"

	"github.com/flotilla-db/flotilla/test/harness"
)

// An alert on a metric that was renamed would stay silent for ever.
func TestAlertsUseRealMetricsAndAreExplained(t *testing.T) {
	rules, err := os.ReadFile("../../deploy/alerts.yml")
	must(t, err)
	guide, err := os.ReadFile("../../docs/operations.md")
	must(t, err)
	var metrics []byte
	node := harness.Start(t, harness.Options{}).Nodes[0]
	must(t, node.Admin(http.MethodGet, "/metrics", nil, &metrics))

	for _, name := range regexp.MustCompile(`\b(flotilla|process)_\w+`).FindAll(rules, -1) {
		if !regexp.MustCompile(`(?m)^` + string(name) + `[ {]`).Match(metrics) {
			t.Errorf("a node exports no %s", name)
		}
	}
	for _, alert := range regexp.MustCompile(`\bFlotilla[A-Z]\w+`).FindAll(rules, -1) {
		if !bytes.Contains(guide, alert) {
			t.Errorf("docs/operations.md does not explain %s", alert)
		}
	}
}
