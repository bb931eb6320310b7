package consumers

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/sqlite"
)

func (f *fleet) expectFailed(want string) {
	f.Helper()
	err := f.mirrorOnce()
	if e, ok := errors.AsType[*IncompleteError](err); !ok || strings.Join(e.Failed, " ") != want {
		f.Errorf("the mirror ends with %v, and should have failed for %s", err, want)
	}
}

func TestTheMirrorComparesAsItsSourcesDo(t *testing.T) {
	for _, c := range []struct {
		more int // with many rows, a table is not copied
		rate string
	}{{0, "INT"}, {2 * fewRows, "INT"}, {2 * fewRows, "REAL"}} {
		comparesAsItsSources(t, c.more, c.rate)
	}
}

func comparesAsItsSources(t *testing.T, more int, rate string) {
	withFleet(t, func(f *fleet) {
		const table = "CREATE TABLE p(account TEXT, payee TEXT COLLATE NOCASE, amount DECIMAL(12, 2), rate REAL)"
		f.exec("acme", table, "INSERT INTO p VALUES ('1200', 'Acme', 150.5, 1), ('4400', 'ACME', 20, 2)",
			"CREATE TABLE s(a ANY) STRICT", "INSERT INTO s VALUES ('007')", fmt.Sprint(numbers, "INSERT INTO p(payee) SELECT char(65 + i % 58) FROM n LIMIT ", more))
		conditions := []string{"account BETWEEN 4000 AND 4999", "amount >= '100.00'", "payee = 'acme'", "rate = '2'"}
		compare := func() {
			f.Helper()
			f.check(f.mirrorOnce())
			f.expect("PRAGMA integrity_check", "ok")
			for _, c := range conditions {
				f.expect("SELECT count(*) FROM p WHERE _database = 'acme' AND "+c, f.askSource("acme", "SELECT count(*) FROM p WHERE "+c))
			}
		}
		compare()
		f.expect("SELECT quote(a) FROM s", "'007'")
		f.expect("CREATE INDEX mine ON p(payee, rate)", "")
		f.exec("acme", "ALTER TABLE p ADD code VARCHAR(9) COLLATE RTRIM DEFAULT '7 '")
		conditions = append(conditions, "code = 7")
		if compare(); f.exports != 1 {
			t.Errorf("it has made %d copies", f.exports)
		}

		f.exec("bolt", "CREATE TABLE p(account INT, payee TEXT, amount TEXT, rate "+rate+")", "INSERT INTO p VALUES (7, 'b', '007', 3)")
		f.check(f.mirrorOnce())
		const values = "SELECT group_concat(quote(account) || quote(amount) || quote(rate), ' ' ORDER BY _database, _key) FROM p WHERE account"
		f.expect(values, "'1200'150.51.0 '4400'202.0 7'007'"+f.askSource("bolt", "SELECT rate FROM p"))
		f.expect("PRAGMA integrity_check", "ok")
		if !strings.Contains(f.logged(), "column=amount") {
			t.Errorf("it does not say that the types differ:\n%s", f.logged())
		}
		f.delete("bolt")
		compare()
		f.expect(values, "'1200'150.51.0 '4400'202.0")
		f.expect("SELECT name FROM sqlite_schema WHERE type = 'index' AND tbl_name = 'p'", "mine")
	})
}

func TestAMirrorWithoutTypesGetsThem(t *testing.T) {
	withFleet(t, func(f *fleet) {
		f.earlier = true
		f.exec("acme", "CREATE TABLE t(a TEXT)", "INSERT INTO t VALUES (1)")
		f.check(f.mirrorOnce())
		for _, sql := range []string{ // which leaves it as release 0.2 would have
			`UPDATE _flotilla_schemas SET id = 'old', tables = '{"t":["a"]}'`, "UPDATE _flotilla_databases SET schema = 'old'", "DROP TABLE t",
			`CREATE TABLE "t"(_database TEXT, _key, PRIMARY KEY (_database, _key)) WITHOUT ROWID`, `ALTER TABLE "t" ADD "a"`,
			"INSERT INTO t VALUES ('acme', 1, '1')",
		} {
			f.expect(sql, "")
		}
		f.check(f.mirrorOnce())
		f.expect("SELECT count(*) FROM t WHERE a = 1", "1")
		f.exec("acme", "ALTER TABLE t ADD b TEXT DEFAULT 2") // whose event has no types
		f.check(f.mirrorOnce())
		f.expect("SELECT count(*) FROM t WHERE b = 2", "1")
	})
}

