package keys

import (
	"cmp"

	"github.com/flotilla-db/flotilla/internal/database/keys/spent"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// A Commit names the row that will record the commit of an interactive transaction. That needs no index: nobody else
// writes while the transaction is open, so its baton can say from the start which row it will get. That row then holds
// its id, proves that it never committed, or is expired.
type Commit struct {
	Transaction uint64
	Row         int64
}

// GivenUp is what to record in the place of a commit, if the call that rolls the transaction back goes on to commit another.
func (c Commit) GivenUp() Commit { return Commit{^c.Transaction, c.Row} }

// An Outcome is how a transaction has ended.
type Outcome uint8

// The outcomes.
const (
	NotCommitted Outcome = iota
	Committed
	GivenUp // see [Commit.GivenUp]
)

var errExpired = &sqlite.Error{Code: "SQLITE_NOTFOUND", Message: "it ended too long ago"}

// NextRow returns the id that the next key or commit will get.
func (t *Table) NextRow() (int64, error) {
	defer t.closeSpare()
	err := t.open()
	if endsSpan(t.last + 1) {
		return t.last + 2, err
	}
	return t.last + 1, err
}

// FindCommit says how a transaction ended that is no longer open. If c is the very call that committed it and closed
// its stream, it returns that call's result too.
func (t *Table) FindCommit(commit Commit, c Call) (Outcome, []byte, error) {
	defer t.closeSpare()
	if err := t.open(); err != nil || commit.Row > t.last {
		return NotCommitted, nil, err
	}
	m, result, err := t.compare(commit.Row, commit.Transaction, c)
	switch {
	case err != nil:
		return NotCommitted, nil, err
	case m == otherID:
		if m, _, err = t.compare(commit.Row, commit.GivenUp().Transaction, Call{}); m != otherID {
			return GivenUp, nil, err
		}
		return NotCommitted, nil, err
	case m == Absent:
		if found, err := t.spent.Has(spent.Of(commit.Transaction, uint64(commit.Row))); !found {
			return NotCommitted, nil, cmp.Or[error](err, errExpired)
		}
	}
	return Committed, result, nil
}

// RecordCommit records that a transaction has committed, and its key if it has claimed one. The call and its result
// may be empty.
func (t *Table) RecordCommit(commit Commit, c Call, result []byte) error {
	err := t.add(0, recordOf(commit.Transaction, c), result, nil, AfterChange)
	switch {
	case err != nil:
		return err
	case t.last != commit.Row:
		return &sqlite.Error{Code: "SQLITE_INTERNAL", Message: "the commit's row was taken"}
	case t.HasClaim(commit.Transaction):
		if err := t.redo(t.claim.key); err != nil {
			return err
		}
		return t.Record(t.claim.key, Call{}, nil, nil, AfterChange)
	}
	return nil
}

// A caller's key for a transaction is looked up as that takes the write lock, and recorded with its commit. In between it
// is in memory alone, and lost with the transaction. Its row is an ordinary key's, with no result.
type claim struct {
	transaction uint64 // never zero, unless there is no claim
	key         string
}

// transactionKey has a prefix that no call's key has. So a call that failed under a key never passes for a commit.
func transactionKey(key string) string { return "\r" + key }

// HasCommitted reports whether a transaction with this key has.
func (t *Table) HasCommitted(key string) (bool, error) {
	m, _, err := t.Find(transactionKey(key), Call{})
	return m != Absent, err
}

// Claim gives a key that has not committed to the transaction that has just begun on the connection.
func (t *Table) Claim(transaction uint64, key string) {
	t.claim = claim{transaction, transactionKey(key)}
}

// HasClaim reports whether a transaction has a key.
func (t *Table) HasClaim(transaction uint64) bool { return t.claim.transaction == transaction }
