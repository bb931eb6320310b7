package stock

import (
	"bytes"
	"regexp"
	"slices"

	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// On a new stream last_insert_rowid() and changes() give 0, where the application expects what its last call has done.
// A statement fails if it reads either, also through a view, a trigger or a default, before the stream has had a chance
// to set it. A program that holds its stream knows that it is new. One that only seems to is kept from storing the id of
// no row, since it may be a library that we do not know.

// counters is what a call, and the transaction that it continues, show about them.
type counters struct {
	newStream bool // the first of those calls has opened its stream
	hidden    bool // and a library has done so unasked
	mayHide   bool // or seems to have, on a socket that has not waited to see whether a close follows
	inserted  bool // an INSERT has run, even if it added no row
	changed   bool // or an UPDATE or a DELETE
}

func countersOf(c *Call, txn *Transaction) counters {
	switch {
	case txn != nil:
		return txn.counters
	case c.Pipeline.Baton != nil && c.Client != Native: // which keeps a stream until it writes
		return counters{}
	case c.Client != AnyClient || c.hidesStream(c.Closes):
		return counters{newStream: true, hidden: true}
	}
	// It waits only if the text names a counter: see [Intent.MindsClose].
	return counters{newStream: true, mayHide: c.Stream.OnSocket && c.hidesStream(true) && !mayReadCounter(c.Body)}
}

// hidesStream knows execute(), executeMultiple(), batch() and the start of transaction(), as @libsql/client sends
// them. That spells out named arguments even if there are none.
func (c *Call) hidesStream(closes bool) bool {
	runsSQL := func(r hrana.Request) bool {
		return r.Type == hrana.Execute || r.Type == hrana.Batch || r.Type == hrana.Sequence
	}
	requests := c.Pipeline.Requests
	at := slices.IndexFunc(requests, runsSQL)
	if at < 0 {
		return false
	}
	first, alone := requests[at].Type, closes && !slices.ContainsFunc(requests[at+1:], runsSQL)
	return (alone || first == hrana.Batch) && (first == hrana.Sequence || bytes.Contains(c.Body, []byte(`],"named_args":[`)))
}

// hasOneStatement tells a lone look at total_changes() from the first of two, around a write.
func (c *Call) hasOneStatement() bool {
	statements := 0
	for i := range c.Pipeline.Requests {
		switch r := &c.Pipeline.Requests[i]; r.Type {
		case hrana.Execute, hrana.Sequence:
			statements++
		case hrana.Batch:
			statements += len(r.Steps)
		}
	}
	return statements == 1
}

// mayReadCounter errs towards yes.
func mayReadCounter(sql []byte) bool {
	sql = bytes.ToLower(sql)
	return bytes.Contains(sql, []byte("last_insert_rowid")) || bytes.Contains(sql, []byte("changes"))
}

var callOfChanges = regexp.MustCompile(`(?i)\b(total_)?changes\s*\(\s*\)`)

const counterLost = "last_insert_rowid(), changes() or total_changes(), here or in a view, trigger or default, would give 0, " +
	"since this stream is new, and knows nothing of what earlier calls wrote. Send both statements in one batch, script or " +
	"transaction, or use RETURNING, or the numbers in the write's own result"

var (
	errCounterLost    = &sqlite.Error{Code: CodeMisuse, Message: counterLost + ". A connection of Flotilla's Go or Python client keeps them"}
	errGosCounterLost = GoDriver.refusal(counterLost)
)

// readsChanges reports whether any statement of the call does. It looks at a call once, however many statements ask.
func (g *Guard) readsChanges() bool {
	if g.namesChanges == nil {
		g.namesChanges = new(callOfChanges.Match(g.call.Body))
	}
	return *g.namesChanges
}

// lostCounters returns those that a statement may not read.
func (g *Guard) lostCounters(s *sqlite.Stmt, inScript bool) (lost sqlite.LostCounters) {
	c := g.counters
	if !c.newStream || inScript && s.ReadOnly() { // whose rows nobody gets
		return lost
	}
	hidden := c.hidden || c.mayHide
	unaware := hidden && !c.changed // wrappers read both after any write
	isHeld := !hidden && !g.call.Closes && g.conn.Autocommit()
	mayStore := !s.ReadOnly() && !isHeld
	if g.conn.LastInsertRowID() == 0 {
		readsAlone := hidden && s.ReadOnly() && c.changed && !c.inserted && !s.ReadsChanges() && !g.readsChanges()
		storesUnchecked := hidden && mayStore && !s.ReadsChanges() // by which it would know that no row was added
		lost.RowID = storesUnchecked || (unaware || mayStore) && !c.inserted || readsAlone
	}
	lost.Changes = unaware && s.TotalChanges() == 0
	lost.Total = lost.Changes && !inScript && g.conn.Autocommit() && g.call.hasOneStatement()
	if lost.Refusal = errCounterLost; g.call.Client == GoDriver {
		lost.Refusal = errGosCounterLost
	}
	return lost
}
