package backup

import (
	"errors"
	"fmt"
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
	if out := s.want(3, "its last saved writes", "backup recover --lost-at unknown --from", s.bucket.URL); strings.Contains(out, "idle") {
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

func TestARecoveryIsCompleteOnlyAsFarAsTheArchiveShows(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("acme")
	s.start()
	var shard struct {
		ID uint64 `json:"id,string"`
	}
	s.must(s.node().Admin(http.MethodGet, "/v1/databases/_shard-0", nil, &shard))
	covered := now()
	s.awaitSaved()
	s.bucket.Set(storetest.Full)
	s.exec("acme", insert)
	uncovered := now()
	s = s.destroy()
	s.wantExport("acme", 0, "--at", covered)
	if _, refusal := s.export("acme", "--at", uncovered); !strings.Contains(refusal, "only known to be saved up to") {
		t.Errorf("the export of a time that is not saved: %s", refusal)
	}
	s.want(3, "only known to be whole up to", "backup recover --at "+uncovered, "--from", s.bucket.URL)
	s = s.destroy()
	s.want(3, "repeat this with --lost-at", "backup recover --from", s.bucket.URL)
	s.want(0, "had been recovered already", "backup recover --lost-at unknown --from", s.bucket.URL)

	for _, path := range storetest.Files(t, s.bucket.Dir, fmt.Sprintf("/lists/%016x/", shard.ID)) {
		s.must(os.Remove(path))
	}
	s.want(3, "has no list for", "backup recover --lost-at unknown --from", s.bucket.URL)
}

func TestARecoveryNamesTheArchiveInWhichItsClusterWentOn(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("acme")
	s.start()
	before, first := now(), s.awaitSaved().Archive
	s.want(0, "", "backup stop")
	s.start()
	next := s.awaitSaved().Archive
	s.destroy().want(3, next, "backup recover --lost-at unknown --from", first)
	s.sibling().want(0, "Recovered 1 of 1", "backup recover --at "+before, "--from", first)
}

func TestARehearsalNeedsNoTimeOfLoss(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("acme")
	s.start()
	s.sibling().want(0, "Recovered 1 of 1", "backup recover --from", s.bucket.URL)
}

func TestARecoverySaysIfEveryTraceOfADeletionIsLost(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("acme")
	s.start()
	s.must(s.node().Delete("acme"))
	time.Sleep(21 * time.Second) // until then it may only have been too new for its list
	s.awaitSaved()
	s = s.destroy()
	for _, kind := range []string{".end", "/marker-end_", "/deleted/"} {
		for _, path := range storetest.Files(t, s.bucket.Dir, kind) {
			s.must(os.Remove(path))
		}
	}
	s.want(3, "may have been deleted", "backup recover --lost-at unknown --from", s.bucket.URL)
}

func TestARecoveryFromABucketThatWasRolledBackIsNotComplete(t *testing.T) {
	t.Parallel()
	s, earlier := newSite(t, 1), filepath.Join(t.TempDir(), "earlier")
	s.create("acme")
	s.start()
	s.Nodes[0].Stop()
	s.must(os.CopyFS(earlier, os.DirFS(s.bucket.Dir)))
	s.Nodes[0].Start()
	s.WaitReady()
	s.exec("acme", insert)
	written := now()
	s.awaitSaved()
	s = s.destroy()
	s.must(errors.Join(os.RemoveAll(s.bucket.Dir), os.CopyFS(s.bucket.Dir, os.DirFS(earlier))))
	s.want(3, "repeat this with --lost-at", "backup recover --from", s.bucket.URL)
	s.wantRows("acme", 0)
	s.sibling().want(3, "only known to be whole up to", "backup recover --at "+written, "--from", s.bucket.URL)
}
