package database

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
}

// The statistics of most writes. A build that gives none has the same phrases without them, so each reads the other's.
const (
	wroteNone = `"rows_read":0,"rows_written":0,"query_duration_ms":0,`
	wroteOne  = `"rows_read":0,"rows_written":1,"query_duration_ms":0,`
)

// startingWith lists the phrases by their first byte.
var startingWith = func() (index [256][]byte) {
	for code, phrase := range phrases {
		index[phrase[0]] = append(index[phrase[0]], byte(code))
	}
	return index
}()

// abbreviate appends the short form of a pipeline's response.
func abbreviate(b, response []byte) []byte {
	for len(response) > 0 {
		code, size := response[0], 1
		for _, candidate := range startingWith[code] {
			if p := phrases[candidate]; len(p) <= len(response) && string(response[:len(p)]) == p {
				code, size = candidate, len(p)
				break
			}
		}
		b, response = append(b, code), response[size:]
	}
	return b
}

// expand reverses abbreviate. It fails on an unknown phrase, or beyond limit bytes.
func expand(short []byte, limit int) ([]byte, bool) {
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
