package database

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/database/feed"
	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/machine"
	"github.com/flotilla-db/flotilla/internal/memory"
	"github.com/flotilla-db/flotilla/internal/pages"
)

const ledger = `
	CREATE TABLE accounts(id INTEGER PRIMARY KEY, code TEXT, name TEXT, balance INTEGER);
	CREATE TABLE entries(id INTEGER PRIMARY KEY, ref TEXT UNIQUE, posted_at INTEGER, memo TEXT);
	CREATE TABLE lines(
		id INTEGER PRIMARY KEY, entry_id INTEGER, account_id INTEGER, amount INTEGER);
	CREATE INDEX lines_by_account ON lines(account_id, id);
	CREATE INDEX lines_by_entry ON lines(entry_id);
	` + counted + `INSERT INTO accounts SELECT i, 1000 + i, 'Account ' || i, 0 FROM n LIMIT 200;
	` + counted + `INSERT INTO entries
		SELECT i, lower(hex(randomblob(18))), 1800000000000, 'Invoice ' || i FROM n LIMIT 100000;
	` + counted + `INSERT INTO lines
		SELECT i, i / 2, 1 + abs(random() % 200) * abs(random() % 200) / 200, i FROM n LIMIT 200000`

// postingFormat is what @libsql/client's batch sends for one entry, two lines and two balances.
var postingFormat = func() string {
	const number, text = `{"type":"float","value":%d}`, `{"type":"text","value":"%s"}`
	stmt := func(sql, args string, rows bool) string {
		return fmt.Sprintf(`"stmt":{%s,"args":[%s],"named_args":[],"want_rows":%t}}`,
			sql, args, rows)
	}
	after := func(step int) string {
		return fmt.Sprintf(`{"condition":{"type":"ok","step":%d},`, step)
	}
	var requests []string
	for id, sql := range []string{
		"INSERT INTO entries(ref, posted_at, memo) VALUES (?, ?, ?)",
		"INSERT INTO lines(entry_id, account_id, amount) " +
			"VALUES ((SELECT max(id) FROM entries), ?, ?)",
		"UPDATE accounts SET balance = balance + ? WHERE id = ?",
	} {
		requests = append(requests,
			fmt.Sprintf(`{"type":"store_sql","sql_id":%d,"sql":%q}`, id, sql))
	}
	steps := []string{
		"{" + stmt(`"sql":"BEGIN IMMEDIATE"`, "", false),
		after(0) + stmt(`"sql_id":0`, text+","+number+","+text, true),
	}
	for i, id := range []string{"1", "1", "2", "2"} {
		steps = append(steps, after(i+1)+stmt(`"sql_id":`+id, number+","+number, true))
	}
	steps = append(steps, after(5)+stmt(`"sql":"COMMIT"`, "", false),
		`{"condition":{"type":"not","cond":{"type":"ok","step":6}},`+
			stmt(`"sql":"ROLLBACK"`, "", false))
	batch := `{"type":"batch","batch":{"steps":[` + strings.Join(steps, ",") + "]}}"
	return string(body("", append(requests, batch, closeStream)...))
}()

func posting(rng *rand.Rand, groups int) Call {
	account := func() int { return 1 + rng.IntN(200)*rng.IntN(200)/200 }
	ref := fmt.Sprintf("%016x%016x%04x", rng.Uint64(), rng.Uint64(), rng.IntN(1<<16))
	from, to, amount := account(), account(), rng.IntN(100_000)
	c := Call{Group: uint64(1 + rng.IntN(groups)), Body: fmt.Appendf(nil, postingFormat,
		ref, int64(1800000000000), "Invoice "+strconv.Itoa(amount),
		from, amount, to, -amount, amount, from, -amount, to)}
	if rng.IntN(2) == 0 {
		c.Key = ref
	}
	return c
}

