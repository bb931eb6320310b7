package database

import (
	"bytes"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// These tests are of the memory that one tenant can take outside SQLite's limits.

func heap() (live, allocated int64) {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc), int64(m.TotalAlloc)
}

func TestErrorsDoNotMultiplyAResponse(t *testing.T) {
	const requests, limit = 5000, 1 << 20
	long := `SELECT * FROM "` + strings.Repeat("\x01", 500) + `"`
	for name, c := range map[string]struct{ first, rest string }{
		"the call fails as a whole": {
			"SELECT json_extract('{}', n || hex(zeroblob(5000))) FROM (SELECT count(*) n FROM pragma_optimize(0x10002))",
			`{"type":"get_autocommit"}`},
		"each script fails": {
			`{"type":"store_sql","sql_id":1,"sql":` + quote(long) + "}", `{"type":"sequence","sql_id":1}`},
	} {
		h := withTable(t, Options{MaxResultSize: limit})
		r := <-h.client().send(append([]string{insertTwo, c.first}, slices.Repeat([]string{c.rest}, requests)...)...)
		if errors := strings.Count(string(r.Body), `"code":"SQLITE_ERROR"`); errors < requests {
			t.Errorf("%s: %d errors in %.200s", name, errors, r.Body)
		}
		if len(r.Body) > limit+100*requests {
			t.Errorf("%s: the response has %d bytes", name, len(r.Body))
		}
	}
}

func TestRowsThatDoNotFitLeaveNothingInAReply(t *testing.T) {
	const limit = 4 << 20
	h := withTable(t, Options{MaxResultSize: limit})
	r := <-h.client().send("SELECT zeroblob(100000)", counted+"SELECT zeroblob(10000) FROM n")
	if cap(r.Body) > 2*len(r.Body) {
		t.Errorf("a reply of %d bytes holds %d", len(r.Body), cap(r.Body))
	}

	_, before := heap()
	h.expect("RESPONSE_TOO_LARGE", "SELECT CAST(zeroblob(4000000) AS TEXT)") // six bytes each in JSON
	if _, after := heap(); after-before > 2*limit {
		t.Errorf("a value that could not fit took %d bytes", after-before)
	}
	h.expect("RESPONSE_TOO_LARGE", `WITH a AS (SELECT 1 AS "`+strings.Repeat("\x01", 10000)+`") SELECT `+
		strings.Repeat("*,", 300)+"1 FROM a LIMIT 0")
	if r := <-h.client().send("SELECT printf('%.*c', 2000000, 'é')"); len(r.Body) < 4_000_000 {
		t.Errorf("a value that fits got %.200s", r.Body)
	}
}

func TestAnIdleTransactionKeepsNoLongListsOfColumns(t *testing.T) {
	h := withTable(t, Options{TransactionTimeout: time.Hour})
	a := h.client()
	a.expect("ok", "BEGIN IMMEDIATE")
	before, _ := heap()
	for n := range 16 {
		a.expect("SQLITE_ERROR", fmt.Sprintf(`WITH a AS (SELECT %d AS "%s") SELECT %s abs(-1 << 63) FROM a`,
			n, strings.Repeat("\x01", 7000), strings.Repeat("*,", 30)))
	}
	if after, _ := heap(); after-before > 8<<20 {
		t.Errorf("it keeps %d bytes", after-before)
	}
}

func TestCheckingAnImportDoesNotRepeatATablesNameForEachColumn(t *testing.T) {
	h, columns := newFake(t, Options{}), "a"
	for n := range 500 {
		columns += fmt.Sprintf(", c%d AS (1)", n)
	}
	h.expect("ok", "CREATE TABLE "+strings.Repeat("t", 400_000)+"("+columns+")")
	file := h.export()
	_, before := heap()
	if _, err := imported(t, file); err != nil {
		t.Fatal(err)
	}
	if _, after := heap(); after-before > 300_000_000 {
		t.Errorf("a file of %d bytes took %d", len(file), after-before)
	}
}

