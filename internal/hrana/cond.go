package hrana

// Outcome is what became of a step.
type Outcome uint8

const (
	Skipped Outcome = iota
	Succeeded
	Failed
)

// Cond is the condition of a step: an expression in postfix order, no deeper than maxCondDepth.
// The empty Cond always holds.
type Cond []term

type term struct {
	op op
	n  uint32 // the step of opOK and opError; otherwise the number of operands
}

type op uint8

const (
	opOK op = iota
	opError
	opAutocommit
	opNot
	opAnd
	opOr
)

// Holds evaluates the condition, given the outcomes of the steps before its own. A step that has
// not been reached counts as skipped.
func (c Cond) Holds(steps []Outcome, autocommit bool) bool {
	if len(c) == 0 {
		return true
	}
	holds, _ := c.pop(steps, autocommit)
	return holds
}

// pop evaluates the expression at the end of c and returns what precedes it.
func (c Cond) pop(steps []Outcome, autocommit bool) (bool, Cond) {
	t, rest := c[len(c)-1], c[:len(c)-1]
	switch t.op {
	case opOK:
		return int(t.n) < len(steps) && steps[t.n] == Succeeded, rest
	case opError:
		return int(t.n) < len(steps) && steps[t.n] == Failed, rest
	case opAutocommit:
		return autocommit, rest
	}
	all, some := true, false
	for range t.n {
		var holds bool
		holds, rest = rest.pop(steps, autocommit)
		all, some = all && holds, some || holds
	}
	switch t.op {
	case opAnd:
		return all, rest
	case opOr:
		return some, rest
	default:
		return !some, rest
	}
}
