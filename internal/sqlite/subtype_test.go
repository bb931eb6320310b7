package sqlite

import (
	"maps"
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/internal/sqlite/result"
	"github.com/flotilla-db/flotilla/internal/sqlite/schema"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"

	"github.com/flotilla-db/flotilla/test/knownbug"
)

func TestNoIndexSeesThatAColumnCameFromJSON(t *testing.T) {
	const refusal = "SQLITE_AUTH"
	const table = "CREATE TABLE t(a, b);"
	cases := map[string]string{
		"CREATE TABLE t(a, b, g AS (json_array(a)) UNIQUE)":                  refusal,
		"CREATE TABLE t(a, b, g AS (json_array(a)), h AS (g), UNIQUE(b, h))": refusal,
		"CREATE TABLE t(a, b, stored AS (json_array(a)) UNIQUE)":             refusal,
		"CREATE TABLE t(a, b, g AS (json_array(a) ) STORED UNIQUE)":          refusal,
		"CREATE TABLE t(a, b UNIQUE CHECK (json_array(a || '') > ''))":       "",
		"CREATE TABLE t(a, b UNIQUE, g AS (json_array(a)))":                  "",

		table + "ALTER TABLE t ADD g AS (json_quote(a)); CREATE INDEX i ON t(G)":    refusal,
		table + "CREATE INDEX i ON t(b) WHERE json_array(t.a) = '[[1]]'":            refusal,
		table + `CREATE INDEX i ON t("g"); ALTER TABLE t ADD g AS (json_array(a))`:  refusal,
		table + `CREATE INDEX i ON t(json_array("z")); ALTER TABLE t RENAME a TO z`: "",
		table + `CREATE INDEX i ON t(json_array("z")); ALTER TABLE t ADD z AS (a)`:  refusal,
		table + "ALTER TABLE t RENAME TO subtype; CREATE INDEX i ON subtype(a)":     "",

		table + "CREATE INDEX i ON t(b) WHERE json_array(t.'a') = '[[1]]'":                  refusal,
		table + "ALTER TABLE t ADD json AS (json_array(a)); CREATE INDEX i ON t(json(a))":   "",
		"CREATE TABLE t(a, b, g AS (json_array(a)), FOREIGN KEY(b) REFERENCES t UNIQUE(g))": refusal,
		"CREATE TABLE t(a, b JSON UNIQUE, json AS (json_array(a)))":                         "",
		"CREATE TABLE t(a, b, g AS (json_array(a)), CONSTRAINT c UNIQUE(g))":                refusal,
	}
	for want, expressions := range map[string][]string{
		refusal: {
			"json_array(a)", `"JSON_array"([A])`, "json_object('k', a)", "jsonb_array(1, +a)", "subtype(a)",
			"json_set('{}', '$.k', a)", "json_array((a) COLLATE NOCASE)", "json_array(CAST(a AS TEXT))",
			"json_array(CASE WHEN 1 THEN (a) END)", "json_array(max(a, ''))", "lower(json_quote(ifnull(a, 1)))",
			"json_array(ALL (a))", "json_array(DISTINCT (a))",
		},
		"": {
			"json_array(json(a))", "json_array(a || '')", "json_array('' || a)", "json_array(a + 0)",
			"json_object('a', lower(a))", "json_set(a, '$[0]', 2)", "json_array(a ->> 0)", "a -> 0",
			"json_extract(a, '$[0]')", "json_array(1) || max(a, b)",
		},
	} {
		for _, expression := range expressions {
			cases[table+"CREATE INDEX i ON t("+expression+")"] = want
		}
	}
	for sql, want := range cases {
		c := openLenient(t, new(memFile))
		expect(t, c, sql, want)
		ask(c, "INSERT INTO t VALUES (json('[1]'), 1)")
		if got := ask(c, integrity); got != "'ok'" {
			t.Errorf("%s: %s", sql, got)
		}
	}
}

