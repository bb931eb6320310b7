package main

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"sort"
	"strings"
)

// An Op is one line of the record. Times are nanoseconds on one clock.
type Op struct {
	ID       int64
	Kind     string
	DB       string `json:",omitempty"`
	T0, T1   int64
	Calls    []Call   `json:",omitempty"`
	Parts    []int    `json:",omitempty"` // the rows that it tried to add
	Next     int64    `json:",omitempty"`
	Target   int64    `json:",omitempty"` // the operation that it cancelled
	Told     []Told   `json:",omitempty"` // what it was told of their fate
	Answers  []string `json:",omitempty"` // the final answers to its key
	Saw      []Seen   `json:",omitempty"`
	Snapshot bool     `json:",omitempty"` // all that it saw must be one state
	RowIDs   []int64  `json:",omitempty"` // that it was told of its last row
	Wins     int      `json:",omitempty"` // the callers of once that were told that they had committed
	Actor    string   `json:",omitempty"` // the subject of its token
	Commits  []Commit `json:",omitempty"`
	Complete bool     `json:",omitempty"` // the feed had no more
	State    int64    `json:",omitempty"` // of a name
	Log      []int64  `json:",omitempty"` // a ledger's rows, as 16*op+part
	Promise  string   `json:",omitempty"`
	What     string   `json:",omitempty"`
	Got      string   `json:",omitempty"`
	Want     []string `json:",omitempty"`
}

type Call struct {
	Node, How string
	T0, T1    int64
	Got       []string
	Code, Msg string `json:",omitempty"` // of its first error
}

type Told struct {
	Promise, Fate string
	T             int64
}

type Seen struct {
	T0, T1, Seq, H int64
	Own            int     `json:",omitempty"`
	AtLeast        bool    `json:",omitempty"`
	Report         []int64 `json:",omitempty"`
}

type Violation struct {
	Promise, Text string
	Op            *Op
}

// A state is what a ledger holds after some row.
type state struct{ seq, h, weight, bulk int64 }

func (s state) after(row int64) state {
	s.seq, s.h, s.weight = s.seq+1, (s.h*48271+row)%2147483647, s.weight+(row/16*7+row%16)%2000+1
	if row%16 == bulkPart {
		s.bulk = row / 16
	}
	return s
}

// A floor says how far a database was known to have got by each moment.
type floor []struct{ t, at, op int64 }

func (f *floor) add(t, at, op int64) { *f = append(*f, struct{ t, at, op int64 }{t, at, op}) }

func (f floor) seal() {
	sort.Slice(f, func(i, j int) bool { return f[i].t < f[j].t })
	for i := 1; i < len(f); i++ {
		if f[i].at <= f[i-1].at {
			f[i].at, f[i].op = f[i-1].at, f[i-1].op
		}
	}
}

func (f floor) before(t int64) (at, op int64) {
	if i := sort.Search(len(f), func(i int) bool { return f[i].t >= t }); i > 0 {
		return f[i-1].at, f[i-1].op
	}
	return 0, 0
}

