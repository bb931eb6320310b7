package sqlite

import (
	"bytes"
	"errors"
	"io"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/sqlite/result"
	"github.com/flotilla-db/flotilla/internal/sqlite/trailer"
	"github.com/flotilla-db/flotilla/test/knownbug"
)

// A file may need a module or a tokenizer of its application's.
func TestAVirtualTableThatDoesNotOpenIsDamage(t *testing.T) {
	for _, c := range []struct {
		using, then, now string
		damage           bool
	}{
		{"fts5(a, b)", "version", "versioo", true},
		{"fts5(a, b)", "(k PRIMARY KEY, v)", "(k PRIMARY KEY, w)", true},
		{"fts5(a, b, detail=none)", "none", "nine", true},
		{"fts4(a, b)", "leaves_end_block", "leaves_end_clock", true},
		{"rtree(id, a, b)", "parentnode", "parentnole", true},
		{"rtree(id, a, b)", "rtree", "other", false},
		{"fts4(a, b, tokenize=porter)", "porter", "custom", false},
		{"fts5(a, b, tokenize=porter)", "porter", "custom", false},
		{"fts5(a, b, tokenize='porter ascii')", "ascii", "other", false},
	} {
		file := new(memFile)
		open(t, file, "CREATE VIRTUAL TABLE v USING "+c.using, "INSERT INTO v(a, b) VALUES (1, 2)")
		changed := bytes.ReplaceAll(file.data, []byte(c.then), []byte(c.now))
		if err := verified(changed); bytes.Equal(changed, file.data) || (err != nil) != c.damage {
			t.Errorf("%s with %s: %v", c.using, c.now, err)
		}
	}
}

func TestDamageInAVirtualTablesRowOfTheSchemaIsFound(t *testing.T) {
	file := new(memFile)
	open(t, file, "CREATE VIRTUAL TABLE v USING fts5(a)")
	const rowidAndHeader = 7 // bytes ahead of the row's first value
	file.data[bytes.Index(file.data, []byte("tablevvCREATE"))-rowidAndHeader] ^= 2
	if verified(file.data) == nil {
		t.Error("two rows of the schema have one id, and the file is taken")
	}
}

func TestAFullTextTableGetsNoNameUnderWhichItDoesNotOpen(t *testing.T) {
	for module, reserved := range map[string]string{"fts3": "docid", "fts4": "docid", "fts5": "rank"} {
		file := new(memFile)
		c := open(t, file, "CREATE VIRTUAL TABLE v USING "+module+"(notes)", "INSERT INTO v VALUES ('x')")
		for _, name := range []string{"notes", "NOTES", reserved} {
			expect(t, c, "ALTER TABLE v RENAME TO "+name, result.CodeError)
			expect(t, c, "BEGIN; INSERT INTO v VALUES ('y'); ALTER TABLE v RENAME TO "+name, result.CodeError)
			expect(t, c, "INSERT INTO v VALUES ('y'); COMMIT", "")
		}
		expect(t, c, "ALTER TABLE v RENAME TO other", "")
		expect(t, c, "SELECT count(*) FROM other WHERE other MATCH 'x OR y'", "7")
		if err := verified(file.data); err != nil {
			t.Errorf("%s: %v", module, err)
		}

		// What SQLite itself, or an earlier version, has let happen.
		if err := verified(bytes.ReplaceAll(file.data, []byte("(notes)"), []byte("(other)"))); err != nil {
			t.Errorf("%s with a column of its own name: %v", module, err)
		}
	}
}

func TestOnlyASoundFullTextIndexMayBeTooLargeToCheck(t *testing.T) {
	file := new(memFile)
	c := open(t, file, "CREATE VIRTUAL TABLE v USING fts5(a)", "INSERT INTO v VALUES ('x')")
	sound := bytes.Clone(file.data)
	c.setOption(defensive, false)
	// The index's first level claims 2^28 segments.
	run(t, c, "UPDATE v_data SET block = x'0000000001010100ffffff7f010101' WHERE id = 10")
	if verified(sound) != nil || verified(file.data) == nil {
		t.Errorf("sound: %v; damaged: %v", verified(sound), verified(file.data))
	}

	file = new(memFile)
	open(t, file, "CREATE VIRTUAL TABLE v USING fts5(a)",
		"INSERT INTO v VALUES (replace(hex(zeroblob(3000000)), '00', 'x '))")
	if err := Verify(bytes.NewReader(file.data), Options{MemoryLimit: 5 << 20}, time.Minute); err != nil {
		t.Errorf("sound and large: %v", err)
	}
}

// damagedFullText has v index a text, and then runs some SQL and replaces some bytes.
func damagedFullText(t *testing.T, using, text, damage, then, now string) (sound, damaged error) {
	file := new(memFile)
	conn := open(t, file, "CREATE TABLE t(a)", "INSERT INTO t VALUES ("+text+")",
		"CREATE VIRTUAL TABLE v USING "+using, "INSERT INTO v(rowid, a) SELECT rowid, a FROM t")
	verify := func(data []byte) error {
		return Verify(bytes.NewReader(data), Options{MemoryLimit: 5 << 20}, time.Minute)
	}
	sound = verify(file.data)
	conn.setOption(defensive, false)
	conn.guard.off = true
	expect(t, conn, damage, "")
	return sound, verify(bytes.ReplaceAll(file.data, []byte(then), []byte(now)))
}

