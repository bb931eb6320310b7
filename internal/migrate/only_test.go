package migrate

import (
	"context"
	"io"
	"slices"
	"testing"

	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/hrana"
)

func TestChosenDatabasesGetAMigrationThatWaitsBehindAPause(t *testing.T) {
	f := startFleet(t)
	for _, name := range []string{"acme", "globex", "initech"} {
		f.create(name, table)
	}
	first, second := Submission{Migration{"1", insert}, ""}, Submission{Migration{"2", insert}, "1"}
	must(0, f.Submit(t.Context(), first, "acme"))
	must(0, f.Submit(t.Context(), second))
	f.work()
	for _, s := range []Submission{first, second} {
		if err := f.Submit(t.Context(), s, "globex"); err != nil {
			t.Fatal(err)
		}
	}
	if s := f.work(); s.State != StatePaused || s.OnlyDone != 1 {
		t.Errorf("%+v", s)
	}
	for name, want := range map[string]string{"acme": "1", "globex": "1 1", "initech": ""} {
		if got := f.query(name, "SELECT '' || n FROM t"); got != want {
			t.Errorf("%s has %q, and not %q", name, got, want)
		}
	}
}

func TestAMigrationOnTrialCannotBeKeptToSomeDatabases(t *testing.T) {
	f := startFleet(t)
	f.create("acme", table)
	must(0, f.submit("1", insert))
	if f.Submit(t.Context(), Submission{Migration: Migration{"1", insert}}, "acme") == nil {
		t.Error("it was accepted")
	}
	if s := f.work(); s.State != StateDone {
		t.Errorf("%+v", s)
	}
}

func TestAFileIsDueWhatItsNameWasChosenFor(t *testing.T) {
	f, ctx := startFleet(t), t.Context()
	f.create("acme", "SELECT 1")
	must(0, f.Submit(ctx, Submission{Migration: Migration{"1", table}}, "acme"))
	f.work()
	file := must(disk.NewTemp(t.TempDir()))
	defer file.Close()
	expect := func(name string, want ...string) {
		t.Helper()
		if got := must(f.Pending(ctx, name, file)); !slices.Equal(got, want) {
			t.Errorf("%s would get %q, and not %q", name, got, want)
		}
	}
	expect("acme", "1")
	expect("globex")
	must(0, f.Prepare(ctx, "acme", func() (*disk.Temp, error) { return file, nil }, io.Discard, ""))
	expect("acme")
	must(0, f.Withdraw(ctx, "1"))
	must(0, f.submit("2", insert))
	expect("globex", "2") // which is on trial
}

// overtaken is a fleet whose job runs just before a database is looked up.
type overtaken struct{ *fleet }

func (o overtaken) Entry(ctx context.Context, name string) (directory.Entry, error) {
	o.work()
	return o.fleet.Entry(ctx, name)
}

func TestAPausedStatusCountsAChosenDatabaseThatHasJustFinished(t *testing.T) {
	for schema, done := range map[string]int{table: 1, noTable: 0} {
		f, ctx := startFleet(t), t.Context()
		f.create("acme", schema)
		must(0, f.Submit(ctx, Submission{Migration: Migration{"1", insert}}, "acme"))
		c := must(f.store.read(ctx))
		s := must(New(overtaken{f}, quiet).statuses(ctx, c, c.history))[0]
		if s.State != StatePaused || s.Done != done || s.Failed != 1-done {
			t.Errorf("after %q: %+v", schema, s)
		}
	}
}

func TestAMigrationOutlastsItsOnlyCanary(t *testing.T) {
	f, ctx := startFleet(t), t.Context()
	f.create("acme", table)
	must(0, f.Submit(ctx, Submission{Migration: Migration{"1", insert}}, "acme"))
	must(f.Root(ctx, hrana.SQL(`UPDATE chosen SET database = 'deleted'`)))
	must(0, f.submit("2", insert))
	if c := must(f.store.read(ctx)); c.index("1") < 0 {
		t.Error("the next one has replaced it")
	}
}
