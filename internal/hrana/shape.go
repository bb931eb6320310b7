package hrana

import "bytes"

// An application sends the same few calls over and over, byte for byte, but for their arguments.
// A shape is such a call, decoded once, with a hole for each argument and for the baton. Decoding
// a body of a known shape is comparing the text between the holes, and reading only the holes.
type shape struct {
	decoded Pipeline // its values are those of the last body that fitted
	holes   []hole   // in the order of the text
	tail    []byte   // the text after the last hole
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
			p.Baton, p.Requests = s.decoded.baton.Bytes, s.decoded.Requests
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
// body has that shape.
func (p *Pipeline) fill(s *shape, body []byte) bool {
	for _, h := range s.holes {
		rest, ok := bytes.CutPrefix(body, h.before)
		if !ok {
			return false
		}
		token := plainToken(rest)
		if token == nil {
			p.s.reset(rest)
			token = p.s.raw()
		}
		if *h.value = p.scalar(h.value.Type, token); p.s.err != nil {
			return false
		}
		body = rest[offset(rest, token)+len(token):]
	}
	return len(body) == 0
}

// plainToken returns the string without escapes, or the integer that ends an object, with which text
// begins. For anything else it returns nil.
func plainToken(text []byte) []byte {
	if len(text) < 2 {
		return nil
	}
	if text[0] == '"' {
		if end := 1 + plainPrefix(text[1:]); end < len(text) && text[end] == '"' {
			return text[:end+1]
		}
		return nil
	}
	first := 0
	if text[0] == '-' {
		first++
	}
	end := first
	for end < len(text) && text[end]-'0' <= 9 {
		end++
	}
	if end == first || text[first] == '0' || end < len(text) && text[end] != '}' {
		return nil
	}
	return text[:end]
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
