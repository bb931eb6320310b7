package backup

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestATimeIsGivenOnlyAsFarAsItsNameIsCovered(t *testing.T) {
	a, ctx := newCatalog(t), t.Context()
	a.Started = time.Unix(1, 0)
	putLife(t, a, Database{"acme", 1}, 10, 20)
	given := func(hash uint64, seconds int64) bool {
		_, err := a.Packs(nil).Find(ctx, "acme", hash, At{Time: time.Unix(seconds, 0)})
		if err != nil && !errors.Is(err, ErrNotRestorable) {
			t.Fatal(err)
		}
		return err == nil
	}
	if !given(7, 20) || given(7, 21) {
		t.Error("without a coverage, more or less is given than the history reaches")
	}
	must(t, a.PutCoverage(ctx, Coverage{Time: 30 * second}, 0))
	must(t, a.PutCoverage(ctx, Coverage{Time: 50 * second, Late: []Span{{From: 7, To: 8}}}, 0))
	if !given(7, 30) || given(7, 31) {
		t.Error("a late name does not keep the time that it had")
	}
	if !given(8, 50) || given(8, 51) {
		t.Error("another name does not go by the whole")
	}
}

func TestListsMustCoverAllNames(t *testing.T) {
	const half = Hashes / 2
	for want, lists := range map[float64][]*List{
		1:    {{}},
		0.5:  {{}, {From: half, To: Hashes}},
		0.25: {{From: half, To: Hashes}, {To: half / 2}, {To: half / 4}},
		0:    {{From: half, To: Hashes}, {To: Hashes}, {To: half}},
	} {
		if got := Unlisted(lists); got != want {
			t.Errorf("%v of the names are unlisted, want %v", got, want)
		}
	}
}

func TestASplitLeavesNoNamesUnlistedBeforeItsHeirIsSaved(t *testing.T) {
	a := newCatalog(t)
	for i, saved := range []struct{ group, from, to uint64 }{{1, 0, Hashes}, {1, 0, 7}, {2, 7, Hashes}} {
		at := int64(i + 1)
		list, _ := json.Marshal(List{From: saved.from, To: saved.to})
		_, err := a.PutDocument(t.Context(), Database{Group: saved.group}, Point{}, Point{Index: uint64(at), Time: at * second}, list)
		must(t, err)
	}
	for at, want := range map[int64]int{1: 1, 2: 2, 3: 2} {
		if lists, err := a.Lists(t.Context(), time.Unix(at, 0)); err != nil || len(lists) != want || Unlisted(lists) > 0 {
			t.Errorf("at %d s, %d lists leave out %v: %v", at, len(lists), Unlisted(lists), err)
		}
	}
}

func TestTheStoresClockCountsOnlyIfTheNodesAreShownToBeFast(t *testing.T) {
	a, ctx, now := newCatalog(t), t.Context(), time.Now()
	a.Started = time.Unix(1, 0)
	stored := now.Add(-time.Hour)
	for claimed, want := range map[time.Time]time.Time{now: now, now.Add(time.Hour): stored} {
		must(t, a.PutCoverage(ctx, Coverage{Time: claimed.UnixMicro()}, 0))
		must(t, os.Chtimes(filepath.Join(a.location.Directory(), coverageKey), stored, stored))
		r, err := a.Record(ctx)
		if must(t, err); r.Latest().Sub(want).Abs() > 2*storedGrain {
			t.Errorf("it is whole up to %v, want %v", r.Latest(), want)
		}
	}
}

func TestNoCoverageFollowsOneThatTheStoreHasLost(t *testing.T) {
	a, ctx := newCatalog(t), t.Context()
	must(t, a.PutCoverage(ctx, Coverage{Sent: 10 * second}, 0))
	must(t, a.PutCoverage(ctx, Coverage{Sent: 30 * second}, 11*second))
	if err := a.PutCoverage(ctx, Coverage{Sent: 70 * second}, 50*second); !errors.Is(err, ErrRolledBack) {
		t.Errorf("got %v", err)
	}
}
