package migrate

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http/httptest"
	"reflect"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/format"
	"github.com/flotilla-db/flotilla/internal/host"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/sqlite"
	"github.com/flotilla-db/flotilla/internal/transport"
)

// A fleet is a cluster of one node with real databases. A test runs the job step by step.
type fleet struct {
	*Migrator
	t         *testing.T
	host      *host.Host
	databases *database.Manager
	top       *topology.Topology
	names     *directory.Directory

	old   bool // submit stores a migration as release 0.1.0 has left it
	third bool // the cluster has yet to be upgraded
	blank bool // the node has not joined
	// away has the databases that do not answer. One that is about to leave commits first.
	away, leaving sync.Map
	// outwaited is set when a visit gives up on the root, having waited its time.
	outwaited atomic.Bool
	// detaining keeps the next write to the root on its way, until detained is called.
	detaining bool
	detained  func()
	// passes, if set, says which writes are not the one to keep.
	passes func(sql string) bool
}

var quiet = slog.New(slog.DiscardHandler)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func startFleet(t *testing.T) *fleet {
	link := must(transport.Listen(transport.Options{Name: "n", Listen: "127.0.0.1:0", Logger: quiet}))
	f := &fleet{t: t, top: topology.New("test", []topology.Node{{Name: "n"}})}
	f.host = must(host.Open(host.Options{
		Name: "n", FS: must(disk.NewOS(t.TempDir())), Transport: link, Logger: quiet,
	}))
	f.databases = database.NewManager(f.host,
		database.Options{BatonKey: []byte("key"), TempDir: t.TempDir(), Logger: quiet})
	f.host.Start(f.databases.RunRound)
	t.Cleanup(func() { f.databases.Close(); f.host.Close(); link.Close() })
	f.top.Lay(func() uint64 { return f.found("_system") })
	f.names, f.Migrator = directory.New(f), New(f, quiet)
	for _, s := range f.top.Shards {
		must(0, f.names.Init(t.Context(), s))
	}
	return f
}

func (f *fleet) found(name string) uint64 {
	group := rand.Uint64() >> 1
	config := multiraft.Config{
		Name:    name,
		Members: []multiraft.Member{{Replica: 1, Node: "n", Incarnation: f.host.Incarnation()}},
	}
	return must(group, f.host.Found(f.t.Context(), group, config, nil, true))
}

// create makes a database whose operator has said that it has had no migration.
func (f *fleet) create(name, sql string) {
	f.createUnstated(name, sql)
	must(f.Adopt(f.t.Context(), Adoption{Database: name, Applied: []Mark{}}))
}

func (f *fleet) createUnstated(name, sql string) {
	ctx, group := f.t.Context(), f.found(name)
	must(f.names.Reserve(ctx, name, group, "n"))
	must(f.Exec(ctx, must(f.names.Publish(ctx, name, group, []string{"n"}, 1, 0)), hrana.SQL(sql)))
}

func (f *fleet) Open(s topology.System) systemsql.DB {
	return func(c database.Call, done func(database.Reply)) {
		c.Group = s.Group
		f.databases.Submit(c, done)
		f.host.Kick()
	}
}

func (f *fleet) Root(ctx context.Context, stmts ...hrana.Statement) ([]hrana.Result, error) {
	if f.detaining && !strings.HasPrefix(stmts[0].SQL, "SELECT") &&
		(f.passes == nil || !f.passes(stmts[len(stmts)-1].SQL)) {
		f.detaining, f.detained = false, func() { must(f.Root(ctx, stmts...)) }
		return nil, cluster.ErrUnknown
	}
	return f.Open(f.top.Root).Transaction(ctx, stmts...)
}

func (f *fleet) Exec(ctx context.Context, db directory.Entry, stmts ...hrana.Statement) (
	[]hrana.Result, error) {
	if _, away := f.away.Load(db.Name); away {
		return nil, cluster.ErrNotApplied
	}
	return f.Open(topology.System{Group: db.Group}).Steps(ctx, stmts...)
}

func (f *fleet) ExecIf(ctx context.Context, db directory.Entry, begin []hrana.Statement,
	check func() error, rest []hrana.Statement) error {
	err := f.Open(topology.System{Group: db.Group}).StepsIf(ctx, begin, func() error {
		asked := time.Now()
		err := check()
		if err != nil && time.Since(asked) >= lockedPatience {
			f.outwaited.Store(true)
		}
		return err
	}, rest)
	if _, leaves := f.leaving.LoadAndDelete(db.Name); leaves {
		f.away.Store(db.Name, nil)
		return cluster.ErrUnknown
	}
	return err
}

