package migrate

import (
	"slices"
	"testing"

	"github.com/flotilla-db/flotilla/internal/cluster/rescue"
	"github.com/flotilla-db/flotilla/internal/hrana"
)

// large is a fleet of so many nodes that its shards get copies of the catalog.
type large struct{ *fleet }

func (large) Size() int { return oneHome + 1 }

// lag returns a function that rescues the root from a replica that stands where it does now.
func (f *fleet) lag() (rescued func()) {
	var keep, back []hrana.Statement
	for _, table := range []string{"migrations", "holds", "catalog_serial", "catalog_version"} {
		keep = append(keep, hrana.SQL(`CREATE TABLE old_`+table+` AS SELECT * FROM `+table))
		back = append(back, hrana.SQL(`DELETE FROM `+table),
			hrana.SQL(`INSERT INTO `+table+` SELECT * FROM old_`+table), hrana.SQL(`DROP TABLE old_`+table))
	}
	must(f.Root(f.t.Context(), keep...))
	return func() {
		must(f.Root(f.t.Context(), append(back, hrana.SQL(`CREATE TABLE `+rescue.RootMark+` (saved)`))...))
		f.top.CountRescue()
	}
}

func TestARescuedRootTakesBackWhatTheDirectoryKnowsToBeForbidden(t *testing.T) {
	f, ctx := startFleet(t), t.Context()
	f.Migrator = New(large{f}, quiet)
	want := func(when string, held ...string) {
		t.Helper()
		c := must(f.store.read(ctx))
		if !slices.Equal(c.held, held) || !slices.Equal(c.withdrawn, []string{"2", "3"}) || len(c.history) != 1 {
			t.Fatalf("%s: %q are held, %q withdrawn, and %d in force", when, c.held, c.withdrawn, len(c.history))
		}
	}
	must(0, f.submit("1", table))
	must(0, f.submit("2", insert))
	f.work()
	must(0, f.Hold(ctx, "early", ""))

	rescued := f.lag()
	must(0, f.Release(ctx, "early", ""))
	must(0, f.submit("3", insert))
	must(0, f.Withdraw(ctx, "2"))
	must(0, f.Withdraw(ctx, "3"))
	must(0, f.Hold(ctx, "acme", ""))
	rescued()
	want("from a root that lagged", "acme")

	// Now it is the copies that lag.
	must(0, f.Release(ctx, "acme", ""))
	f.lag()()
	want("from a root that was ahead")
}
