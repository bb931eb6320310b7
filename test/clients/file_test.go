package clients

import (
	"bytes"
	"context"
	"database/sql"
	"errors"
	"maps"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"path/filepath"
	"testing"

	_ "github.com/mattn/go-sqlite3"
)

// These programs go wrong in the same way on a SQLite file. Each test runs one on both.

func openFile(t *testing.T, path string) *sql.DB {
	db, err := sql.Open("sqlite3", path)
	check(t, err)
	t.Cleanup(func() { db.Close() })
	_, err = db.Exec("CREATE TABLE lines (ref TEXT NOT NULL, amount INTEGER NOT NULL)")
	check(t, err)
	return db
}

func TestACommitAfterAnIgnoredErrorStoresTheRestAsOnAFile(t *testing.T) {
	c := startCluster(t)
	target, err := url.Parse(c.url)
	check(t, err)
	proxy := httptest.NewServer(dropping("'credit'", httputil.NewSingleHostReverseProxy(target)))
	t.Cleanup(proxy.Close)
	c.url = proxy.URL
	// A file has no network. There the statement is kept from running by its deadline.
	late, cancel := context.WithTimeout(t.Context(), 0)
	defer cancel()
	for db, ctx := range map[*sql.DB]context.Context{open(t, c, "acme"): t.Context(), openFile(t, filepath.Join(t.TempDir(), "db")): late} {
		c.Eventually("the transaction commits", func() error {
			tx, err := db.Begin()
			if err != nil {
				return err
			}
			_, _ = tx.Exec("DELETE FROM lines")
			_, _ = tx.Exec("INSERT INTO lines VALUES ('debit', 5)")
			if _, err := tx.ExecContext(ctx, "INSERT INTO lines VALUES ('credit', -5)"); err == nil {
				t.Error("the program was not told that its statement has failed")
			}
			return tx.Commit()
		})
		if lines := countLines(t, db); !maps.Equal(lines, map[string]int{"debit": 1}) {
			t.Errorf("with %T the lines are %v", db.Driver(), lines)
		}
	}
}

func TestGosPoolPartsAStatementFromItsBeginAsOnAFile(t *testing.T) {
	for _, db := range []*sql.DB{open(t, startCluster(t), "acme"), openFile(t, filepath.Join(t.TempDir(), "db"))} {
		_, err := db.Exec("BEGIN")
		check(t, err)
		taken, err := db.Conn(t.Context()) // as by another goroutine
		check(t, err)
		defer taken.Close()
		if _, err := db.Exec("SELECT count(*) FROM lines"); err != nil { // a write would first wait for the lock
			t.Errorf("with %T a read on another connection fails: %v", db.Driver(), err)
		}
	}
}

func TestALargeIntegerThrowsAfterItsCommitAsOnAFile(t *testing.T) {
	const script = `
import { createClient } from "@libsql/client";
await createClient({ url: process.argv[1], authToken: process.argv[2] })
  .execute("INSERT INTO lines VALUES ('large', 1) RETURNING 1 << 60");`
	install(t, "js")
	c, path := startCluster(t), filepath.Join(t.TempDir(), "db")
	for address, db := range map[string]*sql.DB{c.url + "/db/acme/": open(t, c, "acme"), "file:" + path: openFile(t, path)} {
		c.Eventually("the client throws", func() error {
			node := exec.CommandContext(t.Context(), "node", "--input-type=module", "-e", script, address, c.token("acme", false))
			node.Dir = "js"
			if output, _ := node.CombinedOutput(); !bytes.Contains(output, []byte("RangeError")) {
				return errors.New(string(output))
			}
			return nil
		})
		if countLines(t, db)["large"] == 0 {
			t.Errorf("at %s the row is not there", address)
		}
	}
}
