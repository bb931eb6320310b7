package flotilla

import (
	"cmp"
	"context"
	"strings"
	"time"
)

// rollbackTimeout is as long as a node lets an idle transaction keep a writer waiting.
const rollbackTimeout = 5 * time.Second

// A transaction is one that spans calls. A node cannot know of a step that never reached it, and
// would commit the rest. So once a step has had no definite answer, nothing but ROLLBACK is sent.
type transaction struct {
	opener step
	baton  string // empty while the opener waits to travel with the first statement
	key    string // the caller's
	wrote  bool   // it has something to commit
	err    *Error // why it cannot go on
	run    *run
	// values are those of the context that began it, for Config.TokenFor.
	values context.Context
	// ofTx is the context of its sql.Tx, or nil if statements control it.
	ofTx context.Context
}

// bound makes a statement whose context never ends, as that of Tx.Exec, end with its sql.Tx. tx may be nil.
func (tx *transaction) bound(ctx context.Context) context.Context {
	if tx == nil || tx.ofTx == nil || ctx.Done() != nil {
		return ctx
	}
	return boundContext{tx.ofTx, ctx}
}

// A boundContext has the values of both.
type boundContext struct {
	context.Context
	statement context.Context
}

func (c boundContext) Value(key any) any {
	if value := c.statement.Value(key); value != nil {
		return value
	}
	return c.Context.Value(key)
}

// forbidsBegin reports whether a BEGIN must not start over, as it does on a file once an error has rolled the
// transaction back. A sql.Tx would then commit only its second half, and a node would begin without the key.
func (tx *transaction) forbidsBegin() bool { return tx.ofTx != nil || tx.key != "" && tx.err == nil }

func errNested() *Error {
	return refuse("SQLITE_ERROR", "cannot start a transaction within a transaction")
}

// begin sends nothing, unless the caller has given a key, which is looked for under the write lock.
func (c *conn) begin(ctx context.Context, opener step) *Error {
	key, err := keyOf(ctx)
	if err != nil {
		return err
	}
	if strings.HasSuffix(strings.ToUpper(strings.TrimSpace(opener.sql)), "READONLY") {
		key = "" // it commits nothing
	} else if key != "" && opener.verb == verbBegin {
		opener = beginWrite
	}
	c.tx = &transaction{opener: opener, key: key, wrote: key != "", run: runOf(ctx), values: context.WithoutCancel(ctx)}
	if key == "" {
		return nil
	}
	if _, err = c.runInside(ctx, nil); err != nil {
		c.tx = nil
	}
	if err.needsUpgrade() {
		err.Message = "a transaction with a key needs cluster version 4, which `flotilla cluster upgrade` gives"
	}
	return err
}

// runInside runs steps that cannot commit. An error of their SQL leaves the transaction open.
func (c *conn) runInside(ctx context.Context, steps []step) (*reply, *Error) {
	tx := c.tx
	if tx.err != nil {
		return nil, tx.err
	} else if err := checkCounters(steps, c.lacks); err != nil {
		return nil, err
	}
	tx.wrote = tx.wrote || !onlyReads(steps)
	r := request{kind: kindStep, baton: tx.baton, steps: steps}
	reply, err := c.advance(ctx, r)
	if err == nil && len(steps) > 0 && c.needsCursor(r, reply) {
		r.baton, r.asCursor = tx.baton, true
		reply, err = c.advance(ctx, r)
	}
	if err != nil {
		return nil, c.lose(tx, err)
	}
	return reply, reply.err
}

// advance has an error if the transaction cannot go on.
func (c *conn) advance(ctx context.Context, r request) (reply *reply, err *Error) {
	tx, steps := c.tx, r.steps
	if tx.baton != "" {
		reply, err = c.call(ctx, r)
	} else if reply, err = c.open(ctx, request{kind: kindBegin, key: tx.key, steps: append([]step{tx.opener}, steps...)}); err == nil {
		if len(reply.results) == 0 {
			return nil, reply.err
		}
		reply.results = reply.results[1:]
	}
	if err != nil {
		return nil, err
	}
	c.noteResults(steps, reply)
	if reply.baton == "" || reply.autocommit {
		return nil, cmp.Or(reply.err, misuse("the transaction has ended unexpectedly"))
	}
	tx.baton = reply.baton
	return reply, nil
}

