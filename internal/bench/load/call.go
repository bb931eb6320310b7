// Package load owns the generator: it offers postings and reads on a Poisson schedule that
// does not wait for answers, writes every outcome into the firm's history, and measures
// latency from the moment a request was due, however late it left.
package load

import (
	"time"

	"github.com/flotilla-db/flotilla/internal/bench/ledger"
)

// A Target carries calls to the system under test.
type Target interface {
	// Send starts a call without waiting for it, and later ends it exactly once.
	Send(*Call)
}

// A Call is one posting, or one balance read if Account is set.
type Call struct {
	Firm    *ledger.Firm
	Posting ledger.Posting
	Keyed   bool // the posting carries an idempotency key
	Account int64
	Due     time.Time
	Avoid   string // a node not to send it to
	Node    string // where the target sent it

	sent uint32 // a read's moment in its firm's history
	done func(*Call, ledger.Outcome)
}

// IsRead reports whether the call is a balance read.
func (c *Call) IsRead() bool { return c.Account != 0 }

func (c *Call) start(t Target) {
	if c.IsRead() {
		c.sent = c.Firm.BeginRead()
	} else {
		c.Posting = c.Firm.BeginPosting()
	}
	t.Send(c)
}

// End ends the call. The balance matters only to a read that is OK.
func (c *Call) End(o ledger.Outcome, balance int64) {
	if !c.IsRead() {
		c.Firm.EndPosting(c.Posting, o)
	} else if o == ledger.OK {
		c.Firm.EndRead(c.sent, c.Account, balance)
	}
	c.done(c, o)
}

// Fail ends the call with an answer that it should never have got.
func (c *Call) Fail(err error) {
	c.Firm.Complain(err)
	c.End(ledger.Wrong, 0)
}

// Do sends the call now and waits for it. It is audited, but is in no Recorder's series.
func Do(t Target, c Call) ledger.Outcome {
	outcome := make(chan ledger.Outcome, 1)
	c.Due, c.done = time.Now(), func(_ *Call, o ledger.Outcome) { outcome <- o }
	c.start(t)
	return <-outcome
}
