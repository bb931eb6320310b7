package backup

import (
	"os"
	"path/filepath"
	"testing"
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
