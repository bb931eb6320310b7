package backup

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/internal/backup/store/storetest"
)

// The nodes are lost as soon as the revocations are acknowledged, and then the newest of all settings and lists.
func TestARecoveryRevivesNoToken(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.start()
	s.create("acme", "revoked")
	good, leaked, old := s.token("acme"), s.token("acme"), s.token("revoked")
	s.awaitSaved()
	if out := s.want(0, "", "db revoke revoked") + s.want(0, "", "token revoke", leaked); strings.Contains(out, "backup") {
		s.awaitSaved() // on a starved machine
	}
	s = s.destroy()
	newest := map[string]string{}
	for _, path := range slices.Sorted(slices.Values(storetest.Files(t, s.bucket.Dir, ".doc"))) {
		newest[filepath.Dir(path)] = path
	}
	for _, path := range newest {
		s.must(os.Remove(path))
	}
	s.want(0, "Recovered 2 of 2 databases", "backup recover --lost-at unknown --from", s.bucket.URL)
	s.wantAccess("acme", good, true)
	s.wantAccess("acme", leaked, false)
	s.wantAccess("revoked", old, false)
}

func TestARevocationThatCannotBeSavedSaysSo(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.start()
	s.create("acme")
	leaked := s.token("acme")
	s.awaitSaved()
	s.bucket.Set(storetest.Full)
	s.wantUnsaved("token revoke " + leaked)
	s.wantUnsaved("db revoke acme")
	s.wantAccess("acme", leaked, false)
}

func TestARestoreIsRefusedIfTheStoreHasLostWhatItWouldTakeBack(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("acme")
	s.start()
	empty := s.bookmark("acme")
	s.exec("acme", insert)
	written := s.bookmark("acme")
	_, release := s.holdUploads("/db/") // so that nothing mends it
	storetest.Damages["lost"](t, storetest.Files(t, s.bucket.Dir, "/packs/")[0])
	s.want(1, "could not be undone", "db restore acme --at", empty)
	release()
	s.try("backup verify")
	s.awaitOutput("Restored acme", "db restore acme --at "+empty)
	s.wantExport("acme", 1, "--at", written)
}
