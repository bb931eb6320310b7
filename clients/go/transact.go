package flotilla

import (
	"context"
	"database/sql"
	"errors"
	"time"
)

// Transact runs fn in a transaction that has the write lock, and commits that unless fn fails. If
// the transaction is lost, as when its leader changes, it runs fn again in a new one. So fn should
// change nothing outside the database. At most one run commits.
func Transact(ctx context.Context, db *sql.DB, fn func(*sql.Tx) error) error {
	return retry(ctx, true, func(ctx context.Context) error {
		waiting, cancel := bounded(ctx, db)
		pooled, err := db.Conn(waiting)
		if cancel(); err != nil {
			return typed(err)
		}
		defer pooled.Close()
		tx, err := pooled.BeginTx(ctx, nil)
		if err != nil {
			return typed(err)
		}
		defer tx.Rollback()
		if err := fn(tx); err != nil {
			return err
		}
		err = tx.Commit()
		if _, ofDriver := errors.AsType[*Error](err); !ofDriver && runOf(ctx).hasConcluded() {
			return nil // fn has committed it
		}
		return typed(err)
	})
}

// typed gives an outcome to the errors of database/sql, which come before the driver is called.
func typed(err error) error {
	if _, ok := errors.AsType[*Error](err); ok || err == nil {
		return err
	}
	return &Error{Outcome: ErrNotApplied, Message: err.Error(), cause: err}
}

// Once is [Transact] for work that has a name, such as the id of a request. Of all calls with one
// key within 24 hours, by any process, at most one commits. The others return false and nil. So
// it is safe to call again after any error, and after a crash.
func Once(ctx context.Context, db *sql.DB, key string, fn func(*sql.Tx) error) (committed bool, err error) {
	err = Transact(WithKey(ctx, key), db, fn)
	if e, ok := errors.AsType[*Error](err); ok && e.Outcome == ErrKeyCommitted && e.Key == key {
		return false, nil
	}
	return err == nil, err
}

// Retry is [Transact] for a library that begins and commits by itself, such as an ORM. fn must
// give that its context. It runs again if a transaction of that context was lost, even if it has hidden
// that error, unless anything under that context may have committed. The outcome of an [Error] speaks for
// all of fn. Without a deadline, Retry starts no run later than [DefaultTimeout] after the first has failed.
func Retry(ctx context.Context, fn func(context.Context) error) error { return retry(ctx, false, fn) }

// spendKey comes after work that has succeeded. If that has changed nothing, it is done too.
func spendKey(ctx context.Context) error {
	k, _ := keyOf(ctx) // a malformed one has had no transaction
	d := k.takeUnspent()
	if d == nil {
		return nil
	}
	return retry(ctx, true, func(ctx context.Context) error {
		c := &conn{database: d}
		if err := c.begin(ctx, beginWrite); err != nil {
			return err
		}
		_, err := c.commit(ctx, commit)
		return err.orNil()
	})
}

func retry(ctx context.Context, isTransaction bool, fn func(context.Context) error) error {
	var firstFailure time.Time
	_, bounded := ctx.Deadline()
	for failures := 1; ; failures++ {
		r := &run{outer: runOf(ctx), isTransaction: isTransaction}
		err := fn(context.WithValue(ctx, runKey{}, r))
		if err == nil {
			err = r.unfinished().orNil()
		}
		if err == nil {
			return spendKey(ctx)
		}
		if failures == 1 {
			firstFailure = time.Now()
		}
		outOfTime := !bounded && time.Since(firstFailure) > DefaultTimeout
		if !r.mayStartOver() || outOfTime {
			r.endWith(err)
			return err
		}
		select {
		case <-time.After(pause(failures)):
		case <-ctx.Done():
			return err
		}
	}
}
