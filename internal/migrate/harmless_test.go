package migrate

import (
	"bytes"
	"encoding/json"
	"errors"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/internal/cluster"
)

func TestACommentBeginsAnUndoHalfOnlyIfWhatFollowsCanUndo(t *testing.T) {
	const column, index, fill = "ALTER TABLE t ADD m;\n", "CREATE INDEX i ON t (m);\n", "UPDATE t SET n = m;\n"
	for m, refused := range map[Migration]bool{
		{"1", column + "-- Reverse lookup\n" + index}:                                              false,
		{"1", "-- Reverse lookup\n" + index}:                                                       false,
		{"1", "DROP INDEX old;\n" + fill + "-- Reverse lookup\n" + index}:                          false,
		{"1", column + "-- Drop \"down_payments\" table\nDROP TABLE down_payments"}:                false,
		{"1.up", column + "-- Backward compatibility\n" + fill}:                                    false,
		{"1", "-- AlterTable\n" + column + "-- Backward compatibility\n" + fill}:                   false,
		{"1", "-- +goose Up\n" + column + "-- Backward compatibility\n" + fill + "-- +goose Down"}: false,

		{"1", "INSERT INTO t VALUES (5);\n-- Rollback\nINSERT INTO t VALUES (-5)"}:       true,
		{"1", "PRAGMA user_version = 2;\n-- Rollback\nPRAGMA user_version = 1"}:          true,
		{"1", column + "-- Backward\n" + fill}:                                           true,
		{"1", column + "-- Undo\nCREATE TABLE u AS SELECT n FROM t; DROP TABLE t"}:       true,
		{"1", column + "-- drop \"m\" to undo\nALTER TABLE t DROP m"}:                    true,
		{"1", "DROP INDEX main.i;\n-- Rollback\n" + index}:                               true,
		{"1", "DROP TABLE t;\n-- Rollback\nCREATE TABLE IF NOT EXISTS [T] (n)"}:          true,
		{"1", "ALTER TABLE t DROP COLUMN m;\n-- Rollback\nALTER TABLE t ADD COLUMN m"}:   true,
		{"1", "DELETE FROM t WHERE n = 1;\n/* Rollback */ INSERT INTO t VALUES (1)"}:     true,
		{"1", fill + "-- Rollback\nINSERT OR REPLACE INTO u VALUES (1)"}:                 true,
		{"1", "-- Rollback\nCREATE TABLE t (n);\n-- Forward\nDROP TABLE IF EXISTS t;\n"}: true,
	} {
		for _, m.SQL = range asSaved(m.SQL) {
			if err := m.Check(); (err != nil) != refused || refused && !strings.Contains(err.Error(), "undo half") {
				t.Errorf("%q: %v", m, err)
			}
		}
	}
}

func TestAHarmlessFileRunsOnceNoNodeWouldRefuseIt(t *testing.T) {
	const off, on = "PRAGMA foreign_keys = OFF;\n", "PRAGMA foreign_keys = ON;\n"
	const rebuild = "CREATE TABLE u (n INTEGER PRIMARY KEY); INSERT INTO u VALUES (1), (2); DELETE FROM t; DROP TABLE t; ALTER TABLE u RENAME TO t;\n"
	for m, rows := range map[Migration]string{
		{"1.up", "-- The application does this step.\n"}: "1",
		{"1.up", "\r\n"}: "1",
		{"1.up", off + "BEGIN;\n" + rebuild + "COMMIT;\n" + on}:                            "2",
		{"1.up", "COMMIT;\n" + off + "BEGIN;\n" + rebuild + "COMMIT;\n" + on + "BEGIN;"}:   "2",
		{"1", "INSERT INTO t VALUES (2);\n-- Reverse lookup\nCREATE INDEX i ON child (n)"}: "2",

		{"1", "-- Scratch\ncreate temp table if not exists [X] AS SELECT n + 1 FROM t; INSERT INTO t SELECT * FROM x; DROP TABLE x"}: "2",
	} {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			f, ctx := startFleet(t), t.Context()
			f.create("acme", "CREATE TABLE t (n INTEGER PRIMARY KEY)")
			f.script("acme", "CREATE TABLE child (n REFERENCES t ON DELETE CASCADE); INSERT INTO t VALUES (1); INSERT INTO child VALUES (1)")
			plan := must(f.listing().Plan([]Migration{m, {"2", noTable}}))
			f.third = true
			if err := f.Submit(ctx, plan[0]); !errors.Is(err, cluster.ErrInvalid) || !strings.Contains(err.Error(), "cluster upgrade") {
				t.Errorf("%q before the upgrade: %v", m, err)
			}
			f.third = false
			body := bytes.NewReader(must(json.Marshal(m)))
			if _, _, err := f.Routes()["POST /v1/migrations"](httptest.NewRequest("POST", "/", body)); (err != nil) != m.Blank() {
				t.Errorf("%q, sent without a word on blank SQL: %v", m, err)
			}
			must(0, errors.Join(f.Submit(ctx, plan[0]), f.Submit(ctx, plan[1])))
			f.workUntilVisited()
			got := f.query("acme", "SELECT count(*) || '/' || (SELECT count(*) FROM child) FROM t")
			if f.listing().Status("2").Done != 1 || got != rows+"/1" {
				t.Errorf("%q leaves %s rows, and is refused with %q", m, got, f.refusal("acme"))
			}
		})
	}
}

func TestATempTableThatCouldStayOrHideAnotherIsRefused(t *testing.T) {
	for sql, why := range map[string]string{
		"CREATE TEMP TABLE x (n)":                                                        "TEMP",
		"CREATE TEMP TABLE x (n); DROP TABLE IF EXISTS temp.x":                           "TEMP",
		"CREATE TEMP TABLE x (n); ALTER TABLE x RENAME TO y; DROP TABLE IF EXISTS x":     "TEMP",
		"CREATE TEMP TABLE x (n); SAVEPOINT s; DROP TABLE x; ROLLBACK TO s; RELEASE s":   "TEMP",
		"CREATE TEMP TABLE IF NOT EXISTS t (n); INSERT INTO t VALUES (2); DROP TABLE t;": "already exists",
	} {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			f := startFleet(t)
			f.create("acme", "CREATE TABLE t (n)")
			must(0, f.Submit(t.Context(), must(f.listing().Plan([]Migration{{"1", sql}}))[0]))
			f.workUntilVisited()
			if got := f.refusal("acme"); !strings.Contains(got, why) {
				t.Errorf("%s: refused with %q, want %q", sql, got, why)
			}
		})
	}
}
