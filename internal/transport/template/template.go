// Package template shortens a stream of forwarded calls and their replies. An application sends the same few JSON texts
// over and over, and gets the same few back, but for their values. Such a text is sent once, as a template with a hole for
// each value. From then on only the values are, which is a fifth of the bytes to copy, check, encrypt and send.
//
// Any bytes arrive as they were sent, JSON or not. No value is ever compared with another, so the size of what is sent
// tells a tenant nothing of other tenants' values. See journal/decisions/templates.md.
package template

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
)

// The encoding is a sequence of these. Each text is a uvarint length and bytes.
//
//	tagPlain         | text
//	tagDefine + slot | count uvarint | count texts, the pieces
//	tagFill + slot   | for each piece, the text of the hole before it
const (
	slots = 8

	tagPlain  = 0
	tagDefine = 1
	tagFill   = tagDefine + slots
)

const (
	// Messages of other sizes are sent as they are.
	minSize, maxSize = 384, 8 << 10
	// A template is made of one message in so many that fit none. That finds the common ones soon, and costs little
	// where no two are alike.
	learnEvery = 16
	// MaxGrowth times the size of a message, if that has four bytes, is more than it can take.
	MaxGrowth = 4
	// PlainOverhead is the most that [AppendPlain] adds to under 2 MiB.
	PlainOverhead = 4
)

// A template is the pieces of a message that lie between its holes. The first hole is all that precedes the JSON.
type template [][]byte

var jsonStart = []byte(`{"`)

// valueKeys end the pieces. They are those of Hrana's fields that differ from one call to the next.
var valueKeys = [][]byte{
	[]byte(`"value":`), []byte(`"base64":`), []byte(`"baton":`), []byte(`"last_insert_rowid":`), []byte(durationKey),
}

// Most writes report a duration of zero, which is not worth a hole.
const durationKey, zeroDuration = `"query_duration_ms":`, "0,"

// templateOf shares no memory with the JSON.
func templateOf(json []byte) (t template) {
	fixed, from := make([]byte, 0, len(json)), 0
	for len(json) > 0 {
		n := bytes.IndexByte(json, ':') + 1
		if n == 0 {
			n = len(json)
		}
		fixed, json = append(fixed, json[:n]...), json[n:]
		tookNoTime := bytes.HasSuffix(fixed, []byte(durationKey)) && bytes.HasPrefix(json, []byte(zeroDuration))
		if endsWithValueKey(fixed[from:]) && !tookNoTime {
			t, from = append(t, fixed[from:]), len(fixed)
			json = json[valueSize(json):]
		}
	}
	return append(t, fixed[from:])
}

func endsWithValueKey(b []byte) bool {
	for _, key := range valueKeys {
		if bytes.HasSuffix(b, key) {
			return true
		}
	}
	return false
}

// valueSize returns how long the string or other scalar is with which b begins. A wrong answer costs only a fit.
func valueSize(b []byte) int {
	for i, c := range b {
		switch c {
		case ',', '}':
			return i
		case '"':
			return i + stringSize(b[i:])
		}
	}
	return len(b)
}

// stringSize takes bytes that begin with a quote.
func stringSize(b []byte) int {
	for end := 1; ; {
		n := bytes.IndexByte(b[end:], '"')
		if n < 0 {
			return len(b)
		}
		end += n + 1
		escaped := false
		for i := end - 2; b[i] == '\\'; i-- {
			escaped = !escaped
		}
		if !escaped {
			return end
		}
	}
}

// appendHoles appends those after the first piece, and reports whether the JSON fits.
func (t template) appendHoles(dst, json []byte) ([]byte, bool) {
	for i, piece := range t {
		if i > 0 {
			n := valueSize(json)
			dst, json = appendText(dst, json[:n]), json[n:]
		}
		if !bytes.HasPrefix(json, piece) {
			return dst, false
		}
		json = json[len(piece):]
	}
	return dst, len(json) == 0
}

