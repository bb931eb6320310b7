package hrana

import (
	"encoding/base64"
	"encoding/binary"
	"math"
	"math/bits"
	"strconv"
	"strings"
	"unicode/utf8"
)

// AppendValue appends the JSON of a value.
func AppendValue(b []byte, v Value) []byte {
	switch v.Type {
	case Integer:
		b = append(b, `{"type":"integer","value":"`...)
		return append(strconv.AppendInt(b, v.Int, 10), `"}`...)
	case Float:
		return appendFloat(b, v.Float)
	case Text:
		b = append(b, `{"type":"text","value":`...)
		return append(AppendString(b, v.Bytes), '}')
	case Blob:
		// Unpadded, since the Go and Rust clients accept nothing else.
		b = append(b, `{"type":"blob","base64":"`...)
		return append(base64.RawStdEncoding.AppendEncode(b, v.Bytes), `"}`...)
	default:
		return append(b, `{"type":"null"}`...)
	}
}

func appendFloat(b []byte, f float64) []byte {
	if math.IsNaN(f) {
		return AppendValue(b, Value{}) // as SQLite stores it
	}
	b = append(b, `{"type":"float","value":`...)
	switch {
	case math.IsInf(f, 1):
		return append(b, `1e999}`...)
	case math.IsInf(f, -1):
		return append(b, `-1e999}`...)
	default:
		return append(strconv.AppendFloat(b, f, 'g', -1, 64), '}')
	}
}

// AppendCols appends the JSON array that Writer.BeginStmt takes. It can be kept with a prepared
// statement for as long as its columns stay the same.
func AppendCols(b []byte, cols []Col) []byte {
	b = append(b, '[')
	for _, c := range cols {
		b = AppendString(append(separate(b), `{"name":`...), c.Name)
		b = appendOptional(append(b, `,"decltype":`...), c.DeclType)
		b = append(b, '}')
	}
	return append(b, ']')
}

// AppendError appends an Error. It starts the message with the code, unless it does already,
// because several clients show their users nothing else.
func AppendError(b []byte, code, message string) []byte {
	b = AppendString(append(b, `{"code":`...), code)
	b = append(b, `,"message":"`...)
	if !strings.HasPrefix(message, code) {
		b = append(appendEscaped(b, code), ": "...)
	}
	return append(appendEscaped(b, message), `"}`...)
}

// AppendString appends a JSON string. SQLite's text can hold any bytes but JSON cannot: those
// that are not UTF-8 become U+FFFD.
func AppendString[S string | []byte](b []byte, s S) []byte {
	return append(appendEscaped(append(b, '"'), s), '"')
}

// EscapedSize returns how long UTF-8 is within a JSON string, which can be six times its length.
func EscapedSize[S string | []byte](s S) int {
	size := len(s)
	for i := 0; i < len(s); i++ {
		switch c := s[i]; {
		case c == '\n' || c == '"' || c == '\\':
			size++
		case c < ' ':
			size += len(`u0000`)
		case c < utf8.RuneSelf:
			i += plainPrefix(s[i+1:])
		}
	}
	return size
}

func appendOptional[S string | []byte](b []byte, s S) []byte {
	if len(s) == 0 {
		return append(b, "null"...)
	}
	return AppendString(b, s)
}

func appendEscaped[S string | []byte](b []byte, s S) []byte {
	const hex = "0123456789abcdef"
	start := 0
	for i := 0; i < len(s); i++ {
		if i += plainPrefix(s[i:]); i == len(s) {
			break
		}
		c := s[i]
		if c >= utf8.RuneSelf {
			_, size := utf8.DecodeRuneInString(string(s[i:min(i+utf8.UTFMax, len(s))]))
			if size > 1 {
				i += size - 1
				continue
			}
		}
		b, start = append(b, s[start:i]...), i+1
		switch {
		case c >= utf8.RuneSelf:
			b = utf8.AppendRune(b, utf8.RuneError)
		case c == '\n':
			b = append(b, `\n`...)
		case c < ' ':
			b = append(b, '\\', 'u', '0', '0', hex[c>>4], hex[c&15])
		default:
			b = append(b, '\\', c)
		}
	}
	return append(b, s[start:]...)
}

// plainPrefix returns how much of s is ASCII that stands for itself in a JSON string.
func plainPrefix[S string | []byte](s S) int {
	const ones, signs = 0x0101010101010101, 0x8080808080808080
	n := 0
	for ; n+8 <= len(s); n += 8 {
		// A byte's sign is set if it is not ASCII, or by the borrow if it is below a space, a quote or a backslash.
		w := binary.LittleEndian.Uint64([]byte(s[n : n+8]))
		if odd := (w | (w - ' '*ones) | (w ^ '"'*ones - ones) | (w ^ '\\'*ones - ones)) & signs; odd != 0 {
			return n + bits.TrailingZeros64(odd)/8
		}
	}
	for n < len(s) && isPlain[s[n]] {
		n++
	}
	return n
}

var isPlain = func() (table [256]bool) {
	for c := ' '; c < utf8.RuneSelf; c++ {
		table[c] = c != '"' && c != '\\'
	}
	return table
}()

// separate appends the comma that goes before any element of an array but the first.
func separate(b []byte) []byte {
	if n := len(b); n > 0 && b[n-1] != '[' {
		return append(b, ',')
	}
	return b
}