func TestNoColumnIsNotNullOnlyWhileItsRowIsWritten(t *testing.T) {
	const refusal = "SQLITE_AUTH"
	const table, nested = "CREATE TABLE t(a);", " AS (json_object('k', a) ->> '$.k[0]')"
	for sql, want := range map[string]string{
		"CREATE TABLE t(a, g" + nested + " NOT NULL)":                                   refusal,
		"CREATE TABLE t(a, g NOT NULL" + nested + ")":                                   refusal,
		"CREATE TABLE t(a, g AS (json_array(a)), h AS (g ->> '$[0][0]') NOT NULL)":      refusal,
		"CREATE TABLE t(a, g AS (json_array(a)) NOT NULL, h AS (g -> 0 -> 0) NOT NULL)": refusal,
		table + "ALTER TABLE t ADD g" + nested + " NOT NULL":                            refusal,
		table + "ALTER TABLE t ADD g" + nested + "; ALTER TABLE t ALTER g SET NOT NULL": refusal,

		"CREATE TABLE t(a NOT NULL, g" + nested + ")":                               "",
		"CREATE TABLE t(a, g" + nested + " STORED NOT NULL)":                        "",
		"CREATE TABLE t(a, g" + nested + " STORED, h AS (g) NOT NULL)":              "",
		"CREATE TABLE t(a, g AS ((json_array(a))) NOT NULL)":                        "",
		"CREATE TABLE t(a, g AS ((json_array(a)) ->> '$[0][0]') NOT NULL)":          refusal,
		"CREATE TABLE t(a, g AS (json_object('k', json_array(a))) NOT NULL)":        "",
		"CREATE TABLE t(a, g AS (json_array(a) ->> 0 IS NOT NULL))":                 "",
		"CREATE TABLE t(a, g AS (json_object('k', json(a)) ->> '$.k[0]') NOT NULL)": "",
	} {
		c := open(t, new(memFile))
		expect(t, c, sql, want)
		ask(c, "INSERT INTO t VALUES (json('[1]'))")
		if got := ask(c, integrity); got != "'ok'" {
			t.Errorf("%s: %s", sql, got)
		}
	}
}

// Every UPDATE computes a stored column anew, but leaves its index alone unless it names a source.
func TestAnUpdateLeavesNoIndexOnAStoredColumnBehind(t *testing.T) {
	const refusal, index = "SQLITE_AUTH", "CREATE INDEX i ON t(g);"
	const row = "INSERT INTO t(a) VALUES (json('[1]'));"
	const quotes = `CREATE TABLE t(a, b, g AS (a = "z") STORED);` + row
	const through = `CREATE TABLE t(a, b, f AS (a = "z"), g AS (f) STORED);` + row + index
	for sql, want := range map[string]string{
		"CREATE TABLE t(a, b, g AS (json_array(a)) STORED);" + index:           refusal,
		"CREATE TABLE t(a, b, f AS (json_array(a)) STORED, g AS (f));" + index: refusal,
		"CREATE TABLE t(a, b, f AS (json_array(a)), g AS (f) STORED);" + index: refusal,
		"CREATE TABLE t(a, b, g AS (json_array(json(a))) STORED);" + index:     "",
		"CREATE TABLE t(a, b, g AS (a ->> 0) STORED);" + index:                 "",
		"CREATE TABLE t(a UNIQUE, b, g AS (json_array(a)) STORED)":             "",

		quotes + index + "ALTER TABLE t ADD z":                                                  result.CodeError,
		quotes + index + "ALTER TABLE t ADD y":                                                  "",
		quotes + "ALTER TABLE t ADD z;" + index:                                                 result.CodeError,
		through + "ALTER TABLE t ADD z":                                                         result.CodeError,
		through + "ALTER TABLE t RENAME b TO b; ALTER TABLE t ADD z":                            "",
		quotes + index + "ALTER TABLE t ADD y; ALTER TABLE t RENAME y TO z":                     "",
		quotes + index + "ALTER TABLE t RENAME b TO b; ALTER TABLE t ADD z":                     "",
		`CREATE TABLE t(a, b, c, g AS ("c") STORED);` + index + `ALTER TABLE t RENAME c TO "z"`: "",
	} {
		c := openLenient(t, new(memFile))
		expect(t, c, sql, want)
		ask(c, row)
		expect(t, c, "UPDATE t SET b = 1", "")
		if got := ask(c, integrity); got != "'ok'" {
			t.Errorf("%s: %s", sql, got)
		}
	}
}

