package sqlite

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

func verified(data []byte) error {
	return Verify(&memFile{data: slices.Clone(data)}, Options{MemoryLimit: 64 << 20}, time.Minute)
}

// asForeign has the header say that SQLite 3.40.1 wrote a file last.
func asForeign(data []byte) []byte {
	return slices.Concat(data[:96], []byte{0, 0x2e, 0x63, 0x01}, data[100:])
}

// The other SQLite is played by another expression of the same length.
func TestAStoredColumnThatWasComputedOtherwiseIsRefused(t *testing.T) {
	for _, c := range []struct{ table, then, now string }{
		{"t(a, b, g AS (%s) STORED); CREATE INDEX i ON t(g)", "upper(a)", "lower(a)"},
		{"t(a, b, g AS (%s) STORED)", "upper(a)", "lower(a)"},
		{"t(a, b, g TEXT COLLATE NOCASE AS (%s) STORED UNIQUE)", "upper(a)", "lower(a)"},
		{"t(a PRIMARY KEY, b, f AS (%s), g AS (f) STORED UNIQUE) WITHOUT ROWID", "upper(a)", "lower(a)"},
		{"t(a ANY, g REAL GENERATED ALWAYS AS (%s) STORED, b INT) STRICT", "2.68", "2.67"},
		{"t(a, b, g AS (%s) STORED, h AS (a) STORED)", "1.0", "001"},
		{"t(a, b, g AS (%s) STORED)", "trim(a)", "json(a)"},
	} {
		made := new(memFile)
		expect(t, open(t, made), "CREATE TABLE "+fmt.Sprintf(c.table, c.then)+
			"; INSERT INTO t(a) VALUES ('1'), ('x')", "")
		other := bytes.Replace(made.data, []byte(c.then), []byte(c.now), 1)
		for _, header := range []func([]byte) []byte{slices.Clone[[]byte], asForeign} {
			if err := verified(header(made.data)); err != nil {
				t.Errorf("%s, as it was made: %v", c.table, err)
			}
			if err := verified(header(other)); !strings.Contains(fmt.Sprint(err), "STORED column t.g ") {
				t.Errorf("%s: %v", c.table, err)
			}
		}
	}
}

func TestAStoredColumnThatCannotBeComparedIsTakenOnlyFromThisVersion(t *testing.T) {
	wide := ""
	for i := range 1998 {
		wide += fmt.Sprintf(", c%d", i)
	}
	for _, columns := range []string{
		"g AS (json_array(a)) STORED", "f AS (json_array(a)) STORED, g AS (f || '') STORED",
		"g AS (a) STORED" + wide,
	} {
		file := new(memFile)
		open(t, file, "CREATE TABLE t(a, "+columns+")", "INSERT INTO t(a) VALUES (json('[1]'))")
		if err := verified(file.data); err != nil {
			t.Errorf("%.80s: %v", columns, err)
		}
		if verified(asForeign(file.data)) == nil {
			t.Errorf("%.80s was taken from another version", columns)
		}
	}
}

func TestWhateverThisVersionStoredIsTaken(t *testing.T) {
	types := []string{"", `""`, "INT", "REAL", "TEXT", "BLOB", "ANY", "DECIMAL(8, 2) /* AS */", "INT -- ,\n"}
	values := []string{
		"NULL", "1", "1.0", "-0.0", "2.675", "0.1 + 0.2", "9007199254740993", "140737488355328", "1e999",
		"'007'", "'1e3'", "'x'", "x'31'", "zeroblob(2)", "json('[1]')", "json('1')", "CAST(x'ff' AS TEXT)",
	}
	columns := ""
	for i, expression := range []string{
		"a", "a + 0", "a || ''", "a / 2", "typeof(a)", "quote(a)", "round(a, 2)", "a = '1'", "a < v", "v",
		"g0", "typeof(g0)", "id", `"rowid"`, "CAST(a AS NUMERIC)", "json_array(a || '')", "subtype(a)",
	} {
		columns += fmt.Sprintf(", g%d %%[2]s AS (%s) STORED", i, expression)
	}
	for _, source := range types {
		for _, stored := range types {
			file := new(memFile)
			c := openLenient(t, file, fmt.Sprintf("CREATE TABLE t(id INTEGER PRIMARY KEY, a %[1]s, v %[2]s AS (a)"+
				columns+")", source, stored))
			for _, value := range values {
				run(t, c, "INSERT INTO t(a) VALUES ("+value+")")
			}
			run(t, c, "ALTER TABLE t ADD fails AS (json(a))")
			if err := verified(file.data); err != nil {
				t.Errorf("%q from %q: %v", stored, source, err)
			}
		}
	}
}