// lose ends a transaction that cannot go on. The ROLLBACK only frees the lock sooner, so nobody waits for it.
func (c *conn) lose(tx *transaction, err *Error) *Error {
	if tx.err == nil {
		lost := *err
		tx.err, lost.Key = &lost, tx.key
		if err.Retryable {
			lost.Message = "the transaction is lost, and may be started over: " + err.Message
			tx.run.noteLoss()
		}
		if tx.baton != "" && err.Outcome != ErrOutcomeUnknown {
			go c.sendRollback(tx.values, tx.baton)
		}
	}
	return tx.err
}

// commit runs a COMMIT, or a RELEASE that may be one. After an error, the transaction waits for its ROLLBACK,
// or if it is in doubt for another COMMIT.
func (c *conn) commit(ctx context.Context, ender step) (*reply, *Error) {
	tx := c.tx
	asksAgain := tx.err != nil && tx.err.Outcome == ErrOutcomeUnknown && ender.verb == verbCommit
	switch {
	case asksAgain:
		tx.err = nil
	case tx.err != nil:
		return nil, tx.err
	case !tx.wrote && ender.verb == verbCommit:
		return nil, c.rollback(ctx) // each of its reads has been confirmed, so it cannot fail any more
	case tx.baton == "": // only a node can tell whether a RELEASE names the opener
		if _, err := c.runInside(ctx, nil); err != nil {
			return nil, err
		}
	}
	r, err := c.call(ctx, request{kind: kindCommit, baton: tx.baton, steps: []step{ender}, inDoubt: asksAgain})
	if err == nil && r.err != nil && r.err.Code != codeCommitted {
		if namesNoSavepoint := ender.verb == verbRelease && r.err.Code == "SQLITE_ERROR"; namesNoSavepoint && r.baton != "" {
			tx.baton = r.baton
			return nil, r.err
		}
		err = r.err
	}
	if err == nil || err.Outcome != ErrNotApplied {
		tx.run.noteCommit()
	}
	switch {
	case err != nil:
		return nil, c.lose(tx, err)
	case r.autocommit:
		c.tx, c.baton, c.unsettled = nil, r.baton, false
	case r.err == nil && ender.verb == verbRelease:
		tx.baton = r.baton
	default:
		c.tx = nil
	}
	return new(reply), nil
}

// rollback needs no answer, since a transaction that gets no COMMIT never commits, and waits for one
// only as long as ctx lasts. It fails only after a COMMIT in doubt, which it must not seem to have undone.
func (c *conn) rollback(ctx context.Context) *Error {
	tx := c.tx
	c.tx = nil
	switch {
	case tx == nil:
	case tx.err != nil && tx.err.Outcome == ErrOutcomeUnknown:
		return tx.err
	case tx.err == nil && tx.baton != "":
		answer := make(chan *reply, 1)
		go func() { answer <- c.sendRollback(tx.values, tx.baton) }()
		select {
		case r := <-answer:
			if r != nil && r.err == nil && r.autocommit {
				c.baton, c.unsettled = r.baton, false
			}
		case <-ctx.Done():
		}
	}
	return nil
}

// sendRollback returns nil if it gets no reply. Any goroutine may call it.
func (d *database) sendRollback(ctx context.Context, baton string) *reply {
	ctx, cancel := context.WithTimeout(ctx, rollbackTimeout)
	defer cancel()
	r, _ := d.call(ctx, request{kind: kindRollback, baton: baton, steps: []step{{sql: "ROLLBACK"}}})
	return r
}
