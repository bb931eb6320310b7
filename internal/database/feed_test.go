package database

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/database/feed"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

var feedOn = feed.Setting{On: true, Keep: time.Hour}

func (h *fakeHost) steps(c Call, stmts ...hrana.Statement) ([]hrana.Result, error) {
	c.Body = hrana.Steps(stmts...)
	r := <-h.submit(c)
	if r.Status != OK {
		return nil, fmt.Errorf("%v: %s", r.Status, r.Message)
	}
	return hrana.ParseSteps(r.Body)
}

func (h *fakeHost) order(group uint64, o feed.Order) error {
	if !sqlite.CanObserve {
		h.tb.Skip("the feed needs the tag sqlite_preupdate_hook")
	}
	_, err := h.steps(Call{Group: group, System: true, FeedOrder: o.Encode()}, hrana.SQL("BEGIN IMMEDIATE"), hrana.SQL("COMMIT"))
	return err
}

func (h *fakeHost) mustOrder(group uint64, o feed.Order) {
	h.tb.Helper()
	if err := h.order(group, o); err != nil {
		h.tb.Fatal(err)
	}
}

// A follower reads a feed as a consumer does, in JSON.
type follower struct {
	h      *fakeHost
	group  uint64
	cursor string
	ahead  time.Duration // its clock
}

type feedCommit struct {
	Cursor, Actor, Event string
	Resync               bool
	Tables               []struct {
		Table   string
		Columns []struct {
			Name  string
			Was   *string
			Value json.RawMessage
		}
	}
	Changes []struct {
		Table, Op     string
		Key, Old, New json.RawMessage
	}
}

func withFeed(tb testing.TB, o Options, s feed.Setting, schema string) (*fakeHost, *follower) {
	h := newFake(tb, o)
	h.expect("ok", sequence(schema))
	h.mustOrder(1, feed.Order{Set: &s})
	f := &follower{h: h, group: 1}
	f.expect("on!")
	return h, f
}

func (f *follower) position() feed.Cursor {
	c, err := feed.ParseCursor("acme", f.cursor)
	if err != nil {
		f.h.tb.Fatal(err)
	}
	return c
}

func (f *follower) next(limit int) (commits []feedCommit, behind int) {
	tb := f.h.tb
	tb.Helper()
	source := feed.Source{
		Group: f.group, Fleet: *f.h.m.options.FleetFeed(), Now: time.Now().Add(f.ahead), Room: math.MaxInt64,
		Query: func(stmts ...hrana.Statement) ([]hrana.Result, error) {
			return f.h.steps(Call{Group: f.group, System: true, ReadOnly: true, FeedOrder: feed.Reading}, stmts...)
		},
	}
	page, err := source.Read(f.position(), limit)
	if errors.Is(err, feed.ErrLags) {
		f.h.mustOrder(f.group, feed.Order{})
		page, err = source.Read(f.position(), limit)
	}
	var text bytes.Buffer
	var answer struct {
		Commits []feedCommit
		Next    string
		Behind  int
	}
	if err = errors.Join(err, page.WriteJSON(&text, "acme"), json.Unmarshal(text.Bytes(), &answer)); err != nil {
		tb.Fatal(err)
	}
	f.cursor = answer.Next
	return answer.Commits, answer.Behind
}

func (f *follower) all(limit int) (commits []feedCommit) {
	f.h.tb.Helper()
	for {
		some, behind := f.next(limit)
		if commits = append(commits, some...); behind == 0 {
			return commits
		}
	}
}

// summary has an event's name, with "!" if it asks for a resync, and a commit's changes.
func summaryOf(commits []feedCommit) string {
	var lines []string
	for _, c := range commits {
		parts := []string{c.Event + map[bool]string{true: "!"}[c.Resync]}
		for _, t := range c.Tables {
			parts = append(parts, t.Table+":")
			for _, column := range t.Columns {
				parts = append(parts, column.Name+"="+*cmp.Or(column.Was, new(string(column.Value))))
			}
		}
		for _, change := range c.Changes {
			parts = append(parts, fmt.Sprintf("%s%s %s>%s", change.Table, change.Key, change.Old, change.New))
		}
		lines = append(lines, strings.TrimSpace(strings.Join(parts, " ")))
	}
	return strings.ReplaceAll(strings.Join(lines, "; "), `"`, "")
}

