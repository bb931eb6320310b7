package saver

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/flotilla-db/flotilla/test/knownbug"
)

func TestANodeOnAnEmptyDiskDoesNotCallASoundBackupBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, 1, 1)
		time.Sleep(2 * MaxLag)
		w.want(OK)
		w.nodes[0].stop()
		w.nodes[0].spool = t.TempDir()
		w.set(func() { w.planTime = 4 * reportWait })
		w.restart(0)
		var broken error
		if state, r := w.state(); state == Behind {
			broken = fmt.Errorf("nothing has been written, and it says %v", r.Problems)
		}
		knownbug.Expect(t, "starting-node-calls-a-sound-backup-behind", broken)
	})
}
