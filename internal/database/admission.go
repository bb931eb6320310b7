package database

import (
	"bytes"
	"time"
)

// The bounds of admission. A call that would pass one is refused at once with NotApplied.
const (
	// Unanswered calls of one database, and their bodies. Its first call may be of any size.
	maxCalls     = 2048
	maxCallBytes = 64 << 20
	// Once the node has this much in bodies, each database may have only its fair share.
	maxNodeBytes   = 256 << 20
	fairShareBytes = 256 << 10

	// The node is overloaded once no turn has begun within promptLag for burstTime. A shorter
	// hitch, such as a collection or a busy disk, is better waited out than refused.
	promptLag = 20 * time.Millisecond
	burstTime = 800 * time.Millisecond
	// So is beginning to lead many databases, after a failover or on a cold node. Each one before
	// the node is overloaded puts that off until warmUpTime later.
	warmUpTime = 600 * time.Millisecond
	// Then a database that has calls waiting may not add one that would wait longer than
	// shedDelay. Those that send most are refused first, and a quiet one never.
	shedDelay    = 80 * time.Millisecond
	callsPerTurn = 16 // roughly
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
	t := m.tenants[c.Group]
	lag := m.ready.lag(t, now)
	quiet := t != nil && t.calls.Load() == 0
	if lag > maxLag && !quiet || t == nil && !c.System && m.residence.full(len(m.tenants)) {
		return nil, m.shed()
	}
	if t == nil {
		t = m.open(c.Group, now)
	}
	if !c.System {
		m.residence.usedAt = now
	}
	calls, size := t.calls.Load(), t.callBytes.Load()+int64(len(c.Body))
	switch {
	case t.inTransaction && calls < 2*maxCalls && size < 2*maxCallBytes && HasBaton(c.Body):
		// The calls that wait for a transaction must not keep it from ending.
	case calls >= maxCalls || calls > 0 && size > maxCallBytes:
		return nil, notApplied(databaseOverloaded)
	case m.overloaded(now) && t.expectedDelay(lag) > shedDelay,
		m.beyondShare(calls) && c.Stage == First && !c.System,
		m.disk.refuses(t.diskCost, now, len(t.inbox)+t.backlog),
		size > fairShareBytes && m.callBytes.Load() > maxNodeBytes:
		return nil, m.shed()
	}
	return t, Reply{}
}

func (m *Manager) overloaded(now time.Duration) bool {
	lateFor := now - m.caughtUp
	return lateFor > burstTime && now >= m.settlingUntil || lateFor > burstTime+warmUpTime
}

// beyondShare reports whether the node is swamped, and a database with so many unanswered calls has its share.
func (m *Manager) beyondShare(calls int64) bool {
	most := int64(swampedCalls * m.options.Workers)
	return m.calls.Load() >= most && calls >= max(most/int64(len(m.tenants)), 1) && m.host.Swamped()
}

func (m *Manager) noteLeadership(now time.Duration) {
	if now-m.caughtUp <= burstTime {
		m.settlingUntil = now + warmUpTime
	}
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
	t := &tenant{m: m, group: group, slot: slot{usedAt: now}, debts: debts{m: m}}
	t.large.t, t.bulk.t = t, t
	t.snapshots.t = t
	t.snapshots.pool.Size, t.snapshots.pool.Within = m.options.pool.Size/readersShare, m.options.pool
	m.tenants[group] = t
	m.shelf.handBack(t)
	m.residence.book(t, minFootprint)
	m.metrics.openings.Inc()
	if !m.sweeping {
		m.sweeping = true
		time.AfterFunc(sweepInterval, m.sweep)
	}
	return t
}
