package stock

import (
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/database/stream"
)

// In Go, db.Exec("BEGIN") has the bytes of db.Begin(), and the pool may give the statements behind it to any connection.
// Those have no baton, but a write waits for the transaction's lock. By its turn the leader has seen what no sql.Tx does:
// the stream was closed with nothing behind its BEGIN. One that only times out proves nothing, since a BeginTx that is
// cancelled does so too. api/workaround has the BEGIN's own connection.

// A bareBegin is a transaction of the Go driver's that has had no statement.
type bareBegin struct {
	txn     uint64
	token   auth.Digest
	until   time.Duration // the writes that have arrived by then may be meant for it; zero until it is closed
	refused bool          // one of those has been
	ended   bool          // its program has sent COMMIT or ROLLBACK, on another stream
}

// bareBegins has a database's latest, oldest first.
type bareBegins []bareBegin

// maxBareBegins is more than a pool has under way. Beyond it the oldest is forgotten.
const maxBareBegins = 64

// MeantForBareBegin is why a call is refused that is [Memory.PartedFromItsBegin].
const MeantForBareBegin = `this may be meant for a transaction whose connection went back to Go's pool just after its BEGIN, ` +
	`as with db.Exec("BEGIN"). If it is not, send it again. Use db.Begin(), or the driver ` + OwnGoClient

func (list *bareBegins) find(txn uint64, token auth.Digest) *bareBegin {
	at := slices.IndexFunc(*list, func(b bareBegin) bool { return b.txn == txn })
	if at < 0 {
		*list = append((*list)[max(len(*list)+1-maxBareBegins, 0):], bareBegin{txn: txn, token: token})
		at = len(*list) - 1
	}
	return &(*list)[at]
}

// A Turn is how a database stands when a call's turn comes.
type Turn struct {
	Open Transaction // zero if none is
	Step stream.Step // of that
	// Arrived is when the call did. A transaction may idle for MaxIdle, or for Timeout if a writer waits.
	Arrived, Now, MaxIdle, Timeout time.Duration
}

// PartedFromItsBegin follows a call of the Go driver, and reports whether it must be refused.
func (m *Memory) PartedFromItsBegin(c Call, t Turn) bool {
	s, list := c.Stream, &m.begins
	bare := t.Open.bare && t.Open.token == c.Token
	if bare && s.Step == t.Step && s.Mark == stream.Unmarked && c.Closes {
		list.find(s.Step.Txn, c.Token).until = t.Now + t.MaxIdle
	}
	at := slices.IndexFunc(*list, func(b bareBegin) bool { return b.token == c.Token && !b.ended && t.Arrived <= b.until })
	if at < 0 && !bare || c.Pipeline.Baton != nil && s.Ended != stream.Unbegun {
		return false
	}
	switch i := s.Intent(c.Pipeline); {
	case i.First.IsEnd() && at < 0: // it has overtaken the close
		list.find(t.Step.Txn, c.Token).ended = true
	case i.First.IsEnd():
		(*list)[at].ended = true
	case at >= 0 && i.MayChange && !i.Begins():
		if b := &(*list)[at]; !b.refused { // a program that stops at this error sends no ROLLBACK
			b.until, b.refused = t.Now+t.Timeout, true
		}
		return true
	}
	return false
}
