package database

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/internal/database/feed"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// Every table has the columns k, a and b.
var randomTables = []string{
	"(k INTEGER PRIMARY KEY, a, b)", "(k INTEGER PRIMARY KEY AUTOINCREMENT, a TEXT UNIQUE, b REAL)",
	"(k TEXT PRIMARY KEY, a INT, b BLOB)", "(k, a UNIQUE ON CONFLICT REPLACE, b CHECK (b IS NOT 3))",
	"(k INTEGER PRIMARY KEY DESC, rowid, a NUMERIC, b NOT NULL ON CONFLICT FAIL DEFAULT 1)",
	"(k PRIMARY KEY, a, b) WITHOUT ROWID", "(a REAL, k REAL, b TEXT, PRIMARY KEY (k, a DESC)) WITHOUT ROWID",
	"(v AS (a || b), a, k TEXT COLLATE NOCASE PRIMARY KEY, s AS (typeof(a)) STORED, b UNIQUE) WITHOUT ROWID",
	"(k NUMERIC COLLATE NOCASE, a, b, PRIMARY KEY (k COLLATE BINARY, k COLLATE RTRIM)) WITHOUT ROWID",
	"(k INTEGER PRIMARY KEY, a INT, b) WITHOUT ROWID", "(k INT, a ANY, b TEXT) STRICT",
	"(v AS (k + 1), k INTEGER PRIMARY KEY, a INT, s AS (a || '') STORED, b REAL)",
	"(k INTEGER PRIMARY KEY, a REFERENCES t0(k) ON DELETE CASCADE ON UPDATE CASCADE, b)",
	"(k PRIMARY KEY, a REFERENCES t0(k) ON DELETE SET NULL DEFERRABLE INITIALLY DEFERRED, b) WITHOUT ROWID",
}

var randomValues = []string{
	"NULL", "0", "1", "2", "3", "-1", "1.0", "-0.0", "2.5", "'1'", "'2.0'", "'a'", "'A'", "'a '", "''", "x''", "x'61'", "'é\"'",
	"9223372036854775807", "'-9223372036854775809'", "1e300", "zeroblob(3)", "printf('%05000d', 7)",
}

// A scribbler writes random SQL. Much of it fails.
type scribbler struct {
	*rand.Rand
	defined bool // it has written a statement that may be an event
}

func (s *scribbler) pick(choices ...string) string { return choices[s.IntN(len(choices))] }
func (s *scribbler) table() string                 { return fmt.Sprint("t", s.IntN(5)) }
func (s *scribbler) value() string                 { return s.pick(randomValues[:1+s.IntN(len(randomValues))]...) }
func (s *scribbler) row() string                   { return "(" + s.value() + "," + s.value() + "," + s.value() + ")" }

func (s *scribbler) where() string {
	return s.pick("", " WHERE k = "+s.value(), " WHERE k = "+s.value(), " WHERE a > "+s.value(), " WHERE b IS "+s.value())
}

func (s *scribbler) change() string {
	or := s.pick("", "", " OR REPLACE", " OR REPLACE", " OR IGNORE", " OR FAIL", " OR ROLLBACK")
	switch t := s.table(); s.IntN(12) {
	case 0, 1:
		return "DELETE FROM " + t + s.where()
	case 2, 3, 4:
		return "UPDATE" + or + " " + t + " SET " + s.pick("k", "a", "b") + " = " + s.pick(s.value(), s.value(), "k + 1", "upper(k)", "b") + s.where()
	case 5:
		return "INSERT" + or + " INTO " + t + s.pick("(k, a, b) SELECT k, a, b FROM "+s.table()+" LIMIT 5", " SELECT * FROM t"+fmt.Sprint(s.IntN(2)))
	case 6:
		return "INSERT INTO " + t + "(k, a, b) VALUES " + s.row() + " ON CONFLICT DO UPDATE SET " + s.pick("k", "a") + " = excluded.b"
	default:
		return "INSERT" + or + " INTO " + t + "(k, a, b) VALUES " + s.row() + s.pick("", ","+s.row(), ","+s.row()+","+s.row())
	}
}

func (s *scribbler) definition() string {
	s.defined = true
	t := s.table()
	return s.pick(
		"CREATE TABLE IF NOT EXISTS "+t+s.pick(randomTables...), "CREATE TABLE IF NOT EXISTS "+t+s.pick(randomTables...),
		"CREATE TABLE "+t+" AS SELECT k, a, b FROM "+s.table(), "DROP TABLE "+t, "ALTER TABLE "+t+" RENAME TO "+s.table(),
		"ALTER TABLE "+t+" ADD c "+s.pick("", "REAL", "TEXT")+" DEFAULT "+s.pick("1", "'x'", "NULL"), "ALTER TABLE "+t+" DROP "+s.pick("c", "d"),
		"ALTER TABLE "+t+" RENAME c TO d", "ALTER TABLE "+t+" ADD v AS (a)",
		"CREATE INDEX i"+t+" ON "+t+s.pick("(a)", "(a || '')"), "DROP INDEX i"+t, "DROP TRIGGER r"+t, "VACUUM", "ANALYZE",
		s.trigger(), s.trigger())
}

