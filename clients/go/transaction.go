package flotilla

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/flotilla-db/flotilla/internal/hrana"
)

// rollbackTimeout is as long as a node lets an idle transaction keep a writer waiting.
const rollbackTimeout = 5 * time.Second

// A transaction is one that spans calls. A node cannot know of a step that never reached it, and
// would commit the rest. So once a step has had no definite answer, nothing but ROLLBACK is sent.
type transaction struct {
	opener step
	baton  string // empty while the opener waits to travel with the first statement
	key    *key   // the caller's, or nil
	lane   lane
	// deniedKey is the one that it began under and could not have, so that it may only read.
	deniedKey      *key
	wrote, changed bool   // it has tried to; it may have succeeded
	err            *Error // why it cannot go on
	inDoubt        bool   // its COMMIT has had no definite answer
	run            *run
	trace          trace // if it has either key
	// values are those of the context that began it, for Config.TokenFor.
	values context.Context
}

// bound makes a statement whose context never ends, as that of Tx.Exec, end with its sql.Tx. It keeps the key and the run
// of that, even once a statement has ended the transaction.
func (c *conn) bound(ctx context.Context) context.Context {
	switch {
	case c.ofTx == nil, c.ofTx == ctx:
		return ctx
	case ctx.Done() == nil:
		return boundContext{c.ofTx, ctx, c.ofTx}
	}
	return boundContext{ctx, ctx, c.ofTx}
}

// A boundContext has the values of both.
type boundContext struct {
	context.Context
	statement, transaction context.Context
}

func (c boundContext) Value(key any) any {
	if value := c.statement.Value(key); value != nil {
		return value
	}
	return c.transaction.Value(key)
}

// forbidsBegin reports whether a BEGIN must not start over, as it does on a file once an error has rolled the
// transaction back. A sql.Tx would then commit only its second half, and a node would begin without the key.
func (c *conn) forbidsBegin() bool {
	return c.ofTx != nil || (c.tx.key != nil || c.tx.deniedKey != nil) && c.tx.err == nil
}

func errNested() *Error {
	return refuse("SQLITE_ERROR", "cannot start a transaction within a transaction")
}

// begin sends nothing, unless the caller has given a key, which is looked for under the write lock.
func (c *conn) begin(ctx context.Context, opener step) *Error {
	key, err := keyOf(ctx)
	if err != nil {
		return err
	}
	tx := &transaction{opener: opener, run: runOf(ctx), values: context.WithoutCancel(ctx)}
	tx.run.noteConcluded(false)
	if onlyReads := strings.HasSuffix(strings.ToUpper(strings.TrimSpace(opener.sql)), "READONLY"); key == nil || onlyReads {
		c.tx = tx
		return nil
	} else if opener.verb != verbBegin {
		return misuse("a transaction with a key must begin with BEGIN, and not with a savepoint")
	}
	tx.trace.work = tx.run.outermost()
	taken, err := key.take(tx)
	if err != nil {
		return err
	}
	if c.tx = tx; !taken { // as when an ORM reads back what it has committed
		tx.opener, tx.deniedKey = beginReadOnly, key
		return nil
	}
	tx.opener, tx.key = beginWrite, key
	if tx.run != nil && tx.run.isTransaction { // no other can follow, so it spends the key whatever it does
		tx.changed = true
	}
	if _, err = c.runInside(ctx, nil); err == nil {
		return nil
	}
	switch c.tx = nil; {
	case err.Outcome == ErrKeyCommitted:
		return key.noteFound(ctx, c.database, err)
	case err.Outcome == ErrKeyUsed:
		return key.settle(err)
	case err.needsUpgrade():
		err.Message = "a transaction with a key needs cluster version 4, which `flotilla cluster upgrade` gives"
	}
	return err
}

// whyNotWrite returns nil if the transaction's run, and the caller's key, allow a write or a COMMIT.
func (tx *transaction) whyNotWrite(ctx context.Context) *Error {
	if err := tx.run.refusal(); err != nil {
		return err
	} else if tx.deniedKey != nil {
		return tx.deniedKey.refuseWrite(ctx, tx.trace)
	}
	switch given, err := keyOf(ctx); {
	case err != nil:
		return err
	case given == nil || given.text == tx.key.name():
		return tx.key.whyNot(tx)
	case given.hasCommitted():
		return given.refuseWrite(ctx, trace{})
	default:
		return given.refusal("this transaction began without the key; give the key's context to BeginTx")
	}
}

