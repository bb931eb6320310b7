package drivers

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"
	"time"

	flotilla "github.com/flotilla-db/flotilla/clients/go"
	"github.com/flotilla-db/flotilla/test/harness"
)

// A write under the caller's key runs on a new stream, which has none of the connection's counters.
func counters(s *site) {
	conn := must(s.Conn(s.Context()))
	defer conn.Close()
	underKey := func(key, query string) error {
		_, err := conn.ExecContext(flotilla.WithKey(s.Context(), key), query)
		return err
	}
	s.do(conn, "INSERT INTO t VALUES ('a')")
	s.expectError(underKey("1", "INSERT INTO t VALUES (last_insert_rowid())"), flotilla.ErrNotApplied, "SQLITE_MISUSE")
	check(s, underKey("2", "INSERT INTO t VALUES ('b'), ('c')"))
	s.do(conn, "INSERT INTO t VALUES (last_insert_rowid() || changes())")
	check(s, underKey("3", "INSERT INTO t VALUES ('d') RETURNING last_insert_rowid(); INSERT INTO t VALUES (last_insert_rowid())"))
	check(s, underKey("4", "CREATE TABLE changes (v); CREATE VIEW last AS SELECT last_insert_rowid()"))
	check(s, underKey("5", "UPDATE t SET v = v; SELECT changes()"))
	s.expect(conn, "SELECT changes()", "6")
	s.refuses(conn, "INSERT INTO t VALUES (last_insert_rowid())", flotilla.ErrNotApplied, "SQLITE_MISUSE")
	s.do(conn, "BEGIN; INSERT INTO t VALUES ('e')")
	s.do(conn, "INSERT INTO t VALUES (last_insert_rowid()); COMMIT")
	s.expectRows("a,b,c,32,d,5,e,7")
}

// noRows is a [flotilla.RowWriter].
type noRows struct{}

func (noRows) Columns([]string) {}
func (noRows) Row([]any) error  { return nil }

// A Session, as that of `flotilla sql`, runs such a write again as a cursor.
func countersAfterALargeResult(s *site) {
	client := must(flotilla.NewClient(flotilla.Config{Nodes: []string{s.cluster.Nodes[0].URL}, Token: s.cluster.Token}))
	defer client.Close()
	session := must(client.Session(s.name))
	for _, statement := range []string{
		"INSERT INTO t VALUES ('a')", "INSERT INTO t VALUES ('b'), ('c') RETURNING zeroblob(20000000)", "INSERT INTO t VALUES (last_insert_rowid())",
	} {
		must(session.Run(s.Context(), statement, noRows{}))
	}
	s.expectRows("a,b,c,3")
}

// A reader of the feed asks a node to wait for less than its own timeout.
func quietFeed(s *site) {
	s.admin(http.MethodPut, "/feed")
	var asked time.Duration
	client := must(flotilla.NewClient(flotilla.Config{
		Nodes: []string{s.cluster.Nodes[0].URL}, Token: s.cluster.Token, Timeout: 3 * time.Second, OnlyGivenNodes: true,
		WrapTransport: func(next http.RoundTripper) http.RoundTripper { return waitSpy{next, &asked} },
	}))
	defer client.Close()
	ctx, cancel := context.WithTimeout(s.Context(), 2*time.Minute) // which bounds each call in place of the Timeout
	defer cancel()
	for _, err := range client.Changes(ctx, s.name, "") {
		check(s, err)
		break
	}
	if asked != time.Second {
		s.Errorf("it has asked for a wait of %v", asked)
	}
}

type waitSpy struct {
	next  http.RoundTripper
	asked *time.Duration
}

func (w waitSpy) RoundTrip(r *http.Request) (*http.Response, error) {
	if wait, err := time.ParseDuration(r.URL.Query().Get("wait")); err == nil {
		*w.asked = wait
	}
	return w.next.RoundTrip(r)
}

// A wrapper is a driver in front of ours that has only the oldest methods, so that all statements are prepared.
type (
	wrapper     struct{ source string }
	wrappedConn struct{ driver.Conn }
)

func (wrapper) Driver() driver.Driver { return flotilla.Driver{} }

func (w wrapper) Connect(context.Context) (driver.Conn, error) {
	conn, err := w.Driver().Open(w.source)
	return wrappedConn{conn}, err
}

func preparedBegin(s *site) {
	wrapped := sql.OpenDB(wrapper{s.cluster.Nodes[0].URL + "/db/" + s.name + "?authToken=" + s.cluster.Token})
	defer wrapped.Close()
	for _, db := range []*sql.DB{s.DB, wrapped} {
		db.SetMaxIdleConns(0) // so that a statement is prepared anew for each use
		s.refuses(db, "BEGIN", flotilla.ErrNotApplied, "SQLITE_MISUSE")
		_, err := must(db.Prepare("BEGIN")).Exec()
		s.expectError(err, flotilla.ErrNotApplied, "SQLITE_MISUSE")
		must(must(db.Prepare("BEGIN; INSERT INTO t VALUES (1); COMMIT")).Exec())

		conn := must(db.Conn(s.Context()))
		must(must(conn.PrepareContext(s.Context(), "BEGIN")).Exec())
		s.do(conn, "INSERT INTO t VALUES (0)")
		for _, statement := range []string{"ROLLBACK", "BEGIN", "INSERT INTO t VALUES (2)", "COMMIT"} {
			s.do(conn, statement)
		}
		conn.Close()
	}
	s.expectRows("1,2,1,2")
}

