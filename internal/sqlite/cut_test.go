package sqlite

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/sqlite/schema"
)

const (
	zeros    = "hex(zeroblob(4000000))"
	longLike = zeros + " LIKE '%' || hex(zeroblob(2400)) || '1'"
	numbers  = "(" + counted + "SELECT json_group_object(i, i) FROM (SELECT i FROM n LIMIT 300000))"
	spaced   = "replace(hex(zeroblob(100000)), '0', 'a ')"
)

// Left alone, each takes from tens of seconds to hours, and never calls the progress handler.
var uninterruptible = map[string]string{
	"instr":   "SELECT instr(" + zeros + ", hex(zeroblob(2000000)) || '1')",
	"replace": "SELECT replace(" + zeros + ", hex(zeroblob(2000000)) || '1', '')",
	"like":    "SELECT " + longLike,
	"glob":    "SELECT " + zeros + " GLOB '*' || hex(zeroblob(2400)) || '1'",
	"regexp":  "SELECT " + zeros + " REGEXP '(0?){1000}1'",
	"trim":    "SELECT trim(" + zeros + ", printf('%.100000c0', 'x'))",
	"unhex":   "SELECT unhex(printf('%.4000000c', 'x'), printf('%.1000000cx', 'y'))",
	"json":    "SELECT json_patch(j, j) FROM (SELECT " + numbers + " j)",
	"fts5":    "SELECT snippet(five, 0, '', '', '', 5) FROM five('a')",
	"random":  "SELECT 0 IN (" + strings.Repeat("length(randomblob(9000000)), ", 20_000) + "1)",
	"operators": "WITH v(a) AS MATERIALIZED (SELECT " + zeros + ") SELECT 0 IN (" +
		strings.Repeat("a = a || '', ", 20_000) + "1) FROM v",
	"write": "INSERT INTO t SELECT 0 UNION ALL SELECT " + longLike,
}

