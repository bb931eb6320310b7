//go:build linux

package fastpath

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/flotilla-db/flotilla/internal/api/admission"
	"github.com/flotilla-db/flotilla/internal/api/workaround"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/database/stock"
)

const (
	maxHead    = 4 << 10
	maxRequest = maxHead + admission.Small
)

// What parse makes of bytes that are not a whole request of ours.
var (
	errShortHead = errors.New("the head has not all come")
	errShortBody = errors.New("the body has not all come")
	errForeign   = errors.New("a request for net/http")
)

// A request points into the bytes that it was parsed from.
type request struct {
	database, authorization, key, id, echo, cluster, body []byte

	kind   database.Kind
	client stock.Client
	own    bool // see admission.ClientHeader
	close  bool
	traced bool
	size   int // head and body
}

// parse accepts only what every HTTP implementation reads in one way: HTTP/1.1, lines that end in
// CRLF, printable ASCII, no folding, and one Content-Length of plain digits. Two parsers that
// disagree on where a request ends are how requests are smuggled, so all else is errForeign, and
// a fuzz test holds what is left against net/http.
func parse(b []byte, maxBody int64) (r request, err error) {
	var h headers
	rest := b[:min(len(b), maxHead)]
	for first := true; ; first = false {
		end := bytes.IndexByte(rest, '\n')
		if end < 0 && len(b) < maxHead {
			return r, errShortHead
		}
		if end < 1 || rest[end-1] != '\r' {
			return r, errForeign
		}
		line := rest[:end-1]
		rest, r.size = rest[end+1:], r.size+end+1
		if !first && len(line) == 0 {
			break
		}
		if first && !r.takeTarget(line) || !first && !h.take(line) {
			return r, errForeign
		}
	}

	length, ok := digits(h.length)
	r.close = equalFold(h.connection, "close")
	if !ok || int64(length) > maxBody || len(h.host) == 0 || !all(h.host, inHost) ||
		h.connection != nil && !r.close && !equalFold(h.connection, "keep-alive") {
		return r, errForeign
	}
	if len(b) < r.size+length {
		return r, errShortBody
	}
	r.echo, r.cluster = h.echo, h.cluster
	r.id, r.traced = h.id, h.trace != nil
	r.authorization, r.key, r.body = h.authorization, h.key, b[r.size:][:length]
	if h.client != nil {
		r.own = true
	} else if r.client = workaround.Identify(h.version, r.kind, r.body); workaround.Follows(r.client, r.body) ||
		workaround.RepeatsUnasked(r.client, workaround.Runtime{Agent: h.agent, Language: h.language, HasMode: h.mode != nil}) {
		return r, errForeign
	}
	r.size += length
	return r, nil
}

func (r *request) takeTarget(line []byte) bool {
	path, ok := bytes.CutPrefix(line, []byte("POST /db/"))
	r.database, path, _ = bytes.Cut(path, []byte("/"))
	// Some clients add "/v3/pipeline" to a URL that ends in a slash already.
	switch string(bytes.TrimPrefix(path, []byte("/"))) {
	case "v2/pipeline HTTP/1.1":
		r.kind = database.PipelineV2
	case "v3/pipeline HTTP/1.1":
		r.kind = database.PipelineV3
	default:
		return false
	}
	return ok && len(r.database) > 0 && all(r.database, inDatabase)
}

// headers holds the values that matter. Each is nil until its header is seen.
type headers struct {
	host, length, connection, authorization, key, id, echo, cluster, trace, version, client, agent, language, mode []byte
}

func (h *headers) take(line []byte) bool {
	colon := bytes.IndexByte(line, ':')
	if colon < 1 || !all(line[:colon], inName) || !printable(line[colon:]) {
		return false
	}
	var field *[]byte
	switch name := line[:colon]; {
	case equalFold(name, "host"):
		field = &h.host
	case equalFold(name, "content-length"):
		field = &h.length
	case equalFold(name, "connection"):
		field = &h.connection
	case equalFold(name, "authorization"):
		field = &h.authorization
	case equalFold(name, "idempotency-key"):
		field = &h.key
	case equalFold(name, "x-request-id"):
		field = &h.id
	case equalFold(name, "flotilla-echo"):
		field = &h.echo
	case equalFold(name, "flotilla-cluster"):
		field = &h.cluster
	case equalFold(name, "flotilla-trace"):
		field = &h.trace
	case equalFold(name, "x-libsql-client-version"):
		field = &h.version
	case equalFold(name, "flotilla-client"):
		field = &h.client
	case equalFold(name, "accept-language"):
		field = &h.language
	case equalFold(name, "sec-fetch-mode"):
		field = &h.mode
	case equalFold(name, "transfer-encoding"), equalFold(name, "expect"),
		equalFold(name, "upgrade"):
		return false // these change what follows the head
	case equalFold(name, "origin"), equalFold(name, "sec-fetch-site"):
		return false // package api has rules for browsers
	case equalFold(name, "user-agent"):
		field = &h.agent
	default:
		return true
	}
	value := bytes.Trim(line[colon+1:], " ")
	repeated := *field != nil
	*field = value
	return !repeated && len(value) > 0
}

// digits parses a short decimal number with no sign.
func digits(b []byte) (n int, ok bool) {
	for _, c := range b {
		if c < '0' || c > '9' {
			return 0, false
		}
		n = 10*n + int(c-'0')
	}
	return n, 0 < len(b) && len(b) < 8
}

// equalFold compares printable ASCII with lower-case letters and hyphens.
func equalFold(b []byte, lower string) bool {
	if len(b) != len(lower) {
		return false
	}
	for i, c := range b {
		if c|0x20 != lower[i] {
			return false
		}
	}
	return true
}

// Where a byte may stand.
const (
	inName = 1 << iota
	inHost
	inDatabase
)

var classes = func() (table [256]uint8) {
	mark := func(class uint8, members string) {
		for _, c := range members {
			table[c] |= class
		}
	}
	mark(inName|inHost|inDatabase, "abcdefghijklmnopqrstuvwxyz0123456789-_")
	mark(inName|inHost, "ABCDEFGHIJKLMNOPQRSTUVWXYZ")
	mark(inHost, ".:[]")
	return table
}()

func all(b []byte, class uint8) bool {
	for _, c := range b {
		class &= classes[c]
	}
	return class != 0
}

// printable reports whether all of b is from ' ' to '~'. A token is most of a head, so it takes eight bytes at a time.
func printable(b []byte) bool {
	const each = 0x0101010101010101
	var outside uint64 // in the top bit of each byte; a carry or a borrow starts only at a byte that is outside
	for ; len(b) >= 8; b = b[8:] {
		w := binary.LittleEndian.Uint64(b)
		outside |= w | (w + each) | (w - ' '*each)
	}
	for _, c := range b {
		outside |= uint64(c | (c + 1) | (c - ' '))
	}
	return outside&(0x80*each) == 0
}
