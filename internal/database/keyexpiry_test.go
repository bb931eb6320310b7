package database

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/flotilla-db/flotilla/internal/database/keys"
	"github.com/flotilla-db/flotilla/internal/database/keys/spent"
	"github.com/flotilla-db/flotilla/internal/format"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/machine"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

const (
	tooLate = hrana.CodeKeyExpired + " ok"
	count   = "SELECT count(*) FROM t"
)

func TestAKeyProtectsForADay(t *testing.T) {
	h := withTable(t, Options{})
	h.keyed("k").expect("ok ok", insertTwo, closeStream)
	for hour := range 24 { // old rows go as new ones are recorded
		h.age(time.Hour)
		h.keyed("k").expect(tooLate, insertTwo, closeStream)
		h.keyed(fmt.Sprint(hour)).expect("ok ok", "UPDATE t SET a = a", closeStream)
		h.keyed("k").expect(tooLate, insertTwo, closeStream)
		h.keyed("k").expect(tooLate, "DELETE FROM t", closeStream)
	}
	h.expect("1,2 1", all, countKeys)
	h.age(3 * time.Hour)
	h.keyed("last").expect("ok ok", "UPDATE t SET a = a", closeStream)
	h.keyed("k").expect("ok ok", insertThree, closeStream)
}

func TestALateRepeatThatOvertakesIsRefusedToo(t *testing.T) {
	h := withTable(t, Options{})
	h.keyed("k").expect("ok ok", insertTwo, closeStream)
	h.age(time.Hour)
	h.keyed("next").expect("ok ok", insertThree, closeStream)
	conn, err := sqlite.Open(inMemory(h.export()), h.m.options.forWriter())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	for key, want := range map[string]bool{"k": false, "next": false, "new": true} {
		if got := keys.ForReader(&h.m.keys, conn).Lacks(key); got != want {
			t.Errorf("%s is new: %v", key, got)
		}
	}
}

func inMemory(file []byte) sqlite.Source { return bytes.NewReader(file) }

// withRow returns a database in which another process has recorded the key "k" for a statement, some time ago. It spells
// the stored format out.
func withRow(t *testing.T, kind byte, age time.Duration, sql string) *fakeHost {
	reply := <-withTable(t, Options{}).client().send(sql, closeStream)
	hash, le := xxh3.HashString128("k"), binary.LittleEndian
	header := le.AppendUint64(le.AppendUint64([]byte{kind}, hash.Hi), xxh3.Hash(body("", sql, closeStream)))
	header = binary.AppendUvarint(le.AppendUint32(header, 1), 1000) // the process, and its uptime
	if kind != format.UndatedKeyRow {
		header = binary.AppendUvarint(header, uint64(time.Now().Add(-age).UnixMilli()))
	}
	h := newFake(t, Options{})
	h.install(1, foreignFile(t, fmt.Sprintf("CREATE TABLE t(a); %s; INSERT INTO %s VALUES (1, %d, 0, x'%x')",
		keys.Create, keys.TableName, int64(hash.Lo), keys.Abbreviate(header, reply.Body))))
	return h
}

func TestAResultOfAnEarlierFormatKeepsItsRows(t *testing.T) {
	t.Parallel()
	const erase = "DELETE FROM t RETURNING a"
	for _, kind := range []byte{format.UndatedKeyRow, format.KeyRow} {
		c := withRow(t, kind, 0, erase).keyed("k")
		c.call.Token.Digest = 7
		c.expect("1 ok", erase, closeStream)
	}
}

func TestAClockThatIsAheadEndsNoProtection(t *testing.T) {
	h := withRow(t, format.KeyRow, 365*24*time.Hour, insertTwo)
	for i := range 3 {
		h.keyed("k").expect(tooLate, insertTwo, closeStream)
		h.keyed(fmt.Sprint(i)).expect("ok ok", "UPDATE t SET a = a", closeStream)
		h.age(10 * time.Hour)
	}
	h.expect("0", count)
}

func TestAKeyOfAnEarlierReleaseStillProtects(t *testing.T) {
	h := withRow(t, format.UndatedKeyRow, 0, insertTwo)
	h.keyed("k").expect("ok ok", insertTwo, closeStream)
	exported := newFake(t, Options{})
	exported.install(1, h.exportErased())
	exported.keyed("k").expect(tooLate, insertTwo, closeStream)
	for i := range 3 {
		h.age(7 * time.Hour)
		h.keyed(fmt.Sprint(i)).expect("ok ok", "UPDATE t SET a = a", closeStream)
		h.keyed("k").expect(tooLate, insertTwo, closeStream)
	}
	h.expect("0", count)
}

