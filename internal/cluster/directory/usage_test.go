package directory

import (
	"bytes"
	"cmp"
	"math"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/hrana"
)

var (
	always = Period{0, math.MaxInt32}
	top    = Score{Value: math.MaxInt64}
)

// record repeats all the tallies until none is in doubt.
func (n *node) record(ts ...Tally) {
	n.t.Helper()
	for try := 0; len(n.RecordUsage(n.t.Context(), ts)) < len(ts); try++ {
		if try == 10 {
			n.t.Fatal("the tallies are not taken")
		}
	}
}

func (n *node) callsOf(name string, p Period) (calls int64) {
	e := must(n.Get(n.t.Context(), name))
	for _, t := range must(n.Usage(n.t.Context(), []Score{{Name: name, Group: e.Group}}, p, true)) {
		calls += t.Calls
	}
	return calls
}

func tally(day Day, name string, group uint64, id uint32, calls int64) Tally {
	return Tally{day, name, group, id, 4096, database.Usage{Calls: calls}}
}

func TestUsageCountsOnceAndFollowsARescueButNoNamesake(t *testing.T) {
	n, ctx := start(t), t.Context()
	const first = math.MaxInt64 - 1 // which no float holds
	n.create("acme", first)
	expect := func(what string, p Period, want int64) {
		t.Helper()
		if got := n.callsOf("acme", p); got != want {
			t.Errorf("%s: %d calls, want %d", what, got, want)
		}
	}
	for _, calls := range []int64{3, 10, 10, 7} { // the last is late
		n.record(tally(100, "acme", first, 1, calls))
	}
	n.record(tally(100, "acme", first, 2, 5), tally(101, "acme", first, 1, 100))
	expect("all days", always, 115)
	expect("one day", Period{100, 100}, 15)

	next := must(n.Draw(ctx, "acme"))
	next.Group = 2
	must(n.Succeed(ctx, first, next))
	n.record(tally(101, "acme", first, 1, 100))
	expect("after a rescue", always, 115)
	n.record(tally(101, "acme", first, 1, 200), tally(101, "acme", first, 2, 5))
	expect("with what was written only then", always, 220)
	must(n.Free(ctx, "acme", 2, nil, 1, "mark"))
	n.create("acme", 3)
	n.record(tally(101, "acme", first, 2, 6))
	expect("a namesake", always, 0)
	n.record(tally(101, "acme", 3, 1, 1))
	departed, more, err := n.Departed(ctx, always, 0, 5)
	if sums := must(n.Usage(ctx, must(departed, err), always, false)); more || len(sums) != 1 || sums[0].Calls != 221 {
		t.Errorf("the deleted ones have used %+v", sums)
	}
}

func TestAClockThatIsAheadCostsOneDayOfUsage(t *testing.T) {
	n := start(t)
	n.create("acme", 1)
	for day := range Day(DaysKept) {
		n.record(tally(day, "acme", 1, 1, 1))
	}
	n.record(tally(100_000, "acme", 1, 1, 1))
	if old := n.callsOf("acme", Period{0, DaysKept}); old != DaysKept-1 || n.callsOf("acme", Period{}) != 0 {
		t.Errorf("%d days are left", old)
	}
}

func TestARankingIsWholeThroughPagesAndASplit(t *testing.T) {
	n, ctx := start(t), t.Context()
	var want []Score
	for i, name := range n.fill() {
		s := Score{Name: name, Group: must(n.Get(ctx, name)).Group, Value: int64(i % 7)}
		if want = append(want, s); s.Value > 0 {
			n.record(tally(Day(i%5), name, s.Group, 1, s.Value))
		}
	}
	slices.SortStableFunc(want, func(a, b Score) int { return cmp.Compare(b.Value, a.Value) })
	expect := func(by Measure) {
		t.Helper()
		var got []Score
		for after, more := top, true; more; after = got[len(got)-1] {
			page, rest, err := n.Rank(ctx, by, always, after, 17)
			got, more = append(got, must(page, err)...), rest
		}
		if !slices.EqualFunc(got, want, func(a, b Score) bool { return a.Name == b.Name && a.Value == b.Value }) {
			t.Fatalf("by %s: %v", by, got)
		}
	}
	expect(ByCalls)
	heir := n.found()
	n.top.Hand(halve(n.top.Shards[0]), topology.System{Group: heir})
	parent := n.top.Shards[0]
	must(0, n.CopyToHeir(ctx, parent))
	n.top.Inherit(heir)
	expect(ByCalls)
	must(0, n.Prune(ctx, parent))
	expect(ByCalls)
	if unsized := must(n.Unsized(ctx, 10_000)); len(unsized) != len(want) {
		t.Errorf("%d of %d lack a size", len(unsized), len(want))
	}
	n.RecordSizes(ctx, want)
	expect(BySize)
}

func TestAShardRanksAMillionDatabases(t *testing.T) {
	if os.Getenv("FLOTILLA_SOAK") == "" {
		t.Skip("set FLOTILLA_SOAK")
	}
	n, ctx := start(t), t.Context()
	shard := n.top.Shards[0].System
	must(n.write(ctx, shard, usageSchema...))
	for from := 0; from < 1e6; from += 50_000 {
		const names = `WITH RECURSIVE n(i) AS (SELECT ?1 UNION ALL SELECT i + 1 FROM n LIMIT 50000) `
		must(n.write(ctx, shard,
			hrana.SQL(names+`INSERT OR IGNORE INTO databases (name, hash, id, state, nodes, owner)
				SELECT format('firm%07d', i), 0, i, 2, 'a b c', '' FROM n`, from),
			hrana.SQL(names+`INSERT OR IGNORE INTO sizes SELECT format('firm%07d', i), i * 7919 % 1000000 FROM n`, from),
			hrana.SQL(names+`INSERT OR IGNORE INTO usage SELECT column1, format('firm%07d', i), i, 1, 0, 0, 0, 0, 0,
				i * 7919 % 1000000 FROM (VALUES (1), (2)), n`, from)))
	}
	for by, highest := range map[Measure]int64{BySize: 999_999, ByCPU: 2 * 999_999} {
		began := time.Now()
		ranked, _, err := n.Rank(ctx, by, always, top, 100)
		if t.Logf("by %s: %v", by, time.Since(began)); must(ranked, err)[0].Value != highest {
			t.Errorf("the first is %v", ranked[0])
		}
	}
}

// A meddler acts once, just before a shard gives up part of its span.
type meddler struct {
	*node
	act func()
}

func (m meddler) Open(s topology.System) systemsql.DB {
	return func(c database.Call, done func(database.Reply)) {
		if bytes.Contains(c.Body, []byte("UPDATE span")) {
			m.act()
		}
		m.node.Open(s)(c, done)
	}
}

func TestASplitCopiesTheUsageThatComesMeanwhile(t *testing.T) {
	n, ctx := start(t), t.Context()
	var late []Tally
	for _, name := range n.fill()[:20] {
		group := must(n.Get(ctx, name)).Group
		n.record(tally(103, name, group, 1, 1)) // by a clock that was ahead
		late = append(late, tally(100, name, group, 1, 10))
	}
	heir := n.found()
	n.top.Hand(halve(n.top.Shards[0]), topology.System{Group: heir})
	must(0, New(meddler{n, sync.OnceFunc(func() { n.record(late...) })}).CopyToHeir(ctx, n.top.Shards[0]))
	n.top.Inherit(heir)
	for _, of := range late {
		if got := n.callsOf(of.Name, always); got != 11 {
			t.Errorf("%s has %d calls", of.Name, got)
		}
	}
}
