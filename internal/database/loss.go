package database

import (
	"cmp"
	"slices"
	"sync"

	"github.com/flotilla-db/flotilla/internal/database/stream"
)

// A cause says why a transaction was rolled back unasked. It is only for the message of [stream.ErrLost].
type cause string

const (
	satIdle          cause = "it sat idle for too long"
	heldUpWriters    cause = "it sat idle while other writers waited"
	lastedTooLong    cause = "it outlasted --max-transaction-time"
	keptMemory       cause = "it kept memory that others needed"
	tokenRevoked     cause = "its token was revoked"
	wasSuspended     cause = "its database was suspended"
	wasCancelled     cause = "an operator ended it"
	leaderChanged    cause = "its leader changed"
	callFailed       cause = "one of its calls failed, or got no answer"
	beginRepeated    cause = "its BEGIN was sent again"
	batonReused      cause = "this baton was used before"
	changedMeanwhile cause = "it wrote after a long read during which the database changed, which BEGIN IMMEDIATE prevents"
	toldBefore       cause = "an earlier answer said why"
	notKnownHere     cause = "this node does not know it, so most likely its leader changed"
)

// losses has the causes of a node's latest, by transaction.
type losses struct {
	mu     sync.Mutex
	latest [1024]loss
	next   int
}

type loss struct {
	txn uint64
	why cause
}

func (l *losses) note(txn uint64, why cause) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.find(txn) == "" {
		l.latest[l.next], l.next = loss{txn, why}, (l.next+1)%len(l.latest)
	}
}

func (l *losses) find(txn uint64) cause {
	if at := slices.IndexFunc(l.latest[:], func(one loss) bool { return one.txn == txn }); at >= 0 {
		return l.latest[at].why
	}
	return ""
}

// causeOf is for a stream whose call has not yet run, and finds its transaction lost.
func (l *losses) causeOf(s *stream.State) cause {
	txn, otherwise := cmp.Or(s.Step.Txn, s.Left), notKnownHere
	if txn == 0 {
		return toldBefore
	} else if s.Left != 0 || s.Mark != stream.Unmarked {
		otherwise = callFailed
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return cmp.Or(l.find(txn), otherwise)
}

// causeOfMismatch says why a call is not the next of its open transaction.
func causeOfMismatch(s *stream.State) cause {
	if s.Mark != stream.Unmarked {
		return callFailed
	}
	return batonReused
}

// lose rolls back the transaction that has the write lock, if any.
func (t *tenant) lose(why cause) {
	if t.txn != nil {
		t.m.losses.note(t.txn.step.Txn, why)
	}
	t.disconnect()
}
