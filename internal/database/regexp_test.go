package database

import (
	"strings"
	"testing"
)

func TestRegexp(t *testing.T) {
	h := newFake(t, Options{})
	for sql, want := range map[string]string{
		`'invoice 17' REGEXP '\d+$'`:                     "1",
		`'Zwölf' REGEXP '^zw.lf'`:                        "0",
		`'ZWÖLF' REGEXP '(?i)^zwölf$'`:                   "1",
		`1.50 REGEXP '^1\.5$'`:                           "1",
		`x'' REGEXP ''`:                                  "1",
		`'a' || char(0) || 'b' REGEXP 'b'`:               "1",
		`coalesce(NULL REGEXP 'a', 'a' REGEXP NULL, 7)`:  "7",
		`hex(zeroblob(100000)) || 'x' REGEXP '^(0*)*x$'`: "1",
		`hex(zeroblob(100000)) || 'x' REGEXP '^(0*)*$'`:  "0",
		`'a' REGEXP '(?=a)'`:                             "SQLITE_ERROR",
		`'a' REGEXP hex(zeroblob(2501))`:                 "SQLITE_ERROR",

		`'a' REGEXP '(` + strings.Repeat("a", 4000) + `){1000}'`: "SQLITE_ERROR",
	} {
		h.expect(want, "SELECT "+sql)
	}
	h.expect("ok ok ok SQLITE_CONSTRAINT ok", `CREATE TABLE u (e CHECK (e REGEXP '^\pL{1,64}@'))`,
		"CREATE INDEX i ON u (e) WHERE e REGEXP 'com$'", "INSERT INTO u VALUES ('a@b.com'), (NULL)",
		"INSERT INTO u VALUES ('a')", integrity)
	if _, err := imported(t, foreignFile(t, "CREATE TABLE u(e CHECK (e REGEXP '@'))")); err != nil {
		t.Errorf("an import: %v", err)
	}
}
