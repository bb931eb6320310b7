package database

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/database/stock"
	"github.com/flotilla-db/flotilla/internal/database/stream"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// A Socket call starts no further request once it has run for socketTime, or has a response of
// socketBytes. So each has nearly all of a call's limits to itself.
const (
	socketTime  = 100 * time.Millisecond
	socketBytes = 64 << 10
)

// autocommit is false for a transaction that has ended unasked, so that clients know to end it too.
// But not for one that is abandoned: the next statement will run in autocommit mode.
func (x *executor) autocommit() bool {
	return x.conn.Autocommit() && (!x.stream.Ended.Believed() || x.stream.Mark == stream.Abandoned)
}

// defers reports whether a request is left for the next call.
func (x *executor) defers(r *hrana.Request) bool {
	switch r.Type {
	case hrana.Execute, hrana.Batch, hrana.Sequence, hrana.Describe:
		if x.ranSQL {
			return x.phase.isOutdated() || x.out.Len() > socketBytes || x.m.now()-x.started > socketTime
		}
		x.ranSQL = true
	}
	return false
}

// describeError leaves only the code once the response is full, since every request may yet fail. The
// first errors beyond the limit still say what it is.
func (x *executor) describeError(err error) (code, message string) {
	limit := x.m.options.MaxResultSize
	switch code, message = describeError(cmp.Or(x.mask, err)); {
	case x.out.Settled() > limit+maxMessage:
		return code, code
	case err == errResultTooLarge:
		return code, fmt.Sprintf(message, limit)
	case err == stream.ErrLost && x.mask == nil:
		return code, message + ". The cause: " + string(x.lossCause)
	}
	return code, message
}

func (x *executor) fail(err error) { x.failWith(x.out.Fail, err) }

// failWith says so if the request has committed anything, or its client would send all of it again.
func (x *executor) failWith(write func(code, message string), err error) {
	x.onlyRead, x.offClock = false, true
	code, message := x.describeError(err)
	// Most libraries show only the message. Who builds a batch step by step sees each one's result.
	if x.partly && message != code && (x.steps == 0 || x.call.client() != stock.AnyClient) {
		message += "; the statements before it have committed"
	}
	// Our own clients commit such rows later, if the transaction outlasts the call.
	mayCommitLater := x.call.OwnClient && x.conn.KeptRows(err) && (x.txn != nil || x.call.beginName() != nil)
	if write(code, message); x.partly || x.conn.NotUndone(err) || mayCommitLater {
		x.out.NotUndone()
	}
}

func (x *executor) request(r *hrana.Request) {
	x.steps, x.began, x.partly, x.commitsBefore = x.stream.OwnSteps(r), false, false, x.conn.Commits()
	was := x.stream.Ended
	x.refusedOne = x.refusedOne && !x.stream.OnSocket // whose client has sent each request by itself
	x.wasOpen = !x.autocommit() && was != stream.Committed
	switch {
	case x.phase == closed:
		x.fail(errStreamClosed)
		return
	case x.call.Kind == Socket && x.defers(r):
		x.fail(errDeferred)
		return
	}
	err := x.guard.CheckRequest(x.at.Request, r)
	if err != nil {
		x.onlyRead = false
		code, message := x.describeError(err)
		x.call.client().FailRequest(&x.out, r, x.stream.OnCursor, code, message)
		x.requestFailed(r, was)
		return
	}
	switch r.Type {
	case hrana.Execute:
		x.out.Begin(hrana.Execute)
		x.step(&r.Stmt)
		x.out.End()
		return
	case hrana.Batch:
		if x.batch(r.Steps); slices.Contains(x.outcomes, hrana.Failed) {
			x.requestFailed(r, was)
		}
		return
	case hrana.GetAutocommit:
		x.out.Autocommit(x.autocommit())
		return
	case hrana.Describe:
		if err = x.describe(&r.Stmt); err == nil {
			return
		}
	case hrana.Sequence:
		if err = x.sequence(&r.Stmt); err != nil {
			x.requestFailed(r, was)
		}
	case hrana.StoreSQL:
		err = x.stream.Store(r.Stmt.SQLID, r.Stmt.SQL)
	case hrana.CloseSQL:
		x.stream.Forget(r.Stmt.SQLID)
	case hrana.Close:
		x.conn.Rollback()
		x.phase = closed
	}
	if err != nil {
		x.fail(err)
	} else {
		x.out.OK(r.Type)
	}
}

func (x *executor) batch(steps []hrana.Step) {
	x.out.Begin(hrana.Batch)
	outcomes, inTxn, ended := x.outcomes[:0], !x.autocommit(), x.stream.Ended
	for i := 0; i < len(steps) && x.halt == nil; i = len(outcomes) {
		inTxn = inTxn && !x.autocommit() // only the last step counts: a RELEASE may have committed
		if x.at.Step = i + 1; steps[i].Cond.Holds(outcomes, x.autocommit()) {
			before := x.stream.Ended
			x.refusedOne = x.refusedOne && i < x.steps
			x.partly = x.conn.Commits() != x.commitsBefore
			if outcomes = x.runSeries(steps, outcomes); len(outcomes) > i {
				continue
			}
			if outcomes = append(outcomes, x.step(&steps[i].Stmt)); i >= x.steps {
				x.stream.Ended = before // the application has not gone on
			}
		} else {
			outcomes = append(outcomes, hrana.Skipped)
			x.out.SkipStmt()
			if x.onlyRead { // another run might not skip it
				x.onlyRead = x.stream.Verb(&steps[i].Stmt) == sqlite.Rollback
			}
		}
	}
	endedEarlier := inTxn && !x.began && x.autocommit()
	if endedEarlier && x.call.Kind == PipelineV2 && !x.call.OwnClient && stock.RolledBackUnasked(&x.stream, steps, outcomes) {
		x.stream.Ended = cmp.Or(ended, stream.Failed)
	}
	x.outcomes = outcomes
	x.out.End()
}

func (x *executor) step(stmt *hrana.Stmt) hrana.Outcome {
	if err := x.statement(stmt); err != nil {
		x.failWith(x.out.FailStmt, err)
		return hrana.Failed
	}
	return hrana.Succeeded
}
