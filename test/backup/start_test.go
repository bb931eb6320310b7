package backup

import (
	"bytes"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup/store/storetest"
	"github.com/flotilla-db/flotilla/test/harness"
)

// It is not parallel, since it changes the environment in which a node starts.
func TestAStartThatCannotWorkIsRefused(t *testing.T) {
	s := newSite(t, 3)
	s.want(0, "Backup is off", "status")
	for url, text := range map[string]string{
		"books/prod":      "its scheme is neither",
		"s3://books/prod": "names an endpoint",
		"s3://bokos/prod?endpoint=" + s.bucket.Endpoint:      "NoSuchBucket",
		"s3://books/prod?endpoint=http://" + s.FreeAddress(): "connection refused",
		"file://" + t.TempDir() + "/unmounted/backup":        "no such file",
		"file://" + s.Nodes[1].Dir + "/tmp":                  "lies in the data directory",
	} {
		s.want(1, text, "backup start", url)
	}
	s.bucket.Set(storetest.Full)
	s.want(1, "InsufficientStorage", "backup start", s.bucket.URL)
	s.bucket.Set(storetest.None)

	restart := func(key string) {
		s.Nodes[2].Stop()
		t.Setenv("AWS_SECRET_ACCESS_KEY", key)
		s.Nodes[2].Start()
		s.WaitReady()
	}
	restart("wrong")
	s.want(1, "n3 cannot use the store", "backup start", s.bucket.URL)
	s.want(0, "Backup is off", "backup status")
	if left := storetest.Files(t, filepath.Dir(s.bucket.Dir), "key-1"); len(left) > 0 {
		t.Errorf("the refused starts left %v", left)
	}

	restart(storetest.SecretKey)
	s.start()
	archive := s.awaitState("ok").Archive
	if s.want(0, `"keep": "1w"`, "backup start --json --keep 7d", s.bucket.URL); s.awaitState("ok").Archive != archive {
		t.Error("a second start began another archive")
	}
	s.want(0, "History is kept for 1w", "backup status")
	restart("revoked since")
	s.awaitState("failing")
	s.want(3, "SignatureDoesNotMatch", "status")
	s.want(0, "Backup is off", "backup stop")
	s.want(0, "Backup is off", "backup status")
}

func TestIdleDatabasesCostNothingAndTheBucketShowsNothing(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	s.create("acme-corp", "b", "c", "d", "e", "f")
	s.exec("acme-corp", "INSERT INTO t (pad) VALUES ('a private matter')")
	s.start()
	s.exec("acme-corp", "INSERT INTO t (pad) VALUES ('a private matter')")
	s.awaitSaved()
	for _, path := range storetest.Files(t, s.bucket.Dir, "") {
		content, err := os.ReadFile(path)
		if s.must(err); strings.Contains(path, "acme-corp") || bytes.Contains(content, []byte("acme-corp")) ||
			bytes.Contains(content, []byte("private")) {
			t.Errorf("%s can be read without the secret", path)
		}
	}

	// Every database gets another leader and more entries, and no other bytes.
	tenants := func() int {
		return len(storetest.Files(t, s.bucket.Dir, "/db/")) + len(storetest.Files(t, s.bucket.Dir, "/packs/"))
	}
	objects := tenants()
	for _, n := range s.Nodes {
		n.Stop()
		n.Start()
		s.WaitReady()
	}
	s.awaitSaved()
	awake := func() (count int) {
		var overview struct{ Nodes []struct{ Awake int } }
		s.must(s.node().Admin(http.MethodGet, "/v1/status", nil, &overview))
		for _, n := range overview.Nodes {
			count += n.Awake
		}
		return count
	}
	for quietSince, deadline := time.Now(), time.Now().Add(harness.Patience); time.Since(quietSince) < 11*time.Second; {
		if time.Sleep(200 * time.Millisecond); awake() > 0 {
			quietSince = time.Now()
		}
		if time.Now().After(deadline) {
			t.Fatal("some replica is woken again and again")
		}
	}
	if st := s.awaitState("ok"); tenants() != objects || st.Gaps > 0 {
		t.Errorf("idle databases went from %d objects to %d; %+v", objects, tenants(), st)
	}

	harness.Kill(s.Nodes...)
	s.wantExport("acme-corp", 2)
	other := filepath.Join(t.TempDir(), "other")
	s.must(os.WriteFile(other, bytes.Repeat([]byte("x"), 64), 0o600))
	if _, refusal := s.export("b", "--secret-file", other); !strings.Contains(refusal, "another secret") {
		t.Errorf("with the wrong secret: %q", refusal)
	}
	if _, refusal := s.export("nobody"); !strings.Contains(refusal, "not in the backup") {
		t.Errorf("with the wrong name: %q", refusal)
	}
}

func TestAnArchiveThatWasDeletedFromADirectoryCanBeLeft(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.bucket = &storetest.Bucket{URL: "file://" + t.TempDir()}
	s.create("acme")
	s.start()
	deleted := strings.TrimPrefix(s.awaitSaved().Archive, "file://")
	s.Eventually("it is deleted", func() error { return os.RemoveAll(deleted) })
	s.want(1, "if it was deleted", "backup start", s.bucket.URL)
	s.want(0, "Saving to", "backup start --discard-unsaved", s.bucket.URL)
	s.awaitSaved()
	s.wantExport("acme", 0)
	if out := s.want(0, "", "db revoke acme"); strings.Contains(out, "archive") {
		t.Error(out)
	}
}

func TestNoArchiveIsBegunInsideAnother(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.start()
	first := s.awaitSaved().Archive
	if s.want(0, `"keep": "1w"`, "backup start --json --keep 7d", first); s.awaitSaved().Archive != first {
		t.Error("a start at its own archive began another")
	}
	s.bucket = storetest.Start(t)
	s.start()
	s.want(1, "is in an archive", "backup start", first)
	s.want(1, "is in an archive", "backup start", strings.Replace(first, "?", "/inner?", 1))
}
