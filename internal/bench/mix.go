package bench

import (
	"slices"

	"github.com/flotilla-db/flotilla/internal/bench/ledger"
	"github.com/flotilla-db/flotilla/internal/bench/load"
	"github.com/flotilla-db/flotilla/internal/bench/report"
)

var loadKinds = map[string]load.Kind{
	report.Batches: load.Batch, report.Transactions: load.Transaction, report.Reads: load.Read,
}

// mixes returns every combination of the configuration's choices.
func (c *Config) mixes() (mixes []report.Mix) {
	orNone := func(choices []int) []int {
		if len(choices) == 0 {
			return []int{0}
		}
		return choices
	}
	m := report.Mix{Load: c.Load, Pages: c.Pages, Deferred: c.Deferred}
	for _, m.Active = range orNone(c.Active) {
		for _, m.Transactions = range orNone(c.Transactions) {
			for _, m.Reports = range orNone(c.Reports) {
				mixes = append(mixes, m)
			}
		}
	}
	return mixes
}

// flows returns the phase's load, and what runs beside it.
func (s *stage) flows() (main load.Flow, beside []load.Flow) {
	m, firms := s.mix, s.busy
	if m.Active > 0 {
		firms = spaced(firms, max(1, len(firms)*m.Active/s.Busy))
	}
	const lightLoad = 2000 // a second; at more, a millisecond matters little, and the wakings much
	main = load.Flow{Kind: loadKinds[m.Load], Rate: s.result.Rate, Punctual: s.realClock && s.result.Rate <= lightLoad}
	part := 0.0 // this generator's share of the rates
	for _, f := range s.busy {
		part += f.Weight
	}
	pages := load.Flow{Kind: load.Page, Rate: float64(m.Pages), Firms: firms}
	pages.Shares = byWeight(firms, part)
	// Every firm closes its books, however much it posts.
	reports := load.Flow{Kind: s.reportKind(), Rate: float64(m.Reports), Firms: firms}
	reports.Shares = slices.Repeat([]float64{part / float64(len(firms))}, len(firms))
	reports.Timed = s.result.Lengths.Record
	beside = []load.Flow{pages, reports}
	if m.Transactions > 0 && s.Part == 0 {
		beside = append(beside, load.OneFirm(load.Transaction, firms[0], float64(m.Transactions)))
		firms = firms[min(1, len(firms)-1):]
	}
	if main.Firms, main.Shares = firms, byWeight(firms, part); s.alone {
		main = load.OneFirm(main.Kind, firms[0], main.Rate)
	}
	return main, slices.DeleteFunc(beside, func(f load.Flow) bool { return f.Rate == 0 })
}

func (s *stage) reportKind() load.Kind {
	if s.Deferred {
		return load.DeferredReport
	}
	return load.Report
}

// spaced returns n of the firms at even steps, so that they vary in size and load as all do.
func spaced(firms []*ledger.Firm, n int) (some []*ledger.Firm) {
	for i := range n {
		some = append(some, firms[i*len(firms)/n])
	}
	return some
}

// byWeight divides a total among firms in proportion to their weights.
func byWeight(firms []*ledger.Firm, total float64) (shares []float64) {
	sum := 0.0
	for _, f := range firms {
		sum += f.Weight
	}
	for _, f := range firms {
		shares = append(shares, total*f.Weight/sum)
	}
	return shares
}

// oneReport runs each report on the largest firm a few times, with nothing else to do.
func oneReport(s *stage) {
	const rounds = 3
	var l latencies
	for i := range rounds * ledger.ReportKinds {
		c := load.Call{Kind: s.reportKind(), Firm: s.busy[0], Timed: s.result.Lengths.Record}
		c.Report = ledger.Report{Kind: i % ledger.ReportKinds, Account: 1}
		if s.ctx.Err() == nil {
			l.post(s, c)
		}
	}
	s.figures("reports, one at a time", l.Tally)
}
