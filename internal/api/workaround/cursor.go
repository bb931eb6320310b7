package workaround

import "bytes"

// unread is how much of an answer the native client may leave unread: its get() stops at the first row.
// Only by reading to the end does it wait for the connection to be back in its pool.
type unread uint8

const (
	noRows   unread = iota // so its next call takes the same connection
	fewRows                // which its HTTP library takes at once, though perhaps after the next call has left
	manyRows               // so it may close the connection, or stop reading from it
)

// maxFewRows is a size that the client's library takes in one read.
const maxFewRows = 3 << 10

// readToTheEnd trims a cursor's response so that the client must reach its end, if it needs the last row:
// a line without a newline is whole only then. The step_end of a lone row goes too, unless it has
// changes to report. The client takes the end of the response for the end of the rows.
func readToTheEnd(response []byte) ([]byte, unread) {
	response = bytes.TrimSuffix(response, []byte("\n"))
	const throughFirstRow = 3 // lines: the baton, step_begin and the row
	lines := bytes.SplitN(response, []byte("\n"), throughFirstRow+2)
	switch last := lines[len(lines)-1]; {
	case len(lines) == 1:
		return append(response, '\n'), fewRows // no step has run, and a baton is found by its newline
	case len(lines) <= throughFirstRow:
		return response, noRows
	case len(lines) == throughFirstRow+1 && bytes.HasPrefix(lines[throughFirstRow-1], []byte(`{"type":"row"`)) &&
		bytes.HasPrefix(last, []byte(`{"type":"step_end","affected_row_count":0,`)):
		return response[:len(response)-len(last)-1], noRows
	case len(response) <= maxFewRows:
		return response, fewRows
	}
	return response, manyRows
}
