package store

import (
	"bytes"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/flotilla-db/flotilla/internal/backup/store/storetest"
)

func TestMain(m *testing.M) { storetest.Main(m) }

func open(t *testing.T, url string) Store {
	t.Helper()
	l, err := Parse(url)
	if err != nil {
		t.Fatal(err)
	}
	s, err := l.Open()
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func get(t *testing.T, s Store, key string, offset, length int64) ([]byte, error) {
	r, err := s.Get(t.Context(), key, offset, length)
	if err != nil {
		return nil, err
	}
	defer r.Close()
	return io.ReadAll(r)
}

func TestBothStoresBehaveAlike(t *testing.T) {
	for kind, url := range map[string]string{"s3": storetest.Start(t).URL, "directory": "file://" + t.TempDir()} {
		t.Run(kind, func(t *testing.T) {
			s, ctx := open(t, url), t.Context()
			data := make([]byte, 2*partSize+1)
			rand.Read(data)
			for key, size := range map[string]int{"a/small": 10, "a/part": partSize, "a/b/large": len(data)} {
				if err := s.Put(ctx, key, bytes.NewReader(data[:size])); err != nil {
					t.Fatal(err)
				}
				if got, err := get(t, s, key, 0, Rest); err != nil || !bytes.Equal(got, data[:size]) {
					t.Fatalf("%s has %d bytes of %d: %v", key, len(got), size, err)
				}
			}
			for _, r := range [][3]int64{{0, 1, 1}, {3, 4, 7}, {3, Rest, 10}, {8, 5, 10}, {12, 5, 12}} {
				if got, err := get(t, s, "a/small", r[0], r[1]); err != nil || !bytes.Equal(got, data[r[0]:r[2]]) {
					t.Errorf("range %v is %x: %v", r, got, err)
				}
			}
			broken := errors.New("the source broke")
			for _, size := range []int{10, partSize + 10} {
				source := io.MultiReader(bytes.NewReader(data[:size]), iotest.ErrReader(broken))
				if err := s.Put(ctx, "a/broken", source); !errors.Is(err, broken) {
					t.Errorf("an upload whose source broke after %d bytes: %v", size, err)
				}
			}
			if err := errors.Join(s.Delete(ctx, "a/part"), s.Delete(ctx, "a/part")); err != nil {
				t.Error(err)
			}
			if _, err := get(t, s, "a/part", 0, Rest); !errors.Is(err, ErrNotFound) {
				t.Errorf("a deleted object: %v", err)
			}
			items, err := s.List(ctx, "a/")
			slices.SortFunc(items, func(a, b Item) int { return strings.Compare(a.Name, b.Name) })
			if err != nil || len(items) != 2 || items[0].Name != "b" || !items[0].Prefix ||
				items[1] != (Item{"small", 10, false, items[1].Stored}) || time.Since(items[1].Stored).Abs() > time.Hour {
				t.Errorf("listed %v: %v", items, err)
			}
			if items, err := s.List(ctx, "none/"); err != nil || len(items) > 0 {
				t.Errorf("an unused prefix has %v: %v", items, err)
			}
		})
	}
}

func TestWrongURLs(t *testing.T) {
	for _, url := range []string{
		"", "books/prod", "/mnt/backup", "gs://books", "file://mnt/backup", "file:backup", "s3://", "s3:books",
		"s3://key:hunter2@books", "s3://key:hunter2/x@books", "s3://books?secret=hunter2",
		"s3://books?endpoint=127.0.0.1:9", "s3://books?endpoint=http://key:hunter2@127.0.0.1:9",
		"s3://books", // with no endpoint
	} {
		l, err := Parse(url)
		if err == nil {
			_, err = l.Open()
		}
		if !errors.Is(err, ErrURL) || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%q: %v", url, err)
		}
	}
	const plain = "s3://books/a/b?endpoint=http://127.0.0.1:9&region=x"
	if l, err := Parse(" S3://books/a//b/?region=x&endpoint=http%3A//127.0.0.1:9\n"); l.String() != plain {
		t.Errorf("got %s: %v", l, err)
	}
}

func TestAMissingBucketIsNotAnEmptyOne(t *testing.T) {
	unmounted := filepath.Join(t.TempDir(), "unmounted")
	for _, url := range []string{"s3://other?endpoint=" + storetest.Start(t).Endpoint, "file://" + unmounted} {
		s := open(t, url)
		_, listing := s.List(t.Context(), "a/")
		_, getting := get(t, s, "a/b", 0, Rest)
		for _, err := range []error{listing, getting, s.Put(t.Context(), "a/b", strings.NewReader("x"))} {
			if !errors.Is(err, ErrRefused) {
				t.Errorf("%s: %v", url, err)
			}
		}
	}
}