var (
	mark   = step{sql: "SAVEPOINT flotilla_call", verb: verbSavepoint}
	undo   = step{sql: "ROLLBACK TO flotilla_call", verb: verbRollbackTo}
	unmark = step{sql: "RELEASE flotilla_call", verb: verbRelease}
)

// runWhole is runInside, but the transaction keeps nothing of the steps if one fails.
func (c *conn) runWhole(ctx context.Context, steps []step) (*reply, *Error) {
	tx := c.tx
	if len(steps) == 1 || onlyReads(steps) {
		return c.runInside(ctx, steps)
	} else if err := checkCounters(steps, c.lacks); err != nil {
		return nil, err
	}
	marks := !slices.ContainsFunc(steps, func(s step) bool { return s.verb == verbRollbackTo })
	if marks {
		steps = slices.Concat([]step{mark}, steps, []step{unmark})
	}
	reply, err := c.runInside(ctx, steps)
	if err == nil && marks {
		reply.results = reply.results[1 : len(reply.results)-1]
	}
	if err == nil || tx.err != nil {
		return reply, err
	}
	if err.Outcome = ErrNotApplied; !marks {
		return nil, c.lose(tx, err)
	} else if _, failure := c.runInside(ctx, []step{undo, unmark}); failure != nil {
		return nil, c.lose(tx, failure)
	}
	return nil, err
}

// runInside runs steps that cannot commit. An error of their SQL leaves the transaction open.
func (c *conn) runInside(ctx context.Context, steps []step) (*reply, *Error) {
	tx := c.tx
	if tx.err != nil {
		return nil, tx.err.clone()
	} else if err := checkCounters(steps, c.lacks); err != nil {
		return nil, err
	}
	if tx.key != nil || tx.deniedKey != nil {
		tx.trace.note(steps)
	}
	if writes(steps) {
		if err := tx.whyNotWrite(ctx); err != nil {
			return nil, c.lose(tx, err)
		}
	}
	tx.wrote = tx.wrote || !onlyReads(steps)
	r := request{kind: kindStep, baton: tx.baton, lane: &tx.lane, steps: steps, lacks: c.lacks}
	reply, err := c.advance(ctx, r)
	if err == nil && len(steps) > 0 && c.needsCursor(r, reply) {
		r.baton, r.asCursor = tx.baton, true
		reply, err = c.advance(ctx, r)
	}
	if err != nil {
		return nil, c.lose(tx, err)
	} else if reply.err != nil && reply.err.Outcome == ErrPartlyApplied {
		reply.err.keptIn = tx.run
	}
	return reply, reply.err
}

// mayHaveChanged takes the steps of a call, and the results of those that have succeeded.
func mayHaveChanged(steps []step, results []*hrana.Result) bool {
	for i := range steps {
		wroteNoRow := i < len(results) && steps[i].sets != 0 && results[i].RowsWritten == 0 && results[i].AffectedRows == 0
		if !wroteNoRow && !onlyReads(steps[i:i+1]) {
			return true
		}
	}
	return false
}

// advance has an error if the transaction cannot go on.
func (c *conn) advance(ctx context.Context, r request) (reply *reply, err *Error) {
	tx, steps := c.tx, r.steps
	if tx.baton != "" {
		reply, err = c.call(ctx, r)
	} else if reply, err = c.open(ctx, request{kind: kindBegin, key: tx.key.name(), lane: &tx.lane, steps: append([]step{tx.opener}, steps...)}); err == nil {
		mayOnlyRead := len(reply.results) == 0 && reply.err.Code == "SQLITE_READONLY"
		if mayOnlyRead && tx.opener.sql == beginWrite.sql && tx.key == nil && !c.isSession { // a library asks for the lock in case
			tx.opener = beginReadOnly
			return c.advance(ctx, r)
		} else if len(reply.results) == 0 {
			return nil, reply.err
		}
		reply.results = reply.results[1:]
	}
	if err != nil {
		return nil, err
	}
	tx.changed = tx.changed || mayHaveChanged(steps, reply.results)
	c.noteResults(steps, reply)
	if !reply.isInTransaction() {
		return nil, cmp.Or(reply.err, misuse("the transaction has ended unexpectedly"))
	}
	tx.baton = reply.baton
	return reply, nil
}

