package load

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/flotilla-db/flotilla/internal/bench/ledger"
)

func TestCallsToAFailedNodeAreLeftOutByWhenTheyWereDue(t *testing.T) {
	start := time.Now()
	r := newRecorder(start, Batch)
	r.Exclude("a")
	r.Readmit(start.Add(time.Second))
	for second, node := range []string{"a", "a", "b"} {
		c := &Call{Node: node, Due: start.Add(time.Duration(second%2) * time.Second)}
		r.offered(c)
		r.ended(c, ledger.Unknown)
	}
	away, back := r.Peek(0).Writes, r.Peek(1).Writes
	if away.Excluded != 1 || away.Unknown != 1 || back.Excluded != 0 || back.Unknown != 1 {
		t.Fatalf("while away %+v, once back %+v", away, back)
	}
}

func TestCallsWithoutAMajorityCountOnlyAsRefusals(t *testing.T) {
	start, stranded := time.Now().Add(-time.Second), new(ledger.Firm)
	r := newRecorder(start, Batch)
	r.Exclude("a")
	r.Exclude("b", stranded)
	for _, c := range []*Call{{Node: "a"}, {Node: "b"}, {Node: "c"}, {Node: "c", Firm: stranded}} {
		c.Due = start
		r.offered(c)
		r.ended(c, ledger.Unknown)
	}
	if s := r.Peek(0); s.Writes.Excluded != 3 || s.Writes.Unknown != 1 || s.Refusals.Quantile(1) < 1000 {
		t.Fatalf("%+v, and a refusal took %v ms", s.Writes, s.Refusals.Quantile(1))
	}
}

func TestPostingsDuringAReportOfTheirFirmAreTalliedAgain(t *testing.T) {
	start := time.Now()
	r, a, b := newRecorder(start, Batch), new(ledger.Firm), new(ledger.Firm)
	post := func(f *ledger.Firm) {
		c := &Call{Firm: f, Due: start}
		r.offered(c)
		r.ended(c, ledger.OK)
	}
	report := &Call{Kind: Report, Firm: a, Due: start, beside: true}
	r.offered(report)
	post(a)
	post(b)
	r.ended(report, ledger.Refused)
	post(a)
	if s := r.Peek(0); s.Writes.OK != 3 || s.Beside.Reporting.Offered != 1 ||
		s.Beside.Reporting.OK != 1 || s.Beside.Reports.Refused != 1 ||
		s.Refusals.Quantile(1) != 0 {
		t.Fatalf("%+v", s)
	}
}

// failing answers so many reads, and refuses the rest.
type failing struct{ answers, sent int }

func (f *failing) Send(c *Call) {
	if f.sent++; f.sent <= f.answers {
		c.End(ledger.OK, 0)
	} else {
		c.End(ledger.Refused, 0)
	}
}

func TestAPageIsTenReadsAndFailsWithAny(t *testing.T) {
	for answers, want := range map[int]ledger.Outcome{
		0: ledger.Refused, 9: ledger.Refused, 10: ledger.OK,
	} {
		target := &failing{answers: answers}
		got := Do(target, Call{Kind: Page, Firm: ledger.NewFirm("a", 0)})
		if got != want || target.sent != min(answers+1, 10) {
			t.Errorf("with %d answers: outcome %d after %d reads", answers, got, target.sent)
		}
	}
}

func TestAFirmThatIsRefusedToTheEndHasWaited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRecorder(time.Now(), Batch)
		const no = ledger.Refused
		for _, o := range []ledger.Outcome{ledger.OK, no, no, no} {
			c := &Call{Due: time.Now()}
			r.offered(c)
			r.ended(c, o)
			time.Sleep(time.Second)
		}
		if got := r.LongestStall(); got != 2*time.Second {
			t.Fatal(got)
		}
	})
}
