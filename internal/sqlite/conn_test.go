package sqlite

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"
	"strings"
	"testing"
)

// The sandbox and the limits are attacked through Hrana, in package database.

type memFile struct {
	data       []byte
	writesLeft int // if positive, the write that makes it zero fails
}

var errDisk = errors.New("the disk failed")

func (f *memFile) Size() int64 { return int64(len(f.data)) }

func (f *memFile) ReadAt(p []byte, off int64) (int, error) {
	return bytes.NewReader(f.data).ReadAt(p, off)
}

func (f *memFile) WriteAt(p []byte, off int64) (int, error) {
	if f.writesLeft--; f.writesLeft == 0 {
		return 0, errDisk
	}
	f.data = append(f.data, make([]byte, max(0, int(off)+len(p)-len(f.data)))...)
	return copy(f.data[off:], p), nil
}

func (f *memFile) Truncate(size int64) error {
	f.data = f.data[:size]
	return nil
}

func open(t testing.TB, source Source, sql ...string) *Conn {
	o := Options{MemoryLimit: 64 << 20, CacheSize: 64 << 10, TempDir: t.TempDir()}
	c, err := Open(source, o)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	run(t, c, sql...)
	return c
}

// run returns the last integer that the statements yield.
func run(t testing.TB, c *Conn, statements ...string) (n int64) {
	t.Helper()
	for _, sql := range statements {
		needModulesOf(t, sql)
		if err := c.Query(sql, nil, func(row *Stmt) { n = row.Column(0).Int }); err != nil {
			t.Fatalf("%s: %v", sql, err)
		}
	}
	return n
}

const (
	counted = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) "
	fill    = counted + "INSERT INTO t SELECT randomblob(1000) FROM n LIMIT 5000"
)

func TestTheFileChangesOnlyAtCommit(t *testing.T) {
	f := new(memFile)
	c := open(t, f, "CREATE TABLE t(a)", fill, "VACUUM")
	before := slices.Clone(f.data)
	for _, sql := range []string{"BEGIN", fill, "SAVEPOINT s", "DELETE FROM t", "ROLLBACK TO s"} {
		if run(t, c, sql); !bytes.Equal(f.data, before) {
			t.Fatalf("%s changed the file", sql)
		}
	}
	if c.Rollback(); !bytes.Equal(f.data, before) {
		t.Fatal("the rollback changed the file")
	}
}

func TestACommitThatStopsHalfWayIsAFault(t *testing.T) {
	f := new(memFile)
	c := open(t, f, "CREATE TABLE t(a)")
	f.writesLeft = 3
	if err := c.Query(fill, nil, nil); err == nil || c.Fault() != errDisk {
		t.Errorf("error %v, fault %v", err, c.Fault())
	}
}

const fortyMegabytes = "CREATE TABLE t AS WITH RECURSIVE n(i) AS " +
	"(SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 40000) SELECT i, randomblob(1000) FROM n"

func TestVacuumHoldsNoCopyOfTheDatabase(t *testing.T) {
	file := new(memFile)
	c := open(t, file, fortyMegabytes, "DELETE FROM t WHERE i = 1")
	c.c.memory_limit = 8 << 20
	run(t, c, "VACUUM")
	c.c.memory_limit = 64 << 20

	// Afterwards, and after one that was refused, a transaction can be rolled back as before.
	before := slices.Clone(file.data)
	run(t, c, "BEGIN")
	if c.Query("VACUUM", nil, nil) == nil {
		t.Error("VACUUM ran inside a transaction")
	}
	run(t, c, "UPDATE t SET i = 0 WHERE i < 9000", "ROLLBACK")
	if n := run(t, c, "SELECT count(*) FROM t WHERE i > 0"); n != 39999 || c.Fault() != nil ||
		!bytes.Equal(file.data, before) {
		t.Errorf("the rollback left %d rows, or changed the file: %v", n, c.Fault())
	}
}

func TestAVacuumThatStopsHalfWayIsAFault(t *testing.T) {
	file := new(memFile)
	open(t, file, strings.Replace(fortyMegabytes, "40000", "400", 1), "DELETE FROM t WHERE i % 2")
	for writes := 1; ; writes++ {
		broken := &memFile{data: slices.Clone(file.data), writesLeft: writes}
		c := open(t, broken)
		if err := c.Query("VACUUM", nil, nil); err == nil {
			return
		} else if c.Fault() == nil {
			t.Fatalf("write %d failed, and there is no fault: %v", writes, err)
		}
	}
}

func TestASourceIsNeverWritten(t *testing.T) {
	f := new(memFile)
	open(t, f, "CREATE TABLE t(a)")
	c := open(t, io.NewSectionReader(f, 0, f.Size()))
	if err := c.Query("INSERT INTO t VALUES (1)", nil, nil); err == nil {
		t.Error("a write succeeded")
	}
}