// judge reads nothing but the record.
func judge(ops []*Op) (found []Violation) {
	bad := func(promise string, o *Op, f string, a ...any) {
		if o.Kind == "blind" {
			promise = "D112"
		}
		found = append(found, Violation{promise, fmt.Sprintf(f, a...), o})
	}
	byDB, suspensions := map[string][]*Op{}, map[string][]*Op{}
	var x excuses
	for _, o := range ops {
		if o.Kind == "suspension" {
			suspensions[o.DB] = append(suspensions[o.DB], o)
		} else if o.Kind == "rescue" {
			x.rescues = append(x.rescues, o)
		} else if o.Kind == "fault" && strings.HasPrefix(o.What, "full") {
			x.full = true
		}
	}
	// A request to suspend that was in doubt may take effect at any later time.
	maybeSuspended := func(db string, c Call) bool {
		return slices.ContainsFunc(suspensions[db], func(s *Op) bool {
			inDoubt := slices.ContainsFunc(s.Calls, func(c Call) bool {
				return c.How == "POST /v1/databases/"+db+"/suspend" && fate(c.Code) == "unknown" && c.Code != ""
			})
			return s.T0 < c.T1 && (c.T0 < s.T1 || inDoubt)
		})
	}
	for _, o := range ops {
		if o.Kind == "expect" {
			if !slices.Contains(o.Want, o.Got) {
				bad(o.Promise, o, "%s: got %q, want %q", o.What, o.Got, o.Want)
			}
			continue
		}
		byDB[o.DB] = append(byDB[o.DB], o)
		if (o.Kind == "mirror" || o.Kind == "webhook") && !consumed(o.DB) {
			bad("F6", o, "a consumer got a database outside its token's pattern")
		}
		for _, c := range o.Calls {
			ledger := strings.HasPrefix(o.DB, "ledger")
			switch {
			case strings.Contains(c.Code+c.Msg, "DATABASE_SUSPENDED"):
				if !maybeSuspended(o.DB, c) {
					bad("D160", o, "called suspended while it was not: %s", c.Msg)
				}
			case o.Kind == "trespass" && slices.Contains(strings.Fields("HTTP401 HTTP403 UNAUTHORIZED FORBIDDEN SQLITE_AUTH SQLITE_READONLY"), c.Code):
			case x.rescued(o.DB, o.T0, c.T1) > 0 && strings.Contains(c.Msg, "the baton was not issued for this database"): // a rescue ends streams
			case isOurs(o.Kind) && c.Code == "IDEMPOTENCY_MISMATCH" && len(o.Calls) > 1: // under another token
			case ledger && o.Kind != "cancel" && (c.Code == "HTTP404" || c.Code == "NOT_FOUND"):
				bad("D61", o, "404 for a database that exists")
			case ledger && (c.Code == "HTTP401" || c.Code == "UNAUTHORIZED"):
				bad("D101", o, "a good token was refused: %s", c.Msg)
			case o.Kind == "patient" && c.T1-c.T0 > 69e9:
				bad("B16", o, "a call at %s (%s) had no answer for 70 s", c.Node, c.How)
			case c.Code == "SQLITE_BUSY":
				bad("D21", o, "%s", c.Msg)
			case o.Kind == "report-write" && !strings.HasSuffix(c.How, "ws") && strings.Contains(c.Msg, "transaction has ended"):
				bad("W1", o, "%s", c.Msg)
			case strings.HasPrefix(c.Code, "SQLITE_CONSTRAINT") && (o.Kind == "maybe" || o.Kind == "next"):
			case o.Kind == "blind" && strings.Contains(c.Msg, "no transaction is active"):
			case c.Code == "SQLITE_INTERRUPT" && strings.Contains(c.Msg, "cancelled"), c.Code == "IDEMPOTENCY_EXPIRED" && (o.Kind == "entry" || c.T1-o.T0 > int64(*keyLifetime)):
			case !slices.Contains(strings.Fields("NOT_APPLIED OUTCOME_UNKNOWN LOST UNSENT TRANSACTION_COMMITTED HTTP401 HTTP404 HTTP409 HTTP503 HTTP504"), c.Code) && c.Code != "":
				bad("D36", o, "an error that nothing calls for: %s %s", c.Code, c.Msg)
			case c.Msg != "" && !strings.HasPrefix(c.Code, "HTTP") && !strings.HasPrefix(c.Msg, c.Code):
				bad("W3", o, "a message does not start with its code: %s", c.Msg)
			}
		}
	}
	for db, ops := range byDB {
		if strings.HasPrefix(db, "ledger") {
			judgeLedger(ops, x, bad)
		} else if strings.HasPrefix(db, "name") {
			judgeName(ops, bad)
		}
	}
	slices.SortStableFunc(found, func(a, b Violation) int { return cmp.Compare(a.Op.T0, b.Op.T0) })
	return found
}

type complaint func(promise string, o *Op, f string, a ...any)

// excuses are the faults after which the documents allow an answer that is otherwise wrong.
type excuses struct {
	rescues []*Op // each names the databases that it gave a new id
	full    bool
}

// rescued counts the rescues between two moments that named a database.
func (x excuses) rescued(db string, t0, t1 int64) (n int) {
	for _, o := range x.rescues {
		if o.T0 < t1 && o.T1 > t0 && slices.Contains(strings.Fields(o.What), db) {
			n++
		}
	}
	return n
}