// BenchmarkPosting is the leader's share of month end, from JSON to delta and JSON: 80 databases
// of 20 MB, half of the calls keyed. Patching the files is not counted. The longer a round, the
// more calls share a turn.
func BenchmarkPosting(b *testing.B) {
	h, rng := monthEnd(b, 0)
	for _, round := range []int{40, 400} {
		b.Run(fmt.Sprint("round=", round), func(b *testing.B) {
			h.set(func() { h.deltaBytes = 0 })
			cpu := h.post(rng, b.N, round)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(cpu.Seconds()*1e6/float64(b.N), "cpu-µs/op")
			h.set(func() { b.ReportMetric(float64(h.deltaBytes)/float64(b.N), "delta-B/op") })
		})
	}
}

// BenchmarkPostingWithFeed has two nodes take turns, with the feed and without, so that both meet the same machine.
func BenchmarkPostingWithFeed(b *testing.B) {
	off, rng := monthEnd(b, 0)
	on, _ := monthEnd(b, 0)
	for group := range uint64(ledgers) {
		on.mustOrder(group+1, feed.Order{Set: &feed.Setting{On: true, Keep: feed.DefaultKeep}})
	}
	on.post(rng, ledgers*400, 40)
	off.post(rng, ledgers*400, 40)
	for _, round := range []int{40, 400} {
		b.Run(fmt.Sprint("round=", round), func(b *testing.B) {
			var cpu [2]time.Duration
			for _, h := range []*fakeHost{off, on} {
				h.set(func() { h.deltaBytes = 0 })
			}
			for left := b.N; left > 0; left -= 10 * stretch {
				for i, h := range []*fakeHost{off, on} {
					cpu[i] += h.post(rng, min(left, 10*stretch), round)
				}
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(cpu[0].Seconds()*1e6/float64(b.N), "off-µs/op")
			b.ReportMetric((cpu[1]-cpu[0]).Seconds()*1e6/float64(b.N), "more-µs/op")
			b.ReportMetric(float64(on.deltaBytes-off.deltaBytes)/float64(b.N), "more-delta-B/op")
		})
	}
	c := on.client()
	b.Log("bytes of the file for each entry:", c.read(c.send("SELECT sum(pgsize) / (SELECT max(id) FROM "+feed.TableName+
		") FROM dbstat WHERE name = '"+feed.TableName+"'")))
}

// BenchmarkLongPosting has keys expire for about its second half. 3,600,000 postings are what a node leads
// in twenty minutes of month end.
func BenchmarkLongPosting(b *testing.B) {
	h, rng := monthEnd(b, time.Duration(b.N)*25*time.Microsecond)
	b.ReportMetric(0, "ns/op")
	for quarter := range 4 {
		cpu := h.post(rng, b.N/4, 40)
		b.ReportMetric(cpu.Seconds()*4e6/float64(b.N), fmt.Sprint("cpu-µs/op-quarter", quarter+1))
	}
	c := h.client()
	b.Log("keys that have expired in one database:", c.read(c.send("SELECT min(rowid) - 1 FROM libsql_flotilla_keys")))
}

// useRealMemory spares a benchmark the checks that tests make of each page.
func (h *fakeHost) useRealMemory() {
	fs, err := disk.NewOS(h.tb.TempDir())
	if err != nil {
		h.tb.Fatal(err)
	}
	h.set(func() { h.lazy, h.pool = true, pages.NewPool(fs, pages.Options{Node: memory.NewAccount(3 << 30)}) })
}

func monthEnd(b *testing.B, keyLifetime time.Duration) (*fakeHost, *rand.Rand) {
	h := newFake(b, Options{IdleTimeout: time.Hour, KeyLifetime: keyLifetime, noBursts: true})
	h.useRealMemory()
	file := foreignFile(b, ledger)
	for group := range uint64(ledgers) {
		h.install(group+1, file)
	}
	rng := rand.New(rand.NewPCG(1, 2))
	h.post(rng, ledgers*400, 40)
	return h, rng
}

// After a stretch of postings a file may be patched, each once in about 2,000 of its own: a minute of month end.
const ledgers, stretch, stretchesPerFlush = 80, 400, 5

// post runs postings, and returns the processor time that they took.
func (h *fakeHost) post(rng *rand.Rand, postings, round int) (cpu time.Duration) {
	runtime.LockOSThread() // so that a profile can leave this thread out
	defer runtime.UnlockOSThread()
	var pending sync.WaitGroup
	done := func(r Reply) {
		if r.Status != OK {
			h.tb.Errorf("%v: %s", r.Status, r.Message)
		}
		pending.Done()
	}
	for ; postings > 0; postings -= stretch {
		calls := make([]Call, min(postings, stretch))
		for i := range calls {
			calls[i] = posting(rng, ledgers)
		}
		start := machine.CPUTime()
		for calls := range slices.Chunk(calls, round) {
			pending.Add(len(calls))
			h.set(func() { h.frozen = true })
			for _, c := range calls {
				h.m.Submit(c, done)
			}
			h.set(func() { h.frozen = false })
			pending.Wait()
		}
		cpu += machine.CPUTime() - start
		h.set(func() {
			if rng.IntN(stretchesPerFlush) == 0 {
				h.flush(h.groups[1+rng.Uint64N(ledgers)])
			}
		})
	}
	return cpu
}

func TestThePostingOfTheBenchmarkCommits(t *testing.T) {
	h := newFake(t, Options{})
	h.expect("ok", sequence(strings.ReplaceAll(ledger, "00000", "00")))
	<-h.submit(posting(rand.New(rand.NewPCG(1, 2)), 1))
	h.expect("202", "SELECT count(*) FROM lines")
}

// BenchmarkInteractive is the leader's share of a transaction in three calls.
func BenchmarkInteractive(b *testing.B) {
	h := newFake(b, Options{IdleTimeout: time.Hour})
	h.install(1, foreignFile(b, ledger))
	h.set(func() { h.deltaBytes = 0 })
	start := machine.CPUTime()
	for b.Loop() {
		c := h.client()
		c.expect("ok", "BEGIN")
		c.expect("ok", "INSERT INTO lines(entry_id, account_id, amount) VALUES (1, 2, 3)")
		c.expect("ok ok", "COMMIT", closeStream)
	}
	b.ReportMetric((machine.CPUTime()-start).Seconds()*1e6/float64(b.N), "cpu-µs/op")
	h.set(func() { b.ReportMetric(float64(h.deltaBytes)/float64(b.N), "delta-B/op") })
}

// BenchmarkOpening is the leader's share of a posting to a database that is open, and to one that has
// to be opened and will be closed again.
func BenchmarkOpening(b *testing.B) {
	for name, memory := range map[string]int64{"open": 1 << 30, "closed": 8 * minFootprint} {
		b.Run(name, func(b *testing.B) {
			const groups = 200
			h := newFake(b, Options{IdleTimeout: time.Hour, OpenMemory: memory})
			file := foreignFile(b, strings.ReplaceAll(ledger, "00000", "000"))
			for group := range uint64(groups) {
				h.install(group+1, file)
			}
			h.set(func() { h.lazy = true })
			rng, start := rand.New(rand.NewPCG(1, 2)), machine.CPUTime()
			for b.Loop() {
				if r := <-h.submit(posting(rng, groups)); r.Status != OK {
					b.Fatal(r)
				}
			}
			b.ReportMetric((machine.CPUTime()-start).Seconds()*1e6/float64(b.N), "cpu-µs/op")
		})
	}
}

// BenchmarkRead is the leader's share of a query, from JSON to JSON.
func BenchmarkRead(b *testing.B) {
	h := newFake(b, Options{IdleTimeout: time.Hour})
	h.useRealMemory()
	h.install(1, foreignFile(b, ledger))
	for _, rows := range []int{1, 50, 50_000} {
		b.Run(fmt.Sprint("rows=", rows), func(b *testing.B) {
			call := Call{Body: body("", fmt.Sprint("SELECT *, id / 7.0 FROM entries LIMIT ", rows), closeStream)}
			start := machine.CPUTime()
			for b.Loop() {
				if r := <-h.submit(call); len(r.Body) < 100*rows {
					b.Fatal(r)
				}
			}
			b.ReportMetric((machine.CPUTime()-start).Seconds()*1e6/float64(b.N), "cpu-µs/op")
		})
	}
}
