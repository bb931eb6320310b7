package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/memory"
	"github.com/flotilla-db/flotilla/internal/pages"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// BenchmarkTakeOver measures what the encoding of deltas trades: their size, against the work of a
// new leader that has a whole cycle of them pending. Run it with -benchtime 1x.
func BenchmarkTakeOver(b *testing.B) {
	for _, c := range []struct{ rows, postings int }{{46_000, 3_000}, {300_000, 12_000}} {
		b.Run(fmt.Sprint(c.rows, "-entries"), func(b *testing.B) {
			for b.Loop() {
				takeOver(b, c.rows, c.postings)
			}
		})
	}
}

func takeOver(b *testing.B, rows, postings int) {
	check := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	conn, seed, err := seedDatabase(rows)
	check(err)
	conn.Close()
	fs, err := disk.NewOS(b.TempDir())
	check(err)
	pool := pages.NewPool(fs, pages.Options{Node: memory.NewAccount(3 << 30)})
	pool.SetKeepRoom(1 << 30)
	store := pool.Store("a", "a", pages.Position{})
	defer store.Close()
	head, index := store.Head(), uint64(1)
	_, err = head.WriteAt(seed.data, 0)
	check(err)
	store.Commit(index, head.Seal())
	_, err = store.Checkpoint(index, pages.CacheAll)
	check(err)

	var sealing time.Duration
	post := func(n int) {
		conn, err := sqlite.Open(head, sqlite.Options{MemoryLimit: 1 << 30, CacheSize: 1 << 20})
		check(err)
		defer conn.Close()
		run := func(sql string, args ...sqlite.Value) { check(conn.Query(sql, args, nil)) }
		for range n {
			index++
			p := newPosting(77, uint32(index))
			run("BEGIN IMMEDIATE")
			run(InsertEntry, text(p.AppendRef(nil)), integer(SeedTime+int64(index)), text(p.AppendMemo(nil)))
			run(InsertLine, integer(p.Debit), integer(p.Amount))
			run(InsertLine, integer(p.Credit), integer(-p.Amount))
			run(UpdateBalance, integer(p.Amount), integer(p.Debit))
			run(UpdateBalance, integer(-p.Amount), integer(p.Credit))
			run("COMMIT")
			began := time.Now()
			delta := head.Seal()
			sealing += time.Since(began)
			store.Commit(index, delta)
		}
	}
	post(postings)
	b.ReportMetric(float64(store.Pending())/float64(postings), "B/posting")
	b.ReportMetric(float64(sealing.Nanoseconds())/float64(postings), "seal-ns/posting")

	head.Close()
	began := time.Now()
	head = store.Head()
	post(1)
	b.ReportMetric(float64(time.Since(began).Microseconds()), "first-µs")
	post(19)
	b.ReportMetric(float64(time.Since(began).Microseconds()), "first-20-µs")

	head.Close()
	began = time.Now()
	_, err = store.StandBy(index, pages.CacheAll)
	check(err)
	b.ReportMetric(float64(time.Since(began).Nanoseconds())/float64(postings), "standby-ns/posting")
	began = time.Now()
	head = store.Head()
	post(1)
	b.ReportMetric(float64(time.Since(began).Microseconds()), "first-after-standby-µs")

	head.Close()
	began = time.Now()
	_, err = store.Checkpoint(index, pages.CacheAll)
	check(err)
	b.ReportMetric(float64(time.Since(began).Nanoseconds())/float64(postings), "checkpoint-ns/posting")
}
