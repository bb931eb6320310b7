package sqlite

import (
	"bytes"
	"errors"
	"testing"
	"time"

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
			expect(t, c, "ALTER TABLE v RENAME TO "+name, codeError)
			expect(t, c, "BEGIN; INSERT INTO v VALUES ('y'); ALTER TABLE v RENAME TO "+name, codeError)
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

func TestAnImportFindsDamageInEveryFullTextTable(t *testing.T) {
	const (
		format = "UPDATE v_config SET k = 'versioo' WHERE k = 'version'"
		root   = "UPDATE v_segdir SET root = CAST(replace(root, 'x', 'y') AS BLOB)"
		length = "UPDATE v_data SET block = x'0000000001010100ffffff7f010101' WHERE id = 10"
	)
	for name, c := range map[string]struct{ using, text, damage string }{
		"without content":      {"fts5(a, content='')", "'x'", format},
		"with a rare option":   {"fts4(a, matchinfo=fts3)", "'x'", root},
		"in an option's name":  {"fts5(a, detail=none)", "'x'", "SELECT 1"},
		"too large to rebuild": {"fts5(a)", "replace(hex(zeroblob(3000000)), '00', 'x ')", length},
	} {
		t.Run(name, func(t *testing.T) {
			file := new(memFile)
			conn := open(t, file, "CREATE VIRTUAL TABLE v USING "+c.using, "INSERT INTO v VALUES ("+c.text+")")
			conn.setOption(defensive, false)
			run(t, conn, c.damage)
			damaged := bytes.ReplaceAll(file.data, []byte("detail="), []byte("detbil="))
			var broken error
			if Verify(bytes.NewReader(damaged), Options{MemoryLimit: 5 << 20}, time.Minute) == nil {
				broken = errors.New("the damaged file is taken")
			}
			knownbug.Expect(t, "import-misses-damage-in-some-full-text-tables", broken)
		})
	}
}
