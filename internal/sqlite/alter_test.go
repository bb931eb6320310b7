package sqlite

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/sqlite/result"
)

// ask runs a script, and returns its rows as SQL would write them, up to the code of any error.
func ask(c *Conn, sql string) string {
	var out []string
	for script := NewScript([]byte(sql)); script.More(); {
		s, err := c.PrepareNext(&script)
		if err == nil {
			more, first := s.Start(nil)
			err = s.drain(more, first, func(row *Stmt) {
				for i := range row.ColumnCount() {
					v := row.Column(i)
					out = append(out, [...]string{
						Null: "NULL", Integer: fmt.Sprint(v.Int),
						Float: fmt.Sprintf("%.1f", v.Float),
						Text:  "'" + string(v.Bytes) + "'", Blob: fmt.Sprintf("x'%x'", v.Bytes),
					}[v.Type])
				}
			})
			s.Release()
		}
		if err != nil {
			out = append(out, err.(*Error).Code)
			break
		}
	}
	return strings.Join(out, " ")
}

func expect(t *testing.T, c *Conn, sql, want string) {
	t.Helper()
	needModulesOf(t, sql)
	if got := ask(c, sql); got != want {
		t.Errorf("%s\n\tgot %q, want %q", sql, got, want)
	}
}

const (
	alterA    = "ALTER TABLE t ALTER COLUMN a TO "
	integrity = "PRAGMA integrity_check"
)

func TestAlterColumn(t *testing.T) {
	for _, c := range []struct{ table, then, want string }{
		{"t(a); INSERT INTO t VALUES (1)",
			alterA + "a NOT NULL DEFAULT 2; INSERT INTO t DEFAULT VALUES; SELECT * FROM t;" +
				"INSERT INTO t VALUES (NULL)", "1 2 SQLITE_CONSTRAINT"},
		{"t(a NOT NULL CHECK (a < 5))", alterA + "a; INSERT INTO t VALUES (NULL), (9)", ""},
		{`"t ""1"([b,] DEFAULT ',)' /* ( */, 'a''' DECIMAL(8, 2) -- ,` + "\n, UNIQUE ([b,]))",
			`alter table main.'T "1' alter "A'" to "a'" TEXT -- all` + "\n;" +
				"SELECT sql FROM sqlite_schema LIMIT 1",
			`'CREATE TABLE "t ""1"([b,] DEFAULT ',)' /* ( */, "a'" TEXT -- ,` +
				"\n, UNIQUE ([b,]))'"},

		// Rows that are older than the column keep their value.
		{"t(b); INSERT INTO t VALUES (0); ALTER TABLE t ADD a DEFAULT 1; CREATE INDEX i ON t(a)",
			alterA + "a DEFAULT 2; SELECT a FROM t NOT INDEXED", "1"},
		// Values are converted as they would be on their way into the new column.
		{"t(a TEXT UNIQUE); INSERT INTO t VALUES ('10'), ('9'), ('x')",
			alterA + "a INT UNIQUE; SELECT a FROM t ORDER BY a", "9 10 'x'"},
		{"t(a REAL, b AS (typeof(a)) STORED); INSERT INTO t VALUES (1);" +
			"CREATE INDEX i ON t(a || '')",
			alterA + "a TEXT; SELECT * FROM t", "'1.0' 'text'"},
		{"t(a TEXT PRIMARY KEY, b UNIQUE) WITHOUT ROWID; INSERT INTO t VALUES ('10', 1)",
			alterA + "a TEXT PRIMARY KEY DEFAULT 'x';" + alterA + "a INT PRIMARY KEY",
			"SQLITE_ERROR"},
		{"t(a); INSERT INTO t VALUES ('B'), ('a'); CREATE INDEX i ON t(a)",
			alterA + "a COLLATE NOCASE; SELECT a FROM t ORDER BY a", "'a' 'B'"},

		// Nothing else happens to any row, and the session does not notice.
		{`t(id INTEGER PRIMARY KEY AUTOINCREMENT, a INT UNIQUE CHECK (a > 0));
			CREATE TABLE u(a REFERENCES t(a) ON UPDATE SET NULL ON DELETE CASCADE);
			CREATE TRIGGER g AFTER UPDATE ON t BEGIN DELETE FROM u; END;
			INSERT INTO t VALUES (7, 1); INSERT INTO u VALUES (1), (1)`,
			alterA + "a TEXT UNIQUE; SELECT *, changes(), total_changes() FROM t, u LIMIT 1;" +
				"UPDATE t SET id = 8; SELECT count(*) FROM u; PRAGMA foreign_keys",
			"7 '1' 1 2 3 0 1"},
		{"t(a); CREATE TABLE p(id INTEGER PRIMARY KEY)",
			alterA + "a REFERENCES p(id); INSERT INTO t VALUES (1)", "SQLITE_CONSTRAINT"},
		{"t(a)", "BEGIN;" + alterA + "a NOT NULL; ROLLBACK; INSERT INTO t VALUES (NULL)", ""},
		{"t(a); CREATE VIRTUAL TABLE d USING fts5(b)", "BEGIN; INSERT INTO d VALUES ('x');" +
			alterA + "a INT; INSERT INTO d VALUES ('x'); COMMIT; SELECT count(*) FROM d('x')", "2"},
		{"t(a); INSERT INTO t VALUES (1)", "ALTER TABLE t ALTER COLUMN a SET NOT NULL", ""},
	} {
		file := new(memFile)
		conn := open(t, file)
		expect(t, conn, "CREATE TABLE "+c.table, "")
		expect(t, conn, c.then, c.want)
		expect(t, open(t, file), integrity, "'ok'")
	}
}