func (t template) mayFit(json []byte) bool {
	return len(t) > 0 && bytes.HasSuffix(json, t[len(t)-1]) && bytes.HasPrefix(json, t[0])
}

func appendText(dst, text []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(text))), text...)
}

// AppendPlain encodes any bytes as they are.
func AppendPlain(dst, b []byte) []byte { return appendText(append(dst, tagPlain), b) }

// An Encoder is the sending end of one stream. The zero value is ready.
type Encoder struct {
	templates [slots]template
	fitted    [slots]bool // since the hand has last passed
	hand      int
	// chance picks the messages to learn. A count could keep missing one of two that alternate.
	chance rand.PCG
}

// Append encodes the next message.
func (e *Encoder) Append(dst, message []byte) []byte {
	start := -1
	if minSize <= len(message) && len(message) <= maxSize {
		start = bytes.Index(message, jsonStart)
	}
	if start < 0 {
		return AppendPlain(dst, message)
	}
	head, json := message[:start], message[start:]
	for slot, t := range &e.templates {
		if !t.mayFit(json) {
			continue
		}
		if filled, fits := t.appendHoles(appendText(append(dst, byte(tagFill+slot)), head), json); fits {
			e.fitted[slot] = true
			return filled
		}
	}
	if e.chance.Uint64()%learnEvery == 0 {
		dst = e.define(dst, templateOf(json))
	}
	return AppendPlain(dst, message)
}

// define puts a template in the place of one that has not been used lately.
func (e *Encoder) define(dst []byte, t template) []byte {
	for ; e.fitted[e.hand]; e.hand = (e.hand + 1) % slots {
		e.fitted[e.hand] = false
	}
	dst = binary.AppendUvarint(append(dst, byte(tagDefine+e.hand)), uint64(len(t)))
	for _, piece := range t {
		dst = appendText(dst, piece)
	}
	e.templates[e.hand], e.hand = t, (e.hand+1)%slots
	return dst
}

// ErrMalformed is for what no Encoder has written.
var ErrMalformed = errors.New("malformed templates")

// A Decoder is the receiving end. The zero value is ready, and after an error it is of no more use.
type Decoder struct{ templates [slots]template }

// Append decodes all that some calls of [Encoder.Append] have written, and appends their messages. It fails once
// dst has more than limit bytes.
func (d *Decoder) Append(dst, encoded []byte, limit int) ([]byte, error) {
	r := reader{rest: encoded}
	for len(r.rest) > 0 && !r.failed && len(dst) <= limit {
		tag := int(r.rest[0])
		switch r.rest = r.rest[1:]; {
		case tag == tagPlain:
			dst = append(dst, r.text()...)
		case tag < tagFill:
			d.templates[tag-tagDefine] = r.template()
		case tag < tagFill+slots && d.templates[tag-tagFill] != nil:
			for _, piece := range d.templates[tag-tagFill] {
				dst = append(append(dst, r.text()...), piece...)
			}
		default:
			r.failed = true
		}
	}
	if r.failed || len(dst) > limit {
		return dst, ErrMalformed
	}
	return dst, nil
}

// A reader yields nothing once it has failed.
type reader struct {
	rest   []byte
	failed bool
}

// count returns a number that is no larger than what is left.
func (r *reader) count() int {
	n, size := binary.Uvarint(r.rest)
	if size <= 0 || n > uint64(len(r.rest)-size) {
		r.rest, r.failed = nil, true
		return 0
	}
	r.rest = r.rest[size:]
	return int(n)
}

func (r *reader) text() []byte {
	n := r.count()
	text := r.rest[:n]
	r.rest = r.rest[n:]
	return text
}

// template shares no memory with what is read.
func (r *reader) template() (t template) {
	pieces := r.count()
	fixed := make([]byte, 0, min(len(r.rest), maxSize))
	for ; pieces > 0 && !r.failed; pieces-- {
		from := len(fixed)
		fixed = append(fixed, r.text()...)
		t, r.failed = append(t, fixed[from:]), r.failed || len(fixed) > maxSize || len(t) > maxSize
	}
	return t
}
