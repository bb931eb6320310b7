package backup

import (
	"fmt"
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/internal/backup/store/storetest"
	"github.com/flotilla-db/flotilla/test/knownbug"
)

func TestMigrateSaysThatAReleaseOrResumptionIsNotSaved(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("acme", "shop")
	s.want(0, "", "migrate --only acme", s.migration("001", "CREATE TABLE added (a);"))
	s.start()
	s.awaitSaved()
	s.bucket.Set(storetest.Full)
	const warning = "not in the backup yet"
	s.want(0, warning, "migrate --hold acme")
	for _, out := range []string{s.want(3, "is paused", "migrate --release acme"), s.want(0, "", "migrate --resume")} {
		var broken error
		if !strings.Contains(out, warning) {
			broken = fmt.Errorf("no warning in %q", out)
		}
		knownbug.Expect(t, "migrate-hides-that-it-is-not-saved", broken)
	}
}
