package bench

import (
	"fmt"
	"sync"
	"time"

	"github.com/flotilla-db/flotilla/internal/bench/ledger"
	"github.com/flotilla-db/flotilla/internal/bench/load"
	"github.com/flotilla-db/flotilla/internal/bench/report"
)

// In these scenarios the phase's own figures are those of the other firms. The neighbour is a
// database as large as the largest, and is audited with the rest.

// interference does something again and again for the phase's length, while the neighbour posts at
// the given rate. Any tidying between two rounds is not timed.
func (s *stage) interference(what string, rate float64, do, tidy func()) {
	s.sleep(leadIn)
	began := s.event("%s", what)
	own := load.Offer(s.system, began, load.OneFirm(load.Batch, s.firms[0], rate))
	rounds, spent := 0, time.Duration(0)
	for time.Since(began) < s.length && s.ctx.Err() == nil {
		start := time.Now()
		do()
		rounds, spent = rounds+1, spent+time.Since(start)
		if tidy != nil {
			tidy()
		}
	}
	seconds := own.Stop()
	s.figure("times done", float64(rounds), "")
	s.took("  each took", spent/time.Duration(max(1, rounds)))
	if rate > 0 {
		s.figures("the neighbour's own postings", report.Total(own.Seconds(seconds)).Writes)
	}
}

// exec returns an action that runs a statement, safe to repeat, in the neighbour's database.
func (s *stage) exec(format string, args ...any) func() {
	return func() {
		s.check(s.flotilla.Run(s.ctx, s.hogName(), fmt.Sprintf(format, args...)))
	}
}

const counter = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < %d) "

func flood(s *stage) {
	s.interference("a firm floods", 2*s.result.Rate, func() { s.sleep(s.length) }, nil)
}

func reports(s *stage) {
	const aim = 10 * time.Second
	passes := 2
	s.interference("a firm runs reports", 100, func() {
		start := time.Now()
		s.exec(counter+"SELECT sum(amount %% (i + account_id)) FROM n CROSS JOIN lines", passes)()
		passes = max(1, passes*int(min(aim, s.length))/int(time.Since(start)))
	}, nil)
}

func bulk(s *stage) {
	const rowSize = 1000
	s.interference("a firm commits large transactions", 0,
		s.exec("CREATE TABLE IF NOT EXISTS attachments AS "+counter+"SELECT randomblob(%d) FROM n",
			int(s.Scale*50e6/rowSize), rowSize),
		s.exec("DROP TABLE IF EXISTS attachments"))
}

func index(s *stage) {
	s.interference("a firm builds indexes", 0,
		s.exec("CREATE INDEX IF NOT EXISTS lines_by_amount ON lines(amount)"),
		s.exec("DROP INDEX IF EXISTS lines_by_amount"))
}

func vacuum(s *stage) { s.interference("a firm runs VACUUM", 0, s.exec("VACUUM"), nil) }

func imports(s *stage) {
	name := s.hogName() + "-copy"
	path, err := ledger.SeedFile(s.flotilla.Seeds, s.firms[0].Seeded)
	s.check(err)
	s.interference("databases are imported", 0, func() {
		_, err := s.flotilla.Import(s.ctx, name, path)
		s.check(err)
	}, func() { s.check(s.flotilla.Delete(s.ctx, name)) })
}

func exports(s *stage) {
	s.interference("a database is exported", 100,
		func() { s.check(s.flotilla.Export(s.ctx, s.hogName())) }, nil)
}

// openTransaction abandons transactions that hold the write lock, with postings waiting behind
// them. One that ever committed would unbalance the books, and so fail the audit.
func openTransaction(s *stage) {
	s.interference("a firm leaves transactions open", 10, func() {
		baton := ""
		for _, sql := range []string{"BEGIN IMMEDIATE", "UPDATE accounts SET balance = 0"} {
			_, next, err := s.flotilla.Execute(s.ctx, s.hogName(), baton, sql, true)
			if baton = next; !s.check(err) {
				return
			}
		}
		s.sleep(min(s.length, 10*time.Second))
		// The server may long since have rolled it back and forgotten the stream.
		_, _, _ = s.flotilla.Execute(s.ctx, s.hogName(), baton, "ROLLBACK", false)
	}, nil)
}

func wakes(s *stage) {
	const count, within = 1000, 2 * time.Second
	s.sleep(leadIn)
	firms := s.sleepers(count)
	began := s.event("%d databases wake", len(firms))
	each := make([]latencies, len(firms))
	var wg sync.WaitGroup
	for i, f := range firms {
		s.sleep(time.Until(began.Add(within * time.Duration(i) / count)))
		wg.Go(func() { each[i].post(s, load.Call{Firm: f}) })
	}
	wg.Wait()
	var all report.Tally
	for _, l := range each {
		all.Add(l.Tally)
	}
	s.figures("their first writes", all)
	s.sleep(leadOut)
}

func migration(s *stage) {
	s.sleep(leadIn)
	began := s.event("every database gets a new column")
	column := fmt.Sprint("added_", began.UnixMilli())
	s.check(s.flotilla.Migrate(s.ctx, column, "ALTER TABLE entries ADD COLUMN "+column))
	s.await("migrated", began, 5*time.Minute, func() bool {
		done, err := s.flotilla.Migrated(s.ctx, column)
		s.check(err)
		return done
	})
	s.sleep(leadOut)
}
