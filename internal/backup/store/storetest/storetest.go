// Package storetest gives tests a real S3 server on loopback, behind a proxy that can misbehave.
package storetest

import (
	"io"
	"io/fs"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/machine/porttest"
)

// The only credentials that a [Bucket] takes.
const AccessKey, SecretKey = "flotilla-test", "not-a-secret"

// Main runs a package's tests with those credentials, and without any of the user's.
func Main(m *testing.M) {
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			os.Unsetenv(name)
		}
	}
	os.Setenv("AWS_SHARED_CREDENTIALS_FILE", os.DevNull)
	os.Setenv("AWS_CONFIG_FILE", os.DevNull)
	os.Setenv("AWS_ACCESS_KEY_ID", AccessKey)
	os.Setenv("AWS_SECRET_ACCESS_KEY", SecretKey)
	os.Exit(m.Run())
}

// A Fault is how a bucket treats requests.
type Fault int32

// The faults.
const (
	None Fault = iota
	Cut        // connections are closed unanswered
	Hung       // requests get no answer for as long as the fault lasts
	Full       // uploads are refused, and the rest works
	Busy       // every request is told to slow down
)

// A Bucket is served by versitygw until the test ends.
type Bucket struct {
	// URL names the bucket, a prefix and the endpoint. Dir has a file for each object under that prefix.
	URL, Endpoint, Dir string
	// Puts counts the uploads that have reached the server.
	Puts atomic.Int64

	breakGet               atomic.Pointer[func(key string) bool]
	fault                  atomic.Int32
	onPut, onGet, afterGet atomic.Pointer[func(key string)]
}

// Start returns an empty bucket. The server comes from scripts/install-deps.sh.
func Start(t testing.TB) *Bucket {
	t.Helper()
	root := t.TempDir()
	must(t, os.Mkdir(filepath.Join(root, "books"), 0o755))
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: serve(t, root)})
	proxy.ErrorLog = log.New(io.Discard, "", 0)
	b := &Bucket{Dir: filepath.Join(root, "books", "prod")}
	proxy.ModifyResponse = func(r *http.Response) error {
		if wait := b.afterGet.Load(); wait != nil && r.Request.Method == http.MethodGet {
			(*wait)(r.Request.URL.Path)
		}
		if choose := b.breakGet.Load(); choose != nil && r.Request.Method == http.MethodGet && (*choose)(r.Request.URL.Path) {
			r.Body = struct {
				io.Reader
				io.Closer
			}{io.LimitReader(r.Body, 8), r.Body}
		}
		return nil
	}
	front := httptest.NewServer(b.misbehave(proxy))
	t.Cleanup(func() {
		b.Set(Cut)
		front.Close()
	})
	b.URL, b.Endpoint = "s3://books/prod?endpoint="+front.URL, front.URL
	return b
}

func serve(t testing.TB, root string) (address string) {
	module, err := exec.Command("go", "env", "GOMOD").Output()
	must(t, err)
	address = porttest.Reserve(t, "127.0.0.1")
	server := exec.Command(filepath.Join(filepath.Dir(string(module)), "bin", "versitygw"),
		"--port", address, "--access", AccessKey, "--secret", SecretKey, "--keep-alive", "--quiet",
		"posix", "--sidecar", t.TempDir(), root)
	server.Env, server.SysProcAttr = []string{}, diesWithTest()
	if err := server.Start(); err != nil {
		t.Fatalf("%v; `make deps` installs it", err)
	}
	t.Cleanup(func() {
		server.Process.Kill()
		server.Wait()
	})
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		conn, err := net.Dial("tcp", address)
		if err == nil {
			conn.Close()
			return address
		} else if time.Now().After(deadline) {
			t.Fatalf("versitygw does not listen: %v", err)
		}
	}
}

// Set begins a fault, and ends the last.
func (b *Bucket) Set(f Fault) { b.fault.Store(int32(f)) }

// OnPut has each upload wait for a function.
func (b *Bucket) OnPut(wait func(key string)) { b.onPut.Store(&wait) }

// OnGet is OnPut for downloads.
func (b *Bucket) OnGet(wait func(key string)) { b.onGet.Store(&wait) }

// AfterGet has each download wait for a function once the server has answered it.
func (b *Bucket) AfterGet(wait func(key string)) { b.afterGet.Store(&wait) }

// BreakGet has the downloads that a function chooses end after their first bytes.
func (b *Bucket) BreakGet(choose func(key string) bool) { b.breakGet.Store(&choose) }

func (b *Bucket) misbehave(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for Fault(b.fault.Load()) == Hung {
			time.Sleep(10 * time.Millisecond)
		}
		switch fault, upload := Fault(b.fault.Load()), r.Method == http.MethodPut; {
		case fault == Cut:
			panic(http.ErrAbortHandler)
		case fault == Busy:
			io.Copy(io.Discard, r.Body)
			w.WriteHeader(http.StatusServiceUnavailable)
			io.WriteString(w, "<Error><Code>SlowDown</Code><Message>Please reduce your request rate.</Message></Error>")
			return
		case fault == Full && upload:
			io.Copy(io.Discard, r.Body)
			w.WriteHeader(http.StatusInsufficientStorage)
			io.WriteString(w, "<Error><Code>InsufficientStorage</Code><Message>No space left</Message></Error>")
			return
		case upload:
			if wait := b.onPut.Load(); wait != nil {
				(*wait)(r.URL.Path)
			}
			b.Puts.Add(1)
		case b.onGet.Load() != nil && r.Method == http.MethodGet:
			(*b.onGet.Load())(r.URL.Path)
		}
		next.ServeHTTP(w, r)
	})
}

// Files returns the paths under a store's directory that contain some text, in order.
func Files(t testing.TB, dir, text string) (paths []string) {
	t.Helper()
	must(t, filepath.WalkDir(dir, func(path string, d fs.DirEntry, err error) error {
		if err == nil && !d.IsDir() && strings.Contains(path[len(dir):], text) && !strings.HasSuffix(path, ".tmp") {
			paths = append(paths, path)
		}
		return err
	}))
	return paths
}

// Damages are the ways in which a store fails an object, given its file.
var Damages = map[string]func(t testing.TB, path string){
	"lost": func(t testing.TB, path string) { must(t, os.Remove(path)) },
	"truncated": func(t testing.TB, path string) {
		rewrite(t, path, func(b []byte) []byte { return b[:len(b)-1] })
	},
	"corrupt": func(t testing.TB, path string) {
		rewrite(t, path, func(b []byte) []byte { b[len(b)/2] ^= 1; return b })
	},
}

func rewrite(t testing.TB, path string, change func([]byte) []byte) {
	content, err := os.ReadFile(path)
	must(t, err)
	must(t, os.WriteFile(path, change(content), 0o600))
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
