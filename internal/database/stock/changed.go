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

const offsetSwapped = "this package's exec() turns LIMIT a, b into LIMIT a OFFSET b, which swaps them, and no node can tell which was " +
	"written. Send this statement with prepare() and without a semicolon, or number the rows with row_number()"

// checkOffset is for a statement of the native client's exec(), which prints each anew, with a semicolon. That returns no rows.
func (g *Guard) checkOffset(s *sqlite.Stmt, stmt *hrana.Stmt) error {
	reprinted := g.call.Client == Native && !g.call.Stream.OnCursor && stmt != nil && bytes.HasSuffix(stmt.SQL, []byte(";"))
	if !reprinted || s.ReadOnly() {
		return nil
	}
	for w, limited := sqltext.Words(stmt.SQL), false; len(w) > 0; {
		if w.Take("LIMIT") {
			limited = true
		} else if limited && w.Take("OFFSET") {
			return g.call.Client.refusal(offsetSwapped)
		} else {
			w.Next()
		}
	}
	return nil
}
