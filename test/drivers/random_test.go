package drivers

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/test/harness"
)

var seeds = flag.Int("seeds", 4, "how many random programs each client runs")

const opsPerProgram = 120

// Each client runs random programs, every second one over a link that loses calls and answers. Whatever it says has
// succeeded is then run on a SQLite file, by its language's own driver, and whatever it calls not applied is left out.
// The two must give the same rows, and have the same table after each op.
func TestRandomProgramsAgreeWithAFile(t *testing.T) {
	forEachClient(t, func(t *testing.T, cluster *harness.Cluster, run interpreter) {
		for seed := range uint64(*seeds) {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				j := judge{stage: newStage(t, cluster, run), keys: map[string]string{}, mayBeSpent: map[string]bool{}, counts: map[string]int{}}
				j.onFile(tableT)
				run(statement("SELECT 1")) // an address that has never answered is soon given up
				if link := rand.New(rand.NewPCG(seed, 1)); seed%2 == 1 {
					j.setMishap(func([]byte) (call, answer bool) { return link.IntN(25) == 0, link.IntN(15) == 0 })
				}
				author := author{Rand: rand.New(rand.NewPCG(seed, 0))}
				for range opsPerProgram {
					j.check(author.top())
				}
				if j.counts[succeeded] < opsPerProgram/3 {
					t.Errorf("too much is refused: %v", j.counts)
				}
			})
		}
	})
}

// An author writes ops. Each row that they insert has a value of its own.
type author struct {
	*rand.Rand
	rows  int
	named []op // each may be repeated
}

func pick[T any](a *author, choices ...func() T) T { return choices[a.IntN(len(choices))]() }

func some[T any](a *author, most int, one func() T) []T {
	all := make([]T, 1+a.IntN(most))
	for i := range all {
		all[i] = one()
	}
	return all
}

func (a *author) oneOf(texts ...string) string { return texts[a.IntN(len(texts))] }

func (a *author) newRow() string {
	a.rows++
	return inserting(fmt.Sprint("r", a.rows))
}

func (a *author) sql() string {
	earlier := fmt.Sprint("'r", a.rows-a.IntN(8), "'")
	switch n := a.IntN(20); {
	case n == 0:
		return a.oneOf(nullRow, "INSERT INTO missing VALUES (1)", "INSRT INTO t VALUES (1)", a.newRow()+", (NULL)")
	case n < 6:
		return a.oneOf(allOfT, "UPDATE t SET v = v || '+' WHERE v = "+earlier, "DELETE FROM t WHERE v = "+earlier+" RETURNING v")
	}
	return a.newRow()
}

func (a *author) call() op {
	return pick(a,
		func() op { return statement(a.sql()) }, func() op { return statement(a.sql()) },
		func() op { return batch(some(a, 4, a.sql)...) }, func() op { return script(some(a, 3, a.sql)...) })
}

// inside returns a part of a transaction.
func (a *author) inside() []op {
	switch a.IntN(14) {
	case 0:
		return []op{statement("SAVEPOINT s"), try(a.call()), statement(a.oneOf("ROLLBACK TO s", "RELEASE s", "rollback transaction to savepoint s"))}
	case 1:
		return []op{try(statement(a.oneOf("ROLLBACK SAVEPOINT s", "ROLLBACK s", "COMMIT s", "END TRANSACTION s s", "BEGIN", "ROLLBACK TO missing")))}
	case 2:
		return []op{pick(a, func() op { return fail }, func() op { return try(statement("INSERT OR ROLLBACK INTO t VALUES (NULL)")) })}
	case 3:
		return []op{try(statement("INSERT OR FAIL" + a.newRow()[len("INSERT"):] + ", (NULL)"))}
	case 4, 5, 6:
		return []op{try(a.call())}
	}
	return []op{a.call()}
}

func (a *author) transaction() op {
	return op{Kind: a.oneOf("tx", "tx", "transact"), Do: slices.Concat(some(a, 3, a.inside)...)}
}

// work is a part of that of retry or once. What runs together only inserts, so its order does not matter.
func (a *author) work() op {
	posting := func() op { return plainTx(statement(a.newRow()), statement(a.newRow())) }
	return pick(a, a.transaction, a.transaction, posting,
		func() op { return try(a.transaction()) }, func() op { return together(posting(), posting()) },
		func() op { return plainTx(statement(allOfT)) })
}

