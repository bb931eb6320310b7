package sqlite

import "github.com/flotilla-db/flotilla/internal/sqlite/sqltext"

// Split cuts a script into its complete statements, without compiling them. It drops empty ones,
// and the comments ahead of each. rest is what remains if the script stops short of a statement's
// semicolon, or inside a comment.
func Split(script string) (statements []string, rest string) {
	sql := []byte(script)
	for {
		start, open := sqltext.SkipComments(sql)
		n := statementLength(start)
		switch {
		case len(start) == 0 && open:
			return statements, string(sql)
		case n == 0:
			return statements, string(start)
		case n > len(";"):
			statements = append(statements, string(start[:n]))
		}
		sql = start[n:]
	}
}

// Cut finds a script's first statement: where it starts, after any comments and empty statements,
// and where its semicolon ends. If there is no such semicolon, end is 0.
func Cut(script []byte) (start, end int) {
	start = len(script) - len(sqltext.SkipEmpty(script))
	if n := statementLength(script[start:]); n > 0 {
		end = start + n
	}
	return start, end
}

// statementLength returns the length of the first statement, or 0 if it has no end. It cannot ask
// sqlite3_complete, which has a tokenizer of its own that differs from the parser's.
func statementLength(sql []byte) int {
	w := sqltext.Words(sql)
	if w.Take("EXPLAIN") && w.Take("QUERY") {
		w.Take("PLAN")
	}
	// A semicolon ends nothing in a trigger's body, or in a virtual table's arguments.
	inTrigger, virtual, depth := false, false, 0
	if w.Take("CREATE") {
		_ = w.Take("TEMP") || w.Take("TEMPORARY")
		inTrigger = w.Take("TRIGGER")
		virtual = !inTrigger && w.Take("VIRTUAL")
	}
	for len(w) > 0 {
		n := len(sql) - len(w) + 1
		switch b := w.Next()[0]; {
		case b == '(' && virtual:
			depth++
		case b == ')' && virtual:
			depth--
		case b != ';' || depth > 0:
		case !inTrigger:
			return n
		case w.Take("END"):
			inTrigger = false
		}
	}
	return 0
}

// Outline returns the first n tokens of a statement, in upper case and without their quotes.
func Outline(statement string, n int) (tokens []string) {
	for w := sqltext.Words(sqltext.SkipEmpty([]byte(statement))); len(w) > 0 && len(tokens) < n; {
		tokens = append(tokens, sqltext.Upper(w.Name()))
	}
	return tokens
}
