package drivers

import (
	"context"
	"crypto/x509"
	"database/sql"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"log"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	flotilla "github.com/flotilla-db/flotilla/clients/go"
	"github.com/flotilla-db/flotilla/test/harness"
)

// A site is a new database with the table t, and a handle that has one connection to it.
type site struct {
	*testing.T
	*sql.DB
	cluster *harness.Cluster
	name    string
	calls   atomic.Int64
}

type counter struct {
	next  http.RoundTripper
	calls *atomic.Int64
}

func (c counter) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method == http.MethodPost {
		c.calls.Add(1)
	}
	return c.next.RoundTrip(r)
}

func (s *site) open(token string) *sql.DB {
	client := must(flotilla.NewClient(flotilla.Config{
		Nodes: []string{s.cluster.Nodes[0].URL}, Token: token,
		WrapTransport: func(next http.RoundTripper) http.RoundTripper { return counter{next, &s.calls} },
	}))
	s.Cleanup(func() { client.Close() })
	return client.DB(s.name)
}

type session interface {
	ExecContext(context.Context, string, ...any) (sql.Result, error)
	QueryRowContext(context.Context, string, ...any) *sql.Row
}

func (s *site) do(on session, query string, args ...any) sql.Result {
	s.Helper()
	result, err := on.ExecContext(s.Context(), query, args...)
	check(s, err)
	return result
}

func (s *site) expect(on session, query, want string, args ...any) {
	s.Helper()
	var got sql.NullString
	if err := on.QueryRowContext(s.Context(), query, args...).Scan(&got); err != nil || got.String != want {
		s.Errorf("%s gives %q, %v; want %q", query, got.String, err, want)
	}
}

// expectRows checks t through another connection, which sees only what is committed.
func (s *site) expectRows(want string) {
	s.Helper()
	s.expect(s.open(s.cluster.Token), "SELECT group_concat(v) FROM t", want)
}

func (s *site) expectError(err, outcome error, code string) {
	s.Helper()
	if e, ok := errors.AsType[*flotilla.Error](err); !ok || !errors.Is(err, outcome) || !strings.HasPrefix(e.Code, code) {
		s.Errorf("got %#v, want %s and %q", err, code, outcome)
	}
}

func (s *site) refuses(on session, query string, outcome error, code string, args ...any) {
	s.Helper()
	_, err := on.ExecContext(s.Context(), query, args...)
	s.expectError(err, outcome, code)
}

func (s *site) admin(method, path string) {
	s.Helper()
	check(s, s.cluster.Nodes[0].Admin(method, "/v1/databases/"+s.name+path, nil, nil))
}

func TestGo(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Secure: true})
	for name, test := range map[string]func(*site){
		"values": values, "arguments": arguments, "scripts": scripts, "pool": pool, "conn": ownConnection,
		"transactions": transactions, "batches": batches, "keys": keys, "settings": settings,
		"refusals": refusals, "large": largeResults, "tls": behindTLS, "pragmas": pragmas,
		"counters": counters, "shell": countersAfterALargeResult, "feed": quietFeed, "prepared": preparedBegin, "control": controlByStatements,
	} {
		t.Run(name, func(t *testing.T) {
			s := &site{T: t, cluster: c, name: name}
			create(t, c, name, "CREATE TABLE t (v NOT NULL)")
			s.DB = s.open(c.IssueToken(name))
			s.SetMaxOpenConns(1)
			test(s)
		})
	}
}

