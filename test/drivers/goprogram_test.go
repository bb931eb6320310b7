package drivers

import (
	"cmp"
	"context"
	"database/sql"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	_ "github.com/mattn/go-sqlite3"

	flotilla "github.com/flotilla-db/flotilla/clients/go"
)

type goInterpreter struct {
	t        *testing.T
	url      string
	db, file *sql.DB

	mu    sync.Mutex
	later []func()
}

// A place is where an op runs: on a transaction if there is one.
type place struct {
	ctx context.Context
	db  *sql.DB
	tx  *sql.Tx
}

var errOwn = errors.New("the application's own")

var outcomeNames = map[error]string{
	flotilla.ErrNotApplied: notApplied, flotilla.ErrPartlyApplied: partly, flotilla.ErrOutcomeUnknown: "unknown",
	flotilla.ErrKeyUsed: "key_used", flotilla.ErrKeyCommitted: "key_committed",
}

func (g *goInterpreter) open(driver, source string) *sql.DB {
	db := must(sql.Open(driver, source))
	db.SetMaxOpenConns(1)
	g.t.Cleanup(func() { db.Close() })
	return db
}

func (g *goInterpreter) serve(o op) *ending {
	e := new(ending)
	_ = g.run(place{ctx: g.t.Context(), db: g.db}, o, e) // which e has
	for _, run := range g.later {
		run()
	}
	g.later = nil
	return e
}

func (g *goInterpreter) run(p place, o op, e *ending) error {
	err := g.do(p, o, e)
	if e.Outcome = cmp.Or(e.Outcome, succeeded); err != nil {
		e.Outcome, e.Message = failed, err.Error()
	}
	if own, ok := errors.AsType[*flotilla.Error](err); ok {
		e.Outcome = outcomeNames[own.Outcome]
	}
	return err
}

func (g *goInterpreter) runAll(p place, ops []op, e *ending) (err error) {
	e.Inner = nil
	for i := 0; i < len(ops) && err == nil; i++ {
		e.Inner = append(e.Inner, new(ending))
		err = g.run(p, ops[i], e.Inner[i])
	}
	return err
}

func (g *goInterpreter) do(p place, o op, e *ending) (err error) {
	inner := func(ctx context.Context) error { return g.runAll(place{ctx, p.db, p.tx}, o.Do, e) }
	inTx := func(tx *sql.Tx) error { return g.runAll(place{p.ctx, p.db, tx}, o.Do, e) }
	switch o.Kind {
	case "open":
		g.url = fmt.Sprint(o.Text, "?onlyGivenNodes=", !o.Discovers)
		g.db, g.file = g.open("flotilla", g.url), g.open("sqlite3", ":memory:")
	case "file":
		e.Rows, err = firstColumn(g.file.Query(o.Text))
	case "statement":
		e.Rows, err = p.query(o.Text)
	case "script", "batch":
		err = p.runList(o)
	case "transact":
		err = flotilla.Transact(p.ctx, p.db, inTx)
	case "tx":
		tx, err := p.db.BeginTx(p.ctx, nil)
		if err != nil {
			return err
		}
		defer tx.Rollback()
		if err := inTx(tx); err != nil {
			return err
		}
		return tx.Commit()
	case "retry":
		err = flotilla.Retry(p.ctx, inner)
	case "once":
		if err = flotilla.Retry(flotilla.WithKey(p.ctx, o.Text), inner); errors.Is(err, flotilla.ErrKeyCommitted) {
			e.Outcome, err = doneBefore, nil
		}
	case "key":
		err = inner(flotilla.WithKey(p.ctx, o.Text))
	case "try":
		_ = inner(p.ctx)
	case "together":
		err = g.runTogether(p, o.Do, time.Duration(o.Milliseconds)*time.Millisecond, e)
	case "sleep":
		time.Sleep(time.Duration(o.Milliseconds) * time.Millisecond)
	case "later":
		g.mu.Lock()
		defer g.mu.Unlock()
		g.later = append(g.later, func() { _ = g.runAll(place{ctx: p.ctx, db: g.db}, o.Do, e) })
	default:
		err = errOwn
	}
	return err
}

func (g *goInterpreter) runTogether(p place, ops []op, gap time.Duration, e *ending) error {
	open := func() *sql.DB { return g.open("flotilla", g.url) }
	if gap > 0 {
		g.db.SetMaxOpenConns(0)
		defer g.db.SetMaxOpenConns(1)
		open = func() *sql.DB { return g.db }
	}
	var all sync.WaitGroup
	errs := make([]error, len(ops))
	for i := range ops {
		e.Inner = append(e.Inner, new(ending))
		db, own := open(), e.Inner[i]
		all.Go(func() { errs[i] = g.run(place{ctx: p.ctx, db: db}, ops[i], own) })
		time.Sleep(gap)
	}
	all.Wait()
	return cmp.Or(errs...)
}

func (p place) query(text string) ([]string, error) {
	if p.tx != nil {
		return firstColumn(p.tx.QueryContext(p.ctx, text))
	}
	return firstColumn(p.db.QueryContext(p.ctx, text))
}

func (p place) runList(o op) (err error) {
	if o.Kind == "script" || p.tx != nil {
		_, err = p.query(strings.Join(o.List, ";\n"))
		return err
	}
	var statements []flotilla.Statement
	for _, text := range o.List {
		statements = append(statements, flotilla.SQL(text))
	}
	_, err = flotilla.Batch(p.ctx, p.db, statements...)
	return err
}

func firstColumn(rows *sql.Rows, err error) (values []string, _ error) {
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	for rows.Next() {
		var v string
		if err := rows.Scan(&v); err != nil {
			return nil, err
		}
		values = append(values, v)
	}
	return values, rows.Err()
}
