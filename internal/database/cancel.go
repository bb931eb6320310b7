package database

import (
	"context"

	"github.com/flotilla-db/flotilla/internal/database/stream"
	"github.com/flotilla-db/flotilla/internal/hrana"
)

// A Cancellation has ended a transaction, or one attempt at a call.
type Cancellation struct {
	sender Origin
	answer chan cancelledAnswer // of a running call that another attempt could make write
	idle   *fate                // of a transaction that no call was running in
	late   bool                 // see job.late
}

// A cancelledAnswer is what a cancelled attempt was answered.
type cancelledAnswer uint8

const (
	// otherAnswer asks for a repeat, or is the result of another attempt.
	otherAnswer cancelledAnswer = iota
	interrupted
	// interruptionRecorded is committed under the call's key, and so is the answer to every attempt.
	interruptionRecorded
)

// Cancel undoes the [Activity] with an id. It returns nil if there is none.
func (m *Manager) Cancel(id uint64) (c *Cancellation) {
	defer m.host.Kick()
	m.mu.Lock()
	defer m.mu.Unlock()
	// In this order, so that a call which begins meanwhile is caught by one or the other.
	for _, t := range m.tenants {
		t.eachTransaction(func(txn *transaction, r *reader) {
			if txn.listedAs() == id && t.cancelTransaction(txn, r) {
				c = &Cancellation{sender: m.senderOf(txn), idle: txn.fate}
			}
		})
	}
	m.eachCall(func(w *watch) {
		if w.id == id && id != 0 {
			if c = (&Cancellation{sender: w.sender, late: w.call.late}); w.sender != (Origin{}) {
				c.follow(w.call)
			}
			w.end(errCancelled)
		}
	})
	return c
}

// follow needs the lock of the watch that shows the job, which cannot be answered meanwhile.
func (c *Cancellation) follow(j *job) {
	done := j.done
	c.answer = make(chan cancelledAnswer, 1)
	j.done = func(r Reply) {
		switch {
		case r.Status == OK && !j.recordsKey():
			c.answer <- interrupted
		case r.Status == OK && j.wrote: // all that it can still write is its failure
			c.answer <- interruptionRecorded
		default:
			c.answer <- otherAnswer
		}
		done(r)
	}
}

// IsFinal waits until it can tell that no attempt at the call has committed or will. last is an attempt whose
// sender has promised to make no other. It may be called once.
func (c *Cancellation) IsFinal(ctx context.Context, last Origin) bool {
	if c.late {
		return false
	} else if c.sender == (Origin{}) {
		return true
	} else if c.idle != nil {
		return c.sender == last && !c.idle.refused.Load()
	}
	select {
	case a := <-c.answer:
		return a == interruptionRecorded || a == interrupted && c.sender == last
	case <-ctx.Done():
		return false
	}
}

// comesLate is for a call that has yet to run: see job.late.
func (x *executor) comesLate() bool {
	switch s := &x.stream; s.Ended {
	case stream.Committed, stream.Mixed, stream.Untold:
		return s.AsksOutcome(s.Intent(&x.pipeline))
	default:
		return false
	}
}

// hasSeveralStatements reports whether a call could end its transaction and then write outside it.
func hasSeveralStatements(p *hrana.Pipeline) bool {
	n := 0
	for i := range p.Requests {
		switch r := &p.Requests[i]; r.Type {
		case hrana.Sequence:
			return true
		case hrana.Execute:
			n++
		case hrana.Batch:
			n += len(r.Steps)
		}
	}
	return n > 1
}
