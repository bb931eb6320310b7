package database

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/database/stock"
	"github.com/flotilla-db/flotilla/internal/database/stream"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/test/knownbug"
)

// A mishap befalls one call.
type mishap uint8

const (
	noMishap mishap = iota
	turnedAway
	ranInDoubt
	newLeader
	requestLost
	answerLost

	mishaps
)

// A habit is how a stock client, and an application on it, use a stream.
type habit struct {
	from    stock.Client
	kind    Kind
	blind   bool // it sends all of a transaction, whatever the answers
	packs   int  // so many statements share a call
	cleans  bool // it sends ROLLBACK after a COMMIT that fails
	repeats bool // it sends COMMIT again while that is in doubt
	closes  bool // it closes its stream in the call that ends a transaction, or has none
	resets  bool // it has a stream for each transaction
	// After a call without an answer it keeps its baton, or has one in its URL. Otherwise its stream is dead.
	keeps, hasURL bool
}

var habits = map[string]habit{
	"Knex":                 {},
	"sqlite3":              {blind: true},
	"a socket, in twos":    {kind: Socket, blind: true, packs: 2},
	"pipelined, in threes": {blind: true, packs: 3},
	"serverless":           {from: stock.Serverless, kind: PipelineV3, cleans: true, hasURL: true},
	"Go":                   {from: stock.GoDriver, resets: true, keeps: true},
	"@libsql/client":       {closes: true, resets: true},
	"by the manual":        {repeats: true, keeps: true, resets: true},
}

// A unit is a transaction of two rows, or one row by itself.
type unit struct {
	sql, told []string
}

func isScript(sql string) bool { return strings.Contains(sql, ";") }

// A play is one run of a program, with mishaps at some of its calls.
type play struct {
	habit
	*client
	at    map[int]mishap
	calls int
	dead  bool
	ends  bool // the call is its unit's last
	log   []string
}

func (p *play) depose() {
	p.h.depose(nil, false)
	p.h.expect("1", "SELECT 1")
}

// call returns what each statement is told.
func (p *play) call(statements ...string) (told []string) {
	unknown := slices.Repeat([]string{hrana.CodeOutcomeUnknown}, len(statements))
	if p.dead {
		return unknown
	}
	m, requests := p.at[p.calls], statements
	switch p.calls++; {
	case p.from == stock.Serverless:
		requests = []string{sequence(statements[0]), getAutocommit}
	default:
		requests = slices.Clone(statements)
		for i, sql := range requests {
			if isScript(sql) {
				requests[i] = sequence(sql)
			}
		}
		if p.closes && p.ends {
			requests = append(requests, closeStream)
		}
	}
	defer func() { p.log = append(p.log, fmt.Sprintf("%q, mishap %d: %s", statements, m, told)) }()
	call := Call{Kind: p.kind, Body: p.from.Sign(body(p.baton, requests...))}
	if m == newLeader {
		p.depose()
	}
	response := Failure(call, hrana.CodeNotApplied, "")
	if m != turnedAway && m != requestLost {
		response = (<-p.h.submit(call)).Body
	}
	if m == ranInDoubt {
		response = Failure(call, hrana.CodeOutcomeUnknown, "")
	}
	p.dead = m >= requestLost && !p.keeps && !p.hasURL
	if p.dead || (m == ranInDoubt || m == answerLost) && slices.Contains(statements, "BEGIN") ||
		m == turnedAway && p.closes && p.ends {
		p.depose() // in place of the wait for a transaction that no baton names
	}
	if m >= requestLost {
		if p.hasURL && stream.InTransaction([]byte(p.baton)) {
			p.baton = string(stream.MarkGap([]byte(p.baton)))
		} else if p.hasURL {
			p.baton = ""
		}
		return unknown
	}
	r, err := hrana.ParseResponse(response)
	if err != nil {
		p.h.tb.Fatalf("%v after %s", err, p.log)
	}
	if p.baton = r.Baton; p.from == stock.Serverless && r.Answers[1].IsAutocommit == stream.InTransaction([]byte(p.baton)) {
		p.h.tb.Fatalf("get_autocommit is wrong after %s and %s", p.log, statements)
	}
	for i, a := range r.Answers[:len(statements)] {
		if a.Err != nil && a.Err.Code == CodeDeferred {
			return append(told, p.call(statements[i:]...)...)
		}
		told = append(told, summary(nil, a.Err))
	}
	return told
}

func (p *play) reset() {
	<-p.send(closeStream)
	p.baton, p.dead = "", false
}

func (p *play) runBlindly(units []*unit) {
	var statements, told []string
	for _, u := range units {
		statements = append(statements, u.sql...)
	}
	for call := range slices.Chunk(statements, max(p.packs, 1)) {
		told = append(told, p.call(call...)...)
	}
	for _, u := range units {
		u.told, told = told[:len(u.sql)], told[len(u.sql):]
	}
}

// run leaves in the unit what was sent.
func (p *play) run(u *unit) {
	statements := u.sql
	u.sql = nil
	send := func(sql string) string {
		p.ends = len(statements) == 1 || sql == "COMMIT" || sql == "ROLLBACK"
		u.sql, u.told = append(u.sql, sql), append(u.told, p.call(sql)...)
		return u.told[len(u.told)-1]
	}
	for i, sql := range statements {
		told := send(sql)
		for sql == "COMMIT" && p.repeats && told == hrana.CodeOutcomeUnknown {
			told = send(sql)
		}
		if told != "ok" {
			if i > 0 && sql != "ROLLBACK" && (sql != "COMMIT" || p.cleans) {
				send("ROLLBACK")
			}
			break
		}
	}
	if p.resets || p.dead {
		p.reset()
	}
}