// migration is a transaction that defines and writes.
func (s *scribbler) migration() []string {
	statements := []string{"BEGIN"}
	for range 1 + s.IntN(3) {
		statements = append(statements, s.definition())
	}
	for range s.IntN(3) {
		statements = append(statements, s.pick(s.change(), "UPDATE "+s.table()+" SET c = a"+s.where(), s.definition()))
	}
	return append(statements, "COMMIT")
}

func (s *scribbler) trigger() string {
	t := s.table()
	return "CREATE TRIGGER r" + t + s.pick(" BEFORE ", " AFTER ") + s.pick("INSERT", "UPDATE", "DELETE") + " ON " + t + " BEGIN " +
		s.pick(s.change(), "INSERT INTO words VALUES ('x')") + s.pick("", "", "", "; SELECT RAISE(IGNORE)", "; SELECT RAISE(FAIL, 'no')") + "; END"
}

func (s *scribbler) statement() string {
	switch n := s.IntN(100); {
	case n < 3:
		return s.definition()
	case n < 25:
		return s.pick("BEGIN", "BEGIN IMMEDIATE", "COMMIT", "COMMIT", "ROLLBACK", "SAVEPOINT s", "SAVEPOINT s", "ROLLBACK TO s", "RELEASE s",
			"PRAGMA recursive_triggers = ON", "PRAGMA defer_foreign_keys = ON", "DELETE FROM words")
	case n < 30:
		return s.change() + " RETURNING a"
	}
	return s.change()
}

// A replica has rows by table and key.
type replica map[string]map[string]shownRow

// A shownRow has values by column. It is never changed.
type shownRow map[string]string

func showValue(v sqlite.Value) string {
	return fmt.Sprintf("%d/%d/%v/%.9q%x", v.Type, v.Int, v.Float, v.Bytes, crc32.ChecksumIEEE(v.Bytes))
}

// showJSON gives an object as showRow would.
func showJSON(tb testing.TB, object json.RawMessage) shownRow {
	var fields map[string]json.RawMessage
	if err := json.Unmarshal(object, &fields); err != nil {
		tb.Fatal(err)
	} else if fields == nil {
		return nil
	}
	row := shownRow{}
	for name, text := range fields {
		var v sqlite.Value
		var s string
		var typed map[string]string
		switch {
		case string(text) == "null":
		case json.Unmarshal(text, &s) == nil:
			v = sqlite.Value{Type: sqlite.Text, Bytes: []byte(s)}
		case json.Unmarshal(text, &typed) == nil && typed["integer"] != "":
			v.Type = sqlite.Integer
			v.Int, _ = strconv.ParseInt(typed["integer"], 10, 64)
		case typed != nil:
			v.Type = sqlite.Blob
			v.Bytes, _ = base64.StdEncoding.DecodeString(typed["blob"])
		case bytes.ContainsAny(text, ".e"):
			v.Type = sqlite.Float
			v.Float, _ = strconv.ParseFloat(string(text), 64)
		default:
			v.Type = sqlite.Integer
			v.Int, _ = strconv.ParseInt(string(text), 10, 64)
		}
		row[name] = showValue(v)
	}
	return row
}

func showRow(columns []feed.Column, values []sqlite.Value, only ...int) shownRow {
	row := shownRow{}
	for i, c := range columns {
		if len(only) == 0 || slices.Contains(only, i) {
			row[c.Name] = showValue(values[i])
		}
	}
	return row
}

// reload starts from an export, and moves the follower to its cursor.
func reload(f *follower) replica {
	tb, r := f.h.tb, replica{}
	conn, err := sqlite.Open(bytes.NewReader(f.h.exportWith(feed.Export("acme"))), FileOptions(""))
	if err != nil {
		tb.Fatal(err)
	}
	defer conn.Close()
	snapshot, err := feed.OpenSnapshot(conn)
	for i := 0; err == nil && i < len(snapshot.Shapes); i++ {
		s := snapshot.Shapes[i]
		r[s.Table] = map[string]shownRow{}
		err = snapshot.EachRow(s, func(rowid int64, row []sqlite.Value) error {
			key := showRow(s.Columns, row, s.Key...)
			if len(s.Key) == 0 {
				key = showRow([]feed.Column{{Name: s.RowID}}, []sqlite.Value{sqlite.Int(rowid)})
			}
			r[s.Table][fmt.Sprint(key)] = showRow(s.Columns, row)
			return nil
		})
	}
	if err != nil {
		tb.Fatal(err)
	}
	f.cursor = snapshot.Cursor
	return r
}

