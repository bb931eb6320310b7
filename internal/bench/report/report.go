// Package report owns a benchmark's results: per-second series, the figures that follow from
// them, and their forms as JSON, table and plot. Every figure can be computed again from the
// series, so the reports of many generators merge exactly.
package report

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/bench/ledger"
	"github.com/flotilla-db/flotilla/internal/local"
	"github.com/flotilla-db/flotilla/internal/local/volume"
)

const version = 1

// A Report is the result of one run.
type Report struct {
	Version    int          `json:"version"`
	Label      string       `json:"label"` // names the system or build in plots
	Started    time.Time    `json:"started"`
	Shape      ledger.Shape `json:"shape"`
	Part       int          `json:"part"` // which generator made it, of how many
	Parts      int          `json:"parts"`
	SeedBytes  int64        `json:"seed_bytes"` // in all databases before the run, one copy
	Conditions []string     `json:"conditions"` // what else must be said beside the figure
	Audit      Audit        `json:"audit"`
	Phases     []*Phase     `json:"phases"`
}

// An Audit is the verdict on every database. A run has no figure unless it passed.
type Audit struct {
	ledger.Checked
	Complete  bool     `json:"complete"`
	Databases int      `json:"databases"` // that passed, replicas included
	Failed    int      `json:"failed"`
	Failures  []string `json:"failures,omitempty"` // the first few
}

// Fail records one database's failure.
func (a *Audit) Fail(reason string) {
	if a.Failed++; len(a.Failures) < 10 {
		a.Failures = append(a.Failures, reason)
	}
}

// Passed reports whether every database was audited and none failed.
func (r *Report) Passed() bool {
	return r.Audit.Failed == 0 && r.Audit.Complete
}

// Steady is the name of a phase of plain load: the only kind that can set the highest rate.
const Steady = "steady"

// A Phase is one stretch of load, with whatever was done to the cluster meanwhile.
type Phase struct {
	Name    string           `json:"name"`
	Rate    float64          `json:"rate"` // per second, from all generators
	Mix     Mix              `json:"mix,omitzero"`
	Bar     *Bar             `json:"bar,omitempty"`
	Summary Summary          `json:"summary"`
	Stall   Millis           `json:"longest_stall_ms"` // of any firm's acknowledgements
	Error   string           `json:"error,omitempty"`  // why the scenario did not go as written
	Events  []Event          `json:"events,omitempty"`
	Figures []Figure         `json:"figures,omitempty"`
	Lengths Lengths          `json:"reports,omitzero"`
	Nodes   map[string]Usage `json:"nodes"`
	Seconds []Second         `json:"seconds"`
	// For nodes with disks of their own: the disks' limits, and by name each second's usage.
	Limits   volume.Limits            `json:"disk_limits,omitzero"`
	Machines map[string][]local.Usage `json:"machines,omitempty"`
}

// An Event is something done at the start of a second. Its figures, which Summarize fills in,
// cover the time until the next event.
type Event struct {
	Second int    `json:"second"`
	What   string `json:"what"`
	Length int    `json:"length_s"`
	Worst  Millis `json:"worst_window_p99_ms"`
	// Seconds until p99 holds in every later 10 s window, and in every later second.
	// They equal Length if it never did.
	WindowsHoldAfter int `json:"windows_hold_after_s"`
	SecondsHoldAfter int `json:"seconds_hold_after_s"`
}

// A Figure is a measurement that only one scenario makes.
type Figure struct {
	Name  string  `json:"name"`
	Value float64 `json:"value"`
	Unit  string  `json:"unit"`
}