func (a *author) top() op {
	switch n := a.IntN(12); {
	case n < 3:
		return a.call()
	case n < 5:
		return a.transaction()
	case n < 7:
		return retry(some(a, 3, func() op { return pick(a, a.work, a.work, a.call) })...)
	case n == 7:
		set := "PRAGMA recursive_triggers = " + a.oneOf("ON", "OFF")
		return pick(a, func() op { return statement(set) }, func() op { return batch(a.newRow(), set) },
			func() op { return statement("PRAGMA recursive_triggers") }, func() op { return statement("PRAGMA recursive_triggers") })
	case n < 10 || len(a.named) == 0:
		a.named = append(a.named, once(fmt.Sprint("k", len(a.named)), some(a, 2, a.work)...))
		return a.named[len(a.named)-1]
	}
	return a.named[a.IntN(len(a.named))]
}

// A judge keeps the file as the client's word says that the database must be.
type judge struct {
	*stage
	keys       map[string]string // how the run has ended that has changed something under each
	mayBeSpent map[string]bool   // also by work that has left the table as it was
	counts     map[string]int
	context    string
}

func (j *judge) fail(format string, args ...any) {
	j.Helper()
	j.Fatalf("%s\n%s", fmt.Sprintf(format, args...), j.context)
}

func (j *judge) tryOnFile(sql string) *ending { return j.run(op{Kind: "file", Text: sql}) }

func (j *judge) onFile(sql string) []string {
	e := j.tryOnFile(sql)
	if e.Outcome != succeeded {
		j.fail("on a file %s fails: %s", sql, e.Message)
	}
	return e.Rows
}

func (j *judge) check(o op) {
	before := j.stored()
	e := j.run(o)
	j.counts[e.Outcome]++
	j.context = show(o) + "\n" + show(e)
	j.replay(o, e, false)
	stored := j.stored()
	if want := j.onFile(allOfT)[0]; stored != want {
		j.fail("the table has %q, and the file %q", stored, want)
	}
	changed := stored != before
	if changed && (e.Outcome == notApplied || e.Outcome == doneBefore) {
		j.fail("it is %s, and has changed %q into %q", e.Outcome, before, stored)
	}
	if o.Kind == "once" {
		j.checkKey(o.Text, e, changed)
	}
	wasLost := func(inner *ending) bool { return strings.Contains(inner.Message, "the transaction is lost") }
	if hasOnePart := len(o.Do) == 1; o.Kind == "retry" && hasOnePart && e.Outcome == succeeded && e.has(wasLost) {
		j.fail("it has succeeded, though its transaction was lost")
	}
}

// has looks at the endings within one.
func (e *ending) has(is func(*ending) bool) bool {
	return slices.ContainsFunc(e.Inner, func(inner *ending) bool { return is(inner) || inner.has(is) })
}

func (j *judge) checkKey(key string, e *ending, changed bool) {
	earlier, wasSpent := j.keys[key]
	switch {
	case changed && wasSpent:
		j.fail("it has been applied twice")
	case e.Outcome == doneBefore && earlier == "halved":
		j.fail("it is called done, though a write of it was refused")
	case e.Outcome == doneBefore && !wasSpent && !j.mayBeSpent[key]:
		j.fail("it is called done, and has never committed")
	case changed && e.has(func(inner *ending) bool { return strings.Contains(inner.Message, "this is a second") }):
		j.keys[key] = "halved"
	case changed:
		j.keys[key] = "whole"
	}
	j.mayBeSpent[key] = j.mayBeSpent[key] || e.Outcome != notApplied
}

// replay does to the file what the client says that it has done.
func (j *judge) replay(o op, e *ending, inTransaction bool) {
	switch o.Kind {
	case "statement", "script", "batch":
		j.replayCall(o, e, inTransaction)
	case "tx", "transact":
		if e.Outcome == succeeded {
			j.onFile("BEGIN")
			j.replayInner(o, e, true)
			j.onFile("COMMIT")
		}
	default:
		j.replayInner(o, e, inTransaction)
	}
}

func (j *judge) replayInner(o op, e *ending, inTransaction bool) {
	for i, inner := range e.Inner {
		j.replay(o.Do[i], inner, inTransaction)
	}
}

func (j *judge) replayCall(o op, e *ending, inTransaction bool) {
	texts := o.List
	if o.Kind == "statement" {
		texts = []string{o.Text}
	}
	switch e.Outcome {
	case notApplied:
	case succeeded:
		for _, sql := range texts {
			if rows := j.onFile(sql); o.Kind == "statement" && !slices.Equal(rows, e.Rows) {
				j.fail("%s gives %q, and on a file %q", sql, e.Rows, rows)
			}
		}
	case partly:
		isWhole := !slices.ContainsFunc(texts, func(sql string) bool { return j.tryOnFile(sql).Outcome != succeeded })
		if isWhole || o.Kind == "batch" && !inTransaction {
			j.fail("%q cannot be partly applied", texts)
		}
	default:
		j.fail("%q has the outcome %q, though each call gets its answer in the end", texts, e.Outcome)
	}
}
