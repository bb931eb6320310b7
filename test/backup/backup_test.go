// Package backup tests the backup as an operator uses it: the real binary, real nodes, and a real S3 server.
package backup

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup/store/storetest"
	"github.com/flotilla-db/flotilla/test/harness"
)

func TestMain(m *testing.M) { storetest.Main(m) }

// A site is a secure cluster, a bucket and an operator.
type site struct {
	*harness.Cluster
	t      *testing.T
	bucket *storetest.Bucket
}

func newSite(t *testing.T, nodes int) *site {
	bucket := storetest.Start(t)
	return &site{harness.Start(t, harness.Options{Nodes: nodes, Secure: true}), t, bucket}
}

// destroy kills and wipes every node, and returns a new cluster that has only the secret and the bucket.
func (s *site) destroy() *site {
	harness.Kill(s.Nodes...)
	for _, n := range s.Nodes {
		n.Wipe()
	}
	return s.sibling()
}

func (s *site) sibling() *site {
	c := harness.Prepare(s.t, harness.Options{Secure: true})
	secret, err := os.ReadFile(s.SecretFile)
	s.must(err)
	s.must(os.WriteFile(c.SecretFile, secret, 0o600))
	c.Token = c.NewToken("--admin")
	for _, n := range c.Nodes {
		n.Token = c.Token
		n.Start()
	}
	c.Init()
	return &site{c, s.t, s.bucket}
}

func (s *site) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

// node returns one that answers.
func (s *site) node() *harness.Node {
	return s.Nodes[slices.IndexFunc(s.Nodes, func(n *harness.Node) bool { return n.Running() && !n.Paused() })]
}

// try runs a command, given as words and further arguments, and returns its exit code and all its output.
func (s *site) try(words string, args ...string) (int, string) {
	cmd := harness.Command(s.t, append(strings.Fields(words), args...)...)
	at := s.Nodes[0] // even if it is down, since the default address may be a real cluster's
	if slices.ContainsFunc(s.Nodes, (*harness.Node).Running) {
		at = s.node()
	}
	cmd.Env = append(cmd.Env, "FLOTILLA_TOKEN="+s.Token, "FLOTILLA_SECRET_FILE="+s.SecretFile, "FLOTILLA_URL="+at.URL)
	out, _ := cmd.CombinedOutput()
	return cmd.ProcessState.ExitCode(), string(out)
}

// want requires an exit code, and a text in the output.
func (s *site) want(code int, text, words string, args ...string) string {
	s.t.Helper()
	got, out := s.try(words, args...)
	if got != code || !strings.Contains(out, text) {
		s.t.Fatalf("flotilla %s %q exited with %d; want %d and %q:\n%s", words, args, got, code, text, out)
	}
	return out
}

func (s *site) start() {
	s.t.Helper()
	s.want(0, "Saving to", "backup start", s.bucket.URL)
	s.awaitSaved()
}

type status struct {
	State, Archive string
	Lag            float64
	Behind, Gaps   int
	Problems       []struct{ Message string }
}

func (s *site) status() (st status, err error) {
	err = s.node().Admin(http.MethodGet, "/v1/backup", nil, &st)
	return st, err
}

func (s *site) await(what string, met func(status) bool) (st status) {
	s.t.Helper()
	s.Eventually("the backup is "+what, func() (err error) {
		if st, err = s.status(); err == nil && !met(st) {
			err = fmt.Errorf("%+v", st)
		}
		return err
	})
	return st
}

func (s *site) awaitState(state string) status {
	s.t.Helper()
	return s.await(state, func(st status) bool { return st.State == state })
}

// awaitSaved waits until the status vouches for every write so far.
func (s *site) awaitSaved() status {
	s.t.Helper()
	return s.awaitLevel("ok")
}

func (s *site) awaitLevel(states ...string) status {
	s.t.Helper()
	since := time.Now()
	asked := since
	return s.await("ok and level", func(st status) bool {
		level := slices.Contains(states, st.State) && st.Lag <= asked.Sub(since).Seconds()
		asked = time.Now()
		return level
	})
}

// create makes databases, each with a table of numbered rows.
func (s *site) create(names ...string) {
	s.t.Helper()
	for _, name := range names {
		s.must(s.node().Create(name, nil))
		s.exec(name, "CREATE TABLE t (n INTEGER PRIMARY KEY, pad)")
	}
}

func (s *site) exec(name string, sql ...string) harness.Rows {
	s.t.Helper()
	rows, err := s.node().Exec(name, sql...)
	s.must(err)
	return rows[len(rows)-1]
}

const insert = "INSERT INTO t (pad) VALUES (randomblob(300))"

func (s *site) wantRows(name string, want int) {
	s.t.Helper()
	if got := s.exec(name, "SELECT count(*) FROM t")[0][0]; got != int64(want) {
		s.t.Fatalf("%s has %d rows, want %d", name, got, want)
	}
}

// export reads the bucket alone, and returns the rows that stock SQLite finds, or else what was printed.
func (s *site) export(name string, flags ...string) (rows int, refusal string) {
	s.t.Helper()
	path := filepath.Join(s.t.TempDir(), "export.db")
	if code, out := s.try("backup export "+name, append(flags, path, "--from", s.bucket.URL)...); code != 0 {
		if left, _ := os.ReadDir(filepath.Dir(path)); len(left) > 0 {
			s.t.Errorf("an export that failed left %s", left[0].Name())
		}
		return -1, out
	}
	out, err := exec.Command("sqlite3", path, "PRAGMA integrity_check", "SELECT count(*) FROM t").CombinedOutput()
	if _, bad := fmt.Sscanf(string(out), "ok\n%d", &rows); err != nil || bad != nil {
		s.t.Fatalf("sqlite3 on the export of %s: %v\n%s", name, err, out)
	}
	return rows, ""
}

func (s *site) wantExport(name string, want int, flags ...string) {
	s.t.Helper()
	if got, refusal := s.export(name, flags...); got != want {
		s.t.Fatalf("the export of %s %q has %d rows, want %d\n%s", name, flags, got, want, refusal)
	}
}

// bookmark has a database saved, and returns where it stands.
func (s *site) bookmark(name string) string {
	s.t.Helper()
	var history struct{ Bookmark string }
	s.Eventually("the present has a bookmark", func() error {
		s.must(json.Unmarshal([]byte(s.want(0, "", "db history --json", name)), &history))
		if history.Bookmark == "" {
			return fmt.Errorf("%s has none", name)
		}
		return nil
	})
	return history.Bookmark
}

// now returns a time that lies strictly between what came before and what comes after.
func now() string {
	time.Sleep(2 * time.Millisecond)
	defer time.Sleep(2 * time.Millisecond)
	return time.Now().Format(time.RFC3339Nano)
}