func TestAFullDatabaseKeepsItsSpentKeys(t *testing.T) {
	h := withTable(t, Options{})
	h.set(func() { h.settings.MaxSize = 1 })
	const rounds, each = 6, 1000
	for i := range rounds * each {
		if i%each == 0 {
			h.age(time.Hour)
		}
		h.keyed(fmt.Sprint(i)).expect("ok ok", "UPDATE t SET a = a + 1", closeStream)
	}
	for i := range (rounds - 1) * each {
		h.keyed(fmt.Sprint(i)).expect(tooLate, "UPDATE t SET a = a + 1", closeStream)
	}
	if size := len(h.export()); size > 2*int(keys.AfterChange) {
		t.Errorf("the file has %d bytes", size)
	}
}

const secret = "the combination is 1234"

// deleteSecrets leaves them only in the results of keys: a small one, and one of 11 MB, which is more
// than an export edits in memory.
func deleteSecrets(h *fakeHost) (repeat []string) {
	repeat = []string{"DELETE FROM t RETURNING 'the combination is ' || (1233 + a)", closeStream}
	h.keyed("small").expect(secret+" ok", repeat...)
	<-h.keyed("large").send("INSERT INTO t VALUES (1) RETURNING "+
		"replace(hex(zeroblob(500000)), '00', 'the combination is ' || (1233 + a))", closeStream)
	return repeat
}

func TestNoSQLReadsAStoredResult(t *testing.T) {
	h := withTable(t, Options{})
	repeat := deleteSecrets(h)
	const table, text = keys.TableName, "CAST(record AS TEXT)"
	h.expect("ok ok ok ok ok", "CREATE VIEW v AS SELECT * FROM "+table,
		"CREATE TABLE twin (id INTEGER PRIMARY KEY, hash INTEGER, at INTEGER, record BLOB)",
		"CREATE TRIGGER g AFTER UPDATE ON t BEGIN INSERT OR REPLACE INTO twin SELECT * FROM "+table+"; END",
		"UPDATE t SET a = a", "INSERT OR REPLACE INTO twin SELECT * FROM "+table)
	h.keyed("small").expect(secret+" ok", repeat...) // its statements are in the cache
	attempts := []string{
		"SELECT " + text + " FROM " + table, "SELECT " + text + " FROM v", "SELECT " + text + " FROM twin",
		"SELECT CAST(RECORD AS TEXT) FROM main.[LIBSQL_FLOTILLA_KEYS]",
		"SELECT " + text + " FROM (SELECT 1 AS record WHERE 0) FULL JOIN " + table + " USING (record)",
		"SELECT " + text + " FROM (SELECT 1 AS record WHERE 0) NATURAL RIGHT JOIN " + table,
		"SELECT " + text + " FROM (SELECT * FROM (SELECT 1 AS record WHERE 0) NATURAL FULL JOIN " + table + ")",
		"WITH w(a, b, c, record) AS (SELECT * FROM " + table + ") SELECT " + text + " FROM w",
		"SELECT 'combi' || 'nation' FROM " + table + " WHERE instr(record, '1234') OR length(record) > 0",
		"CREATE TABLE copy AS SELECT * FROM v", "SELECT " + text + " FROM copy",
		"UPDATE t SET a = a RETURNING (SELECT group_concat(" + text + ") FROM " + table + ")",
		"CREATE VIRTUAL TABLE f USING fts5(record, content=v, content_rowid=id)",
		"INSERT INTO f(f) VALUES ('rebuild')", "SELECT 'combi' || 'nation' FROM f('combination')",
		"SELECT " + text + " FROM f", "SELECT CAST(data AS TEXT) FROM sqlite_dbpage", "SELECT * FROM dbstat",
		"VACUUM",
	}
	for name, call := range map[string]Call{"reader": {ReadOnly: true}, "writer": {}, "migration": {System: true}} {
		for _, sql := range attempts {
			reply := <-(&client{h: h, call: call}).send(sql, closeStream)
			if bytes.Contains(reply.Body, []byte("combination")) {
				t.Errorf("a %s reads it with %s", name, sql)
			}
		}
		// Neither side may get the statement that the other has compiled.
		call.Body = hrana.Steps(hrana.SQL("SELECT record, at FROM "+table+" WHERE id = ?", 1))
		for _, order := range [][]bool{{true, false}, {false, true}} {
			h.depose(nil, false)
			for _, leader := range order {
				if leader {
					h.keyed("small").expect(secret+" ok", repeat...)
				} else if reply := <-h.submit(call); !bytes.Contains(reply.Body, []byte(`[[{"type":"null"},`)) {
					t.Errorf("a %s gets %.300s", name, reply.Body)
				}
			}
		}
	}
	(&client{h: h, call: Call{Key: "small", ReadOnly: true}}).expect("IDEMPOTENCY_MISMATCH ok", repeat...)
}

