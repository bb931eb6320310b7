package elastic

import (
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/test/harness"
)

// n3 is away for so long that n1 lists only n2, whose disk is then lost. n1 and n3 have every write and are a
// majority, so no database needs a rescue. But n1 can keep no promise until that disk is given up.
func TestAMajorityGoesOnOnceItsOnlyKeeperIsGivenUp(t *testing.T) {
	t.Parallel()
	const confirmed = "its disk is replaced, and n1 confirmed"
	for name, replaced := range map[string]bool{"the machine is gone": false, "its disk is replaced": true, confirmed: true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFleet(t, harness.Options{}, 2)
			n1, keeper, away := f.Nodes[0], f.Nodes[1], f.Nodes[2]
			away.Pause()
			time.Sleep(13 * time.Second)
			f.insert(n1, f.databases[0])
			keeper.Kill()
			keeper.Wipe()
			away.Resume()
			line := "db rescue --all --accept-data-loss --lost-are-off --lost " + keeper.Name
			if replaced {
				keeper.Start()
				line = "db rescue --all --accept-data-loss"
			}
			if name == confirmed {
				line = "node confirm n1"
			}
			f.Eventually("n1 says what it lacks", func() error {
				return f.command(n1, "status", 3, "too few other nodes record how far")
			})
			f.Eventually("the disk is given up", func() error { return f.command(n1, line, 0) })
			if !replaced {
				keeper.Start()
			}
			f.WaitReady()
			f.insert(n1, f.databases[0])
			f.audit()
		})
	}
}
