package database

import (
	"bytes"
	"slices"

	"github.com/zeebo/xxh3"
)

// Nobody has the baton of a BEGIN whose answer was lost, so it would keep the write lock until it times out, and from its
// own repeat. Our clients therefore give all attempts at one BEGIN a random name, and each attempt ends those before it.
// That can only cost time: an attempt that arrives out of order loses its client a transaction that has had one call.
// One that arrives later still, as from a node that was paused, is refused.

// The name is the first field of the body, which decoders skip.
const (
	beginField   = `{"begin":"`
	maxBeginName = 64
)

// beginName is empty for any other call.
func (c *Call) beginName() []byte {
	rest, named := bytes.CutPrefix(c.Body, []byte(beginField))
	if !named {
		return nil
	}
	name, _, _ := bytes.Cut(rest[:min(len(rest), maxBeginName)], []byte(`"`))
	return name
}

// answeredBegins has hashes of the latest names whose clients have shown that they got a baton.
type answeredBegins struct {
	hashes []uint64
	added  int
}

// maxAnsweredBegins is what a busy database begins in some seconds.
const maxAnsweredBegins = 512

// add comes with each later call of a transaction.
func (a *answeredBegins) add(txn *transaction) {
	if txn.step.Number != 0 || txn.beginName == "" {
		return
	} else if len(a.hashes) < maxAnsweredBegins {
		a.hashes = append(a.hashes, 0)
	}
	a.hashes[a.added%maxAnsweredBegins] = xxh3.HashString(txn.beginName)
	a.added++
}

var otherAttempt = notApplied("another attempt at this BEGIN has arrived")

// settleAttempts comes before a call may have to wait for the write lock. It reports whether it has refused that.
func (t *tenant) settleAttempts(j *job) bool {
	name := j.beginName()
	if len(name) == 0 {
		return false
	} else if slices.Contains(t.waiting.answered.hashes, xxh3.Hash(name)) {
		t.answer(j, otherAttempt)
		return true
	}
	var earlier []*job
	t.waiting.lasting.DeleteFunc(func(waiting *job) bool {
		same := bytes.Equal(waiting.beginName(), name)
		if same {
			earlier = append(earlier, waiting)
		}
		return same
	})
	for _, waiting := range earlier {
		t.answer(waiting, otherAttempt)
	}
	if t.txn != nil && t.txn.step.Number == 0 && t.txn.beginName == string(name) {
		t.lose(beginRepeated)
	}
	return false
}
