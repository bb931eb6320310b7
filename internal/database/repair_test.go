package database

import (
	"os"
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/internal/multiraft"
)

func TestADatabaseIsRepairedOnceBeforeItsFirstCall(t *testing.T) {
	needFullBuild(t)
	file, err := os.ReadFile("../sqlite/testdata/by-3.55.0.db")
	if err != nil {
		t.Fatal(err)
	}
	h := newFake(t, Options{})
	h.install(1, file)
	commits := func() (n uint64) {
		h.set(func() { n = h.groups[1].index })
		return n
	}
	before, reader := commits(), &client{h: h, call: Call{ReadOnly: true}}
	reader.expect("ok 1", integrity, "SELECT count(*) FROM updated WHERE a || '' = '-9223372036854775808'")
	h.depose(nil, true)
	reader.expect("ok", integrity)
	if n := commits() - before; n != 1 {
		t.Errorf("%d commits", n)
	}
}

func TestAFullDiskHoldsUpOnlyADatabaseThatNeedsRepair(t *testing.T) {
	needFullBuild(t)
	spoiled, err := os.ReadFile("../sqlite/testdata/by-3.55.0.db")
	if err != nil {
		t.Fatal(err)
	}
	sound := foreignFile(t, "CREATE TABLE t(a INT); CREATE INDEX i ON t(-a); INSERT INTO t VALUES (1)")
	copy(sound[96:100], spoiled[96:]) // the version that wrote it last
	for want, file := range map[string][]byte{"ok": sound, "not_applied": spoiled} {
		h := newFake(t, Options{})
		h.install(1, file)
		var before uint64
		h.set(func() { h.writeErr, before = multiraft.ErrDiskFull, h.groups[1].index })
		h.expect(want, integrity)
		h.expect(want, integrity)
		h.set(func() {
			if h.writeErr = nil; h.groups[1].index != before {
				t.Error("it has written to a full disk")
			}
		})
		h.expect("ok ok", "CREATE TABLE more(a)", integrity)
	}
}

func TestAnImportNamesTheTablesThatCannotBeUsed(t *testing.T) {
	const edit = "PRAGMA writable_schema = 1; UPDATE sqlite_schema SET sql = replace(sql, 'nocase', 'german');"
	for sql, want := range map[string]string{
		"CREATE TABLE u(id DEFAULT (uuid4()))":                                      "u (unknown function: uuid4())",
		"CREATE TABLE u(e CHECK (sha3(e) > ''))":                                    "sha3",
		"CREATE TABLE u(a COLLATE nocase);" + edit:                                  "u (no such collation sequence: german)",
		"CREATE VIEW v AS SELECT vector('[1]')":                                     "v (no such function: vector)",
		"CREATE TABLE u(a); CREATE TRIGGER g DELETE ON u BEGIN SELECT audit(); END": "u (no such function: audit)",
		`CREATE TABLE t(a); PRAGMA writable_schema = 1; INSERT INTO sqlite_schema
			VALUES ('table', 'e', 'e', 0, 'CREATE VIRTUAL TABLE e USING vec0(v float[4])')`: "e (no such module: vec0)",
	} {
		if _, err := imported(t, foreignFile(t, sql)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v", sql, err)
		}
	}
	h := newFake(t, Options{})
	h.keyed("k").expect("ok ok", "CREATE TABLE u(id DEFAULT (uuid4()))", closeStream)
	if _, err := imported(t, h.export()); err != nil {
		t.Errorf("an export: %v", err)
	}
}
