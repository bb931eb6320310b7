package wal

import (
	"testing"

	"github.com/flotilla-db/flotilla/internal/commit"
)

// The cluster's own databases are written for longest, since they free space. They must wait for the backup too.
func TestNoWriteTakesWhatIsHeldFromALogWithoutAFreeBlock(t *testing.T) {
	r := newRig(t)
	r.Retain(commit.UntilReleased)
	tenant, system := r.stream(1), r.stream(2)
	r.Writer.Release(2, 1<<62)
	r.churn(system, 0.1)
	add(tenant, 100)
	tenant.SaveBase(tenant.Last(), nil)
	r.full = true
	r.mem.SetCapacity(r.mem.Used())
	r.Writer.space = noFreeBlock{}
	writeSystem := func() (admitted bool) {
		for range 1000 {
			if !r.RoomForSystem() {
				return false
			}
			add(system, 100)
			system.SaveBase(system.Last(), nil)
			r.sync()
		}
		return true
	}
	if writeSystem(); !r.Retains(1) {
		t.Fatal("the tenant's change is gone")
	}
	r.Writer.Release(1, tenant.Last())
	for range 3 {
		r.sync()
	}
	if !writeSystem() {
		t.Error("the log takes no writes after the release")
	}
}

type noFreeBlock struct{}

func (noFreeBlock) Full() bool            { return true }
func (noFreeBlock) NearlyExhausted() bool { return true }
func (noFreeBlock) Free() int64           { return 0 }
