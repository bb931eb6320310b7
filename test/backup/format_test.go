package backup

import (
	"flag"
	"os"
	"path/filepath"
	"testing"

	"github.com/flotilla-db/flotilla/internal/backup/store/storetest"
	"github.com/flotilla-db/flotilla/test/harness"
)

var writeTo = flag.String("write-archive", "", "a new `directory` for an archive of today's format")

// Backups outlive builds. Each format has an archive in testdata, which is never written again.
func TestArchivesOfEveryFormatAreRecovered(t *testing.T) {
	t.Parallel()
	if *writeTo != "" {
		writeArchive(t, *writeTo)
	}
	dirs, _ := filepath.Glob("testdata/archive-*")
	if len(dirs) == 0 {
		t.Fatal("there is none")
	}
	for _, dir := range dirs {
		dir, _ = filepath.Abs(dir)
		lost := &site{&harness.Cluster{SecretFile: filepath.Join(dir, "secret")}, t, &storetest.Bucket{URL: "file://" + dir}}
		s := lost.sibling()
		s.want(0, "Recovered 2 of 2", "backup recover --lost-at unknown --from", s.bucket.URL)
		s.wantRows("acme", 3)
		s.wantLimit("acme", 50<<20)
		s.want(3, "Held: held", "migrate", s.migration("001_row", insert))
		s.wantRows("acme", 3)
		s.wantExport("deleted", 1)
	}
}

func writeArchive(t *testing.T, dir string) {
	dir, _ = filepath.Abs(dir)
	s := newSite(t, 1)
	s.bucket = &storetest.Bucket{URL: "file://" + dir}
	s.create("acme", "held", "deleted")
	s.start()
	s.want(0, "", "db limit acme 50MiB")
	s.want(0, "", "migrate --hold held")
	s.want(3, "", "migrate", s.migration("001_row", insert))
	s.must(s.node().Delete("deleted"))
	s.awaitSaved()
	s.exec("acme", insert)
	s.Nodes[0].Kill() // so that the write is mended, into a log
	s.Nodes[0].Start()
	s.WaitReady()
	s.awaitSaved()
	s.exec("acme", insert)
	s.awaitSaved()
	s.Nodes[0].Kill()
	secret, err := os.ReadFile(s.SecretFile)
	s.must(err)
	s.must(os.WriteFile(filepath.Join(dir, "secret"), secret, 0o644))
}