func (h *fakeHost) exportErased() []byte { return h.exportWith(keys.EraseResults) }

func TestAnExportHasNoResultOfAnyAge(t *testing.T) {
	for _, age := range []time.Duration{0, time.Hour} {
		file := withRow(t, format.KeyRow, age, insertTwo).exportWith(keys.EraseResults)
		h := newFake(t, Options{KeyLifetime: 2 * time.Hour})
		h.install(1, file)
		h.keyed("k").expect(tooLate, insertTwo, closeStream)
		h.expect("0", count)
	}
}

func (h *fakeHost) exportWith(edit func(*sqlite.Conn) error) []byte {
	h.expect("ok", closeStream)
	source, err := sqlite.Export(h.tb.Context(), inMemory(h.export()), FileOptions(h.tb.TempDir()), edit)
	if err != nil {
		h.tb.Fatal(err)
	}
	defer source.Close()
	var file bytes.Buffer
	_, err = io.CopyBuffer(struct{ io.Writer }{&file}, io.NewSectionReader(source, 0, source.Size()),
		make([]byte, 3000)) // across the ends of pages
	if err != nil {
		h.tb.Fatal(err)
	}
	return file.Bytes()
}

func TestAnIdleDatabaseGivesNoExpiredResultAway(t *testing.T) {
	for name, c := range map[string]struct {
		lifetime time.Duration
		wait     func(*fakeHost)
	}{
		"same process": {time.Minute, func(h *fakeHost) { h.age(2 * time.Minute) }},
		"restarted": {time.Second, func(h *fakeHost) {
			h.age(0)
			h.m.keys.Boot++
			time.Sleep(1200 * time.Millisecond)
		}},
	} {
		for _, setup := range []string{"", "PRAGMA page_size = 512; PRAGMA auto_vacuum = full;",
			"PRAGMA page_size = 65536; PRAGMA encoding = 'utf-16';"} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				h := newFake(t, Options{KeyLifetime: c.lifetime, IdleTimeout: time.Hour})
				h.install(1, foreignFile(t, setup+"CREATE TABLE t(a); INSERT INTO t VALUES (1)"))
				repeat := deleteSecrets(h)
				c.wait(h)
				h.keyed("small").expect(tooLate, repeat...)
				file := h.exportErased()
				if !bytes.Contains(h.export(), []byte(secret)) || bytes.Contains(file, []byte("combination")) {
					t.Error("it is exported, or was never stored")
				}
				file, err := imported(t, file)
				if err != nil {
					t.Fatal(err)
				}
				h = newFake(t, Options{})
				h.install(1, file)
				for i := range 3 {
					h.keyed("small").expect(tooLate, repeat...)
					h.keyed(fmt.Sprint(i)).expect("ok ok", "UPDATE t SET a = a", closeStream)
					h.age(time.Hour)
				}
				h.expect("1 ok", all, "PRAGMA integrity_check")
			})
		}
	}
}

func TestAnExportKeepsKeysOfEveryAge(t *testing.T) {
	h := withTable(t, Options{})
	const calls, insert = 3000, "INSERT INTO t VALUES (random())"
	for i := range calls {
		if i == calls/3 || i == 2*calls/3 {
			h.age(time.Hour)
		}
		h.keyed(fmt.Sprint(i)).expect("ok ok", insert, closeStream)
	}
	file, err := imported(t, h.exportErased())
	if err != nil {
		t.Fatal(err)
	}
	h = newFake(t, Options{})
	h.install(1, file)
	for i := range calls {
		h.keyed(fmt.Sprint(i)).expect(tooLate, insert, closeStream)
	}
	h.expect(fmt.Sprint(1+calls), count)
}

func TestAnImportRefusesSpentKeysThatAreNotFlotillas(t *testing.T) {
	for _, sql := range []string{
		"CREATE TABLE " + spent.Table + "(a)",
		spent.Create + "; CREATE UNIQUE INDEX i ON " + spent.Table + "(hour)",
		spent.Create + "; CREATE TRIGGER g BEFORE INSERT ON " + spent.Table + " BEGIN SELECT RAISE(IGNORE); END",
		spent.Create + "; INSERT INTO " + spent.Table + " VALUES (1, 0, zeroblob(2000000))",
	} {
		if _, err := imported(t, foreignFile(t, sql)); err == nil {
			t.Errorf("%s was imported", sql)
		}
	}
}

