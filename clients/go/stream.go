package flotilla

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"slices"

	"github.com/flotilla-db/flotilla/internal/hrana"
)

// A conn is one Hrana stream. Outside a transaction all of that is in its baton, which any node
// takes any number of times. database/sql lets one goroutine at a time use it.
type conn struct {
	*database
	// baton is the last that was given outside a transaction, or empty. The stream goes on from
	// it after a call or a transaction has failed.
	baton string
	// settings are the PRAGMAs that the application has set, as the node has read them back.
	// unsettled says that baton may lack some, so that they are set again before the next call.
	settings  map[string]int64
	unsettled bool
	lacks     counters     // that a write on another stream has set since
	tx        *transaction // nil outside one
	// ofTx is the context of its sql.Tx, or nil if statements control its transactions.
	ofTx context.Context
	// isSession says that it would rather do without a key than without its stream, or the rows of a write.
	isSession bool
}

// run runs a script. It is one call, unless it leaves or enters a transaction of the stream.
func (c *conn) run(ctx context.Context, steps []step) (*reply, *Error) {
	if len(steps) > 0 && c.tx == nil && standsAlone(steps) {
		return c.runAlone(ctx, steps)
	}
	if key, _ := keyOf(ctx); key != nil && c.tx == nil && len(steps) > 1 {
		return nil, misuse("a script with a key must end its transactions, and begin them with BEGIN")
	}
	all, whole, halved := new(reply), len(steps), false
	for len(steps) > 0 {
		n := slices.IndexFunc(steps, func(s step) bool { return s.verb.controls() })
		if n < 0 {
			n = len(steps)
		}
		part, before := steps[:max(n, 1)], c.tx
		r, err := c.runPart(ctx, part)
		if err != nil {
			if halved && c.tx != nil { // a later COMMIT would store what is called not applied
				c.lose(c.tx, refuse("SQLITE_ABORT", "a script has failed within the transaction, so roll that back: %s", err.Message))
			}
			return nil, partly(err, all.committed)
		}
		halved = c.tx != nil && (halved || !onlyReads(part))
		if r != nil {
			if r.cursor != nil && len(part) < whole {
				r.close()
				return nil, partly(refuse(codeTooLarge, "send a query with so many rows by itself"), all.committed)
			}
			all.results, all.cursor = append(all.results, r.results...), r.cursor
			all.committed = all.committed || c.tx == nil && (before != nil || !onlyReads(part))
		}
		steps = steps[len(part):]
	}
	return all, nil
}

// partly corrects the error of a script that has committed something before it.
func partly(err *Error, committed bool) *Error {
	if !committed || err.Outcome != ErrNotApplied {
		return err
	}
	e := *err
	e.Outcome, e.Retryable = ErrPartlyApplied, false
	return &e
}

// runPart runs one statement that controls transactions, or any number of others. It has no reply
// if it has sent nothing, or only a ROLLBACK.
func (c *conn) runPart(ctx context.Context, steps []step) (*reply, *Error) {
	if ends := steps[0].verb == verbCommit || steps[0].verb == verbRollback; ends && steps[0].hasMore {
		if err := c.checkSyntax(ctx, steps[0]); err != nil {
			return nil, err
		}
	}
	switch v := steps[0].verb; {
	case v == verbBegin && c.tx != nil && c.forbidsBegin():
		return nil, cmp.Or(c.tx.err.clone(), errNested())
	case v == verbBegin && (c.tx == nil || c.tx.err != nil), v == verbSavepoint && c.tx == nil:
		return nil, c.begin(ctx, steps[0])
	case c.tx == nil && v.controls():
		return nil, refuse("SQLITE_ERROR", "cannot run %.40q: no transaction is active", steps[0].sql)
	case c.tx == nil:
		return c.runAlone(ctx, steps)
	case v == verbRollback:
		return nil, c.rollback(ctx)
	case v == verbCommit, v == verbRelease && c.tx.opener.verb == verbSavepoint:
		return c.commit(ctx, steps[0])
	}
	return c.runWhole(ctx, steps)
}

// checkSyntax has a node compile a text for which the client may send its own, or none.
func (d *database) checkSyntax(ctx context.Context, s step) *Error {
	return failureOf(d.call(ctx, request{kind: kindRead, steps: []step{{sql: "EXPLAIN " + s.sql, verb: verbRead}}, closes: true}))
}

// standsAlone reports whether steps that start outside a transaction surely end outside one too.
func standsAlone(steps []step) bool {
	open := false
	for _, s := range steps {
		switch {
		case s.verb == verbBegin:
			open = true
		case s.verb.controls() && !open:
			return false
		case s.verb == verbCommit, s.verb == verbRollback:
			open = false
		}
	}
	return !open
}

func onlyReads(steps []step) bool {
	return !slices.ContainsFunc(steps, func(s step) bool { return s.verb == verbWrite || s.verb == verbPragma })
}

func writes(steps []step) bool {
	return slices.ContainsFunc(steps, func(s step) bool { return s.verb == verbWrite })
}

// runAlone makes one call outside a transaction, with a key if it may write.
func (c *conn) runAlone(ctx context.Context, steps []step) (*reply, *Error) {
	r := request{kind: kindRead, steps: steps}
	r.rollsBack = slices.ContainsFunc(steps, func(s step) bool { return s.verb == verbBegin })
	if !onlyReads(steps) {
		r.kind, r.key = kindWrite, rand.Text()
	}
	if !writes(steps) {
		return c.runHere(ctx, r)
	}
	key, err := keyOf(ctx)
	if err != nil {
		return nil, err
	}
	run := c.runHere
	if key != nil {
		r.key, run = key.text, c.runOnNewStream
	}
	var answer *reply
	send := func() *Error {
		return commitIn(ctx, nil, r.key, func() (_ bool, err *Error) {
			answer, err = run(ctx, r)
			return err == nil, err
		})
	}
	if key != nil {
		err = key.write(ctx, send)
	} else {
		err = send()
	}
	return answer, err
}

