package stock

import (
	"bytes"

	"github.com/flotilla-db/flotilla/internal/sqlite"
	"github.com/flotilla-db/flotilla/internal/sqlite/schema"
)

// Nothing is guessed about Flotilla's own clients, but only a node sees what a statement reads and sets off. So it
// refuses two things for them:
//
//   - A counter that the stream lacks, because the write that the application has in mind ran on another.
//   - The action of a foreign key, after an OFF that SQLite has ignored. The client may have begun that transaction unasked.

// A call names the counters that its stream lacks in its last field, which decoders skip: 1 for last_insert_rowid(), 2 for
// changes(), or 3 for both.
const lacksField = `,"lacks":`

// lacking returns those counters. A call that could have come from any process names none, and lacks both.
func (c *Call) lacking() (rowID, changes bool) {
	if c.Pipeline.Baton == nil && (c.Closes || c.HasKey || c.Stream.OnCursor) {
		return true, true
	}
	body := bytes.TrimRight(c.Body, "}\n")
	digit := len(body) - 1
	if digit < 0 || !bytes.HasSuffix(body[:digit], []byte(lacksField)) {
		return false, false
	}
	return body[digit]&1 != 0, body[digit]&2 != 0
}

// ownCall is what a Guard knows of a call of our own client.
type ownCall struct {
	conn                     *sqlite.Conn
	lacksRowID, lacksChanges bool
	inserted                 bool // an INSERT of the call has run, and may have added no row
}

// BeginOwn is Begin for a call of our own client. It clears the stream's counters that are out of date.
func (g *Guard) BeginOwn(c Call, conn *sqlite.Conn) {
	*g = Guard{call: c, own: ownCall{conn: conn}}
	g.own.lacksRowID, g.own.lacksChanges = c.lacking()
	session := &c.Stream.Session
	if g.own.lacksRowID {
		session.LastInsertRowID = 0
	}
	if g.own.lacksChanges {
		session.Changes, session.TotalChanges = 0, 0
	}
}

var errOwnCounterLost = &sqlite.Error{Code: CodeMisuse,
	Message: "last_insert_rowid(), changes() or total_changes(), here or in a view, trigger or default, would be wrong, since " +
		"this call shares none with the write before it; use one batch or transaction, RETURNING, or the write's own result"}

func (g *Guard) checkOwnStatement(s *sqlite.Stmt) {
	own := &g.own
	if !own.lacksRowID && !own.lacksChanges {
		return
	}
	// The first of two looks at total_changes(), around a write, is sound.
	looksOnce := own.lacksChanges && s.ReadOnly() && s.Verb() == sqlite.Other && own.conn.Autocommit() && g.call.hasOneStatement()
	mayLackRowID := own.lacksRowID && !(own.inserted && s.ReadOnly()) // it is refused only while it is 0
	s.Refuse(sqlite.LostCounters{RowID: mayLackRowID, Changes: own.lacksChanges, Total: looksOnce, Refusal: errOwnCounterLost})
	if s.Verb() == sqlite.Change {
		own.inserted, own.lacksChanges = own.inserted || s.Inserts(), false
	}
}

func (own *ownCall) actionRefusal() sqlite.ActionRefusal {
	if own.conn.Refills().IgnoredKeysOff() {
		return schema.UnexpectedAction
	}
	return nil
}
