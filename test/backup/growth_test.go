package backup

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/flotilla-db/flotilla/test/harness"
)

func TestTheBackupFollowsDatabasesIntoASecondCell(t *testing.T) {
	s := newSite(t, 5)
	names := make([]string, 24)
	for i := range names {
		names[i] = fmt.Sprint("firm", i)
	}
	s.create(names...)
	s.start()
	for range 5 {
		s.Join()
		for _, name := range names {
			s.Eventually("a write is taken", func() error {
				_, err := s.node().Exec(name, fmt.Sprintf("INSERT OR IGNORE INTO t VALUES (%d, '')", len(s.Nodes)))
				return err
			})
		}
	}
	s.Eventually("databases live in the second cell", func() error {
		var overview struct{ Moving int }
		err, moved := s.node().Admin(http.MethodGet, "/v1/status", nil, &overview), 0
		for _, name := range names {
			if d, _ := s.node().Describe(name); d.Leader > "n5" || d.Leader == "n10" {
				moved++
			}
		}
		var cells struct{ Cells []struct{} }
		s.must(s.node().Admin(http.MethodGet, "/v1/cells", nil, &cells))
		if err == nil && (len(cells.Cells) < 2 || moved < len(names)/4 || overview.Moving > 0) {
			err = fmt.Errorf("%d cells, %d moved, %d moving", len(cells.Cells), moved, overview.Moving)
		}
		return err
	})
	for _, name := range names[12:] {
		s.must(s.node().Delete(name))
	}
	if st := s.awaitSaved(); st.Gaps > 0 {
		t.Errorf("%+v", st)
	}
	s = s.destroy()
	s.want(0, "Recovered 12 of 12", "backup recover --lost-at unknown --from", s.bucket.URL)
	for _, name := range names[:12] {
		s.wantRows(name, 5)
	}
}

func TestHistoryOutlivesARescue(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	s.create("acme")
	s.start()
	s.exec("acme", insert)
	before := now()
	s.exec("acme", insert)
	s.awaitSaved()
	harness.Kill(s.Nodes[1:]...)
	s.awaitState("unknown")
	s.Eventually("all is rescued", func() error {
		if code, out := s.try("db rescue --all --lost-are-off --lost n2,n3 --accept-data-loss"); code != 0 {
			return &harness.Error{Message: out}
		}
		return nil
	})
	s.exec("acme", insert)
	s.awaitSaved()
	s.wantExport("acme", 1, "--at", before)
	s = s.destroy()
	s.want(0, "Recovered 1 of 1", "backup recover --lost-at unknown --from", s.bucket.URL)
	s.wantRows("acme", 3)
}
