package hrana

import (
	"bufio"
	"bytes"
	"io"
	"regexp"
)

const (
	// maxOutlined is the longest text that an outline keeps, apart from the baton.
	maxOutlined = 1 << 10
	// anySQL stands for what an outline has left out. It might end a transaction, as that might.
	anySQL = `"RELEASE any"`
	// plainSQL stands for what has none of the words that could.
	plainSQL = `"UPDATE"`
)

// anyCall follows the baton of a call that is too long even in outline. It suits a cursor too.
func anyCall(sql string) string {
	return `,"requests":[{"type":"sequence","sql":` + sql + `}],"batch":{"steps":[{"stmt":{"sql":` + sql + `}}]}}`
}

// Outline reads a call that there is no room for, and returns one of about limit bytes at most that
// can be refused in its place: it has the same baton and requests, without arguments or long texts.
// It must never be run. If the requests are too many, or do not arrive, one stands for all.
//
// continues says whether the call has a baton. The outline is nil if not, or if that is too long.
func Outline(body io.Reader, limit int) (outline []byte, requests int, continues bool) {
	o := outliner{r: bufio.NewReaderSize(body, 64<<10), limit: limit}
	whole := o.scan()
	switch {
	case o.baton == nil:
		return nil, 0, o.continues
	case whole && len(o.out) <= limit:
		return o.out, o.requests, true
	}
	return append(append([]byte(`{"baton":`), o.baton...), anyCall(standIn(o.suspects > 0 || !whole))...), o.requests, true
}

// FindBaton returns that of a call which may be malformed or cut short, or nil.
func FindBaton(body io.Reader, limit int) []byte {
	o := outliner{r: bufio.NewReader(body), limit: limit}
	o.scan()
	return bytes.Trim(o.baton, `"`)
}

// plainVerb is the start of a statement that leaves transactions as they are.
var plainVerb = regexp.MustCompile(`(?i)^"(\\[nrt]| )*(INSERT|UPDATE|DELETE|REPLACE|SELECT|WITH|CREATE)\b`)

// An outliner follows JSON only as far as its brackets and strings. The decoder judges the rest.
type outliner struct {
	r          *bufio.Reader
	limit      int
	out, baton []byte
	continues  bool
	requests   int
	suspects   int // the strings that could begin or end a transaction
}

func standIn(suspect bool) string {
	if suspect {
		return anySQL
	}
	return plainSQL
}

// scan reports whether it has read all of the call. It stops early at one without a baton.
func (o *outliner) scan() bool {
	var text, key []byte
	depth, argsAt, inRequests := 0, 0, false
	for {
		c, err := o.r.ReadByte()
		if err != nil {
			return err == io.EOF && depth == 0
		}
		token, isBaton := []byte{c}, depth == 1 && string(key) == `"baton"`
		switch c {
		case ' ', '\t', '\r', '\n':
			continue
		case ':':
			key, text = append(key[:0], text...), text[:0] // or each further colon would copy it again
			o.emit(token, argsAt)
			continue
		case '"':
			if argsAt != 0 {
				text, key = text[:0], key[:0]
				o.skipString()
				continue
			}
			var fits, suspect bool
			if text, fits, suspect = o.readString(text[:0]); suspect && !isBaton {
				o.suspects++
			}
			if isBaton {
				if o.continues = true; fits {
					o.baton = append([]byte(nil), text...)
				}
			} else if !fits || len(text) > maxOutlined {
				const scriptDepth = 3
				if verb := plainVerb.Find(text[:min(len(text), maxOutlined)]); verb != nil && depth > scriptDepth {
					text = append(verb, '"')
				} else {
					text = append(text[:0], standIn(suspect)...)
				}
			}
			token = text
		case '{', '[':
			if depth == 1 {
				inRequests = string(key) == `"requests"`
			} else if depth == 2 && inRequests {
				o.requests = min(o.requests+1, MaxStatements)
			}
			if depth++; argsAt == 0 && (string(key) == `"args"` || string(key) == `"named_args"`) {
				o.emit(token, 0)
				argsAt = depth
			}
		case '}', ']':
			if depth == argsAt {
				argsAt = 0
			}
			depth--
		case 'n':
			if isBaton {
				return false
			}
		}
		o.emit(token, argsAt)
		key = key[:0]
	}
}