func TestAnImportFindsDamageInEveryFullTextTable(t *testing.T) {
	const (
		format = "UPDATE v_config SET k = 'versioo' WHERE k = 'version'"
		word   = "UPDATE v_segdir SET root = CAST(replace(root, 'x', 'y') AS BLOB)"
		root   = "UPDATE v_segdir SET root = x'00017809'"
		levels = "UPDATE v_data SET block = x'0000000001010100ffffff7f010101' WHERE id = 10"
		places = "UPDATE v_data SET block = x'0000000d02307801ffffff7f0204' WHERE id > 10"
		large  = "replace(hex(zeroblob(3000000)), '00', 'x ')"
	)
	for _, c := range []struct{ using, text, damage, then, now string }{
		{"fts5(a, content='')", "'x'", format, "", ""},
		{"fts5(a, content=t)", "'x'", format, "", ""},
		{"fts5(a, content=t)", "'x'", places, "", ""},
		{"fts5(a)", large, levels, "", ""},
		{"fts4(a, matchinfo=fts3)", "'x'", word, "", ""},
		{"fts4(a, languageid=l)", "'x'", word, "", ""},
		{"fts4(content=t, notindexed=a)", "'x'", "", "leaves_end_block", "leaves_end_clock"},
		{"fts4(content=t)", "'x'", root, "", ""},
		{"fts4(a, compress=hex, uncompress=unhex)", "'x'", root, "", ""},
		{"fts4(a, content=t, order=desc)", "'x'", "", "order=", "ordfr="},
		{"fts5(a, detail=none)", "'x'", "", "detail=", "detbil="},
		{"fts5(a)", "'x'", "", "fts5", "ftr5"},
		{"fts4(a)", "'x'", "", "fts4", "fts6"},
	} {
		if sound, damaged := damagedFullText(t, c.using, c.text, c.damage, c.then, c.now); sound != nil || damaged == nil {
			t.Errorf("%+v: sound: %v; damaged: %v", c, sound, damaged)
		}
	}
}

func TestAFullTextIndexThatSQLHasPartedFromItsContentImports(t *testing.T) {
	const wrongDeletion = "INSERT INTO v(v, rowid, a) VALUES ('delete', 1, 'never there');"
	for using, history := range map[string]string{
		"fts5(a, content='')":                     wrongDeletion + "INSERT INTO v(rowid, a) VALUES (2, 'again')",
		"fts5(a, content=t)":                      wrongDeletion + "DROP TABLE t",
		"fts4(content=t, prefix=1, order=desc)":   "UPDATE t SET a = 'other'; DELETE FROM v WHERE rowid = 1",
		"fts4(CONTENT=t, notindexed=b)":           "DROP TABLE t",
		"fts4(a, compress=hex, uncompress=lower)": "",
		"fts4(a, languageid=l)":                   "UPDATE v SET l = rowid",
		"fts4(a ;, content=t)":                    "DELETE FROM t",
		"fts3(a, content=t)":                      "",
	} {
		file := new(memFile)
		c := open(t, file, "CREATE TABLE t(a, b)", "INSERT INTO t(a) VALUES ('x y'), ('y z')",
			"CREATE VIRTUAL TABLE v USING "+using, "INSERT INTO v(rowid, a) SELECT rowid, a FROM t")
		expect(t, c, history, "")
		if err := verified(file.data); err != nil {
			t.Errorf("%s: %v", using, err)
		}
	}
}

// Ordinary SQL can make the very same index, so only the export's checksum shows the damage.
func TestAnImportFindsAChangedWordInAnIndexWithoutItsOwnContent(t *testing.T) {
	file := new(memFile)
	open(t, file, "CREATE VIRTUAL TABLE v USING fts5(a, content='')", "INSERT INTO v VALUES ('invoice')")
	r, size, _ := trailer.Append(bytes.NewReader(file.data), file.Size())
	export, _ := io.ReadAll(r)
	if n, err := trailer.Check(bytes.NewReader(export), size); err != nil || verified(export[:n]) != nil {
		t.Fatal("the sound export is refused", err)
	}
	damaged := bytes.Replace(export, []byte("invoice"), []byte("invoicf"), 1)
	if _, err := trailer.Check(bytes.NewReader(damaged), size); !errors.Is(err, trailer.ErrDamaged) {
		t.Error("the damaged file is taken", err)
	}
}

func TestAnImportFindsAChangedWordInAFileFromElsewhere(t *testing.T) {
	file := new(memFile)
	open(t, file, "CREATE VIRTUAL TABLE v USING fts5(a, content='')", "INSERT INTO v VALUES ('invoice')")
	const search = "SELECT count(*) FROM v('invoice')"
	damaged := bytes.Replace(asForeign(file.data), []byte("invoice"), []byte("invoicf"), 1)
	expect(t, open(t, &memFile{data: asForeign(file.data)}), search, "1")
	expect(t, open(t, &memFile{data: bytes.Clone(damaged)}), search, "0")
	var broken error
	if verified(damaged) == nil {
		broken = errors.New("it is taken, and a search misses the row")
	}
	knownbug.Expect(t, "foreign-full-text-index-imports-with-its-damage", broken)
}
