package flotilla

import (
	"database/sql"
	"go/build"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/flotilla-db/flotilla/internal/sqlite"
)

func TestAScriptIsSplitAsANodeWould(t *testing.T) {
	t.Parallel()
	pieces := rapid.SampledFrom([]string{
		";", ";", " ", "\n", "\r\n", "'", `"`, "`", "[", "]", "(", ")", "--", "/* ", "*/", " \uFEFF", "?1 ", ":a ",
		"CREATE TRIGGER ", "create temp trigger ", "EXPLAIN QUERY PLAN ", "CREATE VIRTUAL ", "END ", "; end ", "SELECT ", "é ",
	})
	rapid.Check(t, func(t *rapid.T) {
		text := strings.Join(rapid.SliceOf(pieces).Draw(t, "pieces"), "")
		var got, want []string
		for rest := text; ; {
			start, end := sqlite.Cut([]byte(rest))
			if end == 0 {
				want = slices.DeleteFunc(append(want, rest[start:]), func(s string) bool { return s == "" })
				break
			}
			want, rest = append(want, rest[start:end-1]), rest[end:]
		}
		script, _ := parse(text)
		for _, s := range script {
			got = append(got, s.sql)
		}
		if !slices.Equal(got, want) {
			t.Fatalf("%q gives %q, want %q", text, got, want)
		}
	})
}

func TestOnlyWhatCannotWriteCountsAsARead(t *testing.T) {
	t.Parallel()
	for text, want := range map[string]verb{
		"/* INSERT */ select 1": verbRead,
		"WITH a(x) AS (SELECT 1), b AS (VALUES (2)) SELECT replace()": verbRead,
		"WITH a(x) AS MATERIALIZED (SELECT 1) INSERT INTO t SELECT 1": verbWrite,
		"with a as (select ')' ) delete from t":                       verbWrite,
		"ROLLBACK TRANSACTION TO SAVEPOINT a":                         verbRollbackTo,
		"rollback":                                                    verbRollback,
		"\uFEFFEnd":                                                   verbCommit,
		"selected":                                                    verbWrite,
	} {
		if script, _ := parse(text); script[0].verb != want {
			t.Errorf("%q has the verb %d, want %d", text, script[0].verb, want)
		}
	}
}

func TestABadSourceIsRefusedWithoutItsToken(t *testing.T) {
	t.Parallel()
	for source, want := range map[string]string{
		"a:8080/db/acme/?authToken=secret":                   "must be a database's URL",
		"https://a/?authToken=secret":                        "must be a database's URL",
		"https://a b/db/acme?authToken=secret":               "must be a database's URL",
		"libsql://a/db/acme?authToken=secret":                "is not like https://",
		"https://a/db/acme?token=secret":                     "there are only authToken",
		"https://a/db/acme?authToken=secret&timeout=5":       "missing unit",
		"https://a/db/acme?authToken=secret&node=http://b":   "all https or all http",
		"https://a/db/acme?node=https://b/?authToken=secret": "no user, database or parameters",
	} {
		if _, err := sql.Open("flotilla", source); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "secret") {
			t.Errorf("%s: %v", source, err)
		}
	}
}

func TestItImportsOnlyTheProtocol(t *testing.T) {
	t.Parallel()
	const module = "github.com/flotilla-db/flotilla/"
	for _, dir := range []string{".", "../../internal/hrana"} {
		pkg, err := build.ImportDir(dir, 0)
		check(t, err)
		for _, path := range pkg.Imports {
			if path == "C" || strings.HasPrefix(path, module) && path != module+"internal/hrana" {
				t.Errorf("%s imports %s", dir, path)
			}
		}
	}
}
