package backup

import (
	"fmt"
	"net/http"
	"path/filepath"
	"testing"

	"github.com/flotilla-db/flotilla/internal/backup"
	"github.com/flotilla-db/flotilla/internal/backup/store/storetest"
)

func TestADrillCoversTheDatabasesOfANodeThatDies(t *testing.T) {
	for victim, name := range []string{"the one that was asked", "another"} {
		t.Run(name, func(t *testing.T) { drillWhileANodeDies(t, victim) })
	}
}

func drillWhileANodeDies(t *testing.T, victim int) {
	t.Parallel()
	s := newSite(t, 3)
	names := []string{"a", "b", "c", "d", "e", "f", "g", "h", "i"}
	s.create(names...)
	s.start()
	s.bookmark(names[0]) // so that the node has opened the archive
	s.bucket.Set(storetest.Hung)
	s.must(s.node().Admin(http.MethodPost, "/v1/backup/drill", nil, nil))
	s.Nodes[victim].Kill()
	s.bucket.Set(storetest.None)
	s.Nodes[victim].Start()
	var st struct {
		State      string
		Unverified int
	}
	s.Eventually("the drill has ended", func() error {
		err := s.node().Admin(http.MethodGet, "/v1/backup", nil, &st)
		if err == nil && (st.State != "ok" || st.Unverified > 0) {
			err = fmt.Errorf("%+v", st)
		}
		return err
	})
	drilled := map[string]bool{}
	for _, result := range storetest.Files(t, s.bucket.Dir, "."+string(backup.Passed)) {
		drilled[filepath.Dir(result)] = true
	}
	if len(drilled) != len(names) {
		t.Errorf("it has ended well after %d of %d databases", len(drilled), len(names))
	}
}

func TestADrillDoesNotBlameTheBackupForATenantsOwnSQL(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	const table, row = "CREATE TABLE memos (v CHECK (v <> 'bad'))", "INSERT INTO memos VALUES ('good')"
	for name, sql := range map[string][]string{
		"unchecked": {table, "PRAGMA ignore_check_constraints = ON", "INSERT INTO memos VALUES ('bad')"},
		"unindexed": {table, row, "CREATE VIRTUAL TABLE search USING fts4(v, content=memos)"},
		"orphaned":  {table, row, "CREATE VIRTUAL TABLE search USING fts4(content=memos)", "DROP TABLE memos"},
	} {
		s.create(name)
		s.exec(name, sql...)
	}
	s.start()
	s.want(0, "", "backup drill")
}
