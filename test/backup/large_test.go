package backup

import (
	"fmt"
	"regexp"
	"testing"
)

// It writes about a gigabyte, so it runs alone and leaves other tests their disk.
func TestARestoreThatIsTooLargeNamesCommandsThatWork(t *testing.T) {
	s := newSite(t, 1)
	s.create("acme")
	const rows = 33
	for n := range rows {
		s.Eventually("a row is added", func() error {
			_, err := s.node().Exec("acme", fmt.Sprintf("INSERT OR IGNORE INTO t VALUES (%d, zeroblob(8 << 20))", n))
			return err
		})
	}
	s.start()
	s.want(0, "", "migrate", s.migration("002_drafts", "DELETE FROM t"))
	s.exec("acme", "VACUUM")
	s.want(0, "", "migrate --withdraw 002_drafts")
	s.awaitSaved()

	s.want(1, "256 MiB", "db restore acme --before-migration 002_drafts --dry-run")
	refusal := s.want(1, "256 MiB", "db restore acme --before-migration 002_drafts")
	s.exec("acme", insert)
	s.wantRows("acme", 1)
	commands := regexp.MustCompile("`flotilla (.*?)`").FindAllStringSubmatch(refusal, -1)
	if len(commands) != 2 {
		t.Fatal(refusal)
	}
	s.want(0, "Deleted", commands[0][1], "--yes")
	s.want(0, "Undeleted", commands[1][1])
	s.wantRows("acme", rows)
}