func TestAUsersUniqueIndexCostsNoRow(t *testing.T) {
	withFleet(t, func(f *fleet) {
		const table, all = "CREATE TABLE u(id INTEGER PRIMARY KEY, email UNIQUE)", "SELECT group_concat(_database || id || email, ' ' ORDER BY _database, id) FROM u"
		f.exec("acme", table, "INSERT INTO u VALUES (1, 'a'), (2, 'b')")
		f.exec("bolt", table)
		f.check(f.mirrorOnce())
		f.expect("CREATE UNIQUE INDEX by_email ON u(email)", "")
		f.exec("acme", "BEGIN", "UPDATE u SET email = id", "UPDATE u SET email = char(99 - id)", "COMMIT")
		f.check(f.mirrorOnce())
		f.exec("bolt", "INSERT INTO u VALUES (1, 'a')")
		f.exec("copied", table, "INSERT INTO u VALUES (1, 'b')")
		f.expectFailed("bolt copied")
		f.expect(all, "acme1b acme2a")

		f.expect("DROP INDEX by_email", "")
		f.check(f.mirrorOnce())
		f.expect(all, "acme1b acme2a bolt1a copied1b")
	})
}

func TestTheMirrorNeverShowsHalfOfAMigration(t *testing.T) {
	for name, rows := range map[string]int{"the rows have a page of their own": 40_000, "they are a reset": 260_000} {
		t.Run(name, func(t *testing.T) {
			withFleet(t, func(f *fleet) {
				f.exec("acme", "CREATE TABLE t(euros)", fmt.Sprint(numbers, "INSERT INTO t SELECT 1 FROM n LIMIT ", rows))
				f.check(f.mirrorOnce())
				for range map[bool]int{true: 999}[rows > 250_000] { // so that the page ends with the event
					f.exec("acme", "UPDATE t SET euros = -euros WHERE rowid = 1")
				}
				f.exec("acme", "BEGIN", "ALTER TABLE t ADD cents DEFAULT 0", "UPDATE t SET cents = 100", "COMMIT")
				f.exec("acme", "INSERT INTO t VALUES (1, 100)")
				f.onRead = func(string) {
					if got := f.ask("SELECT count(*) FROM t WHERE cents = 0"); got != "0" && !strings.Contains(got, "no such column") {
						t.Errorf("%s rows have a value that was never committed", got)
					}
				}
				f.check(f.mirrorOnce())
				f.expect("SELECT sum(cents) / 100 FROM t", fmt.Sprint(rows+1))
			})
		})
	}
}

func TestNoTenantsNamesStopTheMirror(t *testing.T) {
	withFleet(t, func(f *fleet) {
		for _, name := range []string{"pragma_application_id", "pragma_table_info", "export", `"a""(b, c)"`} {
			f.exec("acme", "CREATE TABLE "+name+`(application_id "x""); --" COLLATE NOCASE, "collate" 'primary key', _key)`,
				"INSERT INTO "+name+" VALUES ('a', 1, 2)")
		}
		f.exec("acme", "CREATE TABLE notes_content(body)", "INSERT INTO notes_content VALUES ('kept')")
		f.check(f.firms["acme"].conn.StepAside(func(db sqlite.Aside) error { // as release 0.2 allowed
			return db.Run("CREATE VIRTUAL TABLE notes USING fts5(body, content = notes_content)", nil)
		}))
		for range 2 {
			f.check(f.mirrorOnce())
		}
		f.expect(`SELECT count(*) FROM "a""(b, c)" WHERE application_id = 'A'`, "1")
		f.expect("SELECT body FROM notes_content", "kept")
	})
}

func columnsNamed(prefix string, count int) string {
	names := make([]string, count)
	for i := range names {
		names[i] = fmt.Sprint(prefix, i)
	}
	return strings.Join(names, ", ")
}