func TestARefusedAlterColumnChangesNothing(t *testing.T) {
	c := open(t, new(memFile))
	expect(t, c, `CREATE TABLE t(id INTEGER PRIMARY KEY AUTOINCREMENT, a, g AS (a),
			u TEXT UNIQUE ON CONFLICT REPLACE);
		INSERT INTO t(a, u) VALUES (NULL, '1'), (9, '01');
		CREATE TABLE s(a TEXT) STRICT; INSERT INTO s VALUES ('x');
		CREATE VIEW v AS SELECT 1 AS a; CREATE VIRTUAL TABLE d USING fts4(a)`, "")
	const state = "SELECT * FROM t; SELECT sql FROM sqlite_schema; PRAGMA table_xinfo(t);" +
		"PRAGMA foreign_keys; PRAGMA ignore_check_constraints"
	before := ask(c, state)
	for want, statements := range map[string][]string{
		"SQLITE_CONSTRAINT": {
			"t ALTER a TO a NOT NULL DEFAULT 1", "t ALTER a TO a TEXT CHECK (t.a < '5')",
			"t ALTER a TO a REFERENCES t", "t ALTER u TO u INT UNIQUE ON CONFLICT REPLACE",
			"s ALTER a TO a INT",
		},
		"SQLITE_ERROR": {
			"t ALTER a TO b", "t ALTER b TO b", "x ALTER a TO a", "v ALTER a TO a",
			"d ALTER a TO a",
			"d_content ALTER c0a TO c0a", "sqlite_sequence ALTER seq TO seq INT",
			"t ALTER a TO a UNIQUE", "t ALTER u TO u TEXT", "t ALTER u TO u COLLATE NOCASE UNIQUE",
			"t ALTER id TO id INTEGER", "t ALTER id TO id INTEGER PRIMARY KEY",
			"t ALTER a TO a AS (1)", "t ALTER g TO g", "t ALTER a TO a, b", "t ALTER a TO",
			"t ALTER a TO a) --", "t ALTER a TO a CHECK (", "t ALTER a TO a DEFAULT '",
			"t ALTER u TO CHECK (1)", "t ALTER a TO a CHECK (nothing_known(a))",
			"t ALTER a TO a CHECK ((SELECT 1))", "t ALTER a TO a COLLATE unknown",
		},
		"SQLITE_AUTH": {
			"libsql_flotilla_keys ALTER at TO at", "t ALTER a TO a REFERENCES libsql_flotilla_keys",
		},
	} {
		for _, sql := range statements {
			expect(t, c, "ALTER TABLE "+sql, want)
			expect(t, c, state, before)
			expect(t, c, "BEGIN; INSERT INTO s VALUES ('y'); ALTER TABLE "+sql, want)
			expect(t, c, state, before)
			expect(t, c, "SELECT count(*) FROM s; ROLLBACK", "2")
		}
	}
	expect(t, c, "UPDATE sqlite_schema SET sql = ''", "SQLITE_ERROR")
	c.SetAccess(ReadOnly)
	expect(t, c, alterA+"a INT", "SQLITE_READONLY")
}

