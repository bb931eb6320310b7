package database

import "github.com/flotilla-db/flotilla/internal/database/stream"

// A transaction that a new leader finds no trace of may still be in the log of a replica that was cut off. A
// rescue from that replica would bring it back. So before a client is told that it changed nothing, the
// directory is told where the group's terms began, and a rescue leaves out what those rule out.

// recordsTermsFirst reports whether a call must wait for that, and come again.
func (t *tenant) recordsTermsFirst(x *executor, j *job) bool {
	record, leadership := t.m.options.RecordTerms, t.leadership
	if record == nil || j.ended != stream.Lost || j.termsOf == leadership || !x.stream.AsksOutcome(x.stream.Intent(&x.pipeline)) {
		return false
	}
	go func() {
		if err := record(t.group); err != nil {
			t.answer(j, Reply{Status: Unknown, Message: "the directory does not answer, so the leader cannot " +
				"yet say that the stream's transaction will never commit; repeat the call"})
			return
		}
		j.termsOf = leadership
		t.requeue(j)
	}()
	return true
}
