package report

import (
	"encoding/xml"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/bench/ledger"
	"github.com/flotilla-db/flotilla/internal/local"
	"github.com/flotilla-db/flotilla/internal/local/volume"
)

// second has 1,000 writes, of which so many are refused and the rest take 10 ms.
func second(refused int64) (s Second) {
	s.Writes = Tally{Offered: 1000, OK: 1000 - refused, Refused: refused}
	for range s.Writes.OK {
		s.Writes.Latency.Record(10 * time.Millisecond)
	}
	s.Completed = s.Writes.OK
	return s
}

func phase(name string, seconds int, refused map[int]int64) *Phase {
	p := &Phase{Name: name, Rate: 1000, Nodes: map[string]Usage{}}
	for i := range seconds {
		p.Seconds = append(p.Seconds, second(refused[i]))
	}
	p.Summarize()
	return p
}

func TestFailuresAreInfinitelySlow(t *testing.T) {
	if p99 := second(10).Writes.Quantile(0.99); p99 > 11 {
		t.Errorf("with 1%% refused, p99 is %v", p99)
	}
	if p99 := second(11).Writes.Quantile(0.99); p99 != infinite {
		t.Errorf("with more than 1%% refused, p99 is %v", p99)
	}
}

func TestAFaultIsJudgedByEveryWindow(t *testing.T) {
	refused := map[int]int64{5: 200, 6: 150, 7: 50}
	if !phase(Steady, 60, refused).Summary.Held {
		t.Error("a steady phase is judged as a whole")
	}
	p := phase("kill", 60, refused)
	p.Events = []Event{{Second: 5}, {Second: 40}}
	p.Summarize()
	fault, cure := p.Events[0], p.Events[1]
	if p.Summary.Held || fault.WindowsHoldAfter != 2 || fault.SecondsHoldAfter != 3 ||
		cure.WindowsHoldAfter != 0 {
		t.Errorf("held %v, events %+v", p.Summary.Held, p.Events)
	}
}

func TestWindowsSpanAFaultAndItsCure(t *testing.T) {
	p := phase("kill", 60, map[int]int64{29: 60, 30: 60})
	p.Events = []Event{{Second: 5}, {Second: 30}}
	p.Summarize()
	if after := p.Summary.HoldsAfter; after == nil || *after != 25 || p.Events[0].WindowsHoldAfter != 0 {
		t.Errorf("the windows that hold both bad seconds were missed:\n%s", p.Details())
	}
	if p = phase("kill", 60, map[int]int64{59: 200}); p.Summary.HoldsAfter != nil {
		t.Errorf("it holds after %d s, though the last window fails", *p.Summary.HoldsAfter)
	}
}

func TestMergeThroughFiles(t *testing.T) {
	load := func(part int, refused int64) *Report {
		r := &Report{Part: part, Parts: 2, Audit: Audit{Complete: true, Databases: 3},
			Phases: []*Phase{phase(Steady, 1, map[int]int64{0: refused})}}
		prefix := filepath.Join(t.TempDir(), "report")
		if err := r.Save(prefix); err != nil {
			t.Fatal(err)
		}
		r, err := Load(prefix + ".json")
		if err != nil {
			t.Fatal(err)
		}
		return r
	}
	r, err := Merge([]*Report{load(0, 0), load(1, 15)})
	if err != nil {
		t.Fatal(err)
	}
	s := r.Phases[0].Summary
	if !r.Passed() || r.Audit.Databases != 6 || !s.Held || s.Acknowledged != 1985 || s.P50 < 9 {
		t.Errorf("merged into %+v, %+v", r.Audit, s)
	}
	for _, svg := range [][]byte{r.Timeline(r.Phases...), Curve([]*Report{r, load(0, 500)})} {
		if err := xml.Unmarshal(svg, new(struct{})); err != nil {
			t.Error(err)
		}
	}
	if r, _ = Merge([]*Report{load(0, 0)}); !strings.Contains(r.Headline(), "NO FIGURE") {
		t.Error("with a generator missing:", r.Headline())
	}
}

func TestWhatRanBesideTheLoadSurvivesAMerge(t *testing.T) {
	part := func(i int, stock time.Duration) *Report {
		p := phase(Steady, 1, nil)
		p.Mix, p.Seconds[0].Beside.Reports = Mix{Reports: 20}, second(100).Writes
		p.Seconds[0].Beside.ReportRefusals.Record(700 * time.Millisecond)
		p.Lengths.Record(ledger.AgedDebtors, 2*stock, stock)
		prefix := filepath.Join(t.TempDir(), "report")
		saveErr := (&Report{Part: i, Parts: 2, Phases: []*Phase{p}}).Save(prefix)
		r, err := Load(prefix + ".json")
		if err != nil {
			t.Fatal(saveErr, err)
		}
		return r
	}
	r, err := Merge([]*Report{part(0, 49*time.Millisecond), part(1, time.Second)})
	if err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{
		"reports: 2,000 offered, 1800.0/s served, p50 10.0 ms, p99 inf ms (10.0 of those served)",
		"200 refused", "time to a refusal: p99 70", "under 50 ms in stock SQLite: 1, p50 98",
		"over 500 ms in stock SQLite: 1,", "aged debtors: 2,", "2.00 times stock's",
	} {
		if table := r.Table(); !strings.Contains(table, want) {
			t.Fatalf("no %q in\n%s", want, table)
		}
	}
}

func TestCapacityPlotsTheHighestRateThatHeld(t *testing.T) {
	r := &Report{Audit: Audit{Complete: true}}
	for _, run := range [][3]int64{ // active databases, rate, refusals
		{400, 500, 0}, {400, 1000, 0}, {400, 9000, 99}, {6000, 500, 99},
	} {
		p := phase(Steady, 1, map[int]int64{0: run[2]})
		p.Mix.Active, p.Rate = int(run[0]), float64(run[1])
		r.Phases = append(r.Phases, p)
	}
	svg := string(Capacity([]*Report{r}))
	if strings.Count(svg, "<circle") != 2 || !strings.Contains(svg, `cx="125.2" cy="90.0"`) ||
		!strings.Contains(svg, `cx="898.6" cy="470.0"`) || !strings.Contains(svg, ">1,000<") {
		t.Error(svg)
	}
}

func TestReadsAndWritesAreOneShareOfADisksLimit(t *testing.T) {
	p := phase(Steady, 2, nil)
	p.Limits = volume.Limits{Operations: 1000, Bytes: 100 << 20}
	u := local.Usage{Seconds: 1, Counts: volume.Counts{
		Reads: 100, Writes: 300, LogOperations: 50, ReadMillis: 70,
		ReadBytes: 10 << 20, WrittenBytes: 20 << 20, LogBytes: 5 << 20,
	}}
	for second := range 3 { // the third is after the load
		u.Dirty += 1e6
		p.Used("n1", second, u)
	}
	p.Summarize()
	r := &Report{Phases: []*Phase{p}}
	const want = "steady 1,000 n1 100 300 40 5 10.0 20.0 30 5 0.7 0.0 0 2"
	if table := r.Table(); !strings.Contains(strings.Join(strings.Fields(table), " "), want) {
		t.Error(table)
	}
	svg := r.Timeline(p)
	if err := xml.Unmarshal(svg, new(struct{})); err != nil ||
		!strings.Contains(string(svg), "busiest disk") {
		t.Error("the plot lacks the disk:", err)
	}
}
