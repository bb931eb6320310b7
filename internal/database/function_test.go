package database

import (
	"strings"
	"testing"
	"time"
)

// Left alone, the function takes minutes.
func TestASlowFunctionKeepsTheTimeLimit(t *testing.T) {
	const slow = "SELECT instr(hex(zeroblob(4000000)), hex(zeroblob(2000000)) || '1')"
	h := withTable(t, Options{MaxCallTime: 500 * time.Millisecond, TransactionTimeout: time.Hour})
	for _, test := range []struct {
		readOnly bool
		sql      []string
	}{
		{true, []string{slow}},
		{true, []string{"BEGIN", all, slow}},
		{false, []string{"INSERT INTO t " + slow}},
		{false, []string{"BEGIN", "INSERT INTO t VALUES (5)", slow}},
	} {
		c, began := &client{h: h, call: Call{ReadOnly: test.readOnly}}, time.Now()
		got := c.read(c.send(test.sql...))
		if took := time.Since(began); !strings.HasSuffix(got, "INTERRUPT") || took > 10*time.Second {
			t.Fatalf("%q got %s after %v", test.sql, got, took)
		}
		h.expect("ok", "UPDATE t SET a = a")
		h.expect("1", all)
	}
}

// optimize() commits, although its statement claims only to read.
func TestASlowFunctionAfterACommitKeepsTheTimeLimit(t *testing.T) {
	h := withTable(t, Options{MaxCallTime: time.Second})
	h.expect("ok", "CREATE VIRTUAL TABLE four USING fts4(a)")
	h.expect("ok", "INSERT INTO four VALUES ('a')")
	h.expect("ok", "INSERT INTO four VALUES ('b')")
	c, began := h.client(), time.Now()
	got := c.read(c.send("INSERT INTO t VALUES (5)", "SELECT instr(optimize(four) || "+
		"hex(zeroblob(4000000)), hex(zeroblob(2000000)) || '1') FROM four LIMIT 1"))
	if took := time.Since(began); !strings.HasSuffix(got, "INTERRUPT") || took > 10*time.Second {
		t.Fatalf("got %s after %v", got, took)
	}
	if strings.HasPrefix(got, "ok") { // the time was up before optimize() ran
		h.expect("ok", "DELETE FROM t WHERE a = 5")
	}
	h.expect("1", all)
	h.expect("2", "SELECT count(*) FROM four_segdir")
	h.expect("ok", "INSERT INTO four(four) VALUES ('integrity-check')")
}

// Left alone, the function takes minutes. It ends with the test.
func TestASlowFunctionInAReadHoldsUpNoWriter(t *testing.T) {
	const slow = "SELECT instr(hex(zeroblob(4000000)), hex(zeroblob(2000000)) || '1')"
	for _, test := range []struct {
		readOnly    bool
		before, sql []string
	}{
		{true, nil, []string{slow}},
		{false, nil, []string{"BEGIN READONLY", slow}},
		{false, nil, []string{"BEGIN", slow}},
		{false, []string{"BEGIN", all}, []string{slow}},
	} {
		t.Run("", func(t *testing.T) {
			h := withTable(t, Options{MaxCallTime: time.Hour, TransactionTimeout: time.Hour})
			reader := &client{h: h, call: Call{ReadOnly: test.readOnly}}
			if test.before != nil {
				reader.expect("ok 1", test.before...)
			}
			reply := reader.send(test.sql...)
			if h.expect("ok", "UPDATE t SET a = a + 1"); len(reply) > 0 {
				t.Errorf("%+v ended first, with %s", test, reader.read(reply))
			}
			h.expect("2", all)
		})
	}
}

// The function takes a second or so.
func TestATransactionOutlastsTheMoveOfASlowFunction(t *testing.T) {
	const slow = "SELECT instr(hex(zeroblob(200000)), hex(zeroblob(100000)) || '1')"
	h := withTable(t, Options{MaxCallTime: time.Hour, TransactionTimeout: time.Hour, crowded: always(true)})
	c := h.client()
	c.expect("ok 1", "BEGIN", all)
	c.expect("0", slow)
	c.expect("ok", "UPDATE t SET a = 2")
	h.expect("1", all)
	c.expect("ok", "COMMIT")
	h.expect("2", all)
	h.expect("ok 3", "WITH u AS (SELECT 3) UPDATE t SET a = (SELECT * FROM u)", all)
}

func always(answer bool) func() bool { return func() bool { return answer } }
