package sqltext

import "testing"

func TestRedactLeavesNoValue(t *testing.T) {
	for sql, want := range map[string]string{
		"":                                     "",
		"SELECT a1 FROM t WHERE b = 'it''s'":   "SELECT a1 FROM t WHERE b = ?",
		"VALUES (1.5e3, x'ff', 0x1f, ?2, :n)":  "VALUES (?, ?, ?, ?2, :n)",
		"/* ann */ SELECT\n\t\"a b\" -- ann\n": `SELECT ?`,
		"INSERT INTO t.u VALUES ('cut off":     "INSERT INTO t.u VALUES (?",

		`UPDATE "t" SET "a" = "ann" WHERE "b" = "t"."c"`: `UPDATE "t" SET "a" = ? WHERE ? = "t"."c"`,
		`INSERT INTO t ("a") VALUES ("ann"), (f("b`:      `INSERT INTO t ("a") VALUES (?), (f(?`,
		`"a" in ("ann", "bo") OR ("b" like "cy%")`:       `? in (?, ?) OR (? like ?)`,
		`SET (a, b) = ("ann", upper("bo"))`:              `SET (a, b) = (?, upper(?))`,
		`FROM "t" WHERE a IS DISTINCT FROM "ann"`:        `FROM "t" WHERE a IS DISTINCT FROM ?`,
		`a IS NOT "ann" OR a BETWEEN "bo" AND "cy"`:      `a IS NOT ? OR a BETWEEN ? AND ?`,
	} {
		if got := Redact(sql); got != want {
			t.Errorf("%q became %q", sql, got)
		}
	}
}
