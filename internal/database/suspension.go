package database

import (
	"errors"

	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/multiraft/membership"
)

// A suspension is one of the group's settings, so each leader refuses new calls by itself.
// [Manager.EndCalls] deals with those that were let in before.

// Nodes of every release know a suspension by this very text.
var errSuspended = errors.New("an operator has suspended the database, or its writes; `flotilla db resume` ends that")

// exempt reports whether no suspension applies to the caller. An insecure cluster has no administrators.
func (c *Call) exempt() bool { return c.System || !c.isTenants() && c.Token.Digest != 0 }

// mayNotWrite reports whether a suspension keeps a call of this turn from writing.
func (t *tenant) mayNotWrite(j *job) bool {
	return t.settings.Suspension != membership.NotSuspended && !j.exempt()
}

// dropEndedTransaction rolls back the transaction that has the write lock, if an operator wants that,
// or has revoked one of its tokens.
func (t *tenant) dropEndedTransaction() {
	switch txn := t.txn; {
	case txn == nil || txn.standsFor != nil:
	case txn.fate.is(endedByOperator):
		t.lose(wasCancelled)
	case t.m.revokesAny(txn):
		t.lose(tokenRevoked)
	case t.settings.Suspension != membership.NotSuspended && !txn.exempt:
		t.lose(wasSuspended)
	}
}

// suspendedAt has the times, by the Manager's clock, at which calls were last ended.
type suspendedAt struct{ all, writes counter }

func (s *suspendedAt) ends(j *job, write bool) bool {
	arrived := int64(max(j.arrived, 0)) // zero stands for never
	return (arrived < s.all.Load() || write && arrived < s.writes.Load()) && !j.exempt()
}

// EndCalls undoes the calls and transactions at this node that a suspension forbids, once it is committed.
func (m *Manager) EndCalls(group uint64, s membership.Suspension) {
	defer m.host.Kick()
	m.mu.Lock()
	defer m.mu.Unlock()
	t, all := m.tenants[group], s == membership.Suspended
	if t == nil || s == membership.NotSuspended {
		return
	}
	if t.suspended.writes.Store(int64(m.now())); all {
		t.suspended.all.Store(int64(m.now()))
	}
	t.eachTransaction(func(txn *transaction, r *reader) {
		if !txn.exempt && (all || r == nil) {
			t.cancelTransaction(txn, r)
		}
	})
	m.eachCall(func(w *watch) {
		if w.call.Group == group && !w.call.exempt() && (all || w.write) {
			w.end(errSuspended)
		}
	})
}

// Suspended reports whether a suspension is why a call was refused.
func (r *Reply) Suspended() bool { return r.Status == NotApplied && r.Message == errSuspended.Error() }

// RefusalCode returns what a client is told of a reply that is NotApplied.
func (r *Reply) RefusalCode() string {
	if r.Suspended() {
		return hrana.CodeSuspended
	}
	return hrana.CodeNotApplied
}
