package faults

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

// An outcome is what a client learned about a call.
type outcome string

const (
	succeeded outcome = "succeeded"
	refused   outcome = "refused" // it must have changed nothing
	unknown   outcome = "unknown" // it may take effect at any later time, or never
)

// A span is when a call was sent and when it ended, on one monotonic clock.
type span struct{ call, end time.Duration }

func (s span) operation(o outcome, input any) porcupine.Operation {
	if o == unknown {
		s.end = math.MaxInt64
	}
	return porcupine.Operation{Input: input, Call: int64(s.call), Return: int64(s.end)}
}

// A ledger's state is a list of entries, known by its length and a hash of the ids in order.
type ledgerState struct{ length, chain int64 }

const chainModulus = 1<<31 - 1

func (s ledgerState) after(id int64) ledgerState {
	return ledgerState{s.length + 1, (s.chain*48271 + id) % chainModulus}
}

// A ledgerCall appends an entry with a unique id, or, if id is 0, reads.
type ledgerCall struct {
	span
	id      int64
	how     string // for people: the kind of call, and where it went
	outcome outcome
	saw     ledgerState // after the call, if it succeeded
}

func (c ledgerCall) String() string {
	return fmt.Sprintf("[%v, %v] %s id=%d %s %v", c.call, c.end, c.how, c.id, c.outcome, c.saw)
}

var ledgerModel = porcupine.Model{
	Init: func() any { return ledgerState{} },
	Step: func(state, input, _ any) (bool, any) {
		s, c := state.(ledgerState), input.(ledgerCall)
		if c.id != 0 {
			s = s.after(c.id)
		}
		return s == c.saw, s
	},
}

// checkLedger judges the calls to one database, given the ids in its file after the last of them.
//
// The file settles each unknown write: it either happened at a known place, or must never have
// been visible. That leaves Porcupine no guesses to make, however many calls timed out.
func checkLedger(calls []ledgerCall, final []int64) error {
	var state ledgerState
	applied := map[int64]ledgerState{}
	for _, id := range final {
		if _, twice := applied[id]; twice {
			return fmt.Errorf("write %d was applied twice", id)
		}
		state = state.after(id)
		applied[id] = state
	}
	var history []porcupine.Operation
	for _, c := range calls {
		place, found := applied[c.id]
		delete(applied, c.id)
		switch {
		case c.outcome == refused && found:
			return fmt.Errorf("a refused write was applied: %v", c)
		case c.outcome == succeeded && c.id != 0 && place != c.saw:
			return fmt.Errorf("an acknowledged write was lost or moved to %v: %v", place, c)
		case c.outcome == unknown && found:
			c.saw = place
		case c.outcome != succeeded:
			continue
		}
		history = append(history, c.operation(c.outcome, c))
	}
	for id := range applied {
		return fmt.Errorf("nobody wrote %d", id)
	}
	return linearize(ledgerModel, history)
}

// A name is a register that can also be absent. Each create and write gives it a unique value.
const absent = "(absent)"

type verb string

const (
	create verb = "create"
	remove verb = "delete"
	write  verb = "write"
	read   verb = "read"
)

// A nameCall is a call to a database that is being created and deleted.
type nameCall struct {
	span
	verb    verb
	value   string // created, written or read
	outcome outcome
	// rejected means that a create found the name taken, or that another call found it absent.
	rejected bool
}

func (c nameCall) String() string {
	return fmt.Sprintf("[%v, %v] %s %s %s rejected=%t",
		c.call, c.end, c.verb, c.value, c.outcome, c.rejected)
}

var nameModel = porcupine.Model{
	Init: func() any { return absent },
	Step: func(state, input, _ any) (bool, any) {
		c := input.(nameCall)
		possible := (state == absent) == (c.verb == create)
		switch {
		case !possible:
			// Deletes that overlap may each report the one deletion as theirs.
			return c.rejected || c.outcome == unknown || c.verb == remove, state
		case c.rejected:
			return false, state
		case c.verb == read:
			return state == c.value, state
		case c.verb == remove:
			return true, absent
		}
		return true, c.value
	},
}

func checkName(calls []nameCall) error {
	var history []porcupine.Operation
	for _, c := range calls {
		if c.outcome == succeeded || c.outcome == unknown && c.verb != read {
			history = append(history, c.operation(c.outcome, c))
		}
	}
	return linearize(nameModel, history)
}

// linearize runs Porcupine. Its error lists the calls around the point where no order is left.
func linearize(model porcupine.Model, history []porcupine.Operation) error {
	if porcupine.CheckOperationsTimeout(model, history, time.Minute) == porcupine.Ok {
		return nil
	}
	result, info := porcupine.CheckOperationsVerbose(model, history, time.Minute)
	if result == porcupine.Ok {
		return nil
	}
	var longest []int
	for _, order := range slices.Concat(info.PartialLinearizations()...) {
		if len(order) > len(longest) {
			longest = order
		}
	}
	report := "the longest legal order ends:"
	for _, i := range longest[max(0, len(longest)-6):] {
		report += fmt.Sprint("\n\t", history[i].Input)
	}
	report += "\nand cannot go on with any of:"
	for i, shown := 0, 0; i < len(history) && shown < 10; i++ {
		if !slices.Contains(longest, i) {
			report, shown = report+fmt.Sprint("\n\t", history[i].Input), shown+1
		}
	}
	return fmt.Errorf("not linearizable (%s); %s", result, report)
}
