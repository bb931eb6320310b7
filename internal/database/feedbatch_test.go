package database

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/internal/database/feed"
	"github.com/flotilla-db/flotilla/internal/hrana"
)

func (r replica) clone() replica {
	copied := replica{}
	for table, rows := range r {
		copied[table] = maps.Clone(rows)
	}
	return copied
}

// The batches repeat a few statements, as an application's do, and so run as series. A revert must give the rows of before.
func TestBatchesAndTheirRevertsAreInTheFeed(t *testing.T) {
	needFullBuild(t)
	for seed := range 3 * *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := scribbler{Rand: rand.New(rand.NewPCG(seed, 74))}
			schema := "CREATE VIRTUAL TABLE words USING fts5(a); CREATE TABLE t0" + randomTables[0]
			for i := 1; i < 5; i++ {
				schema += fmt.Sprint("; CREATE TABLE t", i, s.pick(randomTables...))
			}
			h := newFake(t, Options{})
			h.install(1, foreignFile(t, schema+";"+s.trigger()))
			h.mustOrder(1, feed.Order{Set: &feedOn})
			f := &follower{h: h, group: 1}
			r, habits, reverted := reload(f), make([]string, 40), 0
			for i := range habits {
				habits[i] = s.change()
			}
			follow := func() (commits int) {
				for _, commit := range f.all(10) {
					if commits++; commit.Event != "" {
						t.Fatalf("nothing called for the event %s", commit.Event)
					}
					r.apply(t, commit)
				}
				r.check(h)
				return commits
			}
			for range 150 {
				steps := []hrana.Statement{hrana.SQL(s.pick("BEGIN", "BEGIN IMMEDIATE"))}
				for range 1 + s.IntN(3) {
					steps = append(steps, hrana.SQL(s.pick(habits...)))
				}
				before := r.clone()
				_, _ = h.steps(Call{Key: s.pick("", fmt.Sprint(s.Uint64()))}, append(steps, hrana.SQL("COMMIT"))...) // many fail
				if commits := follow(); commits > 1 {
					t.Fatalf("one transaction has %d entries", commits)
				} else if commits == 0 || s.IntN(3) > 0 {
					continue
				}
				err := h.order(1, feed.Order{Revert: new(f.position())})
				if follow(); err != nil && !strings.Contains(err.Error(), "virtual table") {
					t.Fatalf("the last commit cannot be reverted: %v\n%s\n%v", err, schema, steps)
				} else if err == nil && !reflect.DeepEqual(r, before) {
					t.Fatalf("after a revert of %v the rows are\n%v\nand not\n%v", steps, r, before)
				} else if err == nil {
					reverted++
				}
			}
			t.Logf("%d commits were reverted", reverted)
		})
	}
}

// The feed is small, so that it is trimmed within shared transactions too. Some calls fail, which has their partners run again.
func TestCallsThatShareATransactionHaveAnEntryEach(t *testing.T) {
	needFullBuild(t)
	h := newSharingHost(t, Options{}, "CREATE TABLE t0(k INTEGER PRIMARY KEY, a, b); CREATE TABLE t1(k, a); INSERT INTO t1 VALUES (0, 0)")
	h.mustOrder(1, feed.Order{Set: &feed.Setting{On: true, Keep: feed.DefaultKeep, MaxSize: feed.MinMaxSize}})
	f, rng := &follower{h: h.fakeHost, group: 1}, rand.New(rand.NewPCG(1, 75))
	r := reload(f)
	for round := range 60 {
		calls := make([]Call, 1+rng.IntN(12))
		for i := range calls {
			key, k := [...]string{"", fmt.Sprint(round, "-", i)}[rng.IntN(2)], rng.IntN(3000)
			const insert = "INSERT INTO t0 VALUES (?, printf('%0400d', ?), NULL)"
			if calls[i] = statementOf(key, k, insert); rng.IntN(3) > 0 {
				calls[i] = transactionOf(key, k, insert, "UPDATE t1 SET a = a + ?")
			}
			calls[i].Actor = fmt.Sprint(k)
		}
		var want, got []string
		for i, reply := range h.together(calls...) {
			if !bytes.Contains(reply.Body, []byte("SQLITE_CONSTRAINT")) {
				want = append(want, calls[i].Actor)
			}
		}
		for _, commit := range f.all(100) {
			got = append(got, commit.Actor)
			r.apply(t, commit)
		}
		if r.check(h.fakeHost); !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(want))) {
			t.Fatalf("the feed has the commits %v, and not %v", got, want)
		}
	}
	if trimmed := (&follower{h: h.fakeHost, group: 1}).all(1000)[0].Event; h.shared.Load() == 0 || trimmed != "trimmed" {
		t.Errorf("%d calls have shared, and the feed begins with %q", h.shared.Load(), trimmed)
	}
}
