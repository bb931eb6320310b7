package cli

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/flotilla-db/flotilla/test/harness"
)

// A terminal has a shell running in it.
type terminal struct {
	t      *testing.T
	master *os.File
}

func openShell(t *testing.T, url, database string, columns uint16) terminal {
	fd, err := unix.Open("/dev/ptmx", unix.O_RDWR|unix.O_NOCTTY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	must(t, err)
	must(t, unix.IoctlSetPointerInt(fd, unix.TIOCSPTLCK, 0))
	must(t, unix.IoctlSetWinsize(fd, unix.TIOCSWINSZ, &unix.Winsize{Row: 40, Col: columns}))
	number, err := unix.IoctlGetInt(fd, unix.TIOCGPTN)
	must(t, err)
	slave, err := os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|unix.O_NOCTTY, 0)
	must(t, err)
	defer slave.Close()

	cmd := harness.Command(t, "sql", database, "--url", url)
	cmd.Env = append(cmd.Env, "TERM=xterm", "HOME="+t.TempDir())
	cmd.Stdin, cmd.Stdout, cmd.Stderr = slave, slave, slave
	must(t, cmd.Start())
	term := terminal{t, os.NewFile(uintptr(fd), "terminal")}
	t.Cleanup(func() { cmd.Process.Kill(); cmd.Wait(); term.master.Close() })
	term.paste("", database+"> ")
	return term
}

// paste types text, and waits until the shell has printed a reply.
func (term terminal) paste(text, reply string) {
	term.t.Helper()
	must(term.t, term.master.SetDeadline(time.Now().Add(harness.Patience)))
	_, err := io.WriteString(term.master, text)
	var seen strings.Builder
	for err == nil && !strings.Contains(seen.String(), reply) {
		_, err = io.CopyN(&seen, term.master, 1)
	}
	if err != nil {
		term.t.Fatalf("no %q after %q: %v\n%q", reply, text, err, seen.String())
	}
}

func TestTheShellRunsWhatItWasGivenAndSaysWhatItDid(t *testing.T) {
	t.Parallel() // it mostly waits
	n := harness.Start(t, harness.Options{}).Nodes[0]
	o := operator{t, n}
	o.want(0, line("db create d"))
	o.want(0, line("sql d", "CREATE TABLE t (v)"))
	wantRows := func(want string) {
		t.Helper()
		rows, err := n.Exec("d", "SELECT ifnull(group_concat(v), '') FROM t", "DELETE FROM t")
		must(t, err)
		if got := fmt.Sprint(rows[0][0][0]); got != want {
			t.Fatalf("the table holds %q, want %q", got, want)
		}
	}
	insert := func(v string) string { return "INSERT INTO t VALUES (" + v + ");\n" }

	o.pipe(insert("1")+insert("'M\xfcller'"), 1, line("sql d"), "line 2", "nothing was run")
	wantRows("")

	script := insert("1") + "BEGIN;\n" + insert("2") + "COMMIT;\n" + insert("3")
	var seen sync.Map
	lossy := proxyTo(t, n, func(forward http.Handler, w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		r.Body = io.NopCloser(bytes.NewReader(body))
		// Each call loses its first answer, but for the one step of a transaction, which cannot be repeated.
		if _, repeat := seen.LoadOrStore(string(body), true); repeat || bytes.Contains(body, []byte("(2)")) {
			forward.ServeHTTP(w, r)
			return
		}
		forward.ServeHTTP(httptest.NewRecorder(), r)
		panic(http.ErrAbortHandler)
	})
	o.pipe(script, 0, line("sql d --url", lossy))
	wantRows("1,2,3")
	deaf := proxyTo(t, n, misdeliver)
	for _, c := range []struct{ unanswered, says, rows string }{
		{"(1)", "Perhaps committed, perhaps not: 1 statement, on line 1. Not run: 4", "1"},
		{"(2)", "Rolled back: 2 statements, on lines 2 to 3. Not run: 2 statements", "1"},
		{"COMMIT", "Done: 1 statement, on line 1. Perhaps committed, perhaps not: 3 statements", "1,2"},
	} {
		o.pipe(strings.Replace(script, c.unanswered, c.unanswered+" /*unanswered*/", 1), 4, line("sql d --url", deaf), c.says)
		wantRows(c.rows)
	}

	o.pipe("BEGIN;\n"+insert("1")+"ROLLBACK;\nbad;", 1, line("sql d"),
		"Rolled back: 3 statements, on lines 1 to 3. Failed: 1")
	o.pipe("SAVEPOINT a;\n"+insert("1")+"SAVEPOINT a;\n"+insert("2")+"ROLLBACK TO a;\nCOMMIT;\nbad;",
		1, line("sql d"), "lines 1 to 3. Rolled back: 2 statements, on lines 4 to 5. Done: 1")
	wantRows("1")
	const twice = " INTO t (rowid, v) VALUES (7, 1), (8, 2), (7, 3);"
	o.pipe("INSERT OR FAIL"+twice, 1, line("sql d"), "before that is committed")
	wantRows("1,2")
	o.pipe(`CREATE VIEW w AS SELECT 1 AS v; CREATE TRIGGER g INSTEAD OF INSERT ON w BEGIN
		INSERT INTO t VALUES (5); SELECT RAISE(FAIL, 'no'); END; INSERT INTO w VALUES (1);`,
		1, line("sql d"), "before that is committed")
	wantRows("5")
	o.pipe(insert("1")+"INSERT"+twice, 1, line("sql d"), "t.rowid Done: 1")
	wantRows("1")

	term := openShell(t, deaf, "d", 200)
	term.paste("INSERT INTO t VALUES ('rent\tMay'), (100 -\t-5\r);\r", "2 rows changed")
	wantRows("rent\tMay,105")
	term.paste(insert("'M\xfcller'"), "not UTF-8")
	term.paste("BEGIN TRANSACTION READONLY /*refused*/;\r"+insert("1"), "did not begin")
	term.paste("ROLLBACK;\r"+insert("2"), "1 row changed")
	wantRows("2")
}

func TestAShellWithoutAWidthRunsAllOfAPaste(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Options{}).Nodes[0]
	must(t, n.Create("d", nil))
	term := openShell(t, n.URL, "d", 0)
	go io.WriteString(term.master, "CREATE TABLE t (v);\r"+strings.Repeat("INSERT INTO t VALUES (1);\r", 600)+
		"SELECT count(*) || ' in all' FROM t;\r")
	term.paste("", "600 in all")
}

func TestAReadOfAllDatabasesTakesALargeResult(t *testing.T) {
	t.Parallel()
	o := operator{t, harness.Start(t, harness.Options{}).Nodes[0]}
	o.want(0, line("db create acme"))
	const large = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 4000) SELECT hex(zeroblob(5000)) FROM n"
	if rows := strings.Count(o.want(0, line("sql --all --format csv", large)), "acme,"); rows != 4000 {
		t.Errorf("it printed %d rows", rows)
	}
}