// lose ends a transaction that cannot go on. The ROLLBACK only frees the lock sooner, so nobody waits for it.
func (c *conn) lose(tx *transaction, err *Error) *Error {
	if tx.err == nil {
		lost := *err
		tx.err, lost.Key = &lost, cmp.Or(tx.key.name(), err.Key)
		if err.Retryable {
			lost.Message = "the transaction is lost, and may be started over: " + err.Message
			tx.run.noteLoss(&lost, tx.wrote)
		}
		tx.key.giveBack(tx, tx.wrote && strings.HasPrefix(err.Code, "SQLITE_"))
		if tx.baton != "" && !tx.inDoubt {
			go c.sendRollback(tx.values, tx.baton, &tx.lane)
		}
	}
	return tx.err.clone()
}

// commit runs a COMMIT, or a RELEASE that may be one. After an error, the transaction waits for its ROLLBACK,
// or if it is in doubt for another COMMIT.
func (c *conn) commit(ctx context.Context, ender step) (*reply, *Error) {
	tx := c.tx
	if tx.key != nil && tx.err == nil { // one that has changed nothing leaves the key to the next, for which an ORM may mean it
		if tx.wrote = tx.changed; !tx.changed {
			tx.key.leaveUnspent(c.database)
		}
	}
	switch asksAgain := tx.inDoubt && ender.verb == verbCommit; {
	case asksAgain:
	case tx.err != nil:
		return nil, tx.err.clone()
	case !tx.wrote && ender.verb == verbCommit:
		tx.run.noteConcluded(true)
		return nil, c.rollback(ctx) // each of its reads has been confirmed, so it cannot fail any more
	case tx.baton == "": // only a node can tell whether a RELEASE names the opener
		if _, err := c.runInside(ctx, nil); err != nil {
			return nil, err
		}
	}
	r, err := c.sendCommit(ctx, ender)
	stays := ender.verb == verbRelease && r.isInTransaction() && (r.err == nil || r.err.Code == "SQLITE_ERROR")
	switch {
	case stays:
		tx.baton = r.baton
		return new(reply), err
	case err != nil:
		tx.err = nil
		return nil, c.lose(tx, err)
	case r.autocommit:
		c.baton, c.unsettled = r.baton, false
	}
	c.tx = nil
	tx.run.noteConcluded(true)
	return new(reply), nil
}

// sendCommit has a reply if a node has given a definite one.
func (c *conn) sendCommit(ctx context.Context, ender step) (r *reply, err *Error) {
	tx := c.tx
	asking := request{kind: kindCommit, baton: tx.baton, lane: &tx.lane, steps: []step{ender}, inDoubt: tx.inDoubt}
	ask := func() (committed bool, err *Error) {
		r, err = c.call(ctx, asking)
		if err == nil && r.err != nil && r.err.Code != codeCommitted {
			err = r.err
		}
		tx.inDoubt = err != nil && err.Outcome == ErrOutcomeUnknown
		return err == nil && (r.err != nil || r.autocommit || r.baton == ""), err
	}
	if tx.wrote && !tx.inDoubt {
		if err := tx.whyNotWrite(ctx); err != nil {
			return nil, err
		}
	}
	if tx.key == nil {
		err = commitIn(ctx, tx.run, tx, ask)
	} else {
		err = tx.key.commit(c.database, tx, func() *Error { return commitIn(ctx, tx.run, tx.key.text, ask) })
	}
	if err != nil && r == nil {
		return nil, stillInDoubt(err, asking)
	}
	return r, err
}

// rollback needs no answer, since a transaction that gets no COMMIT never commits, and waits for one
// only as long as ctx lasts. It fails only after a COMMIT in doubt, which it must not seem to have undone.
func (c *conn) rollback(ctx context.Context) *Error {
	tx := c.tx
	c.tx = nil
	switch {
	case tx == nil:
	case tx.inDoubt:
		return tx.err.clone()
	case tx.err == nil && tx.baton != "":
		tx.key.giveBack(tx, true)
		answer := make(chan *reply, 1)
		go func() { answer <- c.sendRollback(tx.values, tx.baton, &tx.lane) }()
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
func (d *database) sendRollback(ctx context.Context, baton string, l *lane) *reply {
	ctx, cancel := context.WithTimeout(ctx, rollbackTimeout)
	defer cancel()
	r, _ := d.call(ctx, request{kind: kindRollback, baton: baton, lane: l, steps: []step{{sql: "ROLLBACK"}}})
	return r
}