func values(s *site) {
	s.do(s, "CREATE TABLE all_kinds (v, at DATETIME, day DATE)")
	for _, want := range []any{
		nil, int64(math.MinInt64), int64(math.MaxInt64), int64(1<<53 + 1), 1.0, 0.1, math.MaxFloat64, math.SmallestNonzeroFloat64,
		math.Inf(1), math.Inf(-1), 1e18, "", "\"\\\n\x00é😀\u2028\uFFFD", "2024-01-02 03:04:05", []byte{}, []byte{0, 0xff},
	} {
		var got any
		check(s, s.QueryRow("INSERT INTO all_kinds (v) VALUES (?) RETURNING v", want).Scan(&got))
		if !reflect.DeepEqual(got, want) {
			s.Errorf("%#v came back as %#v", want, got)
		}
	}
	var zero float64
	if check(s, s.QueryRow("SELECT ?", math.Copysign(0, -1)).Scan(&zero)); !math.Signbit(zero) {
		s.Error("a negative zero lost its sign")
	}
	for _, want := range []time.Time{{}, time.Now(), time.Now().In(time.FixedZone("", -12600)), time.Now().In(time.FixedZone("", 3217))} {
		var at, day time.Time
		var readable bool
		s.do(s, "REPLACE INTO all_kinds (rowid, at, day) VALUES (1, ?1, ?1)", want)
		check(s, s.QueryRow("SELECT at, day, unixepoch(at) NOTNULL FROM all_kinds WHERE rowid = 1").Scan(&at, &day, &readable))
		if !at.Equal(want) || !day.Equal(want) || !readable {
			s.Errorf("%v came back as %v and %v; SQLite reads it: %t", want, at, day, readable)
		}
	}
	s.do(s, "REPLACE INTO all_kinds (rowid, day) VALUES (1, '2024-01-02')")
	s.expect(s, "SELECT day FROM all_kinds WHERE rowid = 1", "2024-01-02T00:00:00Z")
	s.expect(s, "SELECT CAST(day AS TEXT) FROM all_kinds WHERE rowid = 1", "2024-01-02")
	for _, bad := range []any{"caf\xe9", math.NaN(), time.Date(10000, 1, 1, 0, 0, 0, 0, time.UTC)} {
		s.refuses(s, "INSERT INTO t VALUES (?)", flotilla.ErrNotApplied, "SQLITE_MISMATCH", bad)
	}
	s.refuses(s, "INSERT INTO t VALUES ('caf\xe9')", flotilla.ErrNotApplied, "SQLITE_MISMATCH")
	s.expectError(s.QueryRow("SELECT CAST(x'e9' AS TEXT)").Scan(new(string)), flotilla.ErrNotApplied, "SQLITE_MISMATCH")
	s.expectRows("")
}

func arguments(s *site) {
	a, b := sql.Named("a", "A"), sql.Named("b", "B")
	s.expect(s, "SELECT :b || @a || $b || :b", "BABB", a, b)
	s.expect(s, "SELECT :a || ? || '?:b' /* ? */", "A1?:b", a, 1)
	s.expect(s, "SELECT $2 || $1 || $2", "212", 1, 2)
	s.expect(s, "SELECT ?2 || ?1 || ?", "213", 1, 2, 3)
	s.refuses(s, "SELECT ?, ?", flotilla.ErrNotApplied, "ARGS_INVALID", 1)
	s.refuses(s, "SELECT ?", flotilla.ErrNotApplied, "ARGS_INVALID", 1, 2)
	s.refuses(s, "SELECT :a", flotilla.ErrNotApplied, "ARGS_INVALID", a, b)
	prepared := must(s.Prepare("INSERT INTO t VALUES (?); INSERT INTO t VALUES (:a), (?)"))
	must(prepared.Exec(1, 2, a))
	must(prepared.Exec(a, 3, 4))
	s.expectRows("1,A,2,3,A,4")
}

func scripts(s *site) {
	s.do(s, " -- nothing\n;")
	result := s.do(s, "\uFEFFCREATE TABLE log (v);\r\nCREATE TRIGGER logs AFTER INSERT ON t BEGIN INSERT INTO log VALUES (CASE 1 WHEN 1 THEN ';' END); END;"+
		"INSERT INTO t VALUES (1); INSERT INTO t VALUES (2), (3); -- done")
	if n, id := must(result.RowsAffected()), must(result.LastInsertId()); n != 3 || id != 3 {
		s.Errorf("%d rows, and the id %d", n, id)
	}
	s.expect(s, "SELECT last_insert_rowid() || changes()", "32")
	s.refuses(s, "INSERT INTO t VALUES (4); INSERT INTO t VALUES (NULL); INSERT INTO t VALUES (0)", flotilla.ErrPartlyApplied, "SQLITE_CONSTRAINT")
	s.refuses(s, "BEGIN; INSERT INTO t VALUES (0); INSERT INTO t VALUES (NULL); COMMIT", flotilla.ErrNotApplied, "SQLITE_CONSTRAINT")
	s.refuses(s, "INSERT OR FAIL INTO t VALUES (5), (NULL)", flotilla.ErrPartlyApplied, "SQLITE_CONSTRAINT")
	s.do(s, "SAVEPOINT a; INSERT INTO t VALUES (6); SAVEPOINT b; INSERT INTO t VALUES (0); ROLLBACK TO b; RELEASE b; RELEASE a")
	s.refuses(s, "SAVEPOINT a; INSERT INTO t VALUES (7); RELEASE a; nonsense", flotilla.ErrPartlyApplied, "SQLITE_ERROR")
	s.expectRows("1,2,3,4,5,6,7")

	rows, got := must(s.Query("SELECT 1; DELETE FROM log; SELECT 2 UNION SELECT 3")), ""
	for more := true; more; more = rows.NextResultSet() {
		for got += "|"; rows.Next(); {
			var v string
			check(s, rows.Scan(&v))
			got += v
		}
	}
	if check(s, rows.Err()); got != "|1|23" {
		s.Errorf("the result sets are %s", got)
	}
}

