package sqlite

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// choices turns a fuzzer's bytes into decisions, so that most of its inputs are valid SQL.
type choices []byte

func (c *choices) of(options ...string) string {
	if len(*c) == 0 {
		return options[0]
	}
	choice := int((*c)[0])
	*c = (*c)[1:]
	return options[choice%len(options)]
}

// addChoices seeds a fuzz test, so that a plain run tries some hundreds of cases too.
func addChoices(f *testing.F, cases int, more ...any) {
	rng := rand.NewChaCha8([32]byte{})
	for range cases {
		seed := make([]byte, 96)
		_, _ = rng.Read(seed)
		f.Add(append([]any{seed}, more...)...)
	}
}

// script makes statements that are hard to scan, with noise wherever it may do harm.
func (c *choices) script(noise string) string {
	var b strings.Builder
	for range 3 {
		for word := range strings.FieldsSeq(c.of(
			"SELECT VALUE , VALUE", "INSERT INTO t VALUES ( VALUE )", "EXPLAIN COMMIT",
			"WITH w AS ( SELECT VALUE ) DELETE FROM t", "WITH w AS ( SELECT VALUE ) SELECT 1",
			"BEGIN", "BEGIN IMMEDIATE", "BEGIN TRANSACTION NAME", "COMMIT", "END TRANSACTION NAME",
			"ROLLBACK", "ROLLBACK TRANSACTION", "ROLLBACK TRANSACTION NAME", "ROLLBACK TO NAME",
			"ROLLBACK TRANSACTION NAME TO SAVEPOINT NAME", "ROLLBACK TRANSACTION TO NAME",
			"SAVEPOINT NAME", "RELEASE NAME", "RELEASE SAVEPOINT NAME", "VACUUM NAME",
			"CREATE TABLE NAME ( a CHECK ( VALUE IN ( ) ) , NAME REFERENCES NAME , z )",
			"CREATE VIRTUAL TABLE v USING fts4 ( a ; ( ; ) , b )",
			"CREATE TRIGGER NAME INSERT ON t BEGIN SELECT VALUE ; SELECT CASE WHEN 1 THEN 2 END ; END",
			"EXPLAIN QUERY PLAN CREATE TRIGGER g DELETE ON t BEGIN SELECT VALUE ; END", noise,
		)) {
			switch word {
			case "NAME":
				word = c.of("s", "S", `"to"`, "[t;o]", "'s'", "`s```", "é", "É", "ſ", "end", "main",
					`"'s"`, "savepoint", "s$", `""`, noise)
			case "VALUE":
				word = c.of("1", "';'''", "x'00'", "$x(')", "@x::y(;)", ":x(--)", `#x(")`, "$x(/*)",
					"?1", "1.e5", "1 -/**/- 1", `"end"`, "$x([)", noise)
			}
			b.WriteString(word + c.of(" ", " ", " ", "\n", "/*;'*/", "/*/;**/", "--;'\n", " \v",
				" \uFEFF", "\f", noise+" "))
		}
		b.WriteString(c.of(";", ";", ";;", "; --", ";/* ", ";\uFEFF", ";/*", ";\v", "", "--\x00\n;"))
	}
	return b.String()
}

// FuzzScanner checks where statements begin and end, and what they are taken for, against SQLite.
func FuzzScanner(f *testing.F) {
	addChoices(f, 600, "")
	f.Fuzz(func(t *testing.T, seed []byte, noise string) {
		sql := []byte((*choices)(&seed).script(noise))
		// Those who split scripts refuse a NUL, and the others stop at it.
		whole := sql
		sql, _, _ = bytes.Cut(sql, []byte{0})
		if VerbOf(whole) != VerbOf(sql) {
			t.Fatalf("%q is read beyond its NUL", whole)
		}
		statements, _ := Split(string(sql))
		for i := 0; len(sql) > 0; i++ {
			c := open(t, new(memFile), "CREATE TABLE t(a)")
			c.StartClock(time.Minute)
			s, used, err := c.prepare(sql)
			start, end := Cut(sql)
			if empty := start == len(sql); empty != (err == ErrNoStatement) {
				t.Fatalf("%q starts at %d, but SQLite says %v", sql, start, err)
			} else if err != nil {
				return
			}
			s.Release()
			if end == 0 && used < len(sql) || end > 0 && end != used {
				t.Fatalf("%q ends at %d, but for SQLite at %d", sql, end, used)
			}
			if end > 0 && statements[i] != string(sql[start:end]) {
				t.Fatalf("%q was split off %q", statements[i], sql)
			}
			checkVerb(t, c, string(sql[:used]))
			checkDefinition(t, c)
			sql = sql[used:]
		}
	})
}

