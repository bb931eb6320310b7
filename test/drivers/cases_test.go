package drivers

import (
	"bytes"
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/test/harness"
)

var (
	nullRow = "INSERT INTO t VALUES (NULL)"
	badRow  = statement(nullRow)
	// The answer to the first call that has such a statement is lost, and with it an open transaction.
	lossMark = " /* lost */"
	lostRow  = statement(inserting("lost") + lossMark)

	family = []string{
		"CREATE TABLE p (id INTEGER PRIMARY KEY)", "CREATE TABLE c (p REFERENCES p ON DELETE CASCADE)",
		"INSERT INTO p VALUES (1)", "INSERT INTO c VALUES (1)",
	}
	countChildren = statement("INSERT INTO t SELECT count(*) FROM c")
)

// A clientCase is a program, the outcome of each of its ops, and what t then has.
type clientCase struct {
	schema   []string
	program  []op
	outcomes string
	stored   string
}

// clientCases hold for every client.
var clientCases = map[string]clientCase{
	"a mistyped end of a transaction ends nothing": {
		program: []op{
			plainTx(insert("a"), statement("SAVEPOINT s"), statement("ROLLBACK SAVEPOINT s"), insert("b")),
			plainTx(insert("c"), try(statement("ROLLBACK s")), try(statement("COMMIT WORK")), try(statement("END TRANSACTION select")), insert("d")),
		},
		outcomes: "not_applied ok", stored: "c d",
	},
	"a transaction that is rolled back by name keeps nothing": {
		program:  []op{try(plainTx(insert("a"), statement("ROLLBACK TRANSACTION t"), fail)), insert("b")},
		outcomes: "ok ok", stored: "b",
	},
	"a call that is not applied leaves nothing to a later commit": {
		program:  []op{transact(insert("a"), try(batch(inserting("b"), nullRow)), try(script(inserting("c"), nullRow)), insert("d"))},
		outcomes: "ok", stored: "a d",
	},
	"OR FAIL says that it has left rows in its transaction": {
		program:  []op{plainTx(statement("INSERT OR FAIL INTO t VALUES ('a'), (NULL)")), plainTx(statement("INSERT INTO t VALUES ('a'), (NULL)"))},
		outcomes: "partly_applied not_applied",
	},
	"OR FAIL is not applied once its work has been rolled back": {
		program:  []op{transact(statement("INSERT OR FAIL INTO t VALUES ('a'), (NULL)"))},
		outcomes: "not_applied",
	},
	"an INSERT that adds no row sets no counter": {
		schema: []string{"CREATE TABLE u (v UNIQUE)"},
		program: []op{
			withKey("k", statement("INSERT INTO u VALUES (1)")), withKey("l", statement("UPDATE u SET v = 1")),
			batch("INSERT OR IGNORE INTO u VALUES (1)", "INSERT INTO t VALUES (last_insert_rowid())"),
			transact(statement("INSERT OR IGNORE INTO u VALUES (1)"), statement("INSERT INTO t VALUES (last_insert_rowid())")),
		},
		outcomes: "ok ok not_applied not_applied",
	},
	"the record of a failed check does not spend the key": {
		program: []op{
			once("k", try(plainTx(statement(allOfT), fail)), plainTx(insert("note"))),
			once("k", try(plainTx(try(statement("INSERT OR ROLLBACK INTO t VALUES (NULL)")), insert("a"))), plainTx(insert("note"))),
			once("k", plainTx(insert("a"))),
		},
		outcomes: "not_applied not_applied ok", stored: "a",
	},
	"an ORM's work that changes nothing is done too": {
		program:  []op{once("k", plainTx(statement("DELETE FROM t"))), insert("a"), once("k", plainTx(statement("DELETE FROM t")))},
		outcomes: "ok ok done_before", stored: "a",
	},
	"work that is not applied leaves nothing running that commits": {
		program:  []op{retry(later(plainTx(insert("a"))), badRow), retry(later(plainTx(insert("b"))), fail)},
		outcomes: "not_applied failed", stored: "b",
	},
	"no action follows an OFF that has had no effect": {
		schema: family,
		program: []op{
			batch("PRAGMA foreign_keys = OFF", "DELETE FROM p WHERE id = 1", "PRAGMA foreign_keys = ON"),
			transact(statement("PRAGMA foreign_keys = OFF"), statement("DELETE FROM p")), countChildren,
			statement("PRAGMA foreign_keys = ON"), statement("DELETE FROM p"), countChildren,
		},
		outcomes: "not_applied not_applied ok ok ok ok", stored: "0 1",
	},
	"a PRAGMA outlasts its batch": {
		program:  []op{batch("PRAGMA query_only = ON", "SELECT 1"), insert("a"), statement("PRAGMA query_only = OFF"), insert("b")},
		outcomes: "ok not_applied ok ok", stored: "b",
	},
	"a PRAGMA outlasts its transaction": {
		program:  []op{transact(statement("PRAGMA recursive_triggers = ON")), statement("INSERT INTO t SELECT * FROM pragma_recursive_triggers")},
		outcomes: "ok ok", stored: "1",
	},
	"a default reads no counter of another stream": {
		schema: []string{"CREATE TABLE lines (entry DEFAULT (last_insert_rowid()))"},
		program: []op{
			insert("a"), withKey("k", statement("INSERT INTO lines DEFAULT VALUES")), withKey("l", statement("UPDATE t SET v = 'b'")),
			try(statement("INSERT INTO lines DEFAULT VALUES")), try(transact(statement("INSERT INTO lines DEFAULT VALUES"))),
			statement("INSERT INTO t SELECT entry FROM lines WHERE entry != 1"),
		},
		outcomes: "ok not_applied ok ok ok ok", stored: "b",
	},

	"a second transaction under a key is partly applied, at each repeat": {
		program: []op{
			once("k", plainTx(insert("a")), plainTx(insert("b"))), once("k", plainTx(insert("a")), plainTx(insert("b"))),
			once("k", transact(insert("c"))),
		},
		outcomes: "partly_applied partly_applied partly_applied", stored: "a",
	},
	"a second write is recorded though its error is hidden": {
		program:  []op{try(once("k", plainTx(insert("a")), try(insert("b")))), once("k", plainTx(insert("a")))},
		outcomes: "ok partly_applied", stored: "a",
	},
	"work may read after its commit": {
		program:  []op{once("k", plainTx(insert("a")), plainTx(statement(allOfT))), once("k", plainTx(insert("a")))},
		outcomes: "ok done_before", stored: "a",
	},
	"an error after the commit is not called not applied": {
		program:  []op{once("k", plainTx(insert("a")), statement("SELECT * FROM missing")), once("k", plainTx(insert("a")))},
		outcomes: "partly_applied done_before", stored: "a",
	},
	"a transaction that changes nothing leaves the key to the next": {
		program: []op{
			once("k", plainTx(statement("UPDATE t SET v = 'b'")), plainTx(insert("a"))),
			once("k", plainTx(statement("UPDATE t SET v = 'b'")), plainTx(insert("a"))),
		},
		outcomes: "ok done_before", stored: "a",
	},
	"work that changes nothing is done too": {
		program:  []op{once("k", transact(statement("DELETE FROM t"))), insert("a"), once("k", transact(statement("DELETE FROM t")))},
		outcomes: "ok ok done_before", stored: "a",
	},
	"the record of a failure does not spend the key": {
		program:  []op{once("k", try(plainTx(insert("a"), fail)), plainTx(insert("note"))), once("k", plainTx(insert("a")))},
		outcomes: "not_applied ok", stored: "a",
	},
	"what failed work has left running does not spend the key": {
		program:  []op{once("k", later(plainTx(insert("note"))), plainTx(insert("a"), fail)), once("k", plainTx(insert("a")))},
		outcomes: "failed ok", stored: "a",
	},
	"a transaction that is open cannot take a key": {
		program:  []op{plainTx(statement(allOfT), withKey("k", insert("a"))), plainTx(withKey("k", statement(allOfT)), insert("b"))},
		outcomes: "not_applied ok", stored: "b",
	},
	"a key outlasts the loss of its transaction": {
		program:  []op{once("k", plainTx(insert("a"), lostRow)), once("k", plainTx(insert("a"), lostRow))},
		outcomes: "ok done_before", stored: "a lost",
	},

	"work that hides its loss runs again": {
		program:  []op{retry(try(plainTx(insert("a"), lostRow)), plainTx(insert("b")))},
		outcomes: "ok", stored: "a b lost",
	},
	"work that hides a loss after a commit is partly applied": {
		program:  []op{retry(insert("a"), try(plainTx(insert("b"), lostRow)))},
		outcomes: "partly_applied", stored: "a",
	},
	"a run that was given up commits nothing more": {
		program:  []op{retry(later(plainTx(insert("b"))), plainTx(insert("a"), lostRow))},
		outcomes: "ok", stored: "a b lost",
	},
	"the error of work that has committed is partly applied": {
		program:  []op{retry(insert("a"), badRow), retry(badRow), retry(statement("PRAGMA user_version = 1"), badRow)},
		outcomes: "partly_applied not_applied partly_applied", stored: "a",
	},
}

