package ledger

import (
	"errors"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// A server is a real SQLite database that a test can make honest or dishonest.
type server struct {
	*testing.T
	*Firm
	conn  *sqlite.Conn
	stock *Stock
	timed int // reports
}

func newServer(t *testing.T) *server {
	f := NewFirm("firm", quietSize)
	conn, _, err := seedDatabase(f.Seeded)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(conn.Close)
	return &server{t, f, conn, NewStock(t.TempDir()), 0}
}

func (s *server) exec(sql string, args ...sqlite.Value) (result sqlite.Value) {
	s.Helper()
	err := s.conn.Query(sql, args, func(row *sqlite.Stmt) {
		result = row.Column(0)
		result.Bytes = slices.Clone(result.Bytes)
	})
	if err != nil {
		s.Fatal(sql, err)
	}
	return result
}

func (s *server) apply(p Posting) {
	s.exec(InsertEntry, text(p.AppendRef(nil)), integer(0), text(p.AppendMemo(nil)))
	for _, l := range []line{{p.Debit, p.Amount}, {p.Credit, -p.Amount}} {
		s.exec(InsertLine, integer(l.account), integer(l.amount))
		s.exec(UpdateBalance, integer(l.amount), integer(l.account))
	}
}

func (s *server) post(applied bool, o Outcome) Posting {
	p := s.BeginPosting()
	if applied {
		s.apply(p)
	}
	s.EndPosting(p, o)
	return p
}

func (s *server) balance(account int64) int64 { return s.exec(ReadBalance, integer(account)).Int }

// answer runs a report on the books as they are.
func (s *server) answer(r Report) (rows [][3]int64) {
	sql, args := r.SQL()
	var values []sqlite.Value
	for _, arg := range args {
		values = append(values, integer(arg.(int64)))
	}
	err := s.conn.Query(sql, values, func(row *sqlite.Stmt) {
		rows = append(rows, [3]int64{row.Column(0).Int, row.Column(1).Int, row.Column(2).Int})
	})
	if err != nil {
		s.Fatal(sql, err)
	}
	return rows
}

func (s *server) reported(sent uint32, r Report, rows [][3]int64) {
	var a Answer
	for _, row := range rows {
		a.AddRow(row)
	}
	s.EndReport(sent, r, a, func(time.Duration) { s.timed++ })
}

// transact makes a posting as a transaction.
func (s *server) transact() {
	p, sent := s.BeginPosting(), s.BeginRead()
	s.EndReadIn(p, sent, s.balance(p.Debit))
	s.apply(p)
	s.EndPosting(p, OK)
}

// work is a stretch of honest history with every outcome, and reads that overlap postings.
func (s *server) work(rounds int) {
	for range rounds {
		s.post(true, OK)
		s.post(false, Refused)
		s.post(true, Unknown)
		s.post(false, Unknown)

		first, second := s.BeginPosting(), s.BeginPosting()
		early, late := s.BeginRead(), s.BeginRead()
		before := s.balance(second.Debit)
		s.apply(second)
		s.apply(first)
		s.EndRead(late, first.Debit, s.balance(first.Debit))
		s.EndPosting(first, OK)
		s.EndPosting(second, OK)
		s.EndRead(early, second.Debit, before)
	}
}

func (s *server) audit() (Checked, error) {
	query := func(sql string) (string, error) { return string(s.exec(sql).Bytes), nil }
	return s.Audit(query, s.stock)
}

func TestAuditPassesAnHonestServer(t *testing.T) {
	const n = rowsPerQuery/4 + 7 // enough to need several queries
	s := newServer(t)
	s.work(n)
	got, err := s.audit()
	if want := (Checked{3 * n, n, 2 * n, n, 2 * n, 0}); err != nil || got != want {
		t.Fatalf("checked %+v, want %+v: %v", got, want, err)
	}
	s.Firm = NewFirm("firm", quietSize)
	s.Reused = true
	s.work(10)
	if _, err := s.audit(); err != nil {
		t.Fatal("a second run on the same database:", err)
	}
}

func TestAuditPassesHonestTransactionsAndReports(t *testing.T) {
	s := newServer(t)
	for range 2 { // the second run finds the first one's entries
		for kind := range ReportKinds {
			// A report may show the books as they were at any moment while it ran.
			r, sent := Report{kind, 1}, s.BeginRead()
			first := s.answer(r)
			s.work(5)
			middle := s.answer(r)
			s.transact()
			for _, rows := range [][][3]int64{s.answer(r), first, middle} {
				s.reported(sent, r, rows)
			}
		}
		unused := Report{AccountLedger, Accounts + 1}
		s.reported(s.BeginRead(), unused, s.answer(unused))
		const want = 3*int(ReportKinds) + 1
		if got, err := s.audit(); err != nil || got.Reports != int64(want) || s.timed != want {
			t.Fatalf("checked %+v, and timed %d: %v", got, s.timed, err)
		}
		s.Firm, s.timed = NewFirm("firm", quietSize), 0
		s.Reused = true
	}
}

func TestAuditCatchesEveryWrongReport(t *testing.T) {
	// Each lie is given the rows from before and after some postings that the report overlapped.
	for name, lie := range map[string]func(old, fresh [][3]int64) [][3]int64{
		"old rows as of a new entry": func(old, fresh [][3]int64) [][3]int64 {
			return append(fresh[:1], old[1:]...)
		},
		"new rows as of an old entry": func(old, fresh [][3]int64) [][3]int64 {
			return append(old[:1], fresh[1:]...)
		},
		"one column from each state": func(old, fresh [][3]int64) [][3]int64 {
			for i := 1; i < len(old); i++ {
				fresh[len(fresh)-i][2] = old[len(old)-i][2]
			}
			return fresh
		},
		"off by one":    func(_, r [][3]int64) [][3]int64 { r[len(r)-1][1]++; return r },
		"a row missing": func(_, r [][3]int64) [][3]int64 { return r[:len(r)-1] },
		"rows swapped":  func(_, r [][3]int64) [][3]int64 { r[1], r[2] = r[2], r[1]; return r },
	} {
		for kind := range ReportKinds {
			s := newServer(t)
			s.key = 1
			r, sent := Report{kind, 1}, s.BeginRead()
			old := s.answer(r)
			s.work(20)
			s.reported(sent, r, lie(old, s.answer(r)))
			if _, err := s.audit(); err == nil || !strings.Contains(err.Error(), "wrong report") {
				t.Errorf("%v, %s: the audit said: %v", kind, name, err)
			}
		}
	}
}

// lies maps the audit's complaint to a server's misdeed.
var lies = map[string]func(*server){
	"is lost":              func(s *server) { s.post(false, OK) },
	"was applied":          func(s *server) { s.post(true, Refused) },
	"was never sent":       func(s *server) { s.apply(newPosting(s.key+1, 3)) },
	"wrong answer":         func(s *server) { s.Complain(errors.New("HTTP 500")) },
	"do not balance":       func(s *server) { s.exec(UpdateBalance, integer(1), integer(7)) },
	"seeded lines changed": func(s *server) { s.exec("UPDATE lines SET amount = 0 WHERE id = 3") },
	"has 3 lines":          func(s *server) { s.exec(InsertLine, integer(1), integer(0)) },
	"which is missing":     func(s *server) { s.exec("DELETE FROM entries WHERE id = 60") },
	"differs from":         func(s *server) { s.exec("UPDATE entries SET memo='' WHERE id=60") },
	"is a duplicate": func(s *server) {
		s.exec("ALTER TABLE entries RENAME TO strict")
		s.exec("CREATE TABLE entries(id INTEGER PRIMARY KEY, ref, posted_at, memo)")
		s.exec("INSERT INTO entries SELECT * FROM strict")
		s.apply(s.post(true, OK))
	},
	"out of order": func(s *server) {
		acknowledgedEarly := s.post(false, OK)
		s.post(true, OK)
		s.apply(acknowledgedEarly)
	},
	"stale read": func(s *server) {
		p := s.post(true, OK)
		s.EndRead(s.BeginRead(), p.Debit, s.balance(p.Debit)-p.Amount)
	},
	"wrong read": func(s *server) { // of a posting that never committed
		p := s.post(false, Unknown)
		s.EndRead(s.BeginRead(), p.Debit, s.balance(p.Debit)+p.Amount)
	},
	"stale report": func(s *server) {
		rows := s.answer(Report{})
		s.post(true, OK)
		s.reported(s.BeginRead(), Report{}, rows)
	},
	"early report": func(s *server) { // of a posting not yet sent
		sent := s.BeginRead()
		s.apply(newPosting(s.key, uint32(len(s.postings))))
		s.reported(sent, Report{}, s.answer(Report{}))
		s.post(false, OK)
	},
	"was not isolated": func(s *server) { // although its read, taken alone, is right
		p, sent := s.BeginPosting(), s.BeginRead()
		s.EndReadIn(p, sent, s.balance(p.Debit))
		for before := s.balance(p.Debit); s.balance(p.Debit) == before; {
			s.post(true, OK)
		}
		s.apply(p)
		s.EndPosting(p, OK)
	},
	"stale read: account": func(s *server) { // in a transaction that then failed
		old := s.BeginPosting()
		before := s.balance(old.Debit)
		s.apply(old)
		s.EndPosting(old, OK)
		p := s.BeginPosting()
		p.Debit = old.Debit
		s.EndReadIn(p, s.BeginRead(), before)
		s.EndPosting(p, Refused)
	},
	"read: account": func(s *server) { // of a posting not yet sent
		p := newPosting(s.key, uint32(len(s.postings)))
		s.EndRead(s.BeginRead(), p.Debit, s.balance(p.Debit)+p.Amount)
		s.post(true, OK)
	},
}

func TestAuditCatchesEveryLie(t *testing.T) {
	for complaint, lie := range lies {
		t.Run(complaint, func(t *testing.T) {
			s := newServer(t)
			s.key = 1 // with a random one, a wrong balance could be a right one by chance
			s.work(20)
			lie(s)
			s.work(20)
			if _, err := s.audit(); err == nil || !strings.Contains(err.Error(), complaint) {
				t.Fatal("the audit said:", err)
			}
		})
	}
}

func TestShapeIsTheMonthEnd(t *testing.T) {
	const parts = 7
	shape, names := Shape{Databases: 6000, Busy: 400, Scale: 1}, map[string]bool{}
	var weights, sizes []float64
	var load, bytes float64
	for part := range parts {
		for _, f := range shape.Firms(part, parts) {
			if names[f.Name] = true; f.Weight > 0 {
				weights, sizes = append(weights, f.Weight), append(sizes, float64(f.Size()))
				load, bytes = load+f.Weight, bytes+float64(f.Size())
			}
		}
	}
	_, file, err := seedDatabase(int(smallest) / bytesPerPosting)
	if err != nil {
		t.Fatal(err)
	}
	for name, v := range map[string][2]float64{
		"databases":     {float64(len(names)), 6000},
		"busy ones":     {float64(len(weights)), 400},
		"total load":    {load, 1},
		"load skew":     {slices.Max(weights) / slices.Min(weights), 20},
		"mean size":     {bytes / 400, 20e6},
		"largest":       {slices.Max(sizes), 200e6},
		"smallest":      {slices.Min(sizes), 5e6},
		"smallest file": {float64(file.Size()), 5e6},
	} {
		if math.Abs(v[0]/v[1]-1) > 0.04 {
			t.Errorf("%s: %g, want %g", name, v[0], v[1])
		}
	}
}