func processorTime() time.Duration {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

// soon fails the test unless work ends in a time that even a busy machine keeps, and has had little
// of the processor by then.
func soon(t *testing.T, work func() error) error {
	t.Helper()
	defer func(before time.Duration) {
		if used := processorTime() - before; used > 3*time.Second {
			t.Errorf("it worked for %v", used)
		}
	}(processorTime())
	ended := make(chan error, 1)
	go func() { ended <- work() }()
	select {
	case err := <-ended:
		return err
	case <-time.After(10 * time.Second):
		t.Error("it is still running")
		return <-ended // before its connection is closed
	}
}

func TestEveryStatementKeepsItsTimeLimit(t *testing.T) {
	f := new(memFile)
	c := open(t, f, "CREATE TABLE t(a)", "INSERT INTO t VALUES (1)",
		"CREATE VIRTUAL TABLE five USING fts5(a)", "INSERT INTO five VALUES ("+spaced+")")
	before := bytes.Clone(f.data)
	for name, sql := range uninterruptible {
		t.Run(name, func(t *testing.T) {
			run(t, c, "BEGIN", "INSERT INTO t VALUES (2)", "INSERT INTO five VALUES ('b')")
			c.StartClock(500 * time.Millisecond)
			err := soon(t, func() error { return c.Query(sql, nil, nil) })
			if err != ErrTimeLimit || c.CheckClock() != ErrTimeLimit {
				t.Errorf("got %v, and then %v", err, c.CheckClock())
			}
			c.Recover(err)
			c.StartClock(0)
			if c.Fault() != nil || !c.Autocommit() || !bytes.Equal(f.data, before) {
				t.Fatalf("the transaction has left a trace; the fault is %v", c.Fault())
			}
			if n := run(t, c, "SELECT (SELECT sum(a) FROM t) + count(*) FROM five('b')"); n != 1 {
				t.Errorf("the sum is %d", n)
			}
		})
	}
}

func TestAnInterruptionEndsAFunction(t *testing.T) {
	c := open(t, new(memFile))
	defer time.AfterFunc(200*time.Millisecond, c.Interrupt).Stop()
	for _, sql := range []string{uninterruptible["instr"], "SELECT 1"} {
		if err := soon(t, func() error { return c.Query(sql, nil, nil) }); err != ErrInterrupted {
			t.Errorf("%s got %v", sql, err)
		}
	}
}

// cutShort runs sql under limits that grow until it has reached the place where it is stuck.
func cutShort(c *Conn, sql string) error {
	defer c.StartClock(0)
	for limit, before := time.Millisecond, c.reopened; c.reopened == before; limit *= 2 {
		c.StartClock(limit)
		if err := c.Query(sql, nil, nil); err != ErrTimeLimit {
			return fmt.Errorf("under a limit of %v: %v", limit, err)
		}
	}
	return c.Fault()
}

func TestAConnectionThatWasCutShortKeepsItsSettingsAndNothingElse(t *testing.T) {
	pool, space := &Pool{Size: 1 << 30}, NewTempSpace(func() int64 { return 1 << 30 })
	c, err := Open(new(memFile), Options{
		MemoryLimit: 64 << 20, CacheSize: 64 << 10, Pool: pool, TempDir: t.TempDir(), TempSpace: space,
	})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	run(t, c, "CREATE TABLE t(a)", "INSERT INTO t(rowid) VALUES (7)", "PRAGMA foreign_keys = OFF")
	if err := c.LimitSize(1 << 20); err != nil {
		t.Fatal(err)
	}
	const sorted = "SELECT randomblob(1000) b FROM n LIMIT 5000"
	err = cutShort(c, counted+"SELECT instr("+zeros+" || b, hex(zeroblob(2000000)) || '1') FROM "+
		"(SELECT b FROM ("+sorted+") ORDER BY b LIMIT 5000)")
	if err != nil {
		t.Fatal(err)
	}
	if c.Memory() > 1<<20 || pool.lent.Load() != 0 || space.used.Load() != 0 || len(c.temps) != 0 {
		t.Errorf("it holds %d bytes, %d of its pool, and %d in %d files",
			c.Memory(), pool.lent.Load(), space.used.Load(), len(c.temps))
	}
	for sql, want := range map[string]int64{
		"PRAGMA foreign_keys": 0, "PRAGMA max_page_count": 256, "PRAGMA cache_spill": 0,
		"SELECT last_insert_rowid()": 7, "SELECT total_changes()": 1,
	} {
		if got := run(t, c, sql); got != want {
			t.Errorf("%s is %d, not %d", sql, got, want)
		}
	}
	if c.Query("ATTACH ':memory:' AS x", nil, nil) == nil {
		t.Error("it has left the sandbox")
	}
}

// A busyFile does other work before each read. No SQL can make a VACUUM slow.
type busyFile struct {
	*memFile
	busy func()
}

func (f *busyFile) ReadAt(p []byte, off int64) (int, error) {
	f.busy()
	return f.memFile.ReadAt(p, off)
}

// VACUUM turns them off on its way.
func TestForeignKeysOutlastAVacuumThatWasCutShort(t *testing.T) {
	f := &busyFile{new(memFile), func() {}}
	c := open(t, f, "CREATE TABLE p(id INTEGER PRIMARY KEY)", "CREATE TABLE c(p REFERENCES p)",
		"CREATE TABLE t(a)", "INSERT INTO t VALUES (zeroblob(8000000))")
	before, reads := bytes.Clone(f.data), 0
	f.busy = func() {
		if reads++; reads < 100 || c.reopened > 0 { // by then it is copying the one value
			return
		}
		c.Excuse(-time.Hour)
		for began := time.Now(); time.Since(began) < 20*time.Millisecond; {
		}
	}
	c.StartClock(time.Minute)
	if err := c.Query("VACUUM", nil, nil); err != ErrTimeLimit || c.reopened != 1 {
		t.Fatalf("got %v, after %d cuts", err, c.reopened)
	}
	if c.StartClock(0); c.Fault() != nil || !bytes.Equal(f.data, before) {
		t.Fatalf("it has left a trace; the fault is %v", c.Fault())
	}
	if c.Query("INSERT INTO c VALUES (1)", nil, nil) == nil {
		t.Error("a row without a parent was taken")
	}
}

// optimize() commits, although its statement claims only to read.
func TestAQueryThatHasCommittedKeepsItsTimeLimit(t *testing.T) {
	c := open(t, new(memFile), "CREATE VIRTUAL TABLE four USING fts4(a)",
		"INSERT INTO four VALUES ('a')", "INSERT INTO four VALUES ('b')")
	commits := c.Commits()
	c.StartClock(time.Second)
	err := soon(t, func() error {
		return c.Query("SELECT instr(optimize(four) || "+zeros+", hex(zeroblob(2000000)) || '1') "+
			"FROM four LIMIT 1", nil, nil)
	})
	// What it has committed is for the File's owner to take back.
	if err != ErrTimeLimit || c.Commits() != commits && c.Fault() != err {
		t.Errorf("got %v, and the fault is %v", err, c.Fault())
	}
}

// These spend their time in the allocator and under SQLite's global mutexes. A jump out of either
// would sooner or later stop every connection.
func TestCuttingShortHarmsNoOtherConnection(t *testing.T) {
	var workers sync.WaitGroup
	for _, call := range []string{
		"randomblob(50000)", "a || b || b", "datetime(a, 'localtime') || upper(b)", "replace(b, 0, a % 99)",
	} {
		c := open(t, new(memFile), "CREATE TABLE t(a, b)",
			"INSERT INTO t VALUES (2460000, hex(zeroblob(50000)))")
		sql := "SELECT max(" + strings.Repeat("max("+strings.Repeat("length("+call+"), ", 99)+"0), ", 99) +
			"instr(" + zeros + ", hex(zeroblob(2000000)) || '1')) FROM t"
		workers.Go(func() {
			for range 5 {
				if err := cutShort(c, sql); err != nil {
					t.Error(err)
				}
			}
		})
	}
	workers.Wait()
}

// See FL_SHIELD.
func TestWhateverCallsGoIsShielded(t *testing.T) {
	files, _ := filepath.Glob("*.c")
	callsGo := regexp.MustCompile(`\bgo[A-Z]\w*\(`)
	for _, file := range files {
		source, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		for function := range strings.SplitSeq(string(source), "\n}\n") {
			at := callsGo.FindStringIndex(function)
			if at != nil && !strings.Contains(function[:at[0]], "FL_SHIELD;") {
				t.Errorf("%s calls %s) without FL_SHIELD", file, function[at[0]:at[1]])
			}
		}
	}
}

// slowToCheck returns a sound file whose one index entry takes so many slow calls of LIKE. It is
// made with a short column in their place, which matches no more than the long one.
func slowToCheck(t *testing.T, calls int) *memFile {
	f := new(memFile)
	open(t, f, "CREATE TABLE t(long, tiny, pattern)",
		"CREATE INDEX i ON t(0"+strings.Repeat(" + (tiny LIKE pattern)", calls)+")",
		"INSERT INTO t VALUES (hex(zeroblob(13000)), '', '%' || hex(zeroblob(1000)) || '1')")
	return &memFile{data: bytes.ReplaceAll(f.data, []byte("(tiny LIKE"), []byte("(long LIKE"))}
}

func TestVerifyKeepsItsTimeLimit(t *testing.T) {
	o := Options{MemoryLimit: 64 << 20, CacheSize: 64 << 10, TempDir: t.TempDir()}
	file := slowToCheck(t, 400)
	err := soon(t, func() error { return Verify(file, o, 300*time.Millisecond) })
	if err != schema.ErrSlowCheck && err != ErrTimeLimit {
		t.Fatal(err)
	}
}