func judgeLedger(ops []*Op, x excuses, bad complaint) {
	byID := map[int64]*Op{}
	var final *Op
	for _, o := range ops {
		if byID[o.ID] = o; o.Kind == "final" {
			if final != nil && (len(o.Log) < len(final.Log) || !slices.Equal(o.Log[:len(final.Log)], final.Log)) {
				bad("D6", o, "the stopped file lacks rows that the last read had")
			}
			final = o
		}
	}
	if final == nil {
		bad("B16", ops[0], "the ledger could not be read at the end")
		return
	}
	states, rowsOf := []state{{h: 1}}, map[int64][]int64{}
	for i, row := range final.Log {
		states = append(states, states[i].after(row))
		rowsOf[row/16] = append(rowsOf[row/16], int64(i+1))
		if byID[row/16] == nil {
			bad("B5", final, "row %d is of op %d, which was never sent here", i+1, row/16)
		}
	}
	var known floor
	for _, o := range ops {
		rows := rowsOf[o.ID]
		if len(rows) > len(o.Parts) {
			bad("D29", o, "applied more than once, at rows %v", rows)
		} else if len(rows) > 0 {
			whole := len(rows) == len(o.Parts)
			for i, seq := range rows {
				whole = whole && int(final.Log[seq-1]%16) == o.Parts[i] && seq == rows[0]+int64(i)
			}
			if !whole {
				bad("B10", o, "applied in part or in pieces, at rows %v", rows)
			}
			if i := slices.IndexFunc(o.RowIDs, func(id int64) bool { return id != rows[len(rows)-1] }); i >= 0 {
				bad("D26", o, "was told the rowid %d, and is at rows %v", o.RowIDs[i], rows)
			}
			if o.Kind == "transaction" && len(o.Saw) == 0 || (o.Kind == "transaction" || isOurs(o.Kind)) && len(o.Saw) > 0 && o.Saw[0].Seq != rows[0]-1 {
				bad("D13", o, "committed at row %d, which does not follow what it read", rows[0])
			}
		}
		if o.Wins > 1 {
			bad("C4", o, "%d callers of once were told that they had committed", o.Wins)
		}
		if cancelled := rowsOf[o.Target]; len(cancelled) > 0 {
			bad("D156", o, "cancelled op %d (%s), which is at row %d", o.Target, o.What, cancelled[0])
		}
		for _, t := range o.Told {
			if t.Fate == "yes" && len(rows) == 0 {
				bad("B19", o, "an acknowledged write is lost (%s)", t.Promise)
			} else if t.Fate == "no" && len(rows) > 0 {
				bad(t.Promise, o, "was told that it is not applied, but is at row %d", rows[0])
			} else if t.Fate == "yes" {
				known.add(t.T, rows[len(rows)-1], o.ID)
			}
		}
		for _, a := range o.Answers {
			if a != o.Answers[0] {
				bad("D29", o, "two answers to one key")
			}
		}
		for _, s := range o.Saw {
			if s.Own == 0 && s.Seq >= 0 && s.Seq < int64(len(states)) && (s.AtLeast || states[s.Seq].h == s.H) {
				known.add(s.T1, s.Seq, o.ID)
			}
		}
	}
	known.seal()
	judgeFeed(ops, "feed", final.Log, states, byID, known, x, bad)
	judgeFeed(ops, "webhook", final.Log, states, byID, known, x, bad)
	for _, o := range ops {
		rows := rowsOf[o.ID]
		if at, by := known.before(o.T0); len(rows) > 0 && rows[0] <= at {
			bad("B5", o, "is at row %d, though op %d had seen row %d before it was sent", rows[0], by, at)
		}
		if o.Kind == "salvage" {
			if at, by := known.before(o.T0); int64(len(o.Log)) < at || !slices.Equal(o.Log[:at], final.Log[:at]) {
				bad("D48", o, "the salvaged file has %d rows, and lacks some of the %d known to op %d", len(o.Log), at, by)
			}
		}
		if at, _ := known.before(o.T0); o.Kind == "mirrored" && (int64(len(o.Log)) < at || len(o.Log) > len(final.Log) || !slices.Equal(o.Log, final.Log[:len(o.Log)])) {
			bad("F5", o, "the mirror's %d rows are not the ledger's, of which %d were known", len(o.Log), at)
		}
		promise := cmp.Or(map[string]string{"mirror": "F5", "report": "D15", "snapshot": "D14", "transaction": "D12", "export": "D63", "file": "D6", "next": "D11",
			"suspension": "D159", "fork": "D143", "bookmark": "D138", "moment": "D137", "saved": "D136", "lag": "D139", "recovered": "D150"}[o.Kind], "B7")
		for i, s := range o.Saw {
			base := s.Seq - int64(s.Own)
			if base < 0 || base >= int64(len(states)) {
				bad("D10", o, "saw row %d, which is not there in the end", base)
				continue
			}
			want := states[base]
			for _, p := range o.Parts[:s.Own] {
				want = want.after(o.ID*16 + int64(p))
			}
			if !s.AtLeast && s.H != want.h {
				bad("D10", o, "saw another history up to row %d", s.Seq)
			} else if s.Report != nil && !slices.Equal(s.Report, []int64{want.weight, want.seq, want.seq, want.bulk, want.bulk}[:len(s.Report)]) {
				bad(promise, o, "a report is of no single state: %v at %+v", s.Report, want)
			}
			if at, by := known.before(s.T0); base < at && !s.AtLeast {
				bad(promise, o, "a stale read: row %d, though op %d had seen row %d", base, by, at)
			}
			if base > 0 {
				if w := byID[final.Log[base-1]/16]; w != nil && w.T0 > s.T1 {
					bad("D10", o, "saw row %d before it was sent", base)
				} else if w != nil && w != o && w.Kind != "blind" && (w.Kind != "unit" || o.Kind != "mirror") && !s.AtLeast && base != slices.Max(rowsOf[w.ID]) {
					bad("D10", o, "saw a part of op %d", w.ID)
				}
			}
			if first := o.Saw[0].Seq; o.Snapshot && base != first {
				bad(promise, o, "one transaction saw rows %d and %d", first, base)
			} else if len(o.Parts) == 0 && i > 0 && s.Seq < o.Saw[i-1].Seq {
				bad(promise, o, "a call went back from row %d to %d", o.Saw[i-1].Seq, s.Seq)
			}
		}
	}
}

