package backup

import (
	"fmt"
	"testing"
)

// It writes about a gigabyte, so it runs alone and leaves other tests their disk.
func TestARestoreMayChangeMoreThanOneDeltaHolds(t *testing.T) {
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

	before := s.bookmark("acme")
	s.want(0, "", "db restore acme --before-migration 002_drafts --dry-run")
	s.wantRows("acme", 0)
	s.want(0, "Restored", "db restore acme --before-migration 002_drafts")
	restored := s.bookmark("acme")
	s.exec("acme", insert)
	s.wantRows("acme", rows+1)
	if st := s.awaitSaved(); st.Gaps != 0 {
		t.Errorf("the history has a gap: %+v", st)
	}
	s.wantExport("acme", rows, "--at", restored)

	// Half way there, it was as before.
	var group, from, to uint64
	fmt.Sscanf(before+" "+restored, "%x-%d %x-%d", &group, &from, &group, &to)
	s.wantExport("acme", 0, "--at", fmt.Sprintf("%016x-%d", group, (from+to)/2))
}
