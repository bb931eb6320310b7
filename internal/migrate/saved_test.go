package migrate

import (
	"errors"
	"slices"
	"testing"

	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/hrana"
)

// recoverFrom makes some databases between the two steps, as a recovery does.
func (f *fleet) recoverFrom(other *fleet, names ...string) {
	saved := must(other.Save(f.t.Context()))
	must(0, f.InstallRestrictions(f.t.Context(), saved))
	for _, name := range names {
		f.create(name, "CREATE TABLE t AS SELECT 'paid'")
	}
	must(0, f.InstallMigrations(f.t.Context(), saved))
}

func TestARepeatedRecoveryTakesLaterWithdrawalsAndHolds(t *testing.T) {
	f, spare, ctx := startFleet(t), startFleet(t), t.Context()
	must(0, f.Hold(ctx, "released", ""))
	must(0, f.submit("1", "CREATE TABLE IF NOT EXISTS t (v); DELETE FROM t"))
	f.work()
	spare.recoverFrom(f, "released")
	must(0, spare.Release(ctx, "released", ""))
	must(0, f.Withdraw(ctx, "1"))
	must(0, f.Hold(ctx, "audit", ""))
	must(0, spare.InstallRestrictions(ctx, must(f.Save(ctx))))
	if got := must(spare.readSaved(ctx)); got.Migrations[0].Stage != withdrawn || !slices.Equal(got.Held, []string{"audit"}) {
		t.Errorf("before any database is made, the catalog is %+v", got)
	}
}

func TestARepeatedRecoveryFollowsAMigrationThatWasPaused(t *testing.T) {
	for _, corrected := range []bool{false, true} {
		f, spare, ctx := startFleet(t), startFleet(t), t.Context()
		must(0, f.submit("1", "DELETE FROM t"))
		id := must(f.readSaved(ctx)).Migrations[0].ID
		must(0, f.store.restage(ctx, id, onTrial, paused))
		if spare.recoverFrom(f); corrected {
			must(f.Root(ctx, hrana.SQL(`UPDATE migrations SET id = id + 1, sql = sql || ' WHERE 0'`)))
			if err := spare.InstallRestrictions(ctx, must(f.Save(ctx))); !errors.Is(err, cluster.ErrRefused) {
				t.Errorf("the first text passes for its correction: %v", err)
			}
			continue
		}
		must(0, f.store.restage(ctx, id, paused, released))
		if spare.recoverFrom(f); must(spare.readSaved(ctx)).Migrations[0].Stage != released {
			t.Error("it stays paused")
		}
	}
}
