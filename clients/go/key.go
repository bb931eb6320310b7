package flotilla

import (
	"context"
	"crypto/sha256"
	"fmt"
	"sync"

	"github.com/flotilla-db/flotilla/internal/hrana"
)

// WithKey names the one piece of work that is done with the context, so that it is applied at most
// once within 24 hours, whichever process repeats it. A key has 1 to 255 printable ASCII characters.
//
//   - BeginTx fails with [ErrKeyCommitted] if a transaction with the key has committed. One that changes
//     no row leaves the key to the next, as GORM's Save needs, until [Transact] or [Retry] returns.
//   - A write outside a transaction, or a [Batch], gets the result of the first with the key. It
//     gets [ErrKeyUsed] if its SQL or arguments differ, or after ten minutes.
//   - Once a transaction of the context has committed, a further write fails with [ErrPartlyApplied], and so does each repeat.
//     After one that was rolled back, no other write can have the key. A transaction counts as a repeat, and as neither,
//     if its first statement and its first write are the same but for times. Otherwise call WithKey anew for each repeat.
//
// The keys of transactions are apart from the others.
func WithKey(ctx context.Context, text string) context.Context {
	return context.WithValue(ctx, keyKey{}, &key{text: text})
}

type keyKey struct{}

// A key is a caller's, and stands for all of some work. A write that follows its commit is refused. That is recorded in the
// database under a second key, so that no repeat takes the first commit for the whole.
type key struct {
	text string

	mu          sync.Mutex
	holder      *transaction // that has it
	sentTo      *database    // where a transaction has committed with it, or may have
	committed   bool         // it has
	unspentAt   *database    // where one has changed nothing, and left it free
	rolledBack  bool         // the application has rolled the last one back
	last        trace        // of that, or of the one that has committed
	byStatement bool         // a write outside a transaction has
	failure     *Error       // why nothing more can be written under it
	found       bool         // that is an earlier caller's commit
}

// keyOf returns nil if the context has none.
func keyOf(ctx context.Context) (*key, *Error) {
	k, _ := ctx.Value(keyKey{}).(*key)
	if k != nil && (k.text == "" || len(k.text) > 255 || !fitsHeader(k.text)) {
		return nil, misuse("a key must have 1 to 255 printable ASCII characters, and no space at either end")
	}
	return k, nil
}

// name is empty for nil.
func (k *key) name() string {
	if k == nil {
		return ""
	}
	return k.text
}

// partly is the second key, which is the same in all clients.
func (k *key) partly() string { return fmt.Sprintf("partly-%x", sha256.Sum256([]byte(k.text))) }

// isFree needs mu. A transaction of a run that has been given up cannot commit, and so does not count.
func (k *key) isFree() bool {
	isHeld := k.holder != nil && k.holder.run.refusal() == nil
	return !isHeld && !k.committed && k.failure == nil
}

// take reports whether the transaction has got it, and has an error if it need not even begin.
func (k *key) take(tx *transaction) (bool, *Error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.found {
		return false, k.failure.clone()
	} else if !k.isFree() || k.byStatement {
		return false, nil
	}
	k.holder = tx
	return true, nil
}

// giveBack follows a transaction that has not committed. After a rollback, the next write may well be a record of that
// failure, which a repeat would take for the work. k may be nil.
func (k *key) giveBack(tx *transaction, rolledBack bool) {
	if k == nil {
		return
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.holder != tx {
		return
	}
	k.holder = nil
	if rolledBack && !k.rolledBack && tx.run.refusal() == nil {
		k.rolledBack, k.last = true, tx.trace
	}
}

func (k *key) afterRollback() *Error {
	return k.refusal("the transaction that the key names has been rolled back, so no other write can have it; " +
		"write with another context, or call WithKey anew to repeat the work")
}

// leaveUnspent follows a transaction that has changed nothing.
func (k *key) leaveUnspent(d *database) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.holder, k.unspentAt = nil, d
}

