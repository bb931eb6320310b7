package drivers

import (
	"context"
	"database/sql"
	"database/sql/driver"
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