// judgeName gives each look the earliest state that fits it, and checks that this state had begun.
func judgeName(ops []*Op, bad complaint) {
	began := map[int64]int64{gap: 0}
	var events []*Op
	for _, o := range ops {
		if o.Kind == "step" {
			began[o.State] = o.T0
		}
		if o.Kind == "step" || o.Kind == "look" && o.State != 0 {
			events = append(events, o)
		}
	}
	type event struct {
		t   int64
		end bool
		o   *Op
	}
	var line []event
	for _, o := range events {
		line = append(line, event{o.T0, false, o}, event{o.T1, true, o})
	}
	slices.SortStableFunc(line, func(a, b event) int { return cmp.Compare(a.t, b.t) })
	at, by, fits := int64(gap), int64(0), map[*Op]int64{}
	for _, e := range line {
		o := e.o
		if e.end {
			if fits[o] > at {
				at, by = fits[o], o.ID
			}
			continue
		}
		s := o.State
		if s == -1 {
			s = at/1000*1000 + gap
		} else if s == -2 && at%1000 == gap {
			s = at + 1
		} else if s == -2 {
			s = at
		}
		if t, ok := began[s]; o.Kind == "look" && (s < at || !ok || t > o.T1) {
			bad("D61", o, "a name was in state %d (-1 is none, -2 some database), though op %d had found it in state %d", o.State, by, at)
			continue
		}
		fits[o] = s
	}
}

var digits = regexp.MustCompile(`[0-9a-f]{16}|[0-9]+`)

func summarise(ops []*Op) {
	kinds, errors, slowest := map[string]int{}, map[string]int{}, map[string]int64{}
	for _, o := range ops {
		kinds["reads checked"] += len(o.Saw)
		kinds["commits of feeds"] += len(o.Commits)
		for _, c := range o.Commits {
			if c.Event != "" {
				kinds["event "+c.Event]++
			}
		}
		if slices.ContainsFunc(o.Told, func(t Told) bool { return t.Fate == "yes" }) {
			kinds["acknowledged writes"]++
		}
		if o.Kind == "fault" {
			if f := strings.Fields(o.What); len(f) == 2 {
				kinds["fault "+f[0]]++
				kinds["faults"]++
			}
			continue
		}
		k := o.Kind
		if len(o.Parts) > 0 && len(o.Told) > 0 {
			k += " " + o.Told[len(o.Told)-1].Fate
		} else if len(o.Parts) > 0 {
			k += " unknown"
		}
		kinds[k]++
		for _, c := range o.Calls {
			if o.Kind == "patient" && c.T1-c.T0 > 25e9 {
				fmt.Printf("slow: op %d of %s at %s (%s), sent at %.2f s, took %.1f s: %s %.80s\n", o.ID, o.DB, c.Node, c.How, secs(c.T0), secs(c.T1-c.T0), c.Code, c.Msg)
			}
			if c.Code != "" {
				k := fmt.Sprintf("%s %.150s", c.Code, digits.ReplaceAllString(strings.TrimPrefix(c.Msg, c.Code), "N"))
				errors[k]++
				slowest[k] = max(slowest[k], c.T1-c.T0)
			}
		}
	}
	fmt.Println("operations:", kinds)
	var lines []string
	for k, n := range errors {
		lines = append(lines, fmt.Sprintf("  %7d, slowest %4.1f s  %s", n, secs(slowest[k]), k))
	}
	slices.Sort(lines)
	fmt.Println("errors:\n" + strings.Join(lines, "\n"))
}
