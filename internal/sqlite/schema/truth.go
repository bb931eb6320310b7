package schema

import (
	"bytes"
	"slices"

	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// To find out whether a text is true, SQLite reads it as a number, and versions differ in that: 'Inf' is
// true in some. So a test of anything but the result of a comparison counts as a calculation.

// testsValue reports whether an expression may make such a test. A condition is itself tested.
func testsValue(sql string, isCondition bool) bool {
	w := sqltext.Words(sql)
	tests, compares := scanLogic(&w)
	return tests || isCondition && !compares
}

// An operand is what stands between two words of logic.
type operand struct {
	parts    int  // tokens, and groups in parentheses
	compares bool // with an operator of its own
	encloses bool // its last group holds nothing but comparisons
	is       bool // it has IS, which tests its left side if TRUE or FALSE follows
}

// scanLogic passes over an expression or a list, and the parenthesis that closes it. It reports whether
// a value is tested within, and whether all operands are comparisons.
func scanLogic(w *sqltext.Words) (tests, compares bool) {
	var o operand
	compares, hasLogic, betweens := true, false, 0
	endOperand := func() {
		compares = compares && (o.parts == 0 || o.compares || o.parts == 1 && o.encloses)
		o = operand{}
	}
	takeAny := func(words ...string) bool { return slices.ContainsFunc(words, w.Take) }
	for len(*w) > 0 && !w.TakeByte(')') {
		from := *w
		switch {
		case betweens > 0 && w.Take("AND"):
			betweens--
		case w.Take("BETWEEN"):
			o.compares, betweens = true, betweens+1
		case w.Take("IS"):
			o.compares, o.is = true, true
			w.Take("NOT")
		case w.Take("NOT"):
			if next := *w; !slices.ContainsFunc([]string{"IN", "BETWEEN", "LIKE", "GLOB", "NULL"}, next.Take) {
				hasLogic = true
				endOperand()
			}
		case takeAny("AND", "OR", "CASE", "WHEN", "THEN", "ELSE"):
			hasLogic = true
			endOperand()
		case w.TakeByte(','):
			endOperand()
		case w.TakeByte('('):
			within, encloses := scanLogic(w)
			tests, o.encloses, o.parts = tests || within, encloses, o.parts+1
		case takeShiftOrArrow(w):
			o.parts++
		case takeAny("IN", "LIKE", "GLOB", "ISNULL", "NOTNULL") || slices.ContainsFunc([]byte("=<>"), w.TakeByte):
			o.compares = true
		default:
			w.Next()
			o.parts++
		}
		if taken := string(from[:len(from)-len(*w)]); o.is {
			tests = tests || sqltext.HasKeyword(taken, "TRUE") || sqltext.HasKeyword(taken, "FALSE")
		}
	}
	endOperand()
	return tests || hasLogic && !compares, compares
}

// takeShiftOrArrow passes over an operator that is spelled with the signs of a comparison.
func takeShiftOrArrow(w *sqltext.Words) bool {
	for _, operator := range []string{"->>", "->", "<<", ">>"} {
		if rest, found := bytes.CutPrefix(*w, []byte(operator)); found {
			*w = sqltext.SkipSpace(rest)
			return true
		}
	}
	return false
}
