package database

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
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
		return fmt.Sprintf(`"stmt":{%s,"args":[%s],"named_args":[],"want_rows":%t}}`, sql, args, rows)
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
		requests = append(requests, fmt.Sprintf(`{"type":"store_sql","sql_id":%d,"sql":%q}`, id, sql))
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

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkPosting is the leader's share of month end, from JSON to delta and JSON: 80 databases
// of 20 MB, rounds of 40 calls, half of them keyed. Patching the files is not counted.
func BenchmarkPosting(b *testing.B) {
	const groups, round, roundsPerFlush = 80, 40, 200
	h := newFake(b, Options{IdleTimeout: time.Hour})
	file := foreignFile(b, ledger)
	for group := range uint64(groups) {
		h.install(group+1, file)
	}
	h.set(func() { h.lazy = true })
	var pending sync.WaitGroup
	done := func(r Reply) {
		if r.Status != OK || bytes.Contains(r.Body, []byte(`"code"`)) {
			b.Errorf("%v %s %s", r.Status, r.Message, r.Body)
		}
		pending.Done()
	}
	rng := rand.New(rand.NewPCG(1, 2))
	run := func(postings int) (cpu time.Duration) {
		for ; postings > 0; postings -= round * roundsPerFlush {
			calls := make([]Call, min(postings, round*roundsPerFlush))
			for i := range calls {
				calls[i] = posting(rng, groups)
			}
			start := cpuTime()
			for calls := range slices.Chunk(calls, round) {
				pending.Add(len(calls))
				for _, c := range calls {
					h.m.Submit(c, done)
				}
				pending.Wait()
			}
			cpu += cpuTime() - start
			h.set(func() {
				for _, g := range h.groups {
					h.flush(g)
				}
			})
		}
		return cpu
	}
	run(groups * 400)
	h.set(func() { h.deltaBytes = 0 })
	b.ResetTimer()
	b.ReportMetric(float64(run(b.N).Nanoseconds())/1e3/float64(b.N), "cpu-µs/op")
	h.set(func() { b.ReportMetric(float64(h.deltaBytes)/float64(b.N), "delta-B/op") })
	b.ReportMetric(0, "ns/op")
}
