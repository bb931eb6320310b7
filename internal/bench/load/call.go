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
	// It is never given a Page, only the page's reads.
	Send(*Call)
}

// A Kind is what a call asks for.
type Kind uint8

const (
	Batch          Kind = iota // a posting in one request
	Transaction                // a posting in eight: BEGIN, a read, five writes and COMMIT
	Read                       // of a balance
	Page                       // ten such reads, one after another
	Report                     // a long read
	DeferredReport             // the same, between BEGIN DEFERRED and COMMIT
)

const readsPerPage = 10

// Posts reports whether the kind is a posting.
func (k Kind) Posts() bool { return k == Batch || k == Transaction }

// Reports reports whether the kind is a report.
func (k Kind) Reports() bool { return k == Report || k == DeferredReport }

// A Timer learns, during the audit, a report's latency and its time in stock SQLite.
type Timer func(kind ledger.ReportKind, took, stock time.Duration)

// A Call is one thing that a client wants of a firm's database.
type Call struct {
	Kind    Kind
	Firm    *ledger.Firm
	Posting ledger.Posting
	Keyed   bool  // a Batch carries an idempotency key
	Account int64 // whose balance a Read or a Transaction reads
	Report  ledger.Report
	Answer  ledger.Answer // the target adds a report's rows
	Timed   Timer         // told of a report that was served; may be nil
	Due     time.Time
	Avoid   string // a node not to send it to
	Node    string // where the target last sent it

	sent      uint32 // a read's moment in its firm's history
	beside    bool   // it is no part of its stream's main flow
	reporting bool   // a report of its firm was under way when it was due
	done      func(*Call, ledger.Outcome)
}

func (c *Call) start(t Target) {
	switch c.Kind {
	case Batch:
		c.Posting = c.Firm.BeginPosting()
	case Transaction:
		c.Posting, c.sent = c.Firm.BeginPosting(), c.Firm.BeginRead()
		c.Account = c.Posting.Debit
	case Page:
		c.readPage(t, readsPerPage)
		return
	default:
		c.sent = c.Firm.BeginRead()
	}
	t.Send(c)
}

// readPage makes a page's next read. The page ends with its last, or with the first that fails.
func (c *Call) readPage(t Target, left int) {
	read := &Call{Kind: Read, Firm: c.Firm, Account: ledger.RandomAccount(), Due: time.Now()}
	read.done = func(_ *Call, o ledger.Outcome) {
		if c.Node = read.Node; o == ledger.OK && left > 1 {
			c.readPage(t, left-1)
		} else {
			c.done(c, o)
		}
	}
	read.start(t)
}

// Saw records the balance that a Transaction read before its writes.
func (c *Call) Saw(balance int64) { c.Firm.EndReadIn(c.Posting, c.sent, balance) }

// End ends the call. The balance matters only to a Read that is OK.
func (c *Call) End(o ledger.Outcome, balance int64) {
	switch {
	case c.Kind.Posts():
		c.Firm.EndPosting(c.Posting, o)
	case o != ledger.OK:
	case c.Kind.Reports():
		c.Firm.EndReport(c.sent, c.Report, c.Answer, c.timing())
	default:
		c.Firm.EndRead(c.sent, c.Account, balance)
	}
	c.done(c, o)
}

// timing returns what the audit calls once it knows how long a report takes in stock SQLite.
func (c *Call) timing() func(stock time.Duration) {
	if c.Timed == nil {
		return nil
	}
	took := time.Since(c.Due)
	return func(stock time.Duration) { c.Timed(c.Report.Kind, took, stock) }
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
