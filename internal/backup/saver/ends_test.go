package saver

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestADeletedReplicaThatIsNotSetAsideYetCountsAsUnsaved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, 1, 1)
		w.set(func() { w.nodes[0].believes = []Replica{{Database: w.groups[0].Database, Deleted: true}} })
		time.Sleep(time.Minute)
		if lag := w.nodes[0].Report(t.Context()).Lag; lag < time.Minute {
			t.Errorf("the lag is %v", lag)
		}
	})
}