// forEachClient gives all one node.
func forEachClient(t *testing.T, test func(*testing.T, *harness.Cluster, interpreter)) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1})
	for language, start := range interpreters {
		t.Run(language, func(t *testing.T) { test(t, c, start(t)) })
	}
}

func TestCasesOfAllClients(t *testing.T) {
	forEachClient(t, func(t *testing.T, cluster *harness.Cluster, run interpreter) {
		t.Run("a key that a restore has undone is not done", func(t *testing.T) {
			s, work := newStage(t, cluster, run), once("k", try(plainTx(insert("a"))), plainTx(statement(allOfT)))
			run(work)
			s.isRestored.Store(true)
			for _, repeat := range []op{once("k", plainTx(insert("a"))), work} {
				if e := run(repeat); e.Outcome != "key_used" {
					t.Errorf("got %s", show(e))
				}
			}
		})
		for name, c := range clientCases {
			t.Run(name, func(t *testing.T) {
				s, wasLost := newStage(t, cluster, run, c.schema...), false
				s.setMishap(func(body []byte) (_, answer bool) {
					answer = !wasLost && bytes.Contains(body, []byte(lossMark))
					wasLost = wasLost || answer
					return false, answer
				})
				var endings []*ending
				var outcomes []string
				for i, o := range c.program {
					endings = append(endings, run(o))
					outcomes = append(outcomes, endings[i].Outcome)
				}
				if got, stored := strings.Join(outcomes, " "), s.stored(); got != c.outcomes || stored != c.stored {
					t.Errorf("got %q and the rows %q, want %q and %q:\n%s", got, stored, c.outcomes, c.stored, show(endings))
				}
			})
		}
	})
}