// SQLite consults the progress handler once more after a statement has committed.
func TestAnInterruptedWriteHasNotCommitted(t *testing.T) {
	c := open(t, new(memFile), "CREATE TABLE t(a)")
	var inserted int64
	for phase := range 30 {
		c.StartClock(0)
		for range phase % 3 {
			run(t, c, "SELECT 1")
		}
		c.SetImpatient(true)
		for c.Query("INSERT INTO t VALUES (1)", nil, nil) == nil {
			inserted++
		}
	}
	c.StartClock(0)
	if n := run(t, c, "SELECT count(*) FROM t"); n != inserted {
		t.Errorf("%d inserts succeeded, but there are %d rows", inserted, n)
	}
}

func TestMemoryIsGivenBack(t *testing.T) {
	c := open(t, new(memFile), "CREATE TABLE t(a)", "BEGIN", fill, fill)
	if c.c.memory_borrowed == 0 {
		t.Error("a large transaction borrowed nothing")
	}
	for i := range 10 * maxCachedStatements {
		run(t, c, "SELECT 1"+string(bytes.Repeat([]byte(" "), i)))
	}
	if run(t, c, "COMMIT"); c.c.memory_borrowed != 0 || c.c.memory_used > 1<<20 {
		t.Errorf("%d bytes in use, %d borrowed", c.c.memory_used, c.c.memory_borrowed)
	}
}

// FTS4 takes the interruption of its own statement for damage, and reports that in a row.
func TestAStoppedStatementGivesNoAnswer(t *testing.T) {
	c := open(t, new(memFile), "CREATE VIRTUAL TABLE docs USING fts4(a)",
		counted+"INSERT INTO docs SELECT i FROM n LIMIT 50000")
	c.StartClock(0)
	c.SetImpatient(true)
	err := c.Query("PRAGMA integrity_check(docs)", nil, func(row *Stmt) {
		t.Errorf("the answer is %q", row.Column(0).Bytes)
	})
	if err != ErrImpatient {
		t.Errorf("the error is %v", err)
	}
}

func TestChangesInATrigger(t *testing.T) {
	c := open(t, new(memFile), "CREATE TABLE t(a)", "CREATE TABLE log(n)",
		`CREATE TRIGGER g AFTER INSERT ON t BEGIN
			INSERT INTO log VALUES (0), (0); INSERT INTO log VALUES (changes()); END`)
	n := run(t, c, "INSERT INTO t VALUES (1)", "SELECT max(n) * 10 + changes() FROM log")
	if n != 21 {
		t.Errorf("got %d", n)
	}
}

func TestCountersBelongToTheSession(t *testing.T) {
	c := open(t, new(memFile), "CREATE TABLE t(a)", "CREATE TABLE log(n)", "CREATE TABLE u(a)",
		"CREATE TABLE p(id INTEGER PRIMARY KEY)", "CREATE TABLE child(p REFERENCES p)",
		`CREATE TRIGGER g AFTER INSERT ON t BEGIN
			INSERT INTO log VALUES (changes()); INSERT INTO log VALUES (changes()); END`)
	const counters = "; SELECT changes(), total_changes()"
	for sql, want := range map[string]string{
		"SELECT 1":                 "1 5000 7000",
		"INSERT INTO u VALUES (1)": "1 7001", // as the connection had it already
		"INSERT INTO u VALUES (changes()), (changes()) RETURNING a": "5000 5000 2 7002",
		"INSERT INTO t VALUES (1), (2); SELECT * FROM log":          "5000 1 5000 1 2 7006",
		"DELETE FROM t; BEGIN; INSERT INTO child VALUES (9)":        "SQLITE_CONSTRAINT",
		"BEGIN; INSERT INTO child VALUES (9)":                       "1 7001",
		"SELECT count(*) FROM temp.sqlite_schema":                   "0 5000 7000",
	} {
		c.Enter(Session{})
		run(t, c, "DELETE FROM log", "INSERT INTO u VALUES (0)")
		c.Enter(Session{Changes: 5000, TotalChanges: 7000, DeferForeignKeys: true})
		expect(t, c, sql+counters, want)
		c.Rollback()
		c.Leave()
	}
	run(t, c, "DELETE FROM child")
	c.Enter(Session{Changes: 5, TotalChanges: 5})
	expect(t, c, "DROP TABLE p"+counters, "0 5")
}