// A column that is altered must end up as if its values had been copied to a new table.
func TestAlterColumnAgreesWithACopy(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	pick := func(from ...string) string { return from[rng.IntN(len(from))] }
	definition := func() string {
		return "a " + pick("", "INT", "TEXT", "REAL", "NUMERIC", "BLOB") +
			pick("", " COLLATE NOCASE") + pick("", " DEFAULT 1", " DEFAULT '2.0'")
	}
	for range 150 {
		c, first, second := open(t, new(memFile)), definition(), definition()
		index := pick("(a)", "(typeof(a))", "(id) WHERE a > 1", "(id) WHERE a = 'b'")
		expect(t, c, "CREATE TABLE t(id PRIMARY KEY)"+pick("", " WITHOUT ROWID")+`;
			INSERT INTO t VALUES (0); ALTER TABLE t ADD `+first+`;
			INSERT INTO t VALUES (1, 1), (2, 2.0), (3, '03'), (4, 'a'), (5, 'B'),
				(6, x'31'), (7, 1.5);
			CREATE INDEX i ON t`+index+`;
			CREATE TABLE copy(id, `+second+"); INSERT INTO copy SELECT * FROM t", "")
		expect(t, c, alterA+second+";"+integrity+"; SELECT * FROM t ORDER BY a, id",
			ask(c, integrity+"; SELECT * FROM copy ORDER BY a, id"))
	}
}

func TestDropTableNeverCascades(t *testing.T) {
	const drop, left = "DROP TABLE p", "SELECT count(p) FROM c"
	for _, action := range []string{"CASCADE", "SET NULL"} {
		for _, c := range []struct{ sql, want, left string }{
			{drop, "SQLITE_CONSTRAINT", "1"},
			{"BEGIN; PRAGMA foreign_keys = OFF;" + drop, "SQLITE_CONSTRAINT", "1"},
			{"PRAGMA foreign_keys = OFF;" + drop, "", "1"},
			{"PRAGMA foreign_keys = ON;" + drop, "SQLITE_CONSTRAINT", "1"},
			{"DELETE FROM c;" + drop, "", "0"},
			{"EXPLAIN QUERY PLAN DROP TABLE c", "", "1"},
			{"CREATE TABLE __new_p(id);" + drop, "SQLITE_CONSTRAINT", "1"},
			{"CREATE TABLE __new_p(id PRIMARY KEY); INSERT INTO __new_p VALUES (1);" + drop + "; PRAGMA foreign_keys", "1", "1"},
		} {
			conn := open(t, new(memFile))
			expect(t, conn, `
				CREATE TABLE p(id INTEGER PRIMARY KEY, up REFERENCES p ON DELETE CASCADE);
				CREATE TABLE c(p REFERENCES "P" ON DELETE `+action+`);
				INSERT INTO p VALUES (1, 1); INSERT INTO c VALUES (1)`, "")
			expect(t, conn, c.sql, c.want)
			expect(t, conn, left, c.left)
		}
	}
}

func TestAnUnclosedQuoteInAlterColumnIsASyntaxError(t *testing.T) {
	c := open(t, new(memFile))
	expect(t, c, `CREATE TABLE t([a] [text], [debit] [int], [credit] [int] /* ' */ /* " */);
		INSERT INTO t VALUES ('rent', 100, 7)`, "")
	for _, definition := range []string{"[a] [text", "a DEFAULT '", `a "`, "a CHECK ($x("} {
		err, _ := c.Query(alterA+definition, nil, nil).(*Error)
		if err == nil || err.Code != result.CodeError {
			t.Errorf("%s: %v", definition, err)
		}
		expect(t, c, "SELECT a, debit, credit FROM t", "'rent' 100 7")
	}
}

func TestAlterColumnReadsTclParametersAsSQLiteDoes(t *testing.T) {
	expect(t, open(t, new(memFile)), `CREATE TABLE t(b CHECK ($x(') IN () OR 1), a);
		INSERT INTO t VALUES (1, 2);`+alterA+"a TEXT; SELECT * FROM t", "1 '2'")
}