func pool(s *site) {
	s.do(s, "PRAGMA recursive_triggers = ON")
	s.refuses(s, "BEGIN", flotilla.ErrNotApplied, "SQLITE_MISUSE")
	s.do(s, "INSERT INTO t VALUES (1)")
	s.refuses(s, "BEGIN; INSERT INTO t VALUES (0)", flotilla.ErrNotApplied, "SQLITE_MISUSE")
	s.refuses(s, "INSERT INTO t VALUES (2); BEGIN; INSERT INTO t VALUES (0)", flotilla.ErrPartlyApplied, "SQLITE_MISUSE")
	s.refuses(s, "COMMIT", flotilla.ErrNotApplied, "SQLITE_ERROR")
	_, err := must(s.Prepare("BEGIN")).Exec()
	s.expectError(err, flotilla.ErrNotApplied, "SQLITE_MISUSE")
	s.do(s, "INSERT INTO t VALUES (3)")
	conn := must(s.Conn(s.Context()))
	s.do(conn, "BEGIN; INSERT INTO t VALUES (0)")
	conn.Close()
	s.do(s, "INSERT INTO t VALUES (4)")
	s.expectRows("1,2,3,4")
	s.expect(s, "PRAGMA recursive_triggers", "1")
}

func ownConnection(s *site) {
	s.do(s, "CREATE TABLE p (id INTEGER PRIMARY KEY); CREATE TABLE c (p REFERENCES p DEFERRABLE INITIALLY DEFERRED)")
	conn := must(s.Conn(s.Context()))
	defer conn.Close()
	for _, statement := range []string{
		"BEGIN IMMEDIATE", "INSERT INTO t VALUES (1)", "END", "BEGIN", "INSERT INTO t VALUES (0)", "ROLLBACK",
		"BEGIN", "COMMIT", "SAVEPOINT a", "RELEASE a", "BEGIN; INSERT INTO t VALUES (2)", "COMMIT; INSERT INTO t VALUES (3)",
		"BEGIN", "INSERT INTO t VALUES (0); INSERT INTO c VALUES (1)",
	} {
		s.do(conn, statement)
	}
	s.refuses(conn, "COMMIT", flotilla.ErrNotApplied, "SQLITE_CONSTRAINT")
	s.refuses(conn, "INSERT INTO t VALUES (0)", flotilla.ErrNotApplied, "")
	s.do(conn, "ROLLBACK; BEGIN nonsense")
	s.refuses(conn, "INSERT INTO t VALUES (0)", flotilla.ErrNotApplied, "SQLITE_ERROR")
	s.refuses(conn, "INSERT INTO t VALUES (0)", flotilla.ErrNotApplied, "")
	s.do(conn, "ROLLBACK; INSERT INTO t VALUES (4)")
	s.expectRows("1,2,3,4")
}

