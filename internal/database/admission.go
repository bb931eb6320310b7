package database

import (
	"bytes"
	"time"

	"github.com/flotilla-db/flotilla/internal/database/stream"
	"github.com/flotilla-db/flotilla/internal/overload"
)

// admit returns the tenant that will take the call, or else the refusal.
func (m *Manager) admit(c *Call, now time.Duration) (*tenant, Reply) {
	if m.closed {
		return nil, Reply{Status: NotLeader}
	}
	t := m.tenants[c.Group]
	node, database := m.signs(t, now)
	hasTransaction := t != nil && (t.inTransaction || len(t.snapshots.byTxn) > 0)
	verdict := overload.Admit(node, database, overload.Call{
		Bytes: int64(len(c.Body)), System: c.System, Returns: c.Stage != First,
		Finishes: c.Stage == Inquiring || hasTransaction && c.Finishes(),
	})
	if m.scheduler.NoteVerdict(verdict, now); !c.System {
		m.residence.usedAt = now
	}
	switch {
	case verdict == overload.RefuseForDatabase:
		return nil, notApplied(databaseOverloaded)
	case verdict == overload.RefuseForNode:
		m.overloads++
		return nil, notApplied(nodeOverloaded)
	case t == nil:
		t = m.open(c.Group, now)
	}
	return t, Reply{}
}

// signs takes nil for a database that is not open.
func (m *Manager) signs(t *tenant, now time.Duration) (n overload.Node, d overload.Database) {
	n.Calls, n.Bytes, n.Swamped = m.calls.Load(), m.callBytes.Load(), m.host.Swamped()
	n.Databases, n.Workers = int64(len(m.tenants)), int64(m.options.Workers)
	var place *slot
	if d.Open = t != nil; d.Open {
		d.Calls, d.Bytes, place = t.calls.Load(), t.callBytes.Load(), &t.slot
	} else {
		n.NoRoomToOpen = m.residence.full(len(m.tenants))
	}
	if !m.options.patient {
		m.scheduler.Signs(&n, &d, place, now)
	}
	return n, d
}

// Overloads counts the calls that were refused because the node, not their database, had too many.
func (m *Manager) Overloads() uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.overloads
}

// HasBaton guesses, without decoding it, whether a call continues a stream.
func HasBaton(body []byte) bool { return fromBaton(body) != nil }

// fromBaton returns the body from there on, or nil. The baton is one of two fields, so unless the last is a string, it is near the start.
func fromBaton(body []byte) []byte {
	const start = 192
	searched := body
	if len(body) > start && !bytes.HasSuffix(bytes.TrimRight(body, "} \t\r\n"), []byte(`"`)) {
		searched = body[:start]
	}
	const field = `baton"` // a quote first would match all along the way
	at := bytes.Index(searched, []byte(field))
	if at < 0 {
		return nil
	}
	rest, isText := bytes.CutPrefix(bytes.TrimLeft(body[at+len(field):], ": \t\r\n"), []byte(`"`))
	if !isText {
		return nil
	}
	return rest
}

// Finishes reports whether the call is a step of a transaction that is open, as far as its baton knows. Our own
// clients have a baton outside transactions too.
func (c *Call) Finishes() bool {
	rest := fromBaton(c.Body)
	if rest == nil {
		return false
	}
	baton, _, whole := bytes.Cut(rest[:min(len(rest), maxLoneCommit)], []byte(`"`))
	if !whole {
		return true // it has much stored SQL, and may be anything
	}
	s := stream.Peek(baton)
	return s.Step.Txn != 0 && !s.NeedsSnapshot // which holds nothing yet
}

func (m *Manager) open(group uint64, now time.Duration) *tenant {
	t := &tenant{m: m, group: group, debts: debts{m: m}}
	t.slot.Database, t.usedAt = t, now
	t.large.t, t.bulk.t, t.sharing.t = t, t, t
	t.snapshots.t = t
	t.snapshots.pool.Size, t.snapshots.pool.Within = m.options.pool.Size/readersShare, m.options.pool
	m.tenants[group] = t
	t.clients = m.clients.take(group)
	m.residence.book(t, minFootprint)
	m.metrics.openings.Inc()
	if !m.sweeping {
		m.sweeping = true
		time.AfterFunc(sweepInterval, m.sweep)
	}
	return t
}
