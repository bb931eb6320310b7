package feed

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"database/sql"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	_ "github.com/mattn/go-sqlite3"

	"github.com/flotilla-db/flotilla/test/harness"
)

type fixture struct {
	*testing.T
	*harness.Cluster
	dir       string
	feedToken string
}

func start(t *testing.T) *fixture { return startWith(t, harness.Options{Nodes: 3, Secure: true}) }

func startWith(t *testing.T, o harness.Options) *fixture {
	t.Parallel()
	f := &fixture{T: t, Cluster: harness.Start(t, o), dir: t.TempDir()}
	f.feedToken = f.run("token", "create", "--scope", "feed")
	return f
}

func (f *fixture) check(err error) {
	if f.Helper(); err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) command(token string, args ...string) *exec.Cmd {
	var urls []string
	for _, n := range f.Nodes {
		urls = append(urls, n.URL)
	}
	return harness.Command(f, append(args, "--url", strings.Join(urls, ","), "--token", token)...)
}

func (f *fixture) try(token string, args ...string) (string, error) {
	var stderr bytes.Buffer
	cmd := f.command(token, args...)
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("%v: %w: %s", args, err, &stderr)
	}
	return strings.TrimSpace(string(out)), err
}

func (f *fixture) run(args ...string) string {
	f.Helper()
	out, err := f.try(f.Token, args...)
	f.check(err)
	return out
}

// insist repeats a command until it succeeds, or fails as it does when it has.
func (f *fixture) insist(already string, args ...string) {
	f.Eventually(strings.Join(args, " "), func() error {
		if _, err := f.try(f.Token, args...); err != nil && (already == "" || !strings.Contains(err.Error(), already)) {
			return err
		}
		return nil
	})
}

// exec repeats what was refused.
func (f *fixture) exec(name string, statements ...string) (rows []harness.Rows) {
	f.Helper()
	var err error
	f.Eventually("a call to "+name, func() error {
		if rows, err = f.Nodes[0].Exec(name, statements...); harness.Refused(err) {
			return err
		}
		return nil
	})
	f.check(err)
	return rows
}

func (f *fixture) create(name string, statements ...string) {
	f.Helper()
	f.check(f.Nodes[0].Create(name, nil))
	f.exec(name, statements...)
}

// A commit is one of the feed's, or the body of a webhook.
type commit struct {
	Database, Cursor, Actor, Event string
	Changes                        []struct {
		Table, Op string
		Old, New  map[string]any
	}
}

type page struct {
	Commits []commit
	Next    string
	On      bool
}

// String has the events, and the ops of commits.
func (p page) String() string {
	var words []string
	for _, c := range p.Commits {
		words = append(words, c.Event)
		for _, change := range c.Changes {
			words = append(words, change.Op)
		}
	}
	return strings.Join(strings.Fields(strings.Join(words, " ")), " ")
}

func (f *fixture) get(path string, answer any) error {
	return harness.Client{URL: f.Nodes[0].URL, Token: f.feedToken}.Admin(http.MethodGet, path, nil, answer)
}

// expect reads a feed after a cursor, and returns the next.
func (f *fixture) expect(name, after, want string) string {
	f.Helper()
	var p page
	f.Eventually("a read of the feed", func() error { return f.get("/db/"+name+"/changes?after="+after, &p) })
	if p.String() != want {
		f.Errorf("the feed of %s has %q, and not %q", name, p, want)
	}
	return p.Next
}

// A consumer is a command that runs until it is killed.
type consumer struct {
	f    *fixture
	args []string
	cmd  *exec.Cmd
	log  *os.File
}

func (f *fixture) consume(args ...string) *consumer {
	log, err := os.Create(filepath.Join(f.dir, args[0]+".log"))
	f.check(err)
	c := &consumer{f: f, args: append([]string{"feed"}, args...), log: log}
	c.restart()
	f.Cleanup(func() {
		if c.kill(); f.Failed() {
			text, _ := os.ReadFile(log.Name())
			f.Logf("%s:\n%s", args[0], text[max(0, len(text)-4000):])
		}
		log.Close()
	})
	return c
}

func (c *consumer) kill() {
	if c.cmd != nil {
		c.cmd.Process.Kill()
		c.cmd.Wait()
	}
	c.cmd = nil
}

func (c *consumer) restart() {
	c.kill()
	c.cmd = c.f.command(c.f.feedToken, c.args...)
	c.cmd.Stderr = c.log
	c.f.check(c.cmd.Start())
}

// A receiver is a webhook that checks signatures.
type receiver struct {
	*httptest.Server
	secretFile string

	mu      sync.Mutex
	refuses string // a database
	got     map[string][]commit
}

func (f *fixture) newReceiver() *receiver {
	key := bytes.Repeat([]byte("k"), 32)
	r := &receiver{secretFile: filepath.Join(f.dir, "secret"), got: map[string][]commit{}}
	f.check(os.WriteFile(r.secretFile, []byte("whsec_"+base64.StdEncoding.EncodeToString(key)+"\r\n"), 0o600))
	r.Server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		if err != nil {
			return // its sender was killed
		}
		mac := hmac.New(sha256.New, key)
		fmt.Fprintf(mac, "%s.%s.%s", request.Header.Get("webhook-id"), request.Header.Get("webhook-timestamp"), body)
		var c commit
		if request.Header.Get("webhook-signature") != "v1,"+base64.StdEncoding.EncodeToString(mac.Sum(nil)) || json.Unmarshal(body, &c) != nil {
			f.Errorf("a request has a wrong signature or body: %s", body)
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		repeated := slices.ContainsFunc(r.got[c.Database], func(earlier commit) bool { return earlier.Cursor == c.Cursor && earlier.Event == c.Event })
		if c.Database == r.refuses {
			w.WriteHeader(http.StatusInternalServerError)
		} else if !repeated {
			r.got[c.Database] = append(r.got[c.Database], c)
		}
	}))
	f.Cleanup(r.Close)
	return r
}

// commits has each once, in the order of their first delivery.
func (r *receiver) commits(name string) []commit {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.got[name])
}

func (r *receiver) refuse(name string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.refuses = name
}

// ask returns the one text that a query of a SQLite file gives.
func ask(path, query string, args ...any) (answer string, _ error) {
	db, err := sql.Open("sqlite3", "file:"+path+"?mode=ro")
	if err != nil {
		return "", err
	}
	defer db.Close()
	err = db.QueryRow(query, args...).Scan(&answer)
	return answer, err
}