func transactions(s *site) {
	tx, before := must(s.Begin()), s.calls.Load()
	s.refuses(tx, "INSERT INTO t VALUES (NULL)", flotilla.ErrNotApplied, "SQLITE_CONSTRAINT")
	s.do(tx, "INSERT INTO t VALUES (1)")
	if check(s, tx.Commit()); s.calls.Load()-before != 3 {
		s.Errorf("two statements and a commit took %d calls", s.calls.Load()-before)
	}

	tx = must(s.Begin())
	s.do(tx, "INSERT INTO t VALUES (0)")
	s.refuses(tx, "INSERT OR ROLLBACK INTO t VALUES (NULL)", flotilla.ErrNotApplied, "SQLITE_CONSTRAINT")
	s.refuses(tx, "INSERT INTO t VALUES (0)", flotilla.ErrNotApplied, "SQLITE_")
	s.expectError(tx.Commit(), flotilla.ErrNotApplied, "SQLITE_")

	other := s.open(s.cluster.Token)
	tx = must(s.BeginTx(s.Context(), &sql.TxOptions{ReadOnly: true}))
	s.expect(tx, "SELECT count(*) FROM t", "1")
	s.do(other, "INSERT INTO t VALUES (2)")
	s.expect(tx, "SELECT count(*) FROM t", "1")
	check(s, tx.Commit())

	var counters sync.WaitGroup
	for range 5 {
		counters.Go(func() {
			err := flotilla.Transact(s.Context(), other, func(tx *sql.Tx) error {
				var last int
				err := tx.QueryRow("SELECT max(v) FROM t").Scan(&last)
				if err == nil {
					_, err = tx.Exec("INSERT INTO t VALUES (?)", last+1)
				}
				return err
			})
			if err != nil {
				s.Error(err)
			}
		})
	}
	counters.Wait()
	s.expectRows("1,2,3,4,5,6,7")
}

func batches(s *site) {
	insert := func(v any) flotilla.Statement { return flotilla.SQL("INSERT INTO t VALUES (:v)", sql.Named("v", v)) }
	check(s, s.Ping())
	before := s.calls.Load()
	got := must(flotilla.Batch(s.Context(), s.DB, insert(1), insert(uint8(2)), flotilla.SQL("SELECT v FROM t")))
	want := []flotilla.Result{
		{RowsAffected: 1, LastInsertID: 1}, {RowsAffected: 1, LastInsertID: 2},
		{Columns: []string{"v"}, Rows: [][]any{{int64(1)}, {int64(2)}}, LastInsertID: 2},
	}
	if !reflect.DeepEqual(got, want) || s.calls.Load()-before != 1 {
		s.Errorf("got %+v in %d calls", got, s.calls.Load()-before)
	}
	_, err := flotilla.Batch(s.Context(), s.DB, insert(0), insert(nil), insert(0))
	if s.expectError(err, flotilla.ErrNotApplied, "SQLITE_CONSTRAINT"); !strings.Contains(fmt.Sprint(err), "statement 2 of") {
		s.Errorf("the error does not say where: %v", err)
	}
	_, err = flotilla.Batch(s.Context(), s.DB, insert(0), flotilla.SQL("COMMIT"), insert(nil))
	s.expectError(err, flotilla.ErrNotApplied, "SQLITE_MISUSE")
	s.do(s, "INSERT INTO t VALUES (3)")
	s.expectRows("1,2,3")
	reader := s.open(s.cluster.IssueToken(s.name, "--read-only"))
	must(flotilla.Batch(s.Context(), reader, flotilla.SQL("SELECT 1"), flotilla.SQL("SELECT 2")))
	s.refuses(reader, "DELETE FROM t", flotilla.ErrNotApplied, "SQLITE_")
	tx := must(reader.Begin())
	s.expect(tx, "SELECT count(*) FROM t", "3")
	s.refuses(tx, "DELETE FROM t", flotilla.ErrNotApplied, "SQLITE_READONLY")
	check(s, tx.Rollback())
}

