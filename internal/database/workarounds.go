package database

import (
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// This file has what a database does for the sake of particular clients, beyond what Hrana asks.

var errOtherStream = &sqlite.Error{Code: hrana.CodeOutcomeUnknown,
	Message: "cannot rollback - no transaction is active on this stream, which is new. " +
		"If COMMIT was sent on an earlier one, that transaction may have committed"}

// maskErrors returns what to say in place of any error of the call, or nil.
func (c *Call) maskErrors(p *hrana.Pipeline) error {
	if c.rollsBackAnotherStream(p) {
		return errOtherStream
	}
	return nil
}

// abandons reports whether a call only rolls a transaction back, and asks whether the stream is free.
// A socket adds that question to every call, unknown to its client.
func (s *stream) abandons(p *hrana.Pipeline) bool {
	return (s.step.txn != 0 || s.ended != notEnded) && !s.onSocket &&
		len(p.Requests) == 2 && p.Requests[1].Type == hrana.GetAutocommit && onlyRollsBack(p)
}

// rollsBackAnotherStream reports whether the call opens a stream only to send ROLLBACK. Some clients
// do so after a COMMIT that failed or got no answer, and then throw this call's error in its place.
func (c *Call) rollsBackAnotherStream(p *hrana.Pipeline) bool {
	return p.Baton == nil && c.Kind != Socket && c.Key == "" && onlyRollsBack(p)
}

func onlyRollsBack(p *hrana.Pipeline) bool {
	found := false
	for i := range p.Requests {
		var sql []byte
		switch r := &p.Requests[i]; r.Type {
		case hrana.GetAutocommit, hrana.Close:
			continue
		case hrana.Execute, hrana.Sequence:
			sql = r.Stmt.SQL
		case hrana.Batch:
			if len(r.Steps) == 1 {
				sql = r.Steps[0].Stmt.SQL
			}
		}
		if found || !sqlite.OnlyRollsBack(sql) {
			return false
		}
		found = true
	}
	return found
}

// rolledBackUnasked reports whether a batch's last step, which has ended a transaction that began before
// the batch, is a ROLLBACK for the case that a step fails. libsql-client-go adds that to any text of
// several statements, and in Hrana 2 the application cannot see that its transaction is over.
func (x *executor) rolledBackUnasked(steps []hrana.Step, outcomes []hrana.Outcome) bool {
	last := len(steps) - 1
	return x.call.Kind == PipelineV2 && last > 0 && len(outcomes) == len(steps) &&
		len(steps[last].Cond) > 0 && outcomes[last-1] != hrana.Succeeded &&
		x.stream.verb(&steps[last].Stmt) == sqlite.Rollback
}