func (f *follower) expect(want string) {
	f.h.tb.Helper()
	if got := summaryOf(f.all(feed.DefaultLimit)); got != want {
		f.h.tb.Errorf("the feed has\n%.600s\nand not\n%s", got, want)
	}
}

func TestAMigrationSaysWhatItHasMadeOfTables(t *testing.T) {
	h, f := withFeed(t, Options{}, feedOn, feedTable+"; INSERT INTO t VALUES (1, 'x'), (2, 'y')")
	for _, c := range [][2]string{
		{"ALTER TABLE t ADD b REAL DEFAULT 1; UPDATE t SET b = 2 WHERE id = 1", "schema! t: id=id a=a b=1.0; t{id:1} {id:1,a:x,b:1.0}>{id:1,a:x,b:2.0}"},
		{"ALTER TABLE t RENAME a TO c; ALTER TABLE t RENAME b TO a; ALTER TABLE t DROP c; ALTER TABLE t ADD c", "schema! t: id=id a=b c=null"},
		{"CREATE TABLE u(t REFERENCES t ON DELETE CASCADE); CREATE INDEX i ON u(t); INSERT INTO u VALUES (1)", "schema! u: t=null; u{rowid:1} null>{t:1}"},
		{"CREATE VIRTUAL TABLE words USING fts5(a); INSERT INTO u VALUES (NULL)", "schema!; u{rowid:2} null>{t:null}"},
		{"DROP TABLE u; DROP TABLE t", "schema! t: u:"},

		// These need a new copy.
		{"CREATE TABLE t AS SELECT 1 id", "schema!"},
		{"DELETE FROM t; ALTER TABLE t ADD a", "schema!"},
		{"ALTER TABLE t ALTER a TO a TEXT", "schema!"},
		{"ALTER TABLE t RENAME TO v", "schema!"},
		{"ALTER TABLE v ADD b; SAVEPOINT s; ALTER TABLE v DROP a; ROLLBACK TO s", "schema!"},
	} {
		if answer := h.client().read(h.client().send(sequence("BEGIN; "+c[0]+"; COMMIT"), closeStream)); answer != "ok ok" {
			t.Fatalf("%s: %s", c[0], answer)
		}
		f.expect(c[1])
	}
}

func TestAStatementThatDoesNotCompileCostsAMigrationNoCopy(t *testing.T) {
	h, f := withFeed(t, Options{}, feedOn, feedTable)
	h.expect("ok ok SQLITE_ERROR ok", "BEGIN", "ALTER TABLE t ADD b", "SELECT * FROM missing", "COMMIT")
	f.expect("schema! t: id=id a=a b=null")
}

const feedTable = "CREATE TABLE t(id INTEGER PRIMARY KEY, a)"

