package sqltext

import "strings"

// Redact replaces each string, blob and number with a question mark, and comments and runs of
// spaces with one space. The text may end anywhere.
func Redact(sql string) string {
	var out strings.Builder
	inLiteral := false
	for w := Words(SkipSpace([]byte(sql))); len(w) > 0 && w[0] != 0; {
		before := len(w)
		token := w.Next()
		switch first := token[0]; {
		case inLiteral && first == '.':
		case first == '\'' || first >= '0' && first <= '9' || len(token) > 1 && token[1] == '\'':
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
