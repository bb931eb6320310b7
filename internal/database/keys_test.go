package database

import (
	"bytes"
	"fmt"
	"regexp"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/database/keys"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

func (h *fakeHost) keyed(key string) *client { return &client{h: h, call: Call{Key: key}} }

const insertRandom = "INSERT INTO t VALUES (random()) RETURNING a"

func TestARepeatReturnsTheFirstResult(t *testing.T) {
	h := withTable(t, Options{})
	k := h.keyed("k")
	h.set(func() { h.paused = true })
	lost := k.send(insertRandom, closeStream)
	h.awaitCommits(1)
	h.depose(multiraft.ErrUnknown, false)
	k.check(lost, "unknown")

	h.set(func() { h.paused = true })
	pending := k.send(insertRandom, closeStream)
	h.awaitCommits(1)
	early := k.send(insertRandom, closeStream)
	h.awaitCommits(2)
	h.set(func() { h.paused = false })
	first := <-pending
	h.depose(nil, false)
	h.expect("ok ok", "VACUUM", "BEGIN")
	for _, repeat := range []Reply{<-early, <-k.send(insertRandom, closeStream)} {
		if !first.Recorded || !repeat.Recorded || !bytes.Equal(repeat.Body, first.Body) {
			t.Errorf("first %+v\nrepeat %+v", first, repeat)
		}
	}
	k.expect("IDEMPOTENCY_MISMATCH ok", "DELETE FROM t", closeStream)
	h.expect("2", "SELECT count(*) FROM t")
}

func TestAChangeThatFindsNothingToDoRecordsItsKey(t *testing.T) {
	h := withTable(t, Options{})
	for _, sql := range []string{
		"DROP TRIGGER IF EXISTS z", "DROP VIEW IF EXISTS z", "DROP INDEX IF EXISTS z",
		"DROP TABLE IF EXISTS z", "CREATE TABLE IF NOT EXISTS t(a)", "REINDEX nocase", "ANALYZE",
	} {
		for key, request := range map[string]string{sql: sql, "script " + sql: sequence(sql)} {
			if r := <-h.keyed(key).send(request, closeStream); !r.Recorded {
				t.Errorf("%s recorded no key: %s", key, r.Body)
			}
		}
	}
}

// age lets time pass, and moves to a new leader.
func (h *fakeHost) age(elapsed time.Duration) {
	h.depose(nil, false)
	h.await("the tenant is gone", func() bool {
		if len(h.m.tenants) > 0 || h.m.sweeping {
			return false
		}
		h.m.born = h.m.born.Add(-elapsed)
		return true
	})
}

func TestKeysExpireByMeasuredTimeOnly(t *testing.T) {
	h := withTable(t, Options{KeyLifetime: time.Hour})
	n := 0
	// post lets time pass, moves to a new leader, and posts.
	post := func(elapsed time.Duration, restart bool, keysLeft string) {
		t.Helper()
		if h.age(elapsed); restart {
			h.m.keys.Boot++
		}
		n++
		h.keyed(fmt.Sprint(n)).expect("ok ok", "UPDATE t SET a = a + 1", closeStream)
		h.expect(keysLeft, "SELECT count(*) FROM libsql_flotilla_keys")
	}
	post(0, false, "1")
	post(100*time.Hour, true, "2") // another process's clock says nothing
	post(59*time.Minute, false, "3")
	post(2*time.Minute, false, "2")
	post(2*time.Hour, false, "1")
}

// The first span is from before there were summaries, and has a key where one would be.
func TestANewLeaderFindsKeysInEveryKindOfSpan(t *testing.T) {
	h := newFake(t, Options{KeyLifetime: time.Hour})
	h.install(1, foreignFile(t, fmt.Sprintf("CREATE TABLE t(a); %s; %s INSERT INTO %s "+
		"SELECT i, i, 0, x'01' FROM n LIMIT %d", keys.Create, counted, keys.TableName, keys.SpanMask)))
	const calls = 2*keys.SpanMask + 10
	post := func(from, to int) {
		for i := from; i < to; i++ {
			<-h.keyed(fmt.Sprint(i)).send(insertRandom, closeStream)
		}
	}
	post(0, 100)
	h.age(40 * time.Minute)
	post(100, calls)
	h.age(40 * time.Minute)
	post(0, calls)
	h.expect(fmt.Sprint(calls), "SELECT count(*) FROM t")
	h.expect("2", "SELECT count(*) FROM libsql_flotilla_keys WHERE hash = 0")

	post(calls, calls+10) // these delete the first hundred, which a summary still lists
	h.depose(nil, false)
	post(0, calls)
	h.expect(fmt.Sprint(calls+10), "SELECT count(*) FROM t")
}

func TestAFullDatabaseTakesKeys(t *testing.T) {
	h := withTable(t, Options{})
	h.set(func() { h.settings.MaxSize = 1 })
	h.keyed("k").expect("ok ok", "DELETE FROM t", closeStream)
}

func TestAPostingsResponseIsSmallWhenAbbreviated(t *testing.T) {
	h := withTable(t, Options{})
	r := <-h.submit(Call{Body: hrana.Steps(hrana.SQL("BEGIN"),
		hrana.SQL("INSERT INTO t VALUES (2)"), hrana.SQL("INSERT INTO t VALUES (3)"),
		hrana.SQL("COMMIT"))})
	// On a busy machine a statement can take whole milliseconds. A fraction must never show.
	prompt := regexp.MustCompile(`("query_duration_ms":)\d+,`).ReplaceAll(r.Body, []byte("${1}0,"))
	if short := keys.Abbreviate(nil, prompt); len(short) > 20 {
		t.Errorf("%d bytes: %q", len(short), short)
	}
}

// BenchmarkLoadKeys is what a new leader pays for a busy database's keys, in the unit of one key.
func BenchmarkLoadKeys(b *testing.B) {
	const rows = 200_000
	h := newFake(b, Options{})
	h.install(1, foreignFile(b, fmt.Sprintf("%s; %s INSERT INTO %s "+
		"SELECT i, random(), i, iif(~i & %d, zeroblob(45), x'02' || randomblob(%d)) "+
		"FROM n LIMIT %d", keys.Create, counted, keys.TableName, keys.SpanMask, 8*keys.SpanMask, rows)))
	for b.Loop() {
		h.keyed("k").expect("ok", closeStream)
		h.depose(nil, false)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*rows), "ns/key")
}

func TestAWriteThatChangesNothingRecordsItsKey(t *testing.T) {
	h := withTable(t, Options{})
	k := h.keyed("k")
	k.expect("ok ok", "UPDATE t SET a = 1", closeStream)
	h.expect("ok", "UPDATE t SET a = 2")
	k.expect("ok ok", "UPDATE t SET a = 1", closeStream)
	h.expect("2", all)
}

func TestKeysDoNotEscapeTheSizeLimit(t *testing.T) {
	h := withTable(t, Options{})
	h.set(func() { h.settings.MaxSize = 1 << 20 })
	const large = "INSERT INTO t VALUES (2) RETURNING randomblob(2000000)"
	h.keyed("k").expect("SQLITE_FULL ok", large, closeStream)
	h.expect("1", all)
}