func TestResultsOfRunningCallsAreBoundedTogether(t *testing.T) {
	const rows = counted + "SELECT zeroblob(7500) FROM n LIMIT 1000" // 10 MB in JSON
	for name, first := range map[string]string{"writer": insertTwo, "reader": "BEGIN READONLY"} {
		t.Run(name, func(t *testing.T) {
			pool := &sqlite.Pool{Size: 96 << 20}
			h := withTable(t, Options{pool: pool, MaxCallTime: time.Hour})
			// What is taken here stands for the results of other calls.
			empty := bytes.NewReader(sqlite.EmptyDatabase())
			other, err := sqlite.Open(empty, sqlite.Options{Pool: pool, MemoryLimit: 1 << 20})
			if err != nil {
				t.Fatal(err)
			}
			defer other.Close()
			other.Borrow(90 << 20)
			h.expect("not_applied", first, rows, closeStream)
			h.expect("1", all)

			other.Repay()
			for range 12 { // which would not fit if any kept its part
				if r := <-h.client().send(first, rows, closeStream); len(r.Body) < 10_000_000 {
					t.Fatalf("a call that ran alone got %v: %.200s", r.Status, r.Body)
				}
			}
		})
	}
}

// Each keeps about 3 MiB, which no pool lends, in the names of its savepoints.
func TestTransactionsThatWaitForTheirClientsAreBoundedTogether(t *testing.T) {
	h := withSmallAccount(t, Options{betweenMemory: 12 << 20, TransactionTimeout: time.Hour})
	open := func(group uint64, begin string) (*client, bool) {
		c, savepoint := h.clientOf(group), "SAVEPOINT "+strings.Repeat("s", 300_000)
		requests := append([]string{begin, "SELECT b FROM bulk"}, slices.Repeat([]string{savepoint}, 8)...)
		got := c.read(c.send(requests...))
		if got != "not_applied" && strings.Trim(got, "ok ") != "" {
			t.Fatalf("%s got %s", begin, got)
		}
		return c, got != "not_applied"
	}
	for name, c := range map[string]struct {
		begin     string
		databases uint64
		most      int
	}{"writers": {"BEGIN", 8, 6}, "the readers of one database": {"BEGIN READONLY", 1, 2}} {
		var kept []*client
		for i := range uint64(8) {
			if a, ok := open(1+i%c.databases, c.begin); ok {
				kept = append(kept, a)
			}
		}
		if len(kept) == 0 || len(kept) > c.most {
			t.Fatalf("%d of %s are open", len(kept), name)
		}
		small := h.clientOf(9)
		small.expect("ok ok", "BEGIN", "CREATE TABLE small(a)")
		for _, a := range append(kept, small) {
			a.expect("ok", "ROLLBACK")
		}
		if n := h.m.between.Load(); n != 0 {
			t.Errorf("%s have left %d bytes", name, n)
		}
	}
}

// A socket keeps the baton of each of its streams, and counts them all as small.
func TestASavepointLeavesItsBatonSmall(t *testing.T) {
	h, longest := withTable(t, Options{}), strings.Repeat("x", 128)
	for _, opening := range []string{
		"SAVEPOINT /*" + strings.Repeat("x", 4<<10) + "*/ " + longest, // short enough to be cached
		"SAVEPOINT " + longest + strings.Repeat(" ", 100<<10),
		sequence("SELECT 1; SAVEPOINT " + longest + " /*" + strings.Repeat("x", 100<<10) + "*/;"),
	} {
		for range 2 {
			a := &client{h: h, call: Call{ReadOnly: true}}
			if a.expect("ok", opening); len(a.baton) > 256 {
				t.Errorf("%.20s: the baton has %d bytes", opening, len(a.baton))
			}
			a.expect("1 ok", all, "RELEASE "+longest)
		}
	}
	(&client{h: h, call: Call{ReadOnly: true}}).expect("SQLITE_TOOBIG", "SAVEPOINT x"+longest)
}
