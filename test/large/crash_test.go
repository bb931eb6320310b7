package large

import (
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/test/harness"
)

// This is the short form of TestACrashLeavesAllOrNothing.
func TestAKillWhileAWriteIsStagedLeavesAllOrNothing(t *testing.T) {
	const thousands, rows, partWay = 60, int64(60_000), 30 << 20
	c, n := startWithPages(t, harness.Options{Nodes: 1}, thousands)
	size := func() (bytes int64) {
		c.Eventually("it is described", func() error {
			d, err := n.Describe("acme")
			bytes = d.Size
			return err
		})
		return bytes
	}
	before, answer := size(), make(chan error, 1)
	c.Eventually("a part of the write is staged", func() error {
		go func() { _, err := n.Exec("acme", "UPDATE big SET v = 3"); answer <- err }()
		for size() < before+partWay {
			select {
			case err := <-answer:
				if harness.Refused(err) {
					return err
				}
				answer <- err
				return nil
			case <-time.After(10 * time.Millisecond):
			}
		}
		return nil
	})
	harness.Kill(c.Nodes...)
	outcome := <-answer
	for _, n := range c.Nodes {
		n.Start()
	}
	c.Eventually("it is read", func() error {
		got, err := n.Exec("acme", "SELECT count(*), count(*) FILTER (WHERE v = 3) FROM big")
		if err != nil {
			return err
		}
		all, changed := got[0][0][0], got[0][0][1]
		t.Logf("%v of %v rows have changed, and the write got: %v", changed, all, outcome)
		if all != rows || changed != rows && (changed != int64(0) || outcome == nil) {
			t.Error("the write is lost, or applied in part")
		}
		return nil
	})
}