func TestTheFeedHasWhatWasCommittedAndNothingElse(t *testing.T) {
	h, f := withFeed(t, Options{}, feedOn, feedTable+`; CREATE TABLE child(id REFERENCES t ON DELETE CASCADE);
		CREATE TABLE w(k TEXT COLLATE NOCASE PRIMARY KEY, v AS (k), a) WITHOUT ROWID`)
	for _, c := range [][2]string{
		{"INSERT INTO t VALUES (1, 'x'); INSERT INTO child VALUES (1)", "t{id:1} null>{id:1,a:x}; child{rowid:1} null>{id:1}"},
		{"UPDATE t SET a = a; BEGIN; UPDATE t SET a = 2; ROLLBACK; BEGIN; INSERT INTO t VALUES (2, 2); DELETE FROM t WHERE id = 2; COMMIT", ""},
		{"BEGIN; UPDATE t SET a = 1; SAVEPOINT s; INSERT INTO t VALUES (2, 2); ROLLBACK TO s; UPDATE t SET a = 1.0; COMMIT",
			"t{id:1} {id:1,a:x}>{id:1,a:1.0}"},
		{"INSERT OR FAIL INTO t VALUES (2, x'00'), (1, 1)", "t{id:2} null>{id:2,a:{blob:AA==}}"},
		{"INSERT INTO t VALUES (3, 3), (1, 1)", ""},
		{"DELETE FROM t", "t{id:1} {id:1,a:1.0}>null child{rowid:1} {id:1}>null t{id:2} {id:2,a:{blob:AA==}}>null"},
		{"INSERT INTO w VALUES ('a', 9007199254740992); REPLACE INTO w VALUES ('A', -9e999)",
			"w{k:a} null>{k:a,a:{integer:9007199254740992}}; w{k:a} {k:a,a:{integer:9007199254740992}}>null w{k:A} null>{k:A,a:{real:-Infinity}}"},
		{"BEGIN; CREATE TABLE IF NOT EXISTS t(b); INSERT INTO t VALUES (1, CAST(x'ff' AS TEXT)); COMMIT", "t{id:1} null>{id:1,a:{text:/w==}}"},
		{"BEGIN; CREATE INDEX i ON t(a); DELETE FROM w; COMMIT; ANALYZE", "schema; w{k:A} {k:A,a:{real:-Infinity}}>null"},
		{"BEGIN; DROP TABLE child; ROLLBACK; DROP TABLE IF EXISTS nothing", ""},
		{"BEGIN; DROP TABLE child; CREATE TABLE child(id REFERENCES t ON DELETE CASCADE); COMMIT; VACUUM", "schema!; vacuum!"},
		{"CREATE TABLE u(rowid, oid, _rowid_); INSERT INTO u VALUES (1, 2, 3)", "schema!; reset!"},
	} {
		<-h.keyed(c[0]).send(sequence(c[0]), closeStream)
		f.expect(c[1])
	}
}

func TestACallThatLeavesATransactionOpenHasItsCommitsInTheFeed(t *testing.T) {
	h, f := withFeed(t, Options{}, feedOn, feedTable)
	c := &client{h: h, call: Call{Actor: "ann"}}
	c.expect("ok ok ok", "INSERT INTO t VALUES (7, 1)", "BEGIN", "INSERT INTO t VALUES (8, 2)")
	f.expect("t{id:7} null>{id:7,a:1}")
	c.expect("ok 8,1,2", "COMMIT", "SELECT last_insert_rowid(), changes(), total_changes()")
	if commits := f.all(1); summaryOf(commits) != "t{id:8} null>{id:8,a:2}" || commits[0].Actor != "ann" {
		t.Errorf("the feed has %+v", commits)
	}
}

func TestNoSQLReadsTheFeed(t *testing.T) {
	h, f := withFeed(t, Options{}, feedOn, feedTable+"; CREATE TABLE loot(id INTEGER PRIMARY KEY, at INTEGER, offset INTEGER, record BLOB)")
	h.expect("ok ok", "INSERT INTO t VALUES (1, 'combi' || 'nation')", "DELETE FROM t")
	const table, shown = feed.TableName, "instr(record, CAST('combi' || 'nation' AS BLOB)) > 0"
	for name, call := range map[string]Call{"tenant": {}, "tenant with an order": {FeedOrder: feed.Reading}, "migration": {System: true}} {
		for _, attempt := range []string{
			"SELECT max(" + shown + ") FROM " + table,
			"INSERT OR IGNORE INTO loot SELECT * FROM " + table + "; SELECT max(" + shown + ") FROM loot",
			"CREATE VIEW IF NOT EXISTS v AS SELECT * FROM " + table + "; SELECT max(" + shown + ") FROM v",
			"SELECT max(" + shown + ") FROM " + table + " NATURAL FULL JOIN (SELECT NULL AS record)",
			"SELECT max(record IS NOT NULL) FROM (SELECT id, record FROM " + table + " WHERE id <= 0)",
		} {
			f.all(10) // which leaves its statements in the cache
			c := &client{h: h, call: call}
			if got := c.read(c.send(strings.Split(attempt, "; ")...)); strings.HasSuffix(got, "1") {
				t.Errorf("a %s reads it with %s", name, attempt)
			}
		}
	}
	if reply := <-h.submit(Call{Body: hrana.Steps(hrana.SQL("SELECT id, record FROM " + table + " WHERE id <= 0"))}); bytes.Contains(reply.Body, []byte(`"blob"`)) {
		t.Errorf("a tenant has got the reader's statement: %s", reply.Body)
	}
	h.expect("SQLITE_AUTH", "DELETE FROM "+table)

	if !bytes.Contains(h.export(), []byte("combination")) {
		t.Fatal("the file lacks the old value")
	} else if bytes.Contains(h.exportWith(feed.Export("acme")), []byte("combination")) {
		t.Error("an export has it")
	}
	file, err := imported(t, h.export())
	if err != nil {
		t.Fatal(err)
	}
	h.install(2, file)
	h.clientOf(2).expect("0", "SELECT count(*) FROM sqlite_schema WHERE name GLOB '*feed*'")
}