// A later SQLite may have more of either kind.
func TestEveryFunctionThatSeesOrKeepsASubtypeIsKnown(t *testing.T) {
	needFullBuild(t)
	const seesFlag = 0x100000 // SQLITE_SUBTYPE
	c, functions := open(t, new(memFile), "CREATE TABLE t(a)"), map[string]bool{}
	err := c.Query("SELECT name, flags FROM pragma_function_list WHERE type = 's'", nil, func(row *Stmt) {
		functions[sqltext.Upper(row.Text(0))] = row.Column(1).Int&seesFlag != 0
	})
	if err != nil {
		t.Fatal(err)
	}
	sees := maps.Clone(functions)
	maps.DeleteFunc(sees, func(_ string, sees bool) bool { return !sees })
	if !maps.EqualFunc(sees, schema.SeesSubtypes, func(_, _ bool) bool { return true }) {
		t.Errorf("these see subtypes: %v", sees)
	}
	for name := range functions {
		for _, args := range []string{"a", "a, ''", "a, 0.5", "NULL, a", "1, a, a", "a, '', ''"} {
			sql := "CREATE INDEX i ON t(subtype(" + sqltext.Quoted(name) + "(" + args + "))); INSERT INTO t VALUES (json('[1]'))"
			ask(c, "BEGIN;"+sql)
			if got := ask(c, integrity); strings.Contains(got, "index") {
				t.Errorf("%s: %s", sql, got)
			}
			c.Rollback()
		}
	}
}

// An UPDATE of b would change g, and not look for its parent.
func TestNoForeignKeySeesThatAColumnCameFromJSON(t *testing.T) {
	const refusal, g = "SQLITE_AUTH", "g AS (json_array(a)) STORED"
	for sql, want := range map[string]string{
		"CREATE TABLE t(a, b, " + g + " REFERENCES p)":                                  refusal,
		"CREATE TABLE t(a, b, " + g + ", CHECK (1) FOREIGN KEY('g') REFERENCES p)":      refusal,
		"CREATE TABLE t(a, b, " + g + "); ALTER TABLE t ADD h AS (g) REFERENCES p":      refusal,
		"CREATE TABLE t(a, b, " + g + ", FOREIGN KEY(b) REFERENCES p(g))":               "",
		"CREATE TABLE t(a, b, g AS (json_array(json(a))) STORED REFERENCES p NOT NULL)": "",
	} {
		c := open(t, new(memFile), "CREATE TABLE p(g PRIMARY KEY)", "INSERT INTO p VALUES ('[[1]]')")
		expect(t, c, sql, want)
		ask(c, "INSERT INTO t(a) VALUES (json('[1]')); UPDATE t SET b = NULL")
		expect(t, c, "PRAGMA foreign_key_check", "")
	}
}

func TestNoCheckMaySeeASubtype(t *testing.T) {
	const check = "CHECK (json_object('doc', doc) ->> '$.doc.cents' IS NOT NULL)"
	c := open(t, new(memFile), "CREATE TABLE t (doc CHECK (json_valid(doc) AND json_array(json(doc)) NOT NULL))")
	for _, sql := range []string{
		"CREATE TABLE u (doc " + check + ")", "ALTER TABLE t ADD n " + check, "ALTER TABLE t ALTER COLUMN doc TO doc " + check,
		"CREATE TABLE v (doc, list AS (json_array(doc)), CHECK (list ->> '$[0].cents' NOT NULL))",
	} {
		if err := c.Query(sql, nil, nil); err == nil || !strings.Contains(err.Error(), "json(doc)") {
			t.Errorf("%s: %v", sql, err)
		}
	}
}

