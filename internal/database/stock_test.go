package database

import (
	"cmp"
	"database/sql/driver"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	sqlite3 "github.com/mattn/go-sqlite3"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/database/keys"
	"github.com/flotilla-db/flotilla/internal/database/stock"
	"github.com/flotilla-db/flotilla/internal/database/stream"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

var seeds = flag.Uint64("seeds", 4, "how many histories to compare with stock SQLite")

// Random streams take turns on a database, and each has a twin: a connection of its own to stock
// SQLite, which caches no statement. Meanwhile calls are moved to readers, keys are recorded, and
// the leader changes. None of that may show in an answer.
func TestStreamsAnswerAsConnectionsOfTheirOwnWould(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { compareWithStock(t, seed) })
	}
}

const twinSchema = `
	CREATE TABLE parent(id INTEGER PRIMARY KEY AUTOINCREMENT, a UNIQUE);
	CREATE TABLE child(p REFERENCES parent ON DELETE CASCADE, a CHECK (a < 4));
	CREATE TABLE strict(p REFERENCES parent ON DELETE RESTRICT);
	CREATE TABLE late(p REFERENCES parent DEFERRABLE INITIALLY DEFERRED);
	CREATE TABLE log(a, b, c);
	CREATE VIRTUAL TABLE docs USING fts4(a);
	CREATE VIRTUAL TABLE boxes USING rtree(id, low, high)`

// In these, # stands for a small number.
var (
	twinReads = []string{
		"SELECT last_insert_rowid(), changes(), total_changes()",
		"PRAGMA foreign_keys", "PRAGMA defer_foreign_keys", "SELECT * FROM pragma_foreign_keys",
		"PRAGMA foreign_keys = ON", "PRAGMA foreign_keys = #", "PRAGMA defer_foreign_keys = #",
		"PRAGMA user_version", "PRAGMA foreign_key_check(child)", "PRAGMA table_info(extra)",
		"SELECT * FROM parent ORDER BY id", "SELECT * FROM child ORDER BY rowid",
		"SELECT * FROM strict", "SELECT * FROM late", "SELECT * FROM log", "SELECT * FROM v",
		"SELECT * FROM extra ORDER BY rowid", "SELECT * FROM sqlite_sequence",
		"SELECT * FROM boxes",
		"SELECT rowid FROM docs WHERE a MATCH 'w#'", "EXPLAIN QUERY PLAN SELECT * FROM v",
		counted + "SELECT count(*), changes() FROM (SELECT i FROM n LIMIT 12000)", // a long one
	}
	twinWrites = []string{
		"BEGIN", "BEGIN IMMEDIATE", "COMMIT", "COMMIT", "ROLLBACK", "ROLLBACK",
		"SAVEPOINT s", "RELEASE s", "ROLLBACK TO s",

		"INSERT INTO parent(a) VALUES (#)", "REPLACE INTO parent VALUES (#, #)",
		"INSERT OR FAIL INTO parent VALUES (#, #), (#, #)",
		"INSERT OR ROLLBACK INTO child VALUES (#, #)",
		"INSERT INTO parent VALUES (#, #) ON CONFLICT DO UPDATE SET a = a + 1 RETURNING *",
		"INSERT INTO child VALUES (1, 1)", "INSERT INTO child VALUES (#, 1), (2, #) RETURNING p",
		"INSERT INTO strict VALUES (#)", "INSERT INTO late VALUES (#)",
		"UPDATE parent SET id = # WHERE id = #", "UPDATE child SET a = a + 1",
		"DELETE FROM parent WHERE id = #", "DELETE FROM parent", "DELETE FROM child",
		"DELETE FROM strict", "DELETE FROM late", "DELETE FROM log",
		"WITH c AS (SELECT changes()) INSERT INTO log SELECT *, last_insert_rowid(), 0 FROM c",
		"INSERT INTO docs VALUES ('w# w#')", "DELETE FROM docs WHERE a MATCH 'w#'",
		"INSERT INTO boxes VALUES (#, #, 3)", "DELETE FROM boxes WHERE id = #",

		"CREATE TABLE IF NOT EXISTS extra(a REFERENCES parent, b# DEFAULT #)", "DROP TABLE extra",
		"ALTER TABLE extra ADD c# DEFAULT #", "INSERT INTO extra(a) VALUES (1)",
		"CREATE VIEW v AS SELECT # AS a#", "CREATE VIEW v AS SELECT * FROM log",
		"DROP VIEW IF EXISTS v", "CREATE UNIQUE INDEX i ON child(a)", "DROP INDEX IF EXISTS i",
		`CREATE TRIGGER g AFTER INSERT ON child BEGIN
			INSERT INTO log VALUES (changes(), total_changes(), last_insert_rowid());
			DELETE FROM late WHERE p = #;
			INSERT INTO log VALUES (changes(), total_changes(), last_insert_rowid());
		END`,
		"DROP TRIGGER IF EXISTS g", "PRAGMA user_version = #", "REINDEX", "VACUUM",
	}
)