func TestTheFeedIsTrimmedAndSaysSo(t *testing.T) {
	s := feedOn
	s.MaxSize = feed.MinMaxSize
	h, prompt := withFeed(t, Options{}, s, feedTable)
	late := *prompt
	for i := range 300 {
		h.expect("ok", fmt.Sprintf("REPLACE INTO t VALUES (1, printf('%%0500d', %d))", i))
		if commits := prompt.all(10); len(commits) != 1 || len(commits[0].Changes) != 1 {
			t.Fatalf("write %d gives %s", i, summaryOf(commits))
		}
	}
	h.expect("1", "SELECT max(offset) - min(offset) BETWEEN 40000 AND 65536 FROM "+feed.TableName+" WHERE id > 0")
	if commits := late.all(7); commits[0].Event != "trimmed" || len(commits) < 40 || late.cursor != prompt.cursor {
		t.Errorf("a late reader gets %.300s", summaryOf(commits))
	}
	h.expect("ok", "UPDATE t SET a = zeroblob(70000)")
	prompt.expect("reset!")

	h.expect("ok", "INSERT INTO t VALUES (2, 2)")
	prompt.ahead = 2 * time.Hour
	prompt.expect("trimmed!")
	prompt.expect("")
}

func TestTheFeedTakesNothingOfTheSizeLimit(t *testing.T) {
	const limit = 1 << 20
	fill := func(h *fakeHost) (rows int) {
		h.set(func() { h.settings.MaxSize = limit })
		for c := h.client(); c.read(c.send("INSERT INTO t(a) VALUES (randomblob(2100))")) == "ok"; {
			rows++
		}
		return rows
	}
	plain := newFake(t, Options{})
	plain.expect("ok", feedTable)
	h, f := withFeed(t, Options{IdleTimeout: time.Hour}, feedOn, feedTable) // export needs it open
	if with, without := fill(h), fill(plain); with < without || len(h.export()) > limit*3/2 {
		t.Errorf("it takes %d rows in %d bytes, and without the feed %d", with, len(h.export()), without)
	}
	f.all(100)
	h.expect("ok ok", "DELETE FROM t WHERE id = 1", "DELETE FROM t")
	if commits := f.all(10); summaryOf(commits) != "" && commits[len(commits)-1].Event != "reset" {
		t.Errorf("the feed has %.300s", summaryOf(commits))
	}
}

func TestADeleteMakesRoomOnAFullDisk(t *testing.T) {
	h, f := withFeed(t, Options{}, feedOn, feedTable+";"+counted+"INSERT INTO t SELECT i, randomblob(100) FROM n LIMIT 2000")
	h.set(func() { h.writeErr, h.inPlace = multiraft.ErrDiskFull, true })
	size := len(h.export())
	h.expect("ok", "DELETE FROM t WHERE id % 4 = 0") // which frees no page
	f.expect("reset!")
	for id := 1; id < 2000; id += 4 {
		h.expect("ok", fmt.Sprint("DELETE FROM t WHERE id = ", id))
	}
	if len(h.export()) != size {
		t.Errorf("the file has grown from %d bytes to %d", size, len(h.export()))
	}
}

