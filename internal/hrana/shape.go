package hrana

import (
	"bytes"
	"unicode/utf8"
)

// An application sends the same few calls over and over, byte for byte, but for their arguments.
// A shape is such a call, decoded once, with a hole for each argument and for the baton. Decoding
// a body of a known shape is comparing the text between the holes, and reading only the holes.
type shape struct {
	decoded Pipeline // its values are those of the last body that fitted
	holes   []hole   // in the order of the text
	tail    []byte   // the text after the last hole
	memo    any
}

type hole struct {
	before []byte // the text since the previous hole
	value  *Value // in decoded; its type is part of the shape
}

const (
	maxShapes    = 32 // beyond which the one unused for longest goes
	maxShapeSize = 16 << 10
	maxTries     = 4 // shapes that begin and end like the body; each costs a tenth of decoding it
	// Learning decodes a body a second time. Doing it for one unknown body in so many finds the
	// common shapes soon, and costs little where no two calls are alike.
	learnEvery = 32
)

// shapes are a Pipeline's known shapes.
type shapes struct {
	recent []*shape // the last one used is first
	misses int
}

// decodeKnown decodes a body if its shape is known. Otherwise it leaves p to be reset.
func (p *Pipeline) decodeKnown(body []byte) bool {
	if len(body) > maxShapeSize {
		return false
	}
	tries := 0
	for i, s := range p.shapes.recent {
		middle, ok := bytes.CutSuffix(body, s.tail)
		if !ok || len(s.holes) > 0 && !bytes.HasPrefix(middle, s.holes[0].before) {
			continue
		}
		if p.reset(body); p.fill(s, middle) {
			p.Baton, p.Requests, p.Memo = s.decoded.baton.Bytes, s.decoded.Requests, &s.memo
			p.shapes.promote(i, s)
			return true
		}
		if tries++; tries == maxTries {
			break
		}
	}
	return false
}

// fill reads the values of a body, less its tail, into the holes of s, and reports whether the
// body has that shape. If so it is UTF-8, as the text between the holes was.
func (p *Pipeline) fill(s *shape, body []byte) bool {
	for _, h := range s.holes {
		rest, ok := bytes.CutPrefix(body, h.before)
		if !ok {
			return false
		}
		size := readPlain(h.value, rest)
		if size == 0 {
			p.s.reset(rest)
			token := p.s.raw()
			if *h.value = p.scalar(h.value.Type, token); p.s.err != nil || !utf8.Valid(token) {
				return false
			}
			size = offset(rest, token) + len(token)
		}
		body = rest[size:]
	}
	return len(body) == 0
}

// readPlain reads the commonest tokens into a value that has its type: ASCII without escapes, and whole numbers, which
// for a float must end their object. It returns the token's size, or zero for any other.
func readPlain(v *Value, text []byte) int {
	if v.Type == Float {
		n, size := wholeNumber(text)
		if size == 0 || size < len(text) && text[size] != '}' {
			return 0
		}
		v.Float = float64(n)
		return size
	}
	if len(text) == 0 || text[0] != '"' {
		return 0
	}
	size := 0
	switch v.Type {
	case Integer:
		if v.Int, size = wholeNumber(text[1:]); size == 0 {
			return 0
		}
	case Text:
		size = plainPrefix(text[1:])
		v.Bytes = text[1 : 1+size]
	default:
		return 0
	}
	if 1+size == len(text) || text[1+size] != '"' {
		return 0
	}
	return size + len(`""`)
}

// learn is told of each valid body that had no known shape, just after p has decoded it.
func (p *Pipeline) learn(body []byte) {
	if p.shapes.misses++; p.shapes.misses%learnEvery != 0 || len(body) > maxShapeSize {
		return
	}
	s := &shape{tail: bytes.Clone(body)}
	// With room for all values the arenas do not move, and the holes can point into them.
	s.decoded.args = make([]Value, 0, len(p.args))
	s.decoded.named = make([]NamedArg, 0, len(p.named))
	s.decoded.learning = s
	_ = s.decoded.decodeUnknown(s.tail) // as it did for p
	if len(p.shapes.recent) < maxShapes {
		p.shapes.recent = append(p.shapes.recent, nil)
	}
	p.shapes.promote(len(p.shapes.recent)-1, s)
}

// promote puts s first, and drops what was at place i.
func (c *shapes) promote(i int, s *shape) {
	copy(c.recent[1:], c.recent[:i])
	c.recent[0] = s
}

// cut makes a hole of a token in the tail, whose value goes to v.
func (s *shape) cut(token []byte, v *Value) {
	at := offset(s.tail, token)
	s.holes = append(s.holes, hole{s.tail[:at], v})
	s.tail = s.tail[at+len(token):]
}

// offset returns where part, which was sliced from whole, begins in it.
func offset(whole, part []byte) int { return cap(whole) - cap(part) }
