package independent

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
)

// check holds a record against the rows that each ledger had in the end. It returns a line for
// each violation, which starts with the rule that was broken.
func check(calls []call, ledgers map[string][]row) (violations []string) {
	byDB := map[string][]call{}
	for _, c := range calls {
		byDB[c.DB] = append(byDB[c.DB], c)
		if c.Kind == "unlike" {
			violations = append(violations, "sqlite: "+c.Flaw)
		} else if flaw := cmp.Or(c.Flaw, unexpected(c)); flaw != "" {
			violations = append(violations, fmt.Sprintf("protocol: %s: %s", describe(c), flaw))
		}
	}
	violations = append(violations, checkIsolated(calls)...)
	violations = append(violations, checkFrozen(calls)...)
	violations = append(violations, checkDiffering(calls)...)
	violations = append(violations, checkRolling(calls, ledgers)...)
	for name, calls := range byDB {
		if strings.HasPrefix(name, namePrefix) {
			violations = append(violations, checkName(name, calls)...)
		} else if rows, isLedger := ledgers[name]; isLedger {
			violations = append(violations, checkLedger(name, calls, rows)...)
		}
	}
	slices.Sort(violations)
	return violations
}

// checkIsolated objects to a read or write that succeeded at a node that could reach no other.
// Either the node answered without a majority, or the relays leak.
func checkIsolated(calls []call) (violations []string) {
	for _, cut := range calls {
		if cut.Kind != "isolated" {
			continue
		}
		for _, c := range calls {
			if c.Node == cut.Node && c.Start > cut.Start && c.End < cut.End &&
				c.Outcome == ok && (c.Saw != nil || c.Write != 0) {
				violations = append(violations, "alone: "+describe(c))
			}
		}
	}
	return violations
}

// checkFrozen objects to a write that was acknowledged while at most one disk could store it.
func checkFrozen(calls []call) (violations []string) {
	for _, frozen := range ofKind(calls, "frozen") {
		for _, c := range calls {
			if c.Start > frozen.Start && c.End < frozen.End && c.Outcome == ok && c.Write != 0 &&
				!c.Never && c.Kind != "keyed" { // which an earlier attempt may have stored
				violations = append(violations, "frozen: "+describe(c))
			}
		}
	}
	return violations
}

func ofKind(calls []call, kind string) (found []call) {
	for _, c := range calls {
		if c.Kind == kind {
			found = append(found, c)
		}
	}
	return found
}

// checkDiffering objects to replicas that had different hashes at one index, though nobody had
// damaged them. A later rebuild would hide that from the comparison of the files.
func checkDiffering(calls []call) (violations []string) {
	damages := ofKind(calls, "damaged")
	for _, c := range ofKind(calls, "differ") {
		if !slices.ContainsFunc(damages,
			func(d call) bool { return d.Start < c.End && c.Start < d.End }) {
			violations = append(violations, "diverged: "+describe(c))
		}
	}
	return violations
}

// checkRolling objects to a call that a node accepted and left unknown during a rolling restart.
// A connection may break only under a call that was not run.
func checkRolling(calls []call, ledgers map[string][]row) (violations []string) {
	for _, rolling := range ofKind(calls, "rolling") {
		for _, c := range calls {
			if c.Start < rolling.Start || c.End > rolling.End || c.Outcome != unknown || c.GaveUp {
				continue
			}
			ran := c.Write != 0 && c.Kind != "keyed" && // whose rows may be another attempt's
				slices.ContainsFunc(ledgers[c.DB], func(r row) bool { return r.Write == c.Write })
			if ran || c.Code == "OUTCOME_UNKNOWN" {
				violations = append(violations, "rolling: "+describe(c))
			}
		}
	}
	return violations
}

func describe(c call) string {
	return fmt.Sprintf("%s %s (write %d) at %s, %d-%d ns, %s %s",
		c.DB, c.Kind, c.Write, c.Node, c.Start, c.End, c.Outcome, c.Code)
}

// unexpected objects to an answer that the documents do not allow for this kind of call.
func unexpected(c call) string {
	allowed := []string{"", "NOT_APPLIED", "OUTCOME_UNKNOWN", "BROKEN", "UNSENT"}
	switch c.Kind {
	case "admin", "straggler":
		return ""
	case "trespass":
		if c.Outcome == ok {
			return "a token was accepted that should not be"
		}
		return ""
	case "mismatch":
		allowed[0] = "IDEMPOTENCY_MISMATCH" // in place of success
	case "claim":
		allowed = append(allowed, "SQLITE_CONSTRAINT", "SQLITE_CONSTRAINT_UNIQUE")
	case "verdict":
		if c.Verdict == "committed" {
			return ""
		}
	case "create":
		allowed = append(allowed, "ALREADY_EXISTS")
	case "delete", "swap", "look":
		allowed = append(allowed, "NOT_FOUND")
	}
	if !slices.Contains(allowed, c.Code) {
		return "an answer that this call must not get"
	}
	return ""
}

// A point places a call in its ledger: it took effect when there were at most `before` rows, and
// once it had ended there were at least `after`.
type point struct {
	call
	before, after int64
}

