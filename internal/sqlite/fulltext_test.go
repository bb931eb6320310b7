package sqlite

import (
	"bytes"
	"testing"
)

// A file may need a module or a tokenizer of its application's. Nothing else excuses a table that does not open.
func TestAVirtualTableThatDoesNotOpenIsDamage(t *testing.T) {
	for _, c := range []struct {
		using, then, now string
		damage           bool
	}{
		{"fts5(a, b)", "version", "versioo", true},
		{"fts5(a, b)", "(k PRIMARY KEY, v)", "(k PRIMARY KEY, w)", true},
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
