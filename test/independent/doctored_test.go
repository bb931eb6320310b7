package independent

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// evidence is the part of a real, clean run that concerns one database.
type evidence struct {
	t     *testing.T
	calls []call
	rows  []row
}

// last finds the latest successful call of a kind.
func (e *evidence) last(kind string) *call {
	for i := len(e.calls) - 1; i >= 0; i-- {
		if c := &e.calls[i]; c.Kind == kind && c.Outcome == ok {
			return c
		}
	}
	e.t.Fatalf("the run has no successful %s call", kind)
	return nil
}

func (e *evidence) headAt(count int64) *head {
	var h head
	for _, r := range e.rows[:count] {
		h = h.after(r)
	}
	return &h
}

func (e *evidence) addRow(write, part int64) {
	e.rows = append(e.rows, row{Seq: int64(len(e.rows) + 1), Write: write, Part: part})
}

var forgeries = []struct {
	name, rule string
	forge      func(*evidence)
}{
	{"acknowledged write lost", "lost", func(e *evidence) {
		e.rows = e.rows[:e.last("batch").Rows[0].Seq-1]
	}},
	{"refused write applied", "refused", func(e *evidence) {
		c := e.last("batch")
		c.Outcome, c.Code = refused, "NOT_APPLIED"
	}},
	{"committed transaction said to be lost", "verdict", func(e *evidence) {
		e.calls = append(e.calls, call{DB: e.calls[0].DB, Kind: "verdict", Outcome: ok,
			About: e.last("batch").Write, Verdict: "lost"})
	}},
	{"straggler committed", "refused", func(e *evidence) { e.last("statement").Never = true }},
	{"keyed write applied twice", "twice", func(e *evidence) {
		e.addRow(e.last("keyed").Write, 0)
		e.addRow(e.last("keyed").Write, 1)
	}},
	{"repeat with another result", "result", func(e *evidence) {
		c := *e.last("keyed")
		c.Rows = []row{c.Rows[0], {Seq: c.Rows[1].Seq, Noise: -1}}
		e.calls = append(e.calls, c)
	}},
	{"unknown write half applied", "torn", func(e *evidence) {
		e.calls = append(e.calls, call{DB: e.calls[0].DB, Outcome: unknown, Write: -1, Parts: 2})
		e.addRow(-1, 0)
	}},
	{"rolled-back write applied", "invented", func(e *evidence) { e.addRow(-1, 0) }},
	{"stale read", "order", func(e *evidence) {
		e.last("read").Saw = e.headAt(e.last("batch").Rows[0].Seq - 1)
	}},
	{"read of the future", "order", func(e *evidence) {
		c := e.last("read")
		c.Start, c.End = 0, 1
	}},
	{"writes reordered", "order", func(e *evidence) {
		c := e.last("batch")
		c.Start, c.End = 0, 1
	}},
	{"read of half a batch", "torn", func(e *evidence) {
		e.last("read").Saw = e.headAt(e.last("batch").Rows[0].Seq)
	}},
	{"read of a lost state", "dirty", func(e *evidence) { e.last("read").Saw = &head{1, -1, 1} }},
	{"conflict with a lost row", "dirty", func(e *evidence) {
		e.calls = append(e.calls, call{DB: e.calls[0].DB, Kind: "claim", Outcome: refused,
			Code: "SQLITE_CONSTRAINT", Write: -1, Claim: -1})
	}},
	{"transaction overtaken", "isolation", func(e *evidence) { e.last("batch").Follows = &head{} }},
	{"answer without a majority", "alone", func(e *evidence) {
		c := *e.last("read")
		e.calls = append(e.calls,
			call{Kind: "isolated", Node: c.Node, Start: c.Start - 1, End: c.End + 1})
	}},
	{"acknowledged before a disk had it", "frozen", func(e *evidence) {
		c := e.last("batch")
		e.calls = append(e.calls, call{Kind: "frozen", Start: c.Start - 1, End: c.End + 1})
	}},
	{"replicas differed for a while", "diverged", func(e *evidence) {
		e.calls = append(e.calls, call{Kind: "differ", Outcome: ok})
	}},
	{"unanswered in a rolling restart", "rolling", func(e *evidence) {
		c := e.last("batch")
		c.Outcome, c.Code = unknown, "BROKEN"
		e.calls = append(e.calls, call{Kind: "rolling", Start: c.Start, End: c.End})
	}},
	{"false 404", "protocol", func(e *evidence) { e.last("read").Code = "NOT_FOUND" }},
	{"bad token accepted", "protocol", func(e *evidence) { e.last("read").Kind = "trespass" }},
}

