package flotilla

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/flotilla-db/flotilla/internal/hrana"
)

// A kind says when a request may be sent again.
type kind struct {
	// commits says that an attempt may commit something, so that one without an answer leaves doubt.
	commits bool
	// begins says that an attempt may leave a transaction open.
	begins bool
	// once says that a second arrival would end its transaction.
	once bool
	// patience is how long an attempt may take before another joins it, for the case that a proxy
	// or a firewall has swallowed the first. It doubles each time, and zero is for ever.
	patience time.Duration
	// endsTransaction says that NOT_APPLIED is the transaction's fate, and not only the attempt's.
	endsTransaction bool
}

var (
	kindRead     = kind{patience: 35 * time.Second}               // past a node's limit, since a second report slows the first
	kindWrite    = kind{commits: true, patience: 2 * time.Second} // it has a key
	kindUnkeyed  = kind{commits: true}                            // see conn.isSession
	kindBegin    = kind{begins: true}                             // a second would end the first
	kindStep     = kind{once: true}
	kindCommit   = kind{commits: true, patience: 2 * time.Second, endsTransaction: true}
	kindRollback = kind{endsTransaction: true}
)

const (
	// blindPatience is that of a read which cannot go to the leader, so that no probe sees the node that has it.
	blindPatience = 5 * time.Second

	// brokenTries is how often an address may take a request and give no answer, in a cluster that
	// has never answered, before it counts as a bad one. That takes about a second.
	brokenTries = 10
)

// A call sends the same bytes, at any node, until their answer is definite.
type call struct {
	*database
	request
	body   []byte
	header http.Header
	token  string

	running map[*attempt]bool
	ended   chan *attempt
	stalled chan struct{} // an attempt asks for another beside it

	metScout, isScout bool
	firstFailure      time.Time
	hold              hold
	place             place

	last      *attempt // that failed
	failures  int
	sent      bool // some attempt may have reached a node
	doubt     bool // some attempt may have been applied
	strangers int  // answers of given addresses that were no node's
}

// call returns a reply, which may hold an error of the SQL, or else why there is none.
func (d *database) call(ctx context.Context, r request) (*reply, *Error) {
	token, err := d.token(ctx)
	if err == nil {
		err = ctx.Err()
	}
	if err != nil {
		return nil, stillInDoubt(&Error{Outcome: ErrNotApplied, Message: err.Error(), Key: r.key, cause: err}, r)
	}
	c := &call{
		database: d, request: r, body: r.encode(), header: newHeader(token), token: token,
		running: map[*attempt]bool{}, ended: make(chan *attempt), stalled: make(chan struct{}, 1), doubt: r.inDoubt,
	}
	if r.key != "" {
		c.header["Idempotency-Key"] = []string{r.key}
	}
	defer c.endScouting()
	reply, failure := c.run(ctx)
	if late := c.stop(); reply == nil {
		reply = late
	} else {
		late.close()
	}
	if r.lane != nil && !reply.isInTransaction() {
		d.client.pools.release(r.lane)
	}
	if reply != nil {
		return reply, nil
	}
	if failure == errTimeIsUp {
		failure = c.outOfTime(ctx)
	}
	if failure.Key, failure.Outcome = r.key, ErrNotApplied; c.doubt && r.commits {
		failure.Outcome, failure.Retryable = ErrOutcomeUnknown, false
	}
	return nil, failure
}

// run may return [errTimeIsUp].
func (c *call) run(ctx context.Context) (served *reply, err *Error) {
	var timeout <-chan time.Time
	if _, bounded := ctx.Deadline(); !bounded {
		timeout = time.After(c.client.config.Timeout)
	}
	defer func() { c.place.leave(served != nil) }()
	if c.takesLock() { // before it can become the scout, for which those with the places would wait
		if err := c.awaitPlace(ctx, timeout); err != nil {
			return nil, err
		}
	}
	// An attempt starts when next is due, or the scout is back, if the budget allows.
	var next <-chan time.Time
	var scout <-chan struct{}
	var patience time.Duration
	takePause := func() *Error {
		wait, goesOn := c.nextPause()
		if limit := c.client.config.RetryFor; limit > 0 && c.last != nil && time.Since(c.firstFailure) >= limit {
			return c.last.err
		} else if !goesOn {
			return errOverBudget(c.last.err.Message)
		}
		c.yield()
		next = time.After(wait)
		return nil
	}
	start := func() *Error {
		if next, scout = nil, c.awaitScout(); scout != nil {
			if c.dropUnsent(); len(c.running) == 0 {
				c.yield()
			}
			next = time.After(scoutPatience)
			return nil
		} else if maySend := c.maySend(); !maySend && len(c.running) == 0 {
			return takePause()
		} else if !maySend {
			next = time.After(askingGap)
			return nil
		} else if err := c.awaitPlace(ctx, timeout); err != nil {
			return err
		}
		c.dropUnsent()
		n := c.client.nodes.pick(c.database, c.token, c.failedNode())
		if patience == 0 {
			patience = c.patienceAt(n)
		} else if len(c.running) > 0 {
			patience *= 2
		}
		if c.start(ctx, n); patience > 0 {
			next = time.After(patience)
		}
		return nil
	}
	for err = start(); err == nil; {
		select {
		case a := <-c.ended:
			if reply := c.note(a); reply != nil {
				return reply, nil
			} else if ctx.Err() != nil {
				return nil, errTimeIsUp
			} else if !a.interrupted && c.isHopeless(a) {
				a.err.Retryable = a.err.Retryable && c.once // which a new transaction mends, unlike a bad address
				return nil, a.err
			} else if len(c.running) == 0 && scout == nil {
				err = takePause()
			}
		case <-next:
			err = start()
		case <-scout:
			err = start()
		case <-c.stalled:
			if scout == nil {
				err = start()
			}
		case <-timeout:
			return nil, errTimeIsUp
		case <-ctx.Done():
			return nil, errTimeIsUp
		}
	}
	return nil, err
}