func TestTheWidestTenantMakesWay(t *testing.T) {
	withFleet(t, func(f *fleet) {
		f.exec("acme", "CREATE TABLE t(a, b)", "INSERT INTO t VALUES (1, 2)")
		f.exec("wide", "CREATE TABLE t("+columnsNamed("c", 1996)+")", "INSERT INTO t(c0) VALUES (1)")
		f.check(f.mirrorOnce())
		f.exec("acme", "ALTER TABLE t ADD more DEFAULT 3")
		f.expectFailed("wide")
		f.expect("SELECT group_concat(_database || more) FROM t", "acme3")
		f.expectFailed("wide")
		f.exec("wide", "ALTER TABLE t DROP c1")
		f.check(f.mirrorOnce())
		f.expect("SELECT count(*) FROM t", "2")
	})
}

// Each change to the file's schema can have SQLite read all of that again, while all other databases wait.
func TestATablesColumnsComeAndGoAtOnce(t *testing.T) {
	withFleet(t, func(f *fleet) {
		changes := func(statements ...string) (count int) {
			var before int
			fmt.Sscan(f.ask("PRAGMA schema_version"), &before)
			f.exec("acme", statements...)
			f.check(f.mirrorOnce())
			fmt.Sscan(f.ask("PRAGMA schema_version"), &count)
			return count - before
		}
		for _, columns := range []string{columnsNamed("a", 100), columnsNamed("b", 100), "b0"} {
			if count := changes("DROP TABLE IF EXISTS t", "CREATE TABLE t("+columns+")", "INSERT INTO t DEFAULT VALUES"); count > 20 {
				t.Errorf("the schema has changed %d times", count)
			}
		}
		f.expect("SELECT group_concat(name) FROM pragma_table_info('t')", "_database,_key,b0")
	})
}

func TestTheMirrorKeepsWhatItsUserHasAdded(t *testing.T) {
	withFleet(t, func(f *fleet) {
		f.exec("acme", "CREATE TABLE t(a, b)", "INSERT INTO t VALUES (1, 2)", "CREATE TABLE u(a)", "INSERT INTO u VALUES (1)")
		f.check(f.mirrorOnce())
		for _, sql := range []string{
			"CREATE INDEX mine ON t(a)", "ALTER TABLE t ADD twice AS (2 * a)", "ALTER TABLE t ADD note TEXT", "UPDATE t SET note = 'n'",
			strings.Replace(f.ask("SELECT sql FROM sqlite_schema WHERE name = 'u'"), `"u"`, "last_year", 1), "INSERT INTO last_year SELECT * FROM u",
		} {
			f.expect(sql, "")
		}
		f.exec("acme", "ALTER TABLE t DROP b")
		f.check(f.mirrorOnce())
		f.expect("SELECT twice || note || (SELECT count(*) FROM pragma_table_info('t') WHERE name = 'b') FROM t", "2n0")
		f.delete("acme")
		f.check(f.mirrorOnce())
		f.expect("SELECT group_concat(name, ' ' ORDER BY name) FROM sqlite_schema WHERE name NOT GLOB '*_flotilla*'", "last_year mine t")
	})
}

func TestALargeCommitIsNotHeldInMemory(t *testing.T) {
	withFleet(t, func(f *fleet) {
		const rows = 20_000
		f.exec("acme", "CREATE TABLE t("+columnsNamed(strings.Repeat("c", 100), 16)+", paid)", fmt.Sprint(numbers, "INSERT INTO t(paid) SELECT 0 FROM n LIMIT ", rows))
		f.check(f.mirrorOnce())
		f.exec("acme", "UPDATE t SET paid = 1") // which is 70 MB in JSON
		heap := func() int64 {
			var stats runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&stats)
			return int64(stats.HeapAlloc)
		}
		before, most := heap(), int64(0)
		f.afterRead = func() { most = max(most, heap()) }
		if f.check(f.mirrorOnce()); most == 0 || most-before > 16<<20 {
			t.Errorf("the heap has grown from %d bytes to %d", before, most)
		}
		f.expect("SELECT sum(paid) FROM t", fmt.Sprint(rows))
	})
}