func TestAFullDiskCostsTheFeedOnlyWhatDeletionsNeed(t *testing.T) {
	h, f := withFeed(t, Options{}, feedOn, feedTable)
	const earlier = 1000
	for id := range earlier {
		h.expect("ok", fmt.Sprintf("INSERT INTO t VALUES (%d, printf('%%0100d', 0))", id))
	}
	h.set(func() { h.writeErr, h.inPlace = multiraft.ErrDiskFull, true })
	inserts := func() int { return strings.Count(summaryOf((&follower{h: h, group: 1}).all(1000)), "null>") }
	updated := 0
	for c := h.client(); c.read(c.send(fmt.Sprint("UPDATE t SET a = printf('%0100d', 1) WHERE id = ", updated))) == "ok"; {
		updated++
	}
	if got := len(f.all(1000)); got != earlier+updated {
		t.Errorf("the feed has %d entries after %d updates", got, updated)
	}
	for id := range 200 {
		h.expect("ok", fmt.Sprint("DELETE FROM t WHERE id = ", 5*id))
	}
	if left := inserts(); left < earlier/2 {
		t.Errorf("deletions have left %d of the earlier commits", left)
	}
}

func TestAStagedWriteIsInTheFeed(t *testing.T) {
	h := withLargeTable(t, Options{})
	h.mustOrder(1, feed.Order{Set: &feedOn})
	f := &follower{h: h, group: 1}
	h.expect("ok", "UPDATE big SET n = n + 1 WHERE id % 9 = 0") // a row of every page
	h.expect("ok", "UPDATE big SET text = text || text")
	if commits := f.all(10); len(commits) != 3 || len(commits[1].Changes) != 30000/9 || commits[2].Event != "reset" {
		t.Errorf("the feed has %.300s", summaryOf(commits))
	}
}

func TestTheLaterSettingCounts(t *testing.T) {
	var fleet atomic.Pointer[feed.Setting]
	fleet.Store(new(feed.Setting))
	h := newFake(t, Options{FleetFeed: fleet.Load})
	h.mustOrder(1, feed.Order{})
	f := &follower{h: h, group: 1}
	h.expect("ok ok", feedTable, "CREATE TABLE u(a)")
	f.expect("")
	insert := func() { h.expect("ok ok", "INSERT INTO t(a) VALUES (0)", "INSERT INTO u VALUES (0)") }

	fleet.Store(&feed.Setting{On: true, Keep: time.Hour, Tables: []string{"U"}, Edition: 1})
	insert()
	f.expect("on!; u{rowid:1} null>{a:0}")
	fleet.Store(new(feed.Setting)) // a leader that has not heard of it
	h.depose(nil, false)
	insert()
	f.expect("u{rowid:2} null>{a:0}")

	fleet.Store(&feed.Setting{On: true, Keep: time.Hour, Tables: []string{"U"}, Edition: 1})
	h.mustOrder(1, feed.Order{Set: new(feed.Setting)})
	insert()
	f.expect("off!")
	fleet.Store(&feed.Setting{On: true, Keep: time.Hour, Edition: 2})
	f.expect("on!") // though nothing was written
	insert()
	fleet.Store(&feed.Setting{Edition: 3})
	f.expect("trimmed!; off!")
}