type twin struct {
	*client
	conn    *sqlite3.SQLiteConn
	aborted bool  // an error has ended its transaction, and it has not yet sent ROLLBACK
	over    bool  // it has sent COMMIT since
	failed  bool  // one of its statements has
	rowid   int64 // what a zero from stock's last_insert_rowid() stands for
}

// In these histories a transaction writes to a full-text table, and then changes the schema.
func TestTotalChangesCountsWhatAFullTextTableWritesLate(t *testing.T) {
	compareWithStock(t, 7)
	compareWithStock(t, 32)
}

// In these a read that touches no table moves to a new connection while foreign keys are deferred.
func TestADeferralOutlastsAChangeOfConnection(t *testing.T) {
	compareWithStock(t, 19)
	compareWithStock(t, 26)
}

var mayStoreRowID = regexp.MustCompile(`^(BEGIN|SAVEPOINT|WITH .* INSERT .*last_insert_rowid)`)

func compareWithStock(t *testing.T, seed uint64) {
	rng, h := rand.New(rand.NewPCG(seed, 0)), newFake(t, Options{})
	h.keyed("k").expect("ok ok", sequence(twinSchema), closeStream)
	path := filepath.Join(t.TempDir(), "stock.db")
	first := newTwin(h, path)
	// The table of keys shows in the rowids of the schema, and so in last_insert_rowid().
	if _, err := first.conn.Exec(twinSchema+";"+keys.Create, nil); err != nil {
		t.Fatal(err)
	}
	twins := []*twin{newTwin(h, path), newTwin(h, path), newTwin(h, path)}
	var writer *twin
	var history []string
	for n := range 600 {
		i := rng.IntN(len(twins))
		w, mayWrite := twins[i], writer == nil || writer == twins[i]
		call := drawCall(rng, mayWrite)
		if keyed := rng.IntN(10) == 0; keyed && writer != w {
			w = newTwin(h, path)
			if mayWrite { // nothing may be left to a stream that closes
				call = append(call, "ROLLBACK")
			}
			call = append(call, "SELECT 1")
			w.call.Token.Digest = auth.Digest(n + 1) // it is another client
			w.call.Key, call = fmt.Sprint(n), append(call, closeStream)
		}
		if writer == nil && rng.IntN(30) == 0 {
			h.depose(multiraft.ErrNotApplied, false)
		}
		// An OFF inside a transaction must have no effect. The ON ends the guard of refills, which SQLite lacks.
		if at := slices.Index(call, "PRAGMA foreign_keys = 0"); at >= 0 && !w.conn.AutoCommit() {
			call = slices.Insert(call, at+1, "PRAGMA foreign_keys", "PRAGMA foreign_keys = 1")
		}
		// A new stream may store last_insert_rowid() only behind an INSERT, also in the transaction that it begins.
		if w.baton == "" && slices.ContainsFunc(call, mayStoreRowID.MatchString) {
			call = slices.Insert(call, 0, "INSERT INTO log SELECT * FROM log WHERE 0")
		}
		want := w.askStock(call)
		if w.failed && !mayWrite {
			w.call.Key = "" // or its error would wait for the writer, to be recorded
		}
		got := w.ask(call)
		history = append(history, fmt.Sprintf("%d%s %q: %s", i, w.call.Key, call, got))
		if got != want {
			recent := strings.Join(history[max(0, n-30):], "\n")
			t.Fatalf("%s\nbut stock SQLite says %s", recent, want)
		}
		if mayWrite {
			if writer = w; w.call.Key != "" || w.conn.AutoCommit() {
				writer = nil
			}
		}
	}
}

func drawCall(rng *rand.Rand, mayWrite bool) (call []string) {
	for range 1 + rng.IntN(4) {
		from := twinReads
		if mayWrite && rng.IntN(3) > 0 {
			from = twinWrites
		}
		sql := from[rng.IntN(len(from))]
		for strings.Contains(sql, "#") {
			sql = strings.Replace(sql, "#", strconv.Itoa(rng.IntN(5)), 1)
		}
		call = append(call, sql)
	}
	return call
}

