package database

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/database/stock"
	"github.com/flotilla-db/flotilla/internal/hrana"
)

const seriesSchema = `
	CREATE TABLE plain(id INTEGER PRIMARY KEY, a UNIQUE, b CHECK (b < 9));
	CREATE TABLE keyed(a PRIMARY KEY, b DEFAULT (last_insert_rowid())) WITHOUT ROWID;
	CREATE TABLE child(a REFERENCES plain(a) DEFERRABLE INITIALLY DEFERRED);
	CREATE TABLE cascading(a REFERENCES plain(a) ON DELETE CASCADE ON UPDATE SET NULL);
	CREATE TABLE audited(a);
	CREATE TABLE audit(a, counted);
	CREATE TRIGGER audits AFTER INSERT ON audited BEGIN
		SELECT raise(ROLLBACK, 'no sevens') WHERE new.a = 7;
		INSERT INTO audit VALUES (new.a, last_insert_rowid());
	END`

var seriesStatements = []string{
	"INSERT INTO plain(a, b) VALUES (?, ?)", "INSERT OR IGNORE INTO plain(a) VALUES (?)", "INSERT OR ROLLBACK INTO plain(a) VALUES (?)",
	"INSERT OR FAIL INTO plain(a) VALUES (?), (?)", "REPLACE INTO plain(a, b) VALUES (?, changes() % 9)",
	"REPLACE INTO keyed(a) VALUES (?)", "REPLACE INTO keyed VALUES (?, last_insert_rowid() + total_changes())",
	"UPDATE plain SET b = ? WHERE a = ?", "UPDATE plain SET b = 1 WHERE b > ?", "UPDATE keyed SET b = 0 WHERE a LIKE ?",
	"DELETE FROM plain WHERE a = ?", "DELETE FROM keyed WHERE a < ? RETURNING a", "DELETE FROM child", "DELETE FROM audit",
	"INSERT INTO cascading SELECT a FROM plain LIMIT ?", "UPDATE plain SET a = ?, b = 2 WHERE b = ?",
	"INSERT INTO child VALUES (?)", "INSERT INTO audited VALUES (?)", "INSERT INTO missing VALUES (?)",
	"SELECT count(*), last_insert_rowid(), changes() FROM plain", "SAVEPOINT s", "ROLLBACK TO s", "BEGIN", "COMMIT",
}

// randomBatch has an @ wherever a comment may stand.
func randomBatch(rng *rand.Rand) string {
	texts := []string{[]string{"BEGIN", "BEGIN IMMEDIATE", "DELETE FROM child"}[rng.IntN(3)]}
	for range rng.IntN(7) {
		texts = append(texts, seriesStatements[rng.IntN(len(seriesStatements))])
	}
	if rng.IntN(5) > 0 {
		texts = append(texts, "COMMIT", "ROLLBACK")
	}
	chained := rng.IntN(3) > 0
	var steps []string
	for i, sql := range texts {
		var args []string
		for range strings.Count(sql, "?") + rng.IntN(50)/49 {
			args = append(args, fmt.Sprintf(`{"type":"integer","value":"%d"}`, rng.IntN(10)))
		}
		condition := fmt.Sprintf(`{"type":"ok","step":%d}`, i-1)
		switch {
		case i > 0 && rng.IntN(20) == 0:
			condition = `{"type":"is_autocommit"}`
		case sql == "ROLLBACK":
			condition = `{"type":"not","cond":` + condition + "}"
		case i == 0 || !chained:
			condition = "null"
		}
		steps = append(steps, fmt.Sprintf(`{"condition":%s,"stmt":{"sql":"/*@*/%s","args":[%s],"named_args":[]}}`,
			condition, sql, strings.Join(args, ",")))
	}
	return `{"type":"batch","batch":{"steps":[` + strings.Join(steps, ",") + "]}}"
}

// varies finds what two runs of a call need not have in common.
var varies = regexp.MustCompile(`"query_duration_ms":[0-9.]+|"baton":"[^"]*"`)

// A series takes only statements that are compiled already, so it takes none that has a comment of its own.
func TestASeriesGivesWhatSingleStatementsGive(t *testing.T) {
	for name, c := range map[string]struct {
		own    bool
		client stock.Client
	}{"own": {own: true}, "unknown": {}, "Go's": {client: stock.GoDriver}, "native": {client: stock.Native},
		"serverless": {client: stock.Serverless}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var hosts [2]*fakeHost
			var batons [2]string
			for i := range hosts {
				hosts[i] = newFake(t, Options{TransactionTimeout: time.Hour, IdleTimeout: time.Hour, MaxCallTime: time.Hour})
				hosts[i].expect("ok", sequence(seriesSchema))
				hosts[i].set(func() { hosts[i].lazy = true })
			}
			rng, comments := rand.New(rand.NewPCG(1, 2)), 0
			for range 1000 {
				requests := []string{randomBatch(rng)}
				if rng.IntN(30) == 0 { // after which the guard may refuse the actions of foreign keys
					requests[0] = "PRAGMA foreign_keys = " + []string{"OFF", "ON"}[rng.IntN(2)]
				}
				if rng.IntN(4) > 0 {
					requests = append(requests, closeStream)
				}
				var got [2]string
				for i, h := range hosts {
					text := regexp.MustCompile("@").ReplaceAllStringFunc(string(body(batons[i], requests...)), func(string) string {
						comments++
						return fmt.Sprint(i * comments)
					})
					r := <-h.submit(Call{Kind: PipelineV3, OwnClient: c.own, Body: c.client.Sign([]byte(text))})
					response, err := hrana.ParseResponse(r.Body)
					if err != nil {
						t.Fatalf("%v: %s", r.Status, r.Message)
					}
					batons[i], got[i] = response.Baton, fmt.Sprintf("%s %+v", varies.ReplaceAll(r.Body, nil), r.Bill)
				}
				if got[0] != got[1] {
					t.Fatalf("%s\nas a series: %s\none by one:  %s", requests, got[0], got[1])
				}
			}
		})
	}
}

func TestASeriesShowsAndReportsItsSlowStatement(t *testing.T) {
	const slowly = "INSERT INTO t SELECT count(*) FROM (" + counted + "SELECT i FROM n LIMIT ?)"
	slow := make(chan Activity, 10)
	h := withTable(t, Options{MaxCallTime: time.Hour, SlowStatement: time.Nanosecond, OnSlow: func(a Activity) {
		if a.SQL == slowly {
			slow <- a
		}
	}})
	batch := func(rows int) []byte {
		return body("", fmt.Sprintf(`{"type":"batch","batch":{"steps":[{"stmt":{"sql":"BEGIN"}},{"stmt":{"sql":"DELETE FROM t"}},`+
			`{"stmt":{"sql":%q,"args":[{"type":"integer","value":"%d"}]}},{"stmt":{"sql":"COMMIT"}}]}}`, slowly, rows), closeStream)
	}
	for range 2 {
		<-h.submit(Call{Body: batch(5)})
		<-slow
	}
	reply := h.submit(Call{Body: batch(-1)})
	var running []Activity
	for len(running) == 0 || running[0].SQL != slowly {
		time.Sleep(time.Millisecond)
		running = h.m.Activities(0)
	}
	h.m.Cancel(running[0].ID)
	if r := <-reply; !strings.Contains(string(r.Body), errCancelled.Message) {
		t.Errorf("%v: %s", r.Status, r.Body)
	}
	<-slow
	h.expect("5", all)
}
