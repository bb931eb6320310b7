package faults

import (
	"strings"
	"testing"
	"time"
)

// A checker that accepts everything would make the whole package pass. These are the histories
// that the bugs we fear would leave.

func stateOf(ids ...int64) (s ledgerState) {
	for _, id := range ids {
		s = s.after(id)
	}
	return s
}

func TestLedgerChecker(t *testing.T) {
	wrote := func(call, end time.Duration, ids ...int64) ledgerCall {
		return ledgerCall{span{call, end}, ids[len(ids)-1], "", succeeded, stateOf(ids...)}
	}
	saw := func(call, end time.Duration, ids ...int64) ledgerCall {
		return ledgerCall{span{call, end}, 0, "", succeeded, stateOf(ids...)}
	}
	tried := func(call, end time.Duration, id int64, o outcome) ledgerCall {
		return ledgerCall{span: span{call, end}, id: id, outcome: o}
	}
	type calls = []ledgerCall
	const illegal = "not linearizable"
	for name, c := range map[string]struct {
		calls calls
		final []int64
		want  string
	}{
		"overlapping":     {calls{wrote(1, 4, 2, 1), wrote(2, 3, 2), saw(2, 5)}, []int64{2, 1}, ""},
		"unknown, late":   {calls{tried(1, 2, 1, unknown), saw(3, 4)}, []int64{1}, ""},
		"unknown, never":  {calls{tried(1, 2, 1, unknown), saw(3, 4)}, nil, ""},
		"lost write":      {calls{wrote(1, 2, 1)}, nil, "lost"},
		"split brain":     {calls{wrote(1, 2, 1), wrote(1, 2, 2)}, []int64{1, 2}, "moved"},
		"false refusal":   {calls{tried(1, 2, 1, refused)}, []int64{1}, "refused"},
		"key used twice":  {calls{wrote(1, 2, 1)}, []int64{1, 1}, "twice"},
		"invented write":  {nil, []int64{1}, "nobody"},
		"stale read":      {calls{wrote(1, 2, 1), saw(3, 4)}, []int64{1}, illegal},
		"dirty read":      {calls{tried(1, 4, 1, unknown), saw(2, 3, 1)}, nil, illegal},
		"early read":      {calls{saw(1, 2, 1), wrote(3, 4, 1)}, []int64{1}, illegal},
		"reordered":       {calls{wrote(1, 2, 2, 1), wrote(3, 4, 2)}, []int64{2, 1}, illegal},
		"reads fall back": {calls{wrote(1, 9, 1), saw(2, 3, 1), saw(4, 5)}, []int64{1}, illegal},
	} {
		err := checkLedger(c.calls, c.final)
		if (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: got %v, want %q", name, err, c.want)
		}
	}
}

func TestNameChecker(t *testing.T) {
	did := func(v verb, value string) nameCall {
		return nameCall{verb: v, value: value, outcome: succeeded}
	}
	rejected := func(v verb) nameCall {
		return nameCall{verb: v, outcome: succeeded, rejected: true}
	}
	tried := func(v verb, o outcome) nameCall { return nameCall{verb: v, value: "x", outcome: o} }
	made, gone, missing := did(create, "a"), did(remove, ""), rejected(read)
	for name, c := range map[string]struct {
		calls []nameCall // one after another
		legal bool
	}{
		"reuse":           {[]nameCall{made, gone, missing, did(create, "b")}, true},
		"late create":     {[]nameCall{tried(create, unknown), missing, did(read, "x")}, true},
		"lost delete":     {[]nameCall{made, tried(remove, unknown), did(read, "a")}, true},
		"created twice":   {[]nameCall{made, did(create, "b")}, false},
		"false 404":       {[]nameCall{made, missing}, false},
		"false 409":       {[]nameCall{made, gone, rejected(create)}, false},
		"false refusal":   {[]nameCall{tried(create, refused), did(read, "x")}, false},
		"write to ghost":  {[]nameCall{made, gone, did(write, "b")}, false},
		"old data return": {[]nameCall{made, gone, did(create, "b"), did(read, "a")}, false},
	} {
		for i := range c.calls {
			c.calls[i].span = span{time.Duration(2 * i), time.Duration(2*i + 1)}
		}
		if err := checkName(c.calls); (err == nil) != c.legal {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
