package report

import (
	"fmt"
	"strconv"
	"strings"
	"text/tabwriter"
)

// Table returns the report as text. Its last line is the Headline.
func (r *Report) Table() string {
	var b strings.Builder
	w := tabwriter.NewWriter(&b, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(w, "phase\ts\toffered/s\tacked/s\tp50 ms\tp99\tp99.9\tworst 10 s\tread p99\t"+
		"longest wait\trefused\tunknown\tdropped\tlate p99\tp99 held\t")
	for _, p := range r.Phases {
		s := p.Summary
		fmt.Fprintf(w, "%s\t%d\t%s\t%s\t%v\t%v\t%v\t%v\t%v\t%v\t%d\t%d\t%d\t%v\t%s\t\n",
			p.Name, len(p.Seconds), Count(s.Offered), Count(s.Acknowledged), s.P50, s.P99, s.P999,
			s.WorstWindow, s.ReadP99, p.Stall, s.Refused, s.Unknown, s.Dropped, s.LatenessP99,
			map[bool]string{true: "yes", false: "NO"}[s.Held])
	}
	fmt.Fprintln(w, "\nphase\trate\tCPU µs/write\tdisk B/write\tentries/sync\telections\t"+
		"hand-overs\tcopied MB\tworst node: CPU %\tsyncs/s\tmemory MB\tlog MB\tfiles\t")
	for _, p := range r.Phases {
		s, u := p.Summary, p.Summary.Usage
		fmt.Fprintf(w, "%s\t%s\t%.0f\t%.0f\t%.1f\t%.0f\t%.0f\t%.0f\t%.1f\t%.0f\t%.0f\t%.0f\t%.0f\t\n",
			p.Name, Count(p.Rate), s.CPUPerWrite, s.DiskPerWrite, s.EntriesPerSync, u.Elections,
			u.Handovers, u.Copied/1e6, s.NodeCPU, s.NodeSyncs, u.Memory/1e6, u.LogBytes/1e6, u.OpenFiles)
	}
	r.machineTable(w)
	w.Flush()
	for _, p := range r.Phases {
		if details := p.Details(); details != "" || p.Mix.String() != "" {
			fmt.Fprintf(&b, "\n%s at %s/s%v: p50 %v ms, p99 %v ms\n%s",
				p.Name, Count(p.Rate), p.Mix, p.Summary.P50, p.Summary.P99, details)
		}
	}
	r.writeVerdicts(&b)
	fmt.Fprintf(&b, "\n%s\n%s\n", r.auditText(), r.Headline())
	return b.String()
}

// Details returns a line for each of the phase's events and figures.
func (p *Phase) Details() string {
	var b strings.Builder
	for _, e := range p.Events {
		from := func(seconds int) string {
			if seconds == e.Length {
				return "never"
			}
			return fmt.Sprintf("from +%d s", seconds)
		}
		fmt.Fprintf(&b, "  at %d s, %s: worst 10 s p99 %v ms; "+
			"p99 holds in every 10 s %s, in every second %s\n",
			e.Second, e.What, e.Worst, from(e.WindowsHoldAfter), from(e.SecondsHoldAfter))
	}
	if after := p.Summary.HoldsAfter; after != nil && len(p.Events) > 1 {
		fmt.Fprintf(&b, "  through all of that, p99 holds in every 10 s from +%d s\n", *after)
	}
	if spikes := p.spikes(); spikes != "" && p.Bar != nil {
		fmt.Fprintln(&b, "  seconds whose p99 did not hold:", spikes)
	}
	if p.Bar != nil {
		fmt.Fprintln(&b, "  against its bar:", p.verdict())
	}
	for _, f := range p.Figures {
		value := strings.TrimSuffix(fmt.Sprintf("%.1f", f.Value), ".0")
		fmt.Fprintln(&b, " ", f.Name+":", strings.TrimSpace(value+" "+f.Unit))
	}
	for _, row := range p.Summary.Beside {
		row.write(&b)
	}
	p.Lengths.write(&b)
	if p.Error != "" {
		fmt.Fprintln(&b, "  FAILED:", p.Error)
	}
	if p.Stall > 3*Limit {
		fmt.Fprintf(&b, "  longest that one firm had no posting acknowledged: %v ms\n", p.Stall)
	}
	if s := p.Summary; s.Refused > 0 {
		fmt.Fprintf(&b, "  time to a refusal: p99 %v ms, longest %v ms\n",
			s.RefusalP99, s.RefusalMax)
	}
	if n := p.Summary.Excluded; n > 0 {
		fmt.Fprintf(&b, "  requests to a failed node or without a majority, not counted: %d\n", n)
	}
	return b.String()
}

func (r *Report) auditText() string {
	a := r.Audit
	switch {
	case a.Failed > 0:
		return fmt.Sprintf("Audit FAILED for %d databases:\n  %s",
			a.Failed, strings.Join(a.Failures, "\n  "))
	case !r.Passed():
		return "The audit did not finish."
	}
	reads := Count(a.Reads) + " reads"
	if a.Reports > 0 {
		reads += " and " + Count(a.Reports) + " reports"
	}
	return fmt.Sprintf("Audit passed: %s acknowledged postings are there once, %s refused ones "+
		"are not, %s of %s unknown ones are;\n%s were right; %s databases balance, "+
		"and their replicas agree.", Count(a.Acknowledged), Count(a.Refused),
		Count(a.UnknownApplied), Count(a.Unknown), reads, Count(a.Databases))
}

// Headline returns the figure in one line, with everything that must be said beside it.
func (r *Report) Headline() string {
	figure := "no steady rate held p99 under 150 ms, audit passed"
	switch best := r.Best(); {
	case !r.Passed():
		figure = "NO FIGURE, the audit did not pass"
	case best != nil:
		s, unit, rest := best.Summary, best.Mix.unit(), best.Mix
		rest.Load = ""
		figure = fmt.Sprintf("%s %s/s held for %d s%v, p50 %v ms, p99 %v ms, "+
			"%.0f µs CPU per %s, audit passed", Count(best.Rate), unit, len(best.Seconds), rest,
			s.P50, s.P99, s.CPUPerWrite, strings.TrimSuffix(unit, "s"))
	case !r.has(Steady):
		figure = "audit passed"
	}
	return fmt.Sprintf("%s: %s (%s)", r.Label, figure, r.setting())
}

func (r *Report) has(name string) bool {
	for _, p := range r.Phases {
		if p.Name == name {
			return true
		}
	}
	return false
}

func (r *Report) setting() string {
	shape := fmt.Sprintf("%s databases, %s busy, size scale %g",
		Count(r.Shape.Databases), Count(r.Shape.Busy), r.Shape.Scale)
	if r.Shape.Busy < r.Shape.Databases {
		shape += ", quiet ones shrunk"
	}
	shape += fmt.Sprintf(", %s MB of rows", Count(r.SeedBytes/1e6))
	if r.Parts > 1 {
		shape += fmt.Sprintf("; ONLY part %d of %d", r.Part, r.Parts)
	}
	return strings.Join(append([]string{shape}, r.Conditions...), "; ")
}

// Count formats a number that is not negative, rounded, with commas between thousands.
func Count[N int | int64 | float64](n N) string {
	s := strconv.FormatFloat(float64(n), 'f', 0, 64)
	for i := len(s) - 3; i > 0; i -= 3 {
		s = s[:i] + "," + s[i:]
	}
	return s
}
