package hrana

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strconv"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/go-faster/jx"
)

// scanner reads JSON and remembers the first error, so that decoders read as plain loops. After
// an error every loop ends and every read returns a zero value.
type scanner struct {
	json jx.Decoder
	err  error
}

func (s *scanner) reset(data []byte) {
	s.json.ResetBytes(data)
	s.err = nil
}

func (s *scanner) failf(format string, args ...any) {
	if s.err == nil {
		s.err = fmt.Errorf(format, args...)
	}
}

// check replaces the library's message, which grows with the nesting of the input.
func (s *scanner) check(err error, want string) {
	if err != nil && s.err == nil {
		s.err = errors.New("malformed JSON: expected " + want)
	}
}

// finish rejects anything after the top-level value and returns the first error.
func (s *scanner) finish() error {
	// Only at the very end of the input does Skip return io.EOF itself.
	if s.err == nil && (s.json.Next() != jx.Invalid || s.json.Skip() != io.EOF) {
		s.failf("malformed JSON: text after the end")
	}
	return s.err
}

// fields yields the key of each field of an object, and the loop reads or skips its value. A
// field that is null means the same as an absent one throughout Hrana, and is not yielded.
func (s *scanner) fields(yield func(key []byte) bool) {
	it, err := s.json.ObjIter()
	s.check(err, "an object")
	for s.err == nil && it.Next() {
		if !s.null() && !yield(it.Key()) {
			return
		}
	}
	s.check(it.Err(), "a field")
}

// elements yields once for each element of an array, and the loop reads it.
func (s *scanner) elements(yield func() bool) {
	it, err := s.json.ArrIter()
	s.check(err, "an array")
	for s.err == nil && it.Next() {
		if !yield() {
			return
		}
	}
	s.check(it.Err(), "an element")
}

// null reads a null if one comes next.
func (s *scanner) null() bool {
	if s.json.Next() != jx.Null {
		return false
	}
	s.check(s.json.Null(), "null")
	return true
}

// string aliases the input unless the string has escapes.
func (s *scanner) string() []byte {
	text, isString := unquote(s.raw())
	if !isString {
		s.failf("malformed JSON: expected a string")
		return nil
	}
	return text
}

func (s *scanner) int32() int32 {
	n, err := s.json.Int32()
	s.check(err, "a 32-bit integer")
	return n
}

func (s *scanner) uint32() uint32 {
	n, err := s.json.UInt32()
	s.check(err, "an unsigned 32-bit integer")
	return n
}

func (s *scanner) bool() bool {
	b, err := s.json.Bool()
	s.check(err, "true or false")
	return b
}

// raw returns the text of the next value, aliasing the input.
func (s *scanner) raw() []byte {
	b, err := s.json.Raw()
	s.check(err, "a value")
	for len(b) > 0 && b[0] <= ' ' {
		b = b[1:]
	}
	return b
}

const notUnicode = 0xff

// unquote returns the content of a valid JSON string, and any other token as it is. Half of a
// surrogate pair gives a text that is not UTF-8, for its statement to refuse. Stock clients send
// those, and one of them would leave its transaction unawares if the whole call were refused.
func unquote(token []byte) (text []byte, isString bool) {
	if len(token) == 0 || token[0] != '"' {
		return token, false
	}
	if bytes.IndexByte(token, '\\') < 0 {
		return token[1 : len(token)-1], true
	}
	if !IsUnicode(token) {
		return []byte{notUnicode}, true
	}
	var d jx.Decoder
	d.ResetBytes(token)
	text, err := d.StrAppend(make([]byte, 0, len(token)))
	return text, err == nil
}

func (s *scanner) skip() { s.check(s.json.Skip(), "a value") }

// ErrNotUnicode is for JSON that a decoder would change without a word.
var ErrNotUnicode = errors.New("it has text that is not UTF-8, or half of a surrogate pair")

// IsUnicode reports whether JSON is UTF-8, and escapes surrogates only in pairs.
func IsUnicode(json []byte) bool {
	for rest := json; ; {
		i := bytes.IndexByte(rest, '\\')
		if i < 0 {
			return utf8.Valid(json)
		}
		rest = rest[i:]
		length := len(`\n`)
		if first := escapedRune(rest); utf16.IsSurrogate(first) {
			if utf16.DecodeRune(first, escapedRune(rest[runeEscape:])) == utf8.RuneError {
				return false
			}
			length = 2 * runeEscape
		}
		rest = rest[min(length, len(rest)):]
	}
}

const runeEscape = len(`\ud800`)

// escapedRune returns zero unless text starts with such an escape.
func escapedRune(text []byte) rune {
	if len(text) < runeEscape || text[0] != '\\' || text[1] != 'u' {
		return 0
	}
	r, _ := strconv.ParseUint(string(text[2:runeEscape]), 16, 16)
	return rune(r)
}
