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
	// anyCall follows the baton of a call that is too long even in outline. It suits a cursor too.
	anyCall = `,"requests":[{"type":"sequence","sql":` + anySQL + `}],` +
		`"batch":{"steps":[{"stmt":{"sql":` + anySQL + `}}]}}`
)

// Outline reads a call that there is no room for, and returns one of about limit bytes at most that
// can be refused in its place: it has the same baton and requests, without arguments or long texts.
// It must never be run. If the requests are too many, or do not arrive, one stands for all.
//
// continues says whether the call has a baton. The outline is nil if not, or if that is too long.
func Outline(body io.Reader, limit int) (outline []byte, continues bool) {
	o := outliner{r: bufio.NewReader(body), limit: limit}
	whole := o.scan()
	switch {
	case o.baton == nil:
		return nil, o.continues
	case whole && len(o.out) <= limit:
		return o.out, true
	}
	return append(append([]byte(`{"baton":`), o.baton...), anyCall...), true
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
}

// scan reports whether it has read all of the call. It stops early at one without a baton.
func (o *outliner) scan() bool {
	var text, key []byte
	depth, argsAt := 0, 0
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
			var fits bool
			if text, fits = o.readString(text[:0]); isBaton {
				if o.continues = true; fits {
					o.baton = append([]byte(nil), text...)
				}
			} else if !fits || len(text) > maxOutlined {
				const scriptDepth = 3
				if verb := plainVerb.Find(text[:min(len(text), maxOutlined)]); verb != nil && depth > scriptDepth {
					text = append(verb, '"')
				} else {
					text = append(text[:0], anySQL...)
				}
			}
			token = text
		case '{', '[':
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

// readString appends a string whose opening quote has been read, as far as the limit allows, and
// reports whether that is all of it.
func (o *outliner) readString(text []byte) (_ []byte, fits bool) {
	text = append(text, '"')
	for escaped := false; ; {
		c, err := o.r.ReadByte()
		if err != nil {
			return text, false
		}
		if len(text) <= o.limit {
			text = append(text, c)
		}
		if c == '"' && !escaped {
			return text, len(text) <= o.limit
		}
		escaped = c == '\\' && !escaped
	}
}
