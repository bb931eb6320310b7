package independent

import (
	"slices"
	"strings"
)

// These texts reach what the twins' do not: virtual tables, which keep state in memory; every
// action of a foreign key; and changes of schema that alter what an unchanged text means.
const wideSchema = `
	CREATE TABLE #e (id INTEGER PRIMARY KEY, up REFERENCES #e ON DELETE SET NULL ON UPDATE CASCADE,
		p DEFAULT 1 REFERENCES #p ON DELETE SET DEFAULT, u REFERENCES #p (u) ON UPDATE RESTRICT);
	CREATE TABLE #g (id INTEGER PRIMARY KEY, a NOT NULL ON CONFLICT IGNORE,
		b TEXT COLLATE NOCASE UNIQUE ON CONFLICT REPLACE, c AS (a || b) STORED, j);
	CREATE UNIQUE INDEX #gi ON #g (a % 7) WHERE a > 9;
	CREATE TABLE #n (id INTEGER PRIMARY KEY, v);
	CREATE TABLE #y (id INTEGER PRIMARY KEY, a, b);
	CREATE VIRTUAL TABLE #f USING fts5 (body);
	CREATE VIRTUAL TABLE #h USING fts4 (body);
	CREATE VIRTUAL TABLE #b USING rtree (id, low, high);
	CREATE TRIGGER #vi INSTEAD OF INSERT ON #v BEGIN
		INSERT INTO #c (p, v) VALUES (new.p, new.n);
		INSERT INTO #f (body) VALUES ('w' || new.n);
	END;`

