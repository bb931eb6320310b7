package wal

import (
	"testing"

	"github.com/flotilla-db/flotilla/internal/commit"
	"github.com/flotilla-db/flotilla/internal/raftlog"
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
	for name, end := range map[string]func(*rig, *Stream){
		"it is released":     func(r *rig, tenant *Stream) { r.Writer.Release(1, tenant.Last()) },
		"the consumer hangs": func(r *rig, _ *Stream) { r.clock.Pass(2 * releasePatience) },
	} {
		r, tenant, _ := withoutAFreeBlock(t)
		const votes = 1000
		for vote := uint64(1); vote <= votes; vote++ {
			tenant.SetHard(raftlog.State{Term: 1 + vote, Vote: 1, Commit: tenant.Commit()})
			tenant.SaveState()
			if r.sync(); !r.Retains(1) {
				t.Fatalf("the tenant's change is gone after %d votes", vote)
			}
		}
		end(r, tenant)
		r.sync()
		if term := r.afterPowerLoss().State().Term; term != 1+votes {
			t.Errorf("once %s, the disk has the vote of term %d", name, term)
		}
	}
}

type noFreeBlock struct{}

func (noFreeBlock) Full() bool            { return true }
func (noFreeBlock) NearlyExhausted() bool { return true }
func (noFreeBlock) Free() int64           { return 0 }
