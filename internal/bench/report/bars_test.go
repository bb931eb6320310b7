package report

import (
	"strings"
	"testing"
	"time"
)

func TestAFaultIsJudgedByEachPartOfItsBar(t *testing.T) {
	kill := Bar{HoldsFrom: 1, Figures: []Bound{{Name: "writes", AtMost: 400}}}
	quick := []Figure{{"writes", 400, "ms"}}
	r := new(Report)
	for name, c := range map[string]struct {
		bar     Bar
		refused map[int]int64
		figures []Figure
		met     bool
	}{
		"the first second is excused":   {kill, map[int]int64{5: 900}, quick, true},
		"the next is not":               {kill, map[int]int64{6: 101}, quick, false},
		"a window spans the return":     {kill, map[int]int64{12: 60, 21: 60}, quick, false},
		"a figure is too high":          {kill, nil, []Figure{{"writes", 401, "ms"}}, false},
		"a second figure is too high":   {kill, nil, []Figure{quick[0], {"writes", 401, "ms"}}, false},
		"a figure is in seconds":        {kill, nil, []Figure{{"writes", 12, "s"}}, false},
		"a figure is missing":           {kill, nil, nil, false},
		"a figure is too low":           {Bar{Figures: []Bound{{Name: "writes", AtLeast: 500}}}, nil, quick, false},
		"one refusal is too many":       {Bar{None: []ErrorKind{Refused}}, map[int]int64{7: 1}, nil, false},
		"it counts from a later event":  {Bar{Event: 1, HoldsFrom: 2}, map[int]int64{21: 900}, nil, true},
		"no whole window is left to it": {Bar{Event: 1, HoldsFrom: 11}, nil, nil, false},
	} {
		p := phase("kill", 40, c.refused)
		p.Bar, p.Figures, p.Events = &c.bar, c.figures, []Event{{Second: 5}, {Second: 20}}
		if p.Summarize(); p.MetBar() != c.met {
			t.Errorf("%s: %s", name, p.verdict())
		}
		r.Phases = append(r.Phases, p)
	}
	if table := r.Table(); !strings.Contains(table, "kill: 2 of 11 met the bar") {
		t.Error(table)
	}
}

func TestOnlyQuickSuccessesAreInTime(t *testing.T) {
	tally := Tally{Offered: 5, OK: 3, Refused: 1, Excluded: 1}
	for _, ms := range []time.Duration{1, 148, 151} {
		tally.Latency.Record(ms * time.Millisecond)
	}
	if got := tally.InTime(); got != 50 {
		t.Errorf("%v%% are in time", got)
	}
}