func (c *call) patienceAt(n *node) time.Duration {
	if c.kind == kindRead && c.served.Load() && n != c.leader.Load() {
		return blindPatience
	}
	return c.patience * time.Duration(1+len(c.body)>>20) // once more for each MiB
}

func (c *call) failedNode() *node {
	if c.last == nil || c.last.wait > 0 && c.failures%elsewhereEvery != 0 {
		return nil
	}
	return c.last.node
}

func (c *call) start(ctx context.Context, n *node) {
	a := &attempt{call: c, node: n, began: time.Now(), asksFirst: c.asksFirst()}
	if c.lane != nil {
		ctx = context.WithValue(ctx, laneKey{}, c.lane)
	}
	a.ctx, a.cancel = context.WithCancelCause(ctx)
	c.running[a] = true
	go func() {
		c.try(a)
		c.ended <- a
	}()
}

var errStopped = errors.New("the call has ended")

// dropUnsent ends the attempts that still wait for a connection, since another is to take their place.
func (c *call) dropUnsent() {
	for a := range c.running {
		if a.connecting.Load() {
			a.cancel(errStopped)
		}
	}
}

// stop ends the attempts that still run, and returns the reply that one of them may just have got.
func (c *call) stop() (late *reply) {
	for a := range c.running {
		a.cancel(errStopped)
	}
	for len(c.running) > 0 {
		if reply := c.note(<-c.ended); reply != nil && reply.cursor == nil {
			late = reply
		} else if reply != nil {
			c.doubt = true
			reply.close()
		}
	}
	return late
}

// note takes in an attempt that has ended, and returns its reply if that is definite.
func (c *call) note(a *attempt) *reply {
	delete(c.running, a)
	if a.reply != nil {
		if a.err = a.reply.err; a.err != nil {
			a.err.RequestID = a.id
		}
		definite := c.isDefinite(a.reply)
		if c.noteLeader(c.client.nodes.noteAnswer(a, definite), definite); definite {
			c.served.Store(true)
			c.noteServed()
			c.client.nodes.refreshList(a.node, c.database, c.token)
			return a.reply
		}
	}
	c.sent = c.sent || !a.unsent
	c.doubt = c.doubt || a.err.Outcome == ErrOutcomeUnknown
	if a.interrupted {
		return nil
	}
	if a.err.Code == "" {
		c.client.nodes.noteFailure(a.node)
	}
	if a.err.Retryable && !c.finishes() {
		c.pace().noteFailed(c.hold.turn, a.wait > 0)
	}
	if a.stranger && a.node.given {
		c.strangers++
	}
	if c.last, c.failures = a, c.failures+1; c.failures == 1 {
		c.firstFailure = time.Now()
	}
	return nil
}

// isDefinite reports whether a reply speaks for all attempts. A refusal speaks only for its own.
func (c *call) isDefinite(r *reply) bool {
	switch {
	case r.err == nil:
		return true
	case r.err.Outcome == ErrOutcomeUnknown, r.err.Code == hrana.CodeSuspended:
		return false
	}
	return !r.err.Retryable || c.endsTransaction
}

// isHopeless reports whether to give up after an attempt that has failed.
func (c *call) isHopeless(a *attempt) bool {
	nodes := c.client.nodes
	switch {
	case c.once && !a.unsent, c.kind == kindUnkeyed && c.doubt:
		return true
	case a.stranger:
		return c.strangers >= len(nodes.given) && (!c.doubt || !nodes.reached.Load())
	case a.err.Code != "":
		return !a.err.Retryable
	case nodes.reached.Load():
		return false
	case c.sent:
		return c.failures >= len(nodes.given)+brokenTries
	}
	return c.failures >= len(nodes.given)
}

func (c *call) outOfTime(ctx context.Context) *Error {
	e := &Error{cause: ctx.Err(), Retryable: true}
	if e.cause == nil {
		e.cause = fmt.Errorf("gave up after %v: %w", c.client.config.Timeout, context.DeadlineExceeded)
	}
	// An old cluster's refusal of a key is no cause: with more time, the call would have gone on in another form.
	if e.Message = e.cause.Error(); c.last != nil && !c.last.err.needsUpgrade() {
		e.Code, e.RequestID = c.last.err.Code, c.last.id
		e.Message += "; the last attempt got: " + c.last.err.Message
	}
	return e
}