func TestCredentials(t *testing.T) {
	b, file := storetest.Start(t), filepath.Join(t.TempDir(), "credentials")
	put := func() error { return open(t, b.URL).Put(t.Context(), "a", strings.NewReader("x")) }
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", file)
	t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong")
	if err := put(); !errors.Is(err, ErrRefused) {
		t.Errorf("with a wrong key: %v", err)
	}
	t.Setenv("AWS_SECRET_ACCESS_KEY", "")
	if err := put(); !errors.Is(err, ErrRefused) || !strings.Contains(err.Error(), file) {
		t.Errorf("with no key: %v", err)
	}
	t.Setenv("AWS_PROFILE", "backup")
	os.WriteFile(file, []byte("\ufeff[backup]\r\nAWS_ACCESS_KEY_ID = "+storetest.AccessKey+
		"\r\naws_secret_access_key="+storetest.SecretKey+"\r\n"), 0o600)
	if err := put(); err != nil {
		t.Errorf("with a file that Notepad has saved: %v", err)
	}
}

func TestFaultsEndInErrors(t *testing.T) {
	b := storetest.Start(t)
	defer func(was time.Duration) { stall = was }(stall)
	for _, fault := range []storetest.Fault{storetest.Cut, storetest.Full, storetest.Hung} {
		if b.Set(fault); fault == storetest.Hung { // the others may take as long as the machine needs
			stall = 300 * time.Millisecond
		}
		err := open(t, b.URL+"&region=us-east-1").Put(t.Context(), "a", strings.NewReader("x"))
		if err == nil || errors.Is(err, ErrRefused) != (fault == storetest.Full) {
			t.Errorf("fault %d: %v", fault, err)
		}
	}
}

func TestTLS(t *testing.T) {
	plain, _ := url.Parse(storetest.Start(t).Endpoint)
	server := httptest.NewTLSServer(httputil.NewSingleHostReverseProxy(plain))
	defer server.Close()
	data := make([]byte, partSize+1)
	put := func() error {
		return open(t, "s3://books?region=us-east-1&endpoint="+server.URL).Put(t.Context(), "a", bytes.NewReader(data))
	}
	if err := put(); !errors.As(err, new(x509.UnknownAuthorityError)) {
		t.Errorf("with a certificate that nobody has signed: %v", err)
	}
	authority := filepath.Join(t.TempDir(), "ca.pem")
	os.WriteFile(authority, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600)
	t.Setenv("SSL_CERT_FILE", authority)
	if err := put(); err != nil {
		t.Error(err)
	}
}

func TestOnlyTheStoresOwn404SaysThatAnObjectIsMissing(t *testing.T) {
	storetest.Start(t) // for its credentials
	for body, missing := range map[string]bool{
		"<Error><Code>NoSuchKey</Code></Error>": true, "404 page not found\n": false, "<html>Not Found</html>": false, "": false,
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(http.StatusNotFound)
			io.WriteString(w, body)
		}))
		defer server.Close()
		s := open(t, "s3://books?region=us-east-1&endpoint="+server.URL)
		if _, err := get(t, s, "a", 0, Rest); err == nil || errors.Is(err, ErrNotFound) != missing {
			t.Errorf("a read that is answered %q: %v", body, err)
		}
		if err := s.Delete(t.Context(), "a"); (err == nil) != missing {
			t.Errorf("a deletion that is answered %q: %v", body, err)
		}
	}
}

func TestUnfinishedUploadsAreDroppedByPrefix(t *testing.T) {
	s, ctx := open(t, storetest.Start(t).URL).(*s3), t.Context()
	for _, key := range []string{"a/erased", "a/too", "b/kept"} {
		if _, err := s.client.NewMultipartUpload(ctx, s.bucket, s.prefix+key, minio.PutObjectOptions{}); err != nil {
			t.Fatal(err)
		}
	}
	if err := s.DropUnfinished(ctx, "a/"); err != nil {
		t.Fatal(err)
	}
	left, err := s.client.ListMultipartUploads(ctx, s.bucket, "", "", "", "", 10)
	if err != nil || len(left.Uploads) != 1 || left.Uploads[0].Key != s.prefix+"b/kept" {
		t.Errorf("left %+v: %v", left.Uploads, err)
	}
}

