package hrana

import (
	"bytes"
	"slices"
)

// SplitAround is [SplitResponse] for a response of a [Writer] that has one answer of any size, with so many before it
// and at least one after. It does not read that answer if all succeeded.
func SplitAround(body []byte, before, after int) (baton []byte, _ []RawAnswer, _ error) {
	success := []byte(`{"type":"ok","response":`) // which no string can hold unescaped, and no result has
	start, end := 0, len(body)
	for range after {
		end = max(bytes.LastIndex(body[:end], success)-len("},"), 0)
	}
	for range before + 1 {
		at := bytes.Index(body[start:end], success)
		if at < 0 {
			return SplitResponse(body)
		}
		start += at + len(success)
	}
	baton, answers, err := SplitResponse(slices.Concat(body[:start], []byte("{}"), body[end:]))
	if err != nil || len(answers) != before+1+after {
		return SplitResponse(body)
	}
	answers[before].Response = body[start:end]
	return baton, answers, nil
}
