package health

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// leader returns the word of a leader on n1, whose voters on n1, n2 and so on have the faults.
func leader(faults ...Fault) Replica {
	r := Replica{Node: "n1", Group: 7, Term: 2, Leading: true}
	for i, f := range faults {
		r.Voters = append(r.Voters, Voter{Node: fmt.Sprint("n", i+1), Fault: f})
	}
	return r
}

func follower(node string) Replica { return Replica{Node: node, Group: 7, Term: 2} }

func TestConditions(t *testing.T) {
	for _, c := range []struct {
		want   Condition
		copies int
		faults []Fault
	}{
		{Fine, 3, []Fault{Sound, Sound, Sound}},
		{Fine, 1, []Fault{Sound}},
		{Fine, 2, []Fault{Sound, Sound}},
		{Short, 3, []Fault{Sound}}, // just rescued
		{Short, 3, []Fault{Sound, Sound}},
		{Short, 3, []Fault{Sound, Sound, Absent}},
		{Short, 3, []Fault{Sound, Damaged, Absent}},
		{OneBehind, 3, []Fault{Sound, Sound, Behind}},
		{OneBehind, 3, []Fault{Sound, Sound, Sound, Behind}},
		{OneDamaged, 3, []Fault{Sound, Damaged, Damaged}},
		{OneLowOnSpace, 3, []Fault{Sound, LowOnSpace, Sound}},
		{NoMajority, 3, []Fault{Sound, Absent, Absent}},
		{NoMajority, 3, []Fault{Sound, Sound, Absent, Absent}},
		{CatchingUp, 3, []Fault{Sound, Behind, Absent}},
		{NoRoom, 3, []Fault{Sound, LowOnSpace, Absent}},
		{NoRoom, 3, []Fault{LowOnSpace, LowOnSpace, LowOnSpace}},
		{AllDamaged, 3, []Fault{Damaged, Damaged, Absent}},
	} {
		r := leader(c.faults...)
		if got := r.Believed(c.copies); got != c.want {
			t.Errorf("voters with faults %v are %s, want %s", c.faults, got, c.want)
		}
	}
}

func TestFineSurvivesAnyOneMoreNode(t *testing.T) {
	var try func([]Fault)
	try = func(have []Fault) {
		if r := leader(have...); r.Believed(3) == Fine {
			for i := range have {
				less := leader(have...)
				if less.Voters[i].Fault = Absent; less.Believed(3).State() == Unavailable {
					t.Errorf("%v is fine, but not without voter %d", have, i)
				}
			}
		}
		for f := range faults {
			if len(have) < 5 {
				try(append(slices.Clone(have), f))
			}
		}
	}
	try(nil)
}

func TestEachVoterSpeaksForItself(t *testing.T) {
	asleep, damaged, later := leader(Sound, Sound, Sound), follower("n3"), follower("n3")
	full := follower("n3")
	damaged.Fault, full.Fault, later.Term = Damaged, LowOnSpace, 3
	for want, replicas := range map[Condition][]Replica{
		Fine:          {follower("n2"), asleep, follower("n3")},
		Short:         {asleep, follower("n2")},
		NoMajority:    {asleep},
		OneDamaged:    {asleep, follower("n2"), damaged},
		OneLowOnSpace: {asleep, follower("n2"), full},
		Leaderless:    {asleep, follower("n2"), later},
	} {
		if got, _ := Judge(replicas, 3); got != want {
			t.Errorf("%+v are %s, want %s", replicas, got, want)
		}
		var tally Tally
		for _, r := range replicas {
			var one Tally
			one.Note(&r, true, 3)
			tally.Add(one)
		}
		if want != Leaderless && tally.Accounts(Checksum{1, 7}) != (want == Fine) {
			t.Errorf("a database that is %s has the tally %+v", want, tally)
		}
		if tally.Accounts(Checksum{1, 8}) || tally.Accounts(Checksum{2, 7}) {
			t.Errorf("%+v accounts for other databases", tally)
		}
	}
}

