package database

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/test/knownbug"
)

func TestHarmlessPartsOfSQLiteWork(t *testing.T) {
	h := withTable(t, Options{})
	for _, sql := range []string{"PRAGMA case_sensitive_like = ON"} {
		c := h.client()
		var broken error
		if got := c.read(c.send(sql)); got != "ok" {
			broken = fmt.Errorf("%s got %s", sql, got)
		}
		knownbug.Expect(t, "promise2-parts-of-sqlite-are-refused", broken)
	}
}

// No node runs these statements to that effect any more, but earlier versions did, as SQLite does.
func TestWhateverEarlierVersionsMadeCanBeImported(t *testing.T) {
	for _, c := range []struct{ sql, advice, remedy string }{
		{`CREATE INDEX i ON u("z"); ALTER TABLE u ADD z DEFAULT 3; ALTER TABLE u RENAME z TO y;`,
			"index i; .* REINDEX", "REINDEX"},
		{"CREATE INDEX h ON u(a); CREATE INDEX i ON u(json_array(a));", "drop the index i,", "DROP INDEX i"},
		{`ALTER TABLE u ADD z NOT NULL DEFAULT (-NULL); ALTER TABLE u DROP a;
			CREATE TABLE v(z NOT NULL); INSERT INTO v SELECT * FROM u;`,
			"in v.z; .* UPDATE", "UPDATE v SET z = 0 WHERE typeof(z) = 'null'"},
		{`CREATE VIRTUAL TABLE s USING fts5(a); CREATE UNIQUE INDEX i ON s_docsize(sz);
			INSERT INTO s VALUES ('x'), ('y');`,
			"index i .* drop it.*'rebuild'", "DROP INDEX i; INSERT INTO s(s) VALUES ('rebuild')"},
		{`CREATE VIRTUAL TABLE s USING fts5(a); CREATE UNIQUE INDEX i ON s_docsize(sz);
			INSERT INTO s VALUES ('x'), ('y'); DROP INDEX i;`,
			"main.s.*'rebuild'", "INSERT INTO s(s) VALUES ('rebuild')"},
	} {
		sql := "CREATE TABLE u(a); INSERT INTO u VALUES (1), (2);" + c.sql
		_, broken := imported(t, foreignFile(t, sql))
		knownbug.Expect(t, "old-databases-that-do-not-import", broken)
		if broken != nil && !regexp.MustCompile(c.advice).MatchString(broken.Error()) {
			t.Errorf("want %q in %q", c.advice, broken)
		}
		if _, err := imported(t, foreignFile(t, sql+c.remedy)); err != nil {
			t.Errorf("after %s: %v", c.remedy, err)
		}
	}
}

// Left alone, the function takes minutes. A read that happens to be moved to a snapshot before it
// gets there holds up nobody, so there are several tries.
func TestASlowFunctionInAReadHoldsUpNoWriter(t *testing.T) {
	const slow = "SELECT instr(hex(zeroblob(4000000)), hex(zeroblob(2000000)) || '1')"
	const limit = 2 * time.Second
	h := withTable(t, Options{MaxCallTime: limit})
	var broken error
	for try := 0; try < 20 && broken == nil; try++ {
		reader, began := &client{h: h, call: Call{ReadOnly: true}}, time.Now()
		reply := reader.send(slow)
		writer := h.client()
		writer.read(writer.send("UPDATE t SET a = a + 1"))
		if took := time.Since(began); took >= limit {
			broken = fmt.Errorf("the write waited for %v, until the read's time was up", took)
		}
		<-reply
	}
	knownbug.Expect(t, "slow-function-holds-up-writers", broken)
}

// The read needs a millisecond of work. A slow disk stands in for the CPU that it does not get.
func TestAStarvedReadIsNotCalledTooLong(t *testing.T) {
	fs := &sluggishFS{FS: disk.NewMem(rand.New(rand.NewPCG(1, 2)))}
	h := newFakeOn(t, fs, Options{IdleTimeout: time.Hour})
	h.expect("ok", "CREATE TABLE u AS "+counted+"SELECT i, randomblob(900) FROM n LIMIT 300")
	h.atRest(func(*tenant) { h.m.options.MaxCallTime = 100 * time.Millisecond })
	fs.delay.Store(int64(250 * time.Millisecond))
	reader := h.client()
	got := reader.read(reader.send("SELECT sum(i) FROM u"))
	fs.delay.Store(0)
	var broken error
	if got == "SQLITE_INTERRUPT" {
		broken = errors.New("a read that only waited is told to do less at once")
	} else if got != "not_applied" && got != "45150" {
		t.Fatalf("the read got %s", got)
	}
	knownbug.Expect(t, "starved-read-is-called-too-long", broken)
}