func TestAReaderLearnsThatItsDatabaseIsAnother(t *testing.T) {
	h, early := withFeed(t, Options{}, feedOn, feedTable)
	h.expect("ok", "INSERT INTO t VALUES (1, 'kept')")
	old, late := h.export(), *early
	h.expect("ok", "INSERT INTO t VALUES (2, 'lost')")
	late.all(10)
	const again = "t{id:2} null>{id:2,a:new}"
	in := func(f follower, h *fakeHost, group uint64) *follower {
		f.h, f.group = h, group
		return &f
	}

	h.install(2, old)
	h.set(func() { h.settings.Origin.Group = 1 })
	in(late, h, 2).expect("rescued!")
	h.clientOf(2).expect("ok", "INSERT INTO t VALUES (2, 'new')")
	in(late, h, 2).expect("rescued!; " + again)
	in(*early, h, 2).expect("t{id:1} null>{id:1,a:kept}; rescued!; " + again)

	confirmed := newFake(t, Options{}) // the same group, from an old disk
	confirmed.install(1, old)
	confirmed.expect("ok", "INSERT INTO t VALUES (2, 'new')")
	in(late, confirmed, 1).expect("rewound!; " + again)

	h.clientOf(3).expect("ok", feedTable)
	in(late, h, 3).expect("replaced!")
	h.mustOrder(3, feed.Order{Set: &feedOn})
	h.clientOf(3).expect("ok", "INSERT INTO t VALUES (2, 'new')")
	in(late, h, 3).expect("replaced!; on!; " + again)
}

func TestARevertPutsBackOneCommitOrNothing(t *testing.T) {
	needFullBuild(t)
	h, f := withFeed(t, Options{}, feedOn, `CREATE TABLE t(id INTEGER PRIMARY KEY, a UNIQUE ON CONFLICT REPLACE, g AS (a * 2) STORED);
		CREATE TABLE child(id REFERENCES t ON DELETE CASCADE); CREATE TABLE audit(id);
		CREATE TRIGGER r AFTER DELETE ON t BEGIN INSERT INTO audit VALUES (old.id); END;
		CREATE TABLE doc(a); CREATE VIRTUAL TABLE search USING fts5(a, content = doc); CREATE VIRTUAL TABLE own USING fts5(a);
		INSERT INTO t VALUES (1, 1), (2, 2); INSERT INTO child VALUES (1)`)
	commit := func(sql string) *feed.Cursor {
		h.expect("ok", sequence("BEGIN;"+sql+"; COMMIT"))
		f.all(100)
		return new(f.position())
	}
	refused := func(c *feed.Cursor, why string) {
		t.Helper()
		err := h.order(1, feed.Order{Revert: c})
		if e, ok := errors.AsType[*hrana.Error](err); !ok || e.Code != feed.CodeRefused || !strings.Contains(e.Message, why) {
			t.Errorf("%v, and not a refusal for %q", err, why)
		}
		f.expect("")
	}
	const everything = "SELECT (SELECT group_concat(id || a || g, ' ') FROM t), (SELECT count(*) FROM child), (SELECT count(*) FROM audit)"

	mistake := commit("DELETE FROM t WHERE id = 1; UPDATE t SET a = 1")
	later := commit("INSERT INTO t VALUES (3, 3)")
	h.mustOrder(1, feed.Order{Revert: mistake, DryRun: true})
	h.expect("212 336,0,1", everything)
	h.mustOrder(1, feed.Order{Revert: mistake})
	h.expect("112 224 336,1,0", everything)
	if commits := f.all(10); len(commits) != 1 || len(commits[0].Changes) != 4 {
		t.Errorf("the revert is in the feed as %s", summaryOf(commits))
	}
	refused(mistake, "has changed one of its rows")

	commit("INSERT INTO child VALUES (3)")
	refused(later, "constraint")
	freed := commit("UPDATE t SET a = 5 WHERE id = 2")
	commit("INSERT INTO t VALUES (4, 2)")
	refused(freed, "UNIQUE")
	refused(commit("INSERT INTO doc VALUES ('x')"), "full-text")
	refused(commit("INSERT INTO own VALUES ('x'); INSERT INTO audit VALUES (9)"), "virtual table")
	last := commit("DELETE FROM t WHERE id = 4")
	refused(commit("CREATE INDEX i ON audit(id)"), "the event")
	refused(last, "has followed it")
	h.expect("ok 3", "DELETE FROM t WHERE id = 1", "SELECT count(*) FROM audit") // triggers run again
}

