package keys

import (
	"bytes"
	"slices"
)

// A response to a write is nearly all boilerplate, and too short for a general compressor to learn
// it. JSON has no bytes below 32, so those stand for the phrases here.
//
// This table is a disk format: add to its end, and change nothing. Responses may drift from it,
// which costs only space. Of two phrases that start alike, the earlier is tried first.
var phrases = [...]string{
	`"},{"cols":[],"rows":[],"affected_row_count":1,` + wroteOne + `"last_insert_rowid":"`,
	`"},{"cols":[],"rows":[],"affected_row_count":0,` + wroteNone + `"last_insert_rowid":"`,
	`"},null],"step_errors":[`,
	`"}],"step_errors":[`,
	`{"type":"ok","response":{"type":"store_sql"}},`,
	`{"type":"ok","response":{"type":"batch","result":{"step_results":[`,
	`{"type":"ok","response":{"type":"execute","result":`,
	`{"type":"ok","response":{"type":"close"}}],"baton":null,"base_url":null}`,
	`{"cols":[],"rows":[],"affected_row_count":0,` + wroteNone + `"last_insert_rowid":"`,
	`{"cols":[],"rows":[],"affected_row_count":`,
	`{"results":[`,
	`{"cols":[`,
	`{"name":"`,
	`{"type":"integer","value":"`,
	`{"type":"text","value":"`,
	`{"type":"float","value":`,
	`{"type":"null"}`,
	`null,null,null,null`,
	`null,`,
	`]}}},`,
	`],"rows":[`,
	`],"affected_row_count":`,
	`,"last_insert_rowid":"`,
	`,"decltype":`,
	"\n", // which ends each line of a cursor
	// The rest need format.Fourth. They end the response of a stream that stays open, as our own clients' do.
	`{"type":"ok","response":{"type":"get_autocommit","is_autocommit":true}}],"baton":"`,
	`","base_url":null}`,
}

// earlyPhrases are those that every build can read.
const earlyPhrases = 25

// The statistics of most writes. A build that gives none has the same phrases without them, so each reads the other's.
const (
	wroteNone = `"rows_read":0,"rows_written":0,"query_duration_ms":0,`
	wroteOne  = `"rows_read":0,"rows_written":1,"query_duration_ms":0,`
)

const noPhrase = 0xff

// slotOf hashes the first four bytes of a text. Only the line's end is a shorter phrase.
func slotOf(text []byte) byte { return byte(le.Uint32(text) * 0x9e3779b1 >> 24) }

var lineEnd = byte(slices.Index(phrases[:], "\n"))

// The phrases of a slot, in rising order, are firstPhrase of that, and then nextPhrase of each in turn.
var firstPhrase, nextPhrase = func() (first [256]byte, next [len(phrases)]byte) {
	for i := range first {
		first[i] = noPhrase
	}
	for code, phrase := range slices.Backward(phrases[:]) {
		if byte(code) != lineEnd {
			slot := slotOf([]byte(phrase))
			first[slot], next[code] = byte(code), first[slot]
		}
	}
	return first, next
}()

// Abbreviate appends a short form of a pipeline's response, which every build can read.
func Abbreviate(b, response []byte) []byte { return abbreviate(b, response, earlyPhrases) }

// abbreviate uses the first so many phrases.
func abbreviate(b, response []byte, known byte) []byte {
	for len(response) > 0 {
		code, size := response[0], 1
		if code == '\n' {
			code = lineEnd
		} else if len(response) >= 4 && firstPhrase[slotOf(response)] != noPhrase {
			code, size = phraseAt(response, known)
		}
		b, response = append(b, code), response[size:]
	}
	return b
}

// phraseAt returns the code and size of the phrase with which a text begins, or else its first byte.
func phraseAt(text []byte, known byte) (code byte, size int) {
	for code = firstPhrase[slotOf(text)]; code < known; code = nextPhrase[code] {
		p := phrases[code]
		last := len(p) - 1 // which tells most of them apart
		if last < len(text) && text[last] == p[last] && string(text[:len(p)]) == p {
			return code, len(p)
		}
	}
	return text[0], 1
}

// mayHaveRows looks at the short form. No phrase has the bracket that opens a row, nor the brace of a spooled part.
func mayHaveRows(short []byte) bool {
	return bytes.IndexByte(short, '[') >= 0 || bytes.IndexByte(short, '{') >= 0
}

// Expand reverses Abbreviate. It fails on an unknown phrase, or beyond limit bytes.
func Expand(short []byte, limit int) ([]byte, bool) {
	size := len(short)
	for _, code := range short {
		if int(code) < len(phrases) {
			size += len(phrases[code]) - 1
		} else if code < ' ' {
			return nil, false
		}
	}
	if size > limit {
		return nil, false
	}
	response := make([]byte, 0, size)
	for _, code := range short {
		if code >= ' ' {
			response = append(response, code)
		} else {
			response = append(response, phrases[code]...)
		}
	}
	return response, true
}