func TestUnfinishedUploadsAreDroppedThoughTheServerListsNoneByPrefix(t *testing.T) {
	storetest.Start(t) // for its credentials
	aborted := make(chan string, 10)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodDelete {
			aborted <- r.URL.Path
			w.WriteHeader(http.StatusNoContent)
			return
		}
		io.WriteString(w, "<ListMultipartUploadsResult>")
		for _, key := range []string{"prod/a/erased", "prod/b/kept", "other/a/kept"} {
			if prefix := r.URL.Query().Get("prefix"); prefix == "" || prefix == key {
				io.WriteString(w, "<Upload><Key>"+key+"</Key><UploadId>1</UploadId></Upload>")
			}
		}
		io.WriteString(w, "</ListMultipartUploadsResult>")
	}))
	defer server.Close()
	err := open(t, "s3://books/prod?region=us-east-1&endpoint="+server.URL).DropUnfinished(t.Context(), "a/")
	if count := len(aborted); err != nil || count != 1 || <-aborted != "/books/prod/a/erased" {
		t.Errorf("it aborted %d, or the wrong one: %v", count, err)
	}
}

func TestARangeIsRightThoughTheServerIgnoresIt(t *testing.T) {
	storetest.Start(t) // for its credentials
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		if r.Header.Get("Range") == "bytes=6-7" { // which it heeds, and says so only by its status
			w.WriteHeader(http.StatusPartialContent)
			io.WriteString(w, "67")
			return
		}
		io.WriteString(w, "0123456789")
	}))
	defer server.Close()
	s := open(t, "s3://books?region=us-east-1&endpoint="+server.URL)
	for want, r := range map[string][2]int64{"01": {0, 2}, "345": {3, 3}, "67": {6, 2}, "89": {8, Rest}, "": {12, 5}} {
		if got, err := get(t, s, "a", r[0], r[1]); err != nil || string(got) != want {
			t.Errorf("range %v is %q: %v", r, got, err)
		}
	}
}

func TestAnErrorInsideA200IsNoRefusal(t *testing.T) {
	if err := explainS3(minio.ErrorResponse{StatusCode: http.StatusOK, Code: "InternalError"}); err == nil || errors.Is(err, ErrRefused) {
		t.Error(err)
	}
}

func TestTwoWritersOfOneFileDoNotMixTheirBytes(t *testing.T) {
	s := open(t, "file://"+t.TempDir())
	r, slow := io.Pipe()
	ended := make(chan error)
	go func() { ended <- s.Put(t.Context(), "a/b", r) }()
	io.WriteString(slow, "slow")
	err := s.Put(t.Context(), "a/b", strings.NewReader("quick"))
	io.WriteString(slow, "ly")
	slow.Close()
	err = errors.Join(err, <-ended)
	if got, _ := get(t, s, "a/b", 0, Rest); err != nil || string(got) != "slowly" {
		t.Errorf("it has %q: %v", got, err)
	}
}

// behind opens a bucket whose requests pass a handler.
func behind(t *testing.T, b *storetest.Bucket, handle func(w http.ResponseWriter, r *http.Request, store http.Handler)) Store {
	endpoint, _ := url.Parse(b.Endpoint)
	proxy := httputil.NewSingleHostReverseProxy(endpoint)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { handle(w, r, proxy) }))
	t.Cleanup(server.Close)
	return open(t, "s3://books?region=us-east-1&endpoint="+server.URL)
}

func TestAHugeObjectTakesLargerPartsAndNotMore(t *testing.T) {
	defer func(was int64) { plannedParts = was }(plannedParts)
	plannedParts = 2
	b, data := storetest.Start(t), make([]byte, 2*partSize+2)
	rand.Read(data)
	s := open(t, b.URL)
	if err := s.Put(t.Context(), "a", Sized{bytes.NewReader(data), int64(len(data))}); err != nil || b.Puts.Load() != plannedParts {
		t.Fatalf("it took %d parts: %v", b.Puts.Load(), err)
	}
	if got, err := get(t, s, "a", 0, Rest); err != nil || !bytes.Equal(got, data) {
		t.Errorf("it has %d bytes of %d: %v", len(got), len(data), err)
	}
}

// An ending is a reader that has nothing, and says when it is asked.
type ending func()

func (f ending) Read([]byte) (int, error) {
	f()
	return 0, io.EOF
}

func TestAStoreMayBeSilentWhileItCompletesAnUpload(t *testing.T) {
	defer func(was time.Duration) { stall = was }(stall)
	const shortStall = 3 * time.Second
	b, completions := storetest.Start(t), new(atomic.Int32)
	openWith := func(limit time.Duration) *s3 {
		stall = limit
		return behind(t, b, func(w http.ResponseWriter, r *http.Request, store http.Handler) {
			if r.Method == http.MethodPost && r.URL.Query().Has("uploadId") && limit == shortStall {
				completions.Add(1)
				time.Sleep(shortStall + time.Second)
			}
			store.ServeHTTP(w, r)
		}).(*s3)
	}
	// The parts may take as long as the machine needs. The short limit comes into force once the last has been stored.
	s, hasty := openWith(time.Hour), openWith(shortStall)
	parts := io.MultiReader(bytes.NewReader(make([]byte, 2*partSize)), ending(func() { *s = *hasty }))
	if err := s.Put(t.Context(), "a", parts); err != nil || completions.Load() == 0 {
		t.Errorf("after %d silent completions: %v", completions.Load(), err)
	}
}

