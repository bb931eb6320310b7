package elastic

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/test/harness"
)

// If a confirmation let the pair commit, an earlier snapshot of either would pass with the others.
func TestAPairGoesOnOnlyOnceTheOthersAreNamedAsLost(t *testing.T) {
	for _, nodes := range []int{3, 4, 5} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			t.Parallel()
			f := startFleet(t, harness.Options{Nodes: nodes}, 8)
			f.audit()
			pair, lost := f.Nodes[:2], f.Nodes[2:]
			left, code := []string{}, 0
			for name, home := range f.homes() {
				if slices.Contains(home, pair[0]) || slices.Contains(home, pair[1]) {
					left = append(left, name)
				} else {
					code = 3 // all its replicas are lost
				}
			}
			if nodes == 3 { // the third becomes the first's only keeper, and dies as the second returns
				pair[1].Kill()
				time.Sleep(13 * time.Second)
			}
			if harness.Kill(lost...); nodes == 3 {
				pair[1].Start()
				f.confirm(pair[1])
			}
			f.Eventually("the confirmation is refused", func() error {
				for _, name := range left {
					if _, err := pair[0].Exec(name, "SELECT 1"); err == nil {
						t.Fatalf("%s answers for %s", pair[0], name)
					} else if err := f.command(pair[1], "node confirm "+pair[0].Name, 1, "cannot end this wait", "--lost"); err == nil {
						return nil
					}
				}
				return fmt.Errorf("%s does not refuse it", pair[0])
			})
			f.awaitDown(pair[0], lost...)
			f.must(f.command(pair[0], "db rescue --all --accept-data-loss --lost-are-off --lost "+strings.Join(names(lost), ","), code))
			for _, name := range left {
				f.Eventually(name+" takes a write", func() error {
					_, err := pair[1].Exec(name, "CREATE TABLE IF NOT EXISTS after(x)")
					return err
				})
			}
		})
	}
}