func (f *fleet) Entry(ctx context.Context, name string) (directory.Entry, error) {
	e, err := f.names.Get(ctx, name)
	if err == nil && e.State != directory.Live {
		err = cluster.ErrNotFound
	}
	return e, err
}

func (f *fleet) Check() error {
	if f.blank {
		return cluster.ErrNotApplied
	}
	return nil
}

func (f *fleet) Topology() *topology.Topology           { return f.top }
func (f *fleet) Allows(v format.Version) bool           { return v < format.Fourth || !f.third }
func (f *fleet) Outdated()                              {}
func (f *fleet) Directory() *directory.Directory        { return f.names }
func (f *fleet) Size() int                              { return 1 }
func (f *fleet) Replicas() (int, int)                   { return 0, 0 }
func (f *fleet) Rescues() int                           { return f.top.Rescues }
func (f *fleet) Coordinator() (uint64, bool)            { return 1, true }
func (f *fleet) Steward() (int, bool)                   { return 1, true }
func (f *fleet) Announce(context.Context, uint64) error { return nil }
func (f *fleet) Announced() uint64                      { return 0 }
func (f *fleet) NoteUpkeep(string, error)               {}

func (f *fleet) submit(name, sql string) error {
	err := f.Submit(f.t.Context(), Submission{Migration: Migration{name, sql}})
	if err == nil && f.old {
		_, err = f.store.write(f.t.Context(), hrana.SQL(`UPDATE migrations SET sql = ? WHERE name = ?`, sql, name))
	}
	return err
}

// work runs the job once, and returns the status of the last migration.
func (f *fleet) work() Status {
	if h := must(new(source).released(f.t.Context(), f.Migrator)); len(h) > 0 {
		must(0, f.sweep(f.t.Context(), 1, h))
	}
	all := f.listing().Migrations
	return all[len(all)-1]
}

func (f *fleet) listing() Listing {
	_, body, err := handlers{f.Migrator}.serveList(httptest.NewRequest("GET", "/", nil))
	return must(body, err).(Listing)
}

const table, noTable, insert = "CREATE TABLE t (n)", "SELECT 1", "INSERT INTO t VALUES (1)"

func TestAMigrationIsReplacedOnlyOnceItsTrialIsKnownToHaveChangedNothing(t *testing.T) {
	for schema, taken := range map[string]bool{table: true, noTable: false} {
		f := startFleet(t)
		f.create("acme", schema)
		f.create("odd", noTable)
		f.leaving.Store("acme", nil)
		must(0, f.submit("1", insert))
		if s := f.work(); s.State != StatePaused || s.Replaceable {
			t.Errorf("while a database of its trial is away: %+v", s)
		}
		for _, name := range []string{"1", "1_right"} {
			if f.submit(name, "SELECT 2") == nil {
				t.Fatalf("%s has replaced it, or passed for its successor", name)
			}
		}
		f.away.Clear()
		if s := f.work(); s.Replaceable == taken || (s.Done == 1) != taken {
			t.Errorf("once it is back, having taken it: %v; %+v", taken, s)
		}
		if err := f.submit("1", "SELECT 2"); (err != nil) != taken {
			t.Errorf("a correction, the database having taken it: %v; %v", taken, err)
		}
	}
}

func TestAReleasedMigrationThatAHeldDatabaseTookIsNotReplaced(t *testing.T) {
	f := startFleet(t)
	must(0, f.submit("1", insert))
	f.work()
	f.create("acme", table)
	f.create("odd", noTable)
	f.leaving.Store("acme", nil)
	f.work()
	f.away.Clear()
	must(0, f.Hold(t.Context(), "acme", ""))
	if f.submit("1", "SELECT 2") == nil {
		t.Error("it was replaced")
	}
}

func TestALateCorrectionSparesAMigrationThatHasSinceRun(t *testing.T) {
	f, ctx := startFleet(t), t.Context()
	f.create("odd", noTable)
	must(0, f.submit("1", insert))
	f.work()
	f.detaining = true
	if err := f.submit("1", "SELECT 2"); !errors.Is(err, cluster.ErrUnknown) {
		t.Fatal(err)
	}
	must(f.Exec(ctx, must(f.find(ctx, "odd")), hrana.SQL(table)))
	must(f.Adopt(ctx, Adoption{Database: "odd", Applied: []Mark{}}))
	must(0, f.retry(ctx, must(f.store.historyTo(ctx, "1"))))
	f.work()
	if f.detained(); !f.listing().Has(Migration{"1", insert}) {
		t.Error("it was replaced")
	}
}

