package sqltext

// These find the parts of a definition in its text, which SQLite does not tell. They check no
// grammar: the text is SQLite's own, or SQLite is asked about the result.

// A Span is the part sql[from:to] of a text, from a token's start to a token's end.
type Span struct{ From, To int }

func (s Span) Of(sql string) string { return sql[s.From:s.To] }

func (s Span) Replace(sql, with string) string { return sql[:s.From] + with + sql[s.To:] }

// Item passes over one item of a list, up to a comma or a closing parenthesis that is not inside
// it, or to the statement's end. w is what remains of a text of this size.
func (w *Words) Item(size int) Span {
	s := Span{size - len(*w), size - len(*w)}
	for depth := 0; !w.Ended(); {
		switch b := (*w)[0]; {
		case depth == 0 && (b == ',' || b == ')'):
			return s
		case b == '(':
			depth++
		case b == ')':
			depth--
		}
		start := size - len(*w)
		s.To = start + len(w.Next())
	}
	return s
}

// Items returns the items of the first list in a statement. Those of a CREATE TABLE are its
// columns, in order, and then its constraints.
func Items(sql string) (spans []Span) {
	w := Words(sql)
	for len(w) > 0 && !w.TakeByte('(') {
		w.Next()
	}
	for more := len(w) > 0; more; more = w.TakeByte(',') {
		spans = append(spans, w.Item(len(sql)))
	}
	return spans
}

// Clauses returns the expressions in a column's definition that follow a keyword: CHECK or AS.
func Clauses(definition, keyword string) (spans []Span) {
	for w := Words(definition); len(w) > 0; {
		if !w.Take(keyword) {
			w.Next()
		} else if w.TakeByte('(') {
			spans = append(spans, w.Item(len(definition)))
		}
	}
	return spans
}

func HasKeyword(sql, keyword string) bool {
	for w := Words(sql); len(w) > 0; w.Next() {
		if w.Take(keyword) {
			return true
		}
	}
	return false
}