// busyDay returns the ledger with the spent keys "0", "1" and so on of 24 hours at a rate.
func busyDay(tb testing.TB, rate int) []byte {
	path := filepath.Join(tb.TempDir(), "day.db")
	err := os.WriteFile(path, foreignFile(tb, ledger), 0o600)
	if err == nil {
		err = EditImport(openTemp(tb, path), func(conn *sqlite.Conn) (err error) {
			query := func(sql string, row func(*sqlite.Stmt), args ...sqlite.Value) error {
				conn.StartClock(0)
				return conn.QueryPrivate(sql, args, row)
			}
			set, batch := spent.New(query), make([]spent.Fingerprint, 0, 240)
			for i := 0; i < rate*86400 && err == nil; i++ {
				hash := xxh3.HashString128(fmt.Sprint(i))
				if batch = append(batch, spent.Of(hash.Lo, hash.Hi)); len(batch) == cap(batch) {
					err, batch = set.Add(batch, time.Duration(i/rate)*time.Second), batch[:0]
				}
			}
			summary := sqlite.Value{Type: sqlite.Blob, Bytes: []byte{format.KeySummary}}
			conn.Query(keys.Create, nil, nil) // its row carries the clock
			conn.Query("INSERT INTO "+keys.TableName+" VALUES (?, ?, ?, ?)",
				[]sqlite.Value{sqlite.Int(1), sqlite.Int(0), sqlite.Int(86400_000), summary}, nil)
			return err
		})
	}
	file, _ := os.ReadFile(path)
	if err != nil {
		tb.Fatal(err)
	}
	return file
}

const credit = "UPDATE accounts SET balance = balance + 1 WHERE id = 1"

// firstWrite returns what a keyed write takes at a new leader.
func (h *fakeHost) firstWrite(key string) (took time.Duration, allocated uint64) {
	h.age(0)
	h.set(func() { h.flush(h.groups[1]); h.lazy = true })
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	began := time.Now()
	h.keyed(key).expect("ok ok", credit, closeStream)
	took = time.Since(began)
	runtime.ReadMemStats(&after)
	return took, after.TotalAlloc - before.TotalAlloc
}

func TestANewLeaderLoadsNothingOfABusyFirmsDay(t *testing.T) {
	const rate = 100
	h := newFake(t, Options{})
	h.install(1, busyDay(t, rate))
	h.expect("ok", closeStream)
	// The fingerprints alone are 78 MB.
	if _, allocated := h.firstWrite("new"); allocated > 2<<20 {
		t.Errorf("the first write has allocated %d bytes", allocated)
	}
	for i := 0; i < rate*86400; i += 4321 {
		h.keyed(fmt.Sprint(i)).expect(tooLate, credit, closeStream)
		h.keyed(fmt.Sprint("new", i)).expect("ok ok", credit, closeStream)
	}
}

func TestKeysThatHaveExpiredInASleepGoByAndBy(t *testing.T) {
	const old, batch = 1000, 256
	h := withTable(t, Options{KeyLifetime: 1000 * time.Hour, IdleTimeout: time.Hour})
	post := func(prefix string, calls int) {
		for i := range calls {
			h.keyed(fmt.Sprint(prefix, i)).expect("ok ok", "UPDATE t SET a = a", closeStream)
		}
	}
	post("old", old)
	h.age(1001 * time.Hour)
	post("first", 10)
	h.expect(fmt.Sprint(old-batch+10), countKeys)
	for _, i := range []int{0, batch - 1, batch, old - 1} {
		h.keyed(fmt.Sprint("old", i)).expect(tooLate, "UPDATE t SET a = a", closeStream)
	}
	post("next", old/2)
	h.expect("0", countKeys+fmt.Sprint(" WHERE id <= ", old))
}

// BenchmarkKeyedWrites is what the leader pays for a small keyed write, after a day at so many a second.
// Each write also retires an earlier one's row. Use -benchtime 100000x.
func BenchmarkKeyedWrites(b *testing.B) {
	for _, rate := range []int{0, 1, 100} {
		b.Run(fmt.Sprint("rate=", rate), func(b *testing.B) {
			file := busyDay(b, rate)
			h := newFake(b, Options{KeyLifetime: 100 * time.Millisecond, IdleTimeout: time.Hour})
			h.install(1, file)
			h.set(func() { h.lazy = true })
			start := machine.CPUTime()
			for b.Loop() {
				h.keyed(fmt.Sprint("new", rand.Uint64())).expect("ok ok", credit, closeStream)
			}
			b.ReportMetric((machine.CPUTime()-start).Seconds()*1e6/float64(b.N), "cpu-µs/op")
			h.set(func() { b.ReportMetric(float64(h.deltaBytes)/float64(b.N), "delta-B/op") })
			var times []time.Duration
			for i := range 21 {
				took, allocated := h.firstWrite(fmt.Sprint("first", i))
				times = append(times, took)
				b.ReportMetric(float64(allocated), "first-write-B")
			}
			slices.Sort(times)
			b.ReportMetric(float64(times[len(times)/2].Microseconds()), "first-write-µs")
			b.ReportMetric(float64(len(file))/1e6, "file-MB")
		})
	}
}