// A Summary is a phase in the terms that docs/internals/benchmark.md asks for.
type Summary struct {
	Held         bool    `json:"held"`
	Offered      float64 `json:"offered_per_s"`
	Acknowledged float64 `json:"acknowledged_per_s"`
	P50          Millis  `json:"p50_ms"`
	P99          Millis  `json:"p99_ms"`
	P999         Millis  `json:"p999_ms"`
	ReadP99      Millis  `json:"read_p99_ms"`
	WorstWindow  Millis  `json:"worst_window_p99_ms"`
	RefusalP99   Millis  `json:"refusal_p99_ms"`
	RefusalMax   Millis  `json:"refusal_max_ms"`
	LatenessP99  Millis  `json:"generator_lateness_p99_ms"`
	Refused      int64   `json:"refused"`
	Unknown      int64   `json:"unknown"`
	Dropped      int64   `json:"dropped"`
	Excluded     int64   `json:"excluded"`
	// HoldsAfter is the seconds from the first event until p99 holds in every 10 s window, through all
	// later events. It is nil if it never does.
	HoldsAfter *int `json:"holds_after_s"`
	// Findings compare the phase with its bar, if it has one.
	Findings []Finding `json:"findings,omitempty"`

	CPUPerWrite    float64 `json:"cpu_us_per_write"`     // over all nodes
	DiskPerWrite   float64 `json:"disk_bytes_per_write"` // over all nodes
	NodeCPU        float64 `json:"busiest_node_cpu_percent"`
	NodeSyncs      float64 `json:"busiest_node_syncs_per_s"`
	EntriesPerSync float64 `json:"entries_per_sync"`
	Usage          Usage   `json:"usage"`

	Beside   []Row     `json:"beside,omitempty"`
	Machines []Machine `json:"machines,omitempty"`
}

// Summarize computes the phase's derived figures from its series.
func (p *Phase) Summarize() {
	t, n := Total(p.Seconds), float64(len(p.Seconds))
	w, r, counted := t.Writes, t.Reads, t.Counted(p.Mix)
	s := Summary{
		Offered: ratio(float64(counted.Offered), n), Acknowledged: ratio(float64(t.Completed), n),
		P50: counted.Quantile(0.5), P99: counted.Quantile(0.99), P999: counted.Quantile(0.999),
		ReadP99:    r.Quantile(0.99),
		RefusalP99: t.Refusals.Quantile(0.99), RefusalMax: t.Refusals.Quantile(1),
		LatenessP99: t.Lateness.Quantile(0.99),
		Refused:     w.Refused + r.Refused, Unknown: w.Unknown + r.Unknown,
		Dropped: w.Dropped + r.Dropped, Excluded: w.Excluded + r.Excluded,
		CPUPerWrite:    ratio(t.Usage.CPU*1e6, float64(t.Completed)),
		DiskPerWrite:   ratio(t.Usage.DiskBytes, float64(t.Completed)),
		EntriesPerSync: ratio(t.Usage.Entries, t.Usage.LogSyncs),
		Usage:          t.Usage,
		Beside:         t.Beside.rows(n),
		Machines:       p.machines(),
	}
	for _, u := range p.Nodes {
		s.NodeCPU = max(s.NodeCPU, ratio(100*u.CPU, n))
		s.NodeSyncs = max(s.NodeSyncs, ratio(u.Syncs, n))
	}
	if s.Machines != nil { // the disks know better than the processes
		s.DiskPerWrite = 0
		for _, m := range s.Machines {
			s.DiskPerWrite += ratio(m.WrittenBytes, s.Acknowledged)
		}
	}
	s.WorstWindow, _ = windows(p.Seconds, window)
	s.Held = s.WorstWindow < Limit || p.Name == Steady && t.worst() < Limit
	s.Held = s.Held && p.Error == ""
	s.HoldsAfter = p.holdsAfter()
	p.Summary = s
	p.Summary.Findings = p.judge()
	for i := range p.Seconds {
		second := &p.Seconds[i]
		counted := second.Counted(p.Mix)
		second.P50, second.P99 = counted.Quantile(0.5), counted.Quantile(0.99)
	}
	end := len(p.Seconds)
	for i := range slices.Backward(p.Events) {
		e := &p.Events[i]
		span := p.Seconds[min(e.Second, end):end]
		e.Length, end = len(span), min(e.Second, end)
		e.Worst, e.WindowsHoldAfter = windows(span, window)
		_, e.SecondsHoldAfter = windows(span, 1)
	}
}

func (p *Phase) holdsAfter() *int {
	span := p.Seconds
	if len(p.Events) > 0 {
		span = span[min(p.Events[0].Second, len(span)):]
	}
	if _, from := windows(span, window); from < len(span) {
		return &from
	}
	return nil
}

const window = 10 // seconds

// windows slides a window over seconds. It returns the worst p99 in any position, and the
// position from which p99 always holds: len(seconds) if it fails in the last.
func windows(seconds []Second, width int) (worst Millis, holdsFrom int) {
	width = min(width, len(seconds))
	for i := 0; i+width <= len(seconds); i++ {
		p99 := Total(seconds[i : i+width]).worst()
		worst = max(worst, p99)
		if p99 >= Limit {
			holdsFrom = i + 1
		}
	}
	if holdsFrom+width > len(seconds) {
		holdsFrom = len(seconds)
	}
	return worst, holdsFrom
}

