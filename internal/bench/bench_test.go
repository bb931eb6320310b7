package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spf13/pflag"

	"github.com/flotilla-db/flotilla/internal/bench/ledger"
	"github.com/flotilla-db/flotilla/internal/bench/load"
	"github.com/flotilla-db/flotilla/internal/bench/report"
	"github.com/flotilla-db/flotilla/internal/local"
)

// limited answers every call at once while the rate is within its capacity, and else refuses all.
type limited struct {
	System
	capacity, rate float64
}

func (l *limited) Prepare(_ context.Context, _ []*ledger.Firm, rate float64) error {
	l.rate = rate
	return nil
}

func (l *limited) Send(c *load.Call) {
	if l.rate <= l.capacity {
		c.End(ledger.OK, 0)
	} else {
		c.End(ledger.Refused, 0)
	}
}

func (*limited) Relax() error              { return nil }
func (*limited) Machines() *local.Machines { return new(local.Machines) }
func (*limited) URLs() []string            { return nil }

const length = 5 // seconds

// played plays one phase on a fake clock.
func played(t *testing.T, phase string, capacity float64, rates ...int) *report.Report {
	result := new(report.Report)
	synctest.Test(t, func(t *testing.T) {
		c := Default("fake")
		c.Phases, c.Rates, c.Duration, c.WarmUp = []string{phase}, rates, length*time.Second, 0
		firm := ledger.NewFirm("firm", 0)
		firm.Weight = 1
		r := &run{
			Config: c, system: &limited{capacity: capacity}, progress: newProgress(io.Discard),
			report: result, busy: []*ledger.Firm{firm},
		}
		steps, err := c.plan()
		if err == nil {
			err = r.play(t.Context(), steps)
		}
		if err != nil {
			t.Fatal(err)
		}
	})
	return result
}

func TestAscendStopsAtTheFirstRateThatMisses(t *testing.T) {
	var rates []float64
	for _, p := range played(t, ascend, 500, 200, 400, 600, 800).Phases {
		rates = append(rates, p.Rate)
	}
	if !slices.Equal(rates, []float64{200, 400, 600}) {
		t.Errorf("with a capacity of 500 it played %v", rates)
	}
}

func TestDescendStopsAtTheFirstRateThatHolds(t *testing.T) {
	for capacity, want := range map[float64][]float64{
		900: {800}, 500: {800, 600, 400}, 100: {800, 600, 400, 200},
	} {
		var rates []float64
		for _, p := range played(t, descend, capacity, 800, 600, 400, 200).Phases {
			rates = append(rates, p.Rate)
			// A rate that holds is played in full, and no other for long.
			holds := p.Rate <= capacity
			if p.Name != report.Steady || p.Summary.Held != holds ||
				(len(p.Seconds) == length) != holds {
				t.Errorf("%s at %v of %v: held %v, after %d s",
					p.Name, p.Rate, capacity, p.Summary.Held, len(p.Seconds))
			}
		}
		if !slices.Equal(rates, want) {
			t.Errorf("with a capacity of %v it played %v", capacity, rates)
		}
	}
}

func TestSearchFindsTheCapacityFromEitherSide(t *testing.T) {
	const capacity = 777
	for _, first := range []int{200, 3000} {
		best := played(t, search, capacity, first).Best()
		if best == nil || best.Rate > capacity || best.Rate*1.05 < capacity {
			t.Errorf("from %d it found %+v", first, best)
		}
	}
	if best := played(t, search, 0, 200).Best(); best != nil {
		t.Errorf("a system that refuses everything held %v", best.Rate)
	}
}

// slow answers every call after two seconds, and counts those that were due in each tenth of a second.
type slow struct {
	limited
	start  time.Time
	mu     sync.Mutex
	tenths map[int]int
}

func (s *slow) Send(c *load.Call) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.tenths[int(c.Due.Sub(s.start)/(100*time.Millisecond))]++
	time.AfterFunc(2*time.Second, func() { c.End(ledger.OK, 0) })
}