func (o *outliner) emit(token []byte, argsAt int) {
	if argsAt == 0 && len(o.out) <= o.limit {
		o.out = append(o.out, token...)
	}
}

// skipString passes one whose opening quote has been read, at the speed of memory. The next read repeats an error.
func (o *outliner) skipString() {
	for escaped := false; ; {
		piece, err := o.r.ReadSlice('"')
		if err == bufio.ErrBufferFull {
			escaped = endsInEscape(piece, escaped)
		} else if err != nil || !endsInEscape(piece[:len(piece)-1], escaped) {
			return
		} else {
			escaped = false
		}
	}
}

// endsInEscape reports whether the byte after a piece of a string is escaped, given whether its first is.
func endsInEscape(piece []byte, first bool) bool {
	backslashes := len(piece) - len(bytes.TrimRight(piece, `\`))
	return (backslashes%2 == 1) != (first && backslashes == len(piece))
}

// WithoutLongValues returns a call that can be refused in place of another, and is quick to decode: its long
// arguments are empty. It must never be run.
func WithoutLongValues(body []byte) []byte {
	if len(body) <= 16*maxOutlined {
		return body
	}
	var out, key []byte
	for rest := body; ; {
		between, text, found := bytes.Cut(rest, []byte(`"`))
		end := stringEnd(text)
		if !found || end < 0 {
			if out == nil {
				return body
			}
			return append(out, body...)
		}
		isValue := string(bytes.TrimSpace(between)) == ":" && (string(key) == "value" || string(key) == "base64")
		if key, rest = text[:end], text[end+1:]; isValue && end > maxOutlined {
			out, body = append(out, body[:len(body)-len(text)]...), text[end:]
		}
	}
}

// stringEnd finds the closing quote of a string whose opening one has been cut off, or returns -1.
func stringEnd(text []byte) int {
	for from := 0; ; {
		i := bytes.IndexByte(text[from:], '"')
		if i < 0 {
			return -1
		} else if !endsInEscape(text[from:from+i], false) {
			return from + i
		}
		from += i + 1
	}
}

// readString appends a string whose opening quote has been read, as far as the limit allows, and
// reports whether that is all of it, and whether any of it is suspect.
func (o *outliner) readString(text []byte) (_ []byte, fits, suspect bool) {
	var w wordWatch
	text = append(text, '"')
	for escaped := false; ; {
		c, err := o.r.ReadByte()
		if err != nil {
			return text, false, true
		}
		if len(text) <= o.limit {
			text = append(text, c)
		}
		if w.next(c, escaped); c == '"' && !escaped {
			return text, len(text) <= o.limit, w.suspect
		}
		escaped = c == '\\' && !escaped
	}
}

// A wordWatch looks through a JSON string for a word with which SQL, or stored SQL, could begin or end a transaction.
type wordWatch struct {
	word    [len("savepoint") + 1]byte
	length  int
	hex     int  // digits of a \u escape that are still to come
	wide    bool // those so far show that it is no letter of ASCII
	suspect bool
}

func (w *wordWatch) next(c byte, escaped bool) {
	switch lower := c | ' '; {
	case w.hex > 0:
		w.hex--
		w.suspect = w.suspect || w.hex == 1 && !w.wide && '4' <= c && c <= '7'
		w.wide = w.wide || c != '0'
	case escaped && c == 'u':
		w.hex, w.wide = 4, false
	case escaped:
	case c == '_':
		w.add(c)
	case 'a' <= lower && lower <= 'z':
		w.add(lower)
	default:
		switch string(w.word[:w.length]) {
		case "begin", "commit", "end", "rollback", "savepoint", "release", "sql_id":
			w.suspect = true
		}
		w.length = 0
	}
}

func (w *wordWatch) add(c byte) {
	if w.length < len(w.word) {
		w.word[w.length] = c
		w.length++
	}
}
