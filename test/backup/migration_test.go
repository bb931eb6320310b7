package backup

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup/store/storetest"
	"github.com/flotilla-db/flotilla/test/harness"
)

func TestAMigrationIsNotUndoneOnlyToRunAgain(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("acme")
	s.start()
	s.want(0, "", "migrate", s.migration("002_drafts", "DELETE FROM t"))
	s.exec("acme", insert)
	for _, flag := range []string{"", "--migrate"} {
		s.want(1, "migrate --withdraw 002_drafts", "db restore acme --before-migration 002_drafts "+flag)
	}
	s.wantRows("acme", 1)
}

func TestAMigrationThatFollowsARestoreCanBeUndone(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("acme")
	s.start()
	s.exec("acme", insert)
	dir := s.migration("002_drafts", insert)
	s.must(os.WriteFile(filepath.Join(dir, "003_purge.sql"), []byte("DELETE FROM t"), 0o600))
	s.want(0, "", "migrate", dir)
	for rows, migration := range []string{"002_drafts", "003_purge"} {
		s.want(0, "", "migrate --withdraw", migration)
		s.want(0, "Restored 1 database", "db restore --all --migrate --before-migration", migration)
		s.wantRows("acme", rows)
	}
}

func TestARecoveryToJustAfterAReleaseHasNoHold(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.start()
	s.want(0, "", "migrate --hold shop")
	s.want(0, "", "migrate", s.migration("001_table", "CREATE TABLE t (n)"))
	s.must(s.node().Admin(http.MethodDelete, "/v1/databases/shop/hold", nil, nil))
	released := now()
	s.want(0, "", "migrate --hold later")
	s.awaitSaved()
	s = s.destroy()
	s.want(0, "Recovered", "backup recover --at "+released, "--from", s.bucket.URL)
	s.must(s.node().Create("shop", nil))
	s.Eventually("it has the migration", func() error {
		_, err := s.node().Exec("shop", "SELECT * FROM t")
		return err
	})
}

func TestARecoveryNamesAMigrationThatWasSavedLate(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("acme")
	s.start()
	s.bucket.Set(storetest.Cut)
	s.want(0, "", "migrate", s.migration("002_row", insert))
	at := now()
	s.awaitState("behind")
	s.restart(harness.Stop) // which ends the uploads that had begun before that time
	s.bucket.Set(storetest.None)
	s.awaitSaved()
	s = s.destroy()
	s.want(3, "it has 002_row", "backup recover --at "+at, "--from", s.bucket.URL)
}

func TestTheUndoOfAMigrationThatARestoreRanTakesBackNoOther(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("acme")
	s.start()
	before, dir := s.bookmark("acme"), s.migration("9_good", insert)
	s.must(os.WriteFile(filepath.Join(dir, "10_bad.sql"), []byte(insert), 0o600))
	s.want(0, "", "migrate", dir)
	s.want(0, "Restored", "db restore acme --migrate --at", before)
	s.want(0, "", "migrate --hold acme")
	s.want(1, "--before-migration 9_good", "db restore acme --before-migration 10_bad")
	s.wantRows("acme", 2)
}

func TestARecoveryFromAMirrorKeepsAHold(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.start()
	mirrored := storetest.Files(t, s.bucket.Dir, "/lists/")
	s.want(0, "", "migrate --hold acme")
	s.awaitSaved()
	at := now()
	s = s.destroy()
	for _, path := range storetest.Files(t, s.bucket.Dir, "/lists/") {
		if !slices.Contains(mirrored, path) {
			s.must(os.Chtimes(path, time.Time{}, time.Now().Add(time.Hour)))
		}
	}
	s.want(3, "disagree", "backup recover --at "+at, "--from", s.bucket.URL)
	var hold struct{ Held bool }
	if s.must(s.node().Admin(http.MethodGet, "/v1/databases/acme/hold", nil, &hold)); !hold.Held {
		t.Error("the hold is gone")
	}
}
