package sqlite

import (
	"errors"
	"testing"

	"github.com/flotilla-db/flotilla/test/knownbug"
)

// SQLite remembers no short text.
const editedRow = `INSERT INTO t(a) VALUES (json_set('{}', '$.o.k', 'v', '$.memo', hex(zeroblob(100))))`

func TestNoIndexHoldsJSONBThatDependsOnHowItsTextWasMade(t *testing.T) {
	const refusal, indexed = "SQLITE_AUTH", "t(a, b); CREATE INDEX i ON t"
	const stored = "t(a, b, g AS (iif(json_valid(a), jsonb(a))) STORED"
	for sql, want := range map[string]string{
		indexed + "(jsonb(a))":                         refusal,
		indexed + `(hex("JSONB_remove"(a || '')))`:     refusal,
		indexed + "(jsonb_patch(a, '{}') || a -> 0)":   refusal,
		indexed + "(b) WHERE jsonb_set(a, 0, 0) > ''":  refusal,
		indexed + "(json(jsonb(a)))":                   "",
		indexed + "(jsonb(a) ->> '$.o')":               "",
		indexed + "(jsonb_extract(jsonb(a), '$.o.k'))": "",
		indexed + "(jsonb_array(jsonb(a)))":            "",

		stored + " UNIQUE)":                                                refusal,
		stored + ", FOREIGN KEY(g) REFERENCES t(a))":                       refusal,
		stored + ", h AS (hex(g)) UNIQUE)":                                 refusal,
		stored + `); CREATE INDEX i ON t("h"); ALTER TABLE t ADD h AS (g)`: refusal,
		stored + "); CREATE INDEX i ON t('g')":                             refusal,
		stored + "); CREATE INDEX i ON t(b) WHERE b = t.'g'":               refusal,
		stored + "); CREATE INDEX i ON t(a ->> 'g') WHERE b = 'g'":         "",
		stored + " NOT NULL, h AS (hex(g)) STORED)":                        "",
		stored + ", h AS (g ->> '$.o.k') STORED UNIQUE)":                   "",
		stored + "); CREATE INDEX i ON t(json_extract(g, '$.o'))":          "",
		"t(a, b, jsonb UNIQUE, g JSONB AS (json(a)) STORED UNIQUE)":        "",
	} {
		file := new(memFile)
		c := open(t, file)
		expect(t, c, "CREATE TABLE "+sql, want)
		if want != "" {
			continue
		}
		expect(t, c, editedRow, "")
		if err := verified(file.data); err != nil {
			t.Errorf("%s: %v", sql, err)
		}
		expect(t, c, "UPDATE t SET b = 1;"+integrity, "'ok'")
	}
}

func TestAnIndexOnAnExtractedObjectHasEveryRow(t *testing.T) {
	file := new(memFile)
	c := open(t, file, "CREATE TABLE t(a)", "CREATE INDEX i ON t(jsonb_extract(a, '$.o'))", editedRow)
	var broken error
	if got := ask(c, integrity); got != "'ok'" {
		broken = errors.New(got)
	}
	knownbug.Expect(t, "index-on-an-extracted-object", broken)
	if err := verified(file.data); err != nil {
		t.Errorf("its export does not import: %v", err)
	}
	expect(t, c, "REINDEX;"+integrity, "'ok'")
}
