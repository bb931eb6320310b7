package database

import (
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/auth"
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

// bareBegins has a database's latest, oldest first. It belongs to the worker whose turn it is.
type bareBegins []bareBegin

// maxBareBegins is more than a pool has under way. Beyond it the oldest is forgotten.
const maxBareBegins = 64

const meantForBareBegin = `this may be meant for a transaction whose connection went back to Go's pool just after its BEGIN, ` +
	`as with db.Exec("BEGIN"). Use db.Begin(): see Upgrade steps in CHANGELOG.md. If it is not, send it again`

func (list *bareBegins) find(txn uint64, token auth.Digest) *bareBegin {
	at := slices.IndexFunc(*list, func(b bareBegin) bool { return b.txn == txn })
	if at < 0 {
		*list = append((*list)[max(len(*list)+1-maxBareBegins, 0):], bareBegin{txn: txn, token: token})
		at = len(*list) - 1
	}
	return &(*list)[at]
}

// partedFromItsBegin follows the loaded call, and reports whether it has refused it.
func partedFromItsBegin(t *tenant, x *executor, j *job) bool {
	s, open, list := &x.stream, t.txn, &t.bareBegins
	if s.client != GoDriver || j.ReadOnly {
		return false
	}
	now, o := t.m.now(), &t.m.options
	bare := open != nil && open.pooled && open.pooledBy == j.Token.Digest
	if bare && s.step == open.step && s.mark == unmarked && x.pipeline.Closes() {
		list.find(s.step.txn, j.Token.Digest).until = now + o.maxIdle()
	}
	at := slices.IndexFunc(*list, func(b bareBegin) bool { return b.token == j.Token.Digest && !b.ended && j.arrived <= b.until })
	if at < 0 && !bare || x.pipeline.Baton != nil && s.ended != unbegun {
		return false
	}
	switch i := s.intent(&x.pipeline); {
	case isEnd(i.First) && at < 0: // it has overtaken the close
		list.find(open.step.txn, j.Token.Digest).ended = true
	case isEnd(i.First):
		(*list)[at].ended = true
	case at >= 0 && i.MayChange && !i.Begins():
		if b := &(*list)[at]; !b.refused { // a program that stops at this error sends no ROLLBACK
			b.until, b.refused = now+o.TransactionTimeout, true
		}
		t.answer(j, notApplied(meantForBareBegin))
		return true
	}
	return false
}
