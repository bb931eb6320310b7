package backup

import (
	"testing"

	"github.com/flotilla-db/flotilla/internal/backup/store/storetest"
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
	s.want(3, warning, "migrate --release acme")
	s.want(0, `"warning": "this is in force, but `+warning, "migrate --resume --json")
}