// checkDoctored tells one lie at a time in the record of a clean run, and expects each caught.
func checkDoctored(t *testing.T, calls []call, ledgers map[string][]row,
	files map[string][]string) {
	const db = ledgerPrefix + "0"
	calls = slices.DeleteFunc(slices.Clone(calls), func(c call) bool { return c.DB != db })
	for _, f := range forgeries {
		e := &evidence{t, slices.Clone(calls), slices.Clone(ledgers[db])}
		f.forge(e)
		expectCaught(t, f.name, f.rule, check(e.calls, map[string][]row{db: e.rows}))
	}

	content, err := os.ReadFile(files[db][0])
	if err != nil {
		t.Fatal(err)
	}
	content[len(content)-1] ^= 1
	flipped := filepath.Join(t.TempDir(), "flipped")
	if err := os.WriteFile(flipped, content, 0o644); err != nil {
		t.Fatal(err)
	}
	listed, two := map[string]bool{db: true}, files[db][:2:2]
	expectCaught(t, "one bit differs", "replicas",
		checkFiles(listed, map[string][]string{db: append(two, flipped)}))
	expectCaught(t, "replica missing", "replicas", checkFiles(listed, map[string][]string{db: two}))
	expectCaught(t, "deleted file stays", "leftover", checkFiles(nil, map[string][]string{db: two}))
}

func TestDoctoredNames(t *testing.T) {
	create := func(mark string, o outcome) call {
		return call{Kind: "create", Put: mark, Outcome: o}
	}
	look := func(mark string) call { return call{Kind: "look", Got: mark, Outcome: ok} }
	missing := call{Kind: "look", Outcome: refused, Code: "NOT_FOUND"}
	taken := call{Kind: "create", Outcome: refused, Code: "ALREADY_EXISTS"}
	deleted := call{Kind: "delete", Outcome: ok}
	swap := call{Kind: "swap", Put: "b", Got: "a", Outcome: ok}
	inTurn := func(calls ...call) []string {
		for i := 1; i < len(calls); i++ {
			calls[i].Start = calls[i-1].End + 1
			calls[i].End = calls[i].Start + 1
		}
		return checkName("name", calls)
	}
	v := inTurn(create("a", unknown), missing, taken, swap, look("b"), deleted, missing)
	if v != nil {
		t.Errorf("an honest history was rejected: %v", v)
	}
	for name, calls := range map[string][]call{
		"false 404":            {create("a", ok), missing},
		"false 409":            {create("a", ok), deleted, taken},
		"created twice":        {create("a", ok), create("b", ok)},
		"deleted twice":        {create("a", ok), deleted, deleted},
		"refused but created":  {create("a", refused), look("a")},
		"old replica returned": {create("a", ok), deleted, create("b", ok), look("a")},
		"write lost":           {create("a", ok), swap, look("a")},
	} {
		expectCaught(t, name, "names", inTurn(calls...))
	}
}

func expectCaught(t *testing.T, lie, rule string, violations []string) {
	t.Helper()
	if !slices.ContainsFunc(violations,
		func(v string) bool { return strings.HasPrefix(v, rule+":") }) {
		t.Errorf("%s: not caught by the rule %q", lie, rule)
	}
}
