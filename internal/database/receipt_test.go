package database

import (
	"bytes"
	"testing"

	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/multiraft/receipts"
)

func (t *fakeLeadership) Position() receipts.Position {
	return receipts.Position{Term: t.term, Index: t.group.chain.Applied()}
}

func (t *fakeLeadership) Honours(ticket receipts.Ticket) bool {
	return t.term <= ticket.Term && !t.fence.Has(ticket.ID)
}

func (t *fakeLeadership) Enclose(list []byte) { t.h.set(func() { t.enclosed = list }) }

func (t *fakeLeadership) Inquire(ticket receipts.Ticket, done func(receipts.Outcome, []byte, error)) {
	t.fence.Add(ticket.ID)
	t.Confirm(func(err error) {
		t.h.mu.Lock()
		outcome, answer := t.h.receipts.Find(&t.group.chain, ticket)
		t.h.mu.Unlock()
		done(outcome, answer, err)
	})
}

// ticketed returns a call with a ticket for the present leader, and the inquiry about it.
func ticketed(h *fakeHost, kind Kind, body []byte) (call, inquiry Call) {
	call = Call{Kind: kind, Body: body, Ticket: receipts.Ticket{ID: receipts.ID{Serial: 1}}}
	turnedBack := <-h.submit(call)
	if call.Ticket.Position = turnedBack.Position; turnedBack.Status != Void {
		h.tb.Fatalf("a ticket for no term got %v", turnedBack.Status)
	}
	inquiry = call
	inquiry.Stage = Inquiring
	return call, inquiry
}

func TestTheNextLeaderHasTheResponseOfALostCall(t *testing.T) {
	const insert = "INSERT INTO t VALUES (random()) RETURNING a"
	for kind, body := range map[Kind][]byte{
		PipelineV3: body("", insert, closeStream),
		Cursor:     []byte(`{"batch":{"steps":[{"stmt":{"sql":"` + insert + `"}}]}}`),
	} {
		h := withTable(t, Options{})
		call, inquiry := ticketed(h, kind, body)
		lost := <-h.submit(call)
		h.depose(multiraft.ErrUnknown, true)
		if found := <-h.submit(inquiry); found.Status != OK || !found.Recorded || !bytes.Equal(found.Body, lost.Body) {
			t.Errorf("got %v %q, want %q", found.Status, found.Body, lost.Body)
		}
		h.expect("2", "SELECT count(*) FROM t")
	}
}

func TestAnAttemptThatWasCalledVoidNeverRuns(t *testing.T) {
	for _, deposed := range []bool{false, true} {
		h := withTable(t, Options{})
		call, inquiry := ticketed(h, PipelineV3, body("", "INSERT INTO t VALUES (2)"))
		if deposed {
			h.depose(multiraft.ErrUnknown, false)
		}
		h.client().check(h.submit(inquiry), "void")
		h.client().check(h.submit(call), "void")
		h.expect("1", all)
	}
}

func TestAnInquirySeesAnAttemptOfItsOwnTurn(t *testing.T) {
	h := withTable(t, Options{})
	call, inquiry := ticketed(h, PipelineV3, body("", "INSERT INTO t VALUES (2) RETURNING a"))
	h.set(func() { h.frozen = true })
	h.submit(call)
	reply := h.submit(inquiry)
	h.set(func() { h.frozen = false })
	h.client().check(reply, "2")
}

func TestAWriteWhoseResponseIsTooLargeForAReceiptIsNotCalledVoid(t *testing.T) {
	h := withTable(t, Options{})
	call, inquiry := ticketed(h, PipelineV3, body("", "INSERT INTO t VALUES (zeroblob(100000)) RETURNING a"))
	<-h.submit(call)
	if r := <-h.submit(inquiry); r.Status != NotApplied || r.Recorded {
		t.Errorf("got %v, recorded: %v", r.Status, r.Recorded)
	}
}

func TestAReceiptsReplayCountsTheCallWithItsRows(t *testing.T) {
	h := withTable(t, Options{})
	call, inquiry := ticketed(h, PipelineV3, body("", "INSERT INTO t VALUES (2), (3)", "SELECT a FROM t", closeStream))
	<-h.submit(call)
	h.m.TakeUsage() // lost with the leader
	if r := <-h.submit(inquiry); r.Status != OK || r.Message == Replayed {
		t.Errorf("the first attempt would count too: %+v", r)
	}
	if got := h.m.TakeUsage()[1]; got.Calls != 1 || got.RowsWritten != 2 || got.RowsReturned != 3 {
		t.Errorf("it counted as %+v", got)
	}
}

func TestAReplayIsMarkedAndCountsAsACallWithoutRows(t *testing.T) {
	h := withTable(t, Options{})
	keyed := Call{Kind: PipelineV3, Key: "k", Body: body("", "INSERT INTO t VALUES (4), (5)", closeStream)}
	if first := <-h.submit(keyed); first.Message != "" || first.Bill != (Bill{Due: true, RowsWritten: 2}) {
		t.Errorf("the first attempt got %+v", first)
	}
	h.m.TakeUsage()
	if again := <-h.submit(keyed); again.Message != Replayed || again.Bill != (Bill{Due: true}) {
		t.Errorf("the second attempt got %+v", again)
	}
	if got := h.m.TakeUsage()[1]; got.Calls != 1 || got.RowsWritten != 0 {
		t.Errorf("it counted as %+v", got)
	}
}

func TestWritesThatCancelOutInASharedTransactionHaveReceipts(t *testing.T) {
	const change = "UPDATE account SET balance = balance + ?"
	for name, shape := range map[string]func(amount int) Call{
		"statements":   func(amount int) Call { return statementOf("", amount, change) },
		"transactions": func(amount int) Call { return transactionOf("", amount, change) },
	} {
		for _, after := range [][]Call{nil, {{Body: body("", "SELECT 1", closeStream)}}} {
			h := newSharingHost(t, Options{}, "CREATE TABLE account(balance); INSERT INTO account VALUES (1000)")
			h.together(shape(1), shape(-1), shape(1), shape(-1)) // which compiles them
			first, _ := ticketed(h.fakeHost, PipelineV3, body("", "SELECT 1"))
			calls := []Call{shape(10), shape(-10)}
			for i := range calls {
				calls[i].Ticket = first.Ticket
				calls[i].Ticket.Serial += uint64(i)
			}
			replies := h.together(append(calls, after...)...)
			for i, inquiry := range calls {
				inquiry.Stage = Inquiring
				if found := <-h.submit(inquiry); found.Status != OK || !bytes.Equal(found.Body, replies[i].Body) {
					t.Errorf("%s, with %d calls after them: the inquiry about call %d got %v", name, len(after), i, found.Status)
				}
			}
		}
	}
}
