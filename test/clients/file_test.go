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
	"slices"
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
	seen := &recorder{next: httputil.NewSingleHostReverseProxy(target)}
	proxy := httptest.NewServer(dropping("'credit'", seen))
	t.Cleanup(proxy.Close)
	c.url = proxy.URL
	// post sends no credit if it has no context for that.
	post := func(db *sql.DB, credit context.Context) {
		c.Eventually("the transaction commits", func() error {
			tx, err := db.Begin()
			if err != nil {
				return err
			}
			defer tx.Rollback()
			for _, sql := range []string{"DELETE FROM lines", "INSERT INTO lines VALUES ('debit', 5)"} {
				if _, err := tx.Exec(sql); err != nil {
					return err
				}
			}
			if credit != nil {
				if _, err := tx.ExecContext(credit, "INSERT INTO lines VALUES ('credit', -5)"); err == nil {
					t.Error("the program was not told that its statement has failed")
				}
			}
			return tx.Commit()
		})
	}
	late, cancel := context.WithTimeout(t.Context(), 0)
	defer cancel()
	ours := open(t, c, "acme")
	for _, db := range []*sql.DB{ours, openFile(t, filepath.Join(t.TempDir(), "db"))} {
		if post(db, late); !maps.Equal(countLines(t, db), map[string]int{"debit": 1}) {
			t.Errorf("with %T the lines are %v", db.Driver(), countLines(t, db))
		}
	}

	// A file has no network. A call that is lost there leaves the nodes the bytes of a transaction that never had it.
	post(ours, t.Context())
	lacking := seen.last(4)
	if post(ours, nil); !slices.Equal(lacking, seen.last(4)) {
		t.Errorf("a server could tell the two transactions apart:\n%s\n%s", lacking, seen.last(4))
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