func TestADeadCellIsLagAndHoldsUpNoOther(t *testing.T) {
	withFleet(t, func(f *fleet) {
		f.exec("acme", "CREATE TABLE t(a)")
		for i := range 100 {
			f.exec(fmt.Sprint("far", i), "CREATE TABLE t(a)", "INSERT INTO t VALUES (0)")
		}
		f.check(f.mirrorOnce())
		for i := range 100 {
			f.silent[fmt.Sprint("far", i)] = true
		}
		if _, ok := errors.AsType[*IncompleteError](f.mirrorOnce()); !ok {
			t.Error("with Once it has succeeded")
		}
		defer f.start(f.mirror)()
		time.Sleep(time.Second)
		f.exec("acme", "INSERT INTO t VALUES (1)")
		f.delete("far0")
		time.Sleep(2 * time.Second)
		f.expect("SELECT sum(a) || ' ' || count(*) FROM t", "1 101")
		if time.Sleep(time.Minute); f.lag() < 60 {
			t.Errorf("the lag is %v s", f.lag())
		}
		f.locked(func() { clear(f.silent) })
		if time.Sleep(2 * time.Second); f.lag() > 1 {
			t.Errorf("afterwards the lag is %v s", f.lag())
		}
		f.expect("SELECT count(*) FROM t", "100")
	})
}

func TestACopyAnewWritesOnlyWhatDiffers(t *testing.T) {
	for _, table := range []string{
		"(k INTEGER PRIMARY KEY, a, b TEXT COLLATE NOCASE)", "(k DATETIME PRIMARY KEY, a, b TEXT COLLATE NOCASE)",
		"(k DATE COLLATE NOCASE PRIMARY KEY, a, b TEXT COLLATE RTRIM) WITHOUT ROWID", "(k COLLATE NOCASE, a, b, PRIMARY KEY (k COLLATE BINARY)) WITHOUT ROWID",
	} {
		withFleet(t, func(f *fleet) {
			odd := "INSERT OR IGNORE INTO t VALUES ('a', 1, 'x'), ('B', 1, 'x'), ('b', 1, 'x'), (x'', 1, 'x'), ('', 1, 'x'), ('2027-01-31', 1, 'x')"
			if strings.Contains(table, "INTEGER") {
				odd = "SELECT 1"
			}
			f.exec("acme", "CREATE TABLE t"+table, numbers+"INSERT INTO t SELECT i, 1, 'x' FROM n LIMIT 1000", odd)
			f.exec("bolt", "CREATE TABLE t"+table, "INSERT INTO t VALUES (4, 4, 4)")
			f.check(f.mirrorOnce())
			f.expect("CREATE TABLE written(k)", "")
			f.expect("CREATE TRIGGER counts AFTER INSERT ON t BEGIN INSERT INTO written VALUES (1); END", "")
			f.exec("acme", "UPDATE t SET a = 1.0 WHERE k = 1", "UPDATE t SET b = 'X' WHERE k = 2", "UPDATE t SET b = 'x ' WHERE k = 3",
				"DELETE FROM t WHERE k = 1000", "INSERT INTO t VALUES (2000, NULL, NULL)", "UPDATE t SET k = 5.0 WHERE k = 5",
				"UPDATE t SET k = 'A' WHERE k = 'a'", "UPDATE t SET a = '1' WHERE k IN ('B', x'', '', '2027-01-31')", "ALTER TABLE t RENAME TO u", "ALTER TABLE u RENAME TO t")
			f.check(f.mirrorOnce())
			const all = "SELECT group_concat(r, ' ' ORDER BY r) FROM (SELECT quote(k) || quote(a) || quote(b) AS r FROM t"
			f.expect(all+" WHERE _database = 'acme')", f.askSource("acme", all+")"))
			f.expect("SELECT (SELECT count(*) < 20 FROM written) || count(*) FROM t WHERE _database = 'bolt'", "11")
		})
	}
}

func TestANodeThatHasNotHeardOfTheFeedLeavesNoDatabaseOut(t *testing.T) {
	withFleet(t, func(f *fleet) {
		f.exec("acme", "CREATE TABLE t(a)", "INSERT INTO t VALUES (1)")
		f.unaware = true
		f.expectFailed("acme")
		f.unaware = false
		f.check(f.mirrorOnce())
		f.expect("SELECT a FROM t", "1")
	})
}

