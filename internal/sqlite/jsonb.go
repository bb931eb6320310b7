package sqlite

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// One JSON value has many forms as JSONB. A statement remembers that of a long text which json_set
// or its like has made, and jsonb() returns it for that text, where a later statement would parse the
// text and get other bytes. So no index or key may hold those bytes, but only what is read from them.

// keepForms are the functions that can return such a form. So does jsonb_extract, of an object or an
// array, but it is let through for its usual use: see journal/bug-index-on-an-extracted-object.md.
var keepForms = []string{
	"JSONB", "JSONB_SET", "JSONB_INSERT", "JSONB_ARRAY_INSERT", "JSONB_REPLACE", "JSONB_REMOVE", "JSONB_PATCH",
}

// checkForms fails if one of these expressions or constraints could show such a form.
func (t indexedTable) checkForms(list []string) error {
	t = maps.Clone(t)
	for i := 0; i < len(list); i++ {
		for _, name := range shownBy(list[i]) {
			if function, called := strings.CutSuffix(name, "()"); called && slices.Contains(keepForms, function) {
				return refused(fmt.Sprintf("an index or key on what %s returns would miss rows, since equal JSON "+
					"can have other bytes; pass it through json(), or use ->>", strings.ToLower(name)))
			} else if t[name] != "" {
				list, t[name] = append(list, t[name]), ""
			}
		}
	}
	return nil
}

// shownBy returns the names in sql, and its functions as NAME(), but for those that are read as JSON.
func shownBy(sql string) (names []string) {
	type call struct {
		function string
		from     int // in names
	}
	var stack []call
	isOperand := false // a string elsewhere may be taken for a name
	for w, previous := words(sql), ""; len(w) > 0; {
		first, from := w[0], len(names)
		name := upper(w.name())
		switch {
		case first == '(':
			stack = append(stack, call{previous, from})
		case first == ')' && len(stack) > 0:
			c := stack[len(stack)-1]
			if stack, from = stack[:len(stack)-1], c.from; strings.HasPrefix(c.function, "JSON") {
				names = append(names[:from], c.function+"()")
			}
		case first == '\'' && isOperand:
		case len(w) == 0 || w[0] != '(':
			names = append(names, name)
		}
		isOperand = strings.IndexByte("=<>|", first) >= 0
		if previous = name; bytes.HasPrefix(w, []byte("->")) {
			names = names[:from]
		}
	}
	return names
}

// dependsOnForm reports whether a generated column may be computed from JSONB in any way.
func (t indexedTable) dependsOnForm(column string) bool {
	t = maps.Clone(t)
	list := t.takeExpressions(nil, quoted(column))
	for i := 0; i < len(list); i++ {
		list = t.takeExpressions(list, list[i])
	}
	return slices.ContainsFunc(list, func(sql string) bool { return strings.Contains(upper(sql), "JSONB") })
}