func TestVerdicts(t *testing.T) {
	node := func(n Node) Facts { n.Name = "n1"; return Facts{Nodes: []Node{n}} }
	system := func(s System) Facts { s.Name = "_root"; return Facts{Systems: []System{s}} }
	type outcome struct {
		kind  string
		state State
		facts Facts
	}
	outcomes := []outcome{
		{"system_unavailable", Unavailable, system(System{Condition: Lost, Unread: "gone"})},
		{"directory_unread", Unavailable, system(System{Condition: Fine, Unread: "slow"})},
		{"system_at_risk", AtRisk, system(System{Condition: OneBehind})},
		{"node_down", AtRisk, node(Node{Down: true})},
		{"node_stopping", AtRisk, node(Node{Stopping: true})},
		{"link_down", AtRisk, node(Node{Deaf: []string{"n2"}})},
		{"disk_full", AtRisk, node(Node{DiskFull: true})},
		{"log_stuck", AtRisk, node(Node{LogStuck: true})},
		{"files_damaged", AtRisk, node(Node{Damaged: 1})},
		{"upkeep_failing", AtRisk, node(Node{Failures: []string{"too many open files"}})},
		{"databases_out_of_reach", Unavailable, Facts{Hidden: 7}},
		{"cell_needs_zone", AtRisk, inZones("aab")},
		{"migration_failed", AtRisk, Facts{Migrations: []Migration{{Name: "001_a", RefusedBy: 1}}}},
		{"migrations_unread", AtRisk, Facts{MigrationsUnread: "no answer"}},
		{"backup_conflict", AtRisk, Facts{Backup: Backup{State: "conflict"}}},
		{"backup_failing", AtRisk, Facts{Backup: Backup{State: "failing"}}},
		{"backup_unknown", AtRisk, Facts{Backup: Backup{State: "unknown"}}},
		{"backup_behind", AtRisk, Facts{Backup: Backup{State: "behind"}}},
		{"no_room_for_repair", Healthy, node(Node{Shortfall: 1})},
		{"writes_left_behind", AtRisk, node(Node{Contradicted: 1})},
		{"forked", Healthy, node(Node{Forked: 1})},
		{"set_aside", Healthy, node(Node{SetAside: 1})},
		{"damage_found", Healthy, node(Node{DamageFound: 1})},
	}
	for _, c := range []Condition{
		Lost, NoMajority, AllDamaged, NoRoom, CatchingUp,
		Short, OneDamaged, OneLowOnSpace, OneBehind, Leaderless, OneZone,
	} {
		facts := Facts{Databases: Counts{By: map[Condition]int{Fine: 5, c: 1}}}
		outcomes = append(outcomes, outcome{"databases_" + string(c), c.State(), facts})
	}
	for _, o := range outcomes {
		v := Assess(&o.facts)
		found := slices.Concat(v.Problems, v.Warnings)
		if v.State != o.state || len(found) != 1 || found[0].Kind != o.kind ||
			(len(v.Problems) == 0) != (o.state == Healthy) {
			t.Errorf("for %s the verdict is %+v", o.kind, v)
		}
	}
	if len(outcomes) != len(Kinds()) {
		t.Errorf("%d of %d kinds are tested", len(outcomes), len(Kinds()))
	}
}

func TestAVerdictIsSmallAndWorstFirst(t *testing.T) {
	v := Assess(&Facts{
		Nodes:     slices.Repeat([]Node{{Name: "n", Down: true}}, 1000),
		Databases: Counts{By: map[Condition]int{Short: 1, Lost: 2}},
	})
	if down := v.Problems[1]; v.State != Unavailable || v.Problems[0].State != Unavailable ||
		down.Summary != "1,000 nodes down" || len(down.Details) != maxDetails {
		t.Errorf("the verdict is %+v", v)
	}
}

func TestReady(t *testing.T) {
	for _, c := range []struct {
		cell, holders, reached string
		want                   bool
	}{
		{"abcde", "abcde", "abc", true},
		{"abcde", "abcde", "ab", false},
		{"abcdef", "abcdef", "abc", true},
		{"abcdefg", "abc", "ab", true},     // the others are new, or died and were replaced
		{"abcdefg", "efg", "abcde", false}, // empty nodes are no help
		{"abcde", "", "ab", false},
		{"abcde", "xyz", "abc", true},
	} {
		got := Ready(strings.Split(c.cell, ""), strings.Split(c.holders, ""),
			func(node string) bool { return strings.Contains(c.reached, node) })
		if got != c.want {
			t.Errorf("%+v: ready is %v", c, got)
		}
	}
}