func TestAlterColumnBreaksNoConstraintElsewhere(t *testing.T) {
	for schema, definition := range map[string]string{
		"t(a TEXT, CHECK (length(a) = 4)); INSERT INTO t VALUES ('0070')":      "a INT",
		"t(a TEXT, b TEXT CHECK (b >= a)); INSERT INTO t VALUES ('10', '9')":   "a INT",
		"t(a TEXT, b NOT NULL AS (nullif(a, 7))); INSERT INTO t VALUES ('07')": "a INT",
		"t(a ANY) STRICT; INSERT INTO t VALUES (1)":                            "a BLOB",
		`t(a TEXT COLLATE NOCASE); CREATE UNIQUE INDEX i ON t(a); CREATE TABLE u(a REFERENCES t(a));
			INSERT INTO t VALUES ('Ann'); INSERT INTO u VALUES ('ann')`: "a TEXT",
		`t(a REAL UNIQUE); CREATE TABLE u(a INT REFERENCES t(a));
			INSERT INTO t VALUES (7); INSERT INTO u VALUES (7)`: "a TEXT UNIQUE",
		`t(a TEXT, b AS (a || '') REFERENCES u); CREATE TABLE u(a PRIMARY KEY);
			INSERT INTO u VALUES ('07'); INSERT INTO t VALUES ('07')`: "a INT",
	} {
		c := open(t, new(memFile))
		expect(t, c, "CREATE TABLE "+schema, "")
		expect(t, c, alterA+definition, "SQLITE_CONSTRAINT")
		expect(t, c, integrity+"; PRAGMA foreign_key_check", "'ok'")
	}
}

func TestAlterColumnKeepsFullTextIndexesCurrent(t *testing.T) {
	for _, index := range []string{
		"fts5(a, content=t)", "fts5(a, c='v', content_rowid=id)", `FTS4(a, content="t")`,
	} {
		c := open(t, new(memFile))
		expect(t, c, `CREATE TABLE t(a TEXT); INSERT INTO t VALUES ('007');
			CREATE VIEW v AS SELECT rowid AS id, a FROM t;
			CREATE VIRTUAL TABLE s USING `+index+`; INSERT INTO s(s) VALUES ('rebuild');
			CREATE VIRTUAL TABLE bare USING fts4(a, content='');
			CREATE VIRTUAL TABLE lost USING fts5(a, content=gone);
			CREATE TABLE u(a); INSERT INTO u VALUES ('not indexed');
			CREATE VIRTUAL TABLE other USING fts5(a, content=u)`, "")
		const search = `SELECT count(*) FROM s WHERE s MATCH '007';
			SELECT count(*) FROM s WHERE s MATCH '7'; SELECT count(*) FROM other('indexed')`
		expect(t, c, "BEGIN;"+alterA+"a INT; ROLLBACK;"+search, "1 0 0")
		expect(t, c, alterA+"a INT;"+search, "0 1 0")
	}
}

// Its triggers would later have it delete words that it never had, and it would keep the real ones.
func TestAlterColumnLeavesNoContentlessIndexBehind(t *testing.T) {
	for _, index := range []string{
		"fts5(a, content='')", `fts5(a, c = "")`, "fts5(a, content=)", "FTS4(a, content='')",
	} {
		c := open(t, new(memFile))
		expect(t, c, `CREATE TABLE t(a TEXT, b TEXT); CREATE VIRTUAL TABLE s USING `+index+`;
			CREATE TRIGGER feed AFTER INSERT ON T BEGIN
				INSERT INTO "S"(rowid, a) VALUES (new.rowid, new.a); END;
			INSERT INTO t VALUES ('007', '7'); CREATE TABLE u(a TEXT); INSERT INTO u VALUES ('007')`, "")
		expect(t, c, alterA+"a INT", result.CodeConstraint)
		expect(t, c, "SELECT t.a FROM t, s ON t.rowid = s.rowid WHERE s MATCH '007'", "'007'")
		expect(t, c, "ALTER TABLE t ALTER b TO b INT; ALTER TABLE u ALTER a TO a INT", "")
		expect(t, c, "DROP TRIGGER feed;"+alterA+"a INT", "")
	}
}

func (c *choices) value() string {
	return c.of("1", "NULL", "'007'", "2.0", "'a'", "'A'", "'a '", "x'31'", "'1e2'", "json('[1]')",
		"1.5", "9007199254740993", "''", "'7'", "7", "-0.0", "1e999", "jsonb('1')", "0.1 + 0.2")
}

func (c *choices) expression() string {
	return c.of("a", "a || ''", "typeof(a)", "length(a)", "a > b", "a = 7", "a = 'a'", "a + 0",
		"json_array(a)", "json_quote(b)", `"z"`, "quote(a)", "CAST(a AS TEXT)", "a NOT NULL", "b",
		"a COLLATE NOCASE", "hex(a)", "json_object('k', a) ->> 'k'", "a IN (1, '7')", "$x(') IN ()",
		"a = b COLLATE unknown", "(a, b)", "RAISE(IGNORE)", "a IS TRUE", "max(a, b)", "a -> '$'")
}

