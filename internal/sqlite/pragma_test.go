package sqlite

import (
	"strings"
	"testing"
)

func TestEveryPragmaHasARule(t *testing.T) {
	err := open(t, new(memFile)).Query("PRAGMA pragma_list", nil, func(row *Stmt) {
		if pragmaRules[row.Text(0)] == pragmaUnknown {
			t.Errorf("%s has none", row.Text(0))
		}
	})
	if err != nil {
		t.Error(err)
	}
}

func TestHarmlessPragmasAreTakenAndChangeNothing(t *testing.T) {
	c := open(t, new(memFile), "CREATE TABLE t(a)")
	settings := ""
	for name, rule := range pragmaRules {
		if rule == pragmaTuning || rule == pragmaAnswering || rule == pragmaOff {
			settings += "PRAGMA " + name + ";"
		}
	}
	before := ask(c, settings)
	for sql, want := range map[string]string{
		"PRAGMA journal_mode=WAL": "'memory'", "PRAGMA main.Journal_Mode(off)": "'memory'",
		"PRAGMA busy_timeout = 5000": "0", "PRAGMA locking_mode = EXCLUSIVE": "'normal'",
		"PRAGMA locking_mode": "'normal'", "PRAGMA secure_delete = fast": "2", "PRAGMA key = ''": "",
		"PRAGMA secure_delete = OFF": "2", "PRAGMA read_uncommitted = off": "", "PRAGMA synchronous = FULL": "",
		"PRAGMA cache_size = 1": "", "PRAGMA cache_spill = on": "", "PRAGMA page_size = 512; VACUUM": "",
		"PRAGMA auto_vacuum = 1; VACUUM": "", "PRAGMA temp_store = MEMORY": "", "PRAGMA case_sensitive_like = False": "",
		"PRAGMA writable_schema = 0": "", "PRAGMA wal_checkpoint(TRUNCATE)": "0 -1 -1",
		"PRAGMA encoding = 'utf-8'": "", "PRAGMA no_such_thing": "", "PRAGMA no_such_thing = 1": "",
	} {
		expect(t, c, sql, want)
		expect(t, c, settings, before)
	}
	ask(c, "EXPLAIN PRAGMA cache_spill = on; EXPLAIN PRAGMA journal_mode = off")
	expect(t, c, settings, before)
}

func TestPragmasThatWouldMisleadAreRefused(t *testing.T) {
	c := open(t, new(memFile))
	for _, sql := range []string{
		"PRAGMA data_version", "PRAGMA main.DATA_VERSION", "SELECT * FROM pragma_data_version",
		"CREATE VIEW v AS SELECT * FROM pragma_data_version(); SELECT * FROM v",
		"PRAGMA max_page_count = 1", "PRAGMA count_changes = 1", "PRAGMA encoding = 'UTF-16'",
		"PRAGMA writable_schema = RESET", "PRAGMA secure_delete = ON", "PRAGMA main.Secure_Delete('true')",
		"PRAGMA secure_delete = +1", "PRAGMA secure_delete = 2", "PRAGMA key = 'secret'", "PRAGMA HexRekey = 'ab'",
	} {
		expect(t, c, sql, "SQLITE_AUTH")
	}
}

func TestTheOptionsAgreeWithTheParser(t *testing.T) {
	c := open(t, new(memFile), "CREATE TABLE t(a)")
	works := ask(c, "DELETE FROM t LIMIT 1") == ""
	for _, sql := range []string{
		"PRAGMA compile_options", "SELECT * FROM pragma_compile_options",
		counted + "SELECT sqlite_compileoption_get(i - 1) FROM n LIMIT 200",
		`SELECT column1 FROM (VALUES ('ENABLE_RTREE'), ('sqlite_ENABLE_UPDATE_DELETE_LIMIT'))
			WHERE sqlite_compileoption_used(column1)`,
	} {
		if got := ask(c, sql); !strings.Contains(got, "ENABLE_RTREE") || strings.Contains(got, "DELETE_LIMIT") != works {
			t.Errorf("%s: %s", sql, got)
		}
	}
}