func TestEachPhaseOfASharedScheduleFollowsItsWarmUpWithoutAGap(t *testing.T) {
	for late, first := range map[time.Duration]int{0: 0, 1500 * time.Millisecond: 2} {
		synctest.Test(t, func(t *testing.T) {
			system := &slow{start: time.Now().Add(time.Minute), tenths: map[int]int{}}
			c := Default("fake")
			c.Rates, c.Duration, c.WarmUp, c.StartAt = []int{1000, 2000}, length*time.Second, 3*time.Second, system.start.Unix()
			firm := ledger.NewFirm("firm", 0)
			firm.Weight = 1
			r := &run{
				Config: c, system: &unready{system, system.start.Add(late)}, progress: newProgress(io.Discard),
				report: new(report.Report), busy: []*ledger.Firm{firm},
			}
			steps, err := c.plan()
			if err = errors.Join(err, r.play(t.Context(), steps)); err != nil {
				t.Fatal(err)
			}
			got, recorded, sent := "", int64(0), 0
			for _, p := range r.report.Phases {
				got += fmt.Sprintf("%s@%v/%d ", p.Name, p.Rate, len(p.Seconds))
				total := report.Total(p.Seconds)
				recorded += total.Writes.OK + total.Reads.OK
			}
			if got != fmt.Sprintf("warm-up@1000/%d steady@1000/5 warm-up@2000/3 steady@2000/5 ", 3-first) {
				t.Errorf("%v late, it played %s", late, got)
			}
			for tenth := range 400 {
				second := tenth / 10
				loaded := first <= second && second < 8 || 23 <= second && second < 31
				if sent += system.tenths[tenth]; loaded != (system.tenths[tenth] > 0) {
					t.Errorf("%v late, tenth %d had %d calls", late, tenth, system.tenths[tenth])
				}
			}
			if int64(sent) != recorded {
				t.Errorf("%v late, it sent %d calls and recorded %d", late, sent, recorded)
			}
		})
	}
}

// unready takes until some moment to prepare.
type unready struct {
	System
	until time.Time
}

func (u *unready) Prepare(context.Context, []*ledger.Firm, float64) error {
	time.Sleep(time.Until(u.until))
	return nil
}

func TestImpossibleRunsAreRefused(t *testing.T) {
	for phase, possible := range map[string]bool{
		"steady@100/2s": true, "neighbours": true, "none": true,
		"stedy": false, "steady/1ms": false, "steady@x": false,
		"kill": false, search: false, descend: false,
	} {
		c := Default("fake")
		c.Phases, c.Parts = []string{phase}, 2
		if err := c.Check(Elsewhere); (err == nil) != possible {
			t.Errorf("%s, from two generators on others' nodes: %v", phase, err)
		}
	}
}

func TestShapes(t *testing.T) {
	for line, want := range map[string]string{
		"":                        "400 busy of 20 MB at [15000] [steady]",
		"--shape wide":            "6000 busy of 2 MB at [15000] [steady]",
		"--shape ordinary-day":    "6000 busy of 2 MB at [300 1000] [steady]",
		"--shape cold":            "400 busy of 20 MB at [15000] [cold]",
		"--shape large":           "400 busy of 41 MB at [15000] [steady]",
		"--shape large --scale 2": "400 busy of 82 MB at [15000] [steady]",

		"--rate 7 --shape ordinary-day --databases 600": "600 busy of 2 MB at [7] [steady]",
	} {
		c, f := Default("fake"), pflag.NewFlagSet("", pflag.ContinueOnError)
		c.Flags(f)
		if err := errors.Join(f.Parse(strings.Fields(line)), c.ApplyShape(f)); err != nil {
			t.Fatal(line, err)
		}
		mean := 0.0
		for _, firm := range c.Firms(0, 1)[:c.Busy] {
			mean += float64(firm.Size()) / 1e6 / float64(c.Busy)
		}
		got := fmt.Sprintf("%d busy of %.0f MB at %v %v", c.Busy, mean, c.Rates, c.Phases)
		if got != want || mean < 2 {
			t.Errorf("%q: %s, or %v MB", line, got, mean)
		}
	}
}

