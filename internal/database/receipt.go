package database

import (
	"slices"

	"github.com/flotilla-db/flotilla/internal/buffers"
	"github.com/flotilla-db/flotilla/internal/multiraft/receipts"
)

// A receipt has its call's response only up to maxReceipted bytes, and while the turn's receipts take less than maxReceipts.
const maxReceipted, maxReceipts = 32 << 10, 64 << 10

// checkTicket reports whether it has dealt with a call, because that is an inquiry or may no longer run.
func (t *tenant) checkTicket(j *job) bool {
	if !j.HasTicket() {
		return false
	}
	switch j.position = t.leadership.Position(); {
	case j.Stage == Inquiring:
		t.inquire(j)
	case !t.leadership.Honours(j.Ticket):
		t.answer(j, Reply{Status: Void})
	default:
		return false
	}
	return true
}

func (t *tenant) inquire(j *job) {
	t.commit() // the attempt may have run in this very turn
	if err := t.leadership.Admit(false); err != nil {
		t.answer(j, refusal(err))
		return
	}
	t.leadership.Inquire(j.Ticket, func(outcome receipts.Outcome, answer []byte, err error) {
		response, _ := expand(answer, maxReceipted)
		switch {
		case err != nil:
			t.answer(j, refusal(err))
		case outcome == receipts.Absent:
			t.answer(j, Reply{Status: Void})
		case len(response) > 0:
			t.m.metrics.replays.Inc()
			j.bill = Bill{Due: true}
			t.answer(j, Reply{Status: OK, Body: response, Message: Replayed, Recorded: true})
		default:
			t.answer(j, notApplied("the call's receipt, if it has one, is not at hand"))
		}
	})
}

// receiptsOf returns the receipts of a turn's calls, for [buffers.Free].
func receiptsOf(held []*job) []byte {
	owed := func(j *job) bool { return j.wrote && j.HasTicket() }
	if !slices.ContainsFunc(held, owed) {
		return nil
	}
	list, answer := make([]byte, 0, 512), make([]byte, 0, 256)
	for _, j := range held {
		if !owed(j) {
			continue
		}
		if answer = answer[:0]; len(j.response) <= maxReceipted && len(list) < maxReceipts {
			answer = abbreviate(answer, j.response)
		}
		list = receipts.Append(list, j.Ticket.ID, answer)
	}
	return buffers.Clone(list)
}
