package backup

import (
	"fmt"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/test/harness"
	"github.com/flotilla-db/flotilla/test/knownbug"
)

// Each time is taken as soon as a write is acknowledged, and the first of each round just after all nodes have started.
func TestAForkByTimeHasTheWritesThatFollowedARestart(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	s.create("acme")
	s.start()
	var times []string
	for _, end := range []func(...*harness.Node){harness.Stop, harness.Kill} {
		s.restart(end)
		for range 3 {
			keyed := s.node().Client
			keyed.Key = fmt.Sprint(len(times))
			s.Eventually("a write", func() error { _, err := keyed.Exec("acme", insert); return err })
			times = append(times, time.Now().Format(time.RFC3339Nano))
		}
	}
	s.awaitSaved()
	var broken error
	for i, at := range times {
		name := fmt.Sprint("fork", i)
		s.want(0, "", "db fork acme "+name, "--at", at)
		if rows := s.exec(name, "SELECT count(*) FROM t")[0][0].(int64); rows <= int64(i) {
			broken = fmt.Errorf("the fork at %s has %d rows of %d", at, rows, i+1)
		}
	}
	knownbug.ExpectRace(t, "fork-by-time-once-lacked-a-write", broken)
}
