package clients

import (
	"bytes"
	"crypto/rand"
	"database/sql"
	"errors"
	"math"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tursodatabase/libsql-client-go/libsql"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t *testing.T, c cluster, name string) *sql.DB {
	check(t, c.Nodes[0].Create(name, nil))
	connector, err := libsql.NewConnector(c.url+"/db/"+name+"/",
		libsql.WithAuthToken(c.token(name, false)))
	check(t, err)
	db := sql.OpenDB(connector)
	t.Cleanup(func() { db.Close() })
	_, err = db.Exec("CREATE TABLE lines (ref TEXT NOT NULL, amount INTEGER NOT NULL)")
	check(t, err)
	return db
}

// post writes two lines in an interactive transaction.
func post(db *sql.DB, ref string) error {
	tx, err := db.Begin()
	if err != nil {
		return err
	}
	for _, amount := range []int{5, -5} {
		if _, err := tx.Exec("INSERT INTO lines VALUES (?, ?)", ref, amount); err != nil {
			_ = tx.Rollback()
			return err
		}
	}
	return tx.Commit()
}

func TestGoStatements(t *testing.T) {
	db := open(t, startCluster(t), "acme")
	check(t, post(db, "a"))
	result, err := db.Exec("INSERT INTO lines VALUES (:ref, 1)", sql.Named("ref", "b"))
	check(t, err)
	if id, _ := result.LastInsertId(); id != 3 {
		t.Errorf("inserted row %d", id)
	}
	if _, err := db.Exec("INSERT INTO lines VALUES (NULL, 1)"); err == nil ||
		!strings.Contains(err.Error(), "SQLITE_CONSTRAINT") {
		t.Errorf("a null ref: %v", err)
	}
	var (
		blob  []byte
		float float64
		null  sql.NullString
	)
	check(t, db.QueryRow("SELECT ?, ?, NULL", []byte{0, 255}, 2.0).Scan(&blob, &float, &null))
	if !bytes.Equal(blob, []byte{0, 255}) || float != 2 || null.Valid {
		t.Errorf("got %v, %v, %v", blob, float, null)
	}
}

// The driver rejects a whole response that has an infinite number.
func TestGoIsToldOfInfinity(t *testing.T) {
	db := open(t, startCluster(t), "acme")
	for _, ref := range []string{"on the fast path", strings.Repeat("too long for it", 2000)} {
		err := db.QueryRow("INSERT INTO lines VALUES (?, 1e308 * 10) RETURNING amount", ref).Scan(new(float64))
		if err == nil || !strings.Contains(err.Error(), "SQLITE_MISMATCH") || len(countLines(t, db)) > 0 {
			t.Errorf("got %.200v, and %d rows", err, len(countLines(t, db)))
		}
	}
	_, err := db.Exec("INSERT INTO lines VALUES ('a', -1e999)")
	check(t, err)
	var amount float64
	check(t, db.QueryRow("SELECT CAST(amount AS TEXT) FROM lines").Scan(&amount))
	if !math.IsInf(amount, -1) {
		t.Errorf("read %v", amount)
	}
}

func TestGoAcrossFailover(t *testing.T) {
	c := startCluster(t)
	db := open(t, c, "acme")
	var (
		told         sync.Map // ref -> error
		acknowledged atomic.Int64
		stop         atomic.Bool
		workers      sync.WaitGroup
	)
	defer stop.Store(true)
	for range 4 {
		workers.Go(func() {
			for !stop.Load() {
				ref := rand.Text()
				err := post(db, ref)
				if told.Store(ref, err); err == nil {
					acknowledged.Add(1)
				} else {
					time.Sleep(20 * time.Millisecond)
				}
			}
		})
	}
	for _, next := range []func(){func() { c.killLeader("acme") }, c.restartKilled, func() {}} {
		goal := acknowledged.Load() + 30
		c.Eventually("postings", func() error {
			if acknowledged.Load() < goal {
				return errors.New("too few were acknowledged")
			}
			return nil
		})
		next()
	}
	stop.Store(true)
	workers.Wait()

	lines := countLines(t, db)
	for ref, outcome := range told.Range {
		err, _ := outcome.(error)
		n := lines[ref.(string)]
		refused := err != nil && strings.Contains(err.Error(), "NOT_APPLIED")
		if n != 0 && n != 2 || err == nil && n == 0 || refused && n != 0 {
			t.Errorf("posting %s has %d lines, and its client was told: %v", ref, n, err)
		}
	}
}

