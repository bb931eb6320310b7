package database

import (
	"bytes"
	"time"

	"github.com/flotilla-db/flotilla/internal/database/scheduler"
)

// The bounds of admission. A call that would pass one is refused at once with NotApplied. Package scheduler has those of time.
const (
	// Unanswered calls of one database, and their bodies. Its first call may be of any size.
	maxCalls     = 2048
	maxCallBytes = 64 << 20
	// Once the node has this much in bodies, each database may have only its fair share.
	maxNodeBytes   = 256 << 20
	fairShareBytes = 256 << 10

	// When databases wait this long for a turn, one that is open may add only its first.
	maxLag = time.Second
	// Calls wait in the rounds too, where no lag shows it. A node that is swamped there shares so many
	// unanswered calls for each worker among its databases, and leaves each at least one.
	swampedCalls = 512
)

// admit returns the tenant that will take the call, or else the refusal.
func (m *Manager) admit(c *Call, now time.Duration) (*tenant, Reply) {
	if m.closed {
		return nil, Reply{Status: NotLeader}
	}
	t, timed := m.tenants[c.Group], !m.options.patient
	inquires := c.Stage == Inquiring
	if t == nil {
		if !inquires && (timed && m.scheduler.Lag(nil, now) > maxLag || !c.System && m.residence.full(len(m.tenants))) {
			return nil, m.shed()
		}
		t = m.open(c.Group, now)
	}
	if !c.System {
		m.residence.usedAt = now
	}
	calls, size := t.calls.Load(), t.callBytes.Load()+int64(len(c.Body))
	switch {
	case (inquires || t.inTransaction && HasBaton(c.Body)) && calls < 2*maxCalls && size < 2*maxCallBytes:
		// Finishing goes before beginning: only these can end a doubt, or the transaction that others wait for.
	case timed && calls > 0 && m.scheduler.Lag(&t.slot, now) > maxLag:
		return nil, m.shed()
	case calls >= maxCalls || calls > 0 && size > maxCallBytes:
		return nil, notApplied(databaseOverloaded)
	case timed && m.scheduler.ShedsForCPU(&t.slot, now),
		m.beyondShare(calls) && c.Stage == First && !c.System,
		timed && m.scheduler.ShedsForDisk(&t.slot, now),
		size > fairShareBytes && m.callBytes.Load() > maxNodeBytes:
		return nil, m.shed()
	}
	return t, Reply{}
}

// beyondShare reports whether the node is swamped, and a database with so many unanswered calls has its share.
func (m *Manager) beyondShare(calls int64) bool {
	most := int64(swampedCalls * m.options.Workers)
	return m.calls.Load() >= most && calls >= shareOf(most, int64(len(m.tenants))) && m.host.Swamped()
}

// shareOf divides calls among databases. Up to three times as many are shared if that fills their turns, since a
// node that is refusing calls can least afford turns of a few.
func shareOf(calls, databases int64) int64 {
	return max(calls/databases, min(3*calls/databases, scheduler.FullTurn), 1)
}

func (m *Manager) shed() Reply {
	m.overloads++
	return notApplied(nodeOverloaded)
}

// Overloads counts the calls that were refused because the node, not their database, had too many.
func (m *Manager) Overloads() uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.overloads
}

// HasBaton guesses, without decoding it, whether a call continues a stream. The baton is one of two fields,
// so unless the last is a string, it is near the start.
func HasBaton(body []byte) bool {
	const start = 192
	if len(body) > start && !bytes.HasSuffix(bytes.TrimRight(body, "} \t\r\n"), []byte(`"`)) {
		body = body[:start]
	}
	_, rest, found := bytes.Cut(body, []byte(`baton"`)) // a quote first would match all along the way
	return found && bytes.HasPrefix(bytes.TrimLeft(rest, ": \t\r\n"), []byte(`"`))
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