func TestACorrectionSparesAReleasedMigrationThatANewDatabaseHasJustTaken(t *testing.T) {
	for _, created := range []bool{true, false} {
		f := startFleet(t)
		must(0, f.submit("1", insert))
		f.work()
		f.create("odd", noTable)
		f.work()
		f.detaining = true
		f.passes = func(sql string) bool { return !strings.HasPrefix(sql, "INSERT INTO migrations") }
		if err := f.submit("1", "SELECT 2"); !errors.Is(err, cluster.ErrUnknown) {
			t.Fatal(err)
		}
		if created {
			f.create("acme", table)
			f.CatchUp(t.Context(), "acme")
		}
		if f.detained(); f.listing().Has(Migration{"1", insert}) != created {
			t.Errorf("with a new database: %v; the listing is %+v", created, f.listing())
		}
	}
}

func TestALateWithdrawalSparesACorrection(t *testing.T) {
	f := startFleet(t)
	f.create("odd", noTable)
	must(0, f.submit("1", insert))
	f.work()
	f.detaining = true
	if err := f.Withdraw(t.Context(), "1"); !errors.Is(err, cluster.ErrUnknown) {
		t.Fatal(err)
	}
	must(0, f.submit("1", table))
	if f.detained(); !f.listing().Lists("1") {
		t.Error("the correction was withdrawn")
	}
}

func TestALateResumeOrRetryUndoesNoLaterChange(t *testing.T) {
	for name, change := range map[string]func(*fleet, history) error{
		"a withdrawal": func(f *fleet, _ history) error { return f.Withdraw(t.Context(), "1") },
		"a correction": func(f *fleet, _ history) error { return f.submit("1", "DELETE FROM u") },
		"a resume":     func(f *fleet, h history) error { return f.resume(t.Context(), h) },
	} {
		f, ctx := startFleet(t), t.Context()
		f.create("odd", noTable)
		must(0, f.submit("1", insert))
		f.work()
		h := must(f.store.historyTo(ctx, "1"))
		must(0, change(f, h))
		must(new(source).released(ctx, f.Migrator)) // so that the correction is paused too
		before := must(f.store.read(ctx))
		must(0, errors.Join(f.retry(ctx, h), f.resume(ctx, h)))
		if after := must(f.store.read(ctx)); !reflect.DeepEqual(after, before) {
			t.Errorf("after %s, %+v has become %+v", name, before, after)
		}
	}
}

func TestALateReleaseUndoesNoHold(t *testing.T) {
	f, ctx := startFleet(t), t.Context()
	f.detaining = true
	if err := f.Release(ctx, "acme", ""); !errors.Is(err, cluster.ErrUnknown) {
		t.Fatal(err)
	}
	must(0, f.Hold(ctx, "acme", ""))
	if f.detained(); len(f.listing().Held) == 0 {
		t.Error("the hold has ended")
	}
}

func TestANodeThatStartsReadsALongHistory(t *testing.T) {
	f := startFleet(t)
	// Each of these bytes takes six in a result.
	sql := "SELECT 1 -- " + strings.Repeat("\x01", maxSQL-100)
	for i := range 12 {
		must(0, f.submit(fmt.Sprint(i), sql))
	}
	if c, err := New(f, quiet).store.read(t.Context()); err != nil || len(c.history) != 12 {
		t.Fatal(err)
	}
}

func TestAMigrationRunsThoughARescuedRootHasForgottenALaterID(t *testing.T) {
	f, ctx := startFleet(t), t.Context()
	f.create("acme", table)
	must(0, f.submit("1", insert))
	must(f.Root(ctx, hrana.SQL(`UPDATE migrations SET id = 1 << 52`))) // as by a clock far ahead
	f.work()
	must(f.Root(ctx, hrana.SQL(`DELETE FROM migrations`), hrana.SQL(`DELETE FROM sqlite_sequence`)))
	must(0, f.Retire(ctx, Retirement{[]string{"1"}}))
	must(0, f.submit("2", "INSERT INTO t VALUES (2)"))
	if s, had := f.work(), must(f.Applied(ctx, "acme")); len(had) != 2 {
		t.Errorf("the database has had %v, and the status is %+v", had, s)
	}
}

func TestANodeThatHasNotJoinedRefusesEveryRequest(t *testing.T) {
	for pattern, serve := range New(&fleet{blank: true}, quiet).Routes() {
		r := httptest.NewRequest("POST", "/", strings.NewReader(`{}`))
		if _, _, err := serve(r); !errors.Is(err, cluster.ErrNotApplied) {
			t.Errorf("%s: %v", pattern, err)
		}
	}
}

// refusesWrites is a fleet whose root takes no write.
type refusesWrites struct{ *fleet }