func ratio(a, b float64) float64 {
	if b == 0 {
		return 0
	}
	return a / b
}

// Best returns the steady phase with the highest rate that held, or nil.
func (r *Report) Best() (best *Phase) {
	for _, p := range r.Phases {
		if p.Name == Steady && p.Summary.Held && (best == nil || p.Rate > best.Rate) {
			best = p
		}
	}
	return best
}

// Merge adds to the first of the reports those of the other generators that ran with it.
// The audit of the result passes only if every generator's did, and none is missing.
func Merge(reports []*Report) (*Report, error) {
	r, seen := reports[0], map[int]bool{}
	for _, other := range reports {
		if seen[other.Part] {
			return nil, fmt.Errorf("part %d is there twice", other.Part)
		}
		if seen[other.Part] = true; other != r {
			if err := r.merge(other); err != nil {
				return nil, err
			}
		}
	}
	if missing := r.Parts - len(seen); missing > 0 {
		r.Audit.Fail(fmt.Sprintf("%d of %d generators' reports are missing", missing, r.Parts))
	}
	r.Conditions = append(r.Conditions, fmt.Sprintf("%d generators", r.Parts))
	r.Part, r.Parts = 0, 1
	for _, p := range r.Phases {
		p.Summarize()
	}
	return r, nil
}

func (r *Report) merge(other *Report) error {
	alike := func(a, b *Phase) bool {
		return a.Name == b.Name && a.Rate == b.Rate && a.Mix == b.Mix
	}
	if r.Shape != other.Shape || !slices.EqualFunc(r.Phases, other.Phases, alike) {
		return errors.New("the reports are of different runs")
	}
	r.SeedBytes += other.SeedBytes
	r.Audit.Complete = r.Audit.Complete && other.Audit.Complete
	r.Audit.Add(other.Audit.Checked)
	r.Audit.Databases += other.Audit.Databases
	r.Audit.Failed += other.Audit.Failed - len(other.Audit.Failures)
	for _, failure := range other.Audit.Failures {
		r.Audit.Fail(failure)
	}
	for i, p := range r.Phases {
		p.merge(other.Phases[i])
	}
	return nil
}

// merge keeps the worse of two figures of one name, so all figures must be costs.
func (p *Phase) merge(other *Phase) {
	for i, s := range other.Seconds {
		if i == len(p.Seconds) {
			p.Seconds = append(p.Seconds, Second{})
		}
		p.Seconds[i].Add(s)
	}
	p.Stall, p.Error = max(p.Stall, other.Stall), cmp.Or(p.Error, other.Error)
	maps.Copy(p.Nodes, other.Nodes)
	p.Lengths.merge(&other.Lengths)
	for _, f := range other.Figures {
		i := slices.IndexFunc(p.Figures, func(g Figure) bool { return g.Name == f.Name })
		if i < 0 {
			p.Figures = append(p.Figures, f)
		} else {
			p.Figures[i].Value = max(p.Figures[i].Value, f.Value)
		}
	}
}

// Save writes the report to prefix.json, prefix.txt and prefix.svg. Each phase with events also
// gets a plot of its own, named by its position and its name.
func (r *Report) Save(prefix string) error {
	r.Version = version
	data, err := json.Marshal(r)
	if err != nil {
		return err
	}
	err = errors.Join(
		os.MkdirAll(filepath.Dir(prefix), 0o755),
		os.WriteFile(prefix+".json", data, 0o644),
		os.WriteFile(prefix+".txt", []byte(r.Table()), 0o644),
		os.WriteFile(prefix+".svg", r.Timeline(r.Phases...), 0o644))
	for i, p := range r.Phases {
		if path := fmt.Sprintf("%s-%d-%s.svg", prefix, i, p.Name); len(p.Events) > 0 {
			err = errors.Join(err, os.WriteFile(path, r.Timeline(p), 0o644))
		}
	}
	return err
}

// Load reads a report's JSON form.
func Load(path string) (*Report, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	r := new(Report)
	if err := json.Unmarshal(data, r); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if r.Version != version {
		return nil, fmt.Errorf("%s: unknown report version %d", path, r.Version)
	}
	return r, nil
}
