package load

import (
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft/loop"
	"github.com/flotilla-db/flotilla/internal/multiraft/loop/looptest"
	"github.com/flotilla-db/flotilla/internal/multiraft/rate"
	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
)

type cell bool

func (c cell) AnyBusy() bool { return bool(c) }

func TestBusyCountsGroupsAndNotWrites(t *testing.T) {
	l := looptest.New(1)
	m := NewMeter(l.Loop, cell(false))
	m.Tick()
	for _, c := range []struct {
		groups        int
		writing, busy bool
	}{{1, true, false}, {busyGroups - 1, true, false}, {busyGroups, true, true}, {0, false, false}} {
		for range c.groups {
			m.NoteWrite(-time.Hour)
			for range 100 {
				m.NoteWrite(l.Now())
			}
		}
		l.Pass(window)
		if m.Tick(); m.Writing() != c.writing || m.Busy() != c.busy || m.CellBusy() != c.busy {
			t.Errorf("%d groups: writing %v, busy %v", c.groups, m.Writing(), m.Busy())
		}
	}
}

func TestUsageIsPerSecondEvenIfTheTickIsLate(t *testing.T) {
	l := looptest.New(1)
	m := NewMeter(l.Loop, cell(false))
	m.Tick()
	m.NoteCalls(500)
	m.NoteCPU(0.5)
	l.Pass(2 * time.Second)
	if m.Tick(); m.Usage() != (wire.Usage{CPU: 50, Calls: 250}) {
		t.Errorf("%+v", m.Usage())
	}
}

func TestPaceFollowsTheCPUWhileTheCellIsBusy(t *testing.T) {
	const base, seconds, most, plenty = 1000, 20, 5, 100
	for _, c := range []struct {
		busy cell
		cpu  uint64
		want float64 // times the base
	}{{true, 10, most}, {true, spareBelow, 1}, {false, 99, plenty}} {
		l := looptest.New(1)
		m := NewMeter(l.Loop, c.busy)
		var pace rate.Pace
		spent := 0.0
		for ; l.Now() < seconds*time.Second; l.Pass(loop.Tick) {
			for range plenty {
				if m.Earn(&pace, rate.Bounds{Least: base, Most: most * base}, wire.Usage{CPU: c.cpu}); pace.HasCredit() {
					pace.Pay(base / 20)
					spent += base / 20
				}
			}
		}
		if got := spent / base / seconds; got < 0.9*c.want || got > 1.1*c.want {
			t.Errorf("%+v: got %.2f", c, got)
		}
	}
}
