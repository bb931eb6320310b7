package feed

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	flotilla "github.com/flotilla-db/flotilla/clients/go"
	"github.com/flotilla-db/flotilla/test/harness"
)

const table = "CREATE TABLE t(id INTEGER PRIMARY KEY, a)"

func TestEachBreakInADatabasesLifeIsAnEvent(t *testing.T) {
	f := start(t)
	f.run("backup", "start", "file://"+t.TempDir())
	f.create("acme", table)
	f.expect("acme", "", "")
	f.run("feed", "on", "acme")
	f.exec("acme", "INSERT INTO t VALUES (1, 'combi' || 'nation')", "UPDATE t SET a = 'kept'")
	cursor := f.expect("acme", "", "on insert update")

	export := filepath.Join(f.dir, "acme.db")
	f.run("db", "export", "acme", export)
	file, err := os.ReadFile(export)
	f.check(err)
	if at, err := ask(export, "SELECT cursor FROM libsql_flotilla_feed_cursor"); at != cursor || bytes.Contains(file, []byte("combination")) {
		t.Errorf("the export has an old value, or was taken at %q and not at %s: %v", at, cursor, err)
	}
	kept := f.bookmark("acme")
	f.run("db", "fork", "acme", "twin", "--at", kept)
	f.expect("twin", "", "")
	if err := f.get("/db/twin/changes?after="+cursor, nil); harness.Status(err) != http.StatusBadRequest {
		t.Errorf("another database's cursor: %v", err)
	}

	f.exec("acme", "DELETE FROM t")
	f.run("db", "restore", "acme", "--at", kept)
	f.exec("acme", "UPDATE t SET a = 2")
	cursor = f.expect("acme", cursor, "delete restored update")

	waited := make(chan page)
	go func() {
		var p page
		for f.get("/db/acme/changes?wait=50s&after="+cursor, &p) == nil && len(p.Commits) == 0 {
		}
		waited <- p
	}()
	f.exec("acme", "UPDATE t SET a = 3")
	if p := <-waited; p.String() != "update" {
		t.Errorf("a read that waits gets %q", p)
	}

	f.bookmark("acme")
	f.check(f.Nodes[0].Delete("acme"))
	cursor = f.expect("acme", cursor, "deleted")
	f.expect("acme", cursor, "")
	f.run("db", "undelete", "acme")
	cursor = f.expect("acme", cursor, "update recovered")

	f.check(f.Nodes[0].Delete("acme"))
	f.run("feed", "on", "--all")
	f.create("acme", table, "INSERT INTO t VALUES (1, 1)")
	cursor = f.expect("acme", cursor, "replaced on schema insert")
	f.run("feed", "off", "--all")
	f.expect("acme", cursor, "off")
}

// bookmark waits until a database's present state is in the backup.
func (f *fixture) bookmark(name string) (bookmark string) {
	f.Helper()
	f.Eventually("a bookmark", func() error {
		var history struct{ Bookmark string }
		out, err := f.try(f.Token, "db", "history", name, "--json")
		if err == nil {
			err = json.Unmarshal([]byte(out), &history)
		}
		if bookmark = history.Bookmark; err == nil && bookmark == "" {
			err = errors.New("the present is not saved")
		}
		return err
	})
	return bookmark
}

func TestTheLogSaysWhoChangedARowAndARevertUndoesIt(t *testing.T) {
	f := start(t)
	f.create("acme", table, "INSERT INTO t VALUES (1, 100), (2, 200)")
	if _, err := f.try(f.Token, "db", "log", "acme"); err == nil || !strings.Contains(err.Error(), "flotilla feed on acme") {
		t.Errorf("without a feed: %v", err)
	}
	for _, whose := range []string{"acme", "--all"} {
		if _, err := f.try(f.Token, "feed", "on", whose, "--tables", "T,tt"); err == nil || !strings.Contains(err.Error(), `"tt" is not`) {
			t.Errorf("a mistyped table, for %s: %v", whose, err)
		}
		f.run("feed", "on", whose, "--tables", "T")
		f.run("feed", "on", whose, "--tables", "t,tt", "--future-tables")
	}
	f.run("feed", "on", "--all")
	ann := f.run("db", "token", "acme", "--subject", "ann")
	for i, n := range f.Nodes { // two of which forward the call
		_, err := harness.Client{URL: n.URL, Token: ann}.Exec("acme", fmt.Sprintf("INSERT INTO t VALUES (%d, 0)", 10+i))
		f.check(err)
	}
	f.exec("acme", "UPDATE t SET a = 0 WHERE id < 10", "INSERT INTO t VALUES (3, 300)")
	if _, err := f.try(ann, "db", "log", "acme"); err == nil || !strings.Contains(err.Error(), "scope feed") {
		t.Errorf("with the database's own token: %v", err)
	}
	if log := f.run("db", "log", "acme", "--actor", "ann"); strings.Count(log, "insert t [id=1") != 3 || strings.Contains(log, "update") {
		t.Errorf("by actor:\n%s", log)
	}
	log, err := f.try(f.feedToken, "db", "log", "acme", "--table", "t", "--row", "2", "--since", "1h", "--limit", "1")
	if f.check(err); !strings.HasSuffix(log, "update t [id=2]  a=200 → 0") {
		t.Fatalf("by row:\n%s", log)
	}
	cursor := strings.Fields(log)[1]
	sum := func() any { return f.exec("acme", "SELECT sum(a) FROM t")[0][0][0] }
	if f.run("db", "revert", "acme", cursor, "--dry-run"); sum() != int64(300) {
		t.Error("the dry run has changed rows")
	}
	if out := f.run("db", "revert", "acme", cursor); sum() != int64(600) || !strings.Contains(out, "a=100 → 0") {
		t.Errorf("the sum is %v after\n%s", sum(), out)
	}
	if _, err := f.try(f.Token, "db", "revert", "acme", cursor); err == nil || !strings.Contains(err.Error(), "has changed one of its rows") {
		t.Errorf("a second time: %v", err)
	}
	f.exec("acme", "CREATE TABLE big(id BIGINT PRIMARY KEY)", "CREATE TABLE bare(a)", "INSERT INTO big VALUES (2), (1)", "INSERT INTO bare VALUES (7), (8)")
	if log := f.run("db", "log", "acme", "--row", "2"); !strings.Contains(log, "big [id=2]") || !strings.Contains(log, "bare [rowid=2]") || strings.Contains(log, "big [id=1]") {
		t.Errorf("by a key that is not the rowid:\n%s", log)
	}
}

