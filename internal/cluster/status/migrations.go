package status

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/account"
	"github.com/flotilla-db/flotilla/internal/cluster/health"
)

const (
	migrationsWait = 3 * time.Second
	// migrationsLast is how long system databases that have not changed are left asleep.
	migrationsLast = time.Minute
)

// migrations finds out which of the fleet's migrations have failed.
type migrations struct {
	read func(context.Context) ([]health.Migration, error)
	last atomic.Pointer[migrationsReading]
}

type migrationsReading struct {
	failed  []health.Migration
	changes uint64 // as in account.Result
	at      time.Time
}

// WatchMigrations has every verdict ask failed for the migrations that have failed. Call it before
// the node serves.
func (st *Status) WatchMigrations(failed func(context.Context) ([]health.Migration, error)) {
	st.migrations.read = failed
}

// addTo completes the facts of an account. Without the root or the directory it adds nothing, since
// asking would only wait, and the verdict is bad already.
func (m *migrations) addTo(ctx context.Context, facts *health.Facts, result account.Result) {
	if m.read == nil || !result.Complete() || result.Systems[0].Condition.State() == health.Unavailable {
		return
	}
	if last := m.last.Load(); last != nil && result.Changes != 0 && last.changes == result.Changes &&
		time.Since(last.at) < migrationsLast {
		facts.Migrations = last.failed
		return
	}
	ctx, cancel := context.WithTimeout(ctx, migrationsWait)
	defer cancel()
	failed, err := m.read(ctx)
	if err != nil {
		facts.MigrationsUnread = err.Error()
		return
	}
	facts.Migrations = failed
	m.last.Store(&migrationsReading{failed, result.Changes, time.Now()})
}