// counting answers every call at once, and counts them by kind and firm.
type counting struct {
	limited
	mu    sync.Mutex
	calls map[load.Kind]map[string]int
}

func (s *counting) Send(c *load.Call) {
	s.mu.Lock()
	if s.calls[c.Kind] == nil {
		s.calls[c.Kind] = map[string]int{}
	}
	s.calls[c.Kind][c.Firm.Name]++
	s.mu.Unlock()
	c.End(ledger.OK, 0)
}

func TestShapesOfferWhatTheySay(t *testing.T) {
	type offer struct{ perSecond, firms int }
	for line, want := range map[string]map[load.Kind]offer{
		"--shape interactive": {load.Transaction: {2000, 8}, load.Read: {200, 8}},
		"--shape one-interactive --transactions 300": {
			load.Batch: {2000, 7}, load.Read: {200, 7}, load.Transaction: {300, 1}},
		"--shape reports --reports 300 --deferred": {
			load.Batch: {2000, 8}, load.Read: {200, 8}, load.DeferredReport: {300, 8}},
		"--shape pages --pages 300":     {load.Batch: {2000, 8}, load.Read: {3200, 8}},
		"--shape reads --phases steady": {load.Read: {2000, 20}},
		"--shape wide --active 5":       {load.Batch: {2000, 5}, load.Read: {200, 5}},
	} {
		c, f := Default("fake"), pflag.NewFlagSet("", pflag.ContinueOnError)
		c.Databases, c.Busy, c.Duration, c.WarmUp = 20, 8, length*time.Second, 0
		c.Flags(f)
		err := errors.Join(f.Parse(strings.Fields(line+" --rate 2000")), c.ApplyShape(f))
		steps, planErr := c.plan()
		if err != nil || planErr != nil {
			t.Fatal(line, err, planErr)
		}
		system := &counting{calls: map[load.Kind]map[string]int{}}
		r := &run{Config: c, system: system, progress: newProgress(io.Discard),
			report: new(report.Report), busy: c.Firms(0, 1)[:c.Busy]}
		synctest.Test(t, func(t *testing.T) { err = r.play(t.Context(), steps) })
		near := func(got float64, want int) bool { return math.Abs(got/float64(want)-1) < 0.2 }
		if s := r.report.Phases[0].Summary; err != nil || !near(s.Acknowledged, 2000) ||
			len(system.calls) != len(want) {
			t.Errorf("%s: %v a second, of %v: %v", line, s.Acknowledged, system.calls, err)
		}
		for kind, want := range want {
			total := 0.0
			for _, n := range system.calls[kind] {
				total += float64(n)
			}
			if !near(total/length, want.perSecond) || len(system.calls[kind]) != want.firms {
				t.Errorf("%s: of kind %d it sent %v", line, kind, system.calls[kind])
			}
		}
	}
}

func TestSteadyPhasesRunWithEachChoice(t *testing.T) {
	c := Default("fake")
	c.Rates, c.Reports, c.Phases = []int{1, 2}, []int{20, 40}, []string{"steady", "kill", "idle"}
	steps, err := c.plan()
	got := ""
	for _, s := range steps {
		got += fmt.Sprintf("%s@%d+%d ", s.name, s.rate, s.mix.Reports)
	}
	if got != "steady@1+20 steady@2+20 steady@1+40 steady@2+40 kill@0+20 idle@0+0 " || err != nil {
		t.Fatal(got, err)
	}
}

func TestPowerNeedsDisks(t *testing.T) {
	c := Default("fake")
	c.Phases = []string{"power"}
	if c.Check(Processes) == nil || c.Check(Disks) != nil {
		t.Error(c.Check(Processes), c.Check(Disks))
	}
}