func TestAnOlderCheckPassesNoRowThatBreaksIt(t *testing.T) {
	const check, sound, broken = `CHECK (json_array(doc) ->> '$[0].cents' NOT NULL OR doc = "none")`, "'none'", `json('{"cents":5}')`
	for _, definition := range []string{
		"t (k UNIQUE, doc " + check + ")", "t (k UNIQUE, rowid, oid, _rowid_, doc " + check + ")",
		"t (v AS (1), doc, j DEFAULT x'', k TEXT, PRIMARY KEY (k, j), " + check + ") WITHOUT ROWID",
	} {
		for _, sql := range []string{
			"INSERT INTO t (k, doc) VALUES (2, ?)", "UPDATE t SET k = 3, doc = ? RETURNING k", "UPDATE t SET doc = ?",
			"INSERT OR FAIL INTO t (k, doc) VALUES (2, ?), (1, 'none')",
			"CREATE TABLE u (a); CREATE TRIGGER g AFTER INSERT ON u BEGIN REPLACE INTO t (k, doc) VALUES (1, ?); END; INSERT INTO u VALUES (1)",
			"WITH n (i) AS (VALUES (2) UNION ALL SELECT i + 1 FROM n WHERE i < 12000) INSERT INTO t (k, doc) " +
				"SELECT i % 11999, 'none' FROM n WHERE true ON CONFLICT DO UPDATE SET doc = ?",
		} {
			for _, doc := range []string{sound, broken} {
				c := open(t, new(memFile))
				if err := c.runAll("CREATE TABLE "+definition, "INSERT INTO t (k, doc) VALUES (1, 'none')"); err != nil {
					t.Fatal(err)
				}
				got := ask(c, strings.Replace(sql, "?", doc, 1))
				if err := c.Fault(); (err != nil) != (doc == broken) || err != nil && !strings.Contains(err.Error(), "CHECK constraint") {
					t.Errorf("%s; %s with %s: %s, %v", definition, sql, doc, got, err)
				}
			}
		}
	}
}

func TestAnOlderCheckFollowsARowToItsNewKey(t *testing.T) {
	const check = "CHECK (doc IS NULL OR json_array(doc) ->> '$[0].cents' NOT NULL)"
	const afterInsert, afterUpdate = "CREATE TRIGGER g AFTER INSERT ON t BEGIN ", "CREATE TRIGGER g AFTER UPDATE OF n ON t BEGIN "
	const insert, move = "INSERT INTO t (k, doc) VALUES (1, ?)", "UPDATE t SET k = k + 1000 WHERE k = new.k; "
	for _, options := range []string{"", "WITHOUT ROWID"} {
		for _, sql := range []string{
			afterInsert + move + "END;" + insert,
			afterInsert + move + "UPDATE t SET [K] = -5 WHERE k = 1001; END;" + insert,
			afterInsert + "UPDATE t SET n = 1 WHERE k = 1; END; CREATE TRIGGER h AFTER UPDATE OF n ON t BEGIN " + move + "END;" + insert,
			afterUpdate + move + "END;" + insert + ", (1, NULL) ON CONFLICT DO UPDATE SET n = 1",
			insert + ", (1, NULL) ON CONFLICT DO UPDATE SET k = 7",
			afterInsert + "UPDATE parent SET id = 9 WHERE id = 1; END;" + insert,
		} {
			for doc, broken := range map[string]bool{"NULL": false, `json('{"cents":5}')`: true} {
				c := open(t, new(memFile), "CREATE TABLE parent (id PRIMARY KEY)", "INSERT INTO parent VALUES (1), (7), (1001), (-5)")
				err := c.runAll("CREATE TABLE t (k INTEGER PRIMARY KEY REFERENCES parent ON UPDATE CASCADE, n, doc " + check + ") " + options)
				if err != nil {
					t.Fatal(err)
				}
				got := ask(c, "PRAGMA foreign_keys = ON;"+strings.Replace(sql, "?", doc, 1))
				if refused := c.Fault() != nil && strings.Contains(c.Fault().Error(), "CHECK constraint"); refused != broken || !broken && got != "" {
					t.Errorf("%s %s with %s: %s, %v", options, sql, doc, got, c.Fault())
				}
			}
		}
	}
}