func newTwin(h *fakeHost, path string) *twin {
	conn, err := new(sqlite3.SQLiteDriver).Open(path + "?_journal=WAL&_sync=OFF&_fk=1")
	if err != nil {
		h.tb.Fatal(err)
	}
	h.tb.Cleanup(func() { conn.Close() })
	w := &twin{client: h.client(), conn: conn.(*sqlite3.SQLiteConn)}
	w.conn.RegisterUpdateHook(func(op int, _, _ string, rowid int64) {
		if op == sqlite3.SQLITE_INSERT && rowid == 0 {
			w.rowid = 0
		}
	})
	if err := w.conn.RegisterFunc("last_insert_rowid", w.lastRowID, false); err != nil {
		h.tb.Fatal(err)
	}
	return w
}

// lastRowID is stock SQLite's, but falls to zero only if such a row is inserted. FTS4 zeroes it at
// savepoints, against SQLite's documents: see journal/decisions/counters.md.
func (w *twin) lastRowID() int64 {
	result, err := w.conn.Exec("SELECT 1", nil)
	if err != nil {
		panic(err)
	}
	id, _ := result.LastInsertId()
	return cmp.Or(id, w.rowid)
}

// ask returns each statement's rows, or the message of its error.
func (w *twin) ask(call []string) string {
	reply := <-w.send(call...)
	response, err := hrana.ParseResponse(reply.Body)
	if err != nil {
		w.h.tb.Fatalf("%v: %v", reply.Status, err)
	}
	w.baton = response.Baton
	var answers []string
	for _, a := range response.Answers {
		if a.Err != nil && strings.HasSuffix(a.Err.Message, stock.ErrOtherStream.Message) {
			answers = append(answers, "cannot "+strings.ToLower(call[len(answers)])+" - no transaction is active")
		} else if a.Err != nil {
			answers = append(answers, strings.TrimPrefix(a.Err.Message, a.Err.Code+": "))
		} else {
			answers = append(answers, summary(a.Result, nil))
		}
	}
	return strings.Join(answers, " | ")
}

func (w *twin) askStock(call []string) string {
	if w.conn.AutoCommit() {
		// A connection learns of the others' changes to the schema by reading, which ends deferral.
		deferred, _ := w.query("PRAGMA defer_foreign_keys")
		w.query("SELECT count(*) FROM sqlite_schema")
		w.query("PRAGMA defer_foreign_keys = " + deferred)
	}
	var answers []string
	refused := false
	for _, sql := range call {
		answer, verb := "ok", strings.Fields(sql)[0]
		switch {
		case sql == closeStream:
			w.query("ROLLBACK")
		case sql == "ROLLBACK" && (w.aborted || w.over):
			w.aborted, w.over, refused = false, false, false
		case w.aborted && verb != "BEGIN":
			w.over = sql == "COMMIT" && !refused
			answer, w.aborted, refused = stream.ErrFailed.Message, !w.over, true
		case w.over && (verb == "COMMIT" || verb == "RELEASE" || verb == "ROLLBACK"):
			answer = stream.ErrFailed.Message
		default:
			inTxn := !w.conn.AutoCommit()
			w.aborted, w.over = false, false
			var err error
			if answer, err = w.query(sql); err != nil {
				if (verb == "COMMIT" || verb == "RELEASE") && strings.HasPrefix(err.Error(), "FOREIGN KEY") {
					w.query("ROLLBACK")
				}
				answer, w.aborted, w.failed = err.Error(), inTxn && w.conn.AutoCommit(), true
			}
			refused = w.aborted
		}
		answers = append(answers, answer)
	}
	return strings.Join(answers, " | ")
}

func (w *twin) query(sql string) (string, error) {
	w.rowid = w.lastRowID()
	rows, err := w.conn.Query(sql, nil)
	if err != nil {
		return "", err
	}
	defer rows.Close()
	var values []string
	row := make([]driver.Value, len(rows.Columns()))
	for err = rows.Next(row); err == nil; err = rows.Next(row) {
		for _, v := range row {
			values = append(values, fmt.Sprint(cmp.Or[any](v, "null")))
		}
	}
	if err != io.EOF {
		return "", err
	}
	return cmp.Or(strings.Join(values, ","), "ok"), nil
}
