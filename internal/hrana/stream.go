package hrana

import (
	"bytes"
	"slices"
)

const batonKey = `"baton":`

func appendStream(b, baton []byte, baseURL string) []byte {
	b = appendOptional(append(b, batonKey...), baton)
	return append(appendOptional(append(b, `,"base_url":`...), baseURL), '}')
}

// streamPart finds what appendStream wrote, in the response of a Writer.
func streamPart(response []byte, cursor bool) (from, to int) {
	if to = len(response); cursor {
		to = max(bytes.IndexByte(response, '\n'), 0)
	}
	return bytes.LastIndex(response[:to], []byte(batonKey)), to
}

// BatonOf returns a copy of the baton in the response of a Writer, or nil.
func BatonOf(response []byte, cursor bool) []byte {
	from, to := streamPart(response, cursor)
	if from < 0 {
		return nil
	}
	rest, quoted := bytes.CutPrefix(response[from+len(batonKey):to], []byte(`"`))
	if baton, _, _ := bytes.Cut(rest, []byte(`"`)); quoted {
		return bytes.Clone(baton)
	}
	return nil
}

// Redirect gives the response of a Writer another baton and base_url, in place if there is room. An
// empty one is sent as null.
func Redirect(response []byte, cursor bool, baton []byte, baseURL string) []byte {
	from, to := streamPart(response, cursor)
	if from < 0 {
		return response
	}
	return slices.Replace(response, from, to, appendStream(nil, baton, baseURL)...)
}

// Extend adds to a pipeline's response from a Writer, which has at least one result. It writes over it.
func Extend(response, baton []byte, more func(*Writer)) []byte {
	from, _ := streamPart(response, false)
	if from < len("],") {
		return response
	}
	w := Writer{buf: response[:from-len("],")]}
	more(&w)
	return w.Finish(baton)
}

// CloseCall returns the body of a call that closes a stream, and so rolls its transaction back.
func CloseCall(baton []byte) []byte {
	return append(AppendString([]byte(`{"baton":`), baton), `,"requests":[{"type":"close"}]}`...)
}
