package database

import (
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// needFullBuild skips a test of what only the Makefile's tags bring.
func needFullBuild(tb testing.TB) {
	tb.Helper()
	if err := sqlite.CheckBuild(); err != nil {
		tb.Skip(err)
	}
}

var partialBuild = sqlite.CheckBuild() != nil

func needModulesOf(tb testing.TB, statements ...string) {
	for _, sql := range statements {
		if partialBuild && strings.Contains(sql, "fts5") {
			needFullBuild(tb)
		}
	}
}

func TestDBStatSaysHowLargeATableIs(t *testing.T) {
	h := withTable(t, Options{})
	if c := h.client(); c.read(c.send("SELECT sqlite_compileoption_used('ENABLE_DBSTAT_VTAB')")) != "1" {
		t.Skip("this build lacks dbstat")
	}
	h.expect("1", "SELECT count(*) FROM dbstat WHERE name = 't'")
}
