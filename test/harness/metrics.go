package harness

import (
	"net/http"
	"regexp"
	"strconv"
	"testing"
)

// Metric returns the value of flotilla_NAME.
func (n *Node) Metric(t testing.TB, name string) float64 {
	t.Helper()
	var page []byte
	if err := n.Admin(http.MethodGet, "/metrics", nil, &page); err != nil {
		t.Fatal(err)
	}
	line := regexp.MustCompile(`(?m)^flotilla_` + name + ` (.*)$`).FindSubmatch(page)
	if line == nil {
		t.Fatalf("%s has no metric %s", n, name)
	}
	value, _ := strconv.ParseFloat(string(line[1]), 64)
	return value
}