func (c *choices) definition(name string) string {
	sql := name + " " + c.of("", "INT", "TEXT", "REAL", "NUMERIC", "BLOB", "ANY", `""`, "ınt",
		"[text]", "DECIMAL(8, 2)", "INTEGER", "TEXT")
	for range 2 {
		sql += " " + c.of("", "", "", "", "NOT NULL", "COLLATE NOCASE", "COLLATE RTRIM", "UNIQUE",
			"DEFAULT "+c.of("1", "'07'", "2.0", "NULL", "true", "word"), "REFERENCES p",
			"CHECK ("+c.expression()+")", "/* , ) */", "-- ' [\n")
	}
	return sql
}

// FuzzAlterColumn builds a table at random and alters it. Whatever it comes to must be fit for
// import, and whatever ALTER COLUMN commits must be sound and like a copy.
func FuzzAlterColumn(f *testing.F) {
	addChoices(f, 400, "")
	f.Fuzz(func(t *testing.T, seed []byte, noise string) {
		file, choose := new(memFile), (*choices)(&seed)
		c := open(t, file)
		c.StartClock(time.Minute)
		options := choose.of("", "", "", " WITHOUT ROWID", " STRICT")
		script := []string{
			"CREATE TABLE p(id PRIMARY KEY); INSERT INTO p VALUES (1), (7), ('007'), ('a')",
			"CREATE TABLE t(id INT PRIMARY KEY, " + choose.definition("[b]") + ")" + options,
			"INSERT INTO t VALUES (0, 1)",
			"ALTER TABLE t ADD " + choose.definition("a"),
			"ALTER TABLE t ADD " + choose.of("z TEXT", "g ANY AS ("+choose.expression()+")"),
			choose.of("CREATE INDEX i ON t(a)", "CREATE UNIQUE INDEX i ON t(a)",
				"CREATE INDEX i ON t(g)", "CREATE INDEX i ON t("+choose.expression()+")",
				"CREATE INDEX i ON t(b) WHERE "+choose.expression()),
			"CREATE TABLE w(a, b " + choose.of("", "REAL") + ", c CHECK (" + choose.expression() + "))",
		}
		for id := range 3 {
			script = append(script, fmt.Sprintf("INSERT INTO t(id, a, b) VALUES (%d, %s, %s)",
				id+1, choose.value(), choose.value()))
		}
		script = append(script,
			"CREATE TABLE u(a REFERENCES t(a)); INSERT INTO u SELECT upper(a) FROM t")
		for _, sql := range script {
			ask(c, sql)
		}
		verify := func() {
			if err := Verify(file, Options{MemoryLimit: 64 << 20}, time.Minute); err != nil {
				t.Fatalf("%v\n%s", err, strings.Join(script, ";\n"))
			}
		}
		verify()

		const others = `SELECT id, b FROM t NOT INDEXED ORDER BY id;
			SELECT * FROM pragma_table_xinfo('t') WHERE name <> 'a';`
		const orphans = "PRAGMA foreign_key_check"
		definition := choose.definition("a") + noise
		script = append(script, alterA+definition)
		copied := ask(c, "CREATE TABLE copy(id INT PRIMARY KEY, b ANY, "+definition+"\n)"+options+
			"; INSERT INTO copy SELECT id, b, a FROM t NOT INDEXED") == "" && noise == ""
		before, hadOrphans := ask(c, others), ask(c, orphans) != ""
		err := c.Query(alterA+definition, nil, nil)
		verify()
		same := func(got, want string) {
			if t.Helper(); got != want {
				t.Fatalf("got %s, want %s\n%s", got, want, strings.Join(script, ";\n"))
			}
		}
		fresh := open(t, file)
		if same(ask(fresh, others), before); err != nil {
			return
		}
		same(ask(fresh, integrity+"(t)"), "'ok'")
		if !hadOrphans {
			same(ask(fresh, orphans), "")
		}
		if copied {
			same(ask(fresh, "SELECT quote(a) FROM t NOT INDEXED ORDER BY id"),
				ask(fresh, "SELECT quote(a) FROM copy ORDER BY id"))
		}
	})
}

