package directory

import (
	"fmt"
	"reflect"
	"testing"

	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/multiraft/membership"
)

// rebuild takes the shard of a name for its own survivor, and returns the name's row afterwards.
func (n *node) rebuild(name string, claims []Claim, deleted ...uint64) Entry {
	ctx, s, ended := n.t.Context(), n.top.ShardFor(name), map[uint64]bool{}
	for _, group := range deleted {
		ended[group] = true
	}
	draft := must(n.Draft(ctx, s, s.System))
	must(0, draft.Complete(ctx, must(draft.Listed(ctx)), claims, ended))
	n.top.CountRescue()
	return must(n.Get(ctx, name))
}

func claim(name string, group, serial uint64, notBefore int64) Claim {
	return Claim{Entry: Entry{Name: name, Group: group, Serial: serial, NotBefore: notBefore, Nodes: []string{"a"}}}
}

func TestARebuiltShardListsTheLatestThatItsSurvivorMissed(t *testing.T) {
	// The survivor has seen group 1 created and deleted, and group 2 created.
	const first, second, missed = 1, 1 << 20, 1 << 30
	successor := claim("x", 3, first, 9) // the survivor saw its serial drawn, and no more
	successor.Origin = 2
	for what, c := range map[string]struct {
		claims  []Claim
		deleted []uint64
		want    uint64 // zero for a free name
	}{
		"nothing is left":                 {want: 2},
		"a replica of the deleted one":    {claims: []Claim{claim("x", 1, first, 99)}, want: 2},
		"one whose deletion is forgotten": {claims: []Claim{claim("x", 7, first, 99)}, want: 2},
		"a later one":                     {claims: []Claim{claim("x", 3, second, 1)}, want: 3},
		"a successor":                     {claims: []Claim{successor}, want: 3},
		"the earlier has the higher epoch": {
			claims: []Claim{claim("x", 3, second, 99), claim("x", 4, missed, 5)}, want: 4},
		"the listed one was deleted": {deleted: []uint64{2}},
		"the latest was deleted": {
			claims: []Claim{claim("x", 3, second, 5), claim("x", 4, missed, 6)}, deleted: []uint64{4}},
	} {
		t.Run(what, func(t *testing.T) {
			n := start(t)
			n.create("x", 1)
			must(n.Free(t.Context(), "x", 1, nil, 0, ""))
			n.create("x", 2)
			e := n.rebuild("x", c.claims, c.deleted...)
			if live := e.State == Live; live != (c.want != 0) || live && e.Group != c.want {
				t.Errorf("the row is %+v", e)
			}
			if next := must(n.Draw(t.Context(), "x")); next.Serial <= missed {
				t.Errorf("the lost replicas may have given out serial %d", next.Serial)
			}
		})
	}
}

func TestAShardFromBeforeSerialsGoesByEpochs(t *testing.T) {
	for notBefore, want := range map[int64]uint64{40: 1, 60: 2} {
		n := start(t)
		n.create("x", 1)
		must(n.Revoke(t.Context(), "x", 1, 0, 50))
		must(n.write(t.Context(), n.top.ShardFor("x").System, hrana.SQL(`DROP TABLE IF EXISTS serial`),
			hrana.SQL(`DROP TABLE IF EXISTS terms`)))
		if e := n.rebuild("x", []Claim{claim("x", 2, 0, notBefore)}); e.Group != want {
			t.Errorf("with the epoch %d: %+v", notBefore, e)
		}
	}
}

func TestOneSuccessorGetsTheName(t *testing.T) {
	n, ctx := start(t), t.Context()
	n.create("x", 1)
	succeed := func(group uint64, drawn Entry) uint64 {
		drawn.Group = group
		return must(n.Succeed(ctx, 1, drawn)).Group
	}
	stale := must(n.Draw(ctx, "x"))
	n.rebuild("x", nil)
	if succeed(2, stale) != 1 || n.deletion("x", 1).Deleted {
		t.Error("a successor from before the shard was rebuilt has the name")
	}
	first, second := must(n.Draw(ctx, "x")), must(n.Draw(ctx, "x"))
	if succeed(3, first) != 3 || succeed(4, second) != 3 || n.deletion("x", 1).Mark != Rescued {
		t.Errorf("the row is %+v", must(n.Get(ctx, "x")))
	}
}

func TestSerialsAndTermsOutliveASplit(t *testing.T) {
	n, ctx := start(t), t.Context()
	shard, name := n.top.Shards[0], ""
	for i := 0; topology.Hash(name) < middle(shard) || topology.Hash(name) >= shard.To || i == 0; i++ {
		name = fmt.Sprint("db", i)
	}
	n.create(name, 1)
	starts := []membership.TermStart{{Index: 5, Before: 1, Term: 2}, {Index: 9, Before: 2, Term: 4}}
	must(0, n.RecordTerms(ctx, name, 1, starts))
	if n.RecordTerms(ctx, name, 11, starts) == nil {
		t.Error("the terms of a group that is not listed pass for recorded")
	}
	before, heir := must(n.Draw(ctx, name)), n.found()
	n.top.Hand(halve(shard), topology.System{Group: heir})
	must(0, n.CopyToHeir(ctx, n.top.Shards[0]))
	n.top.Inherit(heir)
	if after := must(n.Draw(ctx, name)); after.Serial <= before.Serial {
		t.Errorf("serial %d follows %d", after.Serial, before.Serial)
	}
	if got := must(n.Terms(ctx, name, 1)); !reflect.DeepEqual(got, starts) {
		t.Errorf("the terms are %v", got)
	}
	if must(n.Free(ctx, name, 1, nil, 0, "")); must(n.Terms(ctx, name, 1)) != nil {
		t.Error("they outlive their group")
	}
}

func TestARebuiltShardDoubtsThePastOfWhatItsSurvivorMissed(t *testing.T) {
	vouched, successor := claim("x", 3, 1<<20, 1), claim("x", 3, 1<<20, 1)
	vouched.PastKnown, successor.Origin = true, 1
	for what, c := range map[string]struct {
		claim             Claim
		imported, unknown bool
	}{
		"a later database":              {claim: claim("x", 3, 1<<20, 1), unknown: true},
		"one that the backup knows":     {claim: vouched},
		"a successor":                   {claim: successor},
		"the successor of one imported": {claim: successor, imported: true, unknown: true},
	} {
		n := start(t)
		if n.create("x", 1); c.imported {
			must(0, n.NotePastUnknownOf(t.Context(), "x", 1))
		}
		if e := n.rebuild("x", []Claim{c.claim}); e.Group != 3 || e.Schema.PastUnknown() != c.unknown {
			t.Errorf("%s is listed as %+v", what, e)
		}
	}
}
