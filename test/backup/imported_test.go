package backup

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAnImportIsStillLeftAloneAfterAnUndeleteAndARecovery(t *testing.T) {
	t.Parallel()
	s, dir, file := newSite(t, 3), t.TempDir(), filepath.Join(t.TempDir(), "old.db")
	s.create("own")
	s.want(0, "", "db export own", file)
	s.want(0, "", "db import acme", file)
	s.start()
	s.want(0, "", "db delete acme --yes")
	s.want(0, "", "db undelete acme")
	s.awaitSaved()
	s = s.destroy()
	s.want(0, "", "backup recover --lost-at unknown --from", s.bucket.URL)
	s.must(os.WriteFile(filepath.Join(dir, "1_row.sql"), []byte(insert), 0o600))
	s.want(3, "left alone", "migrate", dir)
	s.wantRows("own", 1)
	s.wantRows("acme", 0)
}

func TestAStateFromBeforeAnAdoptionIsLeftAlone(t *testing.T) {
	t.Parallel()
	s, dir, file := newSite(t, 3), t.TempDir(), filepath.Join(t.TempDir(), "old.db")
	s.create("own")
	s.want(0, "", "db export own", file)
	s.want(0, "", "db import acme", file)
	s.start()
	own, acme := s.bookmark("own"), s.bookmark("acme")
	s.must(os.WriteFile(filepath.Join(dir, "1_row.sql"), []byte(insert), 0o600))
	s.want(3, "left alone", "migrate", dir)
	s.want(1, "left alone", "db fork acme waiting --migrate")
	s.wantRows("waiting", 0)
	s.want(0, "", "migrate --applied-through 1", dir)
	s.want(1, "left alone", "db fork acme adopted --migrate --at", acme)
	s.want(3, "left alone", "db restore acme --migrate --at", acme)
	s.want(0, "", "db restore own --migrate --at", own)
	s.want(0, "", "migrate --applied-through 1", dir)
	s.wantRows("acme", 0)
	s.want(0, "", "db delete acme --yes")
	s.want(1, "left alone", "db fork acme deleted --migrate --at", acme)
	s.want(3, "failed migration", "db create acme") // for want of the table
	s.want(1, "left alone", "db fork acme namesake --migrate --at", acme)
	for name, rows := range map[string]int{"adopted": 0, "deleted": 0, "namesake": 0, "own": 1} {
		s.wantRows(name, rows)
	}
}

func TestAnImportThatIsRestoredOverANamesakeIsLeftAlone(t *testing.T) {
	t.Parallel()
	s, file := newSite(t, 1), filepath.Join(t.TempDir(), "old.db")
	s.create("own")
	s.want(0, "", "db export own", file)
	s.want(0, "", "db import acme", file)
	s.start()
	imported := s.bookmark("acme")
	s.must(s.node().Delete("acme"))
	s.create("acme")
	s.want(0, "Restored", "db restore acme --at", imported)
	s.want(3, "left alone", "migrate", s.migration("1_row", insert))
	s.wantRows("acme", 0)
}