// The rows of a table that refers to itself act on each other as they are deleted.
func TestDropTableReachesNoOtherTableByADetour(t *testing.T) {
	const tree = "CREATE TABLE p(id INTEGER PRIMARY KEY, up UNIQUE REFERENCES p ON DELETE "
	const rows = "; INSERT INTO p VALUES (1, NULL), (2, 1); CREATE TABLE c"
	for schema, want := range map[string]string{
		tree + "CASCADE)" + rows + "(p); CREATE TRIGGER g DELETE ON p BEGIN DELETE FROM c; END":  "",
		tree + "SET NULL)" + rows + "(p); CREATE TRIGGER g UPDATE ON p BEGIN DELETE FROM c; END": "",

		tree + "SET NULL)" + rows + "(p REFERENCES p(up) ON UPDATE CASCADE)": result.CodeConstraint,
		`CREATE VIRTUAL TABLE p USING fts5(a); INSERT INTO p VALUES ('x');
			CREATE TABLE c(p REFERENCES p_content ON DELETE CASCADE)`: result.CodeConstraint,
	} {
		c := open(t, new(memFile))
		expect(t, c, schema+"; INSERT INTO c VALUES (1)", "")
		expect(t, c, "DROP TABLE p", want)
		expect(t, c, "SELECT * FROM c; SELECT name FROM sqlite_schema WHERE name = 'g'", "1")
		expect(t, c, `CREATE TRIGGER h INSERT ON c BEGIN DELETE FROM c; END;
			INSERT INTO c VALUES (NULL); SELECT * FROM c; DROP TABLE IF EXISTS p`, "NULL")
	}
}

// Any UPDATE computes a stored column anew, and json_array no longer knows what was JSON.
func TestAlterColumnChangesNoUnrelatedStoredColumn(t *testing.T) {
	c := open(t, new(memFile))
	expect(t, c, `CREATE TABLE t(a, j, g AS (json_array(j)) STORED);
		INSERT INTO t VALUES (1, json('[1]'))`, "")
	expect(t, c, alterA+"a DEFAULT 3", result.CodeConstraint)
	expect(t, c, "PRAGMA foreign_keys = OFF;"+alterA+"a TEXT", result.CodeConstraint)
	expect(t, c, "SELECT g FROM t", "'[[1]]'")
	expect(t, c, "UPDATE t SET j = j;"+alterA+"a TEXT DEFAULT 3; SELECT a FROM t", "'1'")
}

// SQLite takes, or took, each of these, and is then left with a file that fails its own check.
func TestADefinitionLeavesTheFileSound(t *testing.T) {
	for sql, want := range map[string]string{
		`CREATE INDEX i ON t("z"); ALTER TABLE t ADD z DEFAULT 3; SELECT a FROM t WHERE z = 3`: "1 2",

		`CREATE INDEX i ON t(a) WHERE a = "z"; ALTER TABLE t ADD z DEFAULT 2`:                "",
		`CREATE INDEX i ON t(a = true); ALTER TABLE t ADD "true"`:                            "",
		`ALTER TABLE t ADD g AS ("z"); CREATE INDEX i ON t(g); ALTER TABLE t ADD Z`:          "",
		`ALTER TABLE t ADD "true"; CREATE INDEX i ON t(a = true); ALTER TABLE t DROP "true"`: "",
		`CREATE UNIQUE INDEX i ON t(a = "z" OR a = 1); ALTER TABLE t ADD z DEFAULT 2`:        result.CodeConstraint,

		`CREATE INDEX i ON t(true); ALTER TABLE t RENAME a TO "true"`:     "",
		`CREATE INDEX i ON t(a + 1); ALTER TABLE t RENAME TO u`:           "",
		`CREATE INDEX i ON t(a, "z"); BEGIN; ALTER TABLE t ADD z; COMMIT`: "",
		"ALTER TABLE t ADD z NOT NULL DEFAULT (-NULL)":                    result.CodeError,
		"DELETE FROM t; ALTER TABLE t ADD z NOT NULL DEFAULT (-NULL)":     "",
		"CREATE INDEX i ON s_docsize(sz); INSERT INTO s VALUES ('y')":     result.CodeError,

		"CREATE UNIQUE INDEX i ON s_docsize(sz); INSERT INTO s VALUES ('y')": result.CodeError,
	} {
		file := new(memFile)
		c := openLenient(t, file)
		expect(t, c, `CREATE TABLE t(a); INSERT INTO t VALUES (1), (2);
			CREATE VIRTUAL TABLE s USING fts5(a); INSERT INTO s VALUES ('x')`, "")
		expect(t, c, sql, want)
		expect(t, open(t, file), integrity, "'ok'")
		if err := Verify(file, Options{MemoryLimit: 64 << 20}, time.Minute); err != nil {
			t.Errorf("%s: %v", sql, err)
		}
	}
}

