package migrate

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/sqlite"
	"github.com/flotilla-db/flotilla/internal/sqlite/schema"
)

// bothRules has today's under true.
var bothRules = map[bool]func(*script, Migration) error{true: parse, false: parseEarlier}

func (m Migration) asEarlier() (script, error) {
	s := m.read(parseEarlier)
	return s, s.check()
}

const dropsOnBothSides = "DROP TABLE parent; PRAGMA foreign_keys = ON; DROP TABLE scratch"

func TestALaterPragmaDoesNotLetAnEarlierDropCascade(t *testing.T) {
	if _, err := (Migration{"m", dropsOnBothSides}).asEarlier(); !errors.Is(err, cluster.ErrInvalid) {
		t.Errorf("in one file: %v", err)
	}
	guarded, _ := Migration{"a", "DROP TABLE parent"}.asEarlier()
	chosen, _ := Migration{"b", "PRAGMA foreign_keys = ON; DROP TABLE scratch"}.asEarlier()
	for _, scripts := range [][]script{{guarded, chosen}, {chosen, guarded}} {
		if _, covered := transaction(scripts...); covered != 1 {
			t.Errorf("a dry run has both in one transaction")
		}
	}
}

func TestAnAcceptedMigrationThatIsNowInvalidStopsOnlyThoseThatLackIt(t *testing.T) {
	s := Migration{"m", dropsOnBothSides}.read(parseEarlier)
	apply := func(ledger map[string]string) error {
		return new(Migrator).apply(context.Background(), directory.Entry{}, s, ledger, nil)
	}
	if err := apply(map[string]string{"m": s.checksum}); err != nil {
		t.Error(err)
	}
	if _, refused := apply(nil).(refusal); !refused {
		t.Error("it was not refused")
	}
}

func TestAPanicEndsOnlyItsVisit(t *testing.T) {
	_, err := new(Migrator).visit(context.Background(), directory.Entry{}, nil) // it has no cluster
	if _, ok := errors.AsType[*sqlite.Panic](err); !ok {
		t.Error(err)
	}
}

var fuzzedStatements = []string{
	"PRAGMA foreign_keys = ON", "PRAGMA foreign_keys = OFF", "pragma main.[foreign_keys]('yes')",
	"PRAGMA defer_foreign_keys = ON", "DROP TABLE parent", "DROP TABLE IF EXISTS scratch",
	"DROP /**/ TABLE IF EXISTS parent", "CREATE TABLE __new_parent AS SELECT * FROM parent",
	"DELETE FROM parent WHERE id = 1", "WITH w AS (SELECT 1) DELETE FROM parent WHERE id = 2",
	"UPDATE parent SET id = id + 10", "INSERT INTO scratch VALUES (1)", "DELETE FROM child",
	"CREATE TRIGGER g DELETE ON scratch BEGIN DELETE FROM parent; END",
	"CREATE TABLE odd(a CHECK ($x(') IN ()))", "SELECT 1 --'\n",
	"SAVEPOINT s", `SAVEPOINT "to"`, "SAVEPOINT é", "RELEASE É", "RELEASE S", "ROLLBACK TO s",
	`ROLLBACK TRANSACTION "to"`, `ROLLBACK TRANSACTION t TO "to"`, "END TRANSACTION t",
}

// FuzzMigration runs each file that is accepted as a node would. It must stay in its transaction,
// and leave the rows that its statements leave when they are run one by one.
func FuzzMigration(f *testing.F) {
	rng := rand.NewChaCha8([32]byte{})
	for i := range 400 {
		seed := make([]byte, 2+i%4)
		_, _ = rng.Read(seed)
		f.Add(seed, "")
	}
	f.Add([]byte{}, dropsOnBothSides)
	f.Add([]byte{}, `ROLLBACK TRANSACTION "to"; DELETE FROM child`)
	f.Fuzz(func(t *testing.T, choices []byte, sql string) {
		for _, choice := range choices {
			sql = fuzzedStatements[int(choice)%len(fuzzedStatements)] + ";" + sql
		}
		fuzzMigration(t, sql, false)
		fuzzMigration(t, sql, true)
	})
}

func fuzzMigration(t *testing.T, sql string, today bool) {
	s := Migration{"m", sql}.read(bothRules[today])
	if s.invalid != nil {
		return
	}
	node := family(t)
	steps, _ := transaction(s)
	for i, step := range steps {
		began := !node.Autocommit()
		if err := run(node, steps[i:i+1]); err == sqlite.ErrManyStatements {
			t.Fatalf("%q was not split", step.SQL)
		} else if err != nil {
			return
		} else if began && node.Autocommit() {
			t.Fatalf("%q ended the transaction", step.SQL)
		}
	}
	if node.Query("COMMIT", nil, nil) != nil {
		return
	}
	alone := family(t)
	statements, _ := split(sql)
	for _, statement := range statements {
		restore := func() {}
		if today && starts(sqlite.Outline(statement, 2), "DROP", "TABLE") { // which never cascades
			restore = alone.Schema().SetOption(schema.EnforceForeignKeys, false)
		}
		err := alone.Query(statement, nil, nil)
		if restore(); err != nil && strings.Contains(err.Error(), "dropping") {
			t.Fatalf("%q got round the guard: %v", sql, err)
		} else if err != nil {
			return // being one transaction has helped it
		}
	}
	if got, want := children(node), children(alone); got != want {
		t.Errorf("%q leaves %s, and not %s", sql, got, want)
	}
}

type testFile struct{ *os.File }

func (f testFile) Size() int64 {
	info, _ := f.Stat()
	return info.Size()
}

func family(t *testing.T) *sqlite.Conn {
	file, err := os.Create(filepath.Join(t.TempDir(), "db"))
	if err != nil {
		t.Fatal(err)
	}
	conn, err := sqlite.Open(testFile{file}, sqlite.Options{MemoryLimit: 64 << 20})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close(); file.Close() })
	conn.SetAccess(sqlite.System)
	for _, sql := range []string{
		"CREATE TABLE parent(id INTEGER PRIMARY KEY)", "CREATE TABLE scratch(a)",
		"CREATE TABLE child(id REFERENCES parent ON DELETE CASCADE ON UPDATE CASCADE)",
		"INSERT INTO parent VALUES (1), (2), (3)", "INSERT INTO child VALUES (1), (2)",
	} {
		if err := conn.Query(sql, nil, nil); err != nil {
			t.Fatal(err)
		}
	}
	conn.StartClock(time.Minute)
	return conn
}

func children(conn *sqlite.Conn) string {
	var ids []int64
	err := conn.Query("SELECT id FROM child", nil, func(row *sqlite.Stmt) {
		ids = append(ids, row.Column(0).Int)
	})
	return fmt.Sprint(ids, err)
}

func TestWhatAFileHasSetEndsWithIt(t *testing.T) {
	for _, rules := range bothRules {
		first := Migration{"a", "PRAGMA ignore_check_constraints = ON"}.read(rules)
		second := Migration{"b", "CREATE TABLE fresh(a CHECK (a)); INSERT INTO fresh VALUES (0)"}.read(rules)
		node := family(t)
		steps, _ := transaction(first, second)
		for i, step := range steps {
			if err := run(node, steps[i:i+1]); (err != nil) != (i == len(steps)-1) {
				t.Fatalf("%s: %v", step.SQL, err)
			}
		}
	}
}
