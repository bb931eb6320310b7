package faults

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/flotilla-db/flotilla/test/harness"
)

// Nothing makes an id unique, so that a write that is applied twice shows.
const ledgerSchema = `
CREATE TABLE head (length INT, chain INT, bulk_id INT, bulk_rows INT);
CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance INT);
CREATE TABLE entries (place INTEGER PRIMARY KEY, id INT, account INT REFERENCES accounts, memo);
CREATE INDEX entries_by_account ON entries (account, id);
CREATE TABLE bulk (id INT, content);
INSERT INTO head VALUES (0, 0, 0, 0);
INSERT INTO accounts SELECT value, 0 FROM generate_series(0, 9);`

// readSQL returns the state, and whether the other tables agree with it, as they do only if every
// transaction was atomic.
const readSQL = `SELECT length, chain,
	length = (SELECT ifnull(max(place), 0) FROM entries)
	AND (SELECT sum(balance) = 0 AND sum(abs(balance)) = 2 * length FROM accounts)
	AND (SELECT count(*) = bulk_rows AND total(id) = bulk_rows * bulk_id FROM bulk)
FROM head`

func entrySQL(id int64) []string {
	return []string{
		// randomblob would differ on each replica, if replicas ran SQL.
		fmt.Sprintf("INSERT INTO entries SELECT length, %d, %d, randomblob(%d) FROM head",
			id, id%5, 1+id%300),
		fmt.Sprintf("UPDATE accounts SET balance = balance + 1 WHERE id = %d", id%5),
		fmt.Sprintf("UPDATE accounts SET balance = balance - 1 WHERE id = %d", 5+id%5),
	}
}

// postSQL is a whole transaction. Its last result but one is that of readSQL.
func postSQL(id int64, more ...string) []string {
	advance := fmt.Sprintf(
		"UPDATE head SET length = length + 1, chain = (chain * 48271 + %d) %% %d", id, chainModulus)
	return slices.Concat([]string{"BEGIN IMMEDIATE", advance}, entrySQL(id), more,
		[]string{readSQL, "COMMIT"})
}

// A ledger is a database, and the record of all calls to it.
type ledger struct {
	*trial
	name string

	mu    sync.Mutex
	calls []ledgerCall
	keyed []ledgerCall // the last few that succeeded
}

func (l *ledger) begin(how string, c harness.Client, id int64) ledgerCall {
	return ledgerCall{span: span{call: l.now()}, id: id, how: how + " at " + l.nodeAt(c)}
}

// end records a call, given the result of its readSQL if there was no error.
func (l *ledger) end(c ledgerCall, rows harness.Rows, err error) ledgerCall {
	c.end, c.outcome = l.now(), l.classify(l.name, err)
	if err == nil {
		c.saw = l.state(rows)
	}
	l.count(c.how, c.outcome)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.calls = append(l.calls, c)
	return c
}

func (l *ledger) state(rows harness.Rows) (s ledgerState) {
	if len(rows) != 1 || len(rows[0]) != 3 || rows[0][2] != int64(1) {
		l.violation("%s showed part of a transaction: %v", l.name, rows)
		return s
	}
	s.length, _ = rows[0][0].(int64)
	s.chain, _ = rows[0][1].(int64)
	return s
}

// run returns the rows of the last readSQL among the statements.
func (l *ledger) run(c harness.Client, statements ...string) (harness.Rows, error) {
	results, err := c.Exec(l.name, statements...)
	if err != nil {
		return nil, err
	}
	return results[slices.Index(statements, readSQL)], nil
}

func (l *ledger) read(c harness.Client) error {
	call := l.begin("read", c, 0)
	rows, err := l.run(c, readSQL)
	l.end(call, rows, err)
	return err
}

func (l *ledger) post(c harness.Client) error {
	call := l.begin("post", c, l.ids.Add(1))
	rows, err := l.run(c, postSQL(call.id)...)
	l.end(call, rows, err)
	return err
}

// postLarge also replaces the bulk table with n rows of 3 KB.
func (l *ledger) postLarge(c harness.Client, n int) error {
	call := l.begin("large", c, l.ids.Add(1))
	rows, err := l.run(c, postSQL(call.id,
		"DELETE FROM bulk",
		fmt.Sprintf(`WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < %d)
			INSERT INTO bulk SELECT %d, randomblob(3000) FROM n`, n, call.id),
		fmt.Sprintf("UPDATE head SET bulk_id = %d, bulk_rows = %d", call.id, n))...)
	l.end(call, rows, err)
	return err
}