var (
	wideWrites = []string{
		"INSERT OR? INTO #e VALUES (?k, ?k, ?k, NULL)",
		"INSERT OR? INTO #e VALUES (?k, NULL, NULL, ?k)",
		"INSERT INTO #e (up, p) VALUES (?k, NULL)",
		"UPDATE OR? #e SET id = ?k WHERE id = ?k",
		"UPDATE #e SET p = ?k WHERE id = ?k",
		"DELETE FROM #e WHERE id = ?k OR id > 20",
		"REPLACE INTO #p VALUES (?k, ?k, 0)",
		"INSERT OR? INTO #g (a, b) VALUES (nullif(?k, 3), char(65 + ?k % 3 * 32, 65 + ?k))",
		"INSERT INTO #g (id, a) VALUES (?k, ?k) ON CONFLICT (id) DO NOTHING RETURNING c",
		"UPDATE #g SET j = jsonb_set(coalesce(j, '{}'), '$.k' || ?k, ?k) WHERE id = ?k",
		"UPDATE #g SET j = json_array(#p.n) FROM #p WHERE #p.id = #g.id",
		"DELETE FROM #g WHERE id > ?k",
		"WITH k(id) AS (VALUES (?k)) INSERT INTO #n SELECT id, changes() FROM k",
		"INSERT OR? INTO #n VALUES (?k, ?v)",
		"INSERT INTO #n VALUES (?k, ?v)",
		"INSERT INTO #n VALUES (?k, ?k) RETURNING abs(-9223372036854775807 - (id < 9))",
		"UPDATE #n SET v = ?k WHERE id = ?k",
		"UPDATE #n SET v = zeroblob(700 * ?k) WHERE id = ?k",
		"UPDATE #n SET id = ?k WHERE id = ?k",
		"DELETE FROM #n WHERE id = ?k",
		"DELETE FROM #n",
		"INSERT INTO #y (id, a) VALUES (?k, ?k)",
		"INSERT OR? INTO #y VALUES (?k, ?k, ?k) RETURNING *",
		"UPDATE #y SET a = ?k WHERE id = ?k",
		"DELETE FROM #y WHERE id > ?k",
		"INSERT INTO #v VALUES (?k, ?k)",
		"INSERT INTO #v VALUES (?k, ?k), (?k, ?k)",
		"INSERT OR? INTO #f (rowid, body) VALUES (?k, 'w' || ?k || ' w' || ?k)",
		"INSERT INTO #f (rowid, body) VALUES (?k, 'w' || ?k), (?k, 'w' || ?k)",
		"INSERT INTO #f (body) VALUES ('w' || ?k)",
		"UPDATE #f SET body = 'w' || ?k WHERE rowid = ?k",
		"DELETE FROM #f WHERE rowid = ?k OR rowid > 30",
		"INSERT INTO #f (#f) VALUES ('integrity-check')",
		"INSERT OR? INTO #h (rowid, body) VALUES (?k, 'w' || ?k || ' w' || ?k)",
		"DELETE FROM #h WHERE body MATCH 'w' || ?k",
		"INSERT OR? INTO #b VALUES (?k, ?k, 9 + ?k), (?k, 0, ?k)",
		"DELETE FROM #b WHERE low > ?k OR id = ?k",
	}
	wideReads = []string{
		"SELECT last_insert_rowid(), changes()",
		"SELECT * FROM #e ORDER BY 1",
		"SELECT * FROM #g ORDER BY 1",
		"SELECT id, length(v), substr(v, 1, 9) FROM #n ORDER BY 1",
		"SELECT * FROM #p ORDER BY 1",
		"SELECT * FROM #y ORDER BY 1",
		"SELECT * FROM #z ORDER BY 1",
		"SELECT * FROM #v ORDER BY 1",
		"SELECT count(*), sum(length(v)) FROM #c",
		"SELECT rowid, * FROM #f WHERE #f MATCH 'w' || ?k ORDER BY 1",
		"SELECT rowid, * FROM #f WHERE #f MATCH 'w1*' ORDER BY 1",
		"SELECT rowid, * FROM #h WHERE #h MATCH 'w1*' ORDER BY 1",
		"SELECT * FROM #b WHERE high > ?k ORDER BY 1",
		"SELECT name, sql FROM sqlite_schema WHERE name GLOB '#[nyz]*' ORDER BY 1",
		"SELECT * FROM pragma_foreign_key_check('#e') ORDER BY 2, 4",
		"SELECT * FROM pragma_foreign_keys, pragma_user_version",
		"PRAGMA table_xinfo(#y)",
		"EXPLAIN QUERY PLAN SELECT * FROM #y WHERE a = 1",
		"PRAGMA foreign_keys",
		"PRAGMA user_version",
		"PRAGMA integrity_check(#g)",
	}
	wideChanges = []string{
		"SAVEPOINT a", "SAVEPOINT b", "RELEASE a", "RELEASE b", "ROLLBACK TO a", "ROLLBACK TO b",
		"SAVEPOINT a", "ROLLBACK TO a", "savepoint \"A\"", "rollback transaction to savepoint [a]",
		"PRAGMA defer_foreign_keys = ON", "PRAGMA defer_foreign_keys = OFF",
		"PRAGMA defer_foreign_keys", "pragma main.\"Foreign_Keys\"(0)",
		"PRAGMA foreign_keys = OFF", "PRAGMA foreign_keys = ON", "PRAGMA foreign_keys = 'yes'",
		"PRAGMA user_version = 1", "PRAGMA user_version = 2", "REINDEX #gi",
		"DROP TABLE #y", "DROP TABLE IF EXISTS #z", "DROP VIEW IF EXISTS #z",
		"CREATE TABLE #y (id INTEGER PRIMARY KEY, a, b)",
		"CREATE TABLE #y (id INTEGER PRIMARY KEY, b, a REFERENCES #n)",
		"CREATE TABLE #y (id INTEGER PRIMARY KEY, a UNIQUE ON CONFLICT ROLLBACK, b)",
		`CREATE TABLE IF NOT EXISTS #y (id INTEGER PRIMARY KEY,
			a REFERENCES #n DEFERRABLE INITIALLY DEFERRED, b)`,
		"CREATE TABLE #z AS SELECT id, u FROM #p", "CREATE VIEW #z AS SELECT * FROM #y",
		"ALTER TABLE #y RENAME TO #z", "ALTER TABLE #z RENAME TO #y",
		"ALTER TABLE #y RENAME b TO c", "ALTER TABLE #y DROP c",
		"ALTER TABLE #y ADD b DEFAULT 5 CHECK (b < 15)",
		"CREATE UNIQUE INDEX #ya ON #y (a)", "DROP INDEX #ya",
		`CREATE TRIGGER #nt AFTER INSERT ON #n BEGIN
			UPDATE #g SET j = new.id; SELECT RAISE(ABORT, 'no') WHERE new.id % 2; END`,
		`CREATE TRIGGER #nt BEFORE UPDATE ON #n BEGIN
			DELETE FROM #g; SELECT RAISE(FAIL, 'no') WHERE old.id % 2; END`,
		"DROP TRIGGER #nt", "DROP TRIGGER IF EXISTS #nt",
	}
)

// wideTables uses FTS4 in place of FTS5 where the stock SQLite was built without that.
func (a author) wideTables() []request {
	schema := twinSchema + wideSchema
	probe := executes(statement{sql: "CREATE VIRTUAL TABLE f USING fts5 (x)"})
	if out, _ := runStock(":memory:", probe); strings.HasPrefix(out[0], "error") {
		schema = strings.Replace(schema, "fts5", "fts4", 1)
	}
	return []request{{"schema", []statement{a.fill(schema)}}}
}

// wide is a statement that begins or ends a transaction only by a savepoint or an error.
func (a author) wide() statement {
	from := pick(a, wideWrites, wideWrites, wideWrites, twinWrites, wideReads, wideChanges)
	if a.few != nil && a.IntN(8) > 0 {
		from = a.few
	}
	return a.fill(pick(a, from...))
}

// favourites are a few texts that an author repeats, so that a server keeps them prepared.
func (a author) favourites() (few []string) {
	for range 12 {
		text := pick(a, slices.Concat(wideWrites, twinWrites, wideReads, wideChanges)...)
		few = append(few, strings.Replace(text, "OR?", a.clause(), 1))
	}
	return few
}

func (a author) wideDump() (steps []statement) {
	for _, text := range wideReads[1:] {
		steps = append(steps, a.fill(text))
	}
	return append(steps, a.dump()[0].steps...)
}
