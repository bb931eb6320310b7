package flotilla

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"fmt"
	"io"

	"github.com/flotilla-db/flotilla/internal/hrana"
)

// A Statement is one of a [Batch]. Its arguments are those that Exec takes.
type Statement struct {
	SQL  string
	Args []any
}

// SQL makes a Statement.
func SQL(sql string, args ...any) Statement { return Statement{sql, args} }

// A Result is what a statement of a [Batch] gave. A value is nil, an int64, a float64, a string, a
// []byte or a time.Time.
type Result struct {
	Columns      []string
	Rows         [][]any
	RowsAffected int64
	LastInsertID int64
}

// Batch runs statements as one transaction, in one round trip, and returns a Result for each.
// Prefer it to [Transact]: it survives a change of leader, and holds no lock while it travels.
func Batch(ctx context.Context, db *sql.DB, statements ...Statement) (results []Result, err error) {
	steps, err := batchSteps(statements)
	if err != nil || len(statements) == 0 {
		return nil, err
	}
	ctx, cancel := bounded(ctx, db)
	defer cancel()
	pooled, err := db.Conn(ctx)
	if err != nil {
		return nil, typed(err)
	}
	defer pooled.Close()
	err = pooled.Raw(func(raw any) error {
		c, ok := raw.(*conn)
		if !ok {
			return misuse("Batch needs a sql.DB of this driver, and not of %T", raw)
		}
		reply, failure := c.runAlone(ctx, steps)
		if failure == nil {
			results, err = batchResults(reply.results[1 : 1+len(statements)])
			return err
		}
		if reply != nil && len(reply.results) > 0 && len(reply.results) <= len(statements) {
			return inStatement(failure, len(reply.results))
		}
		return failure
	})
	return results, err
}

func inStatement(e *Error, number int) *Error {
	e.Message += fmt.Sprintf(", in statement %d of the batch", number)
	return e
}

func batchSteps(statements []Statement) (_ []step, err error) {
	steps := append(make([]step, 0, len(statements)+2), beginWrite)
	var script []statement
	for i, s := range statements {
		var failure *Error
		if i == 0 || s.SQL != statements[i-1].SQL {
			script, failure = parse(s.SQL)
		}
		if failure == nil && (len(script) != 1 || script[0].verb.controls()) {
			failure = misuse("a Statement must be exactly one, and not begin or end a transaction or savepoint")
		}
		var args []driver.NamedValue
		if failure == nil {
			args, failure = convert(s.Args)
		}
		if failure == nil {
			steps, failure = bind(steps, script, args, true)
		}
		if failure != nil {
			return nil, inStatement(failure, i+1)
		}
	}
	if onlyReads(steps) {
		steps[0] = beginReadOnly
	}
	return append(steps, commit), nil
}

// convert does what database/sql does to the arguments of Exec.
func convert(args []any) ([]driver.NamedValue, *Error) {
	values := make([]driver.NamedValue, len(args))
	for i, arg := range args {
		named, ok := arg.(sql.NamedArg)
		if ok {
			arg = named.Value
		}
		value, err := driver.DefaultParameterConverter.ConvertValue(arg)
		if err != nil {
			return nil, refuse("ARGS_INVALID", "argument %d: %v", i+1, err)
		}
		values[i] = driver.NamedValue{Name: named.Name, Ordinal: i + 1, Value: value}
	}
	return values, nil
}

func batchResults(from []*hrana.Result) ([]Result, error) {
	results := make([]Result, len(from))
	for i, r := range from {
		results[i] = Result{RowsAffected: r.AffectedRows, LastInsertID: r.LastInsertRowID}
		if len(r.Cols) == 0 {
			continue
		}
		rows := newRows(from[i:i+1], nil, nil)
		results[i].Columns = rows.Columns()
		values := make([]driver.Value, len(r.Cols))
		for err := rows.Next(values); err != io.EOF; err = rows.Next(values) {
			if err != nil {
				return nil, fmt.Errorf("flotilla: the batch has committed, but its rows cannot be read: %w", err)
			}
			row := make([]any, len(values))
			for k, v := range values {
				row[k] = v
			}
			results[i].Rows = append(results[i].Rows, row)
		}
	}
	return results, nil
}