func keys(s *site) {
	insert := func(tx *sql.Tx) error {
		_, err := tx.Exec("INSERT INTO t VALUES (1)")
		return err
	}
	failed := errors.New("the application's own")
	if _, err := flotilla.Once(s.Context(), s.DB, "k", func(tx *sql.Tx) error { return errors.Join(insert(tx), failed) }); !errors.Is(err, failed) {
		s.Errorf("got %v", err)
	}
	for _, first := range []bool{true, false} {
		if committed := must(flotilla.Once(s.Context(), s.open(s.cluster.Token), "k", insert)); committed != first {
			s.Errorf("committed: %t, want %t", committed, first)
		}
	}
	s.do(s, "PRAGMA recursive_triggers = ON")
	keyed := flotilla.WithKey(s.Context(), "request 7")
	for range 2 {
		if id := must(flotilla.Batch(keyed, s.DB, flotilla.SQL("INSERT INTO t VALUES (2)")))[0].LastInsertID; id != 2 {
			s.Errorf("the id is %d", id)
		}
		s.do(s, "INSERT INTO t VALUES (3)")
		s.do(s, "PRAGMA foreign_keys = ON") // as it was, so the repeat must have the same bytes
	}
	check(s, must(s.BeginTx(keyed, &sql.TxOptions{ReadOnly: true})).Commit())
	_, err := s.ExecContext(keyed, "DELETE FROM t")
	s.expectError(err, flotilla.ErrKeyUsed, "IDEMPOTENCY_MISMATCH")
	_, err = flotilla.Once(s.Context(), s.DB, "", insert)
	s.expectError(err, flotilla.ErrNotApplied, "SQLITE_MISUSE")
	s.expectRows("1,2,3,3")
}

// A database that is made anew takes none of the old one's batons.
func settings(s *site) {
	db := s.open(s.cluster.Token)
	db.SetMaxOpenConns(1)
	s.do(db, "PRAGMA foreign_keys = OFF")
	tx := must(db.Begin())
	s.do(tx, "PRAGMA main.recursive_triggers(yes); PRAGMA foreign_keys = ON") // SQLite ignores the second here
	check(s, tx.Commit())
	for _, first := range []func(){
		func() { s.do(db, "INSERT INTO t VALUES (1)") },
		func() {
			check(s, flotilla.Transact(s.Context(), db, func(tx *sql.Tx) error {
				_, err := tx.Exec("INSERT INTO t VALUES (1)")
				return err
			}))
		},
	} {
		s.admin(http.MethodDelete, "")
		create(s, s.cluster, s.name, "CREATE TABLE t (v REFERENCES missing)")
		first()
		s.expect(db, "PRAGMA foreign_keys", "0")
		s.expect(db, "PRAGMA recursive_triggers", "1")
		s.expectRows("1")
	}
}

// PRAGMAs get a key, since some write. That must not make them wait, or fail.
func pragmas(s *site) {
	s.do(s, "PRAGMA journal_mode = WAL; PRAGMA user_version = 7; VACUUM")
	s.do(s, "PRAGMA query_only = ON")
	s.refuses(s, "INSERT INTO t VALUES (0)", flotilla.ErrNotApplied, "SQLITE_READONLY")
	s.do(s, "PRAGMA query_only = OFF")
	tx := must(s.Begin())
	s.do(tx, "INSERT INTO t VALUES (1)")
	s.expect(s.open(s.cluster.Token), "PRAGMA user_version", "7")
	check(s, tx.Commit())
	s.expectRows("1")
}

// The nodes speak plain HTTP, so every call must stay at the proxy.
func behindTLS(s *site) {
	var calls, connections atomic.Int64
	proxy := httptest.NewUnstartedServer(&httputil.ReverseProxy{
		Rewrite:   func(r *httputil.ProxyRequest) { r.SetURL(must(url.Parse(s.cluster.Nodes[0].URL))) },
		Transport: counter{http.DefaultTransport, &calls},
	})
	proxy.Config.ErrorLog = log.New(io.Discard, "", 0)
	proxy.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			connections.Add(1)
		}
	}
	proxy.StartTLS()
	defer proxy.Close()
	source := proxy.URL + "/db/" + s.name + "?authToken=" + s.cluster.Token
	if err := must(sql.Open("flotilla", source)).Ping(); !errors.As(err, new(x509.UnknownAuthorityError)) {
		s.Errorf("without its authority: %v", err)
	}
	caFile := filepath.Join(s.TempDir(), "ca.pem")
	check(s, os.WriteFile(caFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: proxy.Certificate().Raw}), 0o600))
	db := must(sql.Open("flotilla", source+"&caFile="+url.QueryEscape(caFile)))
	defer db.Close()
	for range 50 {
		s.do(db, "INSERT INTO t VALUES (1)")
	}
	if calls.Load() < 50 {
		s.Errorf("only %d calls came through the proxy", calls.Load())
	}

	trusted := proxy.Client().Transport.(*http.Transport).TLSClientConfig
	client := must(flotilla.NewClient(flotilla.Config{Nodes: []string{proxy.URL}, Token: s.cluster.Token, TLS: trusted}))
	defer client.Close()
	for i := range 200 {
		s.expectError(client.DB(fmt.Sprint("firm-", i)).Ping(), flotilla.ErrNotApplied, "NOT_FOUND")
	}
	if connections.Load() > 50 {
		s.Errorf("200 databases took %d connections", connections.Load())
	}
}