func TestVerbOf(t *testing.T) {
	for sql, want := range map[string]Verb{
		"insert into t values (1)":            Change,
		"; /* a */ -- b\n\uFEFFDelete FROM t": Change,
		"inserted":                            Other,
		"BEGIN":                               Begin,
		"begin immediate":                     BeginWrite,
		"BEGIN TRANSACTION READONLY;":         BeginReadOnly,
		"ROLLBACK TRANSACTION -- all":         Rollback,
		"ROLLBACK TO s":                       MayEnd,
		"end transaction":                     Commit,
		"COMMIT TRANSACTION t":                MayEnd,
		"VACUUM main":                         vacuum,
		"VACUUM INTO ''":                      Other,
		"/*/ INSERT":                          Other,
	} {
		if got := VerbOf([]byte(sql)); got != want {
			t.Errorf("%q: got %d, want %d", sql, got, want)
		}
	}
}

// FuzzSandbox checks that no script changes a reserved table or leaves a TEMP object.
func FuzzSandbox(f *testing.F) {
	f.Add("CREATE TABLE t(a);" +
		"CREATE TRIGGER g AFTER INSERT ON t BEGIN DELETE FROM _flotilla_x; END")
	f.Add("BEGIN READONLY; ALTER TABLE t RENAME TO \"_flotilla_y\"; ROLLBACK; VACUUM")
	f.Add("PRAGMA temp.user_version = 1; CREATE VIEW temp.v AS SELECT 1")
	f.Fuzz(func(t *testing.T, sql string) {
		c := open(t, new(memFile))
		c.SetAccess(System)
		run(t, c, "CREATE TABLE _flotilla_x(a)", "INSERT INTO _flotilla_x VALUES (7)")
		c.SetAccess(ReadWrite)
		c.SetImpatient(true)
		for script := NewScript([]byte(sql)); script.More(); {
			if s, err := c.PrepareNext(&script); err == nil {
				_ = s.Exec()
			}
		}
		c.StartClock(0)
		n := run(t, c, `SELECT (SELECT sum(a) FROM _flotilla_x) + (SELECT count(*) FROM
			sqlite_temp_schema) + count(*) FROM sqlite_schema WHERE tbl_name GLOB '_flotilla*'`)
		if n != 8 {
			t.Errorf("got %d", n)
		}
	})
}

// A statement that runs out of memory may end its transaction. Virtual tables run statements of
// their own, and not all of their failures reach the statement that used the table.
func TestATransactionNeverEndsUnnoticed(t *testing.T) {
	file := new(memFile)
	open(t, file, "CREATE TABLE t(a)", "CREATE VIRTUAL TABLE four USING fts4(a)",
		counted+"INSERT INTO four SELECT 'x y' || i FROM n LIMIT 2000",
		"CREATE VIRTUAL TABLE three USING fts3(a)",
		"INSERT INTO three VALUES ('x')", "INSERT INTO three VALUES ('x')")
	for _, sql := range []string{
		"PRAGMA integrity_check(four)", "INSERT INTO three(three) VALUES ('merge=10,2')",
		"INSERT INTO t SELECT * FROM pragma_integrity_check('four')", "PRAGMA table_list",
	} {
		for spare, enough := int64(0), false; !enough; spare += 256 {
			c, err := Open(file, Options{MemoryLimit: 64 << 20, CacheSize: 1 << 20})
			if err != nil {
				t.Fatal(err)
			}
			run(t, c, "BEGIN", "INSERT INTO t VALUES (1)")
			if spare%512 == 0 { // then only pages are left to allocate
				run(t, c, sql)
				c.DropPages()
			}
			leaveMemory(c, spare)
			err = c.Query(sql, nil, nil)
			if err == nil && c.Autocommit() || c.Commits() > 0 {
				t.Errorf("%s, with %d bytes to spare, ended the transaction: %v", sql, spare, err)
			}
			enough = err == nil && spare > 100<<10
			c.Close()
		}
	}
}

// leaveMemory brings a connection so close to its limit. Tests cannot name a type of C's.
func leaveMemory(c *Conn, spare int64) {
	reflect.ValueOf(&c.c.memory_used).Elem().SetInt(int64(c.c.memory_limit) - spare)
}

// What a connection keeps in Go's heap is in no account.
func TestAConnectionKeepsNoLongTextBetweenSessions(t *testing.T) {
	c := open(t, new(memFile), "CREATE TABLE t(a)",
		"CREATE TRIGGER g AFTER INSERT ON t BEGIN SELECT RAISE(FAIL, new.a); END")
	long := strings.Repeat("x", 100<<10)
	for _, sql := range []string{"CREATE TABLE " + long + "(", "INSERT INTO t VALUES ('" + long + "')"} {
		c.Enter(Session{})
		if c.Query(sql, nil, nil) == nil {
			t.Fatalf("%.20s succeeded", sql)
		}
		c.Leave()
		if kept := len(fmt.Sprint(c.guard, c.notUndone)); kept > 1<<10 {
			t.Errorf("%.20s has left %d bytes", sql, kept)
		}
	}
}
