package sqlite

// #include <stdlib.h>
// #include <sqlite3.h>
import "C"

import (
	"bytes"
	"strings"
	"unsafe"
)

// Split cuts a script into its complete statements, without compiling them. It drops empty ones,
// and the comments ahead of each. rest is what remains if the script stops short of a statement's
// semicolon, or inside a comment.
func Split(script string) (statements []string, rest string) {
	sql := []byte(script)
	for {
		start := skipEmpty(sql)
		if len(start) == 0 {
			if complete(append([]byte{';'}, sql...)) {
				return statements, ""
			}
			return statements, string(sql)
		}
		n := statementLength(start)
		if n == 0 {
			return statements, string(start)
		}
		statements, sql = append(statements, string(start[:n])), start[n:]
	}
}

// Cut finds a script's first statement: where it starts, after any comments and empty statements,
// and where its semicolon ends. If there is no such semicolon, end is 0.
func Cut(script []byte) (start, end int) {
	start = len(script) - len(skipEmpty(script))
	if n := statementLength(script[start:]); n > 0 {
		end = start + n
	}
	return start, end
}

// statementLength returns the length of the first statement, or 0 if it has no end.
func statementLength(sql []byte) int {
	for w := words(sql); len(w) > 0; {
		n := len(sql) - len(w) + 1
		// Only in a trigger's body does a semicolon end nothing, and SQLite knows where that is.
		if token := w.next(); token[0] == ';' && complete(sql[:n]) {
			return n
		}
	}
	return 0
}

func complete(sql []byte) bool {
	text := C.CString(string(sql))
	defer C.free(unsafe.Pointer(text))
	return C.sqlite3_complete(text) != 0
}

// Outline returns the first n tokens of a statement, in upper case and without their quotes.
func Outline(statement string, n int) (tokens []string) {
	for w := words(skipEmpty([]byte(statement))); len(w) > 0 && len(tokens) < n; {
		tokens = append(tokens, strings.ToUpper(strings.Trim(string(w.next()), "'\"`[]")))
	}
	return tokens
}

// next passes over one word, quoted text or other byte, and returns it.
func (w *words) next() []byte {
	sql, n := *w, 1
	if quote := strings.IndexByte("'\"`[", sql[0]); quote >= 0 {
		for n = 0; n == 0 || n < len(sql) && sql[n] == sql[0] && sql[0] != '['; { // doubled
			_, after, _ := bytes.Cut(sql[n+1:], []byte{"'\"`]"[quote]})
			n = len(sql) - len(after)
		}
	}
	for isWordByte(sql[0]) && n < len(sql) && isWordByte(sql[n]) {
		n++
	}
	*w = skipSpace(sql[n:])
	return sql[:n]
}