func countLines(t *testing.T, db *sql.DB) map[string]int {
	rows, err := db.Query("SELECT ref FROM lines")
	check(t, err)
	defer rows.Close()
	lines := map[string]int{}
	for rows.Next() {
		var ref string
		check(t, rows.Scan(&ref))
		lines[ref]++
	}
	check(t, rows.Err())
	return lines
}

// The driver sends several statements as a batch, with a ROLLBACK of its own in case one fails.
func TestGoCommitsNoRestOfATransactionThatItsDriverRolledBack(t *testing.T) {
	db := open(t, startCluster(t), "acme")
	for _, text := range []string{
		"SELECT 1; INSERT INTO lines VALUES (NULL, 0)",
		"BEGIN; INSERT INTO lines VALUES ('b', 0); COMMIT",
	} {
		tx, err := db.Begin()
		check(t, err)
		_, err = tx.Exec("INSERT INTO lines VALUES ('a', 5)")
		check(t, err)
		if _, err := tx.Exec(text); err == nil {
			t.Errorf("%s was taken", text)
		}
		_, inserted := tx.Exec("INSERT INTO lines VALUES ('a', -5)")
		committed := tx.Commit()
		if lines := countLines(t, db); len(lines) > 0 || inserted == nil || committed == nil {
			t.Errorf("%s left %v, after %v and %v", text, lines, inserted, committed)
		}
	}
}

// Over WebSocket, database/sql repeats writes unasked, and pools connections that are in a transaction.
func TestGoOverWebSocketIsToldToUseHTTP(t *testing.T) {
	c := startCluster(t)
	overHTTP := open(t, c, "acme")
	db, err := sql.Open("libsql", strings.Replace(c.url, "http", "ws", 1)+"/db/acme/?authToken="+c.token("acme", false))
	check(t, err)
	defer db.Close()
	_, err = db.Exec("INSERT INTO lines VALUES ('a', 1)")
	if err == nil || !strings.Contains(err.Error(), "https://") || len(countLines(t, overHTTP)) > 0 {
		t.Errorf("the write got %v", err)
	}
}

func TestGoIsRefusedWhatItsPoolWouldDrop(t *testing.T) {
	db := open(t, startCluster(t), "acme")
	refused := func(sql string) {
		t.Helper()
		if _, err := db.Exec(sql); err == nil || !strings.Contains(err.Error(), "SQLITE_MISUSE") {
			t.Errorf("%s got %v", sql, err)
		}
	}
	const write = "INSERT INTO lines VALUES ('stray', 1)"
	for _, sql := range []string{"BEGIN IMMEDIATE", "BEGIN; " + write, "PRAGMA query_only = ON"} {
		refused(sql)
	}
	_, err := db.Exec("BEGIN")
	check(t, err)
	if _, err := db.Exec(write); err == nil || !strings.Contains(err.Error(), "NOT_APPLIED") { // a sound program can get it too
		t.Errorf("the write got %v", err)
	}
	_, _ = db.Exec("ROLLBACK")

	for _, end := range []func(*sql.Tx) error{(*sql.Tx).Commit, (*sql.Tx).Rollback} {
		tx, err := db.Begin()
		check(t, err)
		_, _ = tx.Exec("INSERT INTO lines VALUES (NULL, 1)")
		check(t, end(tx))
		_, err = db.Exec("INSERT INTO lines VALUES ('sound', 1)")
		check(t, err)
	}
	if lines := countLines(t, db); len(lines) != 1 || lines["sound"] != 2 {
		t.Errorf("the lines are %v", lines)
	}
}

func TestGoIsRefusedEveryStatementBehindItsPoolsBeginAfterAPause(t *testing.T) {
	db := open(t, startCluster(t), "acme")
	_, err := db.Exec("BEGIN")
	check(t, err)
	time.Sleep(5100 * time.Millisecond) // longer than a connection is refused
	const write = "INSERT INTO lines VALUES ('a', 1)"
	for _, sql := range []string{write, "SELECT 1", write, "COMMIT"} {
		if _, err := db.Exec(sql); err == nil || !strings.Contains(err.Error(), "db.Begin()") {
			t.Errorf("%s got %v", sql, err)
		}
	}
	_, err = db.Exec(write)
	check(t, err)
}