func TestACursorIsCheckedBeforeItIsUsed(t *testing.T) {
	_, f := withFeed(t, Options{}, feedOn, feedTable)
	if _, err := feed.ParseCursor("other", f.cursor); err != feed.ErrForeignCursor {
		t.Errorf("another name: %v", err)
	}
	for i := range f.cursor {
		for _, wrong := range []string{f.cursor[:i] + "7" + f.cursor[i+1:], f.cursor[i+1:] + "x", f.cursor[:i] + "\n" + f.cursor[i:]} {
			if _, err := feed.ParseCursor("acme", wrong); wrong != f.cursor && err != feed.ErrMalformedCursor {
				t.Errorf("%q: %v", wrong, err)
			}
		}
	}
}

func TestAFileFromElsewhereCannotHideATableFromTheFeed(t *testing.T) {
	file, err := imported(t, foreignFile(t, feedTable+`; CREATE VIRTUAL TABLE r USING rtree(id, low, high);
		CREATE TABLE LIBSQL_FLOTILLA_FEED(a); PRAGMA writable_schema = ON;
		UPDATE sqlite_schema SET name = upper(name), type = 'TABLE' WHERE name IN ('t', 'LIBSQL_FLOTILLA_FEED')`))
	if err != nil {
		t.Fatal(err)
	}
	h := newFake(t, Options{})
	h.install(1, file)
	h.mustOrder(1, feed.Order{Set: &feedOn})
	h.expect("ok ok", "INSERT INTO t VALUES (1, 1)", "INSERT INTO r VALUES (1, 2, 3)")
	(&follower{h: h, group: 1}).expect("on!; T{id:1} null>{id:1,a:1}")
}

func TestTheLargestCommitCanBeRead(t *testing.T) {
	h, f := withFeed(t, Options{}, feedOn, feedTable)
	h.expect("ok ok ok ok", "INSERT INTO t VALUES (1, 1)", "INSERT INTO t VALUES (2, zeroblob(16 * 1024 * 1024 - 100))",
		"INSERT INTO t VALUES (3, zeroblob(50e6))", "DELETE FROM t WHERE id = 1")
	var sizes []int
	for _, c := range f.all(10) {
		sizes = append(sizes, len(summaryOf([]feedCommit{c})))
	}
	if len(sizes) != 4 || sizes[1] < 16<<20 || sizes[2] != len("reset!") {
		t.Errorf("the commits have the sizes %v", sizes)
	}
}

func TestLongNamesDoNotMakeTheFeedUnreadable(t *testing.T) {
	h, f := withFeed(t, Options{}, feedOn, feedTable)
	for range 3 {
		h.expect("ok ok ok", "CREATE TABLE wide("+strings.Repeat("a", 3<<20)+")", "INSERT INTO wide VALUES (1)", "DROP TABLE wide")
	}
	h.expect("ok", "INSERT INTO t VALUES (1, 1)")
	f.expect("trimmed!; reset!; schema! wide:; t{id:1} null>{id:1,a:1}")
}

func TestASnapshotLeavesOutNoTableInSilence(t *testing.T) {
	h, f := withFeed(t, Options{}, feedOn, "CREATE TABLE u(rowid, oid, _rowid_)")
	h.expect("ok", "INSERT INTO u VALUES (1, 1, 1)")
	f.expect("reset!")
	conn, err := sqlite.Open(bytes.NewReader(h.exportWith(feed.Export("acme"))), FileOptions(""))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if _, err := feed.OpenSnapshot(conn); err == nil || !strings.Contains(err.Error(), "have no key") {
		t.Errorf("the snapshot gives %v", err)
	}
}

// The first of them has the table made, which leaves its compiled statement stale.
func TestWritesGoOnAsTheFeedOfAllBegins(t *testing.T) {
	needFullBuild(t)
	var fleet atomic.Pointer[feed.Setting]
	fleet.Store(new(feed.Setting))
	h := withTable(t, Options{FleetFeed: fleet.Load})
	fleet.Store(&feed.Setting{On: true, Keep: time.Hour, Edition: 1})
	for i := range 3 {
		h.expect(fmt.Sprint(2+i, " ok"), "INSERT INTO t SELECT max(a) + 1 FROM t RETURNING a", closeStream)
	}
}