// judge says what is wrong if the unit has left so many rows.
func (u *unit) judge(rows int) string {
	whole := min(len(u.sql), 2)
	if strings.HasSuffix(u.sql[0], "READONLY") {
		return ""
	} else if rows != 0 && (rows != whole || whole == 2 && !slices.Contains(u.sql, "COMMIT")) {
		return "rows have committed outside their transaction"
	}
	for i, sql := range u.sql {
		switch told := u.told[i]; {
		case told == hrana.CodeOutcomeUnknown, whole == 2 && sql != "COMMIT" && sql != "ROLLBACK":
		case (told == "ok" && sql != "ROLLBACK" || told == stream.ErrCommitted.Code && whole == 2) != (rows > 0):
			return sql + " was told " + told
		}
	}
	return ""
}

// unitOf takes c for a transaction that commits, r for one that rolls back, f for one whose COMMIT fails, s for
// one on a snapshot, x for one that is sent whole, y for such a one that fails, and w for a write by itself.
func unitOf(letter byte, n int) *unit {
	write := fmt.Sprintf("INSERT INTO w VALUES (%d, NULL)", n)
	return &unit{sql: map[byte][]string{
		'c': {"BEGIN", write, write, "COMMIT"},
		'r': {"BEGIN", write, "ROLLBACK"},
		'f': {"BEGIN", strings.Replace(write, "NULL", "9", 1), "COMMIT"},
		's': {"BEGIN READONLY", all, "COMMIT"},
		'x': {"BEGIN;" + write + "; COMMIT"},
		'y': {"BEGIN;" + write + "; INSERT INTO t VALUES (1); COMMIT"},
		'w': {write},
	}[letter]}
}

func (p *play) perform(program string) {
	var units []*unit
	for n := range program {
		units = append(units, unitOf(program[n], n))
	}
	if p.blind {
		p.runBlindly(units)
	}
	for _, u := range units {
		if !p.blind {
			p.run(u)
		}
	}
	if p.dead {
		p.reset()
	}
	// No stream stays stuck past its next transaction.
	calls, next, flaw := p.calls, unitOf('c', len(units)), ""
	p.at = nil
	if p.run(next); strings.Join(next.told, " ") != "ok ok ok ok" {
		flaw = "the stream is stuck"
	}
	p.calls = calls
	p.reset()
	rows := p.read(p.send("DELETE FROM w RETURNING unit", closeStream))
	for n, u := range append(units, next) {
		flaw = cmp.Or(flaw, u.judge(strings.Count(rows, fmt.Sprint(n))))
	}
	if flaw != "" {
		p.h.tb.Fatalf("%s, and the rows are %s:\n%s", flaw, rows, strings.Join(p.log, "\n"))
	}
}

var allPrograms = flag.Bool("all-programs", false, "play every pair of units against mishaps, which takes minutes")

func programs() (all []string) {
	if !*allPrograms {
		return []string{"cc", "cw", "rw", "fw", "sc", "yx", "xw"}
	}
	const letters = "crfsxyw"
	for _, first := range letters {
		for _, second := range letters {
			all = append(all, string(first)+string(second))
		}
	}
	return all
}

func TestAScriptCanBeStartedOverWhateverBecomesOfTheFirstAttempt(t *testing.T) {
	c := withTable(t, Options{}).client()
	c.expect("SQLITE_CONSTRAINT", sequence("BEGIN; INSERT INTO t VALUES (1); COMMIT"))
	again := sequence("BEGIN;" + insertTwo + "; COMMIT")
	c.baton = string(hrana.BatonOf(Failure(Call{Body: body(c.baton, again)}, hrana.CodeOutcomeUnknown, ""), false))
	c.expect("ok 1,2", again, all)
}

// Each client runs each program with every mishap at every call, and with every two within four calls.
func TestNoMishapsPartAClientFromItsTransaction(t *testing.T) {
	for name, habit := range habits {
		for _, program := range programs() {
			t.Run(name+"/"+program, func(t *testing.T) {
				t.Parallel()
				h := withTable(t, Options{TransactionTimeout: time.Minute})
				h.expect("ok", "CREATE TABLE w (unit, a REFERENCES t (a) DEFERRABLE INITIALLY DEFERRED)")
				perform := func(at map[int]mishap) (calls int) {
					p := &play{habit: habit, client: h.client(), at: at}
					p.perform(program)
					return p.calls
				}
				for i := range perform(nil) {
					for first := turnedAway; first < mishaps; first++ {
						for k, calls := i+1, perform(map[int]mishap{i: first}); k < min(calls, i+4); k++ {
							for second := turnedAway; second < mishaps; second++ {
								perform(map[int]mishap{i: first, k: second})
							}
						}
					}
				}
			})
		}
	}
}

// Knex sends no ROLLBACK after either.
func TestPlainStatementsRunAfterATransactionHasThrown(t *testing.T) {
	h := withTable(t, Options{})
	unbegun, inDoubt := h.client(), h.begin()
	unbegun.baton = stream.UnbegunBaton
	inDoubt.expect("ok", "DELETE FROM t")
	<-inDoubt.send("COMMIT")
	for _, c := range []*client{unbegun, inDoubt} {
		var broken error
		if got := c.read(c.send("SELECT 1")); got != "1" {
			broken = errors.New(got)
		}
		knownbug.Expect(t, "refused-begin-wedges-a-shared-connection", broken)
	}
}