func TestAlterTableLeavesATableThatCanBeVacuumed(t *testing.T) {
	for sql, want := range map[string]string{
		"PRAGMA ignore_check_constraints = ON; ALTER TABLE t ADD d CHECK (nosuch(d))":  result.CodeError,
		"PRAGMA ignore_check_constraints = ON; ALTER TABLE t ADD d CHECK (d NOT NULL)": "",
		"ALTER TABLE t ADD d AS (nosuch(a))":                                           result.CodeError,
		"ALTER TABLE t ADD d AS (d)":                                                   result.CodeError,
		"ALTER TABLE t ADD d AS (abs(a))":                                              "",

		`ALTER TABLE t ADD g AS (iif(a, true, false)); ALTER TABLE t RENAME g TO "true"`: result.CodeError,
		`ALTER TABLE t ADD g AS (iif(a, true, false)); ALTER TABLE t RENAME g TO paid`:   "",

		`ALTER TABLE t ADD g AS ("z") NOT NULL; ALTER TABLE t ADD z`:           result.CodeError,
		`ALTER TABLE t ADD g AS ("z") NOT NULL; ALTER TABLE t ADD z DEFAULT 1`: "",
	} {
		c := openLenient(t, new(memFile), "CREATE TABLE t(a)", "INSERT INTO t VALUES (1)")
		expect(t, c, sql, want)
		expect(t, c, "VACUUM", "")
		expect(t, c, integrity, "'ok'")
	}

	// An imported table may call its application's functions, and must not be frozen for that.
	file := new(memFile)
	open(t, file, "CREATE TABLE t(a CHECK (length(a)))")
	file = &memFile{data: bytes.Replace(file.data, []byte("length"), []byte("nosuch"), 1)}
	expect(t, open(t, file), "ALTER TABLE t ADD b", "")
}

func TestAlterColumnDefersNoOtherColumnsKey(t *testing.T) {
	const deferred = " DEFERRABLE INITIALLY DEFERRED"
	c := open(t, new(memFile))
	expect(t, c, "CREATE TABLE p(id PRIMARY KEY); CREATE TABLE t(b REFERENCES p, a)", "")
	expect(t, c, alterA+"a NOT NULL"+deferred, result.CodeError)
	expect(t, c, alterA+"a REFERENCES p"+deferred, "")
	expect(t, c, "BEGIN; INSERT INTO t(a) VALUES (1)", "")
	expect(t, c, "INSERT INTO t(b) VALUES (1)", result.CodeConstraint)
}

// ORMs give every key ON UPDATE CASCADE, and a table that refers to itself ON DELETE SET NULL.
func TestDropTableGoesAheadIfNoKeyOfAChildCanChange(t *testing.T) {
	const id, up = "id INTEGER PRIMARY KEY", ", up UNIQUE REFERENCES p ON DELETE SET NULL"
	for tables, want := range map[[2]string]string{
		{id + up + " ON UPDATE CASCADE", "p"}:           "1",
		{id + up, "p(ID)"}:                              "1",
		{id + up, "p(UP)"}:                              result.CodeConstraint,
		{id + up + ", g AS (up) STORED UNIQUE", "p(g)"}: result.CodeConstraint,
		{"id UNIQUE, up PRIMARY KEY REFERENCES p(id) ON DELETE SET NULL", "p"}:        result.CodeConstraint,
		{id + up + ", g UNIQUE DEFAULT 1 REFERENCES p(up) ON UPDATE CASCADE", "p(g)"}: result.CodeConstraint,
	} {
		c := open(t, new(memFile))
		expect(t, c, "CREATE TABLE p("+tables[0]+"); INSERT INTO p(id, up) VALUES (1, 1);"+
			"CREATE TABLE c(p REFERENCES "+tables[1]+" ON UPDATE CASCADE); INSERT INTO c VALUES (1)", "")
		expect(t, c, "BEGIN; PRAGMA defer_foreign_keys = ON; DROP TABLE p; SELECT * FROM c", want)
	}
}