func TestOneTenantsColumnsTakeNoRoomInTheOthersRows(t *testing.T) {
	withFleet(t, func(f *fleet) {
		f.exec("acme", "CREATE TABLE t(cents INT)", numbers+"INSERT INTO t SELECT i FROM n LIMIT 10000")
		f.check(f.mirrorOnce())
		f.exec("wide", "CREATE TABLE t(cents TEXT, "+columnsNamed("c", 1100)+")")
		f.check(f.mirrorOnce())
		for _, sql := range []string{
			"ALTER TABLE t ADD r REAL", "ALTER TABLE t DROP r", "ALTER TABLE t ADD r TEXT",
			"DROP TABLE t; CREATE TABLE T(" + columnsNamed("d", 1100) + ")", "INSERT INTO T(d1099) VALUES (7)",
		} {
			f.exec("wide", strings.Split(sql, "; ")...)
			f.check(f.mirrorOnce())
		}
		f.expect("SELECT count(d1099) || ' ' || sum(cents) FROM t", "1 50005000")
		f.expect("SELECT page_count < 200 FROM pragma_page_count", "1")
		f.delete("wide")
		f.check(f.mirrorOnce())
		f.expect("SELECT group_concat(name) || (SELECT count(*) FROM t WHERE cents = '7') FROM pragma_table_info('t')", "_database,_key,cents1")
		f.expect("PRAGMA integrity_check", "ok")
	})
}

func TestATableThatCouldNotBeGivenItsTypesIsTriedAgain(t *testing.T) {
	withFleet(t, func(f *fleet) {
		f.exec("acme", "CREATE TABLE t(a COLLATE NOCASE)", "INSERT INTO t VALUES ('a'), ('A')", "CREATE TABLE u(a TEXT)", "INSERT INTO u VALUES (1)")
		f.exec("bolt", "CREATE TABLE t(a)", "CREATE TABLE u(a)")
		f.check(f.mirrorOnce())
		f.expect("CREATE UNIQUE INDEX obstacle ON t(a)", "")
		if f.delete("bolt"); f.mirrorOnce() == nil {
			t.Error("with Once it has succeeded")
		}
		f.expect("SELECT count(*) FROM u WHERE a = 1", "1")
		defer f.start(f.mirror)()
		time.Sleep(time.Second)
		f.expect("DROP INDEX obstacle", "")
		time.Sleep(2 * tidyRetry)
		f.expect("SELECT count(*) FROM t WHERE a = 'a'", "2")
	})
}

func TestAPageOfMigrationsCopiesATableOnce(t *testing.T) {
	withFleet(t, func(f *fleet) {
		f.exec("acme", "CREATE TABLE t("+strings.ReplaceAll(columnsNamed("c", 30), ",", " REAL,")+" REAL)", numbers+"INSERT INTO t(c0) SELECT i FROM n LIMIT 200")
		f.exec("other", "CREATE TABLE t(id)")
		f.check(f.mirrorOnce())
		before := f.ask("PRAGMA schema_version")
		for i := range 30 {
			f.exec("other", fmt.Sprint("ALTER TABLE t ADD c", i, " TEXT"))
		}
		f.check(f.mirrorOnce())
		f.expect("SELECT schema_version - "+before+" < 10 FROM pragma_schema_version", "1")
		f.expect("SELECT quote(max(c0)) FROM t", "200.0")
	})
}

func TestOnlyTheIndexesOnARetypedColumnAreRebuilt(t *testing.T) {
	present := []column{parseColumn(`"a" "INT"`), parseColumn(`"b" "INT"`), parseColumn("twice AS (2 * once)"), parseColumn("once AS (A)")}
	columns := slices.Clone(present)
	columns[0].Declared = ""
	names := affected(present, columns)
	if !namesAny("CREATE INDEX i ON t(twice)", names) || !namesAny(`CREATE INDEX i ON t(b) WHERE "A" = '1'`, names) || namesAny("CREATE INDEX i ON t(b)", names) {
		t.Errorf("the columns %q are affected", names)
	}
}
