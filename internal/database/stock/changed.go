package stock

import (
	"bytes"

	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/sqlite"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// Two clients change what the application has given them before they send it. On a file it would stay as it is.

const notUTF8 = "some text in this call was not UTF-8, and the driver has replaced its bad bytes; convert it, or pass it as []byte"

// hasReplacedText reports whether Go's JSON has the escape that it writes only for a bad byte. The character itself it leaves as it is.
func hasReplacedText(body []byte) bool {
	const escape = `\ufffd`
	for {
		before, after, found := bytes.Cut(body, []byte(escape))
		if backslashes := len(before) - len(bytes.TrimRight(before, `\`)); !found || backslashes%2 == 0 {
			return found
		}
		body = after
	}
}

const replacedLiteral = "this statement has U+FFFD, which the driver puts in place of bytes that are not UTF-8; convert its text, " +
	"or pass the value as an argument"

const offsetSwapped = "this package turns LIMIT a, b into LIMIT a OFFSET b, which swaps them, and no node can tell which was " +
	"written. Write LIMIT -1 OFFSET b, or number the rows with row_number()"

// checkText refuses a statement whose client may have changed its meaning.
func (g *Guard) checkText(s *sqlite.Stmt, stmt *hrana.Stmt) error {
	switch from := g.call.Client; {
	case stmt == nil:
	case from == GoDriver && bytes.Contains(stmt.SQL, []byte("\ufffd")):
		return from.refusal(replacedLiteral)
	case from == Native && !s.ReadOnly() && maySwapOffset(stmt.SQL): // to refuse reads too would stop all paging
		return from.refusal(offsetSwapped)
	}
	return nil
}

// maySwapOffset is for the native client, which prints each statement anew. Nobody writes LIMIT -1, b.
func maySwapOffset(sql []byte) bool {
	for w, limited := sqltext.Words(sql), false; len(w) > 0; {
		if w.Take("LIMIT") {
			limited = !w.TakeByte('-') || !w.Take("1") || !w.Take("OFFSET")
		} else if limited && w.Take("OFFSET") {
			return true
		} else {
			w.Next()
		}
	}
	return false
}
