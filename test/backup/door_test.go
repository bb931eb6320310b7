package backup

import (
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/test/harness"
)

func (s *site) wantSpent(name, key string) {
	s.t.Helper()
	if err := s.keyedAt(name, key); harness.Code(err) != "IDEMPOTENCY_EXPIRED" {
		s.t.Errorf("the repeat of %s at %s: %v", key, name, err)
	}
}

func TestKeysOutlastEveryCopyAndResultsNone(t *testing.T) {
	t.Parallel()
	s, file := newSite(t, 1), filepath.Join(t.TempDir(), "acme.db")
	s.create("acme")
	s.start()
	s.must(s.keyed("rent"))
	s.want(0, "", "db export acme", file)
	s.must(s.keyed("payment"))
	last := s.bookmark("acme")
	s.want(0, "", "db fork acme past --at", last)
	s.wantSpent("past", "payment")

	s.must(s.node().Delete("acme"))
	s.want(0, "", "db import acme", file)
	s.must(s.keyed("refund"))
	s.bookmark("acme")
	s.want(0, "Restored", "db restore acme --at", last)
	s.wantSpent("acme", "payment")
	s.wantSpent("acme", "refund")
	s.wantRows("acme", 2)
}

func TestARestoreGivesNoAutoincrementIDOutAgain(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("acme")
	s.start()
	s.exec("acme", "CREATE TABLE a (id INTEGER PRIMARY KEY AUTOINCREMENT)")
	for want := int64(2); want <= 4; want += 2 { // at first the table has no row in sqlite_sequence
		before := s.bookmark("acme")
		s.exec("acme", "INSERT INTO a DEFAULT VALUES")
		s.want(0, "Restored", "db restore acme --at", before)
		if got := s.exec("acme", "INSERT INTO a DEFAULT VALUES RETURNING id")[0][0]; got != want {
			t.Errorf("the next id is %v, want %d", got, want)
		}
	}
	before := s.bookmark("acme")
	s.exec("acme", "INSERT INTO a VALUES (9223372036854775807)")
	s.want(0, "Restored", "db restore acme --at", before)
	s.exec("acme", "INSERT INTO a DEFAULT VALUES")
}

func TestAnImportOfAnExportWithAFeedCanBeRepeated(t *testing.T) {
	t.Parallel()
	s, file := newSite(t, 1), filepath.Join(t.TempDir(), "acme.db")
	s.want(0, "", "feed on --all")
	s.create("acme")
	s.must(s.keyed("rent"))
	s.want(0, "", "db export acme", file)
	s.want(0, "", "db import copy", file)
	s.want(0, "", "db import copy", file)
	s.exec("copy", insert)
	s.want(1, "differs from the file", "db import copy", file)
}

func TestAnImportedFileLeadsIntoNoEarlierDatabasesBackup(t *testing.T) {
	t.Parallel()
	s, file := newSite(t, 1), filepath.Join(t.TempDir(), "acme.db")
	s.create("acme")
	s.start()
	s.want(0, "", "migrate", s.migration("001_more", "CREATE TABLE more (n)"))
	s.want(0, "", "db export acme", file)
	s.must(s.node().Delete("acme"))
	s.want(0, "", "db import acme", file)
	s.want(0, "", "migrate --withdraw 001_more")
	if code, out := s.try("db restore acme --before-migration 001_more"); code == 0 || !strings.Contains(out, "no saved state") {
		t.Errorf("it exited with %d: %s", code, out)
	}
}

func TestAnUndeleteOfAnEarlierStateLeavesTheFeedOn(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("acme")
	s.start()
	before := s.bookmark("acme")
	s.want(0, "", "feed on acme")
	s.must(s.node().Delete("acme"))
	s.want(0, "Undeleted", "db undelete acme --at", before)
	var feed struct{ On bool }
	if s.must(s.node().Admin(http.MethodGet, "/v1/databases/acme/feed", nil, &feed)); !feed.On {
		t.Error("it is off")
	}
}