type ledgerCheck struct {
	name       string
	rows       []row
	heads      []head          // after each number of rows
	writes     map[int64][]row // by id
	claims     map[int64]int64 // the row that holds each
	points     []point
	violations []string
}

func (k *ledgerCheck) fail(rule, format string, args ...any) {
	k.violations = append(k.violations, rule+": "+k.name+": "+fmt.Sprintf(format, args...))
}

// checkLedger decides linearizability exactly and without a search, since the rows give the order.
func checkLedger(name string, calls []call, rows []row) []string {
	k := &ledgerCheck{name: name, rows: rows, heads: []head{{}},
		writes: map[int64][]row{}, claims: map[int64]int64{}}
	for i, r := range rows {
		if r.Seq != int64(i+1) {
			k.fail("lost", "row %d is missing", i+1)
			return k.violations
		}
		k.heads = append(k.heads, k.heads[i].after(r))
		k.writes[r.Write] = append(k.writes[r.Write], r)
		k.claims[r.Claim] = r.Seq
	}
	attempts := map[int64][]call{}
	for _, c := range calls {
		if c.Write != 0 {
			attempts[c.Write] = append(attempts[c.Write], c)
		}
		if c.Saw != nil {
			k.read(c)
		}
		if c.Verdict != "" && (c.Verdict == "committed") != (k.writes[c.About] != nil) {
			k.fail("verdict", "%s said that write %d was %s", describe(c), c.About, c.Verdict)
		}
		if c.Claim != 0 && strings.HasPrefix(c.Code, "SQLITE_CONSTRAINT") {
			k.conflict(c)
		}
	}
	for id, rows := range k.writes {
		if attempts[id] == nil {
			k.fail("invented", "write %d is at row %d, but nobody committed it", id, rows[0].Seq)
		}
	}
	for id, attempts := range attempts {
		k.write(attempts, k.writes[id])
	}
	k.order()
	return k.violations
}

func (k *ledgerCheck) read(c call) {
	n := c.Saw.Count
	switch {
	case n < 0 || n >= int64(len(k.heads)) || k.heads[n] != *c.Saw:
		k.fail("dirty", "%s saw %+v, a state that did not last", describe(c), *c.Saw)
	case n < int64(len(k.rows)) && k.rows[n].Part != 0:
		k.fail("torn", "%s saw part of write %d", describe(c), k.rows[n].Write)
	default:
		k.points = append(k.points, point{c, n, n})
	}
}

func (k *ledgerCheck) conflict(c call) {
	if seq, held := k.claims[c.Claim]; held {
		k.points = append(k.points, point{c, math.MaxInt64, seq})
	} else {
		k.fail("dirty", "%s conflicted with a row that did not last", describe(c))
	}
}

// write checks all the attempts at one write against the rows that bear its id.
func (k *ledgerCheck) write(attempts []call, rows []row) {
	c := attempts[0]
	// The write took effect after the first attempt that may have done it, and before any success.
	span := c
	span.Start, span.End = math.MaxInt64, math.MaxInt64
	for _, a := range attempts {
		if a.Outcome != refused {
			span.Start = min(span.Start, a.Start)
		}
		if a.Outcome == ok && !a.Never {
			span.End, span.Outcome, span.Code = min(span.End, a.End), ok, ""
			same := func(a, b row) bool { return a.Seq == b.Seq && a.Noise == b.Noise }
			if len(rows) == 0 {
				k.fail("lost", "%s is not there", describe(a))
			} else if !slices.EqualFunc(a.Rows, rows, same) {
				k.fail("result", "%s returned %v, but the rows are %v", describe(a), a.Rows, rows)
			}
		}
	}
	if len(rows) == 0 {
		return
	}
	first, last := rows[0].Seq, rows[len(rows)-1].Seq
	switch {
	case c.Never || span.Start == math.MaxInt64:
		k.fail("refused", "%s is at row %d", describe(c), first)
	case len(rows) > c.Parts:
		k.fail("twice", "%s is at rows %v", describe(c), rows)
	case len(rows) < c.Parts || last-first+1 != int64(c.Parts):
		k.fail("torn", "%s is at rows %v", describe(c), rows)
	case c.Follows != nil && *c.Follows != k.heads[first-1]:
		k.fail("isolation", "%s read %+v, but wrote row %d", describe(c), *c.Follows, first)
	default:
		k.points = append(k.points, point{span, first - 1, last})
	}
}

// order requires each call to come after all those that ended before it started.
func (k *ledgerCheck) order() {
	sorted := func(key func(point) time.Duration) []point {
		return slices.SortedFunc(slices.Values(k.points),
			func(a, b point) int { return cmp.Compare(key(a), key(b)) })
	}
	ended := sorted(func(p point) time.Duration { return p.End })
	var furthest point
	for _, p := range sorted(func(p point) time.Duration { return p.Start }) {
		for ; len(ended) > 0 && ended[0].End < p.Start; ended = ended[1:] {
			if ended[0].after > furthest.after {
				furthest = ended[0]
			}
		}
		if p.before < furthest.after {
			k.fail("order", "%s came after row %d, but %s had reached row %d",
				describe(p.call), p.before, describe(furthest.call), furthest.after)
		}
	}
}
