package independent

import (
	"fmt"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

func (r *rush) String() string {
	var postings, reads [6]int
	for _, f := range r.firms {
		for _, n := range f.notes {
			if n.posting == 0 {
				reads[n.code]++
			} else {
				postings[n.code]++
			}
		}
	}
	offered := int(r.lastID.Load())
	return fmt.Sprintf("%d postings offered in %v; by the codes %q, their calls were %v, reads %v",
		offered, time.Duration(offered/max(1,
			*postingRate))*time.Second, noteCodes, postings, reads)
}

// audit holds each firm's notes against one of its files, by the same rules as a ledger's calls.
func (r *rush) audit(files map[string][]string) (violations []string) {
	var spells []call
	for _, kind := range []string{"isolated", "frozen", "rolling"} {
		spells = append(spells, ofKind(r.rec.calls, kind)...)
	}
	var mu sync.Mutex
	var all errgroup.Group
	all.SetLimit(runtime.GOMAXPROCS(0))
	for _, f := range r.firms {
		all.Go(func() error {
			found := f.check(f.notes, f.entries(files), spells)
			mu.Lock()
			defer mu.Unlock()
			violations = append(violations, found...)
			return nil
		})
	}
	all.Wait()
	return violations
}

// entries lists what a firm's file has gained, with the stock sqlite3 program.
func (f *firm) entries(files map[string][]string) []string {
	if len(files[f.name]) == 0 {
		return []string{"no file"}
	}
	out, _ := query(files[f.name][0], fmt.Sprintf(`
		SELECT posted_at, id, ref, memo,
			(SELECT group_concat(account_id || ' ' || amount, ' ')
				FROM lines WHERE entry_id = entries.id)
		FROM entries WHERE id > %[1]d ORDER BY id;
		SELECT 'lost earlier entries'
			WHERE (SELECT count(*) FROM entries WHERE id <= %[1]d) != %[1]d`,
		f.seeded))
	return strings.FieldsFunc(out, func(r rune) bool { return r == '\n' })
}

func (f *firm) check(notes []note, entries []string, spells []call) (violations []string) {
	reads := map[int64][]note{} // by the number of new entries that they saw
	calls := append(make([]call, 0, len(notes)+len(spells)), spells...)
	for _, n := range notes {
		if n.posting != 0 {
			calls = append(calls, f.call(n))
		} else if seen := int64(n.entry) - f.seeded; n.outcome() == ok {
			reads[seen] = append(reads[seen], n)
		}
	}

	var rows []row
	var now head
	var balances [accounts + 1]int64
	place := func() {
		for _, n := range reads[now.Count] {
			c := f.call(n)
			if c.Saw = new(now); n.balance != balances[n.account] {
				violations = append(violations, fmt.Sprintf("balance: %s read %d, not %d",
					describe(c), n.balance, balances[n.account]))
			}
			calls = append(calls, c)
		}
		delete(reads, now.Count)
	}
	place()
	for _, entry := range entries {
		first, _, _ := strings.Cut(entry, "|")
		id, _ := strconv.ParseInt(first, 10, 64)
		p, r := postingOf(id), row{Seq: now.Count + 1, Write: id}
		if entry != fmt.Sprintf("%d|%d|%s|Month-end invoice %d|%d %d %d %d",
			id, f.seeded+r.Seq, p.ref, id, p.debit, p.amount, p.credit, -p.amount) {
			return append(violations,
				fmt.Sprintf("posting: %s has %q as new entry %d", f.name, entry, r.Seq))
		}
		balances[p.debit] += p.amount
		balances[p.credit] -= p.amount
		rows, now = append(rows, r), now.after(r)
		place()
	}
	for _, unplaced := range reads {
		violations = append(violations, "dirty: "+describe(f.call(unplaced[0]))+" saw a lost entry")
	}
	return slices.Concat(violations, checkIsolated(calls), checkFrozen(calls),
		checkRolling(calls, map[string][]row{f.name: rows}), checkLedger(f.name, calls, rows))
}

func (f *firm) call(n note) call {
	c := call{DB: f.name, Kind: "read", Node: "n" + strconv.Itoa(int(n.node)), Start: n.start,
		End: n.end, Outcome: n.outcome(), Code: noteCodes[n.code], Write: int64(n.posting)}
	c.GaveUp = c.Code == "timeout"
	if n.posting != 0 {
		c.Kind, c.Parts = []string{"posting", "keyed"}[n.posting%2], 1
		c.Rows = []row{{Seq: int64(n.entry) - f.seeded}}
	}
	return c
}

// checkDoctoredFirm tells one lie at a time about a firm of a clean run, and expects each caught.
func checkDoctoredFirm(t *testing.T, f *firm, files map[string][]string) {
	entries := f.entries(files)
	last := func(wanted func(note) bool) int {
		for i, n := range slices.Backward(f.notes) {
			if n.outcome() == ok && wanted(n) {
				return i
			}
		}
		t.Fatal("the run has no such call")
		return 0
	}
	write := last(func(n note) bool { return n.posting != 0 && n.posting%2 == 0 })
	read := last(func(n note) bool { return n.posting == 0 })
	at := int64(f.notes[write].entry) - f.seeded - 1
	for _, lie := range []struct {
		name, rule string
		tell       func(notes []note, entries *[]string)
	}{
		{"posting lost", "lost", func(_ []note, e *[]string) { *e = (*e)[:at] }},
		{"wrong amount", "posting", func(_ []note, e *[]string) { (*e)[at] += "0" }},
		{"refused posting applied", "refused", func(n []note, _ *[]string) { n[write].code = 1 }},
		{"wrong id returned", "result", func(n []note, _ *[]string) { n[write].entry++ }},
		{"postings reordered", "order", func(n []note, _ *[]string) {
			n[write].start, n[write].end = 0, 1
		}},
		{"wrong balance", "balance", func(n []note, _ *[]string) { n[read].balance++ }},
		{"stale balance", "order", func(n []note, _ *[]string) {
			n[read].entry, n[read].balance = int32(f.seeded), 0
		}},
		{"balance of a lost state", "dirty", func(n []note, _ *[]string) {
			n[read].entry = 1 << 30
		}},
	} {
		notes, entries := slices.Clone(f.notes), slices.Clone(entries)
		lie.tell(notes, &entries)
		expectCaught(t, lie.name, lie.rule, f.check(notes, entries, nil))
	}
}
