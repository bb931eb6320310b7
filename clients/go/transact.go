package flotilla

import (
	"context"
	"database/sql"
	"errors"
	"sync/atomic"
	"time"
)

// Transact runs fn in a transaction that has the write lock, and commits that unless fn fails. If
// the transaction is lost, as when its leader changes, it runs fn again in a new one. So fn should
// change nothing outside the database. At most one run commits.
func Transact(ctx context.Context, db *sql.DB, fn func(*sql.Tx) error) error {
	return Retry(ctx, func(ctx context.Context) error {
		tx, err := db.BeginTx(ctx, nil)
		if err != nil {
			return typed(err)
		}
		defer tx.Rollback()
		if err := fn(tx); err != nil {
			return err
		}
		return typed(tx.Commit())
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
// give that its context. It runs again if it fails after a transaction of that context was lost,
// unless anything under that context may have committed. Without a deadline, Retry starts no run
// later than [DefaultTimeout] after the first has failed.
func Retry(ctx context.Context, fn func(context.Context) error) error {
	var firstFailure time.Time
	_, bounded := ctx.Deadline()
	for failures := 1; ; failures++ {
		r := &run{outer: runOf(ctx)}
		err := fn(context.WithValue(ctx, runKey{}, r))
		if failures == 1 {
			firstFailure = time.Now()
		}
		outOfTime := !bounded && time.Since(firstFailure) > DefaultTimeout
		if err == nil || !r.lost.Load() || r.committed.Load() || outOfTime {
			return err
		}
		select {
		case <-time.After(pause(failures)):
		case <-ctx.Done():
			return err
		}
	}
}

// A run is one call of Retry's function. The driver reports to it, since a library may hide errors.
type run struct {
	outer           *run
	lost, committed atomic.Bool
}

type runKey struct{}

// runOf returns nil outside Retry, on which the methods of a run do nothing.
func runOf(ctx context.Context) *run {
	r, _ := ctx.Value(runKey{}).(*run)
	return r
}

func (r *run) noteLoss() {
	if r != nil {
		r.lost.Store(true)
	}
}

func (r *run) noteCommit() {
	for ; r != nil; r = r.outer {
		r.committed.Store(true)
	}
}

// WithKey names the one piece of work that is done with the context, so that it is applied at most
// once within 24 hours, whichever process repeats it. A key has 1 to 255 printable ASCII characters.
//
//   - BeginTx fails with [ErrKeyCommitted] if a transaction with the key has committed.
//   - A write outside a transaction, or a [Batch], gets the result of the first with the key. It
//     gets [ErrKeyUsed] if its SQL or arguments differ, or after ten minutes.
//
// The keys of transactions are apart from the others.
func WithKey(ctx context.Context, key string) context.Context {
	return context.WithValue(ctx, keyKey{}, key)
}

type keyKey struct{}

func keyOf(ctx context.Context) (string, *Error) {
	key, given := ctx.Value(keyKey{}).(string)
	if given && (key == "" || len(key) > 255 || !fitsHeader(key)) {
		return "", misuse("a key must have 1 to 255 printable ASCII characters, and no space at either end")
	}
	return key, nil
}