func refusals(s *site) {
	atOnce := func(db *sql.DB, code string) {
		s.Helper()
		before := s.calls.Load()
		s.refuses(db, "INSERT INTO t VALUES (0)", flotilla.ErrNotApplied, code)
		s.expectError(flotilla.Transact(s.Context(), db, func(tx *sql.Tx) error {
			_, err := tx.Exec("INSERT INTO t VALUES (0)")
			return err
		}), flotilla.ErrNotApplied, code)
		if n := s.calls.Load() - before; n > 4 {
			s.Errorf("%s took %d calls", code, n)
		}
	}
	s.do(s, "INSERT INTO t VALUES (1)")
	s.admin(http.MethodPost, "/suspend")
	atOnce(s.DB, "DATABASE_SUSPENDED")
	suspended, _ := errors.AsType[*flotilla.Error](s.Ping())
	s.cluster.Eventually("a node has logged the refusal", func() error {
		if !slices.ContainsFunc(s.cluster.Nodes, func(n *harness.Node) bool { return strings.Contains(n.Log(), "request_id="+suspended.RequestID+" ") }) {
			return fmt.Errorf("no log has %q", suspended.RequestID)
		}
		return nil
	})
	s.admin(http.MethodPost, "/resume")
	s.do(s, "INSERT INTO t VALUES (2)")
	s.admin(http.MethodPost, "/revoke")
	atOnce(s.DB, "UNAUTHORIZED")
	s.expectRows("1,2")

	n := s.cluster.Nodes[0]
	for source, cause := range map[string]string{
		"http://" + s.cluster.FreeAddress() + "/db/acme":          "connection refused",
		"https://" + n.HTTP + "/db/acme":                          "TLS|tls|HTTP",
		n.URL + "/db/missing?authToken=" + s.cluster.Token:        "there is no database",
		n.URL + "/wrong/db/refusals?authToken=" + s.cluster.Token: "NOT_FOUND",
		n.URL + "/db/Acme": "not a database name",
	} {
		db, began := must(sql.Open("flotilla", source)), time.Now()
		_, err := db.Exec("DELETE FROM t")
		if db.Close(); !errors.Is(err, flotilla.ErrNotApplied) || !regexp.MustCompile(cause).MatchString(err.Error()) || time.Since(began) > flotilla.DefaultTimeout/2 {
			s.Errorf("%.50s: after %v: %v", source, time.Since(began), err)
		}
	}
}

func largeResults(s *site) {
	const count, query = 1000, "WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT ?) SELECT i, zeroblob(100000) FROM n"
	read := func(rows *sql.Rows, err error) {
		check(s, err)
		n := 0
		for ; rows.Next(); n++ {
			var i int
			var blob []byte
			if check(s, rows.Scan(&i, &blob)); i != n+1 || len(blob) != 100000 {
				s.Fatalf("row %d is %d, with %d bytes", n+1, i, len(blob))
			} else if i == count/2 {
				var memory runtime.MemStats
				runtime.GC()
				if runtime.ReadMemStats(&memory); memory.HeapAlloc > 50<<20 {
					s.Errorf("a result of 133 MB holds %d bytes", memory.HeapAlloc)
				}
			}
		}
		if check(s, rows.Err()); n != count {
			s.Errorf("got %d rows", n)
		}
	}
	read(s.Query(query, count))
	tx := must(s.Begin())
	s.do(tx, "INSERT INTO t VALUES (1)")
	read(tx.Query(query, count))
	check(s, must(tx.Query(query, count)).Close())
	s.do(tx, "INSERT INTO t VALUES (2)")
	check(s, tx.Commit())
	s.expectRows("1,2")
}
