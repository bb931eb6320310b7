package upgrade

import (
	"database/sql"
	"errors"
	"strings"

	flotilla "github.com/flotilla-db/flotilla/clients/go"
	"github.com/flotilla-db/flotilla/internal/format"
	"github.com/flotilla-db/flotilla/test/harness"
)

// useTheGoClient writes to a new database in every way. Only a transaction's key needs version 4.
func (m *mixture) useTheGoClient(name string, at *harness.Node) {
	t, ctx := m.t, m.t.Context()
	must(t, at.Create(name, nil))
	db, err := sql.Open("flotilla", at.URL+"/db/"+name+"?authToken="+m.c.IssueToken(name))
	must(t, err)
	defer db.Close()
	db.SetMaxOpenConns(1)
	for _, statement := range []string{
		"CREATE TABLE p (id INTEGER PRIMARY KEY); CREATE TABLE c (p REFERENCES p ON DELETE CASCADE)",
		"INSERT INTO p VALUES (1); INSERT INTO c VALUES (last_insert_rowid())",
		"PRAGMA recursive_triggers = ON", "PRAGMA foreign_keys = OFF", "DELETE FROM p", "PRAGMA foreign_keys = ON",
		"INSERT INTO p VALUES (2), (3); INSERT INTO c VALUES (2)", "DELETE FROM p WHERE id = 2", "PRAGMA user_version = 7",
	} {
		if _, err = db.Exec(statement); err != nil {
			t.Fatalf("%s: %v", statement, err)
		}
	}
	for range 2 {
		_, err = flotilla.Batch(flotilla.WithKey(ctx, "k"), db, flotilla.SQL("INSERT INTO p VALUES (4)"), flotilla.SQL("INSERT INTO c VALUES (4)"))
		must(t, err)
	}
	upgraded := clusterVersion(t, at) >= format.Fourth
	var id int
	if err = db.QueryRow("SELECT last_insert_rowid()").Scan(&id); id != 2 && (upgraded || !errors.Is(err, flotilla.ErrNotApplied)) {
		t.Errorf("last_insert_rowid() is %d, %v", id, err)
	}
	must(t, flotilla.Transact(ctx, db, func(tx *sql.Tx) error {
		_, err := tx.Exec("INSERT INTO c VALUES (3)")
		return err
	}))
	_, err = flotilla.Once(ctx, db, "k", func(*sql.Tx) error { return nil })
	if waits := errors.Is(err, flotilla.ErrNotApplied) && strings.Contains(err.Error(), "cluster upgrade"); err != nil && !waits || waits == upgraded {
		t.Errorf("a transaction with a key: %v", err)
	}
	var children string
	must(t, db.QueryRow("SELECT group_concat(p) FROM c").Scan(&children))
	same(t, "the rows that the Go client wrote", children, "1,4,3")
}