func (r replica) apply(tb testing.TB, c feedCommit) {
	for _, t := range c.Tables {
		rows := map[string]shownRow{}
		for key, was := range r[t.Table] {
			rows[key] = shownRow{}
			for _, column := range t.Columns {
				if column.Was != nil {
					rows[key][column.Name] = was[*column.Was]
				} else {
					rows[key][column.Name] = showJSON(tb, fmt.Appendf(nil, `{"":%s}`, column.Value))[""]
				}
			}
		}
		if r[t.Table] = rows; len(t.Columns) == 0 {
			delete(r, t.Table)
		}
	}
	for _, change := range c.Changes {
		rows, key, old, now := r[change.Table], fmt.Sprint(showJSON(tb, change.Key)), showJSON(tb, change.Old), showJSON(tb, change.New)
		if rows == nil || !maps.Equal(rows[key], old) || maps.Equal(old, now) {
			tb.Fatalf("%s has %s, but the feed says %.400s", change.Table, rows[key], summaryOf([]feedCommit{c}))
		}
		if delete(rows, key); now != nil {
			rows[key] = now
		}
	}
}

// check asks the database as a tenant would.
func (r replica) check(h *fakeHost) {
	ask := func(sql string) hrana.Result {
		results, err := h.steps(Call{}, hrana.SQL(sql))
		if err != nil {
			h.tb.Fatalf("%s: %v", sql, err)
		}
		return results[0]
	}
	tables := ask("SELECT name FROM sqlite_schema WHERE type = 'table' AND name GLOB 't?'").Rows
	if len(tables) != len(r) {
		h.tb.Fatalf("the database has %d tables, and the replica %d", len(tables), len(r))
	}
	for _, name := range tables {
		var want, got []string
		result := ask("SELECT * FROM " + name[0].Text())
		for _, values := range result.Rows {
			row := map[string]string{}
			for i := range values {
				row[result.Cols[i].Name] = showValue(argument(&values[i]))
			}
			delete(row, "v")
			want = append(want, fmt.Sprint(row))
		}
		for _, row := range r[name[0].Text()] {
			got = append(got, fmt.Sprint(row))
		}
		slices.Sort(want)
		if slices.Sort(got); !slices.Equal(got, want) {
			h.tb.Fatalf("%s has\n%.900s\nand its replica\n%.900s", name[0].Text(), strings.Join(want, "\n"), strings.Join(got, "\n"))
		}
	}
}

func TestReplayingTheFeedGivesTheDatabase(t *testing.T) {
	needFullBuild(t)
	for seed := range 3 * *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { replayHistory(t, seed) })
	}
}

func replayHistory(t *testing.T, seed uint64) {
	s := scribbler{Rand: rand.New(rand.NewPCG(seed, 75))}
	schema := s.pick("", "", "PRAGMA encoding = 'utf-16';", "PRAGMA auto_vacuum = full;") +
		"CREATE VIRTUAL TABLE words USING fts5(a); CREATE TABLE t0" + randomTables[0]
	for i := 1; i < 5; i++ {
		schema += fmt.Sprint("; CREATE TABLE t", i, s.pick(randomTables...))
	}
	h := newFake(t, Options{})
	h.useRealMemory()
	h.install(1, foreignFile(t, schema+";"+s.trigger()))
	h.mustOrder(1, feed.Order{Set: &feedOn})
	f := &follower{h: h, group: 1}
	r, c, changes := reload(f), h.client(), 0
	var history []string
	defer func() {
		if t.Failed() {
			t.Log(schema, "\n", strings.Join(history[max(0, len(history)-6):], "\n"))
		}
	}()
	for range 300 {
		var requests []string
		for range 1 + s.IntN(5) {
			requests = append(requests, s.statement())
		}
		if s.IntN(10) == 0 {
			requests = s.migration()
		}
		history = append(history, strings.Join(requests, "; "))
		switch s.IntN(30) {
		case 0, 1, 2:
			c.read(c.send(sequence(strings.Join(requests, ";"))))
		case 3, 4:
			c.read(c.send(closeStream))
			c = h.client()
			<-h.keyed(fmt.Sprint(len(history))).send(append(requests, closeStream)...)
		case 5: // the leader is lost with the call's delta, which may yet commit
			c.read(c.send(closeStream))
			c = h.client()
			h.set(func() { h.paused = true })
			reply := h.client().send(append(requests, closeStream)...)
			h.await("the call has run", func() bool { return len(h.commits) > 0 || len(reply) > 0 })
			h.depose(multiraft.ErrUnknown, s.IntN(2) == 0)
			<-reply
		default:
			if answer := c.read(c.send(requests...)); strings.Contains(answer, "TRANSACTION") {
				c.read(c.send(closeStream))
				c = h.client()
			}
		}
		if s.IntN(3) > 0 {
			continue
		}
		for _, commit := range f.all(1 + s.IntN(5)) {
			if commit.Event != "" && (!s.defined || commit.Event == "reset") {
				t.Fatalf("nothing called for the event %s", commit.Event)
			} else if commit.Resync && commit.Tables == nil {
				r = reload(f)
				break
			}
			r.apply(t, commit)
			changes += len(commit.Changes)
		}
		r.check(h)
		h.atRest(func(t *tenant) { s.defined = s.defined && t.txn != nil })
	}
	if changes < 20 {
		t.Errorf("only %d changes were replayed", changes)
	}
}