// takeUnspent returns where that was, unless another write has had the key since. k may be nil.
func (k *key) takeUnspent() (d *database) {
	if k == nil {
		return nil
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.isFree() && !k.byStatement && !k.rolledBack {
		d, k.unspentAt = k.unspentAt, nil
	}
	return d
}

// whyNot returns why its transaction can no longer commit, or nil. k may be nil.
func (k *key) whyNot(tx *transaction) *Error {
	if k == nil {
		return nil
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.failure == nil && k.rolledBack && !tx.trace.repeats(k.last) {
		return k.afterRollback()
	}
	return k.failure.clone()
}

// commit makes the call that spends it for its transaction.
func (k *key) commit(d *database, tx *transaction, send func() *Error) *Error {
	k.mu.Lock()
	sentBefore, err := k.sentTo, k.failure.clone()
	k.sentTo, k.last = d, tx.trace
	k.mu.Unlock()
	if err == nil {
		err = send()
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.committed = k.committed || err == nil; err != nil && err.Outcome == ErrNotApplied {
		k.sentTo = sentBefore
	}
	return err
}

// write makes a call outside a transaction. A node tells a second one from a repeat by its bytes.
func (k *key) write(ctx context.Context, send func() *Error) *Error {
	k.mu.Lock()
	free, rolledBack := k.isFree(), k.rolledBack
	k.mu.Unlock()
	if !free {
		return k.refuseWrite(ctx, trace{})
	} else if rolledBack {
		return k.afterRollback()
	}
	err := send()
	k.mu.Lock()
	defer k.mu.Unlock()
	k.byStatement = k.byStatement || err == nil
	return err
}

func (k *key) hasCommitted() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.committed || k.byStatement
}

// refuseWrite returns the error of a write that cannot have it. A transaction that still has it can then no longer commit.
func (k *key) refuseWrite(ctx context.Context, of trace) *Error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.failure != nil {
		return k.failure.clone()
	} else if k.committed && of.firstWrite == k.last.firstWrite && of.firstWrite != 0 && of.repeats(k.last) {
		const message = hrana.CodeKeyCommitted + ": this repeats a transaction that has committed with the key"
		return &Error{Outcome: ErrKeyCommitted, Code: hrana.CodeKeyCommitted, Message: message, Key: k.text}
	}
	k.failure = k.refusal("a key names one write, batch or transaction, and this is a second; put both in one")
	if k.committed || k.byStatement {
		k.failure.Outcome = ErrPartlyApplied
	} else if k.sentTo != nil {
		k.failure.Outcome = ErrOutcomeUnknown
	}
	if k.sentTo != nil {
		record := request{kind: kindWrite, key: k.partly(), steps: []step{beginWrite, commit}, closes: true}
		err := failureOf(k.sentTo.call(context.WithoutCancel(ctx), record))
		if err != nil && err.Outcome != ErrKeyUsed {
			k.failure.Message += ". A repeat may take the first for all of the work, since this was not recorded: " + err.Message
		}
	}
	return k.failure.clone()
}

// noteFound takes a node's word that it has committed, and finds out whether that was all of its work.
func (k *key) noteFound(ctx context.Context, d *database, found *Error) *Error {
	look := request{kind: kindRead, key: k.partly(), steps: []step{{sql: "SELECT 1", verb: verbRead}}, closes: true}
	if err := failureOf(d.call(ctx, look)); err != nil && err.Outcome != ErrKeyUsed {
		err.Outcome, err.Retryable, err.Key = ErrOutcomeUnknown, false, k.text
		return err
	} else if err != nil {
		found.Outcome = ErrPartlyApplied
		found.Message = "an earlier call has committed with this key, and was refused a second write. Look in the database, and use a new key"
	}
	return k.settle(found)
}

// settle takes what has become of an earlier caller's commit, which then answers all that asks for the key.
func (k *key) settle(found *Error) *Error {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.failure, k.found = found.clone(), true
	return found
}

func (k *key) refusal(message string) *Error {
	e := misuse("%s", message)
	e.Key = k.text
	return e
}
