package large

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/test/harness"
)

const amount = "amount=1000"

// rotAmount changes an amount in a file, if there is any.
func rotAmount(path string) bool {
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return false // it has been closed
	}
	defer f.Close()
	content, _ := io.ReadAll(f)
	at := bytes.LastIndex(content[:max(0, len(content)-1<<20)], []byte(amount)) // its end may be written again
	_, err = f.WriteAt([]byte("amount=9000"), int64(at))
	return at >= 0 && err == nil
}

func TestRotInATemporaryFileChangesNoRow(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1})
	n := c.Nodes[0]
	var export []byte
	c.Eventually("acme is created", func() error { return n.Create("acme", nil) })
	_, err := n.Exec("acme", "CREATE TABLE t (v)", "WITH RECURSIVE s(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM s "+
		"WHERE i < 100000) INSERT INTO t SELECT '"+amount+"' || hex(randomblob(150)) FROM s")
	if err := errors.Join(err, n.Admin(http.MethodGet, "/v1/databases/acme/export", nil, &export)); err != nil {
		t.Fatal(err)
	}
	// Each returns the database that it has written.
	uses := map[string]func(attempt int) (string, error){
		"VACUUM": func(int) (string, error) { _, err := n.Exec("acme", "VACUUM"); return "acme", err },
		"import": func(attempt int) (string, error) {
			name := fmt.Sprint("copy-", attempt)
			return name, n.Create(name, export)
		},
	}
	for use, try := range uses {
		attempt := 0
		c.Eventually("the rot comes in time to fail "+use, func() error {
			var name string
			done := make(chan error, 1)
			attempt++
			go func() {
				written, err := try(attempt)
				name = written
				done <- err
			}()
			for len(done) == 0 && !slices.ContainsFunc(n.TemporaryFiles(), rotAmount) {
			}
			if err := <-done; harness.Refused(err) && strings.Contains(err.Error(), "changed the bytes of a temporary file") {
				return nil
			} else if err != nil {
				t.Fatalf("%s: %v", use, err)
			}
			if rows, err := n.Exec(name, "SELECT v FROM t WHERE v NOT GLOB '"+amount+"*'"); err != nil || len(rows[0]) > 0 {
				t.Fatalf("after %s: %v, %v", use, rows, err)
			}
			return errors.New("it came too late")
		})
	}
}
