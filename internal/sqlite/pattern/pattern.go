// Package pattern matches tenants' regular expressions, for REGEXP, in bounded memory and in time that is
// linear in the text. A long match can be stopped.
package pattern

import (
	"errors"
	"fmt"
	"io"
	"regexp"
	"regexp/syntax"
	"strings"
	"sync"
)

const (
	maxLength = 5000 // in bytes, as for LIKE
	// A size is about a count of instructions, each of which takes bytesPerSize during a match.
	bytesPerSize  = 256
	freeSize      = 1000
	maxSize       = 20_000
	maxCachedSize = 5 * maxSize
	overhead      = 20 // the size of an empty expression
	// stride is the work between two chances to stop, as characters times size: under a millisecond.
	stride = 1 << 15
	// To ignore case, the parser visits each character of a range, which takes up to 4 ms and cannot be stopped.
	maxWideRanges = 20
	// Each instruction has room for all captures during a match, although none is asked for.
	maxCaptures = 4
)

var (
	errTooLarge = fmt.Errorf("REGEXP: the pattern is over %d bytes, or repeats too much", maxLength)
	errTooWide  = fmt.Errorf("REGEXP: a pattern that ignores case can have %d ranges that end beyond U+07FF", maxWideRanges)

	ignoresCase = regexp.MustCompile(`\(\?[msU]*i`)
	wideRange   = regexp.MustCompile(`-(\\x\{|[^\x00-\x{7ff}])`)
)

type compiled struct {
	*regexp.Regexp
	size int
	// memory is less, since the copies of a class share its characters.
	memory int
}

// The cache is emptied when it is full.
var cache = struct {
	sync.RWMutex
	byText map[string]compiled
	size   int
}{byText: map[string]compiled{}}

// Match reports whether text has a match of expr, and keeps neither. During long work it calls stop, and
// once that has returned true, the result means nothing. Nor does it if borrow refuses the memory of a large pattern,
// which a statement keeps for as long as stop has it wait.
func Match(expr, text string, borrow func(bytes int64) bool, stop func() bool) (bool, error) {
	cache.RLock()
	c, cached := cache.byText[expr]
	cache.RUnlock()
	if !cached {
		var err error
		if c, err = compile(expr); err != nil || stop() {
			return false, err
		}
	}
	if c.memory > freeSize && !borrow(int64(c.memory)*bytesPerSize) {
		return false, nil
	}
	if len(text)*c.size <= stride {
		return c.MatchString(text), nil
	}
	return c.MatchReader(&stoppable{text: strings.NewReader(text), cost: c.size, stop: stop}), nil
}

// compile also caches the result.
func compile(expr string) (c compiled, _ error) {
	if len(expr) > maxLength {
		return c, errTooLarge
	}
	if ignoresCase.MatchString(expr) && len(wideRange.FindAllStringIndex(expr, -1)) > maxWideRanges {
		return c, errTooWide
	}
	expr = strings.Clone(expr)
	tree, err := syntax.Parse(expr, syntax.Perl)
	if e, ok := errors.AsType[*syntax.Error](err); ok {
		return c, fmt.Errorf("REGEXP: %s: %.60q. The syntax is RE2's, without look-around or back-references", e.Code, e.Expr)
	} else if err != nil {
		return c, err
	}
	c.size, c.memory = sizeOf(tree, 1)
	if c.size += overhead; c.size > maxSize {
		return c, errTooLarge
	}
	plain := expr
	if tree.MaxCap() > maxCaptures {
		plain = withoutCaptures(expr)
	}
	// An expression that begins with ^ would get a one-pass program, whose making takes up to the cube of its size.
	if c.Regexp, err = regexp.Compile("()" + plain); err != nil {
		return c, err
	} else if c.NumSubexp() > 1+maxCaptures {
		return c, errTooLarge
	}
	cache.Lock()
	defer cache.Unlock()
	if cache.size += c.size + len(expr); cache.size > maxCachedSize {
		clear(cache.byText)
		cache.size = c.size + len(expr)
	}
	cache.byText[expr] = c
	return c, nil
}

const (
	classChar = `(?:\\x\{[^}]*\}|\\x..|\\[0-7]{1,3}|\\.|[^\]])`
	rangeEnd  = `(?:-` + classChar + `)?`
	class     = `\[\^?(?:\]` + rangeEnd + `)?(?:\[:\^?[a-z]+:\]|\\[dDsSwW]|\\[pP](?:\{[^}]*\}|.)|` + classChar + rangeEnd + `)*\]`
)

// parentheses matches the start of a group, and all in which a parenthesis starts none.
var parentheses = regexp.MustCompile(`(?s)\((?:\?P?<\w+>|\?)?|\\Q.*?(?:\\E|$)|\\.|` + class)

// withoutCaptures rewrites the text of a valid expression. Printing its tree instead would visit each character of a wide
// class, which cannot be stopped.
func withoutCaptures(expr string) string {
	return parentheses.ReplaceAllStringFunc(expr, func(token string) string {
		if token[0] == '(' && token != "(?" {
			return "(?:"
		}
		return token
	})
}

// sizeOf is for an expression that is repeated so many times.
func sizeOf(tree *syntax.Regexp, copies int) (size, memory int) {
	size, memory = copies, copies
	switch tree.Op {
	case syntax.OpLiteral:
		size *= len(tree.Rune)
		memory = size
	case syntax.OpCharClass:
		size *= 1 + len(tree.Rune)/20
		memory += len(tree.Rune) / 20
	case syntax.OpRepeat:
		copies *= max(tree.Min, tree.Max, 1) // the parser keeps that within 1,000
	}
	for _, sub := range tree.Sub {
		s, m := sizeOf(sub, copies)
		size, memory = size+s, memory+m
	}
	return size, memory
}

// A stoppable is a text that ends early if it is told to.
type stoppable struct {
	text       *strings.Reader
	cost, work int
	stop       func() bool
}

func (s *stoppable) ReadRune() (rune, int, error) {
	if s.work += s.cost; s.work > stride {
		if s.stop() {
			return 0, 0, io.EOF
		}
		s.work = 0
	}
	return s.text.ReadRune()
}
