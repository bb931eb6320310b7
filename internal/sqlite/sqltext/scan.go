// Package sqltext owns taking SQL apart into tokens, as SQLite would, and the rules for names.
package sqltext

import (
	"bytes"
	"strings"
)

// SQLite does not export its tokenizer, so this follows it (sqlite3GetToken) in all that decides
// where a word, a quote or a comment ends. Numbers and operators may come in several pieces.
// The fuzz tests in ../scan_test.go hold it to that.

// Words is SQL text that starts at a token. As in SQLite, a NUL ends it wherever it stands.
type Words []byte

// Next passes over one token, and returns it.
func (w *Words) Next() []byte {
	sql := *w
	n, _ := TokenLength(sql)
	*w = SkipSpace(sql[n:])
	return sql[:n]
}

// TokenLength measures the token that sql starts with, and reports whether it is closed.
func TokenLength(sql []byte) (n int, closed bool) {
	switch first := sql[0]; first {
	case '\'', '"', '`':
		n, closed = through(sql, 1, first)
		for closed && n < len(sql) && sql[n] == first { // doubled
			n, closed = through(sql, n+1, first)
		}
		return n, closed
	case '[':
		return through(sql, 1, ']')
	case '$', '@', ':', '#':
		return parameterLength(sql)
	case '?':
		return len(sql) - len(bytes.TrimLeft(sql[1:], "0123456789")), true
	case 'x', 'X':
		if len(sql) > 1 && sql[1] == '\'' {
			return through(sql, 2, '\'')
		}
	}
	for n = 1; IsWordByte(sql[0]) && n < len(sql) && IsWordByte(sql[n]); {
		n++
	}
	return n, true
}

// through returns the length of sql up to and including the next closer, or else to its end.
func through(sql []byte, from int, closer byte) (n int, found bool) {
	for n = from; n < len(sql) && sql[n] != 0; n++ {
		if sql[n] == closer {
			return n + 1, true
		}
	}
	return n, false
}

// parameterLength measures a named parameter. As in Tcl, that may have "::" in it and end in
// "(anything but spaces)", where quotes and semicolons mean nothing.
func parameterLength(sql []byte) (n int, closed bool) {
	named := false
	for n = 1; n < len(sql); n++ {
		switch {
		case IsWordByte(sql[n]):
			named = true
		case bytes.HasPrefix(sql[n:], []byte("::")):
			n++
		case sql[n] == '(' && named:
			for ; n < len(sql) && sql[n] != 0 && !isSpace(sql[n]); n++ {
				if sql[n] == ')' {
					return n + 1, true
				}
			}
			return n, false
		default:
			return n, true
		}
	}
	return n, true
}

// Take passes over the next token if it is this keyword.
func (w *Words) Take(keyword string) bool {
	return len(*w) > 0 && (*w)[0]|0x20 == keyword[0]|0x20 && w.take(keyword)
}

func (w *Words) take(keyword string) bool {
	sql, n := *w, len(keyword)
	if len(sql) < n || !bytes.EqualFold(sql[:n], []byte(keyword)) ||
		len(sql) > n && IsWordByte(sql[n]) {
		return false
	}
	*w = SkipSpace(sql[n:])
	return true
}

// TakeByte passes over the next token if it is this punctuation.
func (w *Words) TakeByte(b byte) bool {
	found := len(*w) > 0 && (*w)[0] == b
	if found {
		w.Next()
	}
	return found
}

// Name passes over a name, and returns it without its quotes.
func (w *Words) Name() string {
	if len(*w) == 0 {
		return ""
	}
	token := string(w.Next())
	switch quote := token[:1]; {
	case len(token) < 2:
	case quote == "[":
		return token[1 : len(token)-1]
	case strings.Contains("'\"`", quote):
		return strings.ReplaceAll(token[1:len(token)-1], quote+quote, quote)
	}
	return token
}

// Table passes over [schema.]name, and returns the name.
func (w *Words) Table() string {
	name := w.Name()
	if w.TakeByte('.') {
		return w.Name()
	}
	return name
}

// Ended reports whether the statement has.
func (w Words) Ended() bool { return len(w) == 0 || w[0] == ';' || w[0] == 0 }

func IsWordByte(b byte) bool {
	return b|0x20 >= 'a' && b|0x20 <= 'z' || b >= '0' && b <= '9' || b == '_' || b == '$' ||
		b >= 0x80
}

func isSpace(b byte) bool { return b == ' ' || b >= '\t' && b <= '\r' }

// SkipSpace passes over white space and comments.
func SkipSpace(sql []byte) []byte {
	sql, _ = SkipComments(sql)
	return sql
}

// SkipComments is skipSpace, and reports whether the text ends inside a /* comment.
func SkipComments(sql []byte) (_ []byte, open bool) {
	for len(sql) > 0 {
		n := 1
		switch {
		case sql[0]|0x20-'a' <= 'z'-'a':
			return sql, open
		case isSpace(sql[0]) && sql[0] != '\v': // which can only continue white space
			for n < len(sql) && isSpace(sql[n]) {
				n++
			}
		case bytes.HasPrefix(sql, []byte("\uFEFF")):
			n = len("\uFEFF")
		case bytes.HasPrefix(sql, []byte("--")):
			for n < len(sql) && sql[n] != '\n' && sql[n] != 0 {
				n++
			}
		case bytes.HasPrefix(sql, []byte("/*")) && len(sql) > 2 && sql[2] != 0:
			for n, open = 2, true; open && n < len(sql) && sql[n] != 0; n++ {
				open = n == 2 || sql[n-1] != '*' || sql[n] != '/'
			}
		default:
			return sql, open
		}
		sql = sql[n:]
	}
	return sql, open
}

// SkipEmpty passes over empty statements too.
func SkipEmpty(sql []byte) []byte {
	sql = SkipSpace(sql)
	for len(sql) > 0 && sql[0] == ';' {
		sql = SkipSpace(sql[1:])
	}
	return sql
}
