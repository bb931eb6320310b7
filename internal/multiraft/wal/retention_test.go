package wal

import (
	"fmt"
	"testing"

	"github.com/flotilla-db/flotilla/internal/commit"
	"github.com/flotilla-db/flotilla/internal/raftlog"
	"github.com/flotilla-db/flotilla/test/knownbug"
)

// withoutAFreeBlock returns a log that cannot grow, and holds a change of group 1 for the backup.
func withoutAFreeBlock(t *testing.T) (r *rig, tenant, system *Stream) {
	r = newRig(t)
	r.Retain(commit.UntilReleased)
	tenant, system = r.stream(1), r.stream(2)
	r.Writer.Release(2, 1<<62)
	r.churn(system, 0.1)
	add(tenant, 100)
	tenant.SaveBase(tenant.Last(), nil)
	r.full = true
	r.mem.SetCapacity(r.mem.Used())
	r.Writer.space = noFreeBlock{}
	return r, tenant, system
}

// The cluster's own databases are written for longest, since they free space. They must wait for the backup too.
func TestNoWriteTakesWhatIsHeldFromALogWithoutAFreeBlock(t *testing.T) {
	r, tenant, system := withoutAFreeBlock(t)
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

func TestNoVoteTakesWhatIsHeldFromALogWithoutAFreeBlock(t *testing.T) {
	r, tenant, _ := withoutAFreeBlock(t)
	var broken error
	for votes := uint64(1); votes <= 1000 && broken == nil; votes++ {
		tenant.SetHard(raftlog.State{Term: 1 + votes, Vote: 1, Commit: tenant.Commit()})
		tenant.SaveState()
		if r.sync(); !r.Retains(1) {
			broken = fmt.Errorf("the tenant's change is gone after %d votes", votes)
		}
	}
	knownbug.Expect(t, "votes-use-up-a-full-log", broken)
}

type noFreeBlock struct{}

func (noFreeBlock) Full() bool            { return true }
func (noFreeBlock) NearlyExhausted() bool { return true }
func (noFreeBlock) Free() int64           { return 0 }
