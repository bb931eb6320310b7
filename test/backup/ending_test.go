package backup

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup/store/storetest"
)

func TestARecoverySaysIfTheLastPackIsLostWithAllItsMarkers(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("acme", "idle")
	s.start()
	s.exec("acme", insert)
	s.awaitSaved()
	s.awaitBeat()
	s.awaitBeat() // the first may have been on its way
	s = s.destroy()
	for _, kind := range []string{"/packs/", "/footers/", "/witnesses/"} {
		for _, path := range storetest.Files(t, s.bucket.Dir, kind) {
			s.must(os.Remove(path))
		}
	}
	if out := s.want(3, "its last saved writes", "backup recover --from", s.bucket.URL); strings.Contains(out, "idle") {
		t.Error(out)
	}
}

func TestARecoverySaysIfTheArchiveEndsLongBeforeItsCluster(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("acme")
	s.start()
	s.Eventually("it has beaten", func() error {
		_, err := os.Stat(filepath.Join(filepath.Dir(storetest.Files(t, s.bucket.Dir, "/key-1")[0]), "beat"))
		return err
	})
	lost := time.Now()
	s = s.destroy()
	s.want(0, "last heard from its cluster", "backup recover --lost-at "+lost.Format(time.RFC3339), "--from", s.bucket.URL)
	later := lost.Add(5 * time.Minute).Format(time.RFC3339) // as if the bucket had gone back by so much
	s.want(3, "rolled back", "backup recover --lost-at "+later, "--from", s.bucket.URL)
	s.want(1, "lost_at", "backup recover --lost-at yesterday --from", s.bucket.URL)
}

func TestAnErasureAnswersWhatItHasNotErased(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("acme")
	s.start()
	var answer struct {
		NotErased []string `json:"not_erased"`
	}
	s.must(s.node().Admin(http.MethodDelete, "/v1/databases/acme?erase=1", nil, &answer))
	if !strings.Contains(strings.Join(answer.NotErased, "\n"), "the nodes' logs") {
		t.Errorf("it names %q", answer.NotErased)
	}
}
