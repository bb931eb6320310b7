package ledger

import (
	"slices"
	"testing"
)

func TestOwnFirmsReplaceThoseDealt(t *testing.T) {
	shape := Shape{Databases: 8, Busy: 4, Scale: 1}
	for _, c := range []struct {
		own  []int
		want []string
	}{
		{nil, []string{"firm-000000", "firm-000003", "firm-000004", "firm-000007"}},
		{[]int{2}, []string{"firm-000002", "firm-000004", "firm-000007"}},
		{[]int{5, 2}, []string{"firm-000002", "firm-000005"}},
	} {
		var got []string
		for _, f := range shape.Firms(0, 2, c.own...) {
			got = append(got, f.Name)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("owning %v: %v, want %v", c.own, got, c.want)
		}
	}
}
