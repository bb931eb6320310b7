package keeper

import (
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/placement"
)

var epoch = time.Unix(1e9, 0)

func at(seconds int) time.Time { return epoch.Add(time.Duration(seconds) * time.Second) }

func TestANodeIsDeadOnlyAfterAnUnbrokenSilence(t *testing.T) {
	timing := newTiming(time.Minute)
	for _, step := range []struct {
		second               int
		heard, givenUp, dead bool
	}{
		{second: 0},
		{second: 59},
		{second: 60, heard: true},
		{second: 61},
		{second: 120},
		{second: 121, dead: true},
		{second: 122, heard: true, givenUp: true},
		{second: 123, givenUp: true},
		{second: 124, givenUp: true, dead: true},
	} {
		if timing.dead(at(step.second), "n", step.heard, step.givenUp) != step.dead {
			t.Errorf("%+v", step)
		}
	}
}

func TestACellIsCalmOnlyWhileItsFiguresHold(t *testing.T) {
	timing := newTiming(time.Minute)
	for _, step := range []struct {
		second, databases, leaderless int
		down, calm                    bool
	}{
		{second: 0, databases: 100},
		{second: 3, databases: 104, calm: true},
		{second: 4, databases: 110},
		{second: 7, databases: 110, calm: true},
		{second: 8, databases: 110, leaderless: 20},
		{second: 11, databases: 110, down: true},
		{second: 14, databases: 110, down: true, calm: true},
	} {
		cell := []*placement.Node{{Name: "n", Up: !step.down}}
		if timing.calm(at(step.second), cell, step.databases, step.leaderless) != step.calm {
			t.Errorf("%+v", step)
		}
	}
}

func TestLoadIsShedOnceItHasLastedAndSettled(t *testing.T) {
	timing := newTiming(time.Minute)
	if timing.tenants.shed(at(0), false) || timing.tenants.shed(at(3), true) || !timing.tenants.shed(at(4), true) {
		t.Fatal("it must last three seconds")
	}
	if timing.tenants.didShed(at(4)); timing.tenants.shed(at(9), true) || !timing.tenants.shed(at(10), true) {
		t.Fatal("the next must wait for the last to show")
	}
}

func TestLatecomersTakeAnyDatabaseOnceTheyStall(t *testing.T) {
	timing, late := newTiming(time.Minute), &placement.Node{Name: "late", Latecomer: true}
	cell := []*placement.Node{{Name: "old", Replicas: 100}, late}
	for _, step := range []struct {
		second    int
		replicas  float64
		selective bool
	}{{0, 0, true}, {5, 10, true}, {9, 20, true}, {13, 20, true}, {14, 20, false}, {15, 30, false}} {
		late.Replicas = step.replicas
		if timing.calm(at(step.second), cell, 100, 0); timing.selective(at(step.second),
			cell) != step.selective {
			t.Errorf("%+v", step)
		}
	}
}

func TestAMoveThatNeverEndsLetsOthersStart(t *testing.T) {
	a, b := &placement.Node{Up: true}, &placement.Node{Up: true}
	stuck := []*placement.Group{
		{ID: 1, Moving: true, Size: 200, Voters: []*placement.Node{a}, Want: []*placement.Node{a, b}},
	}
	timing, now, allowance := newTiming(time.Minute), time.Now(), placement.Budget{Moves: 8, Bytes: 16}
	if left := timing.remaining(now, allowance, stuck); left.Bytes > 0 {
		t.Errorf("a large move that has just begun leaves %v", left)
	}
	now = now.Add(holdsFor)
	if left := timing.remaining(now, allowance, stuck); left != (placement.Budget{Moves: 7, Bytes: 16}) {
		t.Errorf("one that has taken long leaves %v", left)
	}
	timing.remaining(now, allowance, nil)
	if left := timing.remaining(now, allowance, stuck); left.Bytes > 0 {
		t.Errorf("the same database's next move leaves %v", left)
	}
}

func TestALullInAnOverloadInvitesNoLeaders(t *testing.T) {
	timing, began := newTiming(time.Minute), time.Now()
	for _, step := range []struct {
		after          time.Duration
		refusing, want bool
	}{{0, false, false}, {time.Second, true, true}, {4 * time.Second, false, true}, {6 * time.Second, false, false}} {
		if got := timing.refused(began.Add(step.after), "a", step.refusing); got != step.want {
			t.Errorf("%+v: %v", step, got)
		}
	}
}
