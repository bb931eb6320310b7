package independent

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
)

// In these texts # stands for a twin's prefix, so that twins share a database and no table. Rowids
// are all declared, or one twin's VACUUM could change another's.
const twinSchema = `
	CREATE TABLE #p (id INTEGER PRIMARY KEY, u UNIQUE, n NOT NULL DEFAULT 0 CHECK (n < 18));
	CREATE TABLE #c (id INTEGER PRIMARY KEY AUTOINCREMENT, p REFERENCES #p ON DELETE CASCADE, v);
	CREATE TABLE #d (id INTEGER PRIMARY KEY, p REFERENCES #p DEFERRABLE INITIALLY DEFERRED, v);
	CREATE TABLE #w (k PRIMARY KEY, v) WITHOUT ROWID;
	CREATE TABLE #r (id INTEGER PRIMARY KEY ON CONFLICT ROLLBACK, v UNIQUE ON CONFLICT FAIL);
	CREATE TABLE #s (id INTEGER PRIMARY KEY, i INTEGER, t TEXT) STRICT;
	CREATE TABLE #a (id INTEGER PRIMARY KEY, v);
	CREATE INDEX #cp ON #c (p, id);
	CREATE VIEW #v AS SELECT p, count(*) AS n FROM #c GROUP BY p;
	CREATE TRIGGER #t AFTER INSERT ON #w BEGIN
		INSERT INTO #a (v) VALUES (new.k);
		SELECT CASE new.k WHEN 1 THEN RAISE(ABORT, 'one') WHEN 2 THEN RAISE(FAIL, 'two')
			WHEN 3 THEN RAISE(ROLLBACK, 'three') WHEN 4 THEN RAISE(IGNORE) END;
		UPDATE #a SET v = last_insert_rowid() WHERE id = last_insert_rowid();
	END;`

var twinTables = []string{"#c", "#d", "#w", "#r", "#s", "#a", "#p"}

// A new stream may store last_insert_rowid() only behind an INSERT. The one that goes ahead leaves that as it was,
// and stores the changes() that it replaces.
const (
	storesCounters = "INSERT INTO #c (p, v) VALUES (last_insert_rowid(), changes())"
	keepsRowID     = "INSERT OR IGNORE INTO #w VALUES (20 + changes(), 0)"
)

