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

// SQLite takes text in double quotes for a string if no column has that name. Without the schema, only its
// position can tell, and to hide all would leave nothing of an ORM's statement.
type position struct {
	last  string // token, in upper case
	depth int    // of parentheses
	// list is the depth inside the list of an IN or the rows of a VALUES, or zero.
	list int
}

var beforeValues = strings.Fields("= < > | IS LIKE GLOB MATCH REGEXP BETWEEN THEN ELSE DEFAULT")

func (p *position) takesValue() bool {
	return p.list > 0 && p.depth >= p.list || slices.Contains(beforeValues, p.last)
}

func (p *position) pass(token []byte) {
	switch p.last = Upper(string(token)); {
	case p.last == "(":
		p.depth++
	case p.last == ")":
		p.depth--
	case (p.last == "IN" || p.last == "VALUES") && (p.list == 0 || p.depth < p.list):
		p.list = p.depth + 1
	case p.depth < p.list && p.last != ",":
		p.list = 0
	}
}
