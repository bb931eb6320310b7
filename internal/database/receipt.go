package database

import (
	"encoding/binary"
	"slices"

	"github.com/flotilla-db/flotilla/internal/buffers"
	"github.com/flotilla-db/flotilla/internal/database/keys"
	"github.com/flotilla-db/flotilla/internal/multiraft/codec"
	"github.com/flotilla-db/flotilla/internal/multiraft/receipts"
)

// A receipt has its call's response only up to maxReceipted bytes, and while the turn's receipts take less than maxReceipts.
const maxReceipted, maxReceipts = 32 << 10, 64 << 10

// NoReceipt is the Message that refuses an inquiry for good. Any other refusal of one may pass.
const NoReceipt = "the call's receipt, if it has one, is not at hand"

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
		bill, answer := cutBill(answer)
		response, _ := keys.Expand(answer, maxReceipted)
		switch {
		case err != nil:
			t.answer(j, refusal(err))
		case outcome == receipts.Absent:
			t.answer(j, Reply{Status: Void})
		case len(response) > 0:
			t.m.metrics.replays.Inc()
			j.bill = bill // in place of the attempt's own, whose node may be dead
			t.answer(j, Reply{Status: OK, Body: response, Recorded: true})
		default:
			t.answer(j, notApplied(NoReceipt))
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
			answer = keys.Abbreviate(appendBill(answer, j.bill), j.response)
		}
		list = receipts.Append(list, j.Ticket.ID, answer)
	}
	return buffers.Clone(list)
}

// billMark begins an answer that has its call's rows before the response. No response begins so.
const billMark = 0xff

func appendBill(answer []byte, b Bill) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(append(answer, billMark), uint64(b.RowsWritten)), uint64(b.RowsReturned))
}

func cutBill(answer []byte) (_ Bill, rest []byte) {
	if len(answer) == 0 || answer[0] != billMark {
		return Bill{Due: true}, answer
	}
	d := codec.NewDecoder(answer[1:])
	b := Bill{Due: true, RowsWritten: int64(d.Uint()), RowsReturned: int64(d.Uint())}
	return b, d.Rest()
}
