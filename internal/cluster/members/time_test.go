package members

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/record"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/cluster/upkeep"
	"github.com/flotilla-db/flotilla/internal/disk"
)

// heldFS holds up each rename until release is closed.
type heldFS struct {
	disk.FS
	renaming, release chan struct{}
}

func (h heldFS) Rename(from, to string) error {
	h.renaming <- struct{}{}
	<-h.release
	return h.FS.Rename(from, to)
}

func TestTheTimeAndTheTopologyAreRecordedInTurn(t *testing.T) {
	fs := heldFS{disk.NewMem(nil), make(chan struct{}, 2), make(chan struct{})}
	log, self := slog.New(slog.DiscardHandler), topology.Node{Name: "n1"}
	m := New(&env.Env{
		Self: self, FS: fs, Clock: auth.NewClock(nil), Log: log, Upkeep: upkeep.NewTracker(log),
	}, "")
	top := topology.New("cluster", []topology.Node{self})
	top.Lay(func() uint64 { return 1 })
	// Run records this version, and ends.
	m.view.Store(&View{Topology: top, Self: topology.Node{State: topology.Removed}})
	m.wake.Ring()
	ended := make(chan error)
	go func() { ended <- m.Run(context.Background()) }()
	<-fs.renaming

	m.Clock.Admit(7)
	go func() { ended <- m.saveTime(true) }()
	select {
	case <-fs.renaming:
		t.Error("two writers share the temporary file")
	case <-time.After(100 * time.Millisecond):
	}
	close(fs.release)
	if err := errors.Join(<-ended, <-ended); err == nil || err.Error() != ErrRemoved.Error() {
		t.Fatal(err)
	}
	if r, err := record.Read(fs, self.Name, log); r.Topology == nil || r.Time.Served != 7 {
		t.Errorf("the record is %+v: %v", r, err)
	}
}

// The clock was once set back by a second, and the node then crashes as soon as it has started.
func TestCrashesDoNotAddUpToALaterTime(t *testing.T) {
	const wall = int64(1e15)
	fs, log, self := disk.NewMem(nil), slog.New(slog.DiscardHandler), topology.Node{Name: "n1"}
	top := topology.New("cluster", []topology.Node{self})
	top.Lay(func() uint64 { return 1 })
	synctest.Test(t, func(t *testing.T) {
		saved := record.Time{Latest: wall + time.Second.Microseconds(), Running: true}
		for range 100 {
			m := New(&env.Env{Self: self, FS: fs, Clock: auth.NewClock(func() int64 { return wall })}, "")
			m.view.Store(&View{Topology: top})
			m.RestoreTime(saved)
			err := m.saveTime(true)
			r, readErr := record.Read(fs, self.Name, log)
			if saved = r.Time; errors.Join(err, readErr) != nil {
				t.Fatal(err, readErr)
			}
		}
		if ahead := time.Duration(saved.Latest-wall) * time.Microsecond; ahead != time.Second+unrecorded {
			t.Errorf("its time is %v ahead", ahead)
		}
	})
}
