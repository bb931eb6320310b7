package report

import (
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	"github.com/flotilla-db/flotilla/internal/bench/ledger"
)

// The kinds of load whose rate a phase can be given.
const (
	Batches      = "batches"
	Transactions = "transactions"
	Reads        = "reads"
)

// A Mix says what a phase offers, apart from its rate. The rates here are per second.
type Mix struct {
	Load         string `json:"load,omitempty"`        // what the phase's rate counts
	Active       int    `json:"active,omitzero"`       // busy firms that get it; 0: all
	Transactions int    `json:"transactions,omitzero"` // of one firm, beside the load
	Pages        int    `json:"pages,omitzero"`
	Reports      int    `json:"reports,omitzero"`
	Deferred     bool   `json:"deferred,omitzero"` // the reports are inside BEGIN DEFERRED
}

// unit names what the phase's rate counts.
func (m Mix) unit() string {
	if m.Load == Transactions || m.Load == Reads {
		return m.Load
	}
	return "writes"
}

// String describes how the mix departs from the month end, each part after a comma.
func (m Mix) String() string {
	var b strings.Builder
	part := func(n int, format string) {
		if n > 0 {
			fmt.Fprintf(&b, ", "+format, Count(n))
		}
	}
	if m.unit() == m.Load {
		b.WriteString(", as " + m.Load)
	}
	part(m.Active, "%s active")
	part(m.Transactions, "%s transactions/s in one database")
	part(m.Pages, "%s pages/s")
	if part(m.Reports, "%s reports/s"); m.Reports > 0 && m.Deferred {
		b.WriteString(" in BEGIN DEFERRED")
	}
	return b.String()
}

// Beside holds what ran beside a phase's load.
type Beside struct {
	Transactions   Tally     `json:"transactions,omitzero"`
	Pages          Tally     `json:"pages,omitzero"`
	Reports        Tally     `json:"reports,omitzero"`
	ReportRefusals Histogram `json:"report_refusals,omitzero"` // how long one took
	// Reporting repeats those of the load's postings that were due during a report of their firm.
	Reporting Tally `json:"postings_during_reports,omitzero"`
}

// Add adds other to b.
func (b *Beside) Add(other Beside) {
	b.Transactions.Add(other.Transactions)
	b.Pages.Add(other.Pages)
	b.Reports.Add(other.Reports)
	b.ReportRefusals.Add(other.ReportRefusals)
	b.Reporting.Add(other.Reporting)
}

// A Row is the figures of one kind of call in a phase. As everywhere, a failure is infinitely slow.
type Row struct {
	Name       string  `json:"name"`
	Offered    int64   `json:"offered"`
	Served     float64 `json:"served_per_s"`
	P50        Millis  `json:"p50_ms"`
	P99        Millis  `json:"p99_ms"`
	ServedP99  Millis  `json:"served_p99_ms"` // leaving failures out
	Refused    int64   `json:"refused"`
	Unknown    int64   `json:"unknown"`
	Dropped    int64   `json:"dropped"`
	RefusalP99 Millis  `json:"refusal_p99_ms,omitzero"`
	RefusalMax Millis  `json:"refusal_max_ms,omitzero"`
}

func (b Beside) rows(seconds float64) (rows []Row) {
	add := func(name string, t Tally, refusals Histogram) {
		if t.Offered > 0 {
			rows = append(rows, Row{
				name, t.Offered, ratio(float64(t.OK), seconds),
				t.Quantile(0.5), t.Quantile(0.99), served(t.OK, t.Latency).Quantile(0.99),
				t.Refused, t.Unknown, t.Dropped, refusals.Quantile(0.99), refusals.Quantile(1),
			})
		}
	}
	add("one database's transactions", b.Transactions, Histogram{})
	add("pages", b.Pages, Histogram{})
	add("reports", b.Reports, b.ReportRefusals)
	add("postings during a report of their firm", b.Reporting, Histogram{})
	return rows
}

// served returns a tally of n successes, so that their quantiles are rounded as all others are.
func served(n int64, latency Histogram) Tally { return Tally{Offered: n, OK: n, Latency: latency} }

func (r Row) write(w io.Writer) {
	fmt.Fprintf(w, "  %s: %s offered, %.1f/s served, p50 %v ms, p99 %v ms",
		r.Name, Count(r.Offered), r.Served, r.P50, r.P99)
	if r.Refused+r.Unknown+r.Dropped > 0 {
		fmt.Fprintf(w, " (%v of those served); %d refused, %d unknown, %d dropped",
			r.ServedP99, r.Refused, r.Unknown, r.Dropped)
	}
	if r.RefusalMax > 0 {
		fmt.Fprintf(w, "; time to a refusal: p99 %v ms, longest %v ms", r.RefusalP99, r.RefusalMax)
	}
	fmt.Fprintln(w)
}

// Lengths compares a phase's served reports with the same in stock SQLite. The audit fills it in.
type Lengths struct {
	mu       sync.Mutex
	ByLength [3]Comparison                  `json:"by_length"` // in stock SQLite, as in lengthNames
	ByKind   [ledger.ReportKinds]Comparison `json:"by_kind"`
}

var lengthNames = [...]string{"under 50 ms", "of 50 to 500 ms", "over 500 ms"}

// A Comparison is some reports' latencies, and their times in stock SQLite.
type Comparison struct {
	Count   int64     `json:"count"`
	Took    Millis    `json:"total_ms"`
	Stock   Millis    `json:"stock_total_ms"`
	Latency Histogram `json:"latency,omitzero"`
}

// Record adds one report. It is safe for concurrent use.
func (l *Lengths) Record(kind ledger.ReportKind, took, stock time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	length := 0
	for _, bound := range []time.Duration{50 * time.Millisecond, 500 * time.Millisecond} {
		if stock >= bound {
			length++
		}
	}
	for _, c := range []*Comparison{&l.ByLength[length], &l.ByKind[kind]} {
		c.add(Comparison{Count: 1, Took: ToMillis(took), Stock: ToMillis(stock)})
		c.Latency.Record(took)
	}
}

func (c *Comparison) add(other Comparison) {
	c.Count, c.Took, c.Stock = c.Count+other.Count, c.Took+other.Took, c.Stock+other.Stock
	c.Latency.Add(other.Latency)
}

func (l *Lengths) merge(other *Lengths) {
	for i, c := range other.ByLength {
		l.ByLength[i].add(c)
	}
	for i, c := range other.ByKind {
		l.ByKind[i].add(c)
	}
}

func (l *Lengths) write(w io.Writer) {
	var all Comparison
	for i, c := range l.ByLength {
		c.write(w, "reports "+lengthNames[i]+" in stock SQLite")
		all.add(c)
	}
	for kind, c := range l.ByKind {
		c.write(w, ledger.ReportKind(kind).String())
	}
	all.write(w, "all served reports")
}

func (c Comparison) write(w io.Writer, name string) {
	if n, t := Millis(c.Count), served(c.Count, c.Latency); n > 0 {
		fmt.Fprintf(w, "  %s: %s, p50 %v ms, p99 %v ms, mean %v ms: %.2f times stock's %v\n",
			name, Count(c.Count), t.Quantile(0.5), t.Quantile(0.99),
			c.Took/n, ratio(float64(c.Took), float64(c.Stock)), c.Stock/n)
	}
}