// vacuum rewrites and shrinks the file, and must change nothing that a client can see.
func (l *ledger) vacuum(c harness.Client) {
	_, err := c.Exec(l.name, "VACUUM")
	l.count("vacuum", l.classify(l.name, err))
}

// postKeyed retries under one key, at any node, sometimes after hanging up early. However many
// attempts there are, they make one call in the history.
func (l *ledger) postKeyed(rng *rand.Rand) {
	call := l.begin("keyed", harness.Client{}, l.ids.Add(1))
	var rows harness.Rows
	var err, doubt error
	for attempt := range 5 {
		c := l.anyNode()
		if c.Key = fmt.Sprint("key-", call.id); attempt == 0 && rng.IntN(3) == 0 {
			c.Timeout = time.Duration(1+rng.IntN(3000)) * time.Microsecond
		}
		if rows, err = l.run(c, postSQL(call.id)...); err == nil {
			doubt = nil
			break
		}
		if l.classify(l.name, err) == unknown {
			doubt = err
		}
	}
	if doubt != nil {
		err = doubt // a refusal says nothing about earlier attempts
	}
	if call = l.end(call, rows, err); err == nil {
		l.mu.Lock()
		l.keyed = append(l.keyed[max(0, len(l.keyed)-20):], call)
		l.mu.Unlock()
	}
}

// repeatKeyed sends an old keyed call again, which must return its first result.
func (l *ledger) repeatKeyed(c harness.Client, rng *rand.Rand) {
	var first ledgerCall
	l.mu.Lock()
	if len(l.keyed) > 0 {
		first = l.keyed[rng.IntN(len(l.keyed))]
	}
	l.mu.Unlock()
	if first.id == 0 {
		return
	}
	c.Key = fmt.Sprint("key-", first.id)
	rows, err := l.run(c, postSQL(first.id)...)
	if l.count("repeat", l.classify(l.name, err)); err == nil && l.state(rows) != first.saw {
		l.violation("%s answered %v to a repeat of %v", l.name, rows, first)
	}
}

// converse posts in an interactive transaction whose steps each go to any node. The client computes
// the new state itself, so any write that slipped in between would be lost, and show.
func (l *ledger) converse(rng *rand.Rand) {
	stream, c := &harness.Stream{Database: l.name}, l.anyNode()
	look, call := l.begin("begin", c, 0), l.begin("interactive", c, l.ids.Add(1))
	results, err := stream.Run(c, "BEGIN IMMEDIATE", readSQL)
	if err != nil {
		l.end(look, nil, err)
		return
	}
	next := l.end(look, results[1], nil).saw.after(call.id)
	advance := fmt.Sprintf("UPDATE head SET length = %d, chain = %d", next.length, next.chain)
	if err = l.step(stream, append([]string{advance}, entrySQL(call.id)...)); err != nil ||
		rng.IntN(5) == 0 {
		// Whatever this answers, the transaction never saw a COMMIT.
		_, _ = stream.Finish(l.anyNode(), "ROLLBACK")
		l.end(call, nil, errAbandoned)
		return
	}
	if results, err = stream.Finish(l.anyNode(), readSQL, "COMMIT"); err != nil {
		l.end(call, nil, streamError(err))
		return
	}
	l.end(call, results[0], nil)
}

// step repeats refused statements. If the server had rolled the transaction back and then let them
// autocommit, the checker would find a write that nobody committed.
func (l *ledger) step(stream *harness.Stream, statements []string) (err error) {
	for _, sql := range statements {
		for range 3 {
			if _, err = stream.Run(l.anyNode(), sql); !harness.Refused(err) {
				break
			}
		}
		if err != nil {
			l.classify(l.name, streamError(err))
			return err
		}
	}
	return nil
}

var errAbandoned = errors.New("the transaction ended without a commit")

// streamError allows for a stream that the server no longer knows: that is a 400, and nothing ran.
func streamError(err error) error {
	if harness.Status(err) == http.StatusBadRequest {
		return errAbandoned
	}
	return err
}