func (refusesWrites) Root(context.Context, ...hrana.Statement) ([]hrana.Result, error) {
	return nil, cluster.ErrNotApplied
}

func TestARetryThatIsHalfDoneIsNotSaidToBeUnapplied(t *testing.T) {
	f, ctx := startFleet(t), t.Context()
	f.create("odd", noTable)
	must(0, f.submit("1", insert))
	f.work()
	err := New(refusesWrites{f}, quiet).retry(ctx, must(f.store.historyTo(ctx, "1")))
	if f.listing().Status("1").Failed != 0 {
		t.Fatal("its first half was not done")
	}
	if !errors.Is(err, cluster.ErrUnknown) || errors.Is(err, cluster.ErrNotApplied) {
		t.Error(err)
	}
}

func TestAMigrationIsNotStoppedByRowsThatNobodyReads(t *testing.T) {
	f := startFleet(t)
	f.create("a", "CREATE TABLE t AS SELECT CAST(x'ff' AS TEXT) AS n")
	must(0, f.submit("m", "UPDATE t SET n = n RETURNING *; SELECT * FROM t"))
	if status := f.work(); status.Done != 1 {
		t.Errorf("%+v", status)
	}
}

// crowded is a fleet in which each database's first migration runs out of time.
type crowded struct {
	*fleet
	tried sync.Map
}

func (c *crowded) ExecIf(ctx context.Context, db directory.Entry, begin []hrana.Statement, check func() error,
	rest []hrana.Statement) error {
	if _, again := c.tried.LoadOrStore(db.Name, nil); !again {
		return &hrana.Error{Code: sqlite.ErrTimeLimit.Code, Message: sqlite.ErrTimeLimit.Error()}
	}
	return c.fleet.ExecIf(ctx, db, begin, check, rest)
}

func TestADatabaseThatRanOutOfTimeBesideOthersIsTriedAlone(t *testing.T) {
	f := startFleet(t)
	f.Migrator = New(&crowded{fleet: f}, quiet)
	f.create("a", table)
	f.create("b", table)
	must(0, f.submit("1", insert))
	if s := f.work(); s.Done != 2 {
		t.Errorf("%+v", s)
	}
}

func TestAReleaseHasARestoredDatabaseLookedAtAgain(t *testing.T) {
	f, ctx := startFleet(t), t.Context()
	f.create("acme", table)
	must(0, f.submit("1", insert))
	f.work()
	must(0, f.Hold(ctx, "acme", ""))
	f.script("acme", "DELETE FROM libsql_flotilla_migrations") // as a restore whose leader dies before it tells the directory
	must(0, f.Release(ctx, "acme", ""))
	if f.work(); len(must(f.Applied(ctx, "acme"))) != 1 {
		t.Error("it lacks the migration")
	}
}

func TestAReadingThatSeemsRecentRunsNoWithdrawnMigration(t *testing.T) {
	f, ctx := startFleet(t), t.Context()
	must(0, f.submit("1", table))
	f.work()
	f.create("acme", noTable)
	before := must(f.shared.get(ctx))
	must(0, f.Withdraw(ctx, "1"))
	f.shared.latest.Store(&reading{began: time.Now().Add(time.Hour), catalog: before}) // the clock has stood still
	_, err := f.visit(ctx, must(f.Entry(ctx, "acme")), before.history)
	if had := must(f.Applied(ctx, "acme")); len(had) > 0 || err == nil {
		t.Errorf("it has had %q: %v", had, err)
	}
}

// fullLog is a fleet whose directory refuses so many notes.
type fullLog struct {
	*fleet
	refusals atomic.Int32
}

func (l *fullLog) Open(s topology.System) systemsql.DB {
	return func(c database.Call, done func(database.Reply)) {
		if strings.Contains(string(c.Body), "SET migrated") && l.refusals.Add(-1) >= 0 {
			done(database.Reply{Status: database.NotApplied})
			return
		}
		l.fleet.Open(s)(c, done)
	}
}

func TestARestoreWaitsForADirectoryThatItsOwnWriteHasHeldUp(t *testing.T) {
	f, ctx := startFleet(t), t.Context()
	f.create("acme", table)
	must(0, f.submit("1", insert))
	f.work()
	f.script("acme", "DELETE FROM libsql_flotilla_migrations")
	full := &fullLog{fleet: f}
	full.refusals.Store(4)
	f.names = directory.New(full)
	if err := f.Restored(ctx, "acme"); err != nil || len(must(f.Applied(ctx, "acme"))) != 1 {
		t.Errorf("it lacks the migration: %v", err)
	}
}
