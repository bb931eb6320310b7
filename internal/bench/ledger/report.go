package ledger

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"time"
)

// A Report is one of the long reads with which a firm closes its books.
type Report struct {
	Kind    ReportKind
	Account int64 // of an AccountLedger
}

// A ReportKind is one of the four statements.
type ReportKind uint8

const (
	TrialBalance ReportKind = iota
	ProfitByMonth
	AgedDebtors
	AccountLedger
	ReportKinds // how many there are
)

// invoice stands in for an entry's date and customer, since all seeded entries have one time.
const invoice = "CAST(substr(e.memo, 19) AS INTEGER)"

// reports are valid in SQLite and in PostgreSQL. Each returns rows of three integers, of which the
// first is a key that is not negative.
var reports = [ReportKinds]struct{ name, sql string }{
	TrialBalance: {"trial balance", `SELECT account_id, ` +
		sumIf("amount > 0") + `, ` + sumIf("amount < 0") + ` FROM lines GROUP BY 1`},
	ProfitByMonth: {"profit by month", `SELECT ` + invoice + ` % 12, ` +
		sumIf("account_id < 12") + `, ` + sumIf("account_id >= 12") +
		` FROM lines l JOIN entries e ON e.id = l.entry_id` +
		` WHERE account_id BETWEEN 8 AND 20 GROUP BY 1`},
	AgedDebtors: {"aged debtors", `SELECT ` + invoice + ` % 97, ` +
		sumIf(invoice+" % 120 < 30") + `, ` + sumIf(invoice+" % 120 >= 30") +
		` FROM lines l JOIN entries e ON e.id = l.entry_id WHERE account_id = 2 GROUP BY 1`},
	AccountLedger: {"account's ledger", `SELECT * FROM (SELECT entry_id, amount, ` +
		`CAST(sum(amount) OVER (ORDER BY id) AS BIGINT) FROM lines WHERE account_id = $1 ` +
		`ORDER BY id DESC LIMIT 200) latest`},
}

func sumIf(condition string) string {
	return "CAST(sum(CASE WHEN " + condition + " THEN amount ELSE 0 END) AS BIGINT)"
}

// RandomReport draws a report. The four kinds are equally likely.
func RandomReport() Report { return Report{rand.N(ReportKinds), RandomAccount()} }

func (k ReportKind) String() string { return reports[k].name }

// SQL returns the report's statement and arguments. Its first row holds the id of the last entry,
// so that the audit knows which state of the books all the other rows must show.
func (r Report) SQL() (sql string, args []any) {
	if r.Kind == AccountLedger {
		args = []any{r.Account}
	}
	return reports[r.Kind].sql + " UNION ALL SELECT -1, max(id), 0 FROM entries ORDER BY 1", args
}

// An Answer is the digest of a report's rows.
type Answer struct {
	lastEntry int64
	rows      int
	hash      uint64
}

// AddRow adds the next row.
func (a *Answer) AddRow(row [3]int64) {
	if a.rows++; a.rows == 1 {
		a.lastEntry = row[1]
	}
	for _, value := range row {
		a.hash = mix(a.hash + uint64(value) + golden)
	}
}

// A reporting is a report that was answered.
type reporting struct {
	Report
	Answer
	sent, answered uint32
	timed          func(stock time.Duration)
}

// EndReport records a report's answer; sent is from BeginRead. The audit calls timed, unless that
// is nil, with the time that stock SQLite took for the same report on the same rows.
func (f *Firm) EndReport(sent uint32, r Report, a Answer, timed func(stock time.Duration)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.clock++
	f.reports = append(f.reports, reporting{r, a, sent, f.clock, timed})
}

// checkReports requires each report to show the books as they were at one moment between its
// sending and its answer: the entry that it names as the last must have been the last at such a
// moment, and stock SQLite must give the same rows on the books up to that entry.
func (r *replay) checkReports(entries []entry, stock *Stock) (err error) {
	if len(r.firm.reports) == 0 {
		return nil
	}
	history := closeHistory(r.entries, r.lastEntry)
	for _, p := range r.firm.reports {
		during := between(history, p.sent, p.answered)
		i := sort.Search(len(during), func(i int) bool { return during[i].before >= p.lastEntry })
		if first := during[0].before; p.lastEntry < first {
			return fmt.Errorf("stale report: a %v ends at entry %d, when %d was acknowledged",
				p.Kind, p.lastEntry, first)
		} else if i == len(during) || during[i].before != p.lastEntry {
			return fmt.Errorf("early report: a %v ends at entry %d, which was not yet sent",
				p.Kind, p.lastEntry)
		}
	}
	slices.SortFunc(r.firm.reports, func(a, b reporting) int {
		return cmp.Compare(a.lastEntry, b.lastEntry)
	})
	books, err := stock.open(r.firm.Seeded)
	if err != nil {
		return err
	}
	defer books.close()
	for _, p := range r.firm.reports {
		n := sort.Search(len(entries), func(i int) bool { return entries[i].id > p.lastEntry })
		if err := books.post(entries[:n]); err != nil {
			return err
		}
		entries = entries[n:]
		want, took, err := books.run(p.Report)
		if err != nil {
			return err
		}
		if want != p.Answer {
			return fmt.Errorf("wrong report: a %v up to entry %d is not what stock SQLite gives",
				p.Kind, p.lastEntry)
		}
		if p.timed != nil {
			p.timed(took)
		}
	}
	return nil
}
