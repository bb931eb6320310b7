package backup

import (
	"testing"

	"github.com/flotilla-db/flotilla/internal/backup/store/storetest"
)

func TestABookmarkIsNeverOfThePast(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("acme")
	s.start()
	s.bookmark("acme")
	s.bucket.Set(storetest.Full)
	s.exec("acme", insert)
	var history struct {
		Bookmark string
		Ranges   []any
	}
	s.must(s.node().Admin("GET", "/v1/databases/acme/history", nil, &history))
	if history.Bookmark != "" || len(history.Ranges) == 0 {
		t.Errorf("while the last write cannot be saved, the history is %+v", history)
	}
	s.want(0, "no bookmark", "db history acme")

	s.bucket.Set(storetest.None)
	s.want(0, "", "db fork acme later --at", s.bookmark("acme"))
	s.wantRows("later", 1)
}