// Each ?k takes a small number, so that keys collide; ?v takes any value; OR? a conflict clause.
var (
	twinWrites = []string{
		"INSERT OR? INTO #p VALUES (?k, ?k, ?k)",
		"INSERT OR? INTO #p (u) VALUES (?k)",
		"INSERT OR? INTO #p VALUES (?k, ?k, ?k), (?k, ?k, ?k), (?k, ?k, ?k)",
		"INSERT INTO #p VALUES (?k, ?v, 0) ON CONFLICT DO UPDATE SET n = n + 1 RETURNING *",
		"UPDATE OR? #p SET n = n + ?k WHERE id = ?k",
		"UPDATE OR? #p SET n = n + 3 WHERE id > ?k",
		"UPDATE OR? #p SET u = ?k WHERE id = ?k",
		"UPDATE OR? #p SET id = id + 1 WHERE id > ?k AND id < 20",
		"UPDATE #p SET n = n WHERE id = ?k",
		"DELETE FROM #p WHERE id = ?k OR id > 20",
		"DELETE FROM #p WHERE n > ?k RETURNING id",
		"INSERT INTO #c (p, v) VALUES (?k, ?v)",
		storesCounters,
		"INSERT INTO #c (p, v) VALUES (?k, ?v), (?k, ?v) RETURNING id, v",
		"INSERT INTO #c (p, v) SELECT id, u FROM #p WHERE id > ?k ORDER BY id",
		"UPDATE #c SET v = ?v WHERE p = ?k",
		"UPDATE #c SET v = printf('%.*c', 900 * ?k, 'x') WHERE id = (SELECT max(id) FROM #c)",
		"DELETE FROM #c WHERE id < (SELECT max(id) - ?k FROM #c)",
		"INSERT INTO #d (p, v) VALUES (?k, ?v)",
		"DELETE FROM #d WHERE p NOT IN (SELECT id FROM #p)",
		"DELETE FROM #d",
		"INSERT OR? INTO #w VALUES (?k, ?v)",
		"INSERT OR? INTO #w VALUES (?k, ?v), (?k, ?v)",
		"DELETE FROM #w WHERE k > ?k",
		"INSERT INTO #r VALUES (?k, ?k), (?k, ?k)",
		"DELETE FROM #r WHERE id > ?k",
		"INSERT OR? INTO #s VALUES (?k, ?v, ?v)",
		"INSERT INTO #a VALUES (?v, 0)",
		"INSERT INTO #a (v) VALUES (1), (2), (abs(-9223372036854775807 - (?k < 9)))",
		"INSERT INTO #a (v) SELECT json(iif(id > ?k, '{', id)) FROM #p ORDER BY id",
		"DELETE FROM #a",
	}
	twinReads = []string{
		"SELECT last_insert_rowid(), changes()",
		"SELECT total_changes()",
		"SELECT * FROM #p WHERE id >= ?k ORDER BY id",
		"SELECT * FROM #v ORDER BY p",
		"SELECT ?v AS a, typeof(?v) AS b",
		"SELECT seq FROM sqlite_sequence WHERE name = '#c'",
		"SELECT name, sql FROM sqlite_schema WHERE tbl_name = '#x' ORDER BY name",
		"SELECT id, sum(n) OVER (ORDER BY id) FROM #p ORDER BY id",
		"SELECT * FROM #x ORDER BY rowid",
		"SELECT abs(-9223372036854775807 - (id > ?k)) FROM #p ORDER BY id",
		"PRAGMA foreign_keys",
		"SELEKT",
	}
	twinOddities = []string{
		"BEGIN", "BEGIN IMMEDIATE", "BEGIN EXCLUSIVE", "COMMIT", "COMMIT", "END", "ROLLBACK",
		"SAVEPOINT a", "SAVEPOINT b", "RELEASE a", "RELEASE b", "ROLLBACK TO a", "ROLLBACK TO b",
		"SAVEPOINT a", "RELEASE a", "ROLLBACK TO a", "/* so */ commit transaction;",
		"PRAGMA defer_foreign_keys = ON", "PRAGMA foreign_keys = OFF", "PRAGMA foreign_keys = ON",
		"CREATE TABLE #x (id INTEGER PRIMARY KEY, a, b AS (a * 2))", "DROP TABLE #x", "VACUUM",
		"ALTER TABLE #x ADD c DEFAULT 7",
		"ALTER TABLE #x DROP c", "CREATE UNIQUE INDEX #xa ON #x (a)",
		"INSERT OR? INTO #x (a) VALUES (?k) RETURNING *", "INSERT INTO #x (a) VALUES (?k)",
	}
	// These change tens of megabytes, and undo that in every way.
	twinBulk = []string{
		`INSERT OR REPLACE INTO #s
			WITH n(id) AS (VALUES (100) UNION SELECT id + 1 FROM n LIMIT 8000)
			SELECT id, ?k, printf('%.*c', 3000, char(65 + id % 26)) FROM n`,
		"UPDATE #s SET i = i + 1, t = substr(t, 9) || printf('%08d', id + i)",
		"UPDATE #s SET t = lower(t), i = abs(-9223372036854775807 - (id > 8000))",
		"UPDATE OR FAIL #s SET t = upper(t), i = iif(id < 7000, i, 'text')",
		"DELETE FROM #s WHERE id % 5 = ?k % 5",
		"VACUUM", "VACUUM", "SAVEPOINT a", "ROLLBACK TO a", "ROLLBACK", "COMMIT", "BEGIN",
		"SELECT count(*), sum(id * i), sum(id * unicode(t)), sum(substr(t, -8) + 0) FROM #s",
		"PRAGMA integrity_check",
	}
	twinValues = []any{nil, int64(0), int64(-1), int64(7), int64(math.MinInt64), int64(1 << 53),
		0.1, -2.5e300, 3.0, "", "12", "it's \"é\" \\ \n 💶 \u2028", []byte{0, 255, 7}}
)

// A statement is one step of a script. With a condition it runs only if the step before it
// succeeded, or only if that did not.
type statement struct {
	sql       string
	args      []any
	condition string // "", "ok" or "not"
	noRows    bool
}

// A request is one of Hrana's: an execute, a batch, a sequence or a get_autocommit.
type request struct {
	kind  string
	steps []statement
}

// An author writes random SQL for one set of tables.
type author struct {
	*rand.Rand
	prefix string
	few    []string // if set, the only writes, so that the server can keep all of them prepared
}

// schema is plainer with few writes, since a server may take short cuts where it finds no trigger.
func (a author) schema() statement {
	if a.few == nil {
		return a.fill(twinSchema)
	}
	plain, _, _ := strings.Cut(twinSchema, "CREATE TRIGGER")
	return a.fill(strings.Replace(plain, " DEFERRABLE INITIALLY DEFERRED", "", 1))
}

