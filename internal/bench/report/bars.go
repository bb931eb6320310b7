package report

import (
	"fmt"
	"io"
	"slices"
	"strings"
)

// A Bar is what a phase with a fault must meet.
type Bar struct {
	// p99 must hold in every 10 s that begin HoldsFrom seconds or more after the event with this index.
	Event     int `json:"event"`
	HoldsFrom int `json:"holds_from_s"`
	// None names the counts that must be zero.
	None    []ErrorKind `json:"none,omitempty"`
	Figures []Bound     `json:"figures,omitempty"`
}

// An ErrorKind is one of a [Summary]'s counts.
type ErrorKind string

const (
	Refused   ErrorKind = "refused"
	Dropped   ErrorKind = "dropped"
	Unknown   ErrorKind = "unknown"
	Elections ErrorKind = "elections"
)

func (s *Summary) count(m ErrorKind) int64 {
	return map[ErrorKind]int64{
		Refused: s.Refused, Dropped: s.Dropped, Unknown: s.Unknown, Elections: int64(s.Usage.Elections),
	}[m]
}

// A Bound limits the [Figure] with a name, which a verdict calls Short. Times are in ms.
type Bound struct {
	Name    string  `json:"name"`
	Short   string  `json:"short"`
	AtLeast float64 `json:"at_least,omitzero"`
	AtMost  float64 `json:"at_most,omitzero"`
}

// A Finding is how a phase did against one part of its bar.
type Finding struct {
	Measured string `json:"measured"`
	Met      bool   `json:"met"`
}

// judge compares a summarized phase with its bar.
func (p *Phase) judge() (findings []Finding) {
	if p.Bar == nil {
		return nil
	}
	if p.Error != "" || len(p.Events) <= p.Bar.Event {
		return []Finding{{Measured: "the scenario failed"}}
	}
	for _, b := range p.Bar.Figures {
		findings = append(findings, p.check(b)...)
	}
	span := p.Seconds[min(p.Events[p.Bar.Event].Second+p.Bar.HoldsFrom, len(p.Seconds)):]
	held := Finding{Measured: "too short to hold for 10 s"}
	if worst, _ := windows(span, window); len(span) >= window {
		held = Finding{fmt.Sprintf("worst 10 s from +%d s %v ms", p.Bar.HoldsFrom, worst), worst < Limit}
	}
	findings = append(findings, held)
	for _, m := range []ErrorKind{Refused, Dropped, Unknown, Elections} {
		if n, barred := p.Summary.count(m), slices.Contains(p.Bar.None, m); barred || n > 0 {
			findings = append(findings, Finding{fmt.Sprint(m, " ", n), n == 0 || !barred})
		}
	}
	return findings
}

// check judges each figure that a bound names. A phase with several faults has several.
func (p *Phase) check(b Bound) (findings []Finding) {
	for _, f := range p.Figures {
		if f.Name != b.Name {
			continue
		}
		if f.Unit == "s" {
			f.Value, f.Unit = 1e3*f.Value, "ms"
		}
		value := Count(f.Value)
		if f.Unit == "%" {
			value = fmt.Sprintf("%.2f", f.Value)
		}
		findings = append(findings, Finding{
			Measured: fmt.Sprintf("%s %s %s", b.Short, value, f.Unit),
			Met:      f.Value >= b.AtLeast && (b.AtMost == 0 || f.Value <= b.AtMost),
		})
	}
	if findings == nil {
		return []Finding{{Measured: b.Short + " not measured"}}
	}
	return findings
}

// MetBar reports whether the phase has no finding against it.
func (p *Phase) MetBar() bool {
	return !slices.ContainsFunc(p.Summary.Findings, func(f Finding) bool { return !f.Met })
}

func (p *Phase) verdict() string {
	var parts []string
	for _, f := range p.Summary.Findings {
		parts = append(parts, f.Measured+map[bool]string{false: " MISSED"}[f.Met])
	}
	return strings.Join(parts, "; ")
}

// spikes lists the seconds in which p99 did not hold, which is where to look for a cause.
func (p *Phase) spikes() string {
	const most = 24
	var parts []string
	for i, s := range p.Seconds {
		if s.worst() >= Limit {
			parts = append(parts, fmt.Sprintf("%d (%v)", i, s.worst()))
		}
	}
	if len(parts) > most {
		parts = append(parts[:most], fmt.Sprintf("and %d more", len(parts)-most))
	}
	return strings.Join(parts, ", ")
}

// writeVerdicts says, for each kind of fault, how many met their bar, and how each did.
func (r *Report) writeVerdicts(w io.Writer) {
	var names []string
	lines, met := map[string][]string{}, map[string]int{}
	for _, p := range r.Phases {
		if p.Bar == nil {
			continue
		}
		if lines[p.Name] == nil {
			names = append(names, p.Name)
		}
		if lines[p.Name] = append(lines[p.Name], p.verdict()); p.MetBar() {
			met[p.Name]++
		}
	}
	for _, name := range names {
		fmt.Fprintf(w, "\n%s: %d of %d met the bar\n  %s\n", name, met[name], len(lines[name]),
			strings.Join(lines[name], "\n  "))
	}
}
