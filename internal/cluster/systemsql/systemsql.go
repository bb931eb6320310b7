// Package systemsql runs Flotilla's own SQL on replicated databases.
//
// It speaks Hrana to the router like any client, so the directory has the same guarantees as a
// tenant's database: every call is linearizable, and [ErrNotApplied] is proof.
package systemsql

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/hrana"
)

var (
	// ErrNotApplied is proof that the call changed nothing and never will.
	ErrNotApplied = errors.New("not applied")
	// ErrUnknown reports a call that is applied wholly or not at all.
	ErrUnknown = errors.New("outcome unknown")
	// ErrNoDatabase reports that the call found no database to run on.
	ErrNoDatabase = errors.New("no such database")
)

// DB hands a call to one database, and calls done exactly once.
type DB func(c database.Call, done func(database.Reply))

// Steps runs the statements in order on a stream of their own, until one fails. It returns the
// results of those before it and SQLite's *hrana.Error. A transaction left open is rolled back.
func (db DB) Steps(ctx context.Context, stmts ...hrana.Statement) ([]hrana.Result, error) {
	results, _, err := db.call(ctx, hrana.Steps(stmts...), !slices.ContainsFunc(stmts, mayWrite))
	return results, err
}

// StepsIf is Steps in two calls. The statements of begin end by opening a transaction, which is
// rolled back unless check then returns nil. No other write comes between that check and the rest.
func (db DB) StepsIf(ctx context.Context, begin []hrana.Statement, check func() error,
	rest []hrana.Statement) error {
	_, baton, err := db.call(ctx, hrana.FirstSteps(begin...), false)
	if err != nil {
		return err
	}
	if err := check(); err != nil {
		// Should this fail, the transaction ends by being idle.
		_, _, _ = db.call(ctx, hrana.LastSteps(baton), false)
		return err
	}
	_, _, err = db.call(ctx, hrana.LastSteps(baton, rest...), false)
	return err
}

func (db DB) call(ctx context.Context, body []byte, readOnly bool) (
	_ []hrana.Result, baton string, _ error) {
	if err := ctx.Err(); err != nil {
		return nil, "", fmt.Errorf("%w: %w", ErrNotApplied, err)
	}
	replies := make(chan database.Reply, 1)
	db(database.Call{Kind: database.PipelineV2, Body: body, System: true, ReadOnly: readOnly},
		func(r database.Reply) { replies <- r })
	select {
	case r := <-replies:
		response, err := parse(r)
		if err != nil {
			return nil, "", err
		}
		results, err := resultsOf(response.Answers[0])
		return results, response.Baton, err
	case <-ctx.Done():
		return nil, "", fmt.Errorf("%w: %w", ErrUnknown, ctx.Err())
	}
}

// mayWrite is false for plain reads, which the router repeats as soon as a leader is lost.
func mayWrite(s hrana.Statement) bool {
	return !strings.HasPrefix(s.SQL, "SELECT ") && s.SQL != "BEGIN" && s.SQL != "COMMIT"
}

// Transaction commits all of the statements or none.
func (db DB) Transaction(ctx context.Context, stmts ...hrana.Statement) ([]hrana.Result, error) {
	steps := append([]hrana.Statement{hrana.SQL("BEGIN")}, stmts...)
	results, err := db.Steps(ctx, append(steps, hrana.SQL("COMMIT"))...)
	if err != nil {
		return nil, err
	}
	return results[1 : len(results)-1], nil
}

func parse(r database.Reply) (none hrana.Response, _ error) {
	switch r.Status {
	case database.OK:
	case database.NoGroup, database.Deleted:
		return none, ErrNoDatabase
	case database.Unknown:
		return none, fmt.Errorf("%w: %s", ErrUnknown, r.Message)
	default:
		return none, fmt.Errorf("%w: %s", ErrNotApplied, r.Message)
	}
	response, err := hrana.ParseResponse(r.Body)
	if err != nil || len(response.Answers) == 0 {
		return none, fmt.Errorf("%w: unreadable response: %v", ErrUnknown, err)
	}
	return response, nil
}

func resultsOf(batch hrana.Answer) ([]hrana.Result, error) {
	if batch.Err != nil {
		return nil, outcome(batch.Err)
	}
	results := make([]hrana.Result, 0, len(batch.StepResults))
	for i, result := range batch.StepResults {
		if result == nil {
			return results, outcome(batch.StepErrors[i])
		}
		results = append(results, *result)
	}
	return results, nil
}

// outcome tells Flotilla's two outcomes from SQLite's errors.
func outcome(e *hrana.Error) error {
	switch e.Code {
	case hrana.CodeNotApplied:
		return fmt.Errorf("%w: %s", ErrNotApplied, e.Message)
	case hrana.CodeOutcomeUnknown:
		return fmt.Errorf("%w: %s", ErrUnknown, e.Message)
	}
	return e
}
