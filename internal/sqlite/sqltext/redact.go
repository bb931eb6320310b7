package sqltext

import (
	"slices"
	"strings"
)

// Redact replaces each string, blob and number with a question mark, and comments and runs of
// spaces with one space. The text may end anywhere.
func Redact(sql string) string {
	var out strings.Builder
	var at position
	inLiteral := false
	for w := Words(SkipSpace([]byte(sql))); len(w) > 0 && w[0] != 0; {
		before := len(w)
		token := w.Next()
		quotedValue := token[0] == '"' && at.takesValue() && (len(w) == 0 || w[0] != '.')
		at.pass(token)
		switch first := token[0]; {
		case inLiteral && first == '.':
		case quotedValue || first == '\'' || first >= '0' && first <= '9' || len(token) > 1 && token[1] == '\'':
			if !inLiteral {
				out.WriteByte('?')
			}
			inLiteral = true
		default:
			out.Write(token)
			inLiteral = false
		}
		if len(w) > 0 && before-len(w) > len(token) {
			out.WriteByte(' ')
			inLiteral = false
		}
	}
	return out.String()
}

// A client may have meant text in double quotes for a string. Without the schema only its position can tell, so
// it is kept only where nothing but a name can stand.
type position struct {
	last, beforeLast string // tokens, in upper case
	// target is set from INTO to the end of its list of columns, or to the first word of what it inserts.
	target bool
}

var (
	beforeNames  = strings.Fields(". INTO UPDATE SET JOIN TABLE INDEX VIEW TRIGGER COLUMN AS")
	afterTargets = strings.Fields(") ; VALUES SELECT WITH DEFAULT SET")
)

func (p *position) takesValue() bool {
	return !p.target && !slices.Contains(beforeNames, p.last) && (p.last != "FROM" || p.beforeLast == "DISTINCT")
}

func (p *position) pass(token []byte) {
	p.beforeLast, p.last = p.last, Upper(string(token))
	p.target = p.last == "INTO" || p.target && !slices.Contains(afterTargets, p.last)
}