func TestOnlyWhatHasChangedIsListedAndNoReadIsBilled(t *testing.T) {
	f := start(t)
	for _, name := range []string{"acme-1", "acme-2", "other"} {
		f.create(name, table)
	}
	f.run("feed", "on", "--all")
	f.feedToken = f.run("token", "create", "--scope", "feed", "--match", "acme-*")
	if err := f.get("/db/other/changes", nil); harness.Status(err) != http.StatusForbidden {
		t.Errorf("outside the token's pattern: %v", err)
	}
	f.expect("acme-1", "", "on")
	f.expect("acme-2", "", "on")

	versions, after := map[string]string{}, ""
	list := func() (changed []string) {
		var answer struct {
			Databases []struct{ Name, Version string }
			Next      string
		}
		f.check(f.get("/v1/feed/changed?after="+after, &answer))
		for _, d := range answer.Databases {
			if versions[d.Name] != d.Version {
				versions[d.Name], changed = d.Version, append(changed, d.Name)
			}
		}
		after = answer.Next
		return changed
	}
	if changed := list(); fmt.Sprint(changed) != "[acme-1 acme-2]" {
		t.Fatalf("at first it lists %v", changed)
	}
	for range 20 {
		f.exec("acme-2", "INSERT INTO t(a) VALUES (1)")
		f.get("/db/acme-1/changes", nil)
		// Only an election, whose term is the second part of a version, can make it list more.
		before := strings.Split(versions["acme-1"], ".")
		if changed := list(); fmt.Sprint(changed) != "[acme-2]" && strings.Split(versions["acme-1"], ".")[1] == before[1] {
			t.Fatalf("after a write to acme-2 it lists %v", changed)
		}
	}
	f.Eventually("the audit log has one read of each feed", func() error {
		if logged := regexp.MustCompile(`msg=audit_begun .*/db/acme-[12]/changes`).FindAllString(f.Nodes[0].Log(), -1); len(logged) != 2 {
			return fmt.Errorf("it has %q", logged)
		}
		return nil
	})
	f.exec("acme-1", "INSERT INTO t(a) VALUES (1), (2)")
	f.Eventually("its usage is known", func() error {
		var usage struct {
			Calls    int
			Written  int `json:"rows_written"`
			Returned int `json:"rows_returned"`
		}
		if err := f.Nodes[0].Admin(http.MethodGet, "/v1/databases/acme-1/usage", nil, &usage); err != nil || fmt.Sprint(usage) != "{2 2 0}" {
			return fmt.Errorf("it is %+v: %v", usage, err)
		}
		return nil
	})
}

func TestOneFailingFirmHoldsUpNoOther(t *testing.T) {
	f := start(t)
	f.run("feed", "on", "--all")
	hook := f.newReceiver()
	hook.refuse("broken")
	for _, name := range []string{"broken", "sound"} {
		f.create(name, table, "INSERT INTO t VALUES (1, 1)")
	}
	send := []string{"send", "--to", hook.URL, "--state", filepath.Join(f.dir, "state"), "--signing-secret-file", hook.secretFile}
	if _, err := f.try(f.feedToken, slices.Concat([]string{"feed"}, send, []string{"--once"})...); err == nil || !strings.Contains(err.Error(), "exit status 3") {
		t.Errorf("with --once: %v", err)
	}
	f.consume(send...)
	f.exec("sound", "DELETE FROM t")
	has := func(name, want string) {
		f.Eventually("the webhook has the commits of "+name, func() error {
			if got := (page{Commits: hook.commits(name)}).String(); got != want {
				return fmt.Errorf("it has %q", got)
			}
			return nil
		})
	}
	has("sound", "on schema insert delete")
	if _, err := f.try(f.feedToken, append([]string{"feed"}, send...)...); err == nil || !strings.Contains(err.Error(), "another consumer") {
		t.Errorf("a second sender: %v", err)
	}
	hook.refuse("")
	has("broken", "on schema insert")
}