// runHere makes it on the connection's stream.
func (c *conn) runHere(ctx context.Context, r request) (*reply, *Error) {
	steps := r.steps
	reply, err := c.open(ctx, r)
	if err.needsUpgrade() && !c.isSession {
		return c.runOnNewStream(ctx, r.closingAfter(err))
	} else if err.needsUpgrade() && err.Outcome == ErrNotApplied {
		r.kind, r.key = kindUnkeyed, ""
		reply, err = c.open(ctx, r)
	}
	if err == nil && c.needsCursor(r, reply) {
		if r.asCursor = true; r.commits { // what it wrote was undone, and no key keeps so many rows
			r.kind, r.key = kindUnkeyed, ""
		}
		reply, err = c.open(ctx, r)
	}
	if err != nil {
		return nil, err
	}
	if c.noteResults(steps, reply); reply.autocommit || reply.cursor != nil {
		c.baton, c.unsettled = reply.baton, false
	}
	return reply, reply.err
}

// runOnNewStream makes a keyed call that has no baton, so that another process can send the same
// bytes. The connection goes on with that stream, unless the cluster needs it closed.
func (c *conn) runOnNewStream(ctx context.Context, r request) (*reply, *Error) {
	steps := r.steps
	settings := slices.DeleteFunc(c.settingSteps(), func(s step) bool { return s.sql == initialStep(s.setting).sql })
	if err := checkCounters(steps, allCounters); err != nil {
		return nil, stillInDoubt(err, r)
	}
	r.steps, r.baton, r.lacks = append(settings, steps...), "", 0
	reply, err := c.call(ctx, r)
	if err.needsUpgrade() && !r.closes {
		reply, err = c.call(ctx, r.closingAfter(err))
	}
	if err != nil {
		return nil, err
	}
	settled := len(reply.results) >= len(settings)
	reply.results = reply.results[min(len(settings), len(reply.results)):]
	set := countersSetBy(steps[:len(reply.results)])
	given := countersGiven(steps, reply)
	c.noteResults(steps, reply)
	if c.lacks |= set; settled && reply.autocommit && reply.baton != "" {
		c.baton, c.unsettled, c.lacks = reply.baton, false, allCounters&^given
	}
	return reply, reply.err
}

// closingAfter returns the request as a cluster before version 4 takes it. It keeps its key, so
// that it cannot be applied beside an attempt that got no answer.
func (r request) closingAfter(refusal *Error) request {
	r.closes, r.inDoubt = true, refusal.Outcome == ErrOutcomeUnknown
	return r
}

func stillInDoubt(err *Error, r request) *Error {
	if r.inDoubt {
		err.Outcome, err.Key = ErrOutcomeUnknown, r.key
	}
	return err
}

// needsCursor reports whether a statement had too many rows for a response, and can run again. Small results are far more
// common, and cost a node less in a pipeline.
func (c *conn) needsCursor(r request, reply *reply) bool {
	tooLarge := reply.err != nil && reply.err.Code == codeTooLarge
	return tooLarge && !r.isBatch() && (r.steps[0].verb == verbRead || r.commits && c.isSession)
}

// open makes a call that starts outside a transaction. A rescue or a change of the cluster's
// secret ends all streams, and the call then goes to a new one with the same settings.
func (c *conn) open(ctx context.Context, r request) (*reply, *Error) {
	reply, err := c.callSettled(ctx, r)
	mayBeBaton := err != nil && err.status == http.StatusBadRequest && c.baton != "" && !err.needsUpgrade()
	if mayBeBaton && err.Outcome == ErrNotApplied {
		c.baton, c.unsettled, c.lacks = "", len(c.settings) > 0, allCounters
		return c.callSettled(ctx, r)
	}
	return reply, err
}

func (c *conn) callSettled(ctx context.Context, r request) (*reply, *Error) {
	if err := checkCounters(r.steps, c.lacks); err != nil {
		return nil, err
	}
	if c.unsettled {
		reply, err := c.call(ctx, request{kind: kindRead, baton: c.baton, steps: c.settingSteps()})
		if err != nil {
			return nil, err
		} else if reply.err != nil {
			return nil, reply.err
		}
		c.baton, c.unsettled = reply.baton, false
	}
	r.baton, r.lacks = c.baton, c.lacks
	return c.call(ctx, r)
}

func (c *conn) settingSteps() (steps []step) {
	for _, name := range streamSettings {
		if value, set := c.settings[name]; set {
			steps = append(steps, settingStep(name, value))
		}
	}
	return steps
}

func settingStep(name string, value int64) step {
	return step{sql: fmt.Sprintf("PRAGMA %s = %d", name, value), verb: verbRead, setting: name}
}

// initialStep gives a setting the value that it has on a new stream.
func initialStep(name string) step {
	if name == "foreign_keys" {
		return settingStep(name, 1)
	}
	return settingStep(name, 0)
}

// noteResults follows what steps have done to the stream, and takes the results of the client's own out of a reply.
func (c *conn) noteResults(steps []step, r *reply) {
	c.lacks &^= countersGiven(steps, r)
	kept := r.results[:0]
	for i, result := range r.results {
		if name := steps[i].readsSetting; name == "" {
			kept = append(kept, result)
		} else if row, _ := hrana.NewRowReader(result.RawRows).Next(); len(row) == 1 {
			c.settings[name], c.unsettled = row[0].Int, true
		}
	}
	r.results = kept
}
