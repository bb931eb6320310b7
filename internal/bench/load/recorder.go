package load

import (
	"slices"
	"sync"
	"time"

	"github.com/flotilla-db/flotilla/internal/bench/ledger"
	"github.com/flotilla-db/flotilla/internal/bench/report"
)

// A Recorder files each call under the second in which it was due.
type Recorder struct {
	start    time.Time
	main     Kind // what the rate counts
	inFlight sync.WaitGroup

	mu       sync.Mutex
	seconds  []report.Second
	misses   int64                 // calls of the main kind that failed or took longer than the limit
	excluded map[string]bool       // nodes,
	stranded map[*ledger.Firm]bool // and firms,
	returned time.Time             // until then, unless that is zero
	firms    map[*ledger.Firm]stall
	longest  time.Duration        // of all stalls so far
	reports  map[*ledger.Firm]int // under way
}

func newRecorder(start time.Time, main Kind) *Recorder {
	return &Recorder{
		start: start, main: main, firms: map[*ledger.Firm]stall{}, reports: map[*ledger.Firm]int{},
	}
}

// A stall is a time during which a firm has postings to make and gets none acknowledged.
type stall struct {
	acknowledged time.Time // when the last stall ended
	failing      time.Time // when the first posting that failed since then was due; or zero
}

// LongestStall returns the longest that any firm waited for some posting to be acknowledged.
func (r *Recorder) LongestStall() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.longest
}

func (r *Recorder) watchStall(c *Call, ok bool, now time.Time) {
	s, since := r.firms[c.Firm], c.Due
	if !s.failing.IsZero() && s.failing.Before(since) {
		since = s.failing
	}
	// A failure counts too, or a firm that is refused to the end would never have waited.
	r.longest = max(r.longest, min(now.Sub(since), now.Sub(s.acknowledged)))
	if s.failing = since; ok {
		s = stall{acknowledged: now}
	}
	r.firms[c.Firm] = s
}

// Exclude leaves out of the latency figures the calls to a node that end from now on, and those
// for firms that have lost their majority with it. They are still counted and audited.
func (r *Recorder) Exclude(node string, stranded ...*ledger.Firm) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.excluded == nil || !r.returned.IsZero() {
		r.excluded, r.stranded, r.returned = map[string]bool{}, map[*ledger.Firm]bool{}, time.Time{}
	}
	r.excluded[node] = true
	for _, f := range stranded {
		r.stranded[f] = true
	}
}

// Readmit ends the exclusion for the calls that are due from a moment on. Earlier ones stay out
// whenever they end: a paused node answers them only once it has resumed.
func (r *Recorder) Readmit(from time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.returned = from
}

// Misses returns how many calls of the main kind so far failed or took longer than the limit.
func (r *Recorder) Misses() int64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.misses
}

// Consumed adds to what the nodes consumed in a second.
func (r *Recorder) Consumed(second int, u report.Usage) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.second(second).Usage.Add(u)
}

// Peek returns a copy of one second as it stands.
func (r *Recorder) Peek(second int) (s report.Second) {
	r.mu.Lock()
	defer r.mu.Unlock()
	s.Add(*r.second(second))
	return s
}

// Seconds returns the first n seconds. Every call must have ended.
func (r *Recorder) Seconds(n int) []report.Second {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.second(n)
	return slices.Clone(r.seconds[:n])
}

func (r *Recorder) second(i int) *report.Second {
	for len(r.seconds) <= i {
		r.seconds = append(r.seconds, report.Second{})
	}
	return &r.seconds[i]
}

func (r *Recorder) at(t time.Time) *report.Second {
	return r.second(int(t.Sub(r.start) / time.Second))
}

func tally(s *report.Second, c *Call) *report.Tally {
	switch {
	case c.Kind == Read:
		return &s.Reads
	case c.Kind == Page:
		return &s.Beside.Pages
	case c.Kind.Reports():
		return &s.Beside.Reports
	case c.beside:
		return &s.Beside.Transactions
	}
	return &s.Writes
}

func (r *Recorder) offered(c *Call) {
	r.inFlight.Add(1)
	late := time.Since(c.Due)
	r.mu.Lock()
	defer r.mu.Unlock()
	s := r.at(c.Due)
	s.Lateness.Record(late)
	tally(s, c).Offered++
	if c.Kind.Reports() {
		r.reports[c.Firm]++
	} else if c.reporting = c.Kind.Posts() && r.reports[c.Firm] > 0; c.reporting {
		s.Beside.Reporting.Offered++
	}
}

func (r *Recorder) ended(c *Call, o ledger.Outcome) {
	defer r.inFlight.Done()
	took := time.Since(c.Due)
	r.mu.Lock()
	defer r.mu.Unlock()
	if c.Kind == r.main && !c.beside {
		if c.Kind.Posts() {
			r.watchStall(c, o == ledger.OK, c.Due.Add(took))
		}
		if o == ledger.OK {
			r.at(c.Due.Add(took)).Completed++
		}
		if o != ledger.OK || report.ToMillis(took) >= report.Limit {
			r.misses++
		}
	}
	s := r.at(c.Due)
	refusals := &s.Refusals
	if c.Kind.Reports() {
		r.reports[c.Firm]--
		refusals = &s.Beside.ReportRefusals
	}
	during := r.returned.IsZero() || c.Due.Before(r.returned)
	silenced, stranded := during && r.excluded[c.Node], during && r.stranded[c.Firm]
	// However a stranded firm's call ends, its client has waited that long to learn that it could not be served.
	if !silenced && (o == ledger.Refused || stranded) {
		refusals.Record(took)
	}
	excluded := silenced || stranded
	if count(tally(s, c), o, took, excluded); c.reporting {
		count(&s.Beside.Reporting, o, took, excluded)
	}
}

func count(t *report.Tally, o ledger.Outcome, took time.Duration, excluded bool) {
	switch {
	case excluded:
		t.Excluded++
	case o == ledger.OK:
		t.OK++
		t.Latency.Record(took)
	case o == ledger.Refused:
		t.Refused++
	case o == ledger.Dropped:
		t.Dropped++
	default:
		t.Unknown++
	}
}
