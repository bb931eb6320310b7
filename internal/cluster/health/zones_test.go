package health

import (
	"strings"
	"testing"
)

// cells has a word for each cell, and in it a letter for each node's zone, or a dash for none.
func inZones(cells string) (f Facts) {
	for cell, zones := range strings.Fields(cells) {
		for _, zone := range zones {
			f.Nodes = append(f.Nodes, Node{Cell: cell + 1, Zone: strings.Trim(string(zone), "-")})
		}
	}
	return f
}

func TestACellThatAZoneWouldStopIsNotHealthy(t *testing.T) {
	for cells, want := range map[string]string{
		"-----": "", "aaaaa aaaaa": "", "abc": "", "abcab": "", "abcd": "", "aaabbc abcab": "",
		"aab":           "cell 1 has 2 of its 3 nodes in zone a",
		"abca":          "cell 1 has 2 of its 4 nodes in zone a",
		"aaabbb":        "cell 1 has 3 of its 6 nodes in zone a",
		"---ab":         "cell 1 has 3 of its 5 nodes in no zone",
		"abcab abbbbbb": "cell 2 has 6 of its 7 nodes in zone b",
		"abcab ccccc":   "cell 2 has 5 of its 5 nodes in zone c",
	} {
		f, got := inZones(cells), ""
		if v := Assess(&f); v.State != Healthy {
			got = strings.Join(v.Problems[0].Details, "; ")
		}
		if got != want {
			t.Errorf("of %s it says %q, want %q", cells, got, want)
		}
	}
}
