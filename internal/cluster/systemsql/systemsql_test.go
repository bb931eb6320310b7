package systemsql

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/hrana"
)

func replying(r database.Reply) DB {
	return func(_ database.Call, done func(database.Reply)) { done(r) }
}

// Only proof may come out as ErrNotApplied.
func TestOutcomes(t *testing.T) {
	failing := func(code string) DB {
		return func(c database.Call, done func(database.Reply)) {
			done(database.Reply{Body: database.Failure(c, code, "why")})
		}
	}
	for name, c := range map[string]struct {
		db   DB
		want error
	}{
		"refused":         {replying(database.Reply{Status: database.NotApplied}), ErrNotApplied},
		"unanswered":      {replying(database.Reply{Status: database.Unknown}), ErrUnknown},
		"deleted":         {replying(database.Reply{Status: database.Deleted}), ErrNoDatabase},
		"unreadable":      {replying(database.Reply{Body: []byte("{")}), ErrUnknown},
		"refused in body": {failing(hrana.CodeNotApplied), ErrNotApplied},
		"unknown in body": {failing(hrana.CodeOutcomeUnknown), ErrUnknown},
	} {
		_, err := c.db.Transaction(t.Context(), hrana.SQL("DELETE FROM t"))
		if !errors.Is(err, c.want) {
			t.Errorf("%s: %v", name, err)
		}
	}
	_, err := failing("SQLITE_CONSTRAINT").Steps(t.Context(), hrana.SQL("DELETE FROM t"))
	if e, ok := errors.AsType[*hrana.Error](err); !ok || e.Code != "SQLITE_CONSTRAINT" {
		t.Errorf("SQLite's own error came out as %v", err)
	}
}

func TestGivingUpIsProofOnlyBeforeSending(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	silent := DB(func(database.Call, func(database.Reply)) { cancel() })
	for _, want := range []error{ErrUnknown, ErrNotApplied} {
		if _, err := silent.Steps(ctx, hrana.SQL("DELETE FROM t")); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

// The router repeats a read-only call freely, so no write may pass for one.
func TestOnlyPlainReadsAreReadOnly(t *testing.T) {
	for sql, want := range map[string]bool{
		"SELECT 1": true, "DELETE FROM t": false, "WITH x AS (SELECT 1) DELETE FROM t": false,
	} {
		DB(func(c database.Call, done func(database.Reply)) {
			if c.ReadOnly != want || !c.System {
				t.Errorf("%s: read-only %v, system %v", sql, c.ReadOnly, c.System)
			}
			done(database.Reply{Status: database.NotApplied})
		}).Transaction(t.Context(), hrana.SQL(sql))
	}
}

func TestRetryKeepsDoubt(t *testing.T) {
	answer := errors.New("an answer")
	for _, c := range []struct{ first, later, want error }{
		{ErrNotApplied, ErrNotApplied, ErrNotApplied},
		{ErrUnknown, ErrNotApplied, ErrUnknown},
		{ErrUnknown, answer, answer},
		{ErrUnknown, nil, nil},
		{answer, nil, answer},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			next := c.first
			got := Retry(ctx, func() (err error) {
				err, next = next, c.later
				return err
			})
			if got != c.want {
				t.Errorf("%v and then %v gave %v", c.first, c.later, got)
			}
		})
	}
}