// checkVerb runs a statement that compiles, and compares what it does with what it is said to.
func checkVerb(t *testing.T, c *Conn, sql string) {
	verb := VerbOf([]byte(sql))
	action, name := SavepointOf(sql)
	if verb == BeginReadOnly {
		return // which is libSQL's
	}
	if action <= SetsSavepoint {
		name = "none"
	}
	// The outer savepoint keeps a RELEASE from committing.
	run(t, c, "BEGIN", "SAVEPOINT outermost", "SAVEPOINT "+sqltext.Quoted(name), "INSERT INTO t VALUES (1)")
	commits := c.Commits()
	err := c.Query(sql, nil, nil)
	if err != nil && action != NoSavepoint {
		t.Fatalf("%q does not name %q: %v", sql, name, err)
	}
	if err == nil {
		committed := c.Commits() != commits
		if committed != (verb == Commit || verb == MayEnd && action == NoSavepoint) ||
			(c.Autocommit() && !committed) != (verb == Rollback) {
			t.Fatalf("%q has verb %d; committed: %v, ended: %v", sql, verb, committed, c.Autocommit())
		}
		undone := verb != Change && verb != with && verb != define &&
			run(t, c, "SELECT count(*) FROM t") == 0
		if undone != (verb == Rollback || action == RollsBackToSavepoint) {
			t.Fatalf("%q has action %d; undone: %v", sql, action, undone)
		}
		if _, made := SavepointOf(sql); action == SetsSavepoint {
			run(t, c, "RELEASE "+sqltext.Quoted(made))
		}
	}
	if verb == define {
		return
	}
	c.Rollback()
	err = c.Query(sql, nil, nil)
	began := verb == Begin || verb == BeginWrite || verb == Savepoint
	if err == nil && began == c.Autocommit() || c.Writing() != (verb == BeginWrite) {
		t.Fatalf("%q has verb %d; autocommit: %v, %v", sql, verb, c.Autocommit(), err)
	}
}

// checkDefinition compares the columns and the parents that are read from tables' text.
func checkDefinition(t *testing.T, c *Conn) {
	listed := func(pragma, column, table string) (names []string) {
		_ = c.privileged("SELECT "+column+" FROM pragma_"+pragma+"(?1, 'main')",
			func(row *Stmt) { names = append(names, row.Text(0)) }, table)
		return names
	}
	objects, _ := c.Schema().Objects()
	for _, o := range objects {
		if o.Type != "table" || o.Module() != "" {
			continue
		}
		columns := listed("table_xinfo", "name", o.Name)
		definitions := sqltext.Items(o.SQL)
		for i, column := range columns {
			if i >= len(definitions) {
				t.Fatalf("%q has only %d columns", o.SQL, i)
			} else if w := sqltext.Words(definitions[i].Of(o.SQL)); w.Name() != column {
				t.Fatalf("column %d of %q is not %q", i, o.SQL, definitions[i].Of(o.SQL))
			}
		}
		keys := listed("foreign_key_list", `"table"`, o.Name)
		parents := o.Parents()
		if len(keys) == 1 && (len(parents) != 1 || parents[0] != keys[0]) {
			t.Fatalf("%q refers to %q, and not to %q", o.SQL, keys[0], parents)
		}
	}
}

func TestSplittingALongTriggerTakesLinearTime(t *testing.T) {
	script := "CREATE TRIGGER g INSERT ON t BEGIN " + strings.Repeat("a;", 1<<20) + "END;"
	if start, end := Cut([]byte(script)); start != 0 || end != len(script) {
		t.Errorf("it is at %d to %d", start, end)
	}
}
