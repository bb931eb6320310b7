package api

import (
	"context"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/format"
)

// routerFunc answers each call on a goroutine of its own, as a leader elsewhere would.
type routerFunc func(name string, c database.Call) database.Reply

func (f routerFunc) Submit(name string, c database.Call, done func(database.Reply)) {
	go func() { done(f(name, c)) }()
}

func answerOK(string, database.Call) database.Reply {
	return database.Reply{Body: []byte(`{"results":[]}`), Leader: "n2"}
}

// fakeCluster keeps files by name. What a test does not use is left nil.
type fakeCluster struct {
	Cluster
	files sync.Map
	err   error // of Delete
	known auth.Revocations
}

func (c *fakeCluster) KnownRevocations() *auth.Revocations           { return &c.known }
func (*fakeCluster) Allows(format.Version) bool                      { return true }
func (*fakeCluster) LearnRevocations(context.Context) auth.Awareness { return auth.Current }

func (*fakeCluster) HTTPAddress(node string) string { return node + ":8080" }
func (*fakeCluster) Observe(time.Duration)          {}

func (*fakeCluster) TokenEpoch(context.Context, string) (int64, error) { return 77, nil }

func (c *fakeCluster) Delete(context.Context, cluster.Ref) error { return c.err }

func (c *fakeCluster) Create(_ context.Context, db cluster.Ref, file io.Reader) (string, error) {
	if _, exists := c.files.LoadOrStore(db.Name, "empty"); exists {
		return "", cluster.ErrExists
	}
	if file == nil {
		return "n1:4000", nil
	}
	content, err := io.ReadAll(file)
	c.files.Store(db.Name, string(content))
	return "n1:4000", err
}

func (c *fakeCluster) Import(ctx context.Context, db cluster.Ref, file io.Reader, _ cluster.Past) (
	string, []string, error) {
	address, err := c.Create(ctx, db, file)
	return address, nil, err
}

func (c *fakeCluster) Export(_ context.Context, db cluster.Ref) (io.ReadCloser, int64, error) {
	content, ok := c.files.Load(db.Name)
	if !ok {
		return nil, 0, cluster.ErrNotFound
	}
	file := strings.NewReader(content.(string))
	return io.NopCloser(file), file.Size(), nil
}

func (*fakeCluster) List(context.Context, string, int) (cluster.DatabasePage, error) {
	return cluster.DatabasePage{}, nil
}

type fixture struct {
	*testing.T
	server *Server
	addr   string
	client *http.Client
}

func start(t *testing.T, o Options) *fixture {
	if o.Router == nil {
		o.Router = routerFunc(answerOK)
	}
	if o.Cluster == nil {
		o.Cluster = new(fakeCluster)
	}
	o.DrainDelay = max(o.DrainDelay, 1)
	s, err := New(o)
	check(t, err)
	l, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	served := make(chan error, 1)
	go func() { served <- s.Serve(l) }()
	f := &fixture{t, s, l.Addr().String(), &http.Client{Transport: &http.Transport{}}}
	t.Cleanup(func() {
		f.client.CloseIdleConnections()
		_ = s.Shutdown(t.Context()) // which has ended, so this does not wait
		check(t, <-served)
	})
	return f
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

type answer struct {
	*http.Response
	body string
}

// do sends a request such as "GET /healthz", with headers given as names and values.
func (f *fixture) do(request string, body io.Reader, headers ...string) answer {
	f.Helper()
	method, path, _ := strings.Cut(request, " ")
	r, err := http.NewRequest(method, "http://"+f.addr+path, body)
	check(f.T, err)
	for i := 0; i < len(headers); i += 2 {
		r.Header.Set(headers[i], headers[i+1])
	}
	response, err := f.client.Do(r)
	check(f.T, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	check(f.T, err)
	return answer{response, string(text)}
}

// expect checks an answer's status, that its body has some text, and the form of an error.
func (f *fixture) expect(a answer, status int, text string) {
	f.Helper()
	if a.StatusCode != status || !strings.Contains(a.body, text) {
		f.Errorf("%s %s: got %d %.200s, want %d with %q",
			a.Request.Method, a.Request.URL.Path, a.StatusCode, a.body, status, text)
	}
	if a.StatusCode < 400 {
		return
	}
	var e struct{ Code, Message, Error string }
	check(f.T, json.Unmarshal([]byte(a.body), &e))
	if e.Code == "" || !strings.HasPrefix(e.Message, e.Code+": ") || e.Error != e.Message ||
		a.Header.Get("Content-Type") != "application/json" {
		f.Errorf("malformed error: %v %s", a.Header, a.body)
	}
}

// newSecret returns a secret, and a function that makes tokens for it.
func newSecret(t *testing.T) (*auth.Secret, func(auth.Claims) string) {
	path := filepath.Join(t.TempDir(), "secret")
	check(t, auth.WriteSecret(path))
	secret, err := auth.LoadSecret(path)
	check(t, err)
	return secret, func(c auth.Claims) string {
		if c.Database != "" {
			c.Epoch = 1
		}
		token, err := secret.Sign(c, time.Hour)
		check(t, err)
		return token
	}
}

func (*fakeCluster) Issuer() string { return "" }
