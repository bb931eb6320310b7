package database

import (
	"github.com/flotilla-db/flotilla/internal/database/stream"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// The steps of a batch that only change rows, with their BEGIN and COMMIT, run as a [sqlite.Series] where they can. That
// gives what statement.go would give for each. Whatever might be refused, or is in any way unusual, is left to that.

// maxPlainResult bounds the result of a statement without columns.
const maxPlainResult = 256

// runSeries runs the steps that follow those with an outcome, as far as they make a series, and appends their outcomes.
// The condition of the first must hold.
func (x *executor) runSeries(steps []hrana.Step, outcomes []hrana.Outcome) []hrana.Outcome {
	first := len(outcomes)
	if first+2 > x.steps || !x.mayRunSeries() || !x.series.Reset(x.conn) {
		return outcomes
	}
	guard, inTxn := x.guard, !x.conn.Autocommit()
	x.gatherSeries(steps[:x.steps], outcomes)
	shares := first == 0 && x.requestShares() && x.series.MayShare() && x.seriesEndsBatch(steps)
	if x.series.Len() < 2 || x.halt != nil || x.conn.Shared() && !shares {
		x.guard, x.at.Step = guard, first+1
		return outcomes
	}
	x.beginSeries()
	ran, err := x.series.Len(), error(nil)
	if shares {
		x.halt = x.series.RunShared()
	} else {
		ran, err = x.series.Run()
	}
	if x.endSeries(ran - 1); x.halt != nil {
		x.answerPlain(x.conn.SeriesPosition(), x.halt)
		return append(outcomes, hrana.Failed)
	}
	if ran < x.series.Len() { // the guard has seen some that did not run
		x.guard = guard
		for i := range ran {
			s, _ := x.series.Result(i)
			_ = x.guard.CheckStatement(s, &steps[first+i].Stmt, true)
			s.Release()
		}
	}
	x.at.Step = first + ran
	for i := range ran - 1 {
		s := x.answerPlain(i, nil)
		x.began = x.began || !inTxn
		x.follow(s.Verb(), inTxn, false, nil)
		outcomes, inTxn = append(outcomes, hrana.Succeeded), true
	}
	last := x.answerPlain(ran-1, err)
	if err = x.settle(last.Verb(), inTxn, err); err != nil {
		x.statementFailed(last.Verb(), err)
		x.failWith(x.out.FailStmt, err)
		return append(outcomes, hrana.Failed)
	}
	return append(outcomes, hrana.Succeeded)
}

func (x *executor) mayRunSeries() bool {
	undisturbed := x.stream.Ended == stream.NotEnded && !x.phase.isOutdated() && !x.offClock && x.emptyCommit.CommitRow == 0
	hasRoom := x.out.Len()+sqlite.MaxSeries*maxPlainResult <= min(freeResponse, x.m.options.MaxResultSize)
	return undisturbed && hasRoom && !x.canDivert && x.guard.ChecksAhead()
}

// seriesEndsBatch reports whether no further step will run if the series, which begins the batch, succeeds.
func (x *executor) seriesEndsBatch(steps []hrana.Step) bool {
	outcomes := make([]hrana.Outcome, 0, sqlite.MaxSeries+1)
	for i := range steps {
		switch {
		case i < x.series.Len():
			outcomes = append(outcomes, hrana.Succeeded)
		case steps[i].Cond.Holds(outcomes, true):
			return false
		}
	}
	return true
}

// gatherSeries takes each step that would run if all before it succeeded.
func (x *executor) gatherSeries(steps []hrana.Step, outcomes []hrana.Outcome) {
	clear(x.seriesSQL)
	x.seriesSQL = x.seriesSQL[:0]
	for i := len(outcomes); i < len(steps); i++ {
		stmt := &steps[i].Stmt
		sql, err := x.stream.Text(stmt)
		if err != nil || x.series.Len() > 0 && !steps[i].Cond.Holds(outcomes, false) {
			break
		}
		x.at.Step = i + 1
		s := x.series.Next(sql)
		if s == nil {
			break
		}
		args, err := x.arguments(s, x.pipeline.WithArgs(stmt))
		if err != nil || x.guard.CheckStatement(s, stmt, true) != nil {
			clear(args)
			s.Release()
			break
		}
		x.series.Add(s, args)
		clear(args)
		x.seriesSQL, outcomes = append(x.seriesSQL, sql), append(outcomes, hrana.Succeeded)
	}
}

// answerPlain writes the result of the series' ith statement, unless that has failed.
func (x *executor) answerPlain(i int, err error) *sqlite.Stmt {
	s, t := x.series.Result(i)
	x.note(s)
	x.reportIfSlow(x.seriesSQL[i], t.Took)
	if err == nil {
		x.out.BeginStmt(nil)
		x.out.EndStmtWith(t.Affected, t.LastInsertRowID, statsOf(0, t.Scanned, t.Written, t.Took))
	}
	return s
}