func TestABrokenAnswerWithoutALengthIsNoShortObject(t *testing.T) {
	var sent atomic.Int64 // of each body
	sent.Store(5)
	s := behind(t, storetest.Start(t), func(w http.ResponseWriter, r *http.Request, store http.Handler) {
		answer := httptest.NewRecorder()
		store.ServeHTTP(answer, r)
		maps.Copy(w.Header(), answer.Header())
		w.Header().Del("Content-Length")
		w.Header().Set("Transfer-Encoding", "identity") // so the body ends with the connection
		if w.WriteHeader(answer.Code); answer.Code < 300 {
			answer.Body.Truncate(min(answer.Body.Len(), int(sent.Load())))
		}
		answer.Body.WriteTo(w)
	})
	if err := s.Put(t.Context(), "a", strings.NewReader("0123456789")); err != nil {
		t.Fatal(err)
	}
	for want, r := range map[string][2]int64{"0123456789": {0, Rest}, "123456": {1, 6}, "12": {1, 2}, "789": {7, Rest}, "89": {8, 5}} {
		got, err := get(t, s, "a", r[0], r[1])
		if broken := len(want) > 5; broken && !errors.Is(err, io.ErrUnexpectedEOF) || !broken && (err != nil || string(got) != want) {
			t.Errorf("range %v is %q: %v", r, got, err)
		}
	}
	sent.Store(0)
	if got, err := get(t, s, "a", 0, Rest); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("if the second look breaks too, it is %q: %v", got, err)
	}
}

func TestOnlyLastingErrorsAreRefusals(t *testing.T) {
	for code, lasts := range map[string]bool{"OperationAborted": false, "BadDigest": false, "IncompleteBody": false, "InvalidArgument": true} {
		if err := explainS3(minio.ErrorResponse{StatusCode: http.StatusBadRequest, Code: code}); errors.Is(err, ErrRefused) != lasts {
			t.Error(err)
		}
	}
}

func TestReadsWaitForAStoreThatIsBusyAndWritesSaySo(t *testing.T) {
	var busyFor atomic.Int64 // requests
	s := behind(t, storetest.Start(t), func(w http.ResponseWriter, r *http.Request, store http.Handler) {
		if busyFor.Add(-1) < 0 {
			store.ServeHTTP(w, r)
			return
		}
		w.WriteHeader(http.StatusServiceUnavailable)
		io.WriteString(w, "<Error><Code>SlowDown</Code></Error>")
	})
	const clientsAttempts = 3
	busyFor.Store(clientsAttempts)
	if err := s.Put(t.Context(), "a", strings.NewReader("x")); !errors.Is(err, ErrBusy) {
		t.Errorf("an upload: %v", err)
	}
	if err := s.Put(t.Context(), "a", strings.NewReader("x")); err != nil {
		t.Fatal(err)
	}
	busyFor.Store(clientsAttempts + 1)
	if got, err := get(t, s, "a", 0, Rest); string(got) != "x" {
		t.Errorf("a download has %q: %v", got, err)
	}
	busyFor.Store(clientsAttempts + 1)
	if items, err := s.List(t.Context(), ""); len(items) != 1 {
		t.Errorf("a listing has %v: %v", items, err)
	}
}

func TestEachUploadAsksForTheEncryptionThatTheURLNames(t *testing.T) {
	const header = "X-Amz-Server-Side-Encryption"
	asked := make(chan string, 10)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		asked <- r.Header.Get(header) + " " + r.Header.Get(header+"-Aws-Kms-Key-Id")
		io.Copy(io.Discard, r.Body)
		w.WriteHeader(http.StatusBadRequest)
	}))
	defer server.Close()
	for params, want := range map[string]string{"": " ", "&sse=AES256": "AES256 ", "&sse=aws:kms&kms-key=k": "aws:kms k"} {
		for _, size := range []int{1, partSize + 1} {
			open(t, "s3://books?region=us-east-1&endpoint="+server.URL+params).Put(t.Context(), "a", bytes.NewReader(make([]byte, size)))
			if got := <-asked; got != want {
				t.Errorf("%d bytes with %q asked for %q", size, params, got)
			}
		}
	}
	for _, params := range []string{"sse=yes", "kms-key=k"} {
		if _, err := Parse("s3://books?" + params); !errors.Is(err, ErrURL) {
			t.Errorf("%s: %v", params, err)
		}
	}
}
