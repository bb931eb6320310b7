package migrate

import (
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/format"
	"github.com/flotilla-db/flotilla/internal/hrana"
)

const quotedString = `CREATE TABLE t AS SELECT "cash" AS n`

func TestACarriedMigrationKeepsItsMeaning(t *testing.T) {
	for _, sql := range []string{quotedString, "CREATE TABLE t (n);\n-- reverse lookup\nINSERT INTO t VALUES ('cash')"} {
		m, f := Migration{"1", sql}, startFleet(t)
		f.create("imported", createLedger)
		f.query("imported", "INSERT INTO libsql_flotilla_migrations VALUES ('1', '"+m.checksum()+"', datetime('now')) RETURNING name")
		must(0, f.submit(m.Name, m.SQL))
		f.workUntilVisited()
		f.create("new", noTable)
		if f.workUntilVisited(); f.refusal("new") != "" || f.query("new", "SELECT n FROM t") != "cash" {
			t.Errorf("%q: a new database says %q", sql, f.refusal("new"))
		}
	}
}

func TestOnlyARunUnderTheEarlierRulesIsTakenForOne(t *testing.T) {
	for _, old := range []bool{true, false} {
		m, f := Migration{"1", table}, startFleet(t)
		f.old = old
		f.create("ran", noTable)
		f.createUnstated("adopted", table)
		must(f.Adopt(t.Context(), Adoption{Database: "adopted", Applied: []Mark{{m.Name, m.checksum()}}}))
		must(0, f.submit(m.Name, m.SQL))
		f.workUntilVisited()
		if had := must(f.wasHad(t.Context(), m, readEarlier)); had != old {
			t.Errorf("ran before the upgrade: %v, but taken for that: %v", old, had)
		}
		if must(f.wasHad(t.Context(), Migration{m.Name, quotedString}, readEarlier)) {
			t.Error("other SQL under its name is taken for carried")
		}
	}
}

func TestAHistoryIsAdoptedOnlyIfNewDatabasesCanFollowIt(t *testing.T) {
	for sql, refused := range map[string]bool{quotedString: true, table: false, "ALTER TABLE own ADD x": false} {
		l := Listing{Migrations: []Status{{Name: "1", Failed: 1}}} // as after a run that has left all alone
		files := []Migration{{"1", "CREATE TABLE u (n)"}, {"2", sql}}
		err := l.CheckAdoptable(t.Context(), files, l.Marks(files))
		if (err != nil) != refused || refused && !strings.Contains(err.Error(), "cash") {
			t.Errorf("%s: %v", sql, err)
		}
	}
}

func TestOnlyABookmarkShowsThatTheLastReleaseRanAMigration(t *testing.T) {
	f, ctx := startFleet(t), t.Context()
	f.create("acme", table)
	db := must(f.find(ctx, "acme"))
	must(f.exec(ctx, db, hrana.SQL(createLedger)))
	for i, step := range []hrana.Statement{
		hrana.SQL(writeEarlier, "1", "sum"), hrana.SQL(createBookmarks), hrana.SQL(writeBookmark, "1", "mark"),
	} {
		must(f.exec(ctx, db, step))
		if doubted := must(f.mayBeFromElsewhere(ctx, "acme", 0)); doubted != (i < 2) {
			t.Errorf("after %s, doubted is %v", step.SQL, doubted)
		}
	}
}

// An undelete reserves the name, and on full disks gets no further.
func TestACreationThatFailsLeavesThePastOfADeletedDatabaseAsItWas(t *testing.T) {
	for _, imported := range []bool{false, true} {
		f, ctx := startFleet(t), t.Context()
		f.top.ClusterVersion = format.Fourth
		f.create("acme", table)
		deleted := must(f.find(ctx, "acme")).Group
		if imported {
			must(0, f.names.NotePastUnknownOf(ctx, "acme", deleted))
		}
		must(f.names.Free(ctx, "acme", deleted, nil, 0, "mark"))
		for attempt := uint64(1); attempt < 4; attempt++ {
			must(f.names.Reserve(ctx, "acme", attempt, "n"))
			must(f.names.Abandon(ctx, "acme", attempt))
			if doubted := must(f.mayBeFromElsewhere(ctx, "acme", deleted)); doubted != imported {
				t.Errorf("imported: %v, but after %d attempts doubted: %v", imported, attempt, doubted)
			}
		}
		if !must(f.mayBeFromElsewhere(ctx, "acme", deleted+1)) {
			t.Error("another database of that name is vouched for")
		}
		if f.create("acme", table); must(f.find(ctx, "acme")).Schema != (directory.Schema{}) {
			t.Errorf("the name's next database begins with %+v", must(f.find(ctx, "acme")).Schema)
		}
	}
}