// A repertoire picks an author's few statements.
type repertoire func(author) []string

func anySQL(author) []string  { return nil }
func bulkSQL(author) []string { return twinBulk }

func fewTexts(a author) []string {
	few := []string{"INSERT INTO #p VALUES (?k, ?k, ?k)"}
	for range 6 {
		few = append(few, strings.Replace(pick(a, twinWrites...), "OR?", a.clause(), 1))
	}
	return few
}

func (a author) clause() string {
	return pick(a, "", "", "", "OR IGNORE", "OR REPLACE", "OR REPLACE", "OR FAIL", "OR ROLLBACK")
}

func pick[T any](a author, from ...T) T { return from[a.IntN(len(from))] }

func (a author) fill(template string) (s statement) {
	s.sql = strings.NewReplacer("#", a.prefix, "OR?", a.clause()).Replace(template)
	for _, rest := range strings.Split(s.sql, "?")[1:] {
		if rest[0] == 'k' {
			s.args = append(s.args, int64(a.IntN(20)))
		} else {
			s.args = append(s.args, pick(a, twinValues...))
		}
	}
	s.sql = strings.NewReplacer("?k", "?", "?v", "?").Replace(s.sql)
	return s
}

func (a author) statements(most int, odd bool) (steps []statement) {
	for range 1 + a.IntN(most) {
		from := pick(a, twinWrites, twinWrites, twinWrites, twinReads)
		switch {
		case a.few != nil:
			from = pick(a, a.few, a.few, a.few, twinReads[:3])
		case odd && a.IntN(3) == 0:
			from = twinOddities
		}
		template := pick(a, from...)
		if template == storesCounters {
			steps = append(steps, statement{sql: strings.ReplaceAll(keepsRowID, "#", a.prefix)})
		}
		s := a.fill(template)
		s.noRows = a.IntN(8) == 0
		steps = append(steps, s)
		if s.sql == "VACUUM" { // which leaves a last rowid that counts the other twins' tables too
			steps = append(steps, a.fill("INSERT INTO #a (v) VALUES (0)"))
		}
	}
	return steps
}

// script is what one stream does. Half are a lone batch as @libsql/client sends it, since that is
// what a server is most tempted to treat specially.
func (a author) script() (requests []request) {
	if a.IntN(2) == 0 {
		return []request{a.guarded()}
	}
	if a.IntN(3) == 0 {
		requests = executes(statement{sql: pick(a, "BEGIN", "BEGIN IMMEDIATE", "SAVEPOINT a")})
	}
	for range 1 + a.IntN(3) {
		switch a.IntN(7) {
		case 0:
			requests = append(requests, a.guarded())
		case 1:
			requests = append(requests, request{"batch", a.statements(6, true)})
		case 2:
			requests = append(requests, a.sequence())
		case 3:
			requests = append(requests, request{kind: "get_autocommit"})
		default:
			requests = append(requests, executes(a.statements(3, true)...)...)
		}
	}
	if a.IntN(2) == 0 {
		requests = append(requests, executes(statement{sql: "COMMIT"})...)
	}
	return requests
}

func executes(steps ...statement) (requests []request) {
	for _, s := range steps {
		requests = append(requests, request{"execute", []statement{s}})
	}
	return requests
}

func (a author) guarded() request {
	steps := []statement{{sql: pick(a, "BEGIN IMMEDIATE", "BEGIN IMMEDIATE", "BEGIN DEFERRED")}}
	for _, s := range append(a.statements(4, a.IntN(5) == 0), statement{sql: "COMMIT"}) {
		s.condition = "ok"
		steps = append(steps, s)
	}
	return request{"batch", append(steps, statement{sql: "ROLLBACK", condition: "not"})}
}

// sequence has no arguments, so it takes only statements that can do with small numbers.
func (a author) sequence() request {
	steps := a.statements(4, true)
	for i := range steps {
		for range steps[i].args {
			steps[i].sql = strings.Replace(steps[i].sql, "?", fmt.Sprint(a.IntN(20)), 1)
		}
		steps[i].args = nil
	}
	return request{"sequence", steps}
}

// dump reads all of the tables.
func (a author) dump() []request {
	var steps []statement
	for _, table := range twinTables {
		if table == "#s" { // whose texts may be too much for one result
			table = "(SELECT id, i, length(t), substr(t, 1, 20), substr(t, -20) FROM #s)"
		}
		steps = append(steps, a.fill("SELECT * FROM "+table+" ORDER BY 1"))
	}
	return []request{{"batch", steps}}
}