func TestTheGoClientFollowsAFeedThroughAFailover(t *testing.T) {
	f := start(t)
	f.create("acme", table)
	client, err := flotilla.NewClient(flotilla.Config{Nodes: []string{f.Nodes[0].URL, f.Nodes[1].URL, f.Nodes[2].URL}, Token: f.feedToken})
	f.check(err)
	defer client.Close()
	for _, err := range client.Changes(t.Context(), "acme", "") {
		if err == nil || !strings.Contains(err.Error(), "is off") {
			t.Fatalf("without a feed: %v", err)
		}
	}
	f.run("feed", "on", "acme")
	next, stop := iter.Pull2(client.Changes(t.Context(), "acme", ""))
	defer stop()
	expect := func(want string) {
		t.Helper()
		c, err, _ := next()
		got := c.Event
		for _, change := range c.Changes {
			got += fmt.Sprintf("%#v ", change.New["a"])
		}
		if err != nil || got != want {
			t.Fatalf("it yields %q, and not %q: %v", got, want, err)
		}
	}
	f.exec("acme", "INSERT INTO t(a) VALUES (9223372036854775807), (x''), (-9e999), (0.5), (CAST(x'ff' AS TEXT)), (NULL)", "UPDATE t SET a = 'b' WHERE id = 1")
	expect("on")
	expect(`9223372036854775807 []byte{} -Inf 0.5 "\xff" <nil> `)
	expect(`"b" `)
	f.exec("acme", "UPDATE t SET a = 1 WHERE id = 1")
	f.LeaderOf("acme").Kill()
	expect("1 ")
}

func TestTheMirrorFollowsAFleetsMigrationWithoutACopy(t *testing.T) {
	f := start(t)
	f.insist("", "feed", "on", "--all")
	file, folder := filepath.Join(f.dir, "mirror.db"), t.TempDir()
	migrate := func(name, sql string) {
		f.check(os.WriteFile(filepath.Join(folder, name), []byte(sql), 0o600))
		f.insist("a hold keeps", "migrate", folder)
	}
	await := func(name string) {
		f.Eventually(name+" is migrated", func() error { _, err := f.Nodes[0].Exec(name, "SELECT * FROM new"); return err })
	}
	f.create("acme", "SELECT 1")
	f.create("held", "SELECT 1")
	migrate("1.sql", "CREATE TABLE t(id INTEGER PRIMARY KEY, b, secret); CREATE TABLE old(a); INSERT INTO old VALUES (1);"+
		"INSERT INTO t VALUES (1, 'one', 's'), (2, 'two', 's')")
	f.insist("", "feed", "mirror", "--into", file, "--once")
	expect := func(want string) {
		f.Helper()
		f.Eventually("the mirror is up to date", func() error {
			cmd := f.command(f.feedToken, "feed", "mirror", "--into", file, "--once")
			out, err := cmd.CombinedOutput()
			if bytes.Contains(out, []byte("anew")) {
				t.Errorf("it has copied: %s", out)
			}
			return err
		})
		const all = `SELECT (SELECT group_concat(name, ' ') FROM pragma_table_info('t')) || ': ' ||
			(SELECT group_concat(concat_ws('.', _database, number, a, _key, __key), ' ') FROM t) || ': ' || (SELECT count(*) FROM new) || ' ' ||
			(SELECT count(*) FROM sqlite_schema WHERE name = 'old')`
		if got, err := ask(file, all); got != want {
			t.Errorf("the mirror has %q, and not %q: %v", got, want, err)
		}
	}
	f.insist("", "migrate", "--hold", "held")
	migrate("2.sql", "ALTER TABLE t RENAME b TO a; ALTER TABLE t RENAME id TO number; ALTER TABLE t DROP secret; DROP TABLE old;"+
		"ALTER TABLE t ADD _key DEFAULT 'd'; UPDATE t SET _key = 'e' WHERE number = 2; CREATE TABLE new(a); INSERT INTO new VALUES (1)")
	await("acme")
	expect("_database _key id b secret number a __key: acme.1.one.1.d acme.2.two.2.e held.1 held.2: 1 1")
	f.insist("", "migrate", "--release", "held")
	await("held")
	expect("_database _key number a __key: acme.1.one.1.d acme.2.two.2.e held.1.one.1.d held.2.two.2.e: 2 0")
}