func TestARowThatBreaksAnOlderCheckStopsNoOtherWrite(t *testing.T) {
	const check = "CHECK (doc IS NULL OR json_array(doc) ->> '$[0].cents' NOT NULL)"
	const many = "WITH s (i) AS (VALUES (-20000) UNION ALL SELECT i + 1 FROM s WHERE i < 20000) "
	for _, options := range []string{"", "WITHOUT ROWID"} {
		c := open(t, new(memFile))
		if err := c.runAll("CREATE TABLE t (k INTEGER PRIMARY KEY, n, doc "+check+") "+options, `INSERT INTO t VALUES (0, 0, json('{"cents":5}'))`); err != nil {
			t.Fatal(err)
		}
		if options == "" {
			expect(t, c, many+"INSERT INTO t (k) SELECT i FROM s WHERE i", "")
		}
		expect(t, c, "UPDATE t SET n = 1; UPDATE t SET k = 30000 WHERE k = 0; INSERT INTO t (k) VALUES (30000), (30001) ON CONFLICT DO UPDATE SET n = 2", "")
		expect(t, c, "SELECT n FROM t WHERE doc NOT NULL", "2")
		expect(t, c, "INSERT INTO t (k) VALUES (30002), (30000) ON CONFLICT DO UPDATE SET n = 3", "")
		if options == "" {
			expect(t, c, "INSERT INTO t (k) VALUES (30003), (30000) ON CONFLICT DO UPDATE SET k = 40000", "")
		}
	}
}

func TestARowThatBreaksAnOlderCheckStopsNoBulkWriteAroundIt(t *testing.T) {
	c := open(t, new(memFile))
	if err := c.runAll(`CREATE TABLE t (k INTEGER PRIMARY KEY, doc CHECK (doc IS NULL OR json_array(doc) ->> '$[0].cents' NOT NULL))`,
		`INSERT INTO t VALUES (30001, json('{"cents":5}'))`); err != nil {
		t.Fatal(err)
	}
	knownbug.Expect(t, "scattered-write-meets-a-row-that-breaks-its-check",
		c.Query("WITH s (i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM s LIMIT 20000) INSERT INTO t (k) SELECT 2 * i FROM s", nil, nil))
}

func TestAnOlderCheckIsTriedAgainAfterAnUpdateOfAnythingThatItReads(t *testing.T) {
	const sees, doc = "json_array(doc) ->> '$[0].cents' NOT NULL", `json('{"cents":5}')`
	for _, c := range [][2]string{
		{"CHECK (doc IS NULL OR " + sees + ")", "UPDATE t SET (n, [DOC]) = (2, " + doc + ")"},
		{"CHECK (doc IS NULL OR " + sees + ")", "CREATE TRIGGER g AFTER UPDATE OF n ON t BEGIN UPDATE t SET doc = " + doc + "; END; UPDATE t SET n = 2"},
		{"CHECK (doc IS NULL OR " + sees + ")", "INSERT INTO t (k, doc) VALUES (1, NULL), (2, " + doc + ") ON CONFLICT DO UPDATE SET n = 2"},
		{"a AS ( " + sees + "), b AS (a OR doc IS NULL), CHECK (b)", "UPDATE t SET doc = " + doc},
		{"a AS (" + sees + ") STORED, CHECK (a OR json_array(doc) = '[null]')", "INSERT INTO t (k, doc) VALUES (2, " + doc + "); UPDATE t SET n = 2"},
	} {
		conn := open(t, new(memFile))
		if err := conn.runAll("CREATE TABLE t (k INTEGER PRIMARY KEY, n, doc, "+c[0]+")", "INSERT INTO t (k) VALUES (1)"); err != nil {
			t.Fatal(err)
		}
		if got := ask(conn, c[1]); conn.Fault() == nil || !strings.Contains(conn.Fault().Error(), "CHECK constraint") {
			t.Errorf("%s; %s: %s, %v", c[0], c[1], got, conn.Fault())
		}
	}
}