func controlByStatements(s *site) {
	tx := must(s.Begin())
	s.do(tx, "INSERT INTO t VALUES (0)")
	s.refuses(tx, "INSERT OR ROLLBACK INTO t VALUES (NULL)", flotilla.ErrNotApplied, "SQLITE_CONSTRAINT")
	s.refuses(tx, "BEGIN", flotilla.ErrNotApplied, "SQLITE_")
	s.expectError(tx.Commit(), flotilla.ErrNotApplied, "SQLITE_")

	err := flotilla.Transact(s.Context(), s.DB, func(tx *sql.Tx) error {
		_, err := tx.Exec("INSERT INTO t VALUES (1); COMMIT")
		return err
	})
	s.expectError(err, flotilla.ErrOutcomeUnknown, "SQLITE_ERROR")

	conn := must(s.Conn(s.Context()))
	defer conn.Close()
	s.refuses(conn, "SAVEPOINT a; INSERT INTO t VALUES (0); RELEASE b", flotilla.ErrNotApplied, "SQLITE_ERROR")
	s.refuses(conn, "RELEASE a", flotilla.ErrNotApplied, "SQLITE_ABORT")
	s.do(conn, "ROLLBACK; SAVEPOINT a; INSERT INTO t VALUES (2)")
	s.refuses(conn, "RELEASE b", flotilla.ErrNotApplied, "SQLITE_ERROR")
	s.do(conn, "RELEASE a")
	s.expectRows("1,2")
}

// Behind a balancer with two clusters, each client learns the nodes of the first. They have a namesake of the other's database.
func TestNoWriteGoesToAnotherClusterBehindItsBalancer(t *testing.T) {
	t.Parallel()
	shared, own := harness.Start(t, harness.Options{Nodes: 1}), harness.Start(t, harness.Options{Nodes: 1})
	balancer := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		if r.SetURL(must(url.Parse(shared.Nodes[0].URL))); strings.HasPrefix(r.In.URL.Path, "/db/bank") {
			r.SetURL(must(url.Parse(own.Nodes[0].URL)))
		}
	}})
	defer balancer.Close()
	create(t, shared, "acme")
	for _, language := range []string{"js", "python"} { // whose connections share what they know; Go's has a test of its own
		run := interpreters[language](t)
		open := func(name string) { run(op{Kind: "open", Text: balancer.URL + "/db/" + name + "/", Discovers: true}) }
		open("acme")
		for range 30 {
			run(statement("SELECT 1"))
			time.Sleep(10 * time.Millisecond) // in all, the time of several probes
		}
		for i := range 3 {
			name := fmt.Sprint("bank-", language, i)
			create(t, shared, name, tableT)
			create(t, own, name, tableT)
			open(name)
			run(insert("a"))
			run(insert("b"))
			if got := must(own.Nodes[0].Exec(name, allOfT))[0][0][0]; got != "a b" {
				t.Errorf("%s has %q", name, got)
			}
		}
	}
}

// The address is not as the node advertises itself, but no balancer, so all databases there are of its cluster.
func TestANodeGivenByAnotherNameIsOutlivedForANewDatabase(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 3})
	create(t, c, "acme")
	create(t, c, "globex")
	given := c.Join("--advertise-http", c.FreeAddress())
	address := given.URL
	c.Eventually("it lists the nodes", func() error { return given.Admin(http.MethodGet, "/db/acme/nodes", nil, nil) })
	client := must(flotilla.NewClient(flotilla.Config{Nodes: []string{address}}))
	defer client.Close()
	reads := map[string]func(name string) *ending{"go": func(name string) *ending {
		if err := client.DB(name).Ping(); err != nil {
			return &ending{Message: err.Error()}
		}
		return &ending{Outcome: succeeded}
	}}
	for _, language := range []string{"js", "python"} {
		run := interpreters[language](t)
		reads[language] = func(name string) *ending {
			run(op{Kind: "open", Text: address + "/db/" + name + "/", Discovers: true})
			return run(statement("SELECT 1"))
		}
	}
	// Each client asks for the list and probes its nodes in the background. It has done so once it takes a new name to one.
	askedOfGiven := func() float64 { return given.Metric(t, "request_duration_seconds_count") } // counted before the answer
	names := 0
	for language, read := range reads {
		read("acme")
		c.Eventually(language+" uses the other nodes", func() error {
			names++
			name := fmt.Sprint("new-", names)
			create(t, c, name)
			before := askedOfGiven()
			if read(name).Outcome != succeeded || askedOfGiven() > before {
				return errors.New("it has failed, or asked the given one")
			}
			return nil
		})
	}
	given.Kill()
	for language, read := range reads {
		if e := read("globex"); e.Outcome != succeeded {
			t.Errorf("%s: %s", language, e.Message)
		}
	}
}

// Behind a tunnel or a published port, the address that a node advertises can lead to another cluster.
func TestNoWriteGoesToAnotherClusterAtAnAdvertisedAddress(t *testing.T) {
	t.Parallel()
	other := harness.Start(t, harness.Options{Nodes: 1})
	ours := harness.Start(t, harness.Options{Nodes: 1, Flags: []string{"--advertise-http", other.Nodes[0].HTTP}})
	for _, c := range []*harness.Cluster{ours, other} {
		create(t, c, "acme", "CREATE TABLE t (v)")
	}
	db := must(sql.Open("flotilla", ours.Nodes[0].URL+"/db/acme"))
	defer db.Close()
	const writes = 50
	for range writes {
		must(db.Exec("INSERT INTO t VALUES (1)"))
		time.Sleep(10 * time.Millisecond) // in all, the time of several probes
	}
	if rows := must(ours.Nodes[0].Exec("acme", "SELECT count(*) FROM t")); rows[0][0][0] != int64(writes) {
		t.Errorf("the cluster has %v of %d writes", rows[0][0][0], writes)
	}
}
